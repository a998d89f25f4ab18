#include "common/core/errors.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/text_output.hpp"
#include "operations/monitor/trace_export.hpp"
#include "operations/monitoring/logged_area.hpp"
#include "protection/rule/config_hash.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class History : public LoggedArea {
 protected:
  void write_logs(const LogContents& primary_log, const LogContents& standby_log) const {
    write_log(primary.runtime.data_directory, primary_log);
    write_log(standby.runtime.data_directory, standby_log);
  }
};

RefusalEntry make_refusal_entry(NodeId reporter, int number) {
  return {.reporter = reporter,
          .refusal = {.window = make_numbered_decision(number).window, .substations = {kSubstation}}};
}

TEST_F(History, BreakerLogOverridesUnconfirmedOutcomeAndPeerRefusal) {
  DecisionEntry decision = make_decision_entry(kPrimary, 100);
  decision.evidence_at = Timestamp{105ms};
  CommandEntry command = make_command_entry(100);
  command.epoch = Epoch{8};
  command.time = Timestamp{111500us};
  const OutcomeEntry outcome{.master = kPrimary, .window = decision.decision.window};
  write_logs({.entries = {decision, outcome}}, {.entries = {make_refusal_entry(kStandby, 98), command}});
  for (const SortOrder order : {SortOrder::ascending, SortOrder::descending}) {
    const OrderedJson faults = list_faults({.order = order});
    ASSERT_EQ(faults.size(), 1);
    EXPECT_EQ(faults[0]["id"], "7-1-100");
    EXPECT_EQ(faults[0]["outcome"], "on_time");
    EXPECT_EQ(faults[0]["latency_ms"], 6.5);
    EXPECT_EQ(faults[0]["epoch"], 8);
    EXPECT_EQ(faults[0]["saved"], true);
  }
}

TEST_F(History, MissingAcknowledgementIsUnconfirmedUntilAnOutcomeProvesItLate) {
  OutcomeEntry outcome{.master = kPrimary, .window = make_numbered_decision(100).window};
  write_logs({.entries = {make_decision_entry(kPrimary, 100), outcome}}, {});
  EXPECT_EQ(list_faults()[0]["outcome"], "unconfirmed");
  EXPECT_EQ(list_faults()[0]["reason"], nullptr);
  outcome.outcome = Outcome::late;
  write_logs({.entries = {make_decision_entry(kPrimary, 100), outcome}}, {});
  EXPECT_EQ(list_faults()[0]["outcome"], "late");
  EXPECT_EQ(list_faults()[0]["reason"], "not_received");
}

TEST_F(History, RejectionByARestartedSubstationDoesNotProveADecisionLate) {
  write_logs({.entries = {make_decision_entry(kPrimary, 100), make_command_entry(100, Verdict::window_closed)}}, {});
  EXPECT_EQ(list_faults()[0]["outcome"], "unconfirmed");
  EXPECT_EQ(list_faults()[0]["reason"], "window_closed");
}

TEST_F(History, LateCopyOfACommandDoesNotReplaceTheReasonOfItsRejection) {
  CommandEntry late_copy = make_command_entry(100, Verdict::past_deadline);
  late_copy.time += 20ms;
  write_logs(
      {.entries = {make_decision_entry(kPrimary, 100), make_command_entry(100, Verdict::forged_evidence), late_copy}},
      {});
  EXPECT_EQ(list_faults()[0]["reason"], "forged_evidence");
}

TEST_F(History, MissAtOneEndOutranksShadowModeAtTheOther) {
  CommandEntry far_end = make_command_entry(100, Verdict::shadow);
  far_end.substation = NodeId{999};
  write_logs({.entries = {far_end, make_command_entry(100, Verdict::shadow)}}, {});
  EXPECT_EQ(list_faults()[0]["outcome"], "inhibited");

  const OutcomeEntry outcome{kPrimary, far_end.decision.window, Outcome::late};
  write_logs({.entries = {far_end, make_command_entry(100, Verdict::past_deadline), outcome}}, {});
  const OrderedJson fault = list_faults()[0];
  EXPECT_EQ(fault["outcome"], "late");
  EXPECT_EQ(fault["reason"], "past_deadline");
  EXPECT_EQ(fault["missing_substations"], OrderedJson::array({"alder"}));
}

TEST_F(History, MissingAnswerStaysUnconfirmedOnceBothMastersHaveLostTheirEntries) {
  CommandEntry far_end = make_command_entry(100);
  far_end.substation = NodeId{999};
  write_logs({.entries = {far_end}}, {});
  EXPECT_EQ(list_faults()[0]["outcome"], "unconfirmed");
}

