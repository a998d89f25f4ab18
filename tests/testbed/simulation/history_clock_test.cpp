#include <fmt/core.h>

#include "operations/history/area_coverage.hpp"
#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// Checks what the masters' logs say of times at which clocks were wrong.
class HistoryClock : public testing::Test {
 protected:
  /// `events` are inline tables, each followed by a comma.
  void simulate_events(int duration_ms, const std::string& events, int substation_count = 6) {
    const Scenario scenario = parse_scenario(
        fmt::format("seed = 1\nduration_ms = {}\ngrid.substations = {}\nnetwork.delay_ms = [2, 4]\nevent = [{}]",
                    duration_ms, substation_count, events),
        "clock.toml");
    record_ = simulate_scenario(scenario, make_plan(scenario)).record;
  }

  static std::string format_area_step(int at_ms, int offset_ms, int duration_ms) {
    std::string events;
    for (const char* target : {"masters", "substations"}) {
      events += fmt::format("{{at_ms = {}, action = 'clock_step', target = '{}', offset_ms = {}, duration_ms = {}}},",
                            at_ms, target, offset_ms, duration_ms);
    }
    return events;
  }

  static std::string format_outage(std::string_view target, int from_ms, int until_ms) {
    return fmt::format(
        "{{at_ms = {1}, action = 'kill', target = '{0}'}}, {{at_ms = {2}, action = 'restart', target = '{0}'}},",
        target, from_ms, until_ms);
  }

  /// With the scope "host", the nodes reboot.
  static std::string format_outage(std::string_view target, int from_ms, int until_ms, std::string_view scope) {
    return fmt::format(
        "{{at_ms = {1}, action = 'kill', target = '{0}', scope = '{3}'}},"
        "{{at_ms = {2}, action = 'restart', target = '{0}'}},",
        target, from_ms, until_ms, scope);
  }

  static std::string format_area_outage(int from_ms, int until_ms, std::string_view scope) {
    return format_outage("substations", from_ms, until_ms, scope) + format_outage("masters", from_ms, until_ms, scope);
  }

  std::vector<std::string> list_violations() const { return format_violations(check_run(record_)); }

  Tick get_tick(Duration scenario_time) const { return to_tick(record_.description->started_at + scenario_time); }

  template <class Entry>
  std::vector<Entry> read_entries() const {
    std::vector<Entry> entries;
    record_.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* match = std::get_if<Entry>(&entry)) {
        entries.push_back(*match);
      }
    });
    return entries;
  }

  /// Returns for how many milliseconds between two scenario times `member` has a gap, by default the first substation.
  std::int64_t measure_gaps(Duration from, Duration until, NodeId member = NodeId{0}) const {
    AreaCoverage coverage;
    coverage.add_entries(read_entries<CoverageEntry>(), record_.final_logs.back().node, Tick{});
    Duration total{};
    for (const CoverageGap& gap : coverage.find_gaps({member}, {get_tick(from), get_tick(until)})) {
      total += gap.ticks.until - gap.ticks.from;
    }
    return total / 1ms;
  }

  std::vector<Tick> list_substation_refusal_starts() const {
    std::vector<Tick> starts;
    for (const RefusalEntry& entry : read_entries<RefusalEntry>()) {
      if (!is_master(record_.description->topology.areas.front(), entry.reporter)) {
        starts.push_back(entry.refusal.window.start);
      }
    }
    return starts;
  }

  /// The clock of one end is wrong from 1 s until 4 s, and the fault begins at 2.5 s.
  void simulate_fault_under_step(int offset_ms, const std::string& further_events = "") {
    simulate_events(
        7000,
        fmt::format(
            "{{at_ms = 1000, action = 'clock_step', target = 'terminal:first', offset_ms = {}, duration_ms = 3000}},"
            "{{at_ms = 2500, action = 'fault', name = 'first', type = 'ag', local_clear_ms = 100}},{}",
            offset_ms, further_events));
    ASSERT_THAT(list_substation_refusal_starts(), testing::Not(testing::IsEmpty()));
  }

  std::vector<Violation> find_violations() const { return check_run(record_).violations; }

  void expect_true_refusal_times() const {
    EXPECT_THAT(list_substation_refusal_starts(),
                testing::Each(testing::AllOf(testing::Ge(get_tick(2499ms)), testing::Lt(get_tick(3500ms)))));
  }

 private:
  RunRecord record_;
};

TEST_F(HistoryClock, AreaWhoseClocksRepeatAnOutageKeepsItsGap) {
  simulate_events(11000, format_outage("substations", 2000, 3000) + format_area_step(4500, -4000, 4000));
  EXPECT_EQ(measure_gaps(2s, 3s), 1000);
  EXPECT_EQ(measure_gaps(0s, 1900ms), 0);
  EXPECT_EQ(measure_gaps(8600ms, 10s), 0);
}

