#include <gmock/gmock.h>
#include <numbers>

#include "platform/adapters/simulated/magnetizing_branch.hpp"
#include "protection/replay/reclose_case.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;

TEST(OneCoreLineTest, FaultBesideAFailedCtIsRefusedWithoutPositionInputs) {
  const auto replay_fault = [](double ct_gain) {
    return replay_radial_grid({.core_count = 1,
                               .loads_pu = {1, 1},
                               .faulted_phase_count = 3,
                               .fault_resistance_pu = 0.2,
                               .clearing_ms = 430,
                               .distort_samples = [ct_gain](const std::string& instrument, std::size_t, double time_ms,
                                                            PhaseSamples& samples) {
                                 samples[0] *= instrument == "BC@B" && time_ms > 150 ? ct_gain : 1;
                                 // Local relays open BC.
                                 if (time_ms > 440 && (instrument.starts_with("BC") || instrument == "feeder@C")) {
                                   samples = {};
                                 } else if (time_ms > 440 && instrument == "feeder@B") {
                                   samples = {2 * samples[0], 2 * samples[1], 2 * samples[2]};
                                 }
                               }});
  };
  EXPECT_THAT(replay_fault(1).trips, ElementsAre("BC"));
  const RadialGridOutcome outcome = replay_fault(0);
  EXPECT_THAT(outcome.trips, testing::IsEmpty());
  EXPECT_THAT(outcome.refusals,
              Contains(testing::FieldsAre("BC", testing::DoubleNear(0, 3), RefusalReason::bad_quality)));
}

TEST(OneCoreLineTest, SpuriousCurrentBesideAnUnmeteredFeederTripsNothing) {
  RadialGridCase grid{.core_count = 1,
                      .is_feeder_b_metered = false,
                      .loads_pu = {0.5, 0.3},
                      .faulted_phase_count = 3,
                      .fault_resistance_pu = 0.1,
                      .duration_ms = 520};
  EXPECT_THAT(replay_radial_grid(grid).trips, ElementsAre("BC"));
  // Without a current at C, the readings are also those of a feeder fault, open poles and a spurious current.
  grid.loads_pu[1] = 0;
  grid.fault_resistance_pu = 0.001;
  EXPECT_THAT(replay_radial_grid(grid).refusals, Contains("BC"));
  grid.fault_position = 1;
  grid.is_feeder_fault = true;
  for (const std::size_t faulted_phase_count : {0, 1}) {
    grid.faulted_phase_count = faulted_phase_count;
    for (const std::string_view ct_name : {"AB@B", "BC@B"}) {
      for (const double current_pu : {0.5, -2.0, 8.0, -30.0}) {
        grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
          if (instrument == ct_name && time_ms > grid.inception_ms) {
            samples[0] += current_pu * std::numbers::sqrt2 * std::sin(time_ms * std::numbers::pi / 10);
          }
        };
        EXPECT_THAT(replay_radial_grid(grid).trips, testing::IsEmpty())
            << current_pu << " pu in " << ct_name << ", " << faulted_phase_count << " faulted phases";
      }
    }
  }
}

TEST(OneCoreLineTest, OpenCtThatClosesOntoABusFaultBeforeItsPositionChangesTripsNothing) {
  for (const double resistance_pu : {0.001, 0.5}) {
    const auto replay_closure = [&](double position_delay_ms) {
      RadialGridCase grid{.core_count = 1,
                          .loads_pu = {0.5, 0},
                          .fault_position = 2,
                          .faulted_phase_count = 3,
                          .fault_resistance_pu = resistance_pu};
      grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
        if (instrument == "BC@C" || (instrument == "C" && time_ms < grid.inception_ms)) {
          samples = {};
        }
      };
      grid.is_breaker_closed = [&](const std::string& instrument, double time_ms) {
        return instrument != "BC@C" || time_ms > grid.inception_ms + position_delay_ms;
      };
      return replay_radial_grid(grid);
    };
    const RadialGridOutcome outcome = replay_closure(27);
    EXPECT_THAT(outcome.trips, testing::IsEmpty()) << resistance_pu << " pu";
    EXPECT_THAT(outcome.refusals, Contains("BC")) << resistance_pu << " pu";
    // Bus C has the voltage of the line's end, so a position that stays open may be wrong.
    const RadialGridOutcome wrong_position_outcome = replay_closure(RadialGridCase::kNeverMs);
    EXPECT_THAT(wrong_position_outcome.trips, testing::IsEmpty()) << resistance_pu << " pu";
    EXPECT_THAT(wrong_position_outcome.refusals, Contains("BC")) << resistance_pu << " pu";
  }
}