TEST_F(History, RefusalIsHiddenUntilItIsFinal) {
  RefusalEntry pending = make_refusal_entry(kStandby, 100);
  RefusalEntry from_wrong_clock = make_refusal_entry(kStandby, 900);
  pending.time = std::chrono::system_clock::now() + 5s;
  from_wrong_clock.time = pending.time + 1h;
  write_logs({.entries = {pending, from_wrong_clock}}, {});
  const OrderedJson faults = list_faults();
  EXPECT_EQ(faults[0]["id"], "7-1-900");
  EXPECT_TRUE(faults.size() == 1 || std::chrono::system_clock::now() >= pending.time);
}

// See journal/bugs/pending-refusal-is-hidden-in-a-complete-answer.md.
TEST_F(History, PendingRefusalIsListedOnceItsSubstationsCoverageHasPassedIt) {
  RefusalEntry pending = make_refusal_entry(kSubstation, 100);
  pending.refusal.reason = RefusalReason::no_holder;
  pending.time = std::chrono::system_clock::now() + 5s;
  write_logs({.entries = {pending, CoverageEntry{kSubstation, {}, Tick{300ms}, {{kSubstation, Tick{}}}}}}, {});
  const std::size_t row_count = list_faults().size();
  if (std::chrono::system_clock::now() >= pending.time) {
    GTEST_SKIP() << "the host stalled until the refusal was final";
  }
  EXPECT_THAT(row_count, has_known_bug("a substation's coverage passes its hidden refusal", 1, 0));
}

TEST_F(History, RefusalsOfOneFaultAreOneRow) {
  write_logs({.entries = {make_refusal_entry(kPrimary, 100), make_refusal_entry(kPrimary, 900)}},
             {.entries = {make_refusal_entry(kStandby, 101)}});
  const OrderedJson faults = list_faults();
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0]["outcome"], "refused");
  EXPECT_EQ(faults[0]["missing_substations"], OrderedJson::array({"alder"}));
  EXPECT_EQ(faults[0]["timeline"].size(), 2);
}

TEST_F(History, EachRowOfALongRefusalSeriesIsFoundByItsId) {
  LogContents log;
  for (int tick = 1000; tick < 5000; tick += 25) {
    log.entries.emplace_back(make_refusal_entry(kPrimary, tick));
  }
  write_logs(log, {});
  const OrderedJson rows = list_faults({.order = SortOrder::descending});
  ASSERT_GE(rows.size(), 40);
  const MasterClients clients = make_clients();
  for (const OrderedJson& row : rows) {
    const Window window = parse_decision_id(row["id"]);
    MergedHistory history(get_history_sources(clients), window);
    EXPECT_EQ(summarize_fault(find_fault(history, window).value())["id"], row["id"]);
  }
}

TEST_F(History, RefusedRecloseIsNotPartOfTheEarlierTrip) {
  RefusalEntry reclose = make_refusal_entry(kPrimary, 170);
  reclose.refusal.reason = RefusalReason::window_closed;
  RefusalEntry slow_standby = make_refusal_entry(kStandby, 99);
  slow_standby.refusal.reason = RefusalReason::window_closed;
  write_logs({.entries = {make_command_entry(100), reclose}}, {.entries = {slow_standby}});
  for (const SortOrder order : {SortOrder::ascending, SortOrder::descending}) {
    const OrderedJson faults = list_faults({.order = order});
    ASSERT_EQ(faults.size(), 2);
    const OrderedJson& latest = faults[order == SortOrder::ascending ? 1 : 0];
    EXPECT_EQ(latest["id"], "7-1-170");
    EXPECT_EQ(latest["reason"], "window_closed");
  }
}

TEST_F(History, StoppedMastersAreCompleteOnlyWithAMergedLogAndItsPeersLog) {
  write_logs({.entries = {make_decision_entry(kPrimary, 1)}}, {.entries = {EpochEntry{}}});
  list_faults();
  EXPECT_FALSE(is_complete);
  write_logs({.entries = {make_decision_entry(kPrimary, 1)}, .is_history_complete = true}, {});
  list_faults();
  EXPECT_FALSE(is_complete);
  write_log(standby.runtime.data_directory, {.entries = {EpochEntry{}}});
  list_faults();
  EXPECT_TRUE(is_complete);
}

TEST_F(History, SavedMarkDoesNotCountOnceThePeerLacksTheDecision) {
  write_logs({.entries = {make_decision_entry(kPrimary, 1)}, .saved_entry_count = 1}, {.entries = {EpochEntry{}}});
  EXPECT_EQ(list_faults()[0]["saved"], false);
}

