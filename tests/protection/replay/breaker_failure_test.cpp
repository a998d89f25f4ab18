#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;

/// The unloaded line BC trips. The parameters are RadialGridCase::core_count and ::is_feeder_b_metered.
class BreakerFailureTest : public testing::TestWithParam<std::tuple<std::size_t, bool>> {
 protected:
  static auto is_failure_stage() { return testing::Field(&ZoneEvent::zone, testing::HasSubstr("BC at B")); }

  /// Adds `current_pu` to phase A of one core of BC@B, from the breaker's opening.
  void add_spurious_current(std::size_t core_index, double current_pu) {
    grid.distort_samples = [=, this](const std::string& instrument, std::size_t core, double time_ms,
                                     PhaseSamples& samples) {
      if (instrument == "BC@B" && core == core_index && time_ms > grid.clearing_ms) {
        samples[0] += current_pu * std::numbers::sqrt2 * std::sin(time_ms * std::numbers::pi / 10);
      }
    };
  }

  /// With one core beside an unmetered feeder, BC trips only while C draws a current. That load falls with its
  /// voltage, and ends after the trip.
  RadialGridOutcome replay_grid() const {
    RadialGridCase loaded_grid = grid;
    loaded_grid.distort_samples = [this](const std::string& instrument, std::size_t core, double time_ms,
                                         PhaseSamples& samples) {
      const bool has_load = grid.core_count == 1 && !grid.is_feeder_b_metered && time_ms < grid.inception_ms + 40 &&
                            (instrument.starts_with("BC") || instrument == "feeder@C");
      for (std::size_t phase = 0; has_load && phase < samples.size(); ++phase) {
        samples[phase] += (instrument == "BC@C" ? -1 : 1) * (phase == 0 && time_ms > grid.inception_ms ? 0.3 : 0.6) *
                          std::cos(2 * std::numbers::pi * (time_ms / 20 - static_cast<double>(phase) / 3));
      }
      if (grid.distort_samples) {
        grid.distort_samples(instrument, core, time_ms, samples);
      }
    };
    return replay_radial_grid(loaded_grid);
  }

  RadialGridCase grid{.core_count = std::get<0>(GetParam()),
                      .is_feeder_b_metered = std::get<1>(GetParam()),
                      .loads_pu = {0.5, 0},
                      .duration_ms = 800,
                      .starts_failure_timers = true};
};

TEST_P(BreakerFailureTest, SpuriousCurrentInOneCoreOfAnOpenBreakerIsNoFailure) {
  for (std::size_t core_index = 0; core_index < grid.core_count; ++core_index) {
    // The first is over the detector, and within the tolerance of the bus sum.
    for (const double current_pu : {0.16, 0.25, 2.0}) {
      add_spurious_current(core_index, current_pu);
      for (const double clearing_ms : {460, 500}) {
        grid.clearing_ms = clearing_ms;
        EXPECT_THAT(replay_grid().trips, ElementsAre("BC"))
            << current_pu << " pu in core " << core_index << " from " << clearing_ms << " ms";
      }
    }
  }
}

TEST_P(BreakerFailureTest, SpuriousCurrentAsHighAsAFaultsIsNoFailureIfAnotherInstrumentRefutesIt) {
  grid.is_feeder_b_metered |= grid.core_count == 1;
  add_spurious_current(0, 8);
  EXPECT_THAT(replay_grid().trips, ElementsAre("BC"));
}

TEST_P(BreakerFailureTest, SpuriousCurrentOverHalfTheCtRatingIsNoFailure) {
  add_spurious_current(0, 8);
  EXPECT_THAT(replay_grid().trips, ElementsAre("BC"));
}

TEST_P(BreakerFailureTest, StuckBreakerIsRefusedOnlyWithoutASecondInstrument) {
  grid.clearing_ms = 590;
  const RadialGridOutcome outcome = replay_grid();
  if (grid.core_count == 1 && !grid.is_feeder_b_metered) {
    EXPECT_THAT(outcome.trips, ElementsAre("BC"));
    EXPECT_THAT(outcome.refusals, Contains(is_failure_stage()));
  } else {
    EXPECT_THAT(outcome.trips, Contains(is_failure_stage()));
  }
}

TEST_P(BreakerFailureTest, StuckBreakerFails) {
  grid.clearing_ms = RadialGridCase::kNeverMs;
  grid.duration_ms = 630;
  const RadialGridOutcome outcome = replay_grid();
  const auto has_stage = ElementsAre("BC", is_failure_stage());
  if (grid.core_count == 1 && !grid.is_feeder_b_metered) {
    EXPECT_THAT(outcome.trips, has_known_bug("a stuck breaker with one core is refused beside an unmetered feeder",
                                             has_stage, ElementsAre("BC")));
  } else {
    EXPECT_THAT(outcome.trips, has_stage);
  }
}

TEST_P(BreakerFailureTest, WeakCurrentInOneCoreNeedsTheBusSumOrIsRefused) {
  grid.loads_pu = {0, 0};
  grid.clearing_ms = 620;
  grid.distort_samples = [](const std::string& instrument, std::size_t core, double time_ms, PhaseSamples& samples) {
    if (instrument.size() > 1 && time_ms > 470) {
      samples[0] *= instrument == "BC@B" && core == 1 ? 0 : 0.25;
    }
  };
  const RadialGridOutcome outcome = replay_grid();
  if (grid.is_feeder_b_metered) {
    EXPECT_THAT(outcome.trips, ElementsAre("BC", is_failure_stage()));
  } else {
    EXPECT_THAT(outcome.trips, ElementsAre("BC"));
    EXPECT_THAT(outcome.refusals, Contains(is_failure_stage()));
  }
}

INSTANTIATE_TEST_SUITE_P(CoresAndMetering, BreakerFailureTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool()));

}  // namespace
}  // namespace wabp
