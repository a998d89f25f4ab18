#pragma once

#include <toml++/toml.h>
#include <limits>
#include <string_view>
#include <vector>

#include "platform/config/toml_traits.hpp"

// Typed access to TOML files. Every failure is an InputError that names the file, the line and the value.

namespace wabp {

toml::table parse_toml_file(const std::filesystem::path& file);
toml::table parse_toml_text(std::string_view text, const std::filesystem::path& file);

/// A TOML node with the key under which it was found.
struct TomlValue {
  const toml::node& node;
  std::string_view key;

  /// Throws "file:line: key = value: `problem`".
  [[noreturn]] void throw_error(std::string_view problem) const;

  bool get_boolean() const;
  /// Also accepts a decimal without a fraction.
  std::int64_t get_integer(std::int64_t minimum, std::int64_t maximum) const;
  /// Accepts an integer or a finite decimal.
  double get_number() const;
  /// Reads milliseconds, which may be negative.
  Duration get_duration() const;
  const std::string& get_string() const;
  /// Returns the index of the string in `names`, ignoring letter case.
  std::size_t get_name_index(const std::vector<std::string_view>& names) const;
  const toml::array& get_array(std::size_t minimum_size, std::size_t maximum_size) const;
  const toml::table& get_table() const;
};

/// Reads a scalar, duration, enumeration, optional, container or described struct.
template <class T>
void read_toml_value(const TomlValue& source, T& value);

/// Reads the keys of one table and remembers which were requested. The table must outlive the reader.
class TomlTableReader {
 public:
  explicit TomlTableReader(const toml::table& table) : table_(table) {}

  /// Returns nullptr if `key` is absent.
  const toml::node* find_node(std::string_view key);

  /// Leaves `value` unchanged and returns false if `key` is absent.
  template <class T>
  bool read_optional(std::string_view key, T& value) {
    const toml::node* node = find_node(key);
    if (node != nullptr) {
      read_toml_value({*node, key}, value);
    }
    return node != nullptr;
  }

  template <class T>
  void read_required(std::string_view key, T& value) {
    if (!read_optional(key, value)) {
      throw_error(key, "this key is required");
    }
  }

  /// Reads each described member of `object`. Identifiers and fixed-size arrays are required; the other members keep
  /// their values if their keys are absent.
  template <TomlStruct Struct>
  void read_members(Struct& object) {
    for_each_toml_member(object, [this]<class Member>(const std::string& key, Member& member) {
      constexpr bool kIsIdentifier =
          std::is_enum_v<Member> && !boost::describe::has_describe_enumerators<Member>::value;
      if constexpr (kIsIdentifier || requires { std::tuple_size<Member>::value; }) {
        this->read_required(key, member);
      } else {
        this->read_optional(key, member);
      }
    });
  }

  /// Requires the key "version" to equal `supported_version`.
  void check_version(int supported_version);

  /// Throws if the table has a key that was never requested.
  void reject_unknown_keys() const;

  /// Names the line and value of `key`, or the table's line if `key` is absent.
  [[noreturn]] void throw_error(std::string_view key, std::string_view problem) const;

 private:
  const toml::table& table_;
  std::vector<std::string> known_keys_;
};

template <class Enum>
Enum read_toml_enum(const TomlValue& source) {
  if constexpr (boost::describe::has_describe_enumerators<Enum>::value) {
    std::vector<Enum> values;
    std::vector<std::string_view> names;
    for_each_enumerator<Enum>([&](Enum value) {
      values.push_back(value);
      names.push_back(get_name(value));
    });
    return values[source.get_name_index(names)];
  } else {
    std::underlying_type_t<Enum> number{};
    read_toml_value(source, number);
    return Enum{number};
  }
}

template <TomlArray Container>
void read_toml_array(const TomlValue& source, Container& items) {
  constexpr bool kIsResizable = requires { items.resize(0); };
  const toml::array& array = source.get_array(kIsResizable ? 0 : items.size(), items.max_size());
  if constexpr (kIsResizable) {
    items.clear();
    items.resize(array.size());
  }
  for (std::size_t index = 0; index < array.size(); ++index) {
    read_toml_value({array[index], source.key}, items[index]);
  }
}

template <class T>
void read_toml_value(const TomlValue& source, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = source.get_boolean();
  } else if constexpr (std::is_integral_v<T>) {
    constexpr auto kMaximum =
        std::min<std::uint64_t>(std::numeric_limits<T>::max(), std::numeric_limits<std::int64_t>::max());
    value = static_cast<T>(source.get_integer(std::numeric_limits<T>::min(), static_cast<std::int64_t>(kMaximum)));
  } else if constexpr (std::is_floating_point_v<T>) {
    value = static_cast<T>(source.get_number());
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = source.get_duration();
  } else if constexpr (std::is_enum_v<T>) {
    value = read_toml_enum<T>(source);
  } else if constexpr (TomlString<T>) {
    value = source.get_string();
  } else if constexpr (TomlOptional<T>) {
    read_toml_value(source, value.emplace());
  } else if constexpr (TomlArray<T>) {
    read_toml_array(source, value);
  } else {
    TomlTableReader reader(source.get_table());
    reader.read_members(value);
    reader.reject_unknown_keys();
  }
}

}  // namespace wabp