TEST_F(History, PagesOfBothLogsMergeInOrder) {
  std::array<LogContents, 2> logs;
  for (int number = 1; number <= 2400; ++number) {
    logs.at(number % 2).entries.emplace_back(make_decision_entry(kPrimary, number));
  }
  write_logs(logs[0], logs[1]);
  const OrderedJson faults = list_faults({.first = Tick{11ms}, .order = SortOrder::descending});
  ASSERT_EQ(faults.size(), 2390);
  for (std::size_t index = 0; index < faults.size(); ++index) {
    ASSERT_EQ(faults[index]["id"], "7-1-" + std::to_string(2400 - index));
  }
}

TEST_F(History, ExplanationUsesOnlyTheSettingsOfTheDecision) {
  ZoneConfig& zone = primary.master.zones.front();
  DecisionEntry decision = make_decision_entry(kPrimary, 1);
  decision.config_hash = compute_config_hash(zone, zone.settings);
  decision.evidence.records.push_back(
      {{.terminal = TerminalId{1}, .currents = {.exponent = 1, .mantissas = {0, -4096}}}});
  write_logs({.entries = {decision}}, {});
  const OrderedJson explanation = list_faults()[0];
  EXPECT_EQ(explanation["frames"][0]["ia_pu"], 2.0);
  EXPECT_EQ(explanation["frames"][0]["ia_degrees"], -90);
  EXPECT_EQ(explanation["rule"][0]["operate_pu"], 2.0);
  EXPECT_EQ(explanation["rule"][0]["operates"], true);
  EXPECT_EQ(explanation["rule"][1]["operates"], false);
  ++zone.settings.pickup_milli_pu;
  EXPECT_THAT(format_explanation(list_faults()[0]), HasSubstr("settings have changed"));
}

TEST_F(History, ExplanationOfARefusalShowsTheFirstDisturbedFrame) {
  const RefusalEntry refusal = make_refusal_entry(kPrimary, 20);
  const TraceSample fault{.offset_ms = 1, .direction = Direction::forward, .currents = {.mantissas = {0, 8192}}};
  write_logs(
      {.entries = {refusal, TraceEntry{refusal.refusal.window, TerminalId{1}, Tick{30ms}, {TraceSample{}, fault}}}},
      {});
  const OrderedJson explanation = list_faults({.includes_local_entries = true})[0];
  EXPECT_EQ(explanation["frame_time"], format_time(Tick{31ms}));
  EXPECT_EQ(explanation["frames"].at(0)["direction"], "forward");
  EXPECT_EQ(explanation["rule"].at(0)["operate_pu"], 2.0);
}

TEST_F(History, TraceExportJoinsBothMastersAndMarksMissingFrames) {
  const Window window = make_numbered_decision(20).window;
  const TraceSample sample{.direction = Direction::forward, .currents = {.mantissas = {0, 8192}}};
  write_logs({.entries = {TraceEntry{window, TerminalId{1}, Tick{19ms}, {sample}}}},
             {.entries = {TraceEntry{window, TerminalId{2}, Tick{22ms}, {sample}}}});
  const MasterClients clients = make_clients();
  MergedHistory history(get_history_sources(clients), window);
  const ComtradeRecord record =
      make_trace_record(read_area_event(get_history_sources(clients), find_fault(history, window).value()));
  EXPECT_THAT(record.sample_offsets, testing::ElementsAre(0ms, 3ms));
  EXPECT_EQ(record.analog_channels.at(0).name, "alder/1 IA magnitude");
  EXPECT_THAT(record.analog_channels.at(0).values, testing::ElementsAre(2.0, testing::IsNan()));
  EXPECT_EQ(record.analog_channels.at(1).values.at(0), 90.0);
}

TEST(TextFormats, CsvKeepsNamesAsText) {
  EXPECT_EQ(format_csv_row({kZoneName, -1.5, nullptr, true}), "\"'=<b>Alder</b>, \"\"north\"\"\",-1.5,,true\r\n");
}

TEST(TextFormats, TimesAndIdsRoundTripOrAreRejected) {
  EXPECT_EQ(format_time(parse_time("2026-03-01T14:05:09.25Z")), "2026-03-01T14:05:09.250Z");
  EXPECT_EQ(parse_time("1970-01-02"), Tick{24h});
  EXPECT_EQ(parse_time("1970-01-02T00:00-01:30"), Tick{25h + 30min});
  EXPECT_THROW(parse_time("2026-02-30"), InputError);
  EXPECT_THROW(parse_time("01/02/2026"), InputError);
  EXPECT_EQ(format_decision_id(parse_decision_id("17-2-1772373909250")), "17-2-1772373909250");
  EXPECT_THROW(parse_decision_id("17-1-9999999999999"), InputError);
}

}  // namespace
}  // namespace wabp
