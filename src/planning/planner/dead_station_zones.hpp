#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns why `substation` cannot have a dead-station stage, or nullopt if it is eligible.
std::optional<std::string> find_dead_station_error(const Plan& plan, SubstationIndex substation);

constexpr bool is_valid_dead_station_delay(Duration delay) {
  return delay == 0ms || (delay >= kMinDeadStationDelay && delay <= kMaxDeadStationDelay);
}

/// Returns the valid delays as text for an error message.
std::string describe_dead_station_delays();

/// Sets Plan::dead_station_delay, and gives each eligible substation a zone with its permanent id. A delay of 0 removes
/// those zones, and nullopt changes nothing.
void set_dead_station_delay(Plan& plan, std::optional<Duration> delay);

}  // namespace wabp
