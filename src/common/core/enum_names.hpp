#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/algorithm.hpp>
#include <optional>
#include <string_view>

namespace wabp {

template <class Enum>
inline constexpr std::size_t kEnumeratorCount =
    boost::mp11::mp_size<boost::describe::describe_enumerators<Enum>>::value;

/// Calls `visitor` with each value of an enumeration that has a BOOST_DESCRIBE_ENUM.
template <class Enum, class Visitor>
constexpr void for_each_enumerator(Visitor visitor) {
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Enum>>(
      [&](auto enumerator) { visitor(enumerator.value); });
}

template <class Enum>
std::string_view get_name(Enum value) {
  return boost::describe::enum_to_string(value, "unknown");
}

template <class Enum>
std::optional<Enum> parse_enum(std::string_view name) {
  std::optional<Enum> result;
  for_each_enumerator<Enum>([&](Enum value) {
    if (get_name(value) == name) {
      result = value;
    }
  });
  return result;
}

}  // namespace wabp
