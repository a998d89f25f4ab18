#include "planning/grid/grid_fixtures.hpp"
#include "planning/grid/grid_generator.hpp"
#include "planning/planner/assessment/assessment.hpp"
#include "planning/planner/assessment/link_advice.hpp"
#include "planning/planner/partition/lower_bound.hpp"
#include "planning/planner/storm_traffic.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> list_violations(const Plan& plan) {
  std::vector<std::string> details;
  for (const ConstraintViolation& violation : check_constraints(plan, CutAnalysis(plan.communication))) {
    details.push_back(violation.detail);
  }
  return details;
}

/// Returns the least radius at which two pairs of hosts cover all corridors, by exhaustive search.
DelayUs compute_two_area_optimum(const PartitionProblem& problem) {
  std::vector<HostPair> pairs;
  for (SubstationIndex first = 0; first < problem.positions.size(); ++first) {
    for (SubstationIndex second = 0; second < first; ++second) {
      pairs.push_back({first, second});
    }
  }
  std::erase_if(pairs, [&](const HostPair& pair) { return get_distance_deficit_km(problem, pair) > 0; });
  const DelayMatrix& delays = problem.delays;
  DelayUs optimum_us = kMaxDelayUs;
  for (const HostPair& first : pairs) {
    for (const HostPair& second : pairs) {
      DelayUs radius_us = std::max(delays.get_max_delay(first, first), delays.get_max_delay(second, second));
      for (const Corridor& corridor : problem.corridors) {
        radius_us = std::max(radius_us, std::min(delays.get_max_delay(first, corridor.substations),
                                                 delays.get_max_delay(second, corridor.substations)));
      }
      optimum_us = std::min(optimum_us, radius_us);
    }
  }
  return optimum_us;
}

/// Expects that the plan of `input` violates `constraint`, and that the advised links repair every violation.
void expect_repair(const GridInput& input, PlanConstraint constraint, const std::string& advice) {
  const Plan plan = make_plan(input, {});
  const PlanAssessment assessment = assess_plan(plan);
  EXPECT_THAT(assessment.violations, Contains(Field(&ConstraintViolation::constraint, constraint)));
  EXPECT_THAT(assessment.advice, Contains(HasSubstr(advice)));
  EXPECT_THAT(list_violations(replace_links(plan, propose_links(plan))), IsEmpty());
}

TEST(LowerBound, IsCloseToAndNeverAboveTheExhaustiveOptimum) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    const PartitionProblem problem = make_partition_problem(generate_grid({24, seed}), {2, 2, 24, 50});
    const DelayUs optimum_us = compute_two_area_optimum(problem);
    const DelayUs bound_us = compute_delay_lower_bound(problem, optimum_us + 200, PlannerOptions().report_progress);
    EXPECT_LE(bound_us, optimum_us) << seed;
    EXPECT_GE(bound_us, 0.9 * optimum_us) << seed;
  }
}

TEST(Planner, VelmoraMeetsEveryConstraint) {
  const Plan plan = make_plan(generate_grid({1400}), {});
  EXPECT_EQ(plan.areas.size(), 16);
  EXPECT_THAT(list_violations(plan), IsEmpty());
}

TEST(Planner, BeatsTheBaselinesAndIsWithinTenPercentOfTheBound) {
  const Plan plan = make_plan(generate_grid({450}), {});
  PlanAssessment assessment = assess_plan(plan);
  compare_with_baselines(plan, PlannerOptions().report_progress, assessment);
  const double worst_delay_ms = assessment.summary.worst_path_delay_ms;
  EXPECT_LE(worst_delay_ms, 1.1 * assessment.lower_bound_ms);
  EXPECT_LT(worst_delay_ms, assessment.comparison.at(1).metrics.worst_path_delay_ms);
  EXPECT_LT(worst_delay_ms, assessment.comparison.at(2).metrics.worst_path_delay_ms);
}

TEST(Planner, MeetsSizeLimitsThatLeaveNoSlack) {
  for (const std::size_t substation_count : {180, 360}) {
    EXPECT_THAT(list_violations(make_plan(generate_grid({substation_count}), {.area_count = 3})), IsEmpty());
  }
}

TEST(Planner, MovesMastersToRelieveALink) {
  GridInput input = generate_grid({100});
  std::vector<double> loads_percent = compute_link_loads_percent(make_plan(input, {}));
  loads_percent.resize(input.communication.links.size());
  const auto busiest = std::ranges::max_element(loads_percent);
  input.communication.links[busiest - loads_percent.begin()].bandwidth_mbit_s *= *busiest / 60;
  EXPECT_THAT(list_violations(make_plan(input, {})), IsEmpty());
}

TEST(Planner, AddsAreasWhenPathsAreTooLong) {
  const GridInput input = generate_grid({400});
  const PlanMetrics metrics = compute_plan_metrics(make_plan(input, {}));
  const Plan plan = find_best_plan(input, {.constraints = {.max_path_delay_ms = 0.97 * metrics.worst_path_delay_ms}});
  EXPECT_GT(plan.areas.size(), metrics.area_count);
  EXPECT_THAT(list_violations(plan), IsEmpty());
}

TEST(LinkAdvice, AddsBackupLinks) {
  GridInput input = generate_grid({200});
  std::erase_if(input.communication.links, [](const auto& link) { return link.medium == LinkMedium::microwave; });
  expect_repair(input, PlanConstraint::single_cut, "Add a link");
}

TEST(LinkAdvice, RepairsASharedRiskGroup) {
  GridInput input = import_grid(get_example_grid_path());
  // The cut leaves three components, so no choice of two hosts serves them all.
  get_named(input.communication.links, "M1").risk_groups = {"l6 towers"};
  get_named(input.communication.links, "F8").risk_groups = {"l6 towers"};
  expect_repair(input, PlanConstraint::single_cut, "Add a link between Glenholt");
}

TEST(LinkAdvice, UpgradesSlowAndNarrowLinks) {
  GridInput input = import_grid(get_example_grid_path());
  get_named(input.communication.links, "F9").bandwidth_mbit_s = 2;
  get_named(input.communication.links, "M2").bandwidth_mbit_s = 2;
  expect_repair(input, PlanConstraint::link_load, "Upgrade link");
  get_named(input.communication.links, "F7").delay_ms = 12;
  get_named(input.communication.links, "M1").delay_ms = 80;
  expect_repair(input, PlanConstraint::path_delay, "Upgrade link \"F7\"");
}

TEST(LinkAdvice, ConnectsAGridWithoutLinks) {
  GridInput input = generate_grid({130});
  input.communication.links.clear();
  expect_repair(input, PlanConstraint::path_delay, "Add a link");
}

TEST(PublicGrids, MeetEveryConstraint) {
  const std::filesystem::path directory = WABP_SOURCE_DIRECTORY "/../shared/data/grids";
  if (!std::filesystem::exists(directory)) {
    GTEST_SKIP() << directory << " is absent";
  }
  for (const char* name : {"case14.m", "case39.m", "case300.m", "case_ACTIVSg200.m", "case1354pegase.m",
                           "case_ACTIVSg2000.m", "rts-gmlc", "scigrid-de"}) {
    EXPECT_THAT(list_violations(make_plan(import_grid(directory / name), {})), IsEmpty()) << name;
  }
  // 0.4127 ohms at 23 kV.
  EXPECT_NEAR(import_grid(directory / "case10ba.m").grid.branches[0].sections[0].impedance_pu.imag(), 0.078015, 1e-6);
}

}  // namespace
}  // namespace wabp
