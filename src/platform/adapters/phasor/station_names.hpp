#pragma once

#include <fmt/format.h>
#include <algorithm>
#include <string_view>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/errors.hpp"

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

/// Like find_name_index(), but also throws if the terminal takes its readings and its breaker from another.
inline std::size_t find_wired_terminal(const SubstationConfig& substation, std::string_view name,
                                       std::string_view key) {
  const std::size_t index = find_name_index(substation.terminals, name, key);
  if (const std::optional<TerminalId> opposite = substation.terminals[index].opposite_of) {
    throw InputError(fmt::format(R"(equipment: {} = "{}": this is the opposite side of "{}"; expected that name)", key,
                                 name, substation.terminals[find_terminal_index(substation, *opposite)].name));
  }
  return index;
}

}  // namespace wabp
