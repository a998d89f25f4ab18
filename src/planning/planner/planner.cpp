#include "planning/planner/planner.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/integer_division.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/master_siting.hpp"
#include "planning/planner/partition/baseline_partitions.hpp"
#include "planning/planner/partition/tie_refinement.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/witness_selection.hpp"
#include "planning/planner/zone_settings.hpp"

namespace wabp {
namespace {

constexpr double kSearchStepsPerSubstation = 2;
constexpr double kMaxSearchStepCount = 6000;
constexpr std::uint64_t kMaxAttemptCount = 3;
constexpr double kAnnealingSweepCount = 600;

Partition find_partition(const PartitionProblem& problem, const PlannerOptions& options, std::uint64_t seed) {
  if (options.method == PartitionMethod::hubs) {
    return partition_by_hubs(problem);
  }
  Partition partition = partition_with_metis(problem);
  if (options.method == PartitionMethod::metis || problem.limits.area_count == 1) {
    return partition;
  }
  const double step_count =
      options.search_effort *
      std::min(kMaxSearchStepCount, kSearchStepsPerSubstation * static_cast<double>(partition.areas.size()));
  const HostSearchResult hosts =
      search_hosts(problem, partition.hosts, static_cast<std::size_t>(step_count), seed, options.report_progress);
  options.report_progress(fmt::format("minimizing tie lines at a worst path of {:.2f} ms", hosts.radius_us / 1000.0));
  return minimize_tie_lines(problem, hosts, static_cast<std::size_t>(options.search_effort * kAnnealingSweepCount));
}

std::vector<AreaLayout> make_layouts(const PartitionProblem& problem, const Partition& partition) {
  const PartitionLimits& limits = problem.limits;
  const auto members = get_area_members(partition.areas, limits.area_count);
  const auto tie_lines = assign_tie_lines(problem, partition);
  std::vector<AreaLayout> layouts;
  for (std::size_t area = 0; area < limits.area_count; ++area) {
    layouts.push_back({partition.hosts[area], {}, members[area], tie_lines[area]});
  }
  return layouts;
}

struct PlanAttempt {
  Plan plan;
  SitingResult siting;

  [[nodiscard]] std::pair<double, double> get_cost() const { return {siting.overload_mbit_s, siting.worst_delay_ms}; }
};

PlanAttempt attempt_plan(const GridInput& input, const PartitionProblem& problem, const PlannerOptions& options,
                         std::uint64_t seed) {
  Plan plan = assemble_plan(input, make_layouts(problem, find_partition(problem, options, seed)));
  plan.constraints = options.constraints;
  plan.delay_range = options.delay_range;
  set_default_trip_delay(plan, options.default_trip_delay);
  set_dead_station_delay(plan, options.dead_station_delay);
  options.report_progress("selecting master hosts and witnesses");
  const CutAnalysis cuts(plan.communication);
  const SitingResult siting =
      options.method == PartitionMethod::hubs ? SitingResult{} : select_master_hosts(plan, cuts);
  select_witnesses(plan, cuts);
  return {std::move(plan), siting};
}

}  // namespace

PlanConstraints fit_size_limits(PlanConstraints constraints, std::size_t substation_count, std::size_t area_count) {
  if (area_count > 0 && (substation_count < area_count * constraints.min_area_size ||
                         substation_count > area_count * constraints.max_area_size)) {
    constraints.min_area_size = divide_rounding_up(2 * substation_count, 3 * area_count);
    constraints.max_area_size = divide_rounding_up(4 * substation_count, 3 * area_count);
  }
  return constraints;
}

PartitionLimits get_partition_limits(const PlannerOptions& options, std::size_t substation_count) {
  const PlanConstraints& constraints = options.constraints;
  const std::size_t size_sum = constraints.min_area_size + constraints.max_area_size;
  const std::size_t centered_count =
      std::min((2 * substation_count + size_sum / 2) / size_sum, substation_count / constraints.min_area_size);
  const std::size_t area_count = options.area_count.value_or(
      std::max(centered_count, divide_rounding_up(substation_count, constraints.max_area_size)));
  const std::size_t max_area_count = std::min(kMaxAreaCount, substation_count / 2);
  if (area_count == 0 || area_count > max_area_count) {
    throw InputError(fmt::format("cannot divide {} substations into {} areas; expected 1 to {} areas", substation_count,
                                 area_count, max_area_count));
  }
  return {area_count, std::clamp<std::size_t>(constraints.min_area_size, 2, substation_count / area_count),
          std::max(constraints.max_area_size, divide_rounding_up(substation_count, area_count)),
          constraints.min_master_distance_km};
}

Plan make_plan(const GridInput& input, const PlannerOptions& options) {
  const PartitionLimits limits = get_partition_limits(options, input.grid.substations.size());
  options.report_progress(fmt::format("computing path delays between {} substations", input.grid.substations.size()));
  const PartitionProblem problem = make_partition_problem(input, limits);
  // The partition ignores link loads. Where they then bind, another partition may do better.
  PlanAttempt best = attempt_plan(input, problem, options, 1);
  for (std::uint64_t seed = 2; seed <= kMaxAttemptCount && limits.area_count > 1 &&
                               (best.siting.is_limited_by_load || best.siting.overload_mbit_s > 0);
       ++seed) {
    PlanAttempt attempt = attempt_plan(input, problem, options, seed);
    if (attempt.get_cost() < best.get_cost()) {
      best = std::move(attempt);
    }
  }
  return std::move(best.plan);
}

}  // namespace wabp
