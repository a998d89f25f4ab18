#include "protection/measurement/breaker_monitor.hpp"

#include <gtest/gtest.h>
#include <set>

#include "protection/rule/line_model.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

constexpr Tick kTripTick{1'000'000ms};
constexpr std::string_view kUntrippedPoleIssue = "after a single-phase trip, the stage of another pole is refused";

class BreakerMonitorTest : public testing::Test {
 protected:
  static TerminalMeasurement make_measurement(double current_pu) {
    return {{.current = make_balanced(current_pu), .tick_current = make_balanced(current_pu)}};
  }

  /// Returns the distinct failure starts of the next `duration`.
  std::set<Tick> advance_time(std::chrono::milliseconds duration, const TerminalMeasurement& measurement,
                              bool has_undervoltage = true) {
    std::set<Tick> starts;
    for (const Tick end_tick = tick + duration; tick < end_tick; tick += 1ms) {
      monitor.on_sample(tick, measurement,
                        {make_balanced(has_undervoltage ? 0.05 : 1), load_pu, false, redundant_reading});
      if (const std::optional<Tick> start = monitor.get_failure_start()) {
        starts.insert(*start);
      }
    }
    return starts;
  }

  BreakerMonitor monitor{120ms, {.pickup = 0.05, .detector = 0.1}};
  Tick tick = kTripTick;
  double load_pu = 1;
  const RedundantReading* redundant_reading = nullptr;
};

TEST_F(BreakerMonitorTest, WeakPolesOfAnUnloadedBreakerFailAfterAnotherFaultHasEnded) {
  load_pu = 0;
  TerminalMeasurement measurement = make_measurement(0.33);
  measurement.current[0] = 6.7;
  monitor.on_trip(kTripTick, kTripTick);
  advance_time(40ms, measurement);
  measurement.current[0] = 0;
  EXPECT_EQ(advance_time(100ms, measurement), std::set{kTripTick + 120ms});
}

TEST_F(BreakerMonitorTest, ClosedBreakerThatAnotherFaultLeavesUnderTheDetectorIsSuspected) {
  for (const double current_pu : {0.03, 0.08}) {
    monitor.discard_trip();
    monitor.on_trip(std::nullopt, tick, 0b001);
    advance_time(100ms, make_measurement(5));
    EXPECT_TRUE(advance_time(100ms, make_measurement(current_pu)).empty());
    EXPECT_EQ(monitor.get_suspected_failure_start(), std::nullopt);
    EXPECT_TRUE(advance_time(5ms, make_measurement(0)).empty());
    EXPECT_EQ(monitor.get_suspected_failure_start().has_value(), current_pu > 0.05);
  }
}

TEST_F(BreakerMonitorTest, RemainderOfATrippedBusConfirmsNoCurrentThatOneOfTwoCoresLacks) {
  const CoreMeasurement current = make_measurement(5);
  const RedundantReading reading{.bus_balance = current, .larger_core = current, .bus_remainder = current};
  redundant_reading = &reading;
  for (const bool is_bus_trip : {true, false}) {
    monitor.discard_trip();
    monitor.on_trip(is_bus_trip ? std::nullopt : std::optional(tick), tick);
    EXPECT_EQ(advance_time(130ms, make_measurement(5)).size(), is_bus_trip ? 0 : 1);
    EXPECT_NE(monitor.get_suspected_failure_start(), std::nullopt);
  }
}

TEST_F(BreakerMonitorTest, IgnoresTheSubsidenceCurrentOfASaturatedCt) {
  monitor.on_trip(kTripTick, kTripTick);
  advance_time(90ms, make_measurement(100));
  TerminalMeasurement subsidence = make_measurement(2);
  subsidence.distortion_pu = {1.2, 1.2, 1.2};
  EXPECT_TRUE(advance_time(100ms, subsidence, false).empty());
}

