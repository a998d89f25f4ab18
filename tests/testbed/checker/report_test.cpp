#include <nlohmann/json.hpp>

#include "support/browser.hpp"
#include "testbed/checker/report_json.hpp"
#include "testbed/checker/scripted_run.hpp"
#include "testbed/checker/zone_trace.hpp"

namespace wabp {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Reports : public ScriptedRun {
 protected:
  json read_report_json() {
    write_report_files(directory.get_path(), make_report_json(record, expect_no_violation()));
    return json::parse(directory.read_file("report.json"));
  }

  std::string render_report() const { return render_page("file://" + (directory.get_path() / "report.html").string()); }

  /// Compares the keys that `expected` has.
  static void expect_fields(const json& actual, std::string_view expected) {
    const json fields = json::parse(expected);
    for (const auto& field : fields.items()) {
      EXPECT_EQ(actual.at(field.key()), field.value()) << field.key();
    }
  }

  TemporaryDirectory directory;
};

TEST_F(Reports, ProbeIsAlsoWeightedByTheFaultsOfEachLine) {
  add_leader_term();
  add_trip();
  record.hosts[0].probe_pairs = {{kWestLine, 6, 5}, {kEastLine, 10, 0}, {kWestLine, 4, 0}};
  expect_fields(read_report_json()["summary"]["probe"],
                R"({"pair_count": 20, "late_count": 5, "on_time_share": 0.75, "faulted_lines_on_time_share": 0.5})");
}

TEST_F(Reports, FaultOnTime) {
  add_leader_term();
  add_trip();
  const json report = read_report_json();
  expect_fields(report, R"({"violations": [], "handovers": [], "process_count": 5, "peak_frames_per_second": 2})");
  expect_fields(report["faults"][0], R"({"event_index": 0, "area": 0, "element": "west-line", "at_ms": 2000,
      "outcome": "on_time", "latency_ms": 4.02, "first_evidence_latency_ms": 4.02, "inception_latency_ms": 11.02,
      "detection_time_ms": 3, "path_delay_ms": 4, "master_latency_us": 20, "epoch": 10, "saved": true})");
  EXPECT_THAT(format_summary(make_report_json(record, check_record())),
              testing::ContainsRegex("west-line +ag +on_time +4.02"));
}

TEST_F(Reports, RefusedLaterStageIsCountedWithItsReason) {
  add_leader_term();
  record.grid.faults[0].stuck_breaker = TerminalId{1};
  add_trip();
  add_event(InjectedAction::cut, kMiddle, kInception + 60ms);
  add_refusal(kPrimary, {kBreakerFailureTrip.decision.window, RefusalReason::bad_quality}, kInception + 230ms);
  const Report report = expect_no_violation({});
  write_report_files(directory.get_path(), make_report_json(record, report));
  const json result = json::parse(directory.read_file("report.json"));
  expect_fields(result["faults"][0]["later_stages"][0], R"({"outcome": "refused", "reason": "bad_quality"})");
  expect_fields(result["summary"]["later_stages"], R"({"on_time": 0, "refused": 1})");
  EXPECT_THAT(format_summary(make_report_json(record, report)), HasSubstr("stages: 1, on_time 0, late 0, refused 1"));
  EXPECT_THAT(render_report(),
              testing::AllOf(HasSubstr("0 / 1"), HasSubstr("refused (1)"), HasSubstr("(bad quality)")));
}

TEST_F(Reports, ClearanceByMainProtectionIsNoMissAndMustPrecedeTheTripDelay) {
  add_leader_term();
  record.description->topology.zones[0].settings.trip_delay = 100ms;
  record.grid.faults[0].periods[0].until = kInception + 70ms;
  add_refusal(kPrimary, {kWindow, RefusalReason::cleared_by_main}, kInception + 190ms);
  const json report = read_report_json();
  expect_fields(report["faults"][0], R"({"outcome": "cleared_by_main", "refusal_reason": null, "miss_cause": null})");
  expect_fields(report["summary"],
                R"({"cleared_by_main": 1, "refused": 0, "on_time_share": null, "latency_ms": null})");
  record.grid.faults[0].periods[0].until = kInception + 130ms;
  expect_violation(Promise::p4, "outlasted the trip delay");
}

