#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class CoverageCheck : public ScriptedRun {
 protected:
  CoverageCheck() {
    add_leader_term();
    record.grid.disturbances.emplace();
  }

  /// Makes the log of `reporter` cover the run, except that `substations` have a gap from `from` until `until`.
  void add_gap(NodeId reporter, std::initializer_list<NodeId> substations, Tick from, Tick until, AreaId area = {}) {
    for (const NodeId substation : {kWest, kMiddle, kEast}) {
      const bool has_gap = std::ranges::count(substations, substation) > 0;
      for (const TickInterval& ticks : {TickInterval{kStart, has_gap ? from : until}, {until, to_tick(kEnd)}}) {
        logs[reporter].entries.emplace_back(CoverageEntry{reporter, area, ticks.until, {{substation, ticks.from}}});
      }
    }
  }

  void add_outage(const std::vector<NodeId>& nodes, Timestamp from, Timestamp until) {
    add_event(InjectedAction::kill, kWest, from).targets = nodes;
    add_event(InjectedAction::restart, kWest, until).targets = nodes;
  }
};

TEST_F(CoverageCheck, GapAccountsForAFaultOnlyIfEveryReporterFailed) {
  add_gap(kPrimary, {kWest}, kInception, kInception + 1s);
  for (const NodeId running_node : {kPrimary, kStandby, kMiddle}) {
    std::vector<NodeId> killed_nodes{kPrimary, kStandby, kWest, kMiddle};
    std::erase(killed_nodes, running_node);
    add_outage(killed_nodes, kInception, kInception + 1s);
    expect_violation(Promise::p4, "neither decided nor refused");
    record.events.clear();
  }
  add_outage({kPrimary, kStandby, kWest, kMiddle}, kInception, kInception + 1s);
  EXPECT_EQ(expect_no_violation({}).faults[0].outcome, FaultOutcome::refused);
}

TEST_F(CoverageCheck, GapAccountsForAFaultDuringALongPauseOfItsSubstation) {
  add_gap(kPrimary, {kWest}, kInception - 10ms, kInception + 55ms);
  add_event(InjectedAction::pause, kWest, kInception - 10ms).until = kInception + 54ms;
  expect_violation(Promise::p4, "neither decided nor refused");
  record.events[0].until = kInception + 55ms;
  expect_no_violation();
}

TEST_F(CoverageCheck, WrongClockLetsAGapAccountForAFaultOnlyIfNoNeighborIsHeard) {
  add_gap(kPrimary, {kWest}, kInception - 10ms, kInception + 1s);
  InjectedEvent& step = add_event(InjectedAction::clock_step, kWest, kInception - 10ms);
  step.clock_offset = 700ms;
  step.targets = {kWest, kMiddle};
  expect_violation(Promise::p4, "neither decided nor refused");
  step.targets.push_back(kEast);
  expect_no_violation();
}

TEST_F(CoverageCheck, LaterCrashOfAllSubstationsExcusesOnlyAMasterThatWasCutOff) {
  add_gap(kPrimary, {kWest}, kInception, kInception + 1s);
  add_outage({kPrimary, kWest, kMiddle, kEast}, kInception + 80ms, kInception + 1s);
  expect_violation(Promise::p4, "neither decided nor refused");
  send_message(kWest, kStandby, MasterHeartbeat{}, kInception, {.is_cut = true});
  expect_no_violation({});
}

