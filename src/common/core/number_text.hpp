#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string_view>

namespace wabp {

/// Returns the value of `text` if all of it is one `Number`. An integer's `base` may follow.
template <class Number>
std::optional<Number> parse_exact_number(std::string_view text, std::same_as<int> auto... base) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base...);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

/// Like parse_exact_number(), but accepts a leading plus sign.
template <class Number>
std::optional<Number> parse_signed_number(std::string_view text) {
  return parse_exact_number<Number>(text.substr(text.starts_with('+') ? 1 : 0));
}

}  // namespace wabp