TEST(OneCoreLineTest, FaultOfAnOpenEndedLineTrips) {
  for (const auto& [position, resistance_pu, is_bus_live] :
       {std::tuple(2.0, 0.001, true), {2.0, 0.5, true}, {2.0, 0.5, false}, {1.5, 0.001, false}}) {
    RadialGridCase grid{.core_count = 1,
                        .loads_pu = {0.5, 0},
                        .fault_position = position,
                        .faulted_phase_count = 3,
                        .fault_resistance_pu = resistance_pu};
    grid.distort_samples = [bus_voltages = std::vector<PhaseSamples>(), is_live = is_bus_live](
                               const std::string& instrument, std::size_t, double, PhaseSamples& samples) mutable {
      constexpr std::size_t kCycleSampleCount = 80;
      if (instrument == "BC@C" || (instrument == "C" && !is_live)) {
        samples = {};
      } else if (instrument == "C") {
        // Another source holds the pre-fault voltage.
        samples =
            bus_voltages.size() < kCycleSampleCount ? samples : bus_voltages[bus_voltages.size() - kCycleSampleCount];
        bus_voltages.push_back(samples);
      }
    };
    grid.is_breaker_closed = [](const std::string& instrument, double) { return instrument != "BC@C"; };
    EXPECT_THAT(replay_radial_grid(grid).trips, ElementsAre("BC"))
        << resistance_pu << " pu at " << position << ", live bus: " << is_bus_live;
  }
}

TEST(OneCoreLineTest, VtThatHasAlwaysBeenReversedTripsNoHealthyZone) {
  for (const bool is_metered : {true, false}) {
    for (const double knee_pu : {5.0, 10.0, 20.0}) {
      for (const double inception_ms : {400.0, 403.0, 405.0}) {
        MagnetizingBranch core;
        const RadialGridOutcome outcome = replay_radial_grid(
            {.core_count = 1,
             .is_feeder_b_metered = is_metered,
             .loads_pu = {1, 1},
             .inception_ms = inception_ms,
             .distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
               if (instrument == "B") {
                 samples = {-samples[0], -samples[1], -samples[2]};
               } else if (instrument == "AB@B" && time_ms > inception_ms) {
                 samples[0] -= knee_pu * core.advance_flux(samples[0] / knee_pu, std::numbers::pi / 40);
               }
             }});
        SCOPED_TRACE(testing::Message() << is_metered << ", " << knee_pu << " pu, " << inception_ms << " ms");
        EXPECT_THAT(outcome.trips, Each("BC"));
        EXPECT_THAT(outcome.trips.empty() ? outcome.refusals : outcome.trips, Contains("BC"));
      }
    }
  }
}

TEST(OneCoreLineTest, OffsetAfterARecloseTripsNoHealthyZone) {
  for (const std::uint64_t seed : {470486, 100068, 100288, 101667, 102924, 1999, 5836}) {
    RecloseCase reclose = draw_reclose_case(seed);
    reclose.grid.core_count = 1;
    const double fault_end_ms = reclose.is_permanent ? reclose.grid.duration_ms : reclose.reclose_delay_ms;
    EXPECT_THAT(replay_radial_grid(reclose.grid).trips,
                Each(testing::AllOf(reclose.network.faulted_line,
                                    testing::Field(&ZoneEvent::delay_ms, testing::Lt(fault_end_ms)))))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace wabp
