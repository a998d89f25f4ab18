#include "planning/planner/assessment/plan_metrics.hpp"

#include <algorithm>
#include <numeric>

#include "planning/planner/path_model.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/storm_traffic.hpp"

namespace wabp {
namespace {

double compute_mean(const std::vector<double>& values) {
  return values.empty() ? 0 : std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

}  // namespace

PlanMetrics compute_plan_metrics(const Plan& plan) {
  const std::size_t substation_count = plan.grid.substations.size();
  PlanMetrics metrics{
      .substation_count = substation_count, .area_count = plan.areas.size(), .min_area_size = substation_count};
  PathModel paths(plan);
  std::vector<double> delays_ms;
  for (const AreaConfig& area : plan.areas) {
    metrics.min_area_size = std::min(metrics.min_area_size, area.substations.size());
    metrics.max_area_size = std::max(metrics.max_area_size, area.substations.size());
    const std::size_t first_index = delays_ms.size();
    for (const NodeId master : area.masters) {
      std::ranges::copy(paths.compute_delays_ms(master, get_served_substations(area)), std::back_inserter(delays_ms));
    }
    metrics.area_worst_path_delays_ms.push_back(std::ranges::max(std::span(delays_ms).subspan(first_index)));
  }
  metrics.worst_path_delay_ms = std::ranges::max(delays_ms);
  metrics.mean_path_delay_ms = compute_mean(delays_ms);
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    metrics.tie_line_count += is_tie_line(plan, branch) ? 1 : 0;
  }
  std::vector<double> loads_percent = compute_link_loads_percent(plan);
  metrics.worst_link_load_percent = std::ranges::max(loads_percent);
  loads_percent.resize(get_wide_area_graph(plan).links.size());
  metrics.mean_link_load_percent = compute_mean(loads_percent);
  return metrics;
}

}  // namespace wabp
