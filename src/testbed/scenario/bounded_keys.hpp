#pragma once

#include <fmt/core.h>
#include <array>

#include "platform/config/toml_reader.hpp"

namespace wabp {

/// Inclusive limits of a numeric key, in the key's unit.
struct KeyBounds {
  double minimum = 0;
  double maximum = 0;
};

/// Up to 30 days.
inline constexpr KeyBounds kTimeBounds{0, 30 * 86'400e3};
inline constexpr KeyBounds kDelayBounds{0, 60'000};
inline constexpr KeyBounds kPercentBounds{0, 100};

inline void check_bounds(const TomlValue& source, KeyBounds bounds) {
  if (const double number = source.get_number(); number < bounds.minimum || number > bounds.maximum) {
    source.throw_error(fmt::format("expected a number from {} to {}", bounds.minimum, bounds.maximum));
  }
}

/// Leaves `value` unchanged and returns false if `key` is absent.
template <class T>
bool read_bounded(TomlTableReader& reader, std::string_view key, T& value, KeyBounds bounds) {
  if (const toml::node* node = reader.find_node(key)) {
    check_bounds({*node, key}, bounds);
  }
  return reader.read_optional(key, value);
}

template <class T>
void read_required_bounded(TomlTableReader& reader, std::string_view key, T& value, KeyBounds bounds) {
  if (!read_bounded(reader, key, value, bounds)) {
    reader.read_required(key, value);
  }
}

/// Reads `[low, high]` in milliseconds, or one number that is both.
inline std::optional<std::array<Duration, 2>> read_delay_range(TomlTableReader& reader, std::string_view key) {
  const toml::node* node = reader.find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  std::array<Duration, 2> range{};
  for (std::size_t index = 0; index < range.size(); ++index) {
    const TomlValue bound{node->is_array() ? TomlValue{*node, key}.get_array(2, 2)[index] : *node, key};
    check_bounds(bound, kDelayBounds);
    range[index] = bound.get_duration();
  }
  if (range[0] > range[1]) {
    reader.throw_error(key, "the lower bound exceeds the upper bound");
  }
  return range;
}

}  // namespace wabp
