#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns what `substation` sends to one master of `area` in a storm, with the Ethernet, IP and UDP headers: its
/// periodic frames, the urgent frames of a share of the ticks, and its share of the witnesses' grants. The sizes come
/// from encoding typical records. The figures are compared with measurements in journal/planned-link-loads.md.
double compute_storm_rate_mbit_s(const Plan& plan, const PlanNode& substation, const AreaConfig& area);

/// Returns what `far_end` sends to one master, or one other far end, while it reports a disturbance beside the silent
/// `station`, with the same headers.
double compute_report_rate_mbit_s(const DeadStationConfig& station, NodeId far_end);

}  // namespace wabp
