#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// By instrument, in per unit.
using PulsePeaks = std::map<std::string, double>;

PulsePeaks make_lightning_peaks(double current_pu, double voltage_pu) {
  return {{"AB@A", -current_pu},    {"feeder@A", current_pu}, {"AB@B", -current_pu},
          {"feeder@B", current_pu}, {"A", voltage_pu / 2},    {"B", voltage_pu}};
}

/// The parameter is RadialGridCase::core_count. Phase A's voltage has a crest at 200 ms.
class ImpulseTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// Adds a half sine to phase A. `ringing_ratio` is that of the damped half waves that follow it.
  std::vector<ZoneEvent> replay_pulse(const PulsePeaks& peaks, double start_ms, double width_ms,
                                      double ringing_ratio = 0) {
    grid.distort_samples = [=](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      if (const double age = (time_ms - start_ms) / width_ms; age > 0 && peaks.contains(instrument)) {
        samples[0] +=
            peaks.at(instrument) * std::pow(ringing_ratio, std::floor(age)) * std::sin(std::numbers::pi * age);
      }
    };
    const RadialGridOutcome outcome = replay_radial_grid(grid);
    refusals = outcome.refusals;
    return outcome.trips;
  }

  void expect_no_trip(const PulsePeaks& peaks, double width_ms, double ringing_ratio = 0) {
    for (int step = 0; step < 8; ++step) {
      const double start_ms = 199.5 - width_ms / 2 + step / 8.0;
      EXPECT_THAT(replay_pulse(peaks, start_ms, width_ms, ringing_ratio), IsEmpty())
          << testing::PrintToString(peaks) << " for " << width_ms << " ms from " << start_ms;
    }
  }

  RadialGridCase grid{
      .core_count = GetParam(), .loads_pu = {1, 1}, .faulted_phase_count = 0, .inception_ms = 204, .duration_ms = 300};
  /// Of the last replay_pulse().
  std::vector<ZoneEvent> refusals;
  const PulsePeaks bus_arrester{{"feeder@A", -12}, {"AB@A", 12}, {"AB@B", -12}, {"A", 0.5}, {"B", 1.5}};
};

TEST_P(ImpulseTest, BusArresterTripsNothing) {
  for (const double width_ms : {0.5, 1.0, 2.0, 3.0}) {
    expect_no_trip(bus_arrester, width_ms);
  }
}

TEST_P(ImpulseTest, LineArresterTripsNothing) {
  for (const double width_ms : {0.5, 1.0, 2.0, 3.0}) {
    expect_no_trip({{"feeder@B", -12}, {"AB@B", 12}, {"A", 0.5}, {"B", 1.5}}, width_ms);
    expect_no_trip({{"feeder@A", -12}, {"AB@A", 12}, {"A", -0.3}, {"B", 1.5}}, width_ms);
  }
}

TEST_P(ImpulseTest, LightningOfEitherPolarityWithoutFlashoverTripsNothing) {
  for (const double sign : {1, -1}) {
    for (const double ringing_ratio : {0.0, 0.5}) {
      expect_no_trip(make_lightning_peaks(sign * 6, sign * 1.3), 1, ringing_ratio);
      expect_no_trip(make_lightning_peaks(sign * 40, sign * 2), 0.5, ringing_ratio);
    }
  }
}

TEST_P(ImpulseTest, CorruptSampleOfEveryCoreAndTheVoltageTripsNothing) {
  for (const bool is_metered : {true, false}) {
    grid.is_feeder_b_metered = is_metered;
    for (const double current_pu : {30, -3000}) {
      expect_no_trip({{"AB@B", current_pu}, {"B", -0.5}}, 0.25);
    }
  }
}

TEST_P(ImpulseTest, FlashoverAfterAnImpulseTrips) {
  grid.faulted_phase_count = 1;
  grid.fault_position = 0.5;
  EXPECT_THAT(replay_pulse(make_lightning_peaks(6, 1.3), 199.5, 1), ElementsAre("AB"));
  grid.fault_position = 1;
  grid.inception_ms = 200;
  expect_with_two_cores(GetParam() == 1 ? CtCores::one : CtCores::two,
                        [&] { EXPECT_THAT(replay_pulse(bus_arrester, 199, 1), ElementsAre("B 220kV")); });
}

TEST_P(ImpulseTest, BusFlashoverAfterAnImpulseIsRefusedOnlyWithOneCore) {
  grid.faulted_phase_count = 1;
  grid.fault_position = 1;
  grid.inception_ms = 200;
  const bool has_one_core = GetParam() == 1;
  EXPECT_THAT(replay_pulse(bus_arrester, 199, 1), testing::SizeIs(has_one_core ? 0 : 1));
  EXPECT_THAT(refusals, testing::SizeIs(has_one_core ? 1 : 0));
  for (const ZoneEvent& refusal : refusals) {
    EXPECT_EQ(refusal.zone, "B 220kV");
    EXPECT_EQ(refusal.delay_ms, 0);
    EXPECT_EQ(refusal.refusal_reason, RefusalReason::contradictory_evidence);
  }
}

TEST_P(ImpulseTest, GroundFaultThatRaisesTheSoundPhasesTrips) {
  grid.faulted_phase_count = 1;
  grid.fault_position = 0.5;
  grid.clearing_ms = RadialGridCase::kNeverMs;
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    if (instrument.find('@') == std::string::npos && time_ms > grid.inception_ms) {
      samples[1] *= 1.48;
      samples[2] *= 1.48;
    }
  };
  grid.fault_resistance_pu = 0.15;
  EXPECT_THAT(replay_radial_grid(grid).trips, ElementsAre("AB"));
}

INSTANTIATE_TEST_SUITE_P(Cores, ImpulseTest, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
