#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/reclose_network.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::Field;

/// A ground fault outlasts its trip, and a stuck, reclosed or flashed-over pole feeds it.
class PermanentFaultTest : public testing::Test {
 protected:
  static constexpr Phasor kSourceImpedancePu{0.002, 0.03};
  static constexpr double kPositionDelayMs = 5;
  static constexpr double kRecloseMs = 760;

  static auto is_later_window(const std::string& zone) {
    return testing::AllOf(Field(&ZoneEvent::zone, zone), Field(&ZoneEvent::delay_ms, testing::Gt(50)));
  }

  void configure_bus_fault() {
    grid.line_impedance_pu = {0.0021, 0.021};
    network.feeders = {{{1.03, kSourceImpedancePu, 0.01}, {0, 0, 1.5}, {1.03, kSourceImpedancePu, 0.01}}};
    network.faulted_bus_index = 0;
    network.fault_resistance = 0.01;
    network.fault_closures[0] = {{.close_ms = grid.inception_ms}};
    network.breaker_closures["feeder@A"].fill({{.part_ms = 450}});
    set_position_inputs(network, kPositionDelayMs, grid);
  }

  /// Only A has a source. Pole B recloses at 760 ms, and all poles open `clearing_delay_ms` later.
  void configure_single_pole_reclose(const std::string& line, double clearing_delay_ms) {
    grid.inception_ms = 390;
    grid.line_impedance_pu = {0.007, 0.07};
    network.feeders = {{{1.03, kSourceImpedancePu, 0.01}, {0, 0, 0.2}, {0, 0, 0.2}}};
    network.faulted_line = line;
    network.fault_resistance = 0.002;
    network.fault_closures[1] = {{.close_ms = grid.inception_ms}};
    for (const char bus : line) {
      PoleClosures& poles = network.breaker_closures[line + "@" + bus];
      poles.fill({{.part_ms = kRecloseMs + clearing_delay_ms}});
      poles[1] = {{.part_ms = 435}, {kRecloseMs, kRecloseMs + clearing_delay_ms}};
    }
    set_position_inputs(network, kPositionDelayMs, grid);
  }

  RadialGridOutcome replay_network() {
    grid.distort_samples = [this, waveforms = simulate_network(network, grid)](const std::string& instrument,
                                                                               std::size_t core_index, double time_ms,
                                                                               PhaseSamples& samples) {
      samples = waveforms.at(instrument).at(std::lround(4 * time_ms));
      if (is_load_c_ungrounded && instrument == "C" && time_ms > 445 && time_ms < kRecloseMs) {
        samples[1] = (samples[0] + samples[2]) / 2;
      }
      if (instrument == "AB@A" && core_index == 0 && time_ms > ct_failure_ms) {
        std::fill_n(samples.begin(), failed_ct_phase_count, 0);
        samples[0] += spurious_peak_pu * std::sin(time_ms * std::numbers::pi / 10);
      }
    };
    return replay_radial_grid(grid);
  }

  /// Returns the trips and the refusals. The first trip must be of `faulted_zone`.
  std::vector<ZoneEvent> collect_events(const std::string& faulted_zone) {
    auto [events, refusals, impaired_zones] = replay_network();
    EXPECT_EQ(events.at(0).zone, faulted_zone);
    events.insert(events.end(), refusals.begin(), refusals.end());
    return events;
  }

  RadialGridCase grid{.faulted_phase_count = 0, .duration_ms = 1300, .starts_failure_timers = true};
  RecloseNetwork network;
  /// During the dead time, such a load holds phase B of bus C at the mean of the other phases.
  bool is_load_c_ungrounded = false;
  /// This many phases of the first core of AB@A read 0 after `ct_failure_ms`.
  std::size_t failed_ct_phase_count = 0;
  double ct_failure_ms = 420;
  /// From the same time, in phase A of that core.
  double spurious_peak_pu = 0;
};

TEST_F(PermanentFaultTest, StuckBusBreakerIsReportedWithOneOpenCore) {
  configure_bus_fault();
  const auto has_failure_stage = Contains(Field(&ZoneEvent::zone, testing::HasSubstr("AB at A")));
  EXPECT_THAT(collect_events("A 220kV"), has_failure_stage);
  failed_ct_phase_count = 1;
  EXPECT_THAT(collect_events("A 220kV"), has_failure_stage);
}

