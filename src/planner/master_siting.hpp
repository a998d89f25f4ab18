#pragma once

#include "planner/cut_analysis.hpp"

namespace wabp {

/// Moves each area's masters to the pair of its substations with the least worst path delay among the pairs that
/// violate Plan::constraints least and whose handover misses the deadline least. The host with the lower mean delay
/// takes the primary.
void select_master_hosts(Plan& plan, const CutAnalysis& cuts);

}  // namespace wabp
