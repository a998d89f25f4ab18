#include "planning/grid/decimal_number.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <string>

namespace wabp {
namespace {

/// Returns whether the spaces in the unsigned integer `digits` are exactly at the thousands.
bool has_valid_groups(std::string_view digits) {
  for (std::size_t index = 0; index < digits.size(); ++index) {
    if ((digits[index] == ' ') != ((digits.size() - index) % 4 == 0)) {
      return false;
    }
  }
  return digits[0] != '0' && digits[0] != ' ';
}

}  // namespace

std::optional<double> parse_decimal_number(std::string_view text, char decimal_mark) {
  std::string number(text.substr(text.starts_with('+') ? 1 : 0));
  boost::replace_all(number, "\u2212", "-");
  for (const char* group_mark : {decimal_mark == '.' ? "," : ".", "'", "\u2019", "\u00A0", "\u202F"}) {
    boost::replace_all(number, group_mark, " ");
  }
  std::ranges::replace(number, decimal_mark, '.');
  const std::size_t begin = number.starts_with('-') ? 1 : 0;
  std::string digits = number.substr(begin, number.find_first_not_of("0123456789 ", begin) - begin);
  if (digits.find(' ') != std::string::npos && has_valid_groups(digits)) {
    const std::size_t grouped_size = digits.size();
    std::erase(digits, ' ');
    number.replace(begin, grouped_size, digits);
  }
  double value = 0;
  const auto [end, error] = std::from_chars(number.data(), number.data() + number.size(), value);
  return error == std::errc() && end == number.data() + number.size() ? std::optional(value) : std::nullopt;
}

}  // namespace wabp
