#include <gtest/gtest.h>
#include <random>

#include "protection/measurement/busbar_monitor.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Terminals 0 and 1 are on busbar 0, and 2 and 3 on busbar 1. Terminal 4 is the coupler.
class BusbarMonitorTest : public testing::Test {
 protected:
  static constexpr std::array kLoads{3.0, 1.0, -2.5, -1.5, 4.0};
  static constexpr std::array kFirstBusbarFault{-20.0, -7.0, -12.0, -15.0, 27.0};

  static SubstationConfig make_config() {
    SubstationConfig config{.buses = {{BusId{0}, "A", 230}, {BusId{1}, "B", 230, true, BusId{0}}},
                            .zones = {{.kind = ZoneKind::bus, .busbar_breakers = std::vector<TerminalId>()}}};
    for (std::uint32_t index = 0; index < 4; ++index) {
      config.terminals.push_back({.id = TerminalId{index},
                                  .disconnectors = std::vector<DisconnectorConfig>{{"A", BusId{0}}, {"B", BusId{1}}}});
      config.zones[0].terminals.push_back({TerminalId{index}});
    }
    config.terminals.push_back({.id = TerminalId{4}, .bus = BusId{1}, .busbar = BusId{0}});
    std::ranges::transform(config.terminals, std::back_inserter(*config.zones[0].busbar_breakers), &TerminalConfig::id);
    return config;
  }

  /// The records show a bus fault since `fault_onset`, if that is set.
  void run_ticks(int count, std::array<double, 5> currents_pu) {
    for (int step = 0; step < count; ++step) {
      Measurement measurement{tick += 1ms, std::vector<BusMeasurement>(2), std::vector<TerminalMeasurement>(5)};
      measurement.buses[0].is_valid = measurement.buses[1].is_valid = voltage_difference_pu.has_value();
      measurement.buses[1].voltage = {voltage_difference_pu.value_or(0)};
      for (std::size_t index = 0; index < records.size(); ++index) {
        measurement.terminals[index].current = {currents_pu[index]};
        measurement.terminals[index].increment = {increments_pu[index]};
        measurement.terminals[index].is_valid = (index != 4 || is_coupler_valid) && !invalid_bays[index];
        measurement.terminals[index].is_breaker_closed = index != 4 || is_coupler_closed;
        if (index != 4 || has_second_coupler_core) {
          measurement.terminals[index].second_core = static_cast<CoreMeasurement>(measurement.terminals[index]);
        }
        measurement.terminals[index].open_disconnectors = open_disconnectors[index];
        measurement.terminals[index].unknown_disconnectors = unknown_disconnectors[index];
        records[index] = {.direction = direction};
        records[index].cores = CoreEvidence{.bits = nonlinear_phases};
        if (fault_onset && index < 4) {
          records[index].set_flag(TerminalFlag::bus_unbalanced);
          records[index].set_flag(TerminalFlag::bus_faulted, is_fault_proven);
          records[index].bus_age_ms = (tick - *fault_onset).count();
        }
      }
      monitor.select_voltages(measurement, records);
      monitor.update_records(measurement, records);
    }
  }

  /// Runs three ticks of a fault of busbar 0, and returns whether it is proven.
  bool run_first_busbar_fault() {
    fault_onset = tick;
    run_ticks(3, kFirstBusbarFault);
    fault_onset.reset();
    return records[0].has_flag(TerminalFlag::bus_faulted);
  }

  Tick get_window_start() const { return tick - std::chrono::milliseconds{records[0].bus_age_ms}; }

  BusbarMonitor monitor{make_config(), 0};
  std::array<TerminalRecord, 5> records;
  std::array<std::uint8_t, 5> open_disconnectors{0b10, 0b10, 0b01, 0b01, 0};
  std::array<std::uint8_t, 5> unknown_disconnectors{};
  std::array<double, 5> increments_pu{};
  /// Between the busbars. Without it, both VTs are invalid.
  std::optional<double> voltage_difference_pu;
  Direction direction = Direction::none;
  std::uint8_t nonlinear_phases = 0;
  bool is_fault_proven = true;
  BaySet invalid_bays;
  bool is_coupler_valid = true;
  bool is_coupler_closed = true;
  bool has_second_coupler_core = true;
  Tick tick{10s};
  std::optional<Tick> fault_onset;
};