TEST_F(BreakerMonitorTest, ExternalTripStartsNoTimerAfterAnInterruption) {
  TerminalMeasurement subsidence = make_measurement(2);
  subsidence.distortion_pu = {1.2, 1.2, 1.2};
  TerminalMeasurement dc_offset = make_measurement(0);
  dc_offset.tick_current = make_balanced(0.2);
  const auto start_timer_after = [&](const TerminalMeasurement& measurement) {
    advance_time(20ms, make_measurement(100));
    const Tick trip_tick = tick;
    advance_time(50ms, make_measurement(100));
    advance_time(25ms, measurement);
    advance_time(5ms, make_measurement(2));
    return monitor.on_external_trip(trip_tick, tick, {}, {trip_tick});
  };
  EXPECT_FALSE(start_timer_after(subsidence));
  EXPECT_FALSE(start_timer_after(dc_offset));
  EXPECT_TRUE(start_timer_after(make_measurement(2)));
}

TEST_F(BreakerMonitorTest, ReportsAFailureWhenCurrentReturnsAfterTheTimeout) {
  monitor.on_trip(kTripTick, kTripTick);
  EXPECT_TRUE(advance_time(110ms, make_measurement(2)).empty());
  EXPECT_TRUE(advance_time(50ms, make_measurement(0)).empty());
  EXPECT_EQ(advance_time(1ms, make_measurement(2)), std::set{kTripTick + 160ms});
}

TEST_F(BreakerMonitorTest, IgnoresARecloseThatAWrongPositionInputHides) {
  monitor.on_trip(kTripTick, kTripTick);
  advance_time(350ms, make_measurement(0), false);
  EXPECT_TRUE(advance_time(1ms, make_measurement(0.5), false).empty());
}

TEST_F(BreakerMonitorTest, IntermittentCurrentGivesOneFailure) {
  monitor.on_trip(kTripTick, kTripTick);
  EXPECT_EQ(advance_time(125ms, make_measurement(0.11)), std::set{kTripTick + 120ms});
  for (int repetition = 0; repetition < 20; ++repetition) {
    EXPECT_TRUE(advance_time(3ms, make_measurement(0.09)).empty());
    EXPECT_EQ(advance_time(3ms, make_measurement(0.11)), std::set{kTripTick + 120ms});
  }
}

TEST_F(BreakerMonitorTest, HealthyPoleFailsOnlyIfTheFaultSpreadsToIt) {
  for (const double later_current_pu : {1.0, 8.0}) {
    tick += 1s;
    monitor.on_sample(tick, make_measurement(1), {make_balanced(1), load_pu});
    monitor.on_trip(tick, tick);
    advance_time(50ms, {{.current = {20, 1, 1}}});
    EXPECT_EQ(advance_time(200ms, {{.current = {0, later_current_pu, 1}}}).size(), later_current_pu > 1 ? 1 : 0);
  }
}

TEST_F(BreakerMonitorTest, FaultCurrentOfAHealthyPoleIsOnlySuspectedAfterASinglePoleTrip) {
  for (const double third_pole_pu : {1.0, 0.0}) {
    monitor.discard_trip();
    const Tick trip_tick = tick;
    monitor.on_trip(tick, tick, 0b001);
    advance_time(50ms, {{.current = {20, 1, 1}}});
    const std::size_t failure_count = advance_time(100ms, {{.current = {0, 8, third_pole_pu}}}).size();
    if (third_pole_pu > 0) {
      EXPECT_EQ(failure_count, 0);
    } else {
      expect_known_failure(kUntrippedPoleIssue, [&] { EXPECT_EQ(failure_count, 1); });
    }
    EXPECT_EQ(monitor.get_suspected_failure_start(), trip_tick + 120ms);
  }
}

