#include <gtest/gtest.h>
#include <numbers>

#include "protection/measurement/record_encoding.hpp"
#include "protection/rule/line_model.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

constexpr Tick kStartTick{1'000'001ms};
constexpr Phasor kSourceImpedance{0, 0.005};

Measurement make_load_measurement(Phasor current) {
  return {kStartTick,
          {{make_balanced(1.0 - kSourceImpedance * current), true}},
          {{{make_balanced(current), true}}, {{make_balanced(-current), true}}}};
}

/// Returns the line terminal's last record.
TerminalRecord repeat_measurement(StationMonitor& monitor, Measurement& measurement, int tick_count) {
  TerminalRecord record;
  for (int index = 0; index < tick_count; ++index, measurement.tick += 1ms) {
    record = monitor.process_measurement(measurement, true)[0];
  }
  return record;
}

TEST(StationMonitorTest, ReportsBadQualityUntilItsFirstCheckpointAndAfterALongGap) {
  StationMonitor monitor(make_line_substation_config(0));
  Measurement measurement = make_load_measurement(1);
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(repeat_measurement(monitor, measurement, 31).is_usable());
    EXPECT_TRUE(repeat_measurement(monitor, measurement, 1).is_usable());
    EXPECT_FALSE(monitor.is_picked_up());
    measurement.tick += 10 * kCheckpointInterval;
  }
}

TEST(StationMonitorTest, DetectsAVtThatFailedBeforeTheStartOnceItsPhaseCarriesLoad) {
  StationMonitor monitor(make_line_substation_config(0));
  Measurement measurement = make_load_measurement(1);
  const Measurement loaded = measurement;
  measurement.buses[0].voltage[1] = measurement.terminals[0].current[1] = measurement.terminals[1].current[1] = 0;
  EXPECT_FALSE(repeat_measurement(monitor, measurement, 2000).has_flag(TerminalFlag::instrument_failed));
  measurement.terminals = loaded.terminals;
  EXPECT_TRUE(repeat_measurement(monitor, measurement, 2000).has_flag(TerminalFlag::instrument_failed));
  EXPECT_TRUE(monitor.has_measurement_alarm());
}

TEST(StationMonitorTest, ReportsBadQualityOnlyForTheTicksWithAnInvalidReading) {
  StationMonitor monitor(make_line_substation_config(0));
  Measurement valid = make_load_measurement(1);
  repeat_measurement(monitor, valid, 100);
  std::vector<Measurement> invalid(4, valid);
  invalid[0].terminals[1].is_valid = false;
  invalid[1].terminals[1].current[2] = std::numeric_limits<double>::quiet_NaN();
  invalid[2].buses[0].voltage[1] = std::numeric_limits<double>::infinity();
  invalid[3].terminals.clear();
  for (Measurement& measurement : invalid) {
    measurement.tick = valid.tick;
    EXPECT_FALSE(repeat_measurement(monitor, measurement, 1).is_usable());
    EXPECT_TRUE(monitor.has_measurement_alarm());
    valid.tick = measurement.tick;
    EXPECT_TRUE(repeat_measurement(monitor, valid, 1).is_usable());
    EXPECT_FALSE(monitor.has_measurement_alarm());
    EXPECT_FALSE(monitor.is_picked_up());
  }
}

TEST(StationMonitorTest, BusWhoseQualityReturnsTripsOnlyIfItsFaultPersists) {
  expect_known_failure(kOneCoreRefusalIssue, [&] {
    for (const bool is_cleared : {false, true}) {
      LineModel model;
      model.is_clock_good = false;
      model.state.bus_fault_pu = kBoltedGroundFault;
      model.advance_time(25ms);
      model.state.bus_fault_pu = is_cleared ? std::array<double, 3>{} : kBoltedGroundFault;
      model.advance_time(2ms);
      model.is_clock_good = true;
      EXPECT_EQ(model.collect_trips(kBusZones[0], 60ms).empty(), is_cleared);
    }
  });
}