TEST_F(BusbarMonitorTest, KeepsItsSelectionUntilTheFirstBusbarIsCleared) {
  run_ticks(100, kLoads);
  fault_onset = tick;
  run_ticks(3, kFirstBusbarFault);
  EXPECT_EQ(records[3].omitted_breakers.mask, 0b01100);
  run_ticks(40, {-20, -7, -12, -15, 0});
  EXPECT_TRUE(records[3].has_flag(TerminalFlag::bus_faulted));
  EXPECT_EQ(records[3].omitted_breakers.mask, 0b01100);
  EXPECT_EQ(get_window_start(), fault_onset);
  const Tick cleared_at = tick;
  run_ticks(20, {0, 0, -12, -15, 0});
  EXPECT_EQ(records[3].omitted_breakers.mask, 0b00011);
  EXPECT_GT(get_window_start(), cleared_at);
}

TEST_F(BusbarMonitorTest, ReportsTheMismatchOfTheUnselectedBusbar) {
  run_ticks(100, kLoads);
  fault_onset = tick;
  run_ticks(30, kFirstBusbarFault);
  EXPECT_FALSE(records[0].has_bus_mismatch);
  run_ticks(1, {-20, -7, -12, -15, 20});
  EXPECT_TRUE(records[0].has_bus_mismatch);
  EXPECT_EQ(records[0].omitted_breakers.mask, 0b01100);
}

TEST_F(BusbarMonitorTest, RefusesWhileTheCtOfAClosedCouplerHasOneCoreOrNoValidOne) {
  open_disconnectors = {0b10, 0b10, 0b10, 0b10, 0};
  // The coupler reads 0, so the fault may be on the spare busbar.
  const auto is_fault_selected = [&] {
    run_ticks(100, {3, 1, -2.5, -1.5, 0});
    const bool is_protected = !monitor.lacks_positions(ZoneId{});
    fault_onset = tick;
    run_ticks(3, {-20, -7, -12, -15, 0});
    fault_onset.reset();
    EXPECT_EQ(records[0].has_flag(TerminalFlag::bus_faulted), is_protected);
    return records[0].has_flag(TerminalFlag::bus_faulted);
  };
  for (bool* condition : {&is_coupler_valid, &has_second_coupler_core}) {
    *condition = false;
    EXPECT_FALSE(is_fault_selected());
    is_coupler_closed = false;
    EXPECT_TRUE(is_fault_selected());
    *condition = is_coupler_closed = true;
    EXPECT_TRUE(is_fault_selected());
  }
}

TEST_F(BusbarMonitorTest, OtherBaysReplaceTheCurrentOfOneWithoutAValidCore) {
  invalid_bays = 0b0100;
  run_ticks(100, kLoads);
  EXPECT_EQ(monitor.get_mismatch_start(), Tick::max());
  EXPECT_FALSE(monitor.lacks_positions(ZoneId{}));
  invalid_bays = 0b0101;
  run_ticks(100, kLoads);
  EXPECT_TRUE(monitor.lacks_positions(ZoneId{}));
}

TEST_F(BusbarMonitorTest, EndFaultOfACouplerThatReadsOpenNeedsALastingVoltageDifference) {
  const auto run_coupler_fault = [&](int tick_count, double difference_pu) {
    voltage_difference_pu = difference_pu;
    run_ticks(tick_count, {1, -1, -12, -15, 27});
    return records[0].has_flag(TerminalFlag::bus_faulted);
  };
  direction = Direction::open;
  run_ticks(100, {1, -1, 2, -2, 0});
  direction = Direction::none;
  fault_onset = tick;
  // The voltage phasors settle later than a cycle after a closure, and differ again after an interruption.
  EXPECT_FALSE(run_coupler_fault(25, 0.5));
  EXPECT_FALSE(run_coupler_fault(40, 0));
  EXPECT_FALSE(run_coupler_fault(22, 0.5));
  EXPECT_TRUE(run_coupler_fault(10, 0.5));
  EXPECT_EQ(records[0].omitted_breakers.mask, 0b00011);
}

TEST_F(BusbarMonitorTest, LeavesAFaultOfBothBusbarsToBeRefused) {
  run_ticks(100, kLoads);
  fault_onset = tick;
  run_ticks(20, {-20, -7, -12, -15, 0});
  EXPECT_TRUE(records[0].has_flag(TerminalFlag::bus_unbalanced));
  EXPECT_FALSE(records[0].has_flag(TerminalFlag::bus_faulted));
}

TEST_F(BusbarMonitorTest, KeepsASelectionThroughSaturationOnlyIfEveryBayFedIt) {
  const auto trips_after_saturation = [&](std::array<double, 5> first_currents_pu) {
    fault_onset.reset();
    run_ticks(100, kLoads);
    fault_onset = tick;
    is_fault_proven = false;
    nonlinear_phases = 1;
    run_ticks(3, first_currents_pu);
    is_fault_proven = true;
    run_ticks(3, {-20, -7, -12, -15, 9});
    return records[0].has_flag(TerminalFlag::bus_faulted);
  };
  EXPECT_FALSE(trips_after_saturation({20, -7, -12, -15, 27}));
  EXPECT_TRUE(trips_after_saturation(kFirstBusbarFault));
  EXPECT_EQ(records[3].omitted_breakers.mask, 0b01100);
}

