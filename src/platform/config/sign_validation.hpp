#pragma once

#include "platform/config/toml_location.hpp"
#include "platform/config/toml_traits.hpp"

namespace wabp {

/// Rejects negative numbers and durations among the members of `settings`.
template <class Settings>
void validate_signs(const Settings& settings, const TomlLocation& location) {
  for_each_toml_member(settings, [&]<class Member>(const std::string& key, const Member& member) {
    if constexpr (std::is_signed_v<Member> || std::is_same_v<Member, Duration>) {
      location[key].check_condition(member >= Member{}, "must not be negative");
    }
  });
}

}  // namespace wabp
