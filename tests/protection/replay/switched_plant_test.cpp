#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// A series circuit from each phase to ground, in per unit.
struct ShuntCircuit {
  double resistance_pu = 0;
  double inductive_reactance_pu = 0;
  double capacitive_reactance_pu = 0;
  std::size_t phase_count = 3;
  /// Instead, two such circuits in series join phases B and C.
  bool is_between_phases = false;
};

/// Switches plant that the plan lacks, with its transient. The parameters are RadialGridCase::core_count and the
/// plant's position, as in RadialGridCase::fault_position.
class SwitchedPlantTest : public testing::TestWithParam<std::tuple<std::size_t, double>> {
 protected:
  static constexpr double kStepMs = 0.01;
  static constexpr double kRadiansPerMs = std::numbers::pi / 10;

  struct CircuitState {
    double current_pu = 0;
    /// Per radian.
    double slope_pu = 0;
  };

  /// Returns the state at each multiple of kStepMs.
  std::vector<CircuitState> integrate_circuit(const ShuntCircuit& shunt, std::size_t phase, double closing_ms) const {
    const Phasor impedance = get_impedance(position) + Phasor(shunt.resistance_pu, shunt.inductive_reactance_pu);
    std::vector<CircuitState> states(std::lround(grid.duration_ms / kStepMs) + 1);
    double capacitor_voltage_pu = 0;
    for (std::size_t step = std::lround(closing_ms / kStepMs); step < states.size(); ++step) {
      const double time_ms = static_cast<double>(step) * kStepMs - static_cast<double>(phase) * 20 / 3;
      const double current_pu = states[step - 1].current_pu;
      capacitor_voltage_pu += shunt.capacitive_reactance_pu * current_pu * kRadiansPerMs * kStepMs;
      // Between B and C, the circuits meet at minus half of A's voltage.
      const double star_gain = phase == 0 ? 1 : -0.5;
      const double star_pu =
          shunt.is_between_phases ? star_gain * std::cos(kRadiansPerMs * static_cast<double>(step) * kStepMs) : 0;
      const double source_pu = std::numbers::sqrt2 * (std::cos(kRadiansPerMs * time_ms) - star_pu);
      const double slope_pu = (source_pu - impedance.real() * current_pu - capacitor_voltage_pu) / impedance.imag();
      states[step] = {current_pu + slope_pu * kRadiansPerMs * kStepMs, slope_pu};
    }
    return states;
  }

  Phasor get_impedance(double distance) const { return grid.source_impedance_pu + distance * grid.line_impedance_pu; }

  RadialGridOutcome replay_switching(const ShuntCircuit& shunt, double closing_ms, double pole_interval_ms = 0) {
    std::vector<std::vector<CircuitState>> states;
    for (std::size_t phase = 0; phase < shunt.phase_count; ++phase) {
      states.push_back(integrate_circuit(shunt, phase, closing_ms + static_cast<double>(phase) * pole_interval_ms));
    }
    const std::map<std::string, Phasor> gains{{"feeder@A", -1},
                                              {"AB@A", 1},
                                              {"AB@B", -std::floor(position)},
                                              {"A", -get_impedance(0)},
                                              {"B", -get_impedance(position)},
                                              {"C", -get_impedance(position)}};
    RadialGridCase switched = grid;
    switched.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      samples = is_dead_before_closing && time_ms < closing_ms ? PhaseSamples{} : samples;
      for (std::size_t phase = 0; gains.contains(instrument) && phase < states.size(); ++phase) {
        const auto [current_pu, slope_pu] = states[phase][std::lround(time_ms / kStepMs)];
        samples[phase] += gains.at(instrument).real() * current_pu + gains.at(instrument).imag() * slope_pu;
      }
    };
    return replay_radial_grid(switched);
  }

  void expect_refusal(const ShuntCircuit& shunt) {
    for (const double closing_ms : {200.0, 201.3, 202.6, 205.0}) {
      for (const double interval_ms : {0.0, 2.2}) {
        SCOPED_TRACE(testing::Message() << "reactance " << shunt.inductive_reactance_pu - shunt.capacitive_reactance_pu
                                        << " pu, closing at " << closing_ms << " ms, interval " << interval_ms);
        const RadialGridOutcome outcome = replay_switching(shunt, closing_ms, interval_ms);
        EXPECT_THAT(outcome.trips, IsEmpty());
        EXPECT_THAT(outcome.refusals, Contains(zone));
      }
    }
  }

  bool is_dead_before_closing = false;
  const double position = std::get<1>(GetParam());
  const std::string zone = position < 1 ? "AB" : "B 220kV";
  RadialGridCase grid{.core_count = std::get<0>(GetParam()),
                      .loads_pu = {0.5, 0.5},
                      .source_impedance_pu = {0.001, 0.008},
                      .line_impedance_pu = {0.001, 0.01},
                      .fault_position = position,
                      .faulted_phase_count = 0,
                      .inception_ms = 200,
                      .clearing_ms = RadialGridCase::kNeverMs,
                      .duration_ms = 400};
};

TEST_P(SwitchedPlantTest, ReactorIsRefused) {
  for (const double rating_pu : {0.6, 3.0, 5.0}) {
    expect_refusal({.inductive_reactance_pu = 1 / rating_pu});
  }
}

TEST_P(SwitchedPlantTest, CapacitorIsRefused) {
  for (const double rating_pu : {0.6, 1.5, 3.0}) {
    expect_refusal({.resistance_pu = 0.003, .capacitive_reactance_pu = 1 / rating_pu});
  }
}

TEST_P(SwitchedPlantTest, LoadIsRefused) { expect_refusal({.resistance_pu = 0.5, .inductive_reactance_pu = 0.15}); }