TEST(StationMonitorTest, BusWhoseQualityReturnsTripsOnlyWithTwoCoresAndAPersistentFault) {
  for (const bool has_second_cores : {false, true}) {
    for (const bool is_cleared : {false, true}) {
      LineModel model(kDefaultLineSettings, {.has_second_cores = has_second_cores});
      const Window expected{kBusZones[0], 1, model.get_next_tick()};
      model.is_clock_good = false;
      model.state.bus_fault_pu = kBoltedGroundFault;
      model.advance_time(25ms);
      model.state.bus_fault_pu = is_cleared ? std::array<double, 3>{} : kBoltedGroundFault;
      EXPECT_EQ(model.evaluate_rule(kBusZones[0], model.advance_time(2ms).back()),
                (RuleResult{.window = expected, .reason = RefusalReason::bad_quality}));
      model.is_clock_good = true;
      EXPECT_EQ(model.collect_trips(kBusZones[0], 60ms).empty(), is_cleared || !has_second_cores);
    }
  }
}

TEST(StationMonitorTest, RaisesTheAlarmOnlyForAnInstrumentFailureThatOutlastsAnyFault) {
  LineModel model;
  model.state.line_ct_gain = 0;
  model.advance_time(550ms);
  EXPECT_TRUE(model.get_monitor(0).has_bad_quality());
  EXPECT_FALSE(model.get_monitor(0).has_measurement_alarm());
  model.advance_time(100ms);
  EXPECT_TRUE(model.get_monitor(0).has_measurement_alarm());
}

TEST(StationMonitorTest, AcceptsEarlierTicksAfterAReset) {
  StationMonitor monitor(make_line_substation_config(0));
  Measurement measurement = make_load_measurement(1);
  repeat_measurement(monitor, measurement, 3000);
  monitor.reset_state();
  measurement.tick = kStartTick;
  EXPECT_FALSE(repeat_measurement(monitor, measurement, 31).is_usable());
  EXPECT_TRUE(repeat_measurement(monitor, measurement, 1).is_usable());
}

TEST(StationMonitorTest, DoesNotPickUpAtAnOffNominalFrequency) {
  LineModel model;
  model.frequency_deviation_hz = 0.5;
  EXPECT_FALSE(model.has_any_trip(300ms));
  for (const LineRecords& records : model.advance_time(200ms)) {
    ASSERT_FALSE(records.records[0].is_picked_up());
  }
  model.state.line_fault_pu = kBoltedGroundFault;
  EXPECT_TRUE(model.has_any_trip(2ms));
}

TEST(StationMonitorTest, SecondHarmonicRestrainsTransformerInrush) {
  SubstationConfig config = make_line_substation_config(0);
  config.terminals[0].kind = TerminalKind::transformer;
  for (const double harmonic_ratio : {0.02, 0.08, 0.16}) {
    StationMonitor monitor(config);
    Measurement idle = make_load_measurement(0);
    TerminalRecord unloaded_side = repeat_measurement(monitor, idle, 100);
    // A single core that reads 0 may be open.
    unloaded_side.cores.emplace();
    Measurement energized = make_load_measurement({0, -5});
    energized.tick = idle.tick;
    energized.terminals[0].second_harmonic_pu = 5 * harmonic_ratio;
    const TerminalRecord energized_side = repeat_measurement(monitor, energized, 5);
    const std::array<const TerminalRecord*, 2> records{&energized_side, &unloaded_side};
    EXPECT_EQ(evaluate_zone(kLineZone, ZoneKind::transformer, {}, energized.tick - 1ms, records).is_trip,
              harmonic_ratio < 0.07);
  }
}

