#include <gmock/gmock.h>

#include "protection/replay/reclose_network.hpp"

namespace wabp {
namespace {

using testing::Contains;

/// A permanent ground fault of phase A.
class UnreportedFaultTest : public testing::Test {
 protected:
  UnreportedFaultTest() {
    network.fault_resistance = 0.01;
    network.fault_closures[0] = {{.close_ms = grid.inception_ms}};
  }

  void open_breaker(const std::string& instrument, double part_ms) {
    network.breaker_closures[instrument].fill({{.part_ms = part_ms}});
  }

  /// Returns the trips and the refusals.
  std::vector<ZoneEvent> collect_events() {
    grid.distort_samples = [this, waveforms = simulate_network(network, grid)](const std::string& instrument,
                                                                               std::size_t core_index, double time_ms,
                                                                               PhaseSamples& samples) {
      samples = instrument == open_ct ? PhaseSamples{} : waveforms.at(instrument).at(std::lround(4 * time_ms));
      if (instrument == reversed_ct && core_index == 0) {
        std::ranges::transform(samples, samples.begin(), std::negate{});
      }
    };
    RadialGridOutcome outcome = replay_radial_grid(grid);
    std::ranges::copy(outcome.refusals, std::back_inserter(outcome.trips));
    return outcome.trips;
  }

  RadialGridCase grid{.line_impedance_pu = {0.0028, 0.028},
                      .faulted_phase_count = 0,
                      .duration_ms = 900,
                      .starts_failure_timers = true};
  RecloseNetwork network;
  /// The instrument that always reads 0, if any.
  std::string open_ct;
  /// The instrument whose first core has always been reversed, if any.
  std::string reversed_ct;
};

TEST_F(UnreportedFaultTest, BusFaultThroughAnOpenOneCoreCtIsReportedInItsZone) {
  grid.core_count = 1;
  network.feeders = {{{0, 0, 0.01}, {0, 0, 1.5}, {1.03, {0.002, 0.03}, 0.01}}};
  network.faulted_bus_index = 0;
  open_breaker("AB@B", 480);
  set_position_inputs(network, 5, grid);
  EXPECT_THAT(collect_events(), Contains("A 220kV"));
  open_ct = "AB@A";
  const std::vector<ZoneEvent> events = collect_events();
  EXPECT_THAT(events, Contains("AB"));
  EXPECT_THAT(events, Contains("A 220kV"));

  for (const double resistance_pu : {0.04, 0.07, 0.15, 1.0}) {
    network.fault_resistance = resistance_pu;
    EXPECT_THAT(collect_events(), Contains("A 220kV")) << resistance_pu;
  }

  network.fault_resistance = 0.01;
  open_ct.clear();
  network.faulted_bus_index.reset();
  network.faulted_line = "AB";
  EXPECT_THAT(collect_events(), testing::ElementsAre("AB"));
}

TEST_F(UnreportedFaultTest, LineFaultThroughAnOpenCtIsReportedBesideAnUnmeteredFeeder) {
  grid.core_count = 1;
  grid.is_feeder_b_metered = false;
  network.feeders = {{{1.03, {0.002, 0.03}, 0.01}, {0, 0, 1}, {0, 0, 0.1}}};
  network.faulted_bus_index = 1;
  grid.is_feeder_fault = true;
  open_breaker("feeder@B", 480);
  EXPECT_THAT(collect_events(), testing::Not(Contains("BC")));

  network.faulted_bus_index.reset();
  network.faulted_line = "BC";
  network.breaker_closures.clear();
  open_breaker("BC@B", 480);
  open_ct = "BC@B";
  const auto has_report_after = [](double delay_ms) {
    return Contains(testing::AllOf("BC", testing::Field(&ZoneEvent::delay_ms, testing::DoubleNear(delay_ms + 25, 25))));
  };
  EXPECT_THAT(collect_events(), has_report_after(0));

  grid.duration_ms = 1300;
  network.breaker_closures["BC@B"].fill({{.part_ms = 480}, {1000, 1080}});
  set_position_inputs(network, 5, grid);
  EXPECT_THAT(collect_events(), has_report_after(590));

  network.feeders[2].load_conductance = 0.01;
  EXPECT_THAT(collect_events(), has_report_after(0));

  // This fault leaves over 0.7 pu of voltage.
  network.fault_resistance = 0.2;
  EXPECT_THAT(collect_events(), has_report_after(0));
  grid.core_count = 2;
  grid.one_core_stations = "B";
  EXPECT_THAT(collect_events(), has_report_after(0));
}

TEST_F(UnreportedFaultTest, FaultWithEqualInfeedsIsReportedWithAReversedCoreBesideAnUnmeteredFeeder) {
  grid.is_feeder_b_metered = false;
  network.feeders = {{{1.03, {0.002, 0.03}, 0.01}, {1.03, {0.002, 0.03}, 0.01}, {0, 0, 0.01}}};
  network.faulted_line = "AB";
  for (const std::size_t core_count : {1, 2}) {
    SCOPED_TRACE(core_count);
    grid.core_count = core_count;
    if (core_count == 2) {
      grid.duration_ms = 3000;
      network.fault_resistance = 0.5;
      network.fault_rise_time_ms = 4000;
    }
    reversed_ct.clear();
    EXPECT_THAT(collect_events(), Contains("AB"));
    reversed_ct = "AB@B";
    EXPECT_THAT(collect_events(), Contains("AB"));
  }
}

TEST_F(UnreportedFaultTest, BriefFlashoverWithinACycleOfClearingIsReported) {
  network.feeders = {{{1.03, {0.002, 0.03}, 0.01}, {0, 0, 0.2}, {0, 0, 0.2}}};
  network.faulted_line = "AB";
  open_breaker("AB@A", 450);
  open_breaker("AB@B", 450);
  // The position stays open during the flashover.
  set_position_inputs(network, 5, grid);
  const auto has_second_report =
      Contains(testing::Field(&ZoneEvent::zone, testing::HasSubstr("AB"))).Times(testing::Ge(2));
  ContactClosure& flashover = network.breaker_closures["AB@A"][0].emplace_back();
  flashover = {550, 580};
  EXPECT_THAT(collect_events(), has_second_report);
  flashover = {470, 500};
  const std::vector<ZoneEvent> events = collect_events();
  EXPECT_THAT(events, Contains("AB"));
  EXPECT_THAT(events, has_second_report);
  network.breaker_closures["AB@A"][0].pop_back();
  EXPECT_THAT(collect_events(), testing::ElementsAre("AB"));
}

}  // namespace
}  // namespace wabp