TEST_F(BreakerMonitorTest, VoltageDipThatTakesTheLoadOfOneHealthyPoleIsNoFailure) {
  monitor.on_trip(kTripTick, kTripTick, 0b001);
  advance_time(50ms, {{.current = {20, 1, 1}}});
  advance_time(40ms, {{.current = {0, 1, 1}}}, false);
  EXPECT_TRUE(advance_time(60ms, {{.current = {0, 0.2, 0.05}}}).empty());
  EXPECT_TRUE(advance_time(100ms, {{.current = {0, 1, 1}}}, false).empty());
}

TEST_F(BreakerMonitorTest, PossiblyFaultedPoleFailsOnlyAloneAndWithOvercurrentFromTheFirstCycle) {
  const auto count_failures = [this](double early_current_pu, double third_pole_pu) {
    monitor.discard_trip();
    advance_time(50ms, make_measurement(1), false);
    monitor.on_trip(tick, tick, 0b010'001);
    advance_time(50ms, {{.current = {20, early_current_pu, 1}}});
    return advance_time(100ms, {{.current = {0, 8, third_pole_pu}}}).size();
  };
  EXPECT_EQ(count_failures(8, 0), 1);
  EXPECT_EQ(count_failures(8, 1), 0);
  EXPECT_EQ(count_failures(1, 0), 0);
}

TEST_F(BreakerMonitorTest, PolesThatASecondTripAddsGetTheWholeTimeout) {
  for (const double first_pole_pu : {0.0, 10.0}) {
    monitor.discard_trip();
    const Tick trip_tick = tick;
    monitor.on_trip(tick, tick, 0b001);
    advance_time(50ms, {{.current = {20, 1, 1}}});
    advance_time(40ms, {{.current = {first_pole_pu, 10, 10}}});
    monitor.on_trip(std::nullopt, tick, 0b111);
    EXPECT_EQ(advance_time(130ms, {{.current = {first_pole_pu, 10, 10}}}),
              std::set{trip_tick + (first_pole_pu > 0 ? 120ms : 210ms)});
  }
}

TEST_F(BreakerMonitorTest, PoleThatClosesAfterItsTripGetsTheWholeTimeout) {
  for (const unsigned phases : {0b001U, 0b111U}) {
    monitor.discard_trip();
    advance_time(200ms, {{.current = {0, 1, 1}}}, false);
    const Tick trip_tick = tick;
    monitor.on_trip(tick, tick, phases);
    advance_time(66ms, {{.current = {0, 1, 1}}}, false);
    EXPECT_TRUE(advance_time(120ms, {{.current = {20, 0, 0}}}).empty()) << phases;
    EXPECT_EQ(monitor.get_suspected_failure_start(), std::nullopt) << phases;
    EXPECT_EQ(advance_time(10ms, {{.current = {20, 0, 0}}}), std::set{trip_tick + 186ms}) << phases;
  }
}

TEST_F(BreakerMonitorTest, SubsidenceCurrentShortlyBeforeTheTimeoutIsNoFailure) {
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  advance_time(110ms, make_measurement(30));
  advance_time(12ms, {{.current = make_balanced(15), .tick_current = make_balanced(0.5)}});
  EXPECT_EQ(monitor.get_suspected_failure_start(), std::nullopt);
}

TEST_F(BreakerMonitorTest, RecloseBehindASpuriousCurrentIsNoFailure) {
  RedundantReading reading{.smaller_core = make_measurement(10)};
  redundant_reading = &reading;
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  advance_time(50ms, make_measurement(10));
  reading = {};
  EXPECT_TRUE(advance_time(110ms, make_measurement(0.3)).empty());
  reading.smaller_core = make_measurement(10);
  EXPECT_TRUE(advance_time(100ms, make_measurement(10)).empty());
  EXPECT_EQ(monitor.get_window_start(), std::nullopt);
}

TEST_F(BreakerMonitorTest, BreakerThatWasAlreadyOpenFailsOnlyIfItsCurrentComesFromTheBus) {
  TerminalMeasurement measurement = make_measurement(3);
  measurement.is_breaker_closed = false;
  for (const double balance_pu : {0.0, 3.0}) {
    const RedundantReading reading{measurement, make_measurement(balance_pu)};
    redundant_reading = &reading;
    monitor.discard_trip();
    advance_time(10ms, measurement);
    monitor.on_trip(tick, tick, 0b111);
    EXPECT_EQ(advance_time(150ms, measurement).size(), balance_pu > 0 ? 1 : 0);
  }
}

TEST_F(BreakerMonitorTest, LoadAfterTheDeadTimeOfADeadBusIsNoFailure) {
  for (const auto dead_time : {100ms, 200ms, 400ms}) {
    // Restarting motors draw several times the load from the line into the bus.
    for (const double current_pu : {1.0, -1.0, -6.0}) {
      monitor.on_trip(tick, tick, 0b111);
      advance_time(50ms, make_measurement(-0.3));
      advance_time(dead_time, make_measurement(0));
      EXPECT_TRUE(advance_time(500ms, make_measurement(current_pu)).empty()) << dead_time.count() << ' ' << current_pu;
    }
  }
}

TEST_F(BreakerMonitorTest, FaultCurrentAfterALongPauseIsTheFailureOfTheSameFault) {
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  advance_time(50ms, make_measurement(10));
  advance_time(250ms, make_measurement(0));
  EXPECT_EQ(advance_time(30ms, make_measurement(10), false), std::set{kTripTick + 320ms});
  EXPECT_EQ(monitor.get_window_start(), kTripTick);
}

TEST_F(BreakerMonitorTest, WeakCurrentAfterALongPauseIsSuspectedAndNeverConfirmed) {
  for (const auto& [current_pu, voltage_pu] : {std::pair(0.9, 0.3), {0.9, 1.0}, {-0.9, 0.3}}) {
    monitor.discard_trip();
    monitor.on_trip(tick, tick, 0b111);
    advance_time(50ms, make_measurement(1.5));
    advance_time(200ms, make_measurement(0));
    for (const Tick end_tick = tick + 30ms; tick < end_tick; tick += 1ms) {
      monitor.on_sample(tick, make_measurement(current_pu), {make_balanced(voltage_pu), load_pu});
      EXPECT_EQ(monitor.get_failure_start(), std::nullopt);
    }
    EXPECT_TRUE(monitor.get_suspected_failure_start()) << current_pu << ' ' << voltage_pu;
  }
}

TEST_F(BreakerMonitorTest, NoTimerEndsUnreportedWhileACurrentFlows) {
  for (const bool is_line_trip : {true, false}) {
    for (auto pause = 10ms; pause < 450ms; pause += 6ms) {
      monitor.discard_trip();
      monitor.on_trip(is_line_trip ? std::optional(tick) : std::nullopt, tick, 0b111);
      advance_time(50ms, make_measurement(1.5));
      advance_time(pause, make_measurement(0));
      int suspected_tick_count = 0;
      while (monitor.has_timer()) {
        advance_time(1ms, make_measurement(0.4), false);
        suspected_tick_count += monitor.get_suspected_failure_start() ? 1 : 0;
      }
      EXPECT_GE(suspected_tick_count, 75) << is_line_trip << ' ' << pause.count();
    }
  }
}

TEST_F(BreakerMonitorTest, OpenPositionWithoutCurrentEndsTheTripHoweverBriefly) {
  for (const auto dead_time : {1ms, 2ms}) {
    for (const double open_current_pu : {0.001, 10.0}) {
      monitor.discard_trip();
      monitor.on_trip(tick, tick, 0b111);
      advance_time(40ms, make_measurement(10));
      advance_time(dead_time, {{.current = make_balanced(10), .tick_current = make_balanced(open_current_pu)}, false});
      EXPECT_EQ(advance_time(200ms, make_measurement(1), false).size(), open_current_pu > 1 ? 1 : 0);
    }
  }
}

TEST_F(BreakerMonitorTest, LonePoleAtNormalVoltageIsSuspectedAlthoughTheTripDidNotNameIt) {
  for (const double other_pole_pu : {0.0, 0.9}) {
    monitor.discard_trip();
    monitor.on_trip(tick, tick, 0b010);
    advance_time(50ms, {{.current = {0.9, 12, 0.9}}});
    EXPECT_TRUE(advance_time(100ms, {{.current = {other_pole_pu, 0, 0.9}}}, false).empty());
    EXPECT_EQ(monitor.get_suspected_failure_start().has_value(), other_pole_pu == 0);
  }
}

TEST_F(BreakerMonitorTest, UnipolarCurrentIsSuspectedOnlyIfTheOtherCtsShowIt) {
  TerminalMeasurement inrush = make_measurement(2);
  inrush.distortion_pu = {1.2, 1.2, 1.2};
  for (const double remainder_pu : {0.0, 2.0}) {
    RedundantReading reading{.bus_remainder = make_measurement(remainder_pu)};
    redundant_reading = &reading;
    monitor.discard_trip();
    monitor.on_trip(tick, tick);
    advance_time(70ms, make_measurement(50));
    EXPECT_TRUE(advance_time(60ms, inrush, false).empty());
    EXPECT_EQ(monitor.get_suspected_failure_start().has_value(), remainder_pu > 0);
    reading.bus_remainder.tick_current = {};
    advance_time(10ms, inrush, false);
    EXPECT_EQ(monitor.get_suspected_failure_start().has_value(), remainder_pu > 0);
  }
}

TEST_F(BreakerMonitorTest, FlashoverAfterAnyPauseIsAFailureOrEndsTheTrip) {
  TerminalMeasurement flashover = make_measurement(10);
  flashover.is_breaker_closed = false;
  for (auto pause = 1ms; pause < 40ms; ++pause) {
    monitor.discard_trip();
    advance_time(10ms, make_measurement(10));
    monitor.on_trip(tick, tick, 0b111);
    advance_time(50ms, make_measurement(10));
    advance_time(pause, {{}, false});
    const bool has_failed = !advance_time(100ms, flashover).empty();
    EXPECT_EQ(has_failed, pause < kFilterSettlingTime) << pause.count();
    EXPECT_EQ(has_failed, monitor.get_window_start().has_value()) << pause.count();
  }
}

TEST_F(BreakerMonitorTest, RecloseOntoAFaultBehindAnUnnoticedVtFailureIsANewFault) {
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  advance_time(50ms, make_measurement(10));
  advance_time(250ms, make_measurement(0));
  TerminalMeasurement reclosed = make_measurement(10);
  reclosed.has_position = false;
  EXPECT_TRUE(advance_time(100ms, reclosed).empty());
  EXPECT_EQ(monitor.get_window_start(), std::nullopt);
}

TEST_F(BreakerMonitorTest, CurrentThatReturnsAtAnUnchangedVoltageBehindAClosedPositionIsSuspected) {
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  advance_time(50ms, make_measurement(10));
  advance_time(250ms, make_measurement(0));
  EXPECT_TRUE(advance_time(40ms, make_measurement(10)).empty());
  EXPECT_NE(monitor.get_suspected_failure_start(), std::nullopt);
}

TEST_F(BreakerMonitorTest, CurrentThatReturnsAtAnUnchangedVoltageWithoutAPositionIsSuspected) {
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  for (const auto& [duration, current_pu] : {std::pair(50ms, 10.0), {250ms, 0.0}, {40ms, 10.0}}) {
    TerminalMeasurement measurement = make_measurement(current_pu);
    measurement.has_position = false;
    advance_time(duration, measurement);
  }
  expect_known_failure("without a position input, a stuck breaker's returning current can have no stage",
                       [&] { EXPECT_NE(monitor.get_suspected_failure_start(), std::nullopt); });
}

TEST_F(BreakerMonitorTest, RecloseOntoAFaultedBusGetsTheWholeTimeout) {
  monitor.on_trip(std::nullopt, kTripTick, 0b111);
  advance_time(50ms, make_measurement(-10));
  advance_time(250ms, make_measurement(0));
  EXPECT_TRUE(advance_time(10ms, make_measurement(-10)).empty());
  monitor.on_trip(std::nullopt, tick, 0b111);
  EXPECT_EQ(advance_time(130ms, make_measurement(-10)), std::set{kTripTick + 430ms});
}

TEST_F(BreakerMonitorTest, CurrentThatReturnsIntoAFaultedBusIsSuspectedWhateverItsDuration) {
  const auto count_suspected_ticks = [this](std::chrono::milliseconds pause, Duration duration, bool is_bus_faulted) {
    monitor.discard_trip();
    monitor.on_trip(std::nullopt, tick, 0b111);
    advance_time(50ms, make_measurement(-0.5));
    advance_time(pause, make_measurement(0));
    int tick_count = 0;
    for (const Tick start = tick; tick < start + 300ms; tick += 1ms) {
      const bool has_current = tick < start + duration;
      monitor.on_sample(tick, make_measurement(has_current ? -0.3 : 0),
                        {make_balanced(0.05), load_pu, has_current && is_bus_faulted});
      EXPECT_EQ(monitor.get_failure_start(), std::nullopt);
      tick_count += monitor.get_suspected_failure_start() ? 1 : 0;
    }
    advance_time(300ms, make_measurement(0));
    EXPECT_FALSE(monitor.has_timer());
    return tick_count;
  };
  for (const auto& [pause, duration] : {std::pair(240ms, 55ms), {150ms, 200ms}, {400ms, 200ms}}) {
    // A master cancels the candidate of a flag that lasts 20 ms or less.
    EXPECT_GT(count_suspected_ticks(pause, duration, true), 20) << pause.count();
    // On a balanced bus, only a current that is interrupted again within the timeout needs no refusal.
    EXPECT_EQ(count_suspected_ticks(pause, duration, false), duration < 120ms ? 0 : 80) << pause.count();
  }
}

TEST_F(BreakerMonitorTest, UntrippedPoleThatFeedsTheLineAtAnUndervoltageIsSuspected) {
  for (const auto& [current_pu, voltage_pu] : {std::pair(1.4, 0.6), {1.4, 0.85}, {-1.4, 0.6}}) {
    monitor.discard_trip();
    monitor.on_trip(tick, tick, 0b001);
    advance_time(50ms, make_measurement(1.5));
    TerminalMeasurement measurement = make_measurement(current_pu);
    measurement.current[0] = measurement.tick_current[0] = 0;
    for (const Tick end_tick = tick + 100ms; tick < end_tick; tick += 1ms) {
      monitor.on_sample(tick, measurement, {make_balanced(voltage_pu), load_pu});
      EXPECT_EQ(monitor.get_failure_start(), std::nullopt);
    }
    EXPECT_EQ(monitor.get_suspected_failure_start().has_value(), current_pu > 0 && voltage_pu < 0.7);
  }
}

TEST_F(BreakerMonitorTest, OnlyTheFaultedPoleOfAWeakFaultFails) {
  for (const double stuck_current_pu : {0.0, 0.8}) {
    monitor.discard_trip();
    monitor.on_trip(tick, tick, 0b001);
    advance_time(50ms, {{.current = {0.8, 1, 1}}}, false);
    EXPECT_EQ(advance_time(200ms, {{.current = {stuck_current_pu, 1.7, 1.7}}}, false).size(),
              stuck_current_pu > 0 ? 1 : 0);
  }
}

TEST_F(BreakerMonitorTest, PositionEndsTheTripOnlyAfterAnInterruption) {
  for (const double open_current_pu : {0.001, 10.0}) {
    monitor.discard_trip();
    monitor.on_trip(tick, tick, 0b111);
    advance_time(40ms, make_measurement(10));
    // In a dead time of under a cycle, only the tick currents show the interruption.
    advance_time(10ms, {{.current = make_balanced(10), .tick_current = make_balanced(open_current_pu)}, false});
    EXPECT_EQ(advance_time(200ms, make_measurement(10)).size(), open_current_pu > 1 ? 1 : 0);
  }
}

TEST_F(BreakerMonitorTest, InterruptionShortlyBeforeTheTimeoutIsNoFailure) {
  monitor.on_trip(kTripTick, kTripTick, 0b111);
  advance_time(115ms, make_measurement(10));
  EXPECT_TRUE(advance_time(20ms, {{.current = make_balanced(5), .tick_current = make_balanced(0.001)}}).empty());
}

TEST_F(BreakerMonitorTest, FaultedPoleOfATransformerNeedNotHaveTheLargestCurrent) {
  monitor.on_trip(kTripTick, kTripTick);
  advance_time(50ms, {{.current = {2.5, 2.7, 2.7}}});
  EXPECT_EQ(advance_time(100ms, {{.current = {1.5, 0, 0}}}), std::set{kTripTick + 120ms});
}

TEST_F(BreakerMonitorTest, StuckPoleFailsAlthoughTheTripDidNotNameItsPhase) {
  for (const unsigned phases : {0b101U, 0b001U}) {
    monitor.discard_trip();
    monitor.on_trip(tick, tick, phases);
    advance_time(50ms, make_measurement(1.5));
    const std::size_t failure_count = advance_time(100ms, {{.current = {0, 1.5, 0}}}, phases == 0b001U).size();
    const auto expect_failure = [&] { EXPECT_EQ(failure_count, 1) << phases; };
    if (phases == 0b001U) {
      expect_known_failure(kUntrippedPoleIssue, expect_failure);
    } else {
      expect_failure();
    }
    EXPECT_NE(monitor.get_suspected_failure_start(), std::nullopt) << phases;
  }
}

TEST_F(BreakerMonitorTest, FaultThatMovesToOtherPhasesWithLessThanTheLoadIsReported) {
  for (const bool is_bus_trip : {true, false}) {
    monitor.discard_trip();
    monitor.on_trip(is_bus_trip ? std::nullopt : std::optional(tick), tick, 0b001);
    advance_time(50ms, make_measurement(1.5));
    EXPECT_EQ(advance_time(100ms, {{.current = {0, 0.9, 0.9}}}, !is_bus_trip).size(), is_bus_trip ? 1 : 0);
    EXPECT_NE(monitor.get_suspected_failure_start(), std::nullopt);
  }
}

TEST_F(BreakerMonitorTest, BalanceOfAnUnmeteredFeederIsNoFailure) {
  TerminalMeasurement measurement = make_measurement(20);
  measurement.is_metered = false;
  monitor.on_trip(std::nullopt, kTripTick);
  EXPECT_TRUE(advance_time(300ms, measurement).empty());
}

TEST_F(BreakerMonitorTest, InfersAnOpenPoleFromItsCurrent) {
  TerminalMeasurement measurement = make_measurement(1);
  advance_time(50ms, measurement);
  EXPECT_TRUE(monitor.is_steadily_conducting(tick));

  measurement.tick_current[1] = 0.01;
  advance_time(3ms, measurement);
  EXPECT_FALSE(monitor.is_steadily_conducting(tick));
  measurement.current[1] = 0.01;
  advance_time(50ms, measurement);
  EXPECT_EQ(monitor.mask_open_poles({1, 2, 3}), (ThreePhase{1, 0, 3}));

  advance_time(20ms, make_measurement(1));
  EXPECT_EQ(monitor.mask_open_poles({1, 2, 3}), (ThreePhase{1, 2, 3}));
  EXPECT_FALSE(monitor.is_steadily_conducting(tick));
  advance_time(20ms, make_measurement(1));
  EXPECT_TRUE(monitor.is_steadily_conducting(tick));
}

}  // namespace
}  // namespace wabp
