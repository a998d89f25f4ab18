#pragma once

#include <fmt/format.h>
#include <set>

#include "platform/config/toml_reader.hpp"

namespace wabp {

/// The position of a value in a TOML document, for error messages. The value may be absent.
class TomlLocation {
 public:
  explicit TomlLocation(const toml::table& document) : table_(&document), node_(&document) {}

  TomlLocation operator[](std::string_view key) const {
    TomlLocation child = *this;
    child.table_ = node_.is_table() ? node_.as_table() : table_;
    child.node_ = node_[key];
    child.key_ = key;
    return child;
  }

  TomlLocation operator[](std::size_t index) const {
    TomlLocation element = *this;
    element.node_ = node_[index];
    return element;
  }

  /// Throws InputError with the formatted `problem` unless `condition` holds.
  template <class... Arguments>
  void check_condition(bool condition, fmt::format_string<Arguments...> problem, Arguments&&... arguments) const {
    if (condition) {
      return;
    }
    const std::string message = fmt::format(problem, std::forward<Arguments>(arguments)...);
    if (node_) {
      TomlValue{*node_.node(), key_}.throw_error(message);
    }
    TomlTableReader(*table_).throw_error(key_, message);
  }

  /// Calls `visitor(item, location)` for each of `items`, which were read from this array.
  template <class Items, class Visitor>
  void for_each_element(const Items& items, Visitor visitor) const {
    for (std::size_t index = 0; index < items.size(); ++index) {
      visitor(items[index], (*this)[index]);
    }
  }

  /// Returns the `id` of each of `items`, which were read from this array, and rejects duplicates.
  template <class Items>
  auto collect_unique_ids(const Items& items) const {
    std::set<decltype(Items::value_type::id)> ids;
    for_each_element(items, [&](const auto& item, const TomlLocation& element) {
      element["id"].check_condition(ids.insert(item.id).second, "an earlier element of {} has the same id", key_);
    });
    return ids;
  }

 private:
  /// The innermost enclosing table that the document has.
  const toml::table* table_;
  toml::node_view<const toml::node> node_;
  std::string key_;
};

}  // namespace wabp
