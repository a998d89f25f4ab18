#include <fmt/core.h>
#include <set>

#include "support/station_examples.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::Not;
using testing::UnorderedElementsAre;

/// Returns the breakers that got a trip for the only fault of `events`, and expects no violation.
std::set<std::string> simulate_trips(const std::string& grid, int area_count, const std::string& events) {
  const Scenario scenario =
      parse_scenario(fmt::format("seed = 1\nduration_ms = 1600\ngrid = {{case = '{}', areas = {}}}\nevent = [{}]",
                                 get_station_example_path(grid).string(), area_count, events),
                     "orders.toml");
  const Plan plan = make_plan(scenario);
  const RunRecord record = simulate_scenario(scenario, plan).record;
  for (const Violation& violation : check_run(record, {}).violations) {
    ADD_FAILURE() << violation.detail;
  }
  // A report omits the breakers of a substation that was partly blocked.
  std::set<std::string> names;
  for (const BreakerOperation& operation : record.grid.breaker_operations) {
    if (operation.origin == TripOrigin::wabp) {
      names.insert(get_terminal(plan, operation.breaker).config.name);
    }
  }
  return names;
}

/// Area 0 owns both tie lines to Easton, which is in area 1.
std::set<std::string> simulate_tie_breaker_failure(const std::string& events) {
  return simulate_trips("ring", 2,
                        events +
                            "{at_ms = 1500, action = 'fault', element_name = 'BEL-EAS', type = 'ag', "
                            "stuck_breaker_name = 'BEL-EAS at EAS230'}");
}

TEST(FailureStageOrder, BlockedOrShadowedAreaOpensOnlyItsTieBreakers) {
  for (const std::string action : {"action = 'block', scope = 'area'", "action = 'shadow_on'"}) {
    EXPECT_THAT(simulate_tie_breaker_failure("{at_ms = 100, area = 1, " + action + "},"),
                UnorderedElementsAre("BEL-EAS at BEL230", "BEL-EAS at EAS230", "LIN-EAS at EAS230"))
        << action;
  }
}

TEST(FailureStageOrder, ArmedAreaOpensItsBus) {
  EXPECT_THAT(simulate_tie_breaker_failure("{at_ms = 100, area = 1, action = 'shadow_on'},"
                                           "{at_ms = 600, area = 1, action = 'shadow_off'},"),
              Contains("EAS-FEN at EAS230"));
}

TEST(FailureStageOrder, SubstationWithAnEmptyDiskWaitsForTheOrdersOfItsOwnArea) {
  EXPECT_THAT(simulate_tie_breaker_failure("{at_ms = 100, area = 1, action = 'shadow_on'},"
                                           "{at_ms = 500, area = 1, action = 'kill', target = 'masters'},"
                                           "{at_ms = 600, action = 'restart', target = 'Easton', disk = 'empty'},"),
              testing::AllOf(Contains("BEL-EAS at EAS230"), Not(Contains("EAS-FEN at EAS230"))));
}

TEST(FailureStageOrder, BlockOfABreakersFailureCoversBothDirections) {
  for (const std::string line : {"ASH-BEL-1", "ASH-CAR"}) {
    EXPECT_THAT(simulate_trips("breaker-and-a-half", 1,
                               "{at_ms = 100, action = 'block', scope = 'breaker_failure', target = 'CB02'},"
                               "{at_ms = 1500, action = 'fault', type = 'ag', stuck_breaker_name = 'CB02', "
                               "element_name = '" +
                                   line + "'}"),
                testing::AllOf(testing::SizeIs(3), Contains("CB02")))
        << line;
  }
}

}  // namespace
}  // namespace wabp
