#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/core_failure_case.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;

/// Faults that are refused although two linear cores measure them. Each test starts with a control case that trips.
class KnownRefusalTest : public testing::Test {
 protected:
  static constexpr double kPositionDelayMs = 5;

  static Phasor make_phasor(double magnitude_pu, double angle_degrees) {
    return std::polar(magnitude_pu, angle_degrees * std::numbers::pi / 180);
  }

  void set_line_length(double length_km) {
    grid.line_impedance_pu = length_km * Phasor{0.00007, 0.0007};
    grid.line_susceptance_pu = length_km * 0.0014;
  }

  void set_fault(std::string_view phases, double inception_ms, double resistance_pu) {
    grid.inception_ms = inception_ms;
    network.fault_resistance = resistance_pu;
    network.fault_closures = {};
    for (const char phase : phases) {
      network.fault_closures.at(phase - 'a') = {{.close_ms = inception_ms}};
    }
  }

  RadialGridOutcome replay_network(const CoreFailure& failure = {}) {
    set_position_inputs(network, kPositionDelayMs, grid);
    grid.distort_samples = [waveforms = simulate_network(network, grid)](const std::string& instrument,
                                                                         std::size_t /*core_index*/, double time_ms,
                                                                         PhaseSamples& samples) {
      samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
    };
    return replay_radial_grid(add_core_failure(grid, failure));
  }

  RadialGridCase grid{.faulted_phase_count = 0, .duration_ms = 900, .starts_failure_timers = true};
  RecloseNetwork network;
};

TEST_F(KnownRefusalTest, EitherStuckPoleOfATwoPhaseFaultTripsTheFailureStage) {
  set_line_length(40);
  network.feeders = {{{1.03, {0.003, 0.03}, 0.01}, {0, 0, 2.3}, {make_phasor(1.0212, -8.4), {0.0013, 0.02}, 0.01}}};
  network.faulted_line = "AB";
  network.fault_position = 0.99;
  set_fault("bc", 401.25, 0.005);
  network.breaker_closures["AB@A"].fill({{.part_ms = 466.5}});
  network.breaker_closures["BC@B"].fill({{.part_ms = 595}});
  network.breaker_closures["feeder@B"].fill({{.part_ms = 595}});
  const auto collect_trips = [this](char stuck_phase) {
    PoleClosures& poles = network.breaker_closures["AB@B"];
    poles.fill({{.part_ms = 452}});
    poles.at(stuck_phase - 'a') = {ContactClosure{}};
    return replay_network().trips;
  };
  const auto has_failure_stage = testing::ElementsAre("AB", "breaker of AB at B 220kV");
  EXPECT_THAT(collect_trips('c'), has_failure_stage);

  const std::vector<ZoneEvent> trips = collect_trips('b');
  ASSERT_THAT(trips, Contains("AB"));
  EXPECT_THAT(trips, has_failure_stage);
}

TEST_F(KnownRefusalTest, SimultaneousExternalFaultInTheOnlyConductingPoleIsNoFailure) {
  set_line_length(40);
  grid.duration_ms = 650;
  network.feeders = {{{1.03, {0.003, 0.03}, 0.01}, {0, 0, 0.01}, {0, 0, 0.01}}};
  network.breaker_closures["BC@B"] = {};
  network.faulted_line = "AB";
  set_fault("c", 401.25, 0.005);
  for (const char* instrument : {"AB@A", "AB@B"}) {
    network.breaker_closures[instrument] = {{{ContactClosure{}}, {ContactClosure{}}, {{.part_ms = 452}}}};
  }
  for (const double close_ms : {390.0, 401.25, 405.0}) {
    network.switched_resistance = {1, 0.005, {{{}, {{.close_ms = close_ms}}, {}}}};
    EXPECT_THAT(replay_network().trips, testing::ElementsAre("AB")) << close_ms;
  }
}

TEST_F(KnownRefusalTest, RecloseOntoABusFaultTripsWithASpuriousCurrentInOneCore) {
  set_line_length(40);
  grid.duration_ms = 1300;
  network.feeders = {{{make_phasor(1.02, -3.6), {0.0013, 0.02}, 0.01}, {0, 0, 0.3}, {1.03, {0.001, 0.015}, 0.01}}};
  network.faulted_bus_index = 0;
  set_fault("a", 707.1, 0.02);
  network.breaker_closures["AB@A"].fill({{.part_ms = 768.2}});
  network.breaker_closures["feeder@A"].fill({{.part_ms = 755.8}, {1083, 1183}});
  const auto has_bus_trip = [](auto delay_matcher) {
    return Contains(AllOf(Field(&ZoneEvent::zone, "A 220kV"), Field(&ZoneEvent::delay_ms, delay_matcher)));
  };
  const auto has_reclose_trip = has_bus_trip(testing::Gt(370));
  CoreFailure failure{.instrument = "AB@A", .core_index = 1, .phases = 7, .gain = 1, .start_ms = 400};
  failure.spurious_current_pu = make_phasor(2, 153);
  EXPECT_THAT(replay_network(failure).trips, has_reclose_trip);

  failure.spurious_current_pu = make_phasor(20, 153);
  const std::vector<ZoneEvent> trips = replay_network(failure).trips;
  ASSERT_THAT(trips, has_bus_trip(testing::Lt(15)));
  EXPECT_THAT(trips, has_reclose_trip);
}

