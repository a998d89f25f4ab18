#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns the settings of a zone of `kind` that has no override.
ZoneSettings get_default_settings(const Plan& plan, ZoneKind kind);

/// Returns whether the trip delay of `zone` is independent of the plan's default.
bool has_own_delay(const Plan& plan, const ZoneConfig& zone);

/// Returns whether `zone` has alternate settings whose trip delay is independent of that of its settings.
bool has_own_alternate_delay(const Plan& plan, const ZoneConfig& zone);

/// Returns whether the user has changed the settings of `zone`.
bool has_override(const Plan& plan, const ZoneConfig& zone);

/// Sets Plan::default_trip_delay, and the delay of each zone without one of its own. Does nothing for nullopt.
void set_default_trip_delay(Plan& plan, std::optional<Duration> trip_delay);

/// Throws InputError if `plan` has no default trip delay, and adds a zone to `previous` although at least half of the
/// comparable zones have a delay.
void check_added_zone_delays(const Plan& previous, const Plan& plan);

}  // namespace wabp
