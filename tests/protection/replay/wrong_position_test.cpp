#include <gmock/gmock.h>

#include "protection/replay/reclose_network.hpp"

namespace wabp {
namespace {

using testing::Contains;

/// The position of the loaded breaker AB@B has always read open. Pole A of both ends clears a ground fault on AB.
RadialGridOutcome replay_single_pole_clearing(bool is_pole_stuck) {
  RadialGridCase grid{
      .faulted_phase_count = 0, .inception_ms = 1400, .duration_ms = 1900, .starts_failure_timers = true};
  RecloseNetwork network;
  network.feeders = {{{1.03, {0.002, 0.03}, 0.01}, {0, 0, 3}, {1.03, {0.02, 0.3}, 0.01}}};
  network.faulted_line = "AB";
  network.fault_resistance = 0.002;
  network.fault_closures[0] = {{.close_ms = grid.inception_ms}};
  network.breaker_closures["AB@A"] = {{{{.part_ms = grid.clearing_ms}}, {ContactClosure{}}, {ContactClosure{}}}};
  if (!is_pole_stuck) {
    network.breaker_closures["AB@B"] = network.breaker_closures["AB@A"];
  }
  grid.is_breaker_closed = [](const std::string& instrument, double /*time_ms*/) { return instrument != "AB@B"; };
  grid.distort_samples = [waveforms = simulate_network(network, grid)](const std::string& instrument,
                                                                       std::size_t /*core*/, double time_ms,
                                                                       PhaseSamples& samples) {
    samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
  };
  return replay_radial_grid(grid);
}

TEST(WrongOpenPosition, LoadOfTheHealthyPolesIsNoBreakerFailure) {
  const auto is_failure_stage = testing::Field(&ZoneEvent::zone, testing::HasSubstr("AB at B"));
  const RadialGridOutcome outcome = replay_single_pole_clearing(false);
  EXPECT_THAT(outcome.trips, testing::ElementsAre("AB"));
  EXPECT_THAT(outcome.refusals, testing::Not(Contains(is_failure_stage)));
  EXPECT_THAT(replay_single_pole_clearing(true).trips, Contains(is_failure_stage));
}

}  // namespace
}  // namespace wabp
