#include "protection/rule/alignment.hpp"

#include <gmock/gmock.h>
#include <numbers>

#include "common/core/phasor_math.hpp"
#include "protection/rule/line_model.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

constexpr Phasor kImpedance{0.01, 0.1};
constexpr double kDegree = std::numbers::pi / 180;
constexpr double kInceptionMs = 300;

/// The ends of a line meet at a junction. End 0 feeds the through current, and the others share it.
struct StarLine {
  bool has_two_cores = false;
  std::size_t end_count = 2;
  double frequency_hz = 60;
  double frequency_deviation_hz = 0;
  bool has_impedance = true;
  Phasor load_pu{2, -0.5};
  /// From `inception_ms`: a further through current, and the current of a fault at the junction from each end.
  double inception_ms = kInceptionMs;
  Phasor external_fault_pu;
  Phasor internal_fault_pu;
  /// The fault's phasors rise with this power of the time. A current that starts from zero in an inductance gives 2.
  double rise_exponent = 1;
  /// The errors of the last end. Its clock is ahead by the offset, and drifts from `drift_start_ms`.
  double offset_ms = 0;
  double drift_ppm = 0;
  double drift_start_ms = 0;
  /// The offset begins then, and leaves the measurements invalid for a cycle.
  double step_ms = -1000;
  /// The VT has its gain from `vt_failure_ms`.
  Phasor vt_gain = 1;
  double vt_failure_ms = -1000;
  Phasor ct_gain = 1;
  /// All breakers but that of end 0 are open until then.
  double closing_ms = -1000;
  /// The breaker of end 0 is open until then.
  double energizing_ms = -1000;
  /// The gain of the last end's line CT for the external fault's current in phases B and C.
  Phasor saturated_gain = 1;
  /// Without positions every breaker reads closed, and the angle across the last end's cancels its clock error.
  bool has_positions = true;
  /// The other ends share the infeed of the through current, and the last takes all of it and feeds no fault.
  bool has_load_tap = false;
};

struct Outcome {
  /// The first tick that trips, counted from the inception.
  std::optional<double> trip_ms;
  /// The last tick of the fault's first cycle at which the gate would have prevented a trip.
  double last_defect_ms = 0;
  /// Of the last tick with a candidate window.
  std::optional<RefusalReason> reason;
  /// The start of that window, counted from the inception.
  std::optional<double> candidate_start_ms;
  bool is_misaligned = false;
};

SubstationConfig make_end_config(const StarLine& line, std::size_t end) {
  SubstationConfig config{
      .id = static_cast<NodeId>(end),
      .frequency_hz = line.frequency_hz,
      .buses = {{}},
      .terminals = {{.id = static_cast<TerminalId>(end)}, {.id = TerminalId{9}, .kind = TerminalKind::feeder}},
      .zones = {{}}};
  if (line.has_impedance) {
    config.terminals[0].impedance = BranchImpedance{kImpedance.real(), kImpedance.imag(), kImpedance.real(),
                                                    kImpedance.imag(), 1.0 / static_cast<double>(line.end_count)};
  }
  for (std::size_t index = 0; index < line.end_count; ++index) {
    config.zones[0].terminals.push_back({static_cast<TerminalId>(index), static_cast<NodeId>(index)});
  }
  return config;
}

