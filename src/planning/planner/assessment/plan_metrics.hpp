#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// The paths are those between each master and each substation that sends it frames.
struct PlanMetrics {
  std::size_t substation_count = 0;
  std::size_t area_count = 0;
  std::size_t min_area_size = 0;
  std::size_t max_area_size = 0;
  std::size_t tie_line_count = 0;
  double worst_path_delay_ms = 0;
  double mean_path_delay_ms = 0;
  double worst_link_load_percent = 0;
  /// Over the wide-area links.
  double mean_link_load_percent = 0;
  std::vector<double> area_worst_path_delays_ms;
};
BOOST_DESCRIBE_STRUCT(PlanMetrics, (),
                      (substation_count, area_count, min_area_size, max_area_size, tie_line_count, worst_path_delay_ms,
                       mean_path_delay_ms, worst_link_load_percent, mean_link_load_percent, area_worst_path_delays_ms))

PlanMetrics compute_plan_metrics(const Plan& plan);

}  // namespace wabp