TEST_F(BusbarMonitorTest, SeesATieOpenDuringADisturbanceAlthoughItsPositionIsLate) {
  open_disconnectors[1] = 0;
  run_ticks(100, {3, 1, -2.5, -1.5, 2});
  direction = Direction::reverse;
  run_ticks(100, kLoads);
  fault_onset = tick;
  run_ticks(3, kFirstBusbarFault);
  EXPECT_EQ(records[3].omitted_breakers.mask, 0b01100);
}

TEST_F(BusbarMonitorTest, RemembersTheUnreportedTransferOfAnIdleBayUntilAnInputChanges) {
  constexpr std::array kIdleBayLoads{4.0, 0.0, -2.5, -1.5, 4.0};
  const auto trips_fault = [&] {
    run_ticks(100, kIdleBayLoads);
    fault_onset = tick;
    run_ticks(3, {-20, 0, -12, -15, 27});
    fault_onset.reset();
    return records[0].has_flag(TerminalFlag::bus_faulted);
  };
  EXPECT_TRUE(trips_fault());
  run_ticks(60, {4, 0, -2.5, -1.5, 2.7});
  EXPECT_FALSE(trips_fault());
  EXPECT_LT(monitor.get_mismatch_start(), tick - 100ms);
  open_disconnectors[1] = 0b01;
  EXPECT_TRUE(trips_fault());
  EXPECT_EQ(records[0].omitted_breakers.mask, 0b01110);
  EXPECT_EQ(monitor.get_mismatch_start(), Tick::max());
}

TEST_F(BusbarMonitorTest, OnlyTheSuspectBaysOwnPositionsEndTheSuspicionOfItsTransfer) {
  constexpr std::array kIdleBayLoads{4.0, 0.0, -2.5, -1.5, 4.0};
  run_ticks(100, kIdleBayLoads);
  run_ticks(60, {4, 0, -2.5, -1.5, 2.7});
  run_ticks(100, kIdleBayLoads);
  open_disconnectors[1] = 0;
  unknown_disconnectors[1] = 0b11;
  run_ticks(100, kIdleBayLoads);
  open_disconnectors[1] = 0b10;
  unknown_disconnectors[1] = 0;
  // Bay 3 moves to the first busbar, and reports that.
  open_disconnectors[3] = 0b10;
  run_ticks(100, {4, 0, -2.5, -1.5, 2.5});
  fault_onset = tick;
  run_ticks(3, {-20, 0, -12, -15, 12});
  EXPECT_FALSE(records[0].has_flag(TerminalFlag::bus_faulted));
}

TEST_F(BusbarMonitorTest, BusbarsWithoutSelectorInputsTripAsOneBus) {
  open_disconnectors = {};
  run_ticks(100, kLoads);
  EXPECT_FALSE(monitor.lacks_positions(ZoneId{0}));
  EXPECT_TRUE(run_first_busbar_fault());
  // Only the coupler.
  EXPECT_EQ(records[0].omitted_breakers.mask, 0b10000);
}

TEST_F(BusbarMonitorTest, ZoneLacksPositionsWhileThoseOfSeveralBaysAreUnknown) {
  unknown_disconnectors[0] = 0b11 & ~open_disconnectors[0];
  run_ticks(100, kLoads);
  EXPECT_FALSE(monitor.lacks_positions(ZoneId{0}));
  open_disconnectors[0] = 0;
  unknown_disconnectors[0] = 0b11;
  run_ticks(100, kLoads);
  // The bay may tie the busbars, and only some faults refute that.
  EXPECT_TRUE(monitor.lacks_positions(ZoneId{0}));
  EXPECT_TRUE(run_first_busbar_fault());
  unknown_disconnectors[2] = 0b10;
  run_ticks(100, kLoads);
  EXPECT_TRUE(monitor.lacks_positions(ZoneId{0}));
  EXPECT_FALSE(monitor.lacks_positions(ZoneId{1}));
  EXPECT_FALSE(run_first_busbar_fault());
}

TEST_F(BusbarMonitorTest, RemembersTheUnreportedTransferOfABayWhoseLoadTheErrorsOfTheSumsHide) {
  for (const double load_pu : {1.0, 0.28}) {
    const std::array loads{4.0 - load_pu, load_pu, -2.5, -1.5, 4.0};
    run_ticks(100, loads);
    run_ticks(60, {4.0 - load_pu, load_pu, -2.5, -1.5, 2.7});
    run_ticks(100, loads);
    fault_onset = tick;
    run_ticks(3, {-20, load_pu, -12, -15, 27});
    fault_onset.reset();
    EXPECT_EQ(records[0].has_flag(TerminalFlag::bus_faulted), load_pu == 1.0);
  }
}

