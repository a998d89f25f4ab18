#pragma once

#include <fmt/core.h>
#include <boost/describe.hpp>
#include <complex>
#include <nlohmann/json.hpp>

#include "common/core/enum_names.hpp"
#include "common/core/errors.hpp"
#include "common/core/time.hpp"

// JSON conversion of structs and enumerations that have Boost.Describe metadata. A complex number is a pair, and a
// Duration is in milliseconds under a key that ends in "_ms".

namespace wabp {

using OrderedJson = nlohmann::ordered_json;

/// Calls `visitor` with the key and a reference for each member of `value`.
template <class Struct, class Visitor>
void visit_json_members(Struct& value, Visitor visitor) {
  using Members = boost::describe::describe_members<std::remove_const_t<Struct>, boost::describe::mod_public>;
  boost::mp11::mp_for_each<Members>([&](auto member) {
    auto& field = value.*member.pointer;
    visitor(std::string(member.name) + (std::is_same_v<std::decay_t<decltype(field)>, Duration> ? "_ms" : ""), field);
  });
}

template <class Value>
OrderedJson encode_json(const Value& value) {
  if constexpr (boost::describe::has_describe_members<Value>::value) {
    OrderedJson object = OrderedJson::object();
    visit_json_members(value, [&](const std::string& key, const auto& field) {
      if constexpr (requires { field.has_value(); }) {
        if (field) {
          object[key] = encode_json(*field);
        }
      } else {
        object[key] = encode_json(field);
      }
    });
    return object;
  } else if constexpr (boost::describe::has_describe_enumerators<Value>::value) {
    return get_name(value);
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return to_milliseconds(value);
  } else if constexpr (std::is_same_v<Value, std::complex<double>>) {
    return {value.real(), value.imag()};
  } else if constexpr (std::ranges::range<Value> && !std::is_same_v<Value, std::string>) {
    OrderedJson array = OrderedJson::array();
    for (const auto& element : value) {
      array.push_back(encode_json(element));
    }
    return array;
  } else {
    return value;
  }
}

/// A value of a parsed document, with its location for error messages. All functions throw InputError.
class JsonReader {
 public:
  JsonReader(const OrderedJson& json, std::string location) : json_(&json), location_(std::move(location)) {}

  /// Throws unless `condition` holds; `expected` describes a valid value.
  void check_value(bool condition, std::string_view expected) const {
    if (!condition) {
      const std::string found = json_->is_primitive() ? json_->dump() : fmt::format("an {}", json_->type_name());
      throw InputError(fmt::format("{}: found {:.100}; expected {}", location_, found, expected));
    }
  }

  /// Throws if this object has a key that is not in `known_keys`.
  void check_keys(std::initializer_list<std::string_view> known_keys) const {
    check_value(json_->is_object(), "an object");
    for (const auto& item : json_->items()) {
      get_member(item.key()).check_value(std::ranges::count(known_keys, item.key()) > 0, "no such key");
    }
  }

  [[nodiscard]] const std::string& get_location() const { return location_; }
  [[nodiscard]] std::size_t get_size() const { return json_->size(); }
  [[nodiscard]] bool has_member(const std::string& key) const { return json_->contains(key); }

  [[nodiscard]] JsonReader get_member(const std::string& key) const {
    if (!has_member(key)) {
      check_value(false, fmt::format("an object with the key \"{}\"", key));
    }
    return {json_->at(key), location_ + "/" + key};
  }

  [[nodiscard]] std::vector<JsonReader> get_elements() const {
    check_value(json_->is_array(), "an array");
    std::vector<JsonReader> elements;
    for (const OrderedJson& element : *json_) {
      elements.emplace_back(element, fmt::format("{}/{}", location_, elements.size()));
    }
    return elements;
  }

  /// A member of a struct that has no key is taken from `value`. An unknown key is an error.
  template <class Value>
  [[nodiscard]] Value decode_value(Value value = {}) const {
    decode_into(value);
    return value;
  }

 private:
  template <class Value>
  void decode_into(Value& value) const {
    if constexpr (std::is_same_v<Value, bool>) {
      check_value(json_->is_boolean(), "true or false");
    } else if constexpr (std::is_integral_v<Value>) {
      check_value(json_->is_number_integer() && json_->get<double>() >= (std::is_signed_v<Value> ? -1e9 : 0) &&
                      json_->get<double>() <= std::min(1e9, static_cast<double>(std::numeric_limits<Value>::max())),
                  "an integer in range");
    } else if constexpr (std::is_floating_point_v<Value>) {
      check_value(json_->is_number() && std::abs(json_->get<double>()) <= 1e12, "a number in range");
    } else {
      check_value(json_->is_string(), "a string");
    }
    json_->get_to(value);
  }

  template <class Enum>
  requires std::is_enum_v<Enum>
  void decode_into(Enum& value) const {
    if constexpr (boost::describe::has_describe_enumerators<Enum>::value) {
      const std::optional<Enum> parsed = parse_enum<Enum>(decode_value<std::string>());
      check_value(parsed.has_value(), fmt::format("a name such as \"{}\"", get_name(value)));
      value = *parsed;
    } else {
      value = Enum{decode_value<std::underlying_type_t<Enum>>()};
    }
  }

  template <class Value>
  void decode_into(std::optional<Value>& value) const {
    decode_into(value.emplace());
  }

  template <class Struct>
  requires boost::describe::has_describe_members<Struct>::value void decode_into(Struct& value) const {
    check_value(json_->is_object(), "an object");
    for (const auto& item : json_->items()) {
      const JsonReader member = get_member(item.key());
      bool is_known = false;
      visit_json_members(value, [&](const std::string& key, auto& field) {
        if (key == item.key()) {
          member.decode_into(field);
          is_known = true;
        }
      });
      member.check_value(is_known, "no such key");
    }
  }

  template <class Element>
  void decode_into(std::vector<Element>& values) const {
    values.clear();
    for (const JsonReader& element : get_elements()) {
      values.push_back(element.decode_value<Element>());
    }
  }

  template <class Element>
  void decode_into(std::array<Element, 2>& values) const {
    const auto elements = decode_value<std::vector<Element>>();
    check_value(elements.size() == 2, "two elements");
    values = {elements[0], elements[1]};
  }

  void decode_into(std::complex<double>& value) const {
    const auto parts = decode_value<std::array<double, 2>>();
    value = {parts[0], parts[1]};
  }

  void decode_into(Duration& value) const { value = from_milliseconds(decode_value<double>()); }

  const OrderedJson* json_;
  std::string location_;
};

}  // namespace wabp