TEST_F(PermanentFaultTest, StuckLineBreakerIsRefusedIfItsOnlyCoreOpens) {
  grid.core_count = 1;
  failed_ct_phase_count = 3;
  configure_single_pole_reclose("AB", 90);
  const auto has_failure_stage = Contains(Field(&ZoneEvent::zone, testing::HasSubstr("AB at A")));
  EXPECT_THAT(collect_events("AB"), testing::Not(has_failure_stage));
  network.breaker_closures.erase("AB@A");
  set_position_inputs(network, kPositionDelayMs, grid);
  EXPECT_THAT(collect_events("AB"), has_failure_stage);
  ct_failure_ms = 460;
  network.fault_resistance = 1;
  network.feeders[1] = {1.03, kSourceImpedancePu, 3};
  EXPECT_THAT(collect_events("AB"), has_failure_stage);
}

TEST_F(PermanentFaultTest, BusFaultConfirmsNoSpuriousCurrentOfAnOpenBreaker) {
  grid.duration_ms = 640;
  configure_bus_fault();
  network.breaker_closures = {{"AB@A", network.breaker_closures.at("feeder@A")}};
  set_position_inputs(network, kPositionDelayMs, grid);
  for (const double peak_pu : {-1.0, 1.0}) {
    spurious_peak_pu = peak_pu;
    EXPECT_THAT(replay_network().trips,
                testing::ElementsAre("A 220kV", Field(&ZoneEvent::zone, testing::HasSubstr("feeder at A"))));
  }
}

TEST_F(PermanentFaultTest, BusFaultIsReportedIfACoreOfItsUnloadedInfeedIsOpen) {
  failed_ct_phase_count = 1;
  ct_failure_ms = 0;
  grid.duration_ms = 600;
  for (int offset_ms = 0; offset_ms < 10; ++offset_ms) {
    grid.inception_ms = 400.3 + offset_ms;
    configure_bus_fault();
    network.feeders[0] = {0, 0, 0.1};
    auto [events, refusals, impaired_zones] = replay_network();
    events.insert(events.end(), refusals.begin(), refusals.end());
    EXPECT_THAT(events, Contains("A 220kV")) << offset_ms;
  }
}

TEST_F(PermanentFaultTest, FlashoverOntoATrippedBusIsReported) {
  configure_bus_fault();
  const auto has_second_report =
      Contains(testing::AnyOf(is_later_window("A 220kV"), Field(&ZoneEvent::zone, testing::HasSubstr("AB at A"))));
  PoleClosures& poles = network.breaker_closures["AB@A"] = network.breaker_closures.at("feeder@A");
  // The position stays open during the flashover.
  set_position_inputs(network, kPositionDelayMs, grid);
  poles[0].push_back({750, 850});
  EXPECT_THAT(collect_events("A 220kV"), has_second_report);
  poles[0].back() = {510, 610};
  EXPECT_THAT(collect_events("A 220kV"), has_second_report);
}

TEST_F(PermanentFaultTest, FlashoverThroughAnOpenCtIsReportedInItsZone) {
  grid.core_count = 1;
  ct_failure_ms = 600;
  configure_bus_fault();
  PoleClosures& poles = network.breaker_closures["AB@A"] = network.breaker_closures.at("feeder@A");
  set_position_inputs(network, kPositionDelayMs, grid);
  poles[0].push_back({750, 850});
  const auto has_second_report = Contains(testing::AllOf("A 220kV", Field(&ZoneEvent::delay_ms, testing::Gt(300))));
  EXPECT_THAT(replay_network().refusals, has_second_report);
  failed_ct_phase_count = 3;
  const RadialGridOutcome outcome = replay_network();
  EXPECT_THAT(outcome.trips, testing::Each("AB"));
  expect_known_failure("a flashover through an open one-core CT has no row in its zone",
                       [&] { EXPECT_THAT(outcome.refusals, has_second_report); });
}

TEST_F(PermanentFaultTest, QuicklyClearedSinglePoleRecloseIsReported) {
  network.fault_position = 0.99;
  is_load_c_ungrounded = true;
  configure_single_pole_reclose("BC", 120);
  EXPECT_THAT(collect_events("BC"), Contains(is_later_window("BC")));
  configure_single_pole_reclose("BC", 45);
  EXPECT_THAT(collect_events("BC"), Contains(is_later_window("BC")));
}

TEST_F(PermanentFaultTest, SinglePoleRecloseIsReportedAfterACtFailure) {
  grid.core_count = 1;
  configure_single_pole_reclose("AB", 90);
  EXPECT_THAT(collect_events("AB"), Contains(is_later_window("AB")));
  failed_ct_phase_count = 3;
  EXPECT_THAT(collect_events("AB"), Contains(is_later_window("AB")));
}

}  // namespace
}  // namespace wabp