TEST_F(BusbarMonitorTest, RefusesUntilTheReferenceFollowsTheFirstTickOfAnUnreportedTie) {
  for (const int quiet_tick_count : {0, 20}) {
    run_ticks(100, kLoads);
    increments_pu = {0, 0, 0, 0, -0.3};
    run_ticks(1, kLoads);
    increments_pu = {};
    run_ticks(quiet_tick_count, kLoads);
    EXPECT_EQ(run_first_busbar_fault(), quiet_tick_count > 0);
  }
}

TEST_F(BusbarMonitorTest, RefusesBesideATieThatClosesAtTheInceptionAndCarriesNoCurrent) {
  // Bay 0 has twice the coupler's current, so its second selector carries none.
  run_ticks(100, kLoads);
  fault_onset = tick;
  run_ticks(3, {-21, -7, -8, -4, 12});
  expect_known_failure("a selector that closes as a fault begins can omit the other busbar",
                       [&] { EXPECT_FALSE(records[0].has_flag(TerminalFlag::bus_faulted)); });
}

TEST_F(BusbarMonitorTest, TieThatReadsOpenGivesTheOtherBusbarAWindowOnceTheCouplerHasOpened) {
  run_ticks(100, kLoads);
  fault_onset = tick;
  run_ticks(40, {-21, -7, -8, -4, 12});
  ASSERT_EQ(records[0].omitted_breakers.mask, 0b01100);
  const Tick opened_at = tick;
  // The second selector of bay 0 now passes the other busbar's infeed.
  run_ticks(20, {0, 0, -14, -7, 0});
  EXPECT_TRUE(records[0].has_flag(TerminalFlag::bus_faulted));
  EXPECT_EQ(records[0].omitted_breakers.mask, 0b00011);
  EXPECT_GT(get_window_start(), opened_at);
}

TEST_F(BusbarMonitorTest, TakesNeitherNoiseNorACtErrorForATie) {
  std::mt19937 generator(1);
  std::normal_distribution noise_pu(0.0, 0.05);
  for (int step = 0; step < 3000; ++step) {
    std::ranges::generate(increments_pu, [&] { return noise_pu(generator); });
    run_ticks(1, kLoads);
    if (step > 1000 && step % 50 == 0) {
      EXPECT_TRUE(run_first_busbar_fault()) << step;
    }
  }
  increments_pu = {20, 0, -20, 0, 20.8};
  run_ticks(1, kLoads);
  EXPECT_TRUE(run_first_busbar_fault());
}

TEST_F(BusbarMonitorTest, OnlyAWrongPositionRaisesTheStationsAlarm) {
  const SubstationConfig config = make_config();
  StationMonitor station(config);
  const auto make_balanced = [](double magnitude_pu) {
    return ThreePhase{magnitude_pu, magnitude_pu * Phasor(-0.5, -0.866), magnitude_pu * Phasor(-0.5, 0.866)};
  };
  const auto raises_alarm = [&] {
    Measurement measurement{
        tick, {2, {.voltage = make_balanced(1), .is_valid = true}}, std::vector<TerminalMeasurement>(5)};
    for (std::size_t index = 0; index < kLoads.size(); ++index) {
      TerminalMeasurement& terminal = measurement.terminals[index];
      terminal.current = make_balanced(kLoads[index]);
      terminal.is_valid = terminal.is_breaker_closed = true;
      terminal.open_disconnectors = open_disconnectors[index];
    }
    for (int step = 0; step < 1000; ++step) {
      measurement.tick = tick += 1ms;
      station.process_measurement(measurement, true);
    }
    return station.has_measurement_alarm();
  };
  EXPECT_FALSE(raises_alarm());
  open_disconnectors[0] = 0b01;
  EXPECT_TRUE(raises_alarm());
}

TEST_F(BusbarMonitorTest, ReportsAPositionThatTheLoadContradicts) {
  run_ticks(100, kLoads);
  EXPECT_EQ(monitor.get_mismatch_start(), Tick::max());
  open_disconnectors[0] = 0b01;
  run_ticks(100, kLoads);
  EXPECT_LT(monitor.get_mismatch_start(), tick - 80ms);
  open_disconnectors[0] = 0b10;
  run_ticks(20, kLoads);
  EXPECT_EQ(monitor.get_mismatch_start(), Tick::max());
}

}  // namespace
}  // namespace wabp
