#include <gtest/gtest.h>
#include <numbers>

#include "protection/rule/dead_station_store.hpp"

namespace wabp {
namespace {

/// Two far ends of a station with a load of 1 pu and a delay of 250 ms. Samples are 8 ms apart.
class DeadStationRule : public testing::Test {
 protected:
  static constexpr Tick kReportTick{8000ms};
  /// 256 ms before kReportTick.
  static constexpr std::size_t kOnset = kDeadStationSampleCount - 33;
  static constexpr std::size_t kEnd = kDeadStationSampleCount;

  DeadStationRule() {
    for (std::size_t end = 0; end < reports.size(); ++end) {
      reports[end] = {.zone = zone.id,
                      .far_end = static_cast<NodeId>(end),
                      .config_hash = compute_dead_station_hash(zone),
                      .tick = kReportTick};
      reports[end].readings.push_back({TerminalId{static_cast<std::uint32_t>(end)}});
      set_samples(end, 0, kEnd, 0.5, false);
    }
  }

  /// Sets the positive-sequence current of both cores. The voltage has the angle 0.
  void set_samples(std::size_t end, std::size_t from, std::size_t until, Phasor current_pu, bool has_undervoltage) {
    const auto real = static_cast<std::int8_t>(std::lround(8 * current_pu.real()));
    const auto imaginary = static_cast<std::int8_t>(std::lround(8 * current_pu.imag()));
    DeadStationSample sample{DeadStationSample::kIsMeasuredBit | DeadStationSample::kIsUsableBit,
                             9,
                             {real, imaginary, 0, 0, real, imaginary, 0, 0},
                             {static_cast<std::int8_t>(has_undervoltage ? 60 : 100), 0}};
    sample.flags |= has_undervoltage ? DeadStationSample::kHasUndervoltageBit : 0;
    std::fill(reports[end].samples.begin() + from, reports[end].samples.begin() + until, sample);
  }

  void add_fault(std::size_t from = kOnset, std::size_t until = kEnd, Phasor current_pu = {1, -5}) {
    set_samples(0, from, until, current_pu, true);
    set_samples(1, from, until, current_pu, true);
  }

  void add_step(std::size_t from, std::size_t until) {
    for (DeadStationSample& sample : std::span(reports[1].samples).subspan(from, until - from)) {
      sample.flags |= DeadStationSample::kHasStepBit;
    }
  }

  /// Advances the currents and the voltage of `end` by `degrees`, and by `degrees_per_sample` more at each sample.
  void rotate_samples(std::size_t end, double degrees, double degrees_per_sample = 0) {
    for (DeadStationSample& sample : reports[end].samples) {
      const Phasor rotation = std::polar(1.0, degrees * std::numbers::pi / 180);
      for (std::int8_t* parts : {&sample.mantissas[0], &sample.mantissas[4], &sample.voltage[0]}) {
        const Phasor rotated = Phasor(parts[0], parts[1]) * rotation;
        parts[0] = static_cast<std::int8_t>(std::lround(rotated.real()));
        parts[1] = static_cast<std::int8_t>(std::lround(rotated.imag()));
      }
      degrees += degrees_per_sample;
    }
  }

  RuleResult evaluate_reports() const {
    return evaluate_dead_station(zone, zone.settings, kReportTick, {&reports[0], &reports[1]});
  }