TEST(StationMonitorTest, OpenEndedLongLineIsHealthyUntilAFaultTripsIt) {
  SubstationConfig config = make_line_substation_config(0);
  config.terminals[0].charging_susceptance_pu = config.terminals[0].zero_sequence_susceptance_pu = 0.8;
  StationMonitor closed_end(config);
  StationMonitor open_end(config);
  Measurement open = make_load_measurement(0);
  open.terminals[0].is_breaker_closed = false;
  for (const double fault_current_pu : {0.0, 2.0}) {
    Measurement closed = make_load_measurement({fault_current_pu, 1.6});
    closed.tick = open.tick;
    const std::array ends{repeat_measurement(closed_end, closed, 60), repeat_measurement(open_end, open, 60)};
    const RuleResult result =
        evaluate_zone(kLineZone, ZoneKind::line, {}, open.tick - 1ms, std::array{&ends[0], &ends[1]});
    EXPECT_EQ(result.is_healthy, fault_current_pu == 0);
    EXPECT_EQ(result.is_trip, fault_current_pu > 0);
  }
}

TEST(CurrentCompensatorTest, ShiftsTheSequencesInOppositeDirectionsAndRemovesZeroSequence) {
  const CurrentCompensator compensator({.ratio = 1.05, .phase_shift_degrees = 30, .removes_zero_sequence = true}, 230);
  const Phasor factor = std::polar(1.05, -std::numbers::pi / 6);
  const ThreePhase positive = make_balanced({1, 2});
  const ThreePhase negative{positive[0], positive[2], positive[1]};
  for (const auto& [current, expected_factor] :
       {std::pair(positive, factor), {negative, std::conj(factor)}, {{1, 1, 1}, 0}}) {
    const ThreePhase actual = compensator.compensate_current(current, {});
    EXPECT_LT(get_max_magnitude(subtract_phasors(actual, scale_phasors(current, expected_factor))), 1e-12);
  }
}

TEST(CurrentCompensatorTest, RemovesChargingCurrentOfEachSequence) {
  const CurrentCompensator compensator({.charging_susceptance_pu = 0.5, .zero_sequence_susceptance_pu = 0.3}, 230);
  const Phasor zero_sequence_current{0, 0.3};
  EXPECT_LT(get_max_magnitude(compensator.compensate_current(make_balanced({0, 0.5}), make_balanced(1))), 1e-12);
  EXPECT_LT(
      get_max_magnitude(compensator.compensate_current(scale_phasors({1, 1, 1}, zero_sequence_current), {1, 1, 1})),
      1e-12);
}

TEST(RecordEncodingTest, RoundsToAtMostHalfOfTheNoiseAndAHundredthOfTheDefaultPickup) {
  EXPECT_EQ(compute_min_exponent(0), 0);
  for (const double noise_pu : {0.0005, 0.002, 0.007, 0.5}) {
    const PhaseCurrents currents = encode_currents<std::int16_t>({0.1234}, {}, compute_min_exponent(noise_pu));
    const double unit_pu = to_per_unit(1, currents);
    EXPECT_LE(unit_pu, std::min(noise_pu / 2, 0.002));
    EXPECT_GT(unit_pu, std::min(noise_pu / 4, 0.001));
    EXPECT_NEAR(decode_currents(currents)[0].real(), 0.1234, unit_pu / 2);
  }
}

TEST(RecordEncodingTest, PreservesMagnitudesAndSaturatesBeyondTheRange) {
  for (const double current_pu : {0.0, 0.25, 7.9999, 8.0, 300.0, 1e5}) {
    const ThreePhase positive = make_balanced(current_pu);
    const TerminalRecord record{.currents = encode_currents<std::int16_t>({positive[0], positive[2], positive[1]}, {})};
    const auto values = compute_differential({}, std::array{&record});
    const double expected_milli_pu = std::min(current_pu, 2048.0) * 1000;
    EXPECT_NEAR(values[0].operate_milli_pu, expected_milli_pu, 1 + expected_milli_pu * 1e-4);
    if (current_pu < 2048) {
      EXPECT_NEAR(values[3].operate_milli_pu, expected_milli_pu, 1 + expected_milli_pu * 3e-4);
    }
  }
}

}  // namespace
}  // namespace wabp