/// Returns what `end` measures when its clock shows `time_ms`: the mean over the last cycle.
Measurement measure_end(const StarLine& line, std::size_t end, int time_ms) {
  const bool is_last = end + 1 == line.end_count;
  const double error_ms = is_last && time_ms >= line.step_ms
                              ? line.offset_ms + line.drift_ppm * 1e-6 * std::max(time_ms - line.drift_start_ms, 0.0)
                              : 0;
  const double true_ms = time_ms - error_ms;
  const auto get_share = [&](double start_ms) {
    return std::clamp((true_ms - start_ms) * line.frequency_hz / 1000, 0.0, 1.0);
  };
  const double fault_share = std::pow(get_share(line.inception_ms), line.rise_exponent);
  const auto end_count = static_cast<double>(line.end_count);
  const Phasor through =
      line.load_pu * get_share(std::max(line.closing_ms, line.energizing_ms)) + line.external_fault_pu * fault_share;
  const bool is_closed = true_ms > (end == 0 ? line.energizing_ms : line.closing_ms);
  const Phasor share = (line.has_load_tap ? is_last : end == 0) ? through : -through / (end_count - 1);
  const bool feeds_fault = is_closed && !(line.has_load_tap && is_last);
  const Phasor current =
      (line.has_load_tap ? -share : share) + (feeds_fault ? line.internal_fault_pu * fault_share : 0);
  const Phasor junction_voltage =
      1.0 - kImpedance * (line.external_fault_pu + line.internal_fault_pu) * fault_share * 0.9;
  const Phasor rotation = std::polar(
      1.0, 2 * std::numbers::pi * (line.frequency_deviation_hz * true_ms - line.frequency_hz * error_ms) / 1000);
  ThreePhase currents = make_balanced(current * rotation * (is_last ? line.ct_gain : 1));
  const ThreePhase opposite = scale_phasors(currents, -1);
  const ThreePhase lost_currents =
      make_balanced(line.external_fault_pu * fault_share * rotation * (1.0 - line.saturated_gain) / (end_count - 1));
  for (std::size_t phase = 1; is_last && phase < currents.size(); ++phase) {
    currents[phase] += lost_currents[phase];
  }
  Measurement measurement{Tick{1'000'000ms} + time_ms * 1ms,
                          {{make_balanced((junction_voltage + kImpedance / end_count * current) * rotation *
                                          (is_last && time_ms >= line.vt_failure_ms ? line.vt_gain : 1)),
                            true}},
                          {{{currents, true, 0, currents}}, {{opposite, true, 0, opposite}}}};
  measurement.terminals[0].is_breaker_closed = is_closed || !line.has_positions;
  measurement.terminals[0].has_position = line.has_positions;
  if (!line.has_positions && !is_closed) {
    measurement.buses[0].voltage = scale_phasors(
        measurement.buses[0].voltage, std::polar(1.0, 2 * std::numbers::pi * line.frequency_hz * error_ms / 1000));
  }
  measurement.buses[0].is_valid = !is_last || time_ms < line.step_ms || time_ms > line.step_ms + 17;
  for (TerminalMeasurement& terminal : measurement.terminals) {
    terminal.second_core = line.has_two_cores ? std::optional<CoreMeasurement>(terminal) : std::nullopt;
  }
  return measurement;
}

Outcome run_line(const StarLine& line) {
  std::vector<StationMonitor> monitors;
  monitors.reserve(line.end_count);
  for (std::size_t end = 0; end < line.end_count; ++end) {
    monitors.emplace_back(make_end_config(line, end));
  }
  Outcome outcome;
  for (int time_ms = 100; time_ms < line.inception_ms + 60; ++time_ms) {
    std::vector<const TerminalRecord*> records;
    Tick tick;
    for (std::size_t end = 0; end < line.end_count; ++end) {
      const Measurement measurement = measure_end(line, end, time_ms);
      tick = measurement.tick;
      records.push_back(monitors[end].process_measurement(measurement, true).data());
    }
    TerminalRecord last_record = *records.back();
    if (line.saturated_gain != Phasor{1} && last_record.cores && last_record.is_picked_up()) {
      // The monitor derives these from increments and harmonics, which this model lacks.
      last_record.cores->bits |= to_underlying(CoreFlag::external) | 0b110U;
      records.back() = &last_record;
    }
    const RuleResult result = evaluate_zone({}, ZoneKind::line, kDefaultLineSettings, tick, records);
    if (result.is_trip && !outcome.trip_ms) {
      outcome.trip_ms = time_ms - line.inception_ms;
    } else if (!result.is_trip && result.window) {
      outcome.reason = result.reason;
      outcome.candidate_start_ms = time_ms - line.inception_ms - to_milliseconds(tick - result.window->start);
    }
    if (time_ms < line.inception_ms + 20 && find_alignment_defect(kDefaultLineSettings, tick, records)) {
      outcome.last_defect_ms = time_ms - line.inception_ms;
    }
    outcome.is_misaligned = is_misaligned(records);
  }
  return outcome;
}

