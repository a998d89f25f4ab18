#pragma once

#include <optional>
#include <string_view>

namespace wabp {

/// Parses a number as a spreadsheet shows it. `decimal_mark` is '.' or ','; the other one, a space or an apostrophe
/// may separate groups of three digits.
std::optional<double> parse_decimal_number(std::string_view text, char decimal_mark);

}  // namespace wabp
