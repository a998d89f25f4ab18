#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace wabp {

/// Returns the port of `address`, or nullopt unless it has the form "host:port".
inline std::optional<std::uint16_t> parse_address_port(std::string_view address) {
  const std::size_t separator = address.rfind(':');
  const std::string_view digits = separator == std::string_view::npos ? "" : address.substr(separator + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  return error == std::errc{} && end == digits.end() ? std::optional(port) : std::nullopt;
}

}  // namespace wabp
