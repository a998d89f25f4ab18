#include <gmock/gmock.h>
#include <numbers>

#include "platform/adapters/simulated/magnetizing_branch.hpp"
#include "protection/replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Adds 2 pu to phase A of the second core of BC@B from `start_ms`.
auto make_spurious_current(double start_ms) {
  return [start_ms](const std::string& instrument, std::size_t core, double time_ms, PhaseSamples& samples) {
    if (instrument == "BC@B" && core == 1 && time_ms > start_ms) {
      samples[0] += 2 * std::numbers::sqrt2 * std::sin((time_ms - start_ms) * std::numbers::pi / 10);
    }
  };
}

/// The parameter is RadialGridCase::is_feeder_b_metered.
class InstrumentErrorTest : public testing::TestWithParam<bool> {
 protected:
  RadialGridCase grid{.is_feeder_b_metered = GetParam()};
};

TEST_P(InstrumentErrorTest, SpuriousCurrentInOneCoreOfAnUnloadedLineTripsNothing) {
  grid.loads_pu = {0.3, 0};
  grid.fault_position = 1;
  grid.is_feeder_fault = true;
  grid.fault_resistance_pu = 0.1;
  grid.clearing_ms = 490;
  grid.distort_samples = make_spurious_current(grid.inception_ms);
  for (const std::size_t faulted_phase_count : {0, 1}) {
    grid.faulted_phase_count = faulted_phase_count;
    EXPECT_THAT(replay_radial_grid(grid).trips, IsEmpty()) << faulted_phase_count << " faulted phases";
  }
}

TEST_P(InstrumentErrorTest, FaultTripsThroughACoreThatOpenedUnderLoad) {
  grid.loads_pu = {0.3, 1};
  grid.distort_samples = [](const std::string& instrument, std::size_t core, double time_ms, PhaseSamples& samples) {
    samples = instrument == "BC@B" && core == 0 && time_ms > 250 ? PhaseSamples{} : samples;
  };
  EXPECT_THAT(replay_radial_grid(grid).trips, ElementsAre("BC"));
}

TEST_P(InstrumentErrorTest, SecondCoreOfACtThatFailsUnderLoadTripsNothing) {
  grid.loads_pu = {0.3, 1};
  grid.faulted_phase_count = 0;
  for (const double gain : {0.0, -1.0}) {
    grid.distort_samples = [gain](const std::string& instrument, std::size_t core, double time_ms,
                                  PhaseSamples& samples) {
      for (double& sample : samples) {
        sample *= instrument == "BC@B" && time_ms > (core == 0 ? 200 : 400) ? (core == 0 ? 0 : gain) : 1;
      }
    };
    EXPECT_THAT(replay_radial_grid(grid).trips, IsEmpty()) << "gain " << gain;
  }
}

TEST_P(InstrumentErrorTest, VtThatHasAlwaysBeenReversedDoesNotHideSaturation) {
  grid.loads_pu = {1, 1};
  for (const double knee_pu : {5.0, 10.0, 20.0}) {
    for (const double inception_ms : {400.0, 403.0, 405.0}) {
      grid.inception_ms = inception_ms;
      std::vector<MagnetizingBranch> cores(2);
      grid.distort_samples = [&](const std::string& instrument, std::size_t core, double time_ms,
                                 PhaseSamples& samples) {
        if (instrument == "B") {
          samples = {-samples[0], -samples[1], -samples[2]};
        } else if (instrument == "AB@B" && time_ms > inception_ms) {
          samples[0] -= knee_pu * cores.at(core).advance_flux(samples[0] / knee_pu, std::numbers::pi / 40);
        }
      };
      EXPECT_THAT(replay_radial_grid(grid).trips, ElementsAre("BC")) << knee_pu << " pu, " << inception_ms << " ms";
    }
  }
}

TEST(WrongScaleTest, ImpairsItsBusWhoseFaultIsThenRefused) {
  for (const double scale : {-1.0, 0.67}) {
    const RadialGridOutcome outcome = replay_radial_grid(
        {.loads_pu = {1, 0.5},
         .fault_position = 1,
         .inception_ms = 2500,
         .duration_ms = 2900,
         .distort_samples = [scale](const std::string& instrument, std::size_t, double, PhaseSamples& samples) {
           for (double& sample : samples) {
             sample *= instrument == "AB@B" ? scale : 1;
           }
         }});
    EXPECT_THAT(outcome.trips, IsEmpty()) << scale;
    EXPECT_THAT(outcome.impaired_zones, testing::Contains("B 220kV")) << scale;
    EXPECT_THAT(outcome.refusals, testing::Contains(testing::AllOf(
                                      "B 220kV", testing::Field(&ZoneEvent::delay_ms, testing::DoubleNear(0, 32)))))
        << scale;
  }
}

