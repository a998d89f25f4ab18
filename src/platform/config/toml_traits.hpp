#pragma once

#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>
#include <filesystem>
#include <optional>
#include <string>

#include "common/core/enum_names.hpp"
#include "common/core/time.hpp"

// How C++ types map to TOML.

namespace wabp {

template <class T>
concept TomlString = std::is_same_v<T, std::string> || std::is_same_v<T, std::filesystem::path>;

template <class T>
concept TomlOptional = std::is_same_v<T, std::optional<typename T::value_type>>;

template <class T>
concept TomlArray = !TomlString<T> && requires(T items) {
  items.begin();
};

template <class T>
concept TomlStruct = boost::describe::has_describe_members<T>::value;

/// Calls `visitor(key, member)` for each described member of `object`. The key of a duration ends in "_ms".
template <class Struct, class Visitor>
void for_each_toml_member(Struct& object, Visitor visitor) {
  using Members = boost::describe::describe_members<std::remove_const_t<Struct>,
                                                    boost::describe::mod_public | boost::describe::mod_inherited>;
  boost::mp11::mp_for_each<Members>([&](auto descriptor) {
    auto& member = object.*descriptor.pointer;
    using Member = std::remove_cvref_t<decltype(member)>;
    constexpr bool kIsDuration =
        boost::mp11::mp_contains<boost::mp11::mp_list<Duration, std::optional<Duration>>, Member>::value;
    visitor(std::string(descriptor.name) + (kIsDuration ? "_ms" : ""), member);
  });
}

}  // namespace wabp
