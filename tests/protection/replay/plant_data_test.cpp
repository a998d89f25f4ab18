#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Line AB has a shunt that the plan lacks. The parameter is RadialGridCase::core_count.
class PlantDataTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// The load of AB steps from 3.3 pu to 0.3 pu at `load_end_ms`.
  RadialGridOutcome replay_shunt(Phasor shunt_pu, double shunt_start_ms, double load_end_ms) {
    grid.distort_samples = [=, this](const std::string& instrument, std::size_t, double time_ms,
                                     PhaseSamples& samples) {
      for (std::size_t phase = 0; phase < samples.size(); ++phase) {
        const Phasor load = time_ms < load_end_ms ? 3 : 0;
        const double closing_ms = shunt_start_ms + static_cast<double>(phase) * pole_interval_ms;
        const Phasor infeed = load + (time_ms > closing_ms ? shunt_pu : 0);
        const Phasor drop = grid.source_impedance_pu * infeed;
        const Phasor far_drop = drop + grid.line_impedance_pu * load;
        const std::array<std::pair<std::string_view, Phasor>, 7> changes{{{"AB@A", infeed},
                                                                          {"feeder@A", -infeed},
                                                                          {"AB@B", -load},
                                                                          {"feeder@B", load},
                                                                          {"A", -drop},
                                                                          {"B", -far_drop},
                                                                          {"C", -far_drop}}};
        for (const auto& [name, change] : changes) {
          if (name == instrument) {
            const double angle = 2 * std::numbers::pi * (time_ms / 20 - static_cast<double>(phase) / 3);
            samples[phase] += (change * std::polar(std::numbers::sqrt2, angle)).real();
          }
        }
      }
    };
    return replay_radial_grid(grid);
  }

  /// Between the closings of the poles of the shunt.
  double pole_interval_ms = 0;
  RadialGridCase grid{.core_count = GetParam(),
                      .fault_position = 0.5,
                      .faulted_phase_count = 0,
                      .inception_ms = 2400,
                      .duration_ms = 2500};
};

TEST_P(PlantDataTest, StandingCurrentOfACableReactorOrTapIsReportedAndDoesNotTripWhenTheLoadEnds) {
  for (const Phasor shunt_pu : {Phasor(0, 0.6), Phasor(0, -0.6), Phasor(0.6)}) {
    const RadialGridOutcome outcome = replay_shunt(shunt_pu, 0, 2300);
    EXPECT_THAT(outcome.trips, IsEmpty()) << shunt_pu;
    EXPECT_THAT(outcome.impaired_zones, testing::Contains("AB")) << shunt_pu;
    EXPECT_THAT(replay_shunt(shunt_pu / 2.0, 0, 2300).trips, IsEmpty()) << shunt_pu / 2.0;
  }
}

TEST_P(PlantDataTest, FaultTripsBesideASmallStandingCurrent) {
  EXPECT_THAT(replay_shunt({0, 0.3}, 0, RadialGridCase::kNeverMs).impaired_zones,
              testing::Not(testing::Contains("AB")));
  grid.faulted_phase_count = 1;
  EXPECT_THAT(replay_shunt({0, 0.3}, 0, RadialGridCase::kNeverMs).trips, ElementsAre("AB"));
}

TEST_P(PlantDataTest, UndeclaredReactorThatIsSwitchedInDoesNotTrip) {
  EXPECT_THAT(replay_shunt({0, -1}, 2300, 0).trips, IsEmpty());
}

TEST_P(PlantDataTest, UndeclaredShuntIsRefusedWheneverItsPolesClose) {
  grid.duration_ms = 500;
  for (const Phasor shunt_pu : {Phasor(0, -2), Phasor(0, 0.6), Phasor(1.5, -0.5)}) {
    for (const double interval_ms : {0.0, 1.0, 2.5}) {
      pole_interval_ms = interval_ms;
      for (const double start_ms : {284.5, 287.0, 300.0}) {
        const RadialGridOutcome outcome = replay_shunt(shunt_pu, start_ms, 0);
        EXPECT_THAT(outcome.trips, IsEmpty()) << shunt_pu << " at " << start_ms << " ms, interval " << interval_ms;
        EXPECT_THAT(outcome.refusals, testing::Contains("AB")) << shunt_pu;
      }
    }
  }
}

TEST_P(PlantDataTest, GroundFaultWithTheCurrentOfAShuntTrips) {
  grid.inception_ms = 300;
  grid.duration_ms = 500;
  grid.fault_resistance_pu = 0.7;
  for (const std::size_t phase_count : {1, 2}) {
    grid.faulted_phase_count = phase_count;
    const RadialGridOutcome outcome = replay_radial_grid(grid);
    // The one-core rule refuses this fault in two phases.
    EXPECT_THAT(phase_count <= GetParam() ? outcome.trips : outcome.refusals, testing::Contains("AB")) << phase_count;
  }
}

TEST_P(PlantDataTest, UndeclaredReactorOf300MvarDoesNotTrip) {
  grid.duration_ms = 500;
  const RadialGridOutcome outcome = replay_shunt({0, -3}, 300, 0);
  EXPECT_THAT(outcome.trips, IsEmpty());
}

TEST(UndeclaredBusPlantTest, ReactorThatIsSwitchedInDoesNotTrip) {
  const auto replay_reactor = [](bool is_metered) {
    RadialGridCase grid{.faulted_phase_count = 0, .duration_ms = 500};
    const Phasor reactor_pu{0, -1};
    const Phasor source_drop = grid.source_impedance_pu * reactor_pu;
    const Phasor bus_drop = source_drop + grid.line_impedance_pu * reactor_pu;
    const std::map<std::string, Phasor> changes{{"feeder@A", -reactor_pu}, {"AB@A", reactor_pu},
                                                {"AB@B", -reactor_pu},     {"feeder@B", is_metered ? reactor_pu : 0},
                                                {"A", -source_drop},       {"B", -bus_drop},
                                                {"C", -bus_drop}};
    grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      for (std::size_t phase = 0; time_ms > 300 && changes.contains(instrument) && phase < samples.size(); ++phase) {
        const double angle = 2 * std::numbers::pi * (time_ms / 20 - static_cast<double>(phase) / 3);
        samples[phase] += (changes.at(instrument) * std::polar(std::numbers::sqrt2, angle)).real();
      }
    };
    return replay_radial_grid(grid).trips;
  };
  ASSERT_THAT(replay_reactor(/*is_metered=*/true), IsEmpty());
  const std::vector<ZoneEvent> trips = replay_reactor(/*is_metered=*/false);
  EXPECT_THAT(trips, testing::Each("B 220kV"));
  EXPECT_THAT(trips, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Cores, PlantDataTest, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