TEST_F(HistoryClock, AreaWhoseClocksWereAheadHidesNoLaterOutage) {
  simulate_events(11000, format_area_step(500, 5000, 3000) + format_outage("substations", 6500, 7500));
  EXPECT_EQ(measure_gaps(6500ms, 7500ms), 1000);
  EXPECT_EQ(measure_gaps(3600ms, 5400ms), 0);
  EXPECT_EQ(measure_gaps(8600ms, 10s), 0);
}

TEST_F(HistoryClock, AreaThatRestartsWithItsClocksBehindKeepsAnEarlierGap) {
  simulate_events(11000, format_outage("substations", 2000, 3000) + format_area_step(4500, -4000, 4000) +
                             format_outage("substations", 4400, 4600) + format_outage("masters", 4400, 4600));
  EXPECT_EQ(measure_gaps(2s, 3s), 1000);
  EXPECT_EQ(measure_gaps(0s, 1900ms), 0);
  EXPECT_EQ(measure_gaps(8600ms, 10s), 0);
}

TEST_F(HistoryClock, AreaWhoseClocksResumeInsideAnOutageKeepsItsGap) {
  simulate_events(9000, format_area_step(4500, -2000, 2500) + format_outage("substations", 2000, 4600) +
                            format_outage("masters", 2000, 4600));
  EXPECT_EQ(measure_gaps(3s, 4s), 1000);
  EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
  EXPECT_EQ(measure_gaps(0s, 1s), 0);
  EXPECT_EQ(measure_gaps(7100ms, 8s), 0);
}

TEST_F(HistoryClock, UncorrectedClocksThatResumeInsideAnOutageKeepItsGap) {
  simulate_events(9000, format_area_step(4500, -2000, 9000) + format_area_outage(2000, 4600, "process"));
  EXPECT_EQ(measure_gaps(2s, 2500ms), 500);
  EXPECT_EQ(measure_gaps(3s, 4s), 1000);
  EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
  EXPECT_EQ(measure_gaps(2s, 4600ms, kMasterServiceId), 2600);
  EXPECT_EQ(measure_gaps(0s, 900ms), 0);
  EXPECT_EQ(measure_gaps(4750ms, 5500ms), 0);
}

TEST_F(HistoryClock, UncorrectedClocksThatResumeBeforeAnOutageKeepTheGapOfALaterSubstation) {
  simulate_events(10000, format_area_step(3500, -3000, 9000) + format_outage("masters", 3000, 3600, "process") +
                             format_outage("substations", 3000, 4600, "process"));
  EXPECT_EQ(measure_gaps(3s, 4600ms), 1600);
  EXPECT_EQ(measure_gaps(4750ms, 5500ms), 0);
}