  ZoneConfig zone{.id = ZoneId{9},
                  .kind = ZoneKind::dead_station,
                  .settings = kDefaultDeadStationSettings,
                  .dead_station = DeadStationConfig{
                      NodeId{2}, 250ms, 1000, {{TerminalId{0}, NodeId{0}}, {TerminalId{1}, NodeId{1}}}}};
  std::array<DeadStationReport, 2> reports;
};

TEST_F(DeadStationRule, WindowStartsOneDelayAfterTheFirstOperatingSample) {
  EXPECT_EQ(evaluate_reports(), RuleResult{});
  add_fault(kOnset + 1);
  EXPECT_FALSE(evaluate_reports().is_trip);
  add_fault();
  EXPECT_EQ(evaluate_reports(),
            (RuleResult{.is_trip = true, .window = Window{zone.id, kDeadStationStage, kReportTick - 6ms}}));
}

TEST_F(DeadStationRule, NoClockErrorOfAFarEndTurnsAThroughFaultIntoATrip) {
  for (int lag_degrees = 0; lag_degrees <= 90; lag_degrees += 5) {
    const Phasor current_pu = std::polar(10.0, -lag_degrees * std::numbers::pi / 180);
    for (int error_degrees = -180; error_degrees < 180; ++error_degrees) {
      for (const std::size_t wrong_end : {0, 1}) {
        for (const std::size_t end : {0, 1}) {
          set_samples(end, 0, kOnset, 0.5, false);
          set_samples(end, kOnset, kEnd, end == 0 ? current_pu : -current_pu, true);
        }
        rotate_samples(wrong_end, error_degrees);
        ASSERT_FALSE(evaluate_reports().is_trip) << lag_degrees << " " << error_degrees << " " << wrong_end;
      }
    }
  }
}

TEST_F(DeadStationRule, FaultTripsAtAnOffNominalFrequencyAndAThroughFaultDoesNot) {
  constexpr double kDegreesPerSampleAndHertz = 360 * 0.008;
  for (const double slip_hz : {-3.0, -1.0, -0.5, 0.5, 1.0, 3.0}) {
    for (const bool is_internal : {true, false}) {
      for (const std::size_t end : {0, 1}) {
        set_samples(end, 0, kOnset, 0.5, false);
        set_samples(end, kOnset, kEnd, Phasor{1, -5} * (end == 0 || is_internal ? 1.0 : -1.0), true);
        rotate_samples(end, 0, slip_hz * kDegreesPerSampleAndHertz);
      }
      EXPECT_EQ(evaluate_reports().is_trip, is_internal) << slip_hz;
    }
  }
}

TEST_F(DeadStationRule, StepOfTheOnsetKeepsTheWindowAndALongerOneRestartsTheDelay) {
  add_fault();
  add_step(kOnset - 1, kOnset + 4);
  EXPECT_TRUE(evaluate_reports().is_trip);
  add_step(kOnset + 4, kOnset + 5);
  EXPECT_FALSE(evaluate_reports().is_trip);
  EXPECT_EQ(evaluate_reports().window, (Window{zone.id, kDeadStationStage, kReportTick - 6ms + 32ms}));
}

TEST_F(DeadStationRule, WindowStartsOneDelayAfterTheLastStep) {
  add_fault(kOnset - 31);
  add_step(kOnset - 3, kOnset + 1);
  EXPECT_EQ(evaluate_reports(),
            (RuleResult{.is_trip = true, .window = Window{zone.id, kDeadStationStage, kReportTick - 6ms}}));
}

TEST_F(DeadStationRule, StepAfterTheFirstDelayGivesNoSecondWindow) {
  add_fault(kOnset - 33);
  add_step(kOnset, kOnset + 1);
  EXPECT_FALSE(evaluate_reports().is_trip);
}

TEST_F(DeadStationRule, FarEndThatHearsTheStationPreventsTripAndRefusal) {
  add_fault();
  reports[1].is_station_heard = true;
  EXPECT_EQ(evaluate_reports(), RuleResult{});
}

TEST_F(DeadStationRule, MissingReportIsRefused) {
  add_fault();
  const RuleResult result = evaluate_dead_station(zone, zone.settings, kReportTick, {&reports[0], nullptr});
  EXPECT_FALSE(result.is_trip);
  EXPECT_TRUE(result.window);
  EXPECT_EQ(result.reason, RefusalReason::missing_frames);
}

TEST_F(DeadStationRule, InterruptionOfOneSampleIsRefused) {
  add_fault(kOnset, kOnset + 15);
  add_fault(kOnset + 16);
  EXPECT_FALSE(evaluate_reports().is_trip);
  EXPECT_TRUE(evaluate_reports().window);
}

TEST_F(DeadStationRule, FaultThatIsLeavingThePhasorFilterDoesNotTrip) {
  add_fault();
  add_fault(kEnd - 1, kEnd, {1, -4});
  EXPECT_FALSE(evaluate_reports().is_trip);
}

TEST_F(DeadStationRule, FaultWithoutUndervoltageIsRefused) {
  set_samples(0, kOnset, kEnd, 5, false);
  EXPECT_FALSE(evaluate_reports().is_trip);
  EXPECT_EQ(evaluate_reports().reason, RefusalReason::contradictory_evidence);
}

TEST_F(DeadStationRule, InfeedOfTheStationsGeneratorToAnExternalFaultIsIgnored) {
  add_fault(kOnset, kEnd, {-1, 5});
  EXPECT_EQ(evaluate_reports(), RuleResult{});
}

TEST_F(DeadStationRule, ThroughFaultDoesNotTripWithEitherCoreOpen) {
  for (const std::size_t core : {0, 1}) {
    set_samples(0, kOnset, kEnd, {1, -8}, true);
    set_samples(1, kOnset, kEnd, {0, 8}, true);
    for (DeadStationSample& sample : std::span(reports[1].samples).subspan(kOnset)) {
      sample.mantissas[4 * core + 1] = 0;
    }
    EXPECT_FALSE(evaluate_reports().is_trip);
  }
}

TEST_F(DeadStationRule, ThroughFaultDoesNotTripWithBothCoresSaturated) {
  set_samples(0, kOnset, kEnd, {1, -8}, true);
  set_samples(1, kOnset, kEnd, {0, 2}, true);
  ASSERT_TRUE(evaluate_reports().is_trip);
  reports[1].samples[kOnset + 1].flags |= DeadStationSample::kHasUnreliableOutflowBit;
  EXPECT_FALSE(evaluate_reports().is_trip);
}

TEST_F(DeadStationRule, DifferentialThatBeginsDuringAnExternalFaultDoesNotTrip) {
  set_samples(0, 0, kEnd, {1, -8}, true);
  set_samples(1, 0, kOnset, {0, 8}, true);
  set_samples(1, kOnset, kEnd, 0, true);
  for (DeadStationSample& sample : reports[0].samples) {
    sample.voltage = {90, 0};
  }
  EXPECT_FALSE(evaluate_reports().is_trip);
}

TEST_F(DeadStationRule, GradualDifferentialOfASwingDoesNotTrip) {
  constexpr std::size_t kSwingStart = kOnset - 15;
  for (std::size_t index = kSwingStart; index < kEnd; ++index) {
    set_samples(0, index, index + 1, std::polar(0.25 * static_cast<double>(index - kSwingStart), -std::numbers::pi / 4),
                index >= kOnset);
  }
  EXPECT_FALSE(evaluate_reports().is_trip);
}

TEST_F(DeadStationRule, ReducedExportAfterAClearedFaultDoesNotTripWithAFailedVt) {
  set_samples(0, 0, kOnset, -1.5, false);
  set_samples(1, 0, kOnset, -1.5, false);
  add_fault();
  ASSERT_TRUE(evaluate_reports().is_trip);
  set_samples(0, kEnd - 8, kEnd, -2, true);
  set_samples(1, kEnd - 8, kEnd, 0, false);
  EXPECT_FALSE(evaluate_reports().is_trip);
}

TEST_F(DeadStationRule, SampleWithOneCoreIsRefusedAsBadQuality) {
  add_fault();
  for (DeadStationSample& sample : reports[1].samples) {
    sample.flags &= ~DeadStationSample::kIsUsableBit;
  }
  EXPECT_FALSE(evaluate_reports().is_trip);
  EXPECT_EQ(evaluate_reports().reason, RefusalReason::bad_quality);
}

TEST_F(DeadStationRule, StoreAcceptsOnlyMatchingRecentReportsOfFarEnds) {
  DeadStationStore store(zone);
  for (const NodeId far_end : {NodeId{1}, NodeId{2}}) {
    DeadStationReport foreign_report = reports[0];
    foreign_report.far_end = far_end;
    EXPECT_FALSE(store.add_report(foreign_report, kReportTick));
  }
  EXPECT_FALSE(store.add_report(reports[0], kReportTick + 1s));
  DeadStationReport other_delay = reports[0];
  other_delay.config_hash = ConfigHash{1};
  EXPECT_FALSE(store.add_report(other_delay, kReportTick));
  EXPECT_TRUE(store.add_report(reports[0], kReportTick));
  EXPECT_FALSE(store.add_report(reports[0], kReportTick));
  EXPECT_FALSE(store.is_complete(kReportTick));
  EXPECT_TRUE(store.add_report(reports[1], kReportTick));
  EXPECT_TRUE(store.is_complete(kReportTick));
}

}  // namespace
}  // namespace wabp
