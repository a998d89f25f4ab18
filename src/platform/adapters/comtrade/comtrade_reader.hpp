#pragma once

#include <filesystem>
#include <string_view>

#include "platform/adapters/comtrade/comtrade_record.hpp"

namespace wabp {

/// Reads a .cff file, or the .cfg and .dat pair that `path` is one of. Extensions may have any case. Throws InputError.
ComtradeRecord read_comtrade(const std::filesystem::path& path);

/// Parses the content of a .cff file. Throws InputError.
ComtradeRecord parse_combined_comtrade(const std::string& file_name, std::string_view content);

}  // namespace wabp