TEST_F(Reports, RefusedWindowCoversAFaultUntilItsTripDelayHasPassedToo) {
  add_leader_term();
  record.description->topology.zones[0].settings.trip_delay = 100ms;
  add_event(InjectedAction::cut, kMiddle, kInception - 150ms);
  const auto entries = logs[kPrimary].entries;
  const auto add_earlier_refusal = [&](std::chrono::milliseconds lead, RefusalReason reason) {
    logs[kPrimary].entries = entries;
    add_refusal(kPrimary, {{kWestLine, 1, kWindow.start - lead}, reason}, kInception + 60ms);
  };
  add_earlier_refusal(150ms, RefusalReason::missing_frames);
  EXPECT_EQ(expect_no_violation({}).faults.at(0).outcome, FaultOutcome::refused);
  add_earlier_refusal(150ms, RefusalReason::cleared_by_main);
  expect_violation(Promise::p4, "neither decided nor refused");
  add_earlier_refusal(200ms, RefusalReason::missing_frames);
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(Reports, TripWithinTheTripDelayIsAViolation) {
  add_leader_term();
  add_trip();
  record.description->topology.zones[0].settings.trip_delay = 100ms;
  expect_violation(Promise::p6, "before its trip delay had run out");
}

TEST_F(Reports, ThePageListsOrders) {
  if (!is_browser_installed()) {
    GTEST_SKIP() << "chromium is not installed";
  }
  add_leader_term();
  const Report report = check_record();
  record.orders.push_back({.order = {.action = OrderAction::shadow_off}});
  write_report_files(directory.get_path(), make_report_json(record, report));
  EXPECT_THAT(render_report(), HasSubstr(">shadow off</td>"));
}

TEST_F(Reports, CrashMidDecisionHasThreeDistinctLatencyOrigins) {
  add_leader_term(kPrimaryEpoch, kStart - 1s, kEvidenceTime + 8ms);
  add_leader_term(kStandbyEpoch, kEvidenceTime + 8ms);
  add_trip({.targets = {}});
  add_event(InjectedAction::kill, kPrimary, kEvidenceTime);
  add_trip({.epoch = kStandbyEpoch, .evidence_tick = kEvidenceTick + 6ms, .command_delay = 10ms, .is_staged = true});
  const json report = read_report_json();
  expect_fields(report["faults"][0], R"({"outcome": "on_time", "latency_ms": 10.02, "first_evidence_latency_ms": 16.02,
      "inception_latency_ms": 23.02, "path_delay_ms": 10, "epoch": 13, "master": "standby", "staged": true})");
  ASSERT_EQ(report["handovers"].size(), 1);
  expect_fields(report["handovers"][0],
                R"({"area": 0, "at_ms": 2015, "epoch": 13, "gap_ms": 8, "cause": "holder_silent", "needless": false})");
}

TEST_F(Reports, LateFaultNamesTheBreakersThatAccepted) {
  add_leader_term();
  add_trip({.targets = {kWest}});
  add_trip({.targets = {kMiddle}, .command_delay = 20ms, .verdict = Verdict::past_deadline});
  expect_fields(read_report_json()["faults"][0],
                R"({"outcome": "late", "latency_ms": null, "path_delay_ms": 20, "tripped_breakers": ["t0"]})");
}

TEST_F(Reports, LateFaultHasThePathDelayOfTheMasterThatReachedTheBreaker) {
  add_leader_term();
  add_trip({.targets = {kWest}});
  add_event(InjectedAction::kill, kPrimary, kEvidenceTime + 30us);
  add_trip({.targets = {kMiddle},
            .epoch = kStandbyEpoch,
            .command_delay = 15ms,
            .is_staged = true,
            .verdict = Verdict::past_deadline});
  expect_fields(read_report_json()["faults"][0], R"({"outcome": "late", "path_delay_ms": 15})");
  EXPECT_THAT(format_zone_trace(record, "west"),
              HasSubstr("standby sends a staged decision to middle, delivered at 2022.020 ms"));
}

class MissedPathDelay : public Reports {
 protected:
  /// The primary's copy arrives first, after the primary has lost authority. The standby's is too slow.
  void SetUp() override {
    add_leader_term(kStandbyEpoch);
    for (const NodeId witness : topology.areas[0].witnesses) {
      for (const NodeId master : topology.areas[0].masters) {
        send_message(master, witness, Probe{}, kStart);
        send_message(witness, master, Probe{}, kStart);
      }
    }
    add_trip({.is_staged = true, .verdict = Verdict::past_deadline});
    add_trip({.epoch = kStandbyEpoch, .command_delay = 15ms, .is_staged = true, .verdict = Verdict::past_deadline});
  }
};

