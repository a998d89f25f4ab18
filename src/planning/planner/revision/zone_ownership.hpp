#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns the configuration of one master of each area, with permanent ids.
std::vector<MasterConfig> make_area_masters(const Plan& plan);

/// Records in the registry of `plan` how its zones differ from the `running` ones. Each that changes area gets
/// `ownership_id`, unless the `written` files give it an id for that move already. Returns whether any zone needs a
/// rollout.
bool assign_ownership_ids(const std::vector<MasterConfig>& running, const std::vector<MasterConfig>& written,
                          std::uint32_t ownership_id, Plan& plan);

}  // namespace wabp