class AlignmentTest : public testing::TestWithParam<std::tuple<StarLine, bool>> {
 protected:
  AlignmentTest() { line.has_two_cores = std::get<bool>(GetParam()); }

  StarLine line = std::get<StarLine>(GetParam());
};

TEST_P(AlignmentTest, NoOffsetUpTo14MsTripsAHealthyLine) {
  for (const Phasor fault_pu : {Phasor{0.5, -5}, Phasor{-3, 1}}) {
    line.external_fault_pu = fault_pu;
    for (int index = -46; index <= 46; ++index) {
      line.offset_ms = 0.3 * index;
      line.inception_ms = kInceptionMs + 0.7 * std::abs(index);
      EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << "offset " << line.offset_ms << " ms, fault " << fault_pu;
    }
  }
}

TEST_P(AlignmentTest, NoDriftTripsAHealthyLine) {
  line.external_fault_pu = {0.5, -5};
  for (const double drift_ppm : {-10'000, -3000, 3000, 10'000}) {
    line.drift_ppm = drift_ppm;
    for (int lead_ms = 0; lead_ms < 200; lead_ms += 9) {
      line.drift_start_ms = kInceptionMs - lead_ms;
      EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << drift_ppm << " ppm from " << line.drift_start_ms << " ms";
    }
  }
}

TEST_P(AlignmentTest, CheckpointsFromBeforeAGapProveNothing) {
  line.external_fault_pu = {0.5, -5};
  for (int lead_ms = -10; lead_ms < 60; ++lead_ms) {
    line.step_ms = kInceptionMs - lead_ms;
    line.offset_ms = lead_ms % 2 == 0 ? 8 : -3;
    EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << "step at " << line.step_ms << " ms";
  }
}

TEST_P(AlignmentTest, ClosingAHealthyLineNeverTrips) {
  line.closing_ms = kInceptionMs;
  line.load_pu = {4, -1};
  for (int index = -46; index <= 46; ++index) {
    line.offset_ms = 0.3 * index;
    EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << "offset " << line.offset_ms << " ms";
  }
}

TEST_P(AlignmentTest, AngleAcrossAnOpenBreakerWithoutAPositionHidesNoOffset) {
  line.has_positions = false;
  line.closing_ms = kInceptionMs;
  line.load_pu = {4, -1};
  line.external_fault_pu = {0.5, -5};
  line.rise_exponent = 2;
  for (int index = -8; index <= 8; ++index) {
    line.offset_ms = 0.25 * index;
    EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << "offset " << line.offset_ms << " ms";
  }
}

TEST_P(AlignmentTest, LineWithoutPositionsTripsItsFault) {
  line.has_positions = false;
  line.external_fault_pu = {0.2, -2};
  line.internal_fault_pu = {0.5, -5};
  const std::optional<double> trip_ms = run_line(line).trip_ms;
  line.has_positions = true;
  EXPECT_THAT(trip_ms,
              testing::Optional(testing::Le(run_line(line).trip_ms.value() + (line.load_pu == Phasor{} ? 5 : 0))));
}

TEST_P(AlignmentTest, ClosingAllEndsOfADeadLineTogetherNeverTrips) {
  line.energizing_ms = kInceptionMs;
  line.load_pu = {4, -1};
  for (int index = -46; index <= 46; ++index) {
    line.offset_ms = 0.3 * index;
    line.closing_ms = kInceptionMs + 0.4 * (index % 5);
    EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << "offset " << line.offset_ms << " ms";
  }
}

