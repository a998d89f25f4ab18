#pragma once

#include "testbed/campaign/scenario_builder.hpp"

namespace wabp {

/// Adds blocks and shadow mode to the selected area of a mixed scenario, in episodes that last at most 900 ms and start
/// by `last_start_ms`. Every order is lifted at `lift_at_ms`.
void add_order_episodes(ScenarioBuilder& builder, int substation_count, int last_start_ms, int lift_at_ms);

}  // namespace wabp