TEST(WrongScaleTest, FaultInTheFirstSecondOfTheMismatchHasItsOwnRefusal) {
  const RadialGridOutcome outcome = replay_radial_grid(
      {.loads_pu = {1, 0.5},
       .fault_position = 1,
       .inception_ms = 900,
       .duration_ms = 1300,
       .distort_samples = [](const std::string& instrument, std::size_t, double, PhaseSamples& samples) {
         std::ranges::transform(samples, samples.begin(),
                                [&](double sample) { return instrument == "AB@B" ? -sample : sample; });
       }});
  EXPECT_THAT(outcome.trips, IsEmpty());
  const auto has_refusal_at = [](const testing::Matcher<double>& delay_ms) {
    return testing::Contains(testing::AllOf("B 220kV", testing::Field(&ZoneEvent::delay_ms, delay_ms)));
  };
  EXPECT_THAT(outcome.refusals,
              has_known_bug("a fault shares the refusal of a recent standing mismatch",
                            has_refusal_at(testing::DoubleNear(0, 32)), has_refusal_at(testing::Lt(-32))));
}

/// Adds to phase A the inrush of a transformer behind the feeder of B, from 200 ms to `end_ms`. Both cores of
/// `saturating_ct` have their knee at `knee_pu`.
auto make_inrush(double peak_pu, const std::string& saturating_ct, double knee_pu,
                 double end_ms = RadialGridCase::kNeverMs) {
  return [=, cores = std::vector<MagnetizingBranch>(2)](const std::string& instrument, std::size_t core, double time_ms,
                                                        PhaseSamples& samples) mutable {
    constexpr double kSampleAngle = std::numbers::pi / 40;
    const auto compute_inrush = [&](double at_ms) {
      const double excess_flux = std::max(2 * std::sin(at_ms * std::numbers::pi / 10) - 1, 0.0);
      return at_ms < 200 || at_ms > end_ms ? 0 : peak_pu * excess_flux * std::exp((200 - at_ms) / 1000);
    };
    static const std::map<std::string, double> kCurrentGains{
        {"feeder@A", -1}, {"AB@A", 1}, {"AB@B", -1}, {"feeder@B", 1}};
    if (kCurrentGains.contains(instrument)) {
      samples[0] += kCurrentGains.at(instrument) * compute_inrush(time_ms);
    } else if (instrument.size() == 1) {
      samples[0] -=
          (instrument == "A" ? 0.03 : 0.08) * (compute_inrush(time_ms) - compute_inrush(time_ms - 0.25)) / kSampleAngle;
    }
    if (instrument == saturating_ct) {
      samples[0] -= knee_pu * cores.at(core).advance_flux(samples[0] / knee_pu, kSampleAngle);
    }
  };
}

TEST(InrushSaturationTest, TripsNoZoneThatTheInrushPassesThrough) {
  for (const char* ct : {"feeder@A", "AB@A", "AB@B"}) {
    for (const double knee_pu : {10, 15, 20, 30, 40}) {
      for (const double peak_pu : {3, 5}) {
        const RadialGridCase grid{
            .loads_pu = {1, 0.2}, .faulted_phase_count = 0, .distort_samples = make_inrush(peak_pu, ct, knee_pu)};
        EXPECT_THAT(replay_radial_grid(grid).trips, IsEmpty()) << ct << ", " << knee_pu << " pu, " << peak_pu << " pu";
      }
    }
  }
}

TEST(InrushSaturationTest, FaultsTripDuringInrush) {
  for (const auto& [position, zone] : {std::pair(0.5, "AB"), std::pair(1.0, "B 220kV")}) {
    const RadialGridCase grid{
        .loads_pu = {1, 0.2}, .fault_position = position, .distort_samples = make_inrush(5, "", 0, 400)};
    EXPECT_THAT(replay_radial_grid(grid).trips, ElementsAre(zone)) << zone;
  }
}

INSTANTIATE_TEST_SUITE_P(MeteredFeeder, InstrumentErrorTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
