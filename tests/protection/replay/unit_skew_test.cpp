#include <fmt/core.h>
#include <gmock/gmock.h>

#include "protection/replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// The parameters are RadialGridCase::core_count and ::is_feeder_b_metered.
class UnitSkewTest : public testing::TestWithParam<std::tuple<std::size_t, bool>> {
 protected:
  /// Expects that no other zone than `faulted_zone` trips, whatever the lag of the unit of AB@B.
  void expect_no_healthy_trip(std::string_view faulted_zone) {
    for (const double lag_ms : {-1.5, -0.7, 0.4, 1.0, 1.5, 4.0}) {
      grid.clock_lags_ms = {{"AB@B", lag_ms}};
      grid.is_lag_in_delay = lag_ms > 2;
      for (const double inception_ms : {300.0, 302.4, 306.0}) {
        grid.inception_ms = inception_ms;
        grid.clearing_ms = inception_ms + 60;
        EXPECT_THAT(replay_radial_grid(grid).trips, testing::Each(faulted_zone))
            << fmt::format("lag of {} ms, inception at {} ms", lag_ms, inception_ms);
      }
    }
  }

  RadialGridCase grid{.core_count = std::get<std::size_t>(GetParam()),
                      .has_bay_units = true,
                      .is_feeder_b_metered = std::get<bool>(GetParam()),
                      .duration_ms = 480};
};

TEST_P(UnitSkewTest, LagOfOneUnitTripsNoHealthyZoneAtALineFault) {
  expect_no_healthy_trip("BC");
  grid.source_impedance_pu = grid.line_impedance_pu = {0.0003, 0.004};
  expect_no_healthy_trip("BC");
}

TEST_P(UnitSkewTest, LagOfOneUnitTripsNothingAsAnExternalFaultClears) {
  grid.fault_position = 2;
  grid.is_feeder_fault = true;
  grid.faulted_phase_count = 3;
  expect_no_healthy_trip("");
}

INSTANTIATE_TEST_SUITE_P(Stations, UnitSkewTest, testing::Combine(testing::Values(1, 2), testing::Bool()));

auto is_trip_within(std::string_view zone, double max_delay_ms) {
  return testing::ElementsAre(testing::AllOf(zone, testing::Field(&ZoneEvent::delay_ms, testing::Le(max_delay_ms))));
}

TEST(BayUnitTest, FaultsTripOnceTheyHaveOutlastedTheSkewBound) {
  expect_known_failure("an unloaded line without positions is slow", [] {
    for (const auto& [load_pu, max_delay_ms] : {std::pair(1.0, 3.0), std::pair(0.0, 8.0)}) {
      RadialGridCase grid{.has_bay_units = true, .loads_pu = {load_pu, load_pu}, .fault_position = 0.5};
      EXPECT_THAT(replay_radial_grid(grid).trips, is_trip_within("AB", max_delay_ms)) << load_pu << " pu";
      grid.fault_position = 1;
      EXPECT_THAT(replay_radial_grid(grid).trips, is_trip_within("B 220kV", max_delay_ms)) << load_pu << " pu";
    }
  });
}

TEST(BayUnitTest, FaultOfAnUnloadedLineAlsoOutlastsTheAngleOfAnOpenBreaker) {
  const auto replay_fault = [](double load_pu, double position) {
    return replay_radial_grid({.has_bay_units = true, .loads_pu = {load_pu, load_pu}, .fault_position = position});
  };
  EXPECT_THAT(replay_fault(1, 0.5).trips, is_trip_within("AB", 3));
  EXPECT_THAT(replay_fault(1, 1).trips, is_trip_within("B 220kV", 3));
  EXPECT_THAT(replay_fault(0, 0.5).trips, is_trip_within("AB", 14));
  EXPECT_THAT(replay_fault(0, 1).trips, is_trip_within("B 220kV", 8));
}

TEST(BayUnitTest, BusFaultTripsThroughALagOfOneUnit) {
  EXPECT_THAT(replay_radial_grid({.has_bay_units = true, .fault_position = 1, .clock_lags_ms = {{"AB@B", 1}}}).trips,
              is_trip_within("B 220kV", 8));
}

}  // namespace
}  // namespace wabp