TEST_P(AlignmentTest, SaturatedPhasesDoNotHideTheRotationOfAnother) {
  line.external_fault_pu = {0.5, -5};
  line.saturated_gain = std::polar(0.4, 30 * kDegree);
  for (const double drift_ppm : {-10'000, 10'000}) {
    line.drift_ppm = drift_ppm;
    for (int lead_ms = 0; lead_ms < 200; lead_ms += 5) {
      line.drift_start_ms = kInceptionMs - lead_ms;
      EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << drift_ppm << " ppm from " << line.drift_start_ms << " ms";
    }
  }
}

TEST_P(AlignmentTest, AlignedLineIsArmedFromTheSecondTickOfAFault) {
  line.internal_fault_pu = {0.5, -5};
  double max_trip_ms = 0;
  for (int delay_ms = 0; delay_ms < kCheckpointInterval.count(); ++delay_ms) {
    line.inception_ms = kInceptionMs + delay_ms;
    const Outcome outcome = run_line(line);
    EXPECT_LT(outcome.last_defect_ms, 2) << "inception at " << line.inception_ms << " ms";
    ASSERT_THAT(outcome.trip_ms, testing::Optional(testing::Le(40))) << "inception at " << line.inception_ms << " ms";
    max_trip_ms = std::max<double>(max_trip_ms, outcome.trip_ms.value());
    EXPECT_FALSE(outcome.is_misaligned);
  }
  // A VT that has never read a voltage is not known to have failed. The one-core rule then suspects the CT of every
  // change of slope, for 20 ms after the end of the filter's ramp.
  if (!line.has_two_cores && line.vt_gain == Phasor{} && line.vt_failure_ms < 0) {
    expect_known_failure("one core is slow without a voltage", [&] { EXPECT_LE(max_trip_ms, 4); });
  } else {
    EXPECT_LE(max_trip_ms, 4);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Lines, AlignmentTest,
    testing::Combine(testing::Values(StarLine{}, StarLine{.frequency_hz = 50}, StarLine{.frequency_deviation_hz = -1.5},
                                     StarLine{.end_count = 3}, StarLine{.has_impedance = false},
                                     StarLine{.has_impedance = false, .load_pu = 0.1}, StarLine{.load_pu = 0},
                                     StarLine{.vt_gain = 0}, StarLine{.vt_gain = 0, .vt_failure_ms = 200},
                                     StarLine{.vt_gain = std::polar(1.06, 4 * kDegree),
                                              .ct_gain = std::polar(0.98, -2 * kDegree)}),
                     testing::Bool()));

TEST(MisalignedLineTest, RefusesItsFaultsAndNamesTheCause) {
  for (const double offset_ms : {-5.0, 1.2, 8.0}) {
    const Outcome outcome = run_line({.internal_fault_pu = {0.5, -5}, .offset_ms = offset_ms});
    EXPECT_EQ(outcome.trip_ms, std::nullopt) << offset_ms;
    EXPECT_EQ(outcome.reason, RefusalReason::misaligned) << offset_ms;
  }
}

TEST(MisalignedLineTest, IsRecognizedWithoutLoad) {
  EXPECT_TRUE(run_line({.load_pu = 0, .offset_ms = 1}).is_misaligned);
  EXPECT_FALSE(run_line({.load_pu = 0, .offset_ms = 0.5}).is_misaligned);
}

TEST(UnverifiedLineTest, TripsOnceTheCurrentsHaveSettled) {
  expect_known_failure(kOneCoreRefusalIssue, [&] {
    const StarLine line{.load_pu = 0, .external_fault_pu = {0.2, -2}, .internal_fault_pu = {0.2, -2}, .vt_gain = 0};
    EXPECT_THAT(run_line(line).trip_ms, testing::Optional(testing::Le(25)));
  });
}

TEST(UnverifiedLineTest, SettledCurrentsTripWithTwoCoresAndAreRefusedWithOne) {
  StarLine line{.load_pu = 0, .external_fault_pu = {0.2, -2}, .internal_fault_pu = {0.2, -2}, .vt_gain = 0};
  const Outcome outcome = run_line(line);
  EXPECT_EQ(outcome.trip_ms, std::nullopt);
  EXPECT_EQ(outcome.candidate_start_ms, 1);
  EXPECT_EQ(outcome.reason, RefusalReason::contradictory_evidence);
  line.has_two_cores = true;
  EXPECT_THAT(run_line(line).trip_ms, testing::Optional(testing::Le(25)));
}

TEST(UnverifiedLineTest, ClosingOntoAFaultTripsOnceItsCurrentIsOlderThanTheBound) {
  for (int delay_ms = 0; delay_ms < kCheckpointInterval.count(); ++delay_ms) {
    const double inception_ms = kInceptionMs + delay_ms;
    const StarLine line{.has_two_cores = true,
                        .load_pu = 0,
                        .inception_ms = inception_ms,
                        .internal_fault_pu = {2, -20},
                        .rise_exponent = 2,
                        .closing_ms = 1000,
                        .energizing_ms = inception_ms};
    EXPECT_THAT(run_line(line).trip_ms, testing::Optional(testing::AllOf(testing::Ge(3), testing::Le(4))))
        << "inception at " << inception_ms << " ms";
  }
}

/// The tap has no voltage until the line closes.
StarLine make_closing_tapped_line() {
  return {.has_two_cores = true,
          .end_count = 3,
          .load_pu = {},
          .vt_gain = 0,
          .closing_ms = kInceptionMs,
          .energizing_ms = kInceptionMs,
          .has_load_tap = true};
}

TEST(UnverifiedLineTest, AlignedEndsTripAFaultBesideATapWithoutAVoltage) {
  StarLine line = make_closing_tapped_line();
  line.internal_fault_pu = {0.5, -5};
  EXPECT_THAT(run_line(line).trip_ms, testing::Optional(testing::Le(40)));
}

TEST(UnverifiedLineTest, NoOffsetOfATapWithoutAVoltageTripsForAFaultBehindIt) {
  StarLine line = make_closing_tapped_line();
  line.external_fault_pu = {0.5, -5};
  for (const double rise_exponent : {1, 2}) {
    line.rise_exponent = rise_exponent;
    for (int index = -46; index <= 46; ++index) {
      line.offset_ms = 0.3 * index;
      EXPECT_EQ(run_line(line).trip_ms, std::nullopt) << "offset " << line.offset_ms << " ms";
    }
  }
}

TEST(AlignmentFieldsTest, RisingCurrentNeverExceedsAQuadraticRise) {
  const auto compute_current = [](double age_ms) { return std::llround(3000 * std::pow(4.2 - age_ms, 2)); };
  const RisingCurrent rising{{CompactCurrent::encode(compute_current(2)), CompactCurrent::encode(compute_current(3)),
                              CompactCurrent::encode(compute_current(4))}};
  for (std::chrono::microseconds age = 2ms; age <= 3ms; age += 50us) {
    const std::int64_t current = compute_current(to_milliseconds(age));
    EXPECT_THAT(rising.estimate_magnitude(age), testing::AllOf(testing::Le(current), testing::Ge(current * 7 / 10)));
  }
  EXPECT_EQ(rising.estimate_magnitude(0us), rising.estimate_magnitude(2ms));
  EXPECT_EQ(rising.estimate_magnitude(4ms), 0);
}

TEST(AlignmentFieldsTest, RoundUpWithinTheirResolution) {
  for (std::int64_t step = 16; step < 1 << kCurrentBits; step += step / 7) {
    EXPECT_THAT(CompactCurrent::encode(step).get_value(), testing::AllOf(testing::Ge(step), testing::Le(step * 9 / 8)));
  }
  const VoltageAngle angle = VoltageAngle::encode(-3, 7, false);
  EXPECT_EQ(std::tuple(angle.get_angle(), angle.get_tolerance(), angle.get_frequency_hz()), std::tuple(1021, 8, 50));
  EXPECT_TRUE(VoltageAngle::encode(0, 200, false).is_present());
  EXPECT_FALSE(VoltageAngle::encode(0, 200, false).is_known());
}

}  // namespace
}  // namespace wabp
