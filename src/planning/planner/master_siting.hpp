#pragma once

#include "planning/planner/cut_analysis.hpp"

namespace wabp {

struct SitingResult {
  double overload_mbit_s = 0;
  double worst_delay_ms = 0;
  /// Whether link loads ruled out the best pair of the area that has the worst path.
  bool is_limited_by_load = false;
};

/// Moves each area's masters to the pair of its substations with the least worst path delay among the pairs that
/// violate Plan::constraints least and whose handover misses the deadline least. The host with the lower mean delay
/// takes the primary. With `only_area`, the other areas' masters stay.
SitingResult select_master_hosts(Plan& plan, const CutAnalysis& cuts, std::optional<AreaId> only_area = std::nullopt);

}  // namespace wabp
