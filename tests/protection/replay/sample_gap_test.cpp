#include <fmt/core.h>
#include <gmock/gmock.h>

#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

/// Makes the unit with `sv_id` lose its frames for `gap_ms` from `start_ms`. From then on it samples `lag_ms` later.
void add_sample_gap(RadialGridCase& grid, const std::string& sv_id, double start_ms, double gap_ms, double lag_ms = 0) {
  grid.distort_frame = [=](const std::string& frame_sv_id, double time_ms, FrameTiming& timing) {
    if (frame_sv_id == sv_id && time_ms >= start_ms) {
      timing = {lag_ms, time_ms < start_ms + gap_ms};
    }
  };
}

/// The parameter is the trip delay in milliseconds.
class SampleGapTest : public testing::TestWithParam<int> {
 protected:
  RadialGridCase grid{.loads_pu = {0.5, 0.5},
                      .fault_position = 0.5,
                      .faulted_phase_count = 3,
                      .inception_ms = 500,
                      .clearing_ms = 900,
                      .duration_ms = 860,
                      .trip_delay_ms = GetParam()};
};

TEST_P(SampleGapTest, BoltedThreePhaseFaultTripsAfterAShortGap) {
  for (const auto& [has_bay_units, sv_id] :
       {std::pair(false, "A"), std::pair(true, "A"), std::pair(true, "AB@A"), std::pair(true, "feeder@A")}) {
    grid.has_bay_units = has_bay_units;
    for (int offset_ms = -18; offset_ms <= GetParam(); offset_ms += 5 + GetParam() / 8) {
      add_sample_gap(grid, sv_id, grid.inception_ms + offset_ms, 2);
      EXPECT_THAT(replay_radial_grid(grid).trips,
                  testing::ElementsAre(
                      testing::AllOf("AB", testing::Field(&ZoneEvent::delay_ms, testing::Le(GetParam() + 40)))))
          << fmt::format("gap of {} at {} ms, has_bay_units = {}", sv_id, offset_ms, has_bay_units);
    }
  }
}

TEST_P(SampleGapTest, ClockStepInsideAGapTripsNoHealthyLine) {
  grid.fault_position = 1.5;
  for (const double lag_ms : {-1.9, -0.8, 0.8, 2.0, 5.0}) {
    for (const double offset_ms : {-40.0, -24.0, -10.0, 0.0, 30.0}) {
      add_sample_gap(grid, "A", grid.inception_ms + offset_ms, 2, lag_ms);
      EXPECT_THAT(replay_radial_grid(grid).trips, testing::Each("BC"))
          << fmt::format("lag of {} ms from {} ms", lag_ms, offset_ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(TripDelays, SampleGapTest, testing::Values(0, 100, 256));

}  // namespace
}  // namespace wabp