// A simulated host that boots with a wrong clock is not synchronized until the correction.
TEST_F(HistoryClock, RebootWithUncorrectedClocksKeepsTheGapWhereverTheyResume) {
  for (const int offset_ms : {-2500, -5000}) {
    SCOPED_TRACE(offset_ms);
    simulate_events(6000 - offset_ms,
                    format_area_step(3500, offset_ms, 20'000) + format_area_outage(3000, 3600, "host"));
    EXPECT_EQ(measure_gaps(3s, 3600ms), 600);
    EXPECT_EQ(measure_gaps(3s, 3600ms, kMasterServiceId), 600);
    EXPECT_EQ(measure_gaps(0s, 1700ms), 0);
  }
}

TEST_F(HistoryClock, CorrectionAfterARebootKeepsTheGap) {
  simulate_events(10000, format_area_step(4500, -2000, 2500) + format_area_outage(2000, 4600, "host"));
  EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
  EXPECT_EQ(measure_gaps(2s, 4600ms, kMasterServiceId), 2600);
  EXPECT_EQ(measure_gaps(7100ms, 8500ms), 0);
}

// With the step at 2,601 ms, the kernels report that the wrong clocks are synchronized.
TEST_F(HistoryClock, SlewedCorrectionAfterARebootKeepsTheGap) {
  for (const int step_at_ms : {2500, 2601}) {
    SCOPED_TRACE(step_at_ms);
    std::string events = format_area_step(step_at_ms, -400, 20'000) + format_area_outage(2000, 2600, "host");
    for (const char* target : {"masters", "substations"}) {
      events += fmt::format(
          "{{at_ms = 3500, action = 'clock_drift', target = '{}', drift_ppm = 80000, duration_ms = 5000}},", target);
    }
    simulate_events(11000, events);
    EXPECT_EQ(measure_gaps(2s, 2600ms), 600);
    EXPECT_EQ(measure_gaps(8600ms, 9500ms), 0);
  }
}

// The step follows the boot at once, so the kernels report that the wrong clocks are synchronized.
TEST_F(HistoryClock, RebootUnderAWrongTimeSourceIsAGapWhereverTheClocksResume) {
  for (const int offset_ms : {-2500, -5000}) {
    SCOPED_TRACE(offset_ms);
    simulate_events(6000 - offset_ms,
                    format_area_step(3601, offset_ms, 20'000) + format_area_outage(3000, 3600, "host"));
    // The last coverage entries precede the crash by up to 1.3 s.
    EXPECT_GT(measure_gaps(1700ms, 3s), 0);
    EXPECT_GT(measure_gaps(1700ms, 3s, kMasterServiceId), 0);
    EXPECT_THAT(measure_gaps(3s, 3600ms),
                has_known_bug("a time source that is behind from a reboot of the whole area on shortens its gap", 600,
                              testing::Lt(600)));
    EXPECT_THAT(list_violations(), testing::IsEmpty());
  }
}

// The substations' coverage resumes before the end of the masters' last entries, and the masters' service after it.
TEST_F(HistoryClock, SubstationsThatRebootBeforeTheirMastersUnderAWrongTimeSourceKeepAGap) {
  simulate_events(9000, format_area_step(3500, -2800, 9000) + format_outage("substations", 3000, 3600, "host") +
                            format_outage("masters", 3000, 3100, "host") +
                            format_outage("masters", 3101, 6000, "process"));
  EXPECT_EQ(measure_gaps(0s, 1700ms), 0);
  EXPECT_GT(measure_gaps(1700ms, 3s), 0);
}

TEST_F(HistoryClock, CorrectionWhileNoNodeRunsKeepsTheGap) {
  for (const auto& [first_scope, second_scope] :
       {std::pair("process", "host"), {"host", "process"}, {"host", "host"}}) {
    SCOPED_TRACE(fmt::format("{}, {}", first_scope, second_scope));
    simulate_events(12500, format_area_step(4500, -2000, 4500) + format_area_outage(2000, 4600, first_scope) +
                               format_area_outage(8900, 9100, second_scope));
    EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
    EXPECT_EQ(measure_gaps(8900ms, 9100ms), 200);
    EXPECT_EQ(measure_gaps(0s, 900ms), 0);
    EXPECT_EQ(measure_gaps(9250ms, 11s), 0);
  }
}

TEST_F(HistoryClock, WrongTimeSourceThatIsCorrectedWhileNoNodeRunsKeepsTheGap) {
  simulate_events(12500, format_area_step(4601, -2000, 4400) + format_area_outage(2000, 4600, "host") +
                             format_area_outage(8900, 9100, "process"));
  EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
  EXPECT_EQ(measure_gaps(9250ms, 11s), 0);
}

TEST_F(HistoryClock, RestartsOfAnAreaWithRightClocksLengthenNoGap) {
  for (const char* scope : {"process", "host"}) {
    SCOPED_TRACE(scope);
    simulate_events(9000, format_area_outage(1500, 2000, scope) + format_area_outage(5000, 6000, scope));
    EXPECT_EQ(measure_gaps(2150ms, 3700ms), 0);
    EXPECT_EQ(measure_gaps(6150ms, 7500ms), 0);
  }
}

TEST_F(HistoryClock, RebootsOfBothMastersBesideRunningSubstationsLengthenNoGap) {
  simulate_events(10000, format_outage("masters", 1500, 2000, "host") + format_outage("s0000", 2500, 2600) +
                             format_outage("masters", 6000, 7000, "host"));
  EXPECT_EQ(measure_gaps(2750ms, 8500ms), 0);
}

TEST_F(HistoryClock, MasterThatRebootsUnsynchronizedBesideItsPeerMakesNoGap) {
  simulate_events(
      7000,
      format_outage("area0-standby", 1500, 2000, "host") +
          "{at_ms = 1600, action = 'clock_step', target = 'area0-standby', offset_ms = -500, duration_ms = 1500},");
  EXPECT_EQ(measure_gaps(0s, 5500ms), 0);
}

TEST_F(HistoryClock, UndoneForwardStepBetweenTwoProcessesLengthensNoEarlierGap) {
  simulate_events(11000, format_area_outage(1000, 1500, "process") + format_area_step(4600, 60'000, 2500) +
                             format_area_outage(4500, 4700, "process"));
  EXPECT_EQ(measure_gaps(1700ms, 3200ms), 0);
}

TEST_F(HistoryClock, BackwardStepThatThePeerRanThroughMakesNoGapOfAMastersDowntime) {
  simulate_events(10000, format_outage("area0-standby", 1500, 6500, "process") + format_area_step(4500, -500, 9000));
  EXPECT_EQ(measure_gaps(0s, 4s), 0);
  EXPECT_EQ(measure_gaps(5500ms, 8s), 0);
}

TEST_F(HistoryClock, MastersThatRestartBeforeTheCorrectionKeepTheGap) {
  simulate_events(11000, format_area_step(4500, -2000, 4500) + format_outage("substations", 2000, 4600) +
                             format_outage("masters", 2000, 4600) + format_outage("masters", 8000, 8100));
  EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
  EXPECT_EQ(measure_gaps(0s, 1s), 0);
}

TEST_F(HistoryClock, CorrectionThatNoMasterSeesKeepsTheGap) {
  simulate_events(12500, format_area_step(4500, -2000, 4500) + format_outage("substations", 2000, 4600) +
                             format_outage("masters", 2000, 4600) + format_outage("masters", 8900, 9100));
  EXPECT_EQ(measure_gaps(2s, 4600ms), 2600);
  EXPECT_EQ(measure_gaps(0s, 1s), 0);
}

TEST_F(HistoryClock, UndoneForwardStepLengthensNoEarlierGap) {
  simulate_events(9000, format_outage("substations", 1000, 1500) + format_outage("masters", 1000, 1500) +
                            format_area_step(4500, 60'000, 2500));
  EXPECT_EQ(measure_gaps(1s, 1500ms), 500);
  EXPECT_EQ(measure_gaps(1700ms, 4s), 0);
}

TEST_F(HistoryClock, MasterThatStartsBehindDatesItsServiceAfterTheCorrection) {
  simulate_events(
      5000, format_outage("masters", 1000, 2000) +
                "{at_ms = 1500, action = 'clock_step', target = 'masters', offset_ms = -3600000, duration_ms = 1000},");
  Tick latest_start;
  for (const CoverageEntry& entry : read_entries<CoverageEntry>()) {
    if (entry.substations.front().substation == kMasterServiceId) {
      latest_start = std::max(latest_start, entry.substations.front().from);
    }
  }
  EXPECT_LE(std::chrono::abs(latest_start - get_tick(2s)), 5ms);
}

TEST_F(HistoryClock, SubstationDatesARefusalWithoutItsDistrustedStep) {
  for (const int offset_ms : {3'600'000, -3'600'000}) {
    simulate_fault_under_step(offset_ms);
    expect_true_refusal_times();
  }
}

TEST_F(HistoryClock, SubstationThatStartsWithAWrongClockDatesARefusalCorrectly) {
  simulate_fault_under_step(3'600'000, format_outage("terminal:first", 900, 1100));
  expect_true_refusal_times();
}

TEST_F(HistoryClock, HolderCoversABriefLossOfFramesWhileItsStandbyRestarts) {
  const std::string events =
      "{at_ms = 1000, action = 'fault', type = 'abc', repeat = 2, every_ms = 650},"
      "{at_ms = 1450, action = 'cut', target = 's0000', peer = 'holder', one_way = true, duration_ms = 75},";
  simulate_events(5000, events, 8);
  EXPECT_EQ(measure_gaps(0s, 4s), 0);
  simulate_events(5000,
                  events + format_outage("area0-standby", 1010, 1120) + format_outage("area0-standby", 1660, 1770), 8);
  EXPECT_EQ(measure_gaps(0s, 1400ms), 0);
  EXPECT_EQ(measure_gaps(1600ms, 4s), 0);
  EXPECT_EQ(measure_gaps(1400ms, 1600ms), 0);
}

// Only the standby receives the pickup. It confirms it, and crashes before it has logged its coverage.
TEST_F(HistoryClock, PickupThatOnlyACrashedStandbyReceivedIsNoGap) {
  simulate_events(
      5000,
      "{at_ms = 1000, action = 'fault', type = 'abc'},"
      "{at_ms = 980, action = 'cut', target = 's0000', peer = 'holder', one_way = true, duration_ms = 150}," +
          format_outage("area0-standby", 1300, 1400),
      8);
  EXPECT_EQ(measure_gaps(0s, 4s), 0);
}

// The standby refuses a zone of s0000, which therefore leaves its next pickup to the standby. The holder loses it.
TEST_F(HistoryClock, PickupThatASubstationLeftToACrashingStandbyIsNoGap) {
  simulate_events(
      5000,
      "{at_ms = 1000, action = 'fault', type = 'abc', name = 'f', reclose_after_ms = 200},"
      "{at_ms = 1800, action = 'fault', type = 'abc', relative_to = 'f', relation = 'adjacent'},"
      "{at_ms = 980, action = 'cut', target = 'terminal:f', peer = 'area0-standby', one_way = true, duration_ms = 150},"
      "{at_ms = 1780, action = 'cut', target = 's0000', peer = 'holder', one_way = true, duration_ms = 150}," +
          format_outage("area0-standby", 2350, 3000),
      8);
  EXPECT_EQ(measure_gaps(0s, 4s), 0);
}

// A master covers late frames only from their arrival, so it must not confirm the pickups before that.
TEST_F(HistoryClock, PickupWhoseFramesArriveLateAfterALossIsNoGap) {
  simulate_events(
      5000,
      "{at_ms = 1000, action = 'fault', type = 'abc'},"
      "{at_ms = 860, action = 'cut', target = 's0000', one_way = true, duration_ms = 100},"
      "{at_ms = 900, action = 'impair', target = 's0000', one_way = true, extra_delay_ms = 90, duration_ms = 600},",
      8);
  EXPECT_EQ(measure_gaps(0s, 4s), 0);
}

TEST_F(HistoryClock, SubstationThatRestartsWithItsClockBehindKeepsItsGap) {
  for (const int offset_ms : {0, -300, -600, -900}) {
    SCOPED_TRACE(offset_ms);
    const std::string step = fmt::format(
        "{{at_ms = 2100, action = 'clock_step', target = 's0000', offset_ms = {}, duration_ms = 3000}},", offset_ms);
    simulate_events(7500, format_outage("s0000", 2000, 2600) + (offset_ms != 0 ? step : ""));
    EXPECT_EQ(measure_gaps(0s, 1900ms), 0);
    EXPECT_EQ(measure_gaps(2s, 2600ms), 600);
    EXPECT_EQ(measure_gaps(2750ms, 4s), 0);
  }
}

TEST_F(HistoryClock, SubstationWhoseStartErrorIsSlewedAwayKeepsItsGap) {
  simulate_events(
      11000, format_outage("s0000", 1000, 1600) +
                 "{at_ms = 1100, action = 'clock_step', target = 's0000', offset_ms = -400},"
                 "{at_ms = 2000, action = 'clock_drift', target = 's0000', drift_ppm = 80000, duration_ms = 5000},");
  EXPECT_EQ(measure_gaps(1s, 1600ms), 600);
  EXPECT_EQ(measure_gaps(1750ms, 10s), 0);
}

TEST_F(HistoryClock, TimeThatASubstationSkipsOrPausesWithItsClockBehindIsAGap) {
  simulate_events(6000,
                  "{at_ms = 500, action = 'clock_step', target = 's0000', offset_ms = -800},"
                  "{at_ms = 3000, action = 'pause', target = 's0000', duration_ms = 500},");
  EXPECT_EQ(measure_gaps(520ms, 1280ms), 760);
  EXPECT_EQ(measure_gaps(1400ms, 2100ms), 0);
  EXPECT_EQ(measure_gaps(3s, 3400ms), 400);
  EXPECT_EQ(measure_gaps(3600ms, 4500ms), 0);
}

TEST_F(HistoryClock, PickupUnderAClockThatWasAheadSuppressesNoLaterRefusal) {
  for (const int fault_ms : {3300, 4310}) {
    simulate_events(
        7000,
        format_outage("masters", 2800, 5000) +
            fmt::format("{{at_ms = 1000, action = 'clock_step', target = 'terminal:first', offset_ms = 3000, "
                        "duration_ms = 900}},"
                        "{{at_ms = 1300, action = 'fault', name = 'first', element = 'bus', local_clear_ms = 80}},"
                        "{{at_ms = {}, action = 'fault', relative_to = 'first', local_clear_ms = 40}},",
                        fault_ms));
    EXPECT_THAT(find_violations(), testing::IsEmpty()) << fault_ms;
  }
}

// The step takes the masters further from their peers, so they distrust their clocks for a minute.
TEST_F(HistoryClock, MastersCoverRestartedSubstationsAfterASmallDistrustedStep) {
  simulate_events(6000, "{at_ms = 500, action = 'clock_step', target = 'masters', offset_ms = 0.4}," +
                            format_outage("substations", 1000, 2000));
  EXPECT_EQ(measure_gaps(1s, 2s), 1000);
  EXPECT_EQ(measure_gaps(2100ms, 5s), 0);
}

}  // namespace
}  // namespace wabp
