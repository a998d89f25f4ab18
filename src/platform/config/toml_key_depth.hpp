#pragma once

#include <filesystem>
#include <string_view>

namespace wabp {

/// Throws InputError if a key in the TOML document `text` has more than 16 dotted parts. toml++ limits the nesting of
/// values but not of keys, and recurses once for each part.
void check_toml_key_depth(std::string_view text, const std::filesystem::path& file);

}  // namespace wabp
