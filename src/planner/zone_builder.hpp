#pragma once

#include "planner/plan.hpp"

namespace wabp {

/// Fills the terminals and zones of a plan that has its nodes. `branch_owners` has each branch's area.
void add_terminals_and_zones(Plan& plan, const std::vector<AreaId>& branch_owners);

ZoneSettings get_default_settings(ZoneKind kind);

/// Returns whether the user has changed the settings of `zone`.
inline bool has_override(const ZoneConfig& zone) {
  return zone.settings != get_default_settings(zone.kind) || zone.alternate_settings;
}

}  // namespace wabp