TEST_F(KnownRefusalTest, BalancedResistiveFaultOfALoadedLineTrips) {
  grid.line_impedance_pu = {0.0056, 0.056};
  network.feeders = {{{1.03, {0.001, 0.015}, 0.01}, {0, 0, 3.5}, {make_phasor(1.006, -13.3), {0.04, 0.4}, 1.5}}};
  network.faulted_line = "AB";
  network.fault_position = 0.99;
  network.breaker_closures["AB@A"].fill({{.part_ms = 390}});
  network.breaker_closures["AB@B"].fill({{.part_ms = 390}});
  set_fault("a", 290, 0.23);
  EXPECT_THAT(replay_network().trips, Contains("AB"));

  set_fault("abc", 290, 0.23);
  EXPECT_THAT(replay_network().trips, Contains("AB"));

  // The first half wave is so short that the tick of its onset holds its crest.
  set_fault("a", 304, 0.23);
  EXPECT_THAT(replay_network().trips, Contains("AB"));
}

// See journal/bugs/resistive-fault-read-as-external.md.
TEST_F(KnownRefusalTest, ResistiveFaultWithoutAVoltageTransientTrips) {
  static constexpr double kFaultResistancePu = 0.5;
  static constexpr double kRiseTimeConstantMs = 0.3;
  // The voltages take the fault's steady state at once. The currents reach it with kRiseTimeConstantMs.
  const auto replay_current_step = [](double inception_ms, double load_pu) {
    RadialGridCase step{.loads_pu = {load_pu, 0.1}, .faulted_phase_count = 0, .inception_ms = inception_ms};
    // The fault is in the middle of AB, and a second source at C feeds it too.
    const Phasor source_c_pu{0.004, 0.05};
    const Phasor impedance_a_pu = step.source_impedance_pu + 0.5 * step.line_impedance_pu;
    const Phasor impedance_c_pu = source_c_pu + 1.5 * step.line_impedance_pu;
    const Phasor current_pu = 1.0 / (1.0 / (1.0 / impedance_a_pu + 1.0 / impedance_c_pu) + kFaultResistancePu);
    const Phasor from_a = current_pu * impedance_c_pu / (impedance_a_pu + impedance_c_pu);
    const Phasor from_c = current_pu - from_a;
    const std::map<std::string, Phasor> increments{{"A", -from_a * step.source_impedance_pu},
                                                   {"B", -from_c * (source_c_pu + step.line_impedance_pu)},
                                                   {"C", -from_c * source_c_pu},
                                                   {"feeder@A", -from_a},
                                                   {"AB@A", from_a},
                                                   {"AB@B", from_c},
                                                   {"feeder@B", 0},
                                                   {"BC@B", -from_c},
                                                   {"BC@C", from_c},
                                                   {"feeder@C", -from_c}};
    step.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      const auto sample_increment = [&](double at_ms) {
        return (increments.at(instrument) * std::polar(std::numbers::sqrt2, std::numbers::pi * at_ms / 10)).real();
      };
      if (time_ms > inception_ms && time_ms < inception_ms + 100) {
        const double decay = instrument.size() == 1 ? 0 : std::exp((inception_ms - time_ms) / kRiseTimeConstantMs);
        samples[0] += sample_increment(time_ms) - decay * sample_increment(inception_ms);
      }
    };
    return replay_radial_grid(step);
  };
  constexpr double kVoltagePeakMs = 400;
  EXPECT_THAT(replay_current_step(kVoltagePeakMs, 0.1).trips, testing::ElementsAre("AB"));
  EXPECT_THAT(replay_current_step(kVoltagePeakMs + 5, 1.5).trips, testing::ElementsAre("AB"));

  const auto is_line_refusal =
      AllOf(Field(&ZoneEvent::zone, "AB"), Field(&ZoneEvent::refusal_reason, RefusalReason::contradictory_evidence));
  EXPECT_THAT(replay_current_step(kVoltagePeakMs, 1.5),
              has_known_bug("a current step without a voltage transient reads as an external event",
                            Field(&RadialGridOutcome::trips, testing::ElementsAre("AB")),
                            AllOf(Field(&RadialGridOutcome::trips, testing::IsEmpty()),
                                  Field(&RadialGridOutcome::refusals,
                                        AllOf(testing::Not(testing::IsEmpty()), testing::Each(is_line_refusal))))));
}

}  // namespace
}  // namespace wabp
