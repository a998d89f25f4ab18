#include "planning/planner/scenario_plan.hpp"

#include <algorithm>

#include "planning/grid/grid_generator.hpp"
#include "planning/grid/grid_import.hpp"
#include "planning/planner/id_assignment.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/planner.hpp"

namespace wabp {
namespace {

/// Limits the time spent on grids that are too small for every area to own each kind of line.
constexpr std::size_t kMaxGeneratedSubstationCount = 3000;

Plan make_default_plan(const GridInput& input, const GridSpecification& specification,
                       std::optional<DelayRange> delay_range) {
  const PlannerOptions options{
      .constraints = fit_size_limits({}, input.grid.substations.size(), specification.area_count.value_or(0)),
      .area_count = specification.area_count,
      .delay_range = delay_range};
  return make_plan(input, options);
}

/// Counts the pairs of an area and a kind of line (parallel, radial, tie) of which the area owns none.
std::size_t count_missing_line_kinds(const Plan& plan) {
  std::vector<std::array<bool, 3>> has_kinds(plan.areas.size(), {false, false, plan.areas.size() == 1});
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    auto& [has_parallel, has_radial, has_tie] = has_kinds[to_underlying(get_branch_zone(plan, branch).area)];
    has_parallel = has_parallel || !find_parallel_lines(plan, branch).empty();
    has_radial = has_radial || is_radial_line(plan, branch);
    has_tie = has_tie || is_tie_line(plan, branch);
  }
  std::size_t missing_count = 0;
  for (const std::array<bool, 3>& kinds : has_kinds) {
    missing_count += std::ranges::count(kinds, false);
  }
  return missing_count;
}

/// Plans the seed's first variant in which a scenario can draw each kind of line in each area.
Plan make_generated_plan(const GridSpecification& specification, std::uint64_t seed,
                         std::optional<DelayRange> delay_range) {
  GeneratorOptions options{.substation_count = specification.substation_count,
                           .seed = seed,
                           .station_layouts = specification.station_layouts};
  const double areas_per_substation = static_cast<double>(specification.area_count.value_or(1)) /
                                      static_cast<double>(std::max<std::size_t>(1, options.substation_count));
  options.special_line_share = std::clamp(2 * areas_per_substation, options.special_line_share, 0.25);
  Plan best = make_default_plan(generate_grid(options), specification, delay_range);
  while (count_missing_line_kinds(best) > 0 &&
         options.variant++ * options.substation_count < kMaxGeneratedSubstationCount) {
    Plan plan = make_default_plan(generate_grid(options), specification, delay_range);
    if (count_missing_line_kinds(plan) < count_missing_line_kinds(best)) {
      best = std::move(plan);
    }
  }
  return best;
}

}  // namespace

Plan make_scenario_plan(const GridSpecification& specification, std::uint64_t seed,
                        std::optional<DelayRange> delay_range) {
  if (specification.plan_path) {
    Plan plan = read_plan_file(*specification.plan_path);
    reset_permanent_ids(plan);
    plan.delay_range = delay_range;
    return plan;
  }
  if (specification.case_path) {
    return make_default_plan(import_grid(*specification.case_path), specification, delay_range);
  }
  return make_generated_plan(specification, seed, delay_range);
}

}  // namespace wabp
