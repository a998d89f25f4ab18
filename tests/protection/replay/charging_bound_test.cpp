#include <gmock/gmock.h>

#include "protection/replay/reclose_network.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;

/// A ground fault on AB draws less current than the bound on the line's charging current.
class FaultUnderChargingBoundTest : public testing::Test {
 protected:
  /// Returns the trips and the refusals. The simulated lines have `net_susceptance_pu`, whatever the plan declares.
  std::vector<ZoneEvent> collect_events(double net_susceptance_pu) {
    RadialGridCase simulated_grid = grid;
    simulated_grid.line_susceptance_pu = net_susceptance_pu;
    grid.distort_samples = [waveforms = simulate_network(network, simulated_grid)](
                               const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
      samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
    };
    auto [events, refusals, impaired_zones] = replay_radial_grid(grid);
    events.insert(events.end(), refusals.begin(), refusals.end());
    return events;
  }

  RadialGridCase grid{.faulted_phase_count = 0, .duration_ms = 1500};
  RecloseNetwork network;
};

TEST_F(FaultUnderChargingBoundTest, WeakEndRecloseIsReported) {
  // The cable's susceptance less that of its two reactors.
  constexpr double kNetSusceptancePu = 0.42;
  grid.line_impedance_pu = {0.002, 0.015};
  grid.line_susceptance_pu = 1.5;
  grid.reactor_mvar = 54;
  network.feeders = {{{1.03, {0.003, 0.03}, 0.3}, {1.02, {0.004, 0.06}, 0.3}, {1.02, {0.003, 0.03}, 0.8}}};
  network.faulted_line = "AB";
  network.fault_position = 0.99;
  network.fault_resistance = 0.001;
  network.fault_closures[1] = {{.close_ms = grid.inception_ms}};
  network.breaker_closures["AB@A"].fill({{.part_ms = 470}});
  network.breaker_closures["AB@B"].fill({{.part_ms = 477}, {1086, 1176}});
  // BC is open at B, so the source at B is the only infeed of the reclose.
  network.breaker_closures["BC@B"] = {};
  set_position_inputs(network, 5, grid);
  const auto has_reclose_report = Contains(AllOf("AB", Field(&ZoneEvent::delay_ms, testing::Gt(600))));
  EXPECT_THAT(collect_events(kNetSusceptancePu), has_reclose_report);

  network.feeders[1].source_impedance = {0.03, 0.68};
  const std::vector<ZoneEvent> events = collect_events(kNetSusceptancePu);
  EXPECT_THAT(events, Contains(AllOf("AB", Field(&ZoneEvent::delay_ms, testing::Lt(15)),
                                     Field(&ZoneEvent::refusal_reason, std::nullopt))));
  EXPECT_THAT(events, has_reclose_report);

  // The newest ticks always lack a record, so the line has a candidate that the next frame answers.
  grid.path_delays_ms = {3, 0, 0};
  EXPECT_THAT(collect_events(kNetSusceptancePu), has_reclose_report);

  // The open end still reports its trip.
  network.breaker_closures["AB@B"].fill({{.part_ms = 477}, {780, 870}});
  set_position_inputs(network, 5, grid);
  const auto has_early_report = Contains(AllOf("AB", Field(&ZoneEvent::delay_ms, testing::Gt(300))));
  EXPECT_THAT(collect_events(kNetSusceptancePu), has_early_report);

  network.fault_closures[1][0].part_ms = 500;
  EXPECT_THAT(collect_events(kNetSusceptancePu), testing::Not(has_early_report));

  network.fault_closures[1] = {{.close_ms = grid.inception_ms}};
  network.breaker_closures["AB@B"].fill({{.part_ms = 477}, {1086, 1101}});
  set_position_inputs(network, 5, grid);
  EXPECT_THAT(collect_events(kNetSusceptancePu), has_reclose_report);
}

TEST_F(FaultUnderChargingBoundTest, FaultAfterTheFarEndOpensIsReported) {
  // The line's undeclared susceptance less that of its two reactors.
  constexpr double kNetSusceptancePu = 0.13;
  grid.line_impedance_pu = {0.0175, 0.175};
  grid.line_susceptance_pu = 0;
  grid.reactor_mvar = 11;
  network.feeders = {{{1.03, {0.003, 0.03}, 0.001}, {0, 0, 0.001}, {0, 0, 0.001}}};
  network.faulted_line = "AB";
  network.fault_resistance = 1.5;
  network.fault_closures[0] = {{.close_ms = grid.inception_ms}};
  network.breaker_closures["AB@A"].fill({{.part_ms = grid.inception_ms + 70}});
  EXPECT_THAT(collect_events(kNetSusceptancePu), Contains("AB"));

  network.breaker_closures["AB@B"].fill({{.part_ms = grid.inception_ms - 50}});
  for (const double resistance_pu : {1.5, 1.3, 1.15, 1.05, 1.0, 0.9}) {
    network.fault_resistance = resistance_pu;
    EXPECT_THAT(collect_events(kNetSusceptancePu), Contains("AB")) << resistance_pu;
  }

  // The interrupted load raises the tolerance of the voltage angle.
  network.feeders[1].load_conductance = 1.8;
  network.fault_resistance = 1.5;
  EXPECT_THAT(collect_events(kNetSusceptancePu), Contains("AB"));

  network.fault_closures[0][0].part_ms = grid.inception_ms + 25;
  EXPECT_THAT(collect_events(kNetSusceptancePu), Contains("AB"));

  network.fault_closures = {};
  EXPECT_THAT(collect_events(kNetSusceptancePu), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