TEST_F(MissedPathDelay, ExcludesAMasterThatFailed) {
  add_event(InjectedAction::pause, kPrimary, kEvidenceTime).until = kEvidenceTime + 10ms;
  expect_fields(read_report_json()["faults"][0], R"({"outcome": "late", "path_delay_ms": 15})");
}

TEST_F(MissedPathDelay, IncludesAMasterThatLostAuthorityWithoutAFailure) {
  expect_fields(read_report_json()["faults"][0], R"({"outcome": "late", "path_delay_ms": 4})");
}

TEST_F(Reports, FaultOfDeadSubstationsIsRefusedThroughANeighbouringZone) {
  add_event(InjectedAction::kill, kWest, kStart).targets.push_back(kMiddle);
  add_refusal(kPrimary, {{kEastLine, 1, kInception}, RefusalReason::missing_frames, {kMiddle}});
  expect_fields(read_report_json()["faults"][0], R"({"outcome": "refused", "refusal_reason": "missing_frames",
      "missing_substations": ["middle"], "cleared_by": "backup_relay", "epoch": null, "saved": false})");
}

TEST_F(Reports, FaultThatOnlyAnUnexplainedDifferentialReportsIsCountedApart) {
  add_event(InjectedAction::kill, kMiddle, kInception - 1s);
  add_refusal(kPrimary, {kWindow, RefusalReason::unexplained_differential});
  expect_fields(read_report_json()["summary"], R"({"refused": 1, "refused_as_unexplained_count": 1})");
  EXPECT_THAT(format_summary(make_report_json(record, check_record())),
              HasSubstr("only as unexplained_differential: 1"));
  add_refusal(kStandby, {{kWestLine, 1, kInception + 5ms}, RefusalReason::contradictory_evidence});
  expect_fields(read_report_json()["summary"], R"({"refused": 1, "refused_as_unexplained_count": 0})");
}

TEST_F(Reports, RefusalOnASteppedClockIsMatchedInTrueTime) {
  add_event(InjectedAction::clock_step, kWest, kStart).clock_offset = 5s;
  add_refusal(kWest, {{kWestLine, 1, kInception + 5s}, RefusalReason::no_holder}, kInception + 5090ms);
  expect_fields(read_report_json()["faults"][0], R"({"outcome": "refused"})");
}

TEST_F(Reports, UndetectableFaultStaysInTheDenominator) {
  add_leader_term();
  add_trip();
  record.grid.faults.push_back({.zone = kEastLine, .periods = {{kInception}}, .is_detectable = false});
  expect_fields(read_report_json()["summary"], R"({"fault_count": 2, "undetectable": 1, "on_time_share": 0.5})");
}

TEST_F(Reports, RunIsInvalidIfItEndedEarlyOrLacksASubstation) {
  record.description->ended_at = kInception + 10ms;
  record.hosts[0].nodes.erase(record.hosts[0].nodes.begin());
  const Report report = expect_no_violation();
  EXPECT_THAT(report.invalid_reasons, testing::ElementsAre(HasSubstr("ended before"), HasSubstr("west")));
  EXPECT_EQ(get_exit_status(report), 3);
}

TEST_F(Reports, PercentilesCountAMissAsOverTheDeadline) {
  add_leader_term();
  add_trip();
  Report report = expect_no_violation();
  report.faults.resize(991, report.faults[0]);
  for (const FaultOutcome outcome : {FaultOutcome::late, FaultOutcome::refused, FaultOutcome::undetectable}) {
    report.faults.insert(report.faults.begin(), 3, {.outcome = outcome, .master_latency = 20us});
  }
  record.grid.faults.resize(1000, record.grid.faults[0]);
  write_report_files(directory.get_path(), make_report_json(record, report));
  const json content = json::parse(directory.read_file("report.json"));
  for (const json& summary : {content["summary"], content["areas"][0]}) {
    expect_fields(summary["latency_ms"], R"({"p99": 4.02, "on_time_max": 4.02})");
    EXPECT_NEAR(summary["latency_ms"]["mean"], 4.02, 1e-9);
    for (const char* key : {"latency_ms", "first_evidence_latency_ms", "inception_latency_ms", "latency_above_path_ms",
                            "master_latency_us"}) {
      expect_fields(summary[key], R"({"count": 1000, "miss_count": 9, "p99.9": 1e9, "max": 1e9})");
    }
  }
  EXPECT_THAT(format_summary(make_report_json(record, report)),
              testing::ContainsRegex("required frame +4.02 +miss +miss +4.02"));
  if (is_browser_installed()) {
    EXPECT_THAT(render_report(), HasSubstr(R"(>4.020</td><td class="number">miss</td><td class="number">miss<)"));
  }
}

