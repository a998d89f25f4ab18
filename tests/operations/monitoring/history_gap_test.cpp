#include "operations/history/audit_trail.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "operations/monitoring/logged_area.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;

constexpr Tick kStart{1'800'000'000s};

CoverageEntry make_coverage_entry(NodeId reporter, Duration from, Duration until) {
  return {reporter, AreaId{}, to_tick(kStart + until), {{kSubstation, to_tick(kStart + from)}}};
}

class HistoryGaps : public LoggedArea {
 protected:
  /// The standby's log has no entry of its own.
  void write_merged_logs(const std::vector<LogEntry>& entries) const {
    write_log(primary.runtime.data_directory, {.entries = entries, .is_history_complete = true});
    write_log(standby.runtime.data_directory, {.entries = {EpochEntry{}}});
  }

  /// Reads the whole history and returns describe_completeness().
  OrderedJson query_history(const PageQuery& query = {}) {
    MergedHistory history(sources, query);
    for (fault_count = 0; history.read_fault(); ++fault_count) {
    }
    return describe_completeness(history);
  }

  static OrderedJson make_gaps(Duration from, Duration until) {
    return OrderedJson::array({{{"area", 0},
                                {"from", format_time(kStart + from)},
                                {"until", format_time(kStart + until)},
                                {"substations", {"alder"}}}});
  }

  MasterClients clients = make_clients();
  std::vector<HistorySource> sources = get_history_sources(clients);
  std::size_t fault_count = 0;
};

TEST_F(HistoryGaps, AnswerIsCompleteOnlyIfItsRangeHasNoGap) {
  write_merged_logs({make_coverage_entry(kPrimary, 0s, 2s), make_coverage_entry(kPrimary, 0s, 3s),
                     make_coverage_entry(kSubstation, 2s, 5s), make_coverage_entry(kStandby, 7s, 9s)});
  const OrderedJson answer = query_history();
  EXPECT_EQ(answer["gaps"], make_gaps(5s, 7s));
  EXPECT_EQ(answer["complete"], false);
  EXPECT_EQ(answer["checked_until"], format_time(kStart + 9s));
  EXPECT_EQ(query_history({.last = kStart + 4999ms})["complete"], true);
  EXPECT_EQ(query_history({.first = kStart + 7s})["complete"], true);
  EXPECT_EQ(query_history({.first = kStart + 6s})["gaps"], make_gaps(6s, 7s));
  EXPECT_EQ(query_history({.first = kStart + 7s, .last = kStart + 9999ms})["gaps"], make_gaps(9s, 10s));
}

TEST_F(HistoryGaps, MastersCoverageSupersedesOnlyASubstationsUnconfirmedRefusal) {
  const auto make_refusal = [](NodeId reporter, Duration start, RefusalReason reason) {
    return RefusalEntry{reporter, {{kLoggedZone, 1, to_tick(kStart + start)}, reason}, kStart + start + 500ms};
  };
  write_merged_logs({make_coverage_entry(kPrimary, 0s, 5s), make_coverage_entry(kSubstation, 0s, 9s),
                     make_coverage_entry(kStandby, 7s, 9s), make_refusal(kSubstation, 1s, RefusalReason::no_holder),
                     make_refusal(kSubstation, 2s, RefusalReason::config_mismatch),
                     make_refusal(kSubstation, 3s, RefusalReason::bad_quality),
                     make_refusal(kSubstation, 4s, RefusalReason::no_holder),
                     make_refusal(kPrimary, 4s, RefusalReason::contradictory_evidence),
                     make_refusal(kSubstation, 4950ms, RefusalReason::no_holder),
                     make_refusal(kSubstation, 6s, RefusalReason::no_holder),
                     make_refusal(kSubstation, 8s, RefusalReason::no_holder)});
  MergedHistory history(sources, PageQuery{});
  std::vector<std::int64_t> starts_ms;
  while (const std::optional<FaultHistory> fault = history.read_fault()) {
    EXPECT_EQ(fault->entries.size(), 1);
    starts_ms.push_back((fault->window.start - kStart) / 1ms);
  }
  EXPECT_EQ(starts_ms, (std::vector<std::int64_t>{2000, 3000, 4000, 4950, 6000}));
}

TEST_F(HistoryGaps, CheckedRangeOfALimitedAnswerHasNoOmittedGap) {
  write_merged_logs({make_coverage_entry(kPrimary, 0s, 1s), make_coverage_entry(kPrimary, 2s, 3s),
                     make_coverage_entry(kPrimary, 4s, 5s)});
  const MergedHistory history(sources, PageQuery{});
  EXPECT_EQ(describe_completeness(history, 2)["checked_from"], format_time(kStart));
  const OrderedJson answer = describe_completeness(history, 1);
  EXPECT_EQ(answer["gaps"], make_gaps(3s, 4s));
  EXPECT_EQ(answer["checked_from"], format_time(kStart + 2s));
}

TEST_F(HistoryGaps, ExplanationHasOnlyTheGapsAroundItsFault) {
  write_merged_logs({make_coverage_entry(kPrimary, 0s, 5s), make_coverage_entry(kPrimary, 7s, 9s)});
  EXPECT_TRUE(MergedHistory(sources, Window{kLoggedZone, 1, kStart + 8900ms}).is_complete());
  EXPECT_FALSE(MergedHistory(sources, Window{kLoggedZone, 1, kStart + 6s}).is_complete());
}

TEST_F(HistoryGaps, QueriedTimeOutsideTheRecordIsNeverComplete) {
  write_merged_logs({make_coverage_entry(kPrimary, 2s, 9s)});
  EXPECT_EQ(query_history()["complete"], true);
  EXPECT_EQ(query_history()["checked_from"], format_time(kStart + 2s));
  EXPECT_EQ(query_history()["offline_logs"], OrderedJson({"primary", "standby"}));
  EXPECT_EQ(query_history({.first = kStart})["gaps"], make_gaps(0s, 2s));
  EXPECT_EQ(query_history({.last = kStart + 1s})["complete"], false);
  EXPECT_EQ(query_history({.first = kStart + 10s})["complete"], false);
  sources[0].query_progress = [] { return MasterProgress{true, kStart - 37s}; };
  EXPECT_EQ(query_history({.first = kStart + 10s, .last = kStart + 11999ms})["gaps"], make_gaps(10s, 12s));
}

TEST_F(HistoryGaps, CheckedRangeEnclosesEveryRow) {
  std::array decisions{make_decision_entry(kPrimary, 0), make_decision_entry(kPrimary, 0)};
  decisions[0].decision.window.start = kStart + 1s;
  decisions[1].decision.window.start = kStart + 9499ms;
  write_merged_logs({make_coverage_entry(kPrimary, 2s, 9s), decisions[0], decisions[1]});
  EXPECT_EQ(query_history()["gaps"], OrderedJson({make_gaps(9s, 9500ms)[0], make_gaps(1s, 2s)[0]}));
  for (const DecisionEntry& entry : decisions) {
    EXPECT_FALSE(MergedHistory(sources, entry.decision.window).is_complete());
  }
}

TEST_F(HistoryGaps, EpochFromBeforeTheFirstLoggedMasterShowsThatLogsAreLost) {
  write_merged_logs({make_coverage_entry(kPrimary, 5s, 9s), EpochEntry{kSubstation, {}, Epoch{1}, kStart + 6s}});
  EXPECT_EQ(query_history()["complete"], true);
  write_merged_logs({make_coverage_entry(kPrimary, 5s, 9s), EpochEntry{kSubstation, {}, Epoch{1}, kStart + 1s}});
  EXPECT_EQ(query_history()["gaps"], make_gaps(1s, 5s));
}

TEST_F(HistoryGaps, UpgradeFromAReleaseWithoutCoverageIsAGap) {
  write_merged_logs(
      {EpochEntry{.time = kStart}, EpochEntry{.time = kStart + 2999ms}, make_coverage_entry(kPrimary, 5s, 9s)});
  EXPECT_EQ(query_history()["gaps"], make_gaps(3s, 5s));
  EXPECT_EQ(query_history({.first = kStart + 1s, .last = kStart + 2s})["complete"], true);
}

TEST_F(HistoryGaps, AuditTrailHasAGapWhereNoMasterLoggedEvenIfTheGridWasQuiet) {
  const auto query_order_gaps = [&](Duration standby_start) {
    std::array entries{make_coverage_entry(kPrimary, 0s, 3s), make_coverage_entry(kStandby, 0s, 9s)};
    entries[0].substations.push_back({kMasterServiceId, kStart});
    entries[1].substations.push_back({kMasterServiceId, to_tick(kStart + standby_start)});
    write_merged_logs({entries[0], entries[1]});
    MergedHistory history(sources, PageQuery{});
    history.select_orders();
    return describe_completeness(history)["gaps"];
  };
  EXPECT_THAT(query_order_gaps(2s), IsEmpty());
  OrderedJson expected = make_gaps(3s, 7s);
  expected[0]["substations"].clear();
  EXPECT_EQ(query_order_gaps(7s), expected);
  EXPECT_EQ(query_history()["complete"], true);
}

TEST_F(HistoryGaps, RejectedOrderInBothLogsIsListedOnceForEachMasterThatRejectedIt) {
  const std::vector<LogEntry> entries{RejectedOrderEntry{kPrimary, kStart + 1s}, RejectedOrderEntry{kStandby, kStart}};
  write_log(primary.runtime.data_directory, {.entries = entries});
  write_log(standby.runtime.data_directory, {.entries = entries});
  MergedHistory history(sources, PageQuery{});
  const OrderedJson rejections = read_rejected_orders(history).descriptions;
  ASSERT_EQ(rejections.size(), 2);
  EXPECT_EQ(rejections[0]["master"], "primary");
  EXPECT_EQ(rejections[1]["master"], "standby");
}

TEST_F(HistoryGaps, RunningMasterExtendsItsLatestEntryOrLeavesAGapUntilThePresent) {
  write_merged_logs({make_coverage_entry(kPrimary, 0s, 5s), make_coverage_entry(kPrimary, 7s, 9s)});
  sources[0].query_progress = [] { return MasterProgress{true, kStart + 100s, kStart + 99s}; };
  EXPECT_EQ(query_history()["gaps"], make_gaps(5s, 7s));
  sources[0].query_progress = [] { return MasterProgress{true, kStart + 100s, kStart + 20s}; };
  EXPECT_EQ(query_history({.first = kStart + 7s})["gaps"], make_gaps(20s, 97s));
}

TEST_F(HistoryGaps, RunningMasterDoesNotExtendAnEntryFromBeforeABackwardStep) {
  const CoverageEntry without_substation{kPrimary, AreaId{0}, kStart + 9s, {{kMasterServiceId, kStart + 7s}}};
  write_merged_logs({make_coverage_entry(kPrimary, 20s, 30s), without_substation});
  sources[0].query_progress = [] { return MasterProgress{true, kStart + 100s, kStart + 99s, kStart + 9s}; };
  EXPECT_EQ(query_history({.first = kStart + 20s})["gaps"], make_gaps(30s, 99s));
  sources[0].query_progress = [] { return MasterProgress{true, kStart + 100s, kStart + 99s, kStart + 30s}; };
  EXPECT_EQ(query_history({.first = kStart + 20s})["complete"], true);
}

TEST_F(HistoryGaps, QueryReadsOnlyTheLatestOfASeriesOfEntries) {
  std::vector<LogEntry> entries;
  for (Duration until = 1s; until <= 500s; until += 1s) {
    entries.emplace_back(make_coverage_entry(kPrimary, 0s, until));
  }
  write_merged_logs(entries);
  const LogPage page = sources[0].read_page({.includes_coverage = true});
  ASSERT_EQ(page.entries.size(), 1);
  EXPECT_EQ(page.entries[0].bytes, encode_entry(entries.back()));
}

TEST_F(HistoryGaps, OutageRefusalsOfEarlierReleasesAreGaps) {
  const auto make_outage = [](Duration start, RefusalReason reason, Duration final_at) {
    return RefusalEntry{
        kSubstation, {{kLoggedZone, 1, to_tick(kStart + start)}, reason, {kSubstation}}, kStart + final_at};
  };
  write_merged_logs({make_command_entry(100), make_outage(0s, RefusalReason::missing_frames, 500ms),
                     make_outage(90ms, RefusalReason::before_start, 9410ms)});
  EXPECT_EQ(query_history()["gaps"], make_gaps(0s, 9s));
  EXPECT_EQ(fault_count, 1);
  EXPECT_EQ(query_history({.first = kStart + 2s, .last = kStart + 3999ms})["gaps"], make_gaps(2s, 4s));
  // Release 0.4.0 listed this id.
  const Window window{kLoggedZone, 1, kStart + 90ms};
  EXPECT_EQ(search_fault([&](auto /*zone*/) { return sources; }, window).fault.value().window, window);
}

TEST_F(HistoryGaps, LogsOfTheReleaseBeforeCoverageEntriesOpenWithTheirOutagesAsGaps) {
  clients = find_masters(WABP_SOURCE_DIRECTORY "/tests/operations/monitoring/data/outages-0.4.0");
  sources = get_history_sources(clients);
  const OrderedJson answer = query_history();
  // One trip, and the five zones in which the paused substation picked up.
  EXPECT_EQ(fault_count, 6);
  EXPECT_EQ(answer["logs_merged"], true);
  EXPECT_EQ(answer["gaps"], OrderedJson::parse(R"([
      {"area": 0, "from": "2027-01-01T00:00:00.844Z", "until": "2027-01-01T00:00:01.204Z", "substations": ["s0001"]},
      {"area": 0, "from": "2026-12-31T23:59:57.948Z", "until": "2027-01-01T00:00:02.438Z", "substations": ["s0002"]}
  ])"));
}

TEST_F(HistoryGaps, AuditTrailOfTheReleaseBeforeCoverageEntriesHasItsOutagesAsGaps) {
  clients = find_masters(WABP_SOURCE_DIRECTORY "/tests/operations/monitoring/data/outages-0.4.0");
  sources = get_history_sources(clients);
  MergedHistory history(sources, PageQuery{});
  history.select_orders();
  EXPECT_EQ(describe_completeness(history)["gaps"], OrderedJson::parse(R"([
      {"area": 0, "from": "2026-12-31T23:59:57.948Z", "until": "2027-01-01T00:00:02.438Z", "substations": []}
  ])"));
}

TEST_F(HistoryGaps, QueryAnswersIfALogVanishesOrIsReplacedBetweenTwoPages) {
  std::vector<LogEntry> entries;
  for (int number = 1; number <= 1500; ++number) {
    entries.emplace_back(make_decision_entry(kPrimary, number));
  }
  sources.resize(1);
  sources[0].query_progress = [] { return MasterProgress{true}; };
  for (const std::vector<LogEntry>& new_entries : {std::vector<LogEntry>{}, {EpochEntry{}}}) {
    write_merged_logs(entries);
    MergedHistory history(sources, PageQuery{});
    ASSERT_TRUE(history.is_complete());
    write_log(primary.runtime.data_directory, {.entries = new_entries});
    EXPECT_THAT(read_audit_trail(history), IsEmpty());
    for (fault_count = 0; history.read_fault(); ++fault_count) {
    }
    EXPECT_EQ(fault_count, 1000);
    EXPECT_FALSE(history.is_complete());
    EXPECT_EQ(history.get_errors().size(), 1);
  }
}

}  // namespace
}  // namespace wabp
