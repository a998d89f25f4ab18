#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

/// Returns the trips for a half sine of `width_ms` that enters line AB at both ends from `start_ms`.
std::vector<ZoneEvent> replay_line_pulse(double width_ms, double start_ms) {
  const std::map<std::string, double> peaks_pu{{"AB@A", 6},      {"feeder@A", -6}, {"AB@B", 6},
                                               {"feeder@B", -6}, {"A", -0.6},      {"B", -1.3}};
  RadialGridCase grid{.loads_pu = {1, 1}, .faulted_phase_count = 0, .duration_ms = 500};
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    if (time_ms > start_ms && time_ms < start_ms + width_ms && peaks_pu.contains(instrument)) {
      samples[0] += peaks_pu.at(instrument) * std::sin(std::numbers::pi * (time_ms - start_ms) / width_ms);
    }
  };
  return replay_radial_grid(grid).trips;
}

TEST(LongPulseTest, PulseThatLowersTheVoltageTripsNothing) {
  for (const double width_ms : {1.5, 2.0, 2.5, 3.0}) {
    for (const double start_ms : {399.0, 399.2, 399.4, 399.6, 399.8}) {
      EXPECT_THAT(replay_line_pulse(width_ms, start_ms), testing::IsEmpty()) << width_ms << " ms from " << start_ms;
    }
  }
}

/// A half sine leaves the grid at one point of phase A, whose voltage has a crest at 200 ms. The parameters are
/// RadialGridCase::core_count and that point, as in RadialGridCase::fault_position.
class ZonePulseTest : public testing::TestWithParam<std::tuple<std::size_t, double>> {
 protected:
  /// `current_pu` and `voltage_change_pu` are peaks.
  static void expect_no_trip(double current_pu, double voltage_change_pu, double width_ms) {
    const double far_share = std::get<1>(GetParam()) < 1 ? 0.5 : -0.5;
    const std::map<std::string, double> peaks_pu{{"AB@A", current_pu / 2},         {"feeder@A", -current_pu / 2},
                                                 {"AB@B", far_share * current_pu}, {"feeder@B", -current_pu / 2},
                                                 {"A", voltage_change_pu / 2},     {"B", voltage_change_pu}};
    RadialGridCase grid{.core_count = std::get<0>(GetParam()),
                        .loads_pu = {1, 1},
                        .faulted_phase_count = 0,
                        .inception_ms = 200,
                        .duration_ms = 300};
    for (const double center_ms : {198.1, 199.3, 200.0, 200.5, 201.8}) {
      grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
        if (std::abs(time_ms - center_ms) < width_ms / 2 && peaks_pu.contains(instrument)) {
          samples[0] += peaks_pu.at(instrument) * std::cos(std::numbers::pi * (time_ms - center_ms) / width_ms);
        }
      };
      EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty())
          << current_pu << " pu for " << width_ms << " ms around " << center_ms << " ms";
    }
  }
};

TEST_P(ZonePulseTest, PulseOfUpTo7MsTripsNothingAtAnyPeak) {
  for (const double current_pu : {12, 70, 300}) {
    for (const double width_ms : {1.2, 2.0, 3.0, 5.0, 7.0}) {
      expect_no_trip(current_pu, -1.2, width_ms);
    }
  }
}

TEST_P(ZonePulseTest, LongerPulseThatDeliversEnergyTripsNothing) {
  for (const double current_pu : {-4, -12, -70}) {
    for (const double width_ms : {4, 5, 7}) {
      expect_no_trip(current_pu, 0.4, width_ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Zones, ZonePulseTest, testing::Combine(testing::Values(1, 2), testing::Values(0.5, 1)));

TEST(LongPulseTest, PulseOf5MsTripsNothing) { EXPECT_THAT(replay_line_pulse(5, 399), testing::IsEmpty()); }

}  // namespace
}  // namespace wabp