TEST_P(SwitchedPlantTest, ReactorWithAnOpenPoleIsRefused) {
  expect_refusal({.inductive_reactance_pu = 0.5, .phase_count = 2});
}

TEST_P(SwitchedPlantTest, ReactorOnOnePhaseIsRefused) {
  for (const double rating_pu : {1, 4}) {
    expect_refusal({.inductive_reactance_pu = 1 / rating_pu, .phase_count = 1});
  }
}

TEST_P(SwitchedPlantTest, LaterFaultIsReported) {
  grid.faulted_phase_count = 1;
  for (const double inception_ms : {450, 800, 1500}) {
    grid.inception_ms = inception_ms;
    grid.duration_ms = inception_ms + 300;
    RadialGridOutcome outcome = replay_switching({.inductive_reactance_pu = 1}, 200);
    const auto is_of_fault = testing::AllOf(zone, testing::Field(&ZoneEvent::delay_ms, testing::Gt(-33)));
    EXPECT_THAT(outcome.trips, testing::Each(is_of_fault)) << inception_ms;
    std::ranges::copy(outcome.trips, std::back_inserter(outcome.refusals));
    EXPECT_THAT(outcome.refusals, Contains(is_of_fault)) << inception_ms;
  }
}

using SwitchedPlantTwoCoreTest = SwitchedPlantTest;

TEST_P(SwitchedPlantTwoCoreTest, ResistiveFaultOfTheSameCurrentTrips) {
  for (const auto& [phase_count, max_delay_ms] : {std::pair{1U, 12}, {2U, 32}, {3U, 32}}) {
    EXPECT_THAT(replay_switching({.resistance_pu = 0.33, .phase_count = phase_count}, 200).trips,
                ElementsAre(testing::AllOf(zone, testing::Field(&ZoneEvent::delay_ms, testing::Le(max_delay_ms)))))
        << phase_count << " phases";
  }
}

TEST_P(SwitchedPlantTwoCoreTest, TransientsOfAWeakGridAreRefused) {
  grid.source_impedance_pu = {0.002, 0.04};
  expect_refusal({.resistance_pu = 0.9, .inductive_reactance_pu = 0.04});
  expect_refusal({.resistance_pu = 0.001, .capacitive_reactance_pu = 0.8});
}

TEST_P(SwitchedPlantTwoCoreTest, CapacitorThatRaisesTheVoltageByATenthTripsNothing) {
  const Phasor impedance = get_impedance(position);
  const RadialGridOutcome outcome = replay_switching({.capacitive_reactance_pu = 9 * impedance.imag()}, 200);
  EXPECT_THAT(outcome.trips, IsEmpty());
  if (zone == "AB") {
    const std::vector<ZoneEvent> trips =
        replay_switching({.capacitive_reactance_pu = 9 * impedance.imag()}, 205.3).trips;
    EXPECT_THAT(trips,
                has_known_bug("a very large undeclared capacitor trips its zone", IsEmpty(), testing::Each(zone)));
  }
}

TEST_P(SwitchedPlantTwoCoreTest, LargeOrUnbalancedPlantTripsNothing) {
  const std::map<std::string, ShuntCircuit> shunts{
      {"a load of 300 MW", {.resistance_pu = 0.33}},
      {"a load on two phases", {.resistance_pu = 1, .phase_count = 2}},
      {"a reactor that lowers the voltage by 25%", {.inductive_reactance_pu = 3 * get_impedance(position).imag()}}};
  for (const auto& [description, shunt] : shunts) {
    const std::vector<ZoneEvent> trips = replay_switching(shunt, 200).trips;
    EXPECT_THAT(trips, testing::Each(zone)) << description;
    expect_known_failure(description + " trips its zone", [&] { EXPECT_THAT(trips, IsEmpty()); });
  }
}

TEST_P(SwitchedPlantTwoCoreTest, PlantThatIsEnergizedWithItsBusTripsNothing) {
  is_dead_before_closing = true;
  std::vector<ZoneEvent> trips;
  for (const ShuntCircuit& shunt : {ShuntCircuit{.inductive_reactance_pu = 0.5}, {.resistance_pu = 0.7}}) {
    for (const double closing_ms : {200.0, 202.6, 205.0}) {
      std::ranges::copy(replay_switching(shunt, closing_ms).trips, std::back_inserter(trips));
    }
  }
  EXPECT_THAT(trips, IsEmpty());
}

TEST_P(SwitchedPlantTwoCoreTest, ResistiveFaultBetweenTwoPhasesTripsWithinACycle) {
  for (const double inception_ms : {200.0, 202.5, 205.0, 207.5}) {
    grid.inception_ms = inception_ms;
    EXPECT_THAT(replay_switching({.resistance_pu = 0.25, .is_between_phases = true}, inception_ms).trips,
                ElementsAre(testing::AllOf(zone, testing::Field(&ZoneEvent::delay_ms, testing::Lt(20)))));
  }
}

TEST_P(SwitchedPlantTwoCoreTest, FlashoverOfAWeakBalancedFaultTrips) {
  grid.faulted_phase_count = 3;
  grid.inception_ms = 350;
  grid.duration_ms = 600;
  const RadialGridOutcome outcome = replay_switching({.resistance_pu = 0.7}, 200);
  EXPECT_THAT(outcome.refusals, Contains(zone));
  EXPECT_THAT(outcome.trips,
              has_known_bug("the flashover of a refused balanced fault is refused", ElementsAre(zone), IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Zones, SwitchedPlantTest, testing::Combine(testing::Values(1, 2), testing::Values(0.5, 1)));
INSTANTIATE_TEST_SUITE_P(Zones, SwitchedPlantTwoCoreTest,
                         testing::Combine(testing::Values(2), testing::Values(0.5, 1)));

}  // namespace
}  // namespace wabp
