#pragma once

#include <fmt/format.h>
#include <string>
#include <vector>

#include "common/core/identifiers.hpp"
#include "platform/config/toml_traits.hpp"

// Writes described structs in declaration order, which the formatter of toml++ does not keep.

namespace wabp {

std::string quote_toml_string(const std::string& text);

/// Calls `visitor(key, value)` for each member of `object` that is not an empty optional.
template <class Struct, class Visitor>
void for_each_present_member(const Struct& object, Visitor visitor) {
  for_each_toml_member(object, [&]<class Member>(const std::string& key, const Member& member) {
    if constexpr (!TomlOptional<Member>) {
      visitor(key, member);
    } else if (member) {
      visitor(key, *member);
    }
  });
}

template <class T>
std::string format_toml_value(const T& value) {
  std::vector<std::string> items;
  if constexpr (std::is_arithmetic_v<T>) {
    return fmt::to_string(value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::to_string(to_milliseconds(value));
  } else if constexpr (boost::describe::has_describe_enumerators<T>::value) {
    return fmt::format("\"{}\"", get_name(value));
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::to_string(to_underlying(value));
  } else if constexpr (TomlString<T>) {
    return quote_toml_string(value);
  } else if constexpr (TomlArray<T>) {
    for (const auto& item : value) {
      items.push_back(format_toml_value(item));
    }
    return fmt::format("[{}]", fmt::join(items, ", "));
  } else {
    for_each_present_member(value, [&](const std::string& key, const auto& member) {
      items.push_back(key + " = " + format_toml_value(member));
    });
    return fmt::format("{{ {} }}", fmt::join(items, ", "));
  }
}

template <class T>
concept TomlTableArray = TomlArray<T> && TomlStruct<typename T::value_type>;

/// Formats an element of an array of tables: one line for each member.
template <TomlStruct Struct>
std::string format_toml_element(const Struct& element, const std::string& path) {
  std::string text = fmt::format("\n[[{}]]\n", path);
  for_each_present_member(element, [&](const std::string& key, const auto& member) {
    text += fmt::format("{} = {}\n", key, format_toml_value(member));
  });
  return text;
}

/// Formats the members of `object`; `path_prefix` precedes the names of its subtables.
template <TomlStruct Struct>
std::string format_toml_table(const Struct& object, const std::string& path_prefix = "") {
  std::string values;
  std::string subtables;
  for_each_present_member(object, [&]<class Member>(const std::string& key, const Member& member) {
    const std::string path = path_prefix + key;
    if constexpr (TomlStruct<Member>) {
      subtables += fmt::format("\n[{}]\n{}", path, format_toml_table(member, path + "."));
    } else if constexpr (TomlTableArray<Member>) {
      for (const auto& element : member) {
        subtables += format_toml_element(element, path);
      }
    } else {
      values += fmt::format("{} = {}\n", key, format_toml_value(member));
    }
  });
  return values + subtables;
}

}  // namespace wabp
