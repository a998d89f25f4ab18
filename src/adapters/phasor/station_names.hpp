#pragma once

#include <fmt/format.h>
#include <algorithm>
#include <string_view>
#include <vector>

#include "core/errors.hpp"

namespace wabp {

/// Returns the index of the bus or terminal `name`, which is the value of `key`. Throws InputError if there is none.
template <class Item>
std::size_t find_name_index(const std::vector<Item>& items, std::string_view name, std::string_view key) {
  const auto item = std::ranges::find(items, name, &Item::name);
  if (item == items.end()) {
    std::vector<std::string_view> names(items.size());
    std::ranges::transform(items, names.begin(), &Item::name);
    throw InputError(
        fmt::format(R"(equipment: {} = "{}": expected one of "{}")", key, name, fmt::join(names, R"(", ")")));
  }
  return item - items.begin();
}

}  // namespace wabp
