#pragma once

#include <map>
#include <string>

#include "common/core/enum_names.hpp"

namespace wabp {

/// The cores of a run's CTs. In a `mixed` run, each CT has one with the probability 0.25.
enum class CtCores : std::uint8_t { one, two, mixed };
BOOST_DESCRIBE_ENUM(CtCores, one, two, mixed)

constexpr double get_one_core_percent(CtCores cores) {
  if (cores == CtCores::mixed) {
    return 25;
  }
  return cores == CtCores::one ? 100 : 0;
}

/// Returns the values of the option `--cores`.
inline std::map<std::string, CtCores> get_cores_option_values() {
  return {{"1", CtCores::one}, {"2", CtCores::two}, {"mixed", CtCores::mixed}};
}

}  // namespace wabp
