#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/planner.hpp"
#include "planning/planner/revision/plan_revision.hpp"
#include "planning/planner/storm_traffic.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

Plan make_dead_station_plan(const GridInput& input) {
  return make_plan(input, {.constraints = fit_size_limits({}, input.grid.substations.size(), 1),
                           .area_count = 1,
                           .dead_station_delay = 250ms});
}

TEST(DeadStationPlan, ZoneTripsTheFarEndsAndSurvivesThePlanFile) {
  Plan written = make_dead_station_plan(import_grid(get_station_example_path("ring")));
  const Plan plan = parse_plan(format_plan(written), "plan.json");
  std::vector<std::string> names;
  for (const ZoneTerminal& breaker : get_named(plan.zones, "dead station Carver").breakers) {
    names.push_back(get_terminal(plan, breaker.terminal).config.name);
  }
  EXPECT_THAT(names, testing::UnorderedElementsAre("RB0", "RB1", "ASH-CAR at ASH400"));
  EXPECT_EQ(plan.dead_station_delay, 250ms);
  EXPECT_EQ(plan.permanent_ids.zones, written.permanent_ids.zones);
}

TEST(DeadStationPlan, RevisionKeepsTheStageAndItsIdsAlsoWhileItIsDisabled) {
  const GridInput input = import_grid(get_station_example_path("ring"));
  const Plan first = make_dead_station_plan(input);
  EXPECT_EQ(revise_plan(first, input, {.constraints = first.constraints}, {}).dead_station_delay, 250ms);
  const Plan disabled = revise_plan(first, input, {.constraints = first.constraints, .dead_station_delay = 0ms}, {});
  EXPECT_EQ(std::ranges::count(disabled.zones, ZoneKind::dead_station, &ZoneConfig::kind), 0);
  const Plan enabled =
      revise_plan(disabled, input, {.constraints = first.constraints, .dead_station_delay = 300ms}, {});
  EXPECT_EQ(enabled.permanent_ids.zones, first.permanent_ids.zones);
  EXPECT_EQ(enabled.zones.back().dead_station->delay, 300ms);
}

TEST(DeadStationPlan, LinkLoadsIncludeTheReportsAboutOneSilentStation) {
  Plan plan = make_dead_station_plan(import_grid(get_station_example_path("ring")));
  std::vector<double> added_mbit_s = compute_storm_loads_mbit_s(plan);
  set_dead_station_delay(plan, 0ms);
  std::ranges::transform(added_mbit_s, compute_storm_loads_mbit_s(plan), added_mbit_s.begin(), std::minus());
  EXPECT_GT(std::ranges::min(added_mbit_s), -1e-9);
  // A stream is about 1.1 Mbit/s. No station has over five far ends, which each send to four others and two masters.
  EXPECT_THAT(std::ranges::max(added_mbit_s), testing::AllOf(testing::Gt(2 * 1.0), testing::Lt(5 * 6 * 1.2)));
}

TEST(DeadStationPlan, FarTerminalsBehindADeltaWindingHaveItsClockNumber) {
  const Plan plan = make_dead_station_plan(
      import_files({{"buses.csv", "name,substation,kv\nA,A,230\nH,Hub,230\nL,Hub,115\nB,B,115\n"},
                    {"lines.csv", "name,from,to\nAH,A,H\nLB,L,B\n"},
                    {"transformers.csv", "name,from,to,rating_mva,vector_group\nT,H,L,200,YNd1\n"}}));
  const std::vector<FarTerminal>& terminals = get_named(plan.zones, "dead station Hub").dead_station->far_terminals;
  ASSERT_EQ(terminals.size(), 2);
  EXPECT_EQ(terminals[0].clock_number, 0);
  EXPECT_EQ(terminals[1].clock_number, 1);
}

TEST(DeadStationPlan, StationWithTooManyNeighborsIsNotEligible) {
  Files files{{"buses.csv", "name,substation,kv\nHub,Hub,230\n"}, {"lines.csv", "name,from,to\n"}};
  for (std::size_t count = 1; count <= kMaxTargetSubstations + 1; ++count) {
    files["buses.csv"] += fmt::format("N{0},N{0},230\n", count);
    files["lines.csv"] += fmt::format("L{0},Hub,N{0}\n", count);
    const Plan plan = make_dead_station_plan(import_files(files));
    EXPECT_EQ(find_dead_station_error(plan, get_named(plan.grid.buses, "Hub").substation).has_value(),
              count > kMaxTargetSubstations);
  }
}

}  // namespace
}  // namespace wabp