TEST_F(Reports, LateFaultHasTheBreakersVerdictAndNotTheReasonOfALaterRefusal) {
  add_leader_term();
  add_trip({.targets = {kWest}});
  add_trip({.targets = {kMiddle}, .command_delay = 20ms, .verdict = Verdict::past_deadline});
  add_refusal(kPrimary, {{kWestLine, 1, kInception + 95ms}, RefusalReason::contradictory_evidence}, kInception + 190ms);
  expect_fields(make_report_json(record, check_record())["faults"][0],
                R"({"outcome": "late", "late_reason": "past_deadline", "refusal_reason": null})");
}

TEST_F(Reports, FaultWithoutMastersHasTheReasonOfItsBeginning) {
  add_event(InjectedAction::kill, kStandby, kStart);
  add_event(InjectedAction::kill, kPrimary, kStart);
  add_event(InjectedAction::restart, kPrimary, kInception + 20ms);
  record.grid.instrument_failures.push_back({TerminalId{0}, "ct_open", kStart});
  add_refusal(kWest, {{kWestLine, 1, kInception - 30ms}, RefusalReason::no_holder}, kInception + 470ms);
  add_refusal(kPrimary, {{kWestLine, 1, kInception + 30ms}, RefusalReason::contradictory_evidence}, kInception + 120ms);
  const json report = make_report_json(record, check_record());
  expect_fields(report["faults"][0], R"({"outcome": "refused", "refusal_reason": "no_holder",
      "miss_cause": "primary was down or starting, and standby was down or starting; ct_open at t0"})");
  EXPECT_THAT(format_summary(make_report_json(record, check_record())), HasSubstr("no_holder; primary was down"));
}

TEST_F(Reports, InvalidRunListsItsInstrumentFailureAndHasNoVerdicts) {
  add_leader_term();
  add_trip();
  record.grid.instrument_failures.push_back({TerminalId{0}, "ct_open", kStart + 5s});
  EXPECT_EQ(read_report_json()["promises"][0]["verdict"], "kept");
  record.invalid_reasons.emplace_back("event 3 never fired");
  const json report = read_report_json();
  expect_fields(report["events"].at(0), R"({"action": "instrument_failure", "kind": "ct_open", "terminal": "t0",
      "targets": ["west"], "area": 0, "at_ms": 5000, "until_ms": null})");
  EXPECT_EQ(report["promises"][0]["verdict"], "not_judged");
  EXPECT_THAT(format_summary(make_report_json(record, check_record())), testing::Not(HasSubstr(" kept ")));
  if (is_browser_installed()) {
    const std::string document = render_report();
    EXPECT_THAT(document, HasSubstr(">instrument failure: ct_open<"));
    EXPECT_THAT(document, HasSubstr(">not judged<"));
    EXPECT_THAT(document, testing::Not(HasSubstr(">kept<")));
  }
}

TEST_F(Reports, PageShowsUsersTextAsText) {
  if (!is_browser_installed()) {
    GTEST_SKIP() << "chromium is not on PATH";
  }
  add_leader_term();
  add_trip();
  record.grid.faults[0].name = "</script><img src=x>\xff";
  read_report_json();
  const std::string document = render_report();
  EXPECT_THAT(document, HasSubstr("(&lt;/script&gt;&lt;img src=x&gt;"));
  EXPECT_THAT(document, HasSubstr(">No violation<"));
  EXPECT_THAT(document, testing::Not(HasSubstr("<img")));
}

TEST_F(Reports, MasterLatencyComesFromTheTrafficIfNoLogHasTheDecision) {
  add_leader_term();
  add_trip();
  logs[kPrimary] = logs[kStandby] = {};
  EXPECT_EQ(check_record().faults[0].master_latency, 20us);
}

}  // namespace
}  // namespace wabp