TEST_F(CoverageCheck, MasterCountsAsFailedOnlyIfEveryObserverWasCutOffThroughoutTheFault) {
  add_gap(kPrimary, {kWest}, kInception, kInception + 2s);
  add_outage({kPrimary, kWest, kMiddle}, kInception + 1s, kInception + 2s);
  for (const NodeId substation : {kWest, kMiddle, kEast}) {
    expect_violation(Promise::p4, "neither decided nor refused");
    send_message(substation, kStandby, MasterHeartbeat{}, kInception, {.is_cut = true});
  }
  expect_no_violation({});
  send_message(kEast, kStandby, MasterHeartbeat{}, kInception + 30ms, {});
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(CoverageCheck, CutMastersDoNotExcuseSubstationsThatRestartedBeforeTheFault) {
  add_gap(kPrimary, {kWest}, kInception, kInception + 2s);
  add_outage({kWest, kMiddle}, kInception - 1s, kInception - 900ms);
  for (const NodeId master : {kPrimary, kStandby}) {
    for (const NodeId substation : {kWest, kMiddle, kEast}) {
      send_message(substation, master, MasterHeartbeat{}, kInception, {.is_cut = true});
    }
  }
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(CoverageCheck, RunningNeighborObservesAFaultUnlessItsBreakerIsOpenThroughout) {
  add_gap(kPrimary, {kWest, kMiddle}, kInception - 10ms, kInception + 1s);
  add_outage({kWest, kMiddle}, kInception - 10ms, kInception + 1s);
  expect_violation(Promise::p4, "neither decided nor refused");
  const TerminalId breaker = topology.zones[to_underlying(kEastLine)].terminals.back().terminal;
  record.grid.disturbances->push_back({kStart, kStart, breaker});
  expect_no_violation();
  record.grid.disturbances->push_back({kInception + 300ms, kInception + 300ms, breaker});
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(CoverageCheck, RunningEndOwesAReportUnlessItsBreakerIsOpenThroughout) {
  add_gap(kPrimary, {kWest}, kInception, kInception + 1s);
  add_outage({kPrimary, kStandby, kWest}, kInception, kInception + 1s);
  const TerminalId breaker = topology.zones[to_underlying(kWindow.zone)].terminals.back().terminal;
  record.grid.disturbances->push_back({kStart, kStart, breaker});
  expect_no_violation({});
  record.grid.disturbances->push_back({kInception + 20ms, kInception + 20ms, breaker});
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(CoverageCheck, LostFaultMustLieInAGapOfItsZone) {
  add_outage({kPrimary, kStandby, kWest, kMiddle, kEast}, kInception, kInception + 1s);
  add_gap(kPrimary, {kEast}, kInception, kInception + 1s);
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(CoverageCheck, RunWithoutCoverageEntriesIsAViolation) {
  record.grid.faults.clear();
  expect_violation(Promise::p4, "although a node could cover");
  add_gap(kPrimary, {}, kStart, kStart);
  expect_no_violation();
}

TEST_F(CoverageCheck, FaultThatNoSubstationMeasuredMustLieInAGap) {
  add_event(InjectedAction::kill, kWest, kInception - 10ms).targets = {kWest, kMiddle, kEast};
  add_gap(kPrimary, {}, kStart, kStart);
  expect_violation(Promise::p4, "neither decided nor refused");
  logs[kPrimary] = {};
  add_gap(kPrimary, {kWest, kMiddle, kEast}, kInception - 10ms, to_tick(kEnd));
  expect_no_violation({});
}

TEST_F(CoverageCheck, GapMustNotBeWiderThanTheOutageOfItsSubstation) {
  record.grid.faults.clear();
  add_outage({kWest}, kStart + 3s, kStart + 4s);
  add_gap(kPrimary, {kWest}, kStart + 2950ms, kStart + 4050ms);
  expect_no_violation();
  for (const TickInterval& gap : {TickInterval{kStart + 2800ms, kStart + 4s}, {kStart + 3s, kStart + 4200ms}}) {
    logs[kPrimary] = {};
    add_gap(kPrimary, {kWest}, gap.from, gap.until);
    expect_violation(Promise::p4, "although a node could cover");
  }
}

// The masters crash 3.2 s after the gap begins. They must log after 3.07 s in the faulted area, and 3.36 s in the
// other.
TEST_F(CoverageCheck, OnlyAFaultAtItsOwnSubstationsShortensAMastersLoggingDelay) {
  AreaConfig quiet_area = topology.areas[0];
  quiet_area.id = AreaId{1};
  quiet_area.substations = {kEast};
  std::vector<AreaConfig>& areas = record.description->topology.areas;
  areas.push_back(quiet_area);
  add_refusal(kPrimary, {kWindow});
  add_outage({kEast}, kStart + 6500ms, kStart + 6600ms);
  add_outage({kPrimary, kStandby}, kStart + 9200ms, kStart + 9300ms);
  add_gap(kStandby, {}, kStart, kStart);
  add_gap(kPrimary, {kEast}, kStart + 6s, kStart + 6600ms, quiet_area.id);
  expect_no_violation({});
  areas.back().tie_substations = {kMiddle};
  expect_violation(Promise::p4, "area 1 has a gap for east");
  areas.back().tie_substations.clear();
  logs[kStandby] = {};
  add_gap(kPrimary, {kEast}, kStart + 6s, kStart + 6600ms);
  expect_violation(Promise::p4, "area 0 has a gap for east");
}

TEST_F(CoverageCheck, GapOfAMasterWithoutFramesNeedsItsPeersReportAndCrash) {
  record.grid.faults.clear();
  const Tick from = kStart + 3s;
  const auto has_gap_violation = [&](bool lacks_frames, Duration report_age, Duration crash_delay) {
    const auto saved = std::tuple(record.events, logs);
    add_gap(kPrimary, {kWest}, from, from + 100ms);
    add_refusal(kPrimary, {{kWindow.zone, 1, from}, RefusalReason::missing_frames, {lacks_frames ? kWest : kMiddle}},
                from + 90ms);
    add_refusal(kStandby, {{kWindow.zone, 1, to_tick(from - report_age)}, RefusalReason::bad_quality},
                from - report_age + 500ms);
    add_outage({kStandby}, from + crash_delay, from + 2s);
    const bool has_violation = std::ranges::any_of(check_record().violations, [](const Violation& violation) {
      return violation.detail.find("although a node could cover") != std::string::npos;
    });
    std::tie(record.events, logs) = saved;
    return has_violation;
  };
  EXPECT_FALSE(has_gap_violation(true, 500ms, 300ms));
  EXPECT_TRUE(has_gap_violation(false, 500ms, 300ms));
  EXPECT_TRUE(has_gap_violation(true, 1500ms, 300ms));
  EXPECT_TRUE(has_gap_violation(true, 500ms, 600ms));
}

TEST_F(CoverageCheck, StallOfTheGridSimulatorExplainsOnlyItsOwnGap) {
  record.grid.faults.clear();
  add_event(InjectedAction::feed_stall, kWest, kStart + 2s).until = kStart + 2800ms;
  add_gap(kPrimary, {kWest}, kStart + 2s, kStart + 2800ms);
  expect_no_violation();
  logs[kPrimary] = {};
  add_gap(kPrimary, {kWest}, kStart + 2s, kStart + 3s);
  expect_violation(Promise::p4, "although a node could cover");
}

TEST_F(CoverageCheck, PickupOfAnUnsharedZoneExplainsOnlyItsOwnGapDuringAGridChange) {
  record.grid.faults.clear();
  add_refusal(kWest, {kWindow, RefusalReason::config_mismatch});
  const auto has_needless_gap = [&](Duration from, Duration until) {
    logs[kPrimary] = {};
    add_gap(kPrimary, {kWest}, to_tick(kInception + from), to_tick(kInception + until));
    return std::ranges::any_of(check_record().violations, [](const Violation& violation) {
      return violation.detail.find("although a node could cover") != std::string::npos;
    });
  };
  EXPECT_TRUE(has_needless_gap(-30ms, 90ms));
  record.removed_terminals.push_back({TerminalId{2}, kStart, kEnd});
  EXPECT_TRUE(has_needless_gap(-30ms, 90ms));
  record.removed_terminals.push_back({TerminalId{0}, kStart, kEnd});
  EXPECT_FALSE(has_needless_gap(-30ms, 90ms));
  EXPECT_TRUE(has_needless_gap(-150ms, 90ms));
  EXPECT_TRUE(has_needless_gap(-30ms, 400ms));
  add_outage({kWest}, kInception + 400ms, kInception + 400ms);
  EXPECT_FALSE(has_needless_gap(-30ms, 400ms));
  EXPECT_TRUE(has_needless_gap(-30ms, 600ms));
}

TEST_F(CoverageCheck, RunningSubstationMustCoverAnOutageOfBothMasters) {
  record.grid.faults.clear();
  add_outage({kPrimary, kStandby}, kStart + 3s, kStart + 4s);
  add_gap(kPrimary, {kWest}, kStart + 2s, kStart + 3s);
  expect_no_violation();
  logs[kPrimary] = {};
  add_gap(kPrimary, {kWest}, kStart + 2s, kStart + 4s);
  expect_violation(Promise::p4, "although a node could cover");
}

TEST_F(CoverageCheck, MastersMustNotClaimAFaultThatTheyLost) {
  add_refusal(kPrimary, {kWindow});
  restart_node(kPrimary, kInception + 1s).is_disk_replaced = true;
  add_event(InjectedAction::kill, kStandby, kStart);
  logs[kPrimary] = {};
  add_gap(kPrimary, {}, kStart, kStart);
  expect_violation(Promise::p4, "show no gap");
  logs[kPrimary] = {};
  add_gap(kPrimary, {kWest, kMiddle}, kInception, kInception + 1s);
  expect_no_violation({});
}

TEST_F(CoverageCheck, RefusalNeedsADisturbanceOrAFailedInstrument) {
  add_gap(kPrimary, {}, kStart, kStart);
  record.grid.faults.clear();
  restart_node(kWest, kInception);
  add_refusal(kPrimary, {kWindow});
  expect_violation(Promise::p4, "nothing disturbed the grid");
  record.grid.disturbances = {{kInception - 1s, kInception - 200ms}};
  expect_violation(Promise::p4, "nothing disturbed the grid");
  record.grid.disturbances = {{kInception - 1s, kInception}};
  expect_no_violation();
  record.grid.disturbances.emplace();
  record.grid.instrument_failures = {{TerminalId{0}, "ct_open", kInception}};
  expect_no_violation();
}

TEST_F(CoverageCheck, FullDisksDoNotExplainASubstationsRefusalOfAHealthyZone) {
  add_gap(kPrimary, {}, kStart, kStart);
  add_trip();
  InjectedEvent& full_disks = add_event(InjectedAction::disk_full, kPrimary, kStart);
  full_disks.targets.push_back(kStandby);
  full_disks.until = kEnd - 2s;
  add_refusal(kMiddle, {{kEastLine, 1, kInception}, RefusalReason::no_holder}, kInception + 2s);
  expect_violation(Promise::p4, "a healthy zone that both masters observed");
  add_event(InjectedAction::kill, kPrimary, kInception + 1s);
  expect_no_violation();
}

TEST_F(CoverageCheck, OnlyADisruptionOfItsPathBeforeASupersededRefusalExcusesIt) {
  add_gap(kPrimary, {}, kStart, kStart);
  add_trip();
  add_refusal(kMiddle, {{kEastLine, 1, kInception}, RefusalReason::no_holder}, kInception + 2s);
  record.traffic.paths.push_back({.source = kPrimary, .destination = kMiddle, .dropped_count = 1});
  for (const PathDisruption& other :
       {PathDisruption{kPrimary, kMiddle, kStart, kInception - 1ms},
        PathDisruption{kPrimary, kMiddle, kInception + 2001ms, kEnd}, PathDisruption{kPrimary, kEast, kStart, kEnd}}) {
    record.traffic.path_disruptions = {other};
    expect_violation(Promise::p4, "a healthy zone that both masters observed");
  }
  record.traffic.path_disruptions = {{kPrimary, kMiddle, kInception + 1s, kInception + 1s}};
  expect_no_violation();
  EXPECT_EQ(check_run(record, {}).excused_refusal_count, 1);
}

TEST_F(CoverageCheck, OnlyAFeedStallInItsWindowExplainsASubstationsRefusalOfAHealthyZone) {
  add_gap(kPrimary, {}, kStart, kStart);
  add_trip();
  add_refusal(kMiddle, {{kEastLine, 1, kInception}, RefusalReason::no_holder}, kInception + 2s);
  add_event(InjectedAction::feed_stall, kMiddle, kInception + 200ms).until = kInception + 1s;
  expect_violation(Promise::p4, "a healthy zone that both masters observed");
  add_event(InjectedAction::feed_stall, kMiddle, kInception + 50ms).until = kInception + 200ms;
  expect_no_violation();
}

TEST_F(CoverageCheck, GridChangeExplainsOnlyAMismatchOfTheChangedZone) {
  add_gap(kPrimary, {}, kStart, kStart);
  add_trip();
  record.grid.disturbances.emplace();
  add_refusal(kMiddle, {{kEastLine, 1, kInception}, RefusalReason::config_mismatch});
  record.removed_terminals = {{TerminalId{3}, kStart, kEnd}};
  expect_no_violation();
  for (const RemovedTerminal& other :
       {RemovedTerminal{TerminalId{3}, kStart, kStart + 1s}, RemovedTerminal{TerminalId{1}, kStart, kEnd}}) {
    record.removed_terminals = {other};
    expect_violation(Promise::p4, "a healthy zone that both masters observed");
  }
  record.removed_terminals = {{TerminalId{3}, kStart, kEnd}};
  add_refusal(kEast, {{kEastLine, 1, kInception}, RefusalReason::no_holder});
  expect_violation(Promise::p4, "a healthy zone that both masters observed");
}

}  // namespace
}  // namespace wabp
