#include <gmock/gmock.h>

#include "replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// The parameter is RadialGridCase::core_count.
class WeakFaultTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// Returns the trips and the refusals.
  std::vector<ZoneEvent> collect_reports() const {
    RadialGridOutcome outcome = replay_radial_grid(grid);
    std::ranges::copy(outcome.refusals, std::back_inserter(outcome.trips));
    return outcome.trips;
  }

  RadialGridCase grid{.core_count = GetParam(),
                      .loads_pu = {1, 0.5},
                      .fault_position = 0.5,
                      .fault_resistance_pu = 0.66,
                      .clearing_ms = RadialGridCase::kNeverMs};
};

TEST_P(WeakFaultTest, GradualFaultIsReportedAtAnyRate) {
  for (const auto& [position, zone] : {std::pair(0.5, "AB"), std::pair(1.0, "B 220kV")}) {
    for (const double rise_time_ms : {100, 400, 1000, 2000, 6000}) {
      grid.fault_position = position;
      grid.rise_time_ms = rise_time_ms;
      grid.duration_ms = grid.inception_ms + rise_time_ms / 2 + 300;
      EXPECT_THAT(collect_reports(), testing::Contains(zone)) << "rise time of " << rise_time_ms << " ms";
    }
  }
}

TEST_P(WeakFaultTest, StandingFaultIsRefusedOnce) {
  grid.rise_time_ms = 3000;
  grid.duration_ms = 6000;
  EXPECT_THAT(collect_reports(), testing::ElementsAre("AB"));
}

TEST_P(WeakFaultTest, FaultUnderTheCurrentOfTheLinesReactorsIsReported) {
  grid.reactor_mvar = 120;
  grid.fault_resistance_pu = 1.4;
  grid.clearing_ms = grid.inception_ms + 90;
  EXPECT_THAT(collect_reports(), testing::ElementsAre("AB"));
  grid.faulted_phase_count = 0;
  EXPECT_THAT(collect_reports(), testing::IsEmpty());
}

TEST_P(WeakFaultTest, FaultUnderAQuarterOfTheUncertainShuntCurrentIsReported) {
  grid.reactor_mvar = 300;
  grid.fault_resistance_pu = 1.4;
  expect_known_failure("a fault beside large line reactors has no row",
                       [&] { EXPECT_THAT(collect_reports(), testing::Contains("AB")); });
}

INSTANTIATE_TEST_SUITE_P(Cores, WeakFaultTest, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
