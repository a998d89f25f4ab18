#include "operations/events/master_event_log.hpp"
#include "operations/simulated_history/simulated_history.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<RefusalEntry> list_logged_refusals(const SimulatedHistory& history) {
  std::vector<RefusalEntry> refusals;
  history.get_record().final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* refusal = std::get_if<RefusalEntry>(&entry)) {
      refusals.push_back(*refusal);
    }
  });
  return refusals;
}

/// The parameter is the master that loses frames.
class MasterWithoutFrames : public testing::TestWithParam<std::string> {
 protected:
  static SimulatedHistory simulate_storm(const std::string& settings = "") {
    return SimulatedHistory(
        settings +
        format_scenario(fmt::format(
            "{{at_ms = 300, action = 'storm', count = 20, duration_ms = 1500}}, {{at_ms = 300, action = 'cut', "
            "target = 'random_substations:2', peer = 'area0-{}', duration_ms = 200, repeat = 5, every_ms = 300}}",
            GetParam())));
  }
};

INSTANTIATE_TEST_SUITE_P(Storm, MasterWithoutFrames, testing::Values("primary", "standby"),
                         [](const auto& test) { return test.param; });

TEST_P(MasterWithoutFrames, AddsNoRowOfAZoneThatItsPeerObserved) {
  const SimulatedHistory history = simulate_storm();
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_GT(list_logged_refusals(history).size(), 20);
  EXPECT_EQ(history.get_report().healthy_refusal_count, 0);
  for (const SortOrder order : {SortOrder::ascending, SortOrder::descending}) {
    EXPECT_THAT(list_outcomes(list_rows(history.get_sources(), {.order = order})),
                testing::AllOf(testing::SizeIs(20), testing::Each("on_time")));
  }
}

TEST_P(MasterWithoutFrames, AddsNoRowOfAZoneWithATripDelayUnlessThePeerIsOfAnEarlierRelease) {
  const SimulatedHistory history = simulate_storm("protection.trip_delay_ms = 100\n");
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_GT(history.get_report().healthy_master_refusal_count, 10);
  EXPECT_EQ(history.get_report().healthy_refusal_count, 0);
  const auto count_healthy_rows = [&](const std::vector<HistorySource>& sources) {
    return std::ranges::count_if(list_rows(sources), [&](const OrderedJson& row) {
      return std::ranges::none_of(history.get_record().grid.faults,
                                  [&](const auto& fault) { return row["zone_id"] == to_underlying(fault.zone); });
    });
  };
  EXPECT_EQ(count_healthy_rows(history.get_sources()), 0);

  std::vector<HistorySource> earlier_sources = history.get_sources();
  for (HistorySource& source : earlier_sources) {
    source.read_page = [read_page = source.read_page](const PageQuery& query) {
      LogPage page = read_page(query);
      for (PageEntry& page_entry : page.entries) {
        if (LogEntry entry; decode_entry(page_entry.bytes, entry) && std::holds_alternative<CoverageEntry>(entry)) {
          for (CoveredSubstation& member : std::get<CoverageEntry>(entry).substations) {
            member.from = member.substation == kDelayedFaultsId ? std::get<CoverageEntry>(entry).until : member.from;
          }
          page_entry.bytes = encode_entry(entry);
        }
      }
      return page;
    };
  }
  EXPECT_GT(count_healthy_rows(earlier_sources), 10);
}

TEST_P(MasterWithoutFrames, GivesNoEventForASupersededRefusal) {
  const SimulatedHistory history = simulate_storm();
  EventFeed feed(MasterEventLog::kFeedCapacity, Timestamp{});
  MasterEventLog event_log(history.get_sources().back(), feed, 0s);
  history.get_record().final_logs.back().for_each_entry(
      [&](const LogEntry& entry, ByteSpan /*bytes*/) { feed.add_merged_entry(entry); });
  // The log lacks this refusal, so its event shows that the query has ended.
  RefusalEntry unlogged = list_logged_refusals(history).at(0);
  unlogged.refusal.window.start += 5s;
  feed.add_own_entry(unlogged);
  EXPECT_THAT(event_log.log_entries(0s), testing::SizeIs(20));
  std::vector<FaultEvent> events;
  for (int poll_count = 0; events.empty() && poll_count < 3000; ++poll_count) {
    events = event_log.log_entries(10s);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(events, ElementsAre(testing::Field(&FaultEvent::window, unlogged.refusal.window)));
}

TEST_P(MasterWithoutFrames, IdOfASupersededRefusalResolves) {
  const SimulatedHistory history = simulate_storm();
  const Window window = list_logged_refusals(history).at(0).refusal.window;
  EXPECT_TRUE(search_fault([&](auto /*zone*/) { return history.get_sources(); }, window).fault.has_value());
}

/// The parameters are the trip delay in ms, and whether the standby is down.
class LateFrames : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  /// The datagrams of the substation at `terminal:f` are 180 ms late from 900 until 2400 ms.
  static SimulatedHistory simulate_late_substation(const std::string& fault_keys) {
    const auto [trip_delay_ms, is_standby_down] = GetParam();
    return SimulatedHistory(
        fmt::format("seed = 5103\nduration_ms = 4000\ngrid.substations = 8\nnetwork.delay_ms = [2, 5]\n"
                    "protection.trip_delay_ms = {}\nevent = [{}{{at_ms = 1500, action = 'fault', name = 'f', {}}}, "
                    "{{at_ms = 900, action = 'impair', target = 'terminal:f', extra_delay_ms = 180, one_way = true, "
                    "duration_ms = 1500}}]\n",
                    trip_delay_ms, is_standby_down ? "{at_ms = 300, action = 'kill', target = 'area0-standby'}, " : "",
                    fault_keys));
  }
};

INSTANTIATE_TEST_SUITE_P(StalledSubstation, LateFrames, testing::Combine(testing::Values(0, 200), testing::Bool()));

TEST_P(LateFrames, LeaveOnlyTheRowOfTheFaultedZone) {
  for (const char* fault_keys : {"type = 'abc', local_clear_ms = 60",
                                 "type = 'ag', local_clear_ms = 20, single_pole = true, reclose_after_ms = 50"}) {
    const SimulatedHistory history = simulate_late_substation(fault_keys);
    EXPECT_THAT(history.get_report().violations, IsEmpty()) << fault_keys;
    EXPECT_EQ(history.get_report().healthy_master_refusal_count, 0) << fault_keys;
    EXPECT_EQ(history.get_report().healthy_refusal_count, 0) << fault_keys;
    EXPECT_THAT(history.list_fault_rows(), testing::Not(IsEmpty())) << fault_keys;
  }
}

TEST(SupersededRefusal, StandsIfEachMasterLackedAnotherEnd) {
  const std::string fault = "{at_ms = 1000, action = 'fault', type = 'abc', local_clear_ms = 60}";
  const SimulatedHistory undisturbed(format_scenario(fault));
  const OrderedJson ends = undisturbed.list_fault_rows().at(0)["executed_substations"];
  const SimulatedHistory history(format_scenario(
      fault + fmt::format(", {{at_ms = 800, action = 'cut', target = {}, peer = 'area0-primary', duration_ms = 600}}"
                          ", {{at_ms = 800, action = 'cut', target = {}, peer = 'area0-standby', duration_ms = 600}}",
                          ends.at(0).dump(), ends.at(1).dump())));
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_THAT(list_outcomes(history.list_fault_rows()), testing::Contains("refused"));
}

TEST(SupersededRefusal, StandsIfBothMastersCoverAGapThatHidTheFault) {
  // The masters' coverage bridges so short a gap.
  const SimulatedHistory history(
      format_scenario("{at_ms = 1000, action = 'fault', name = 'f', type = 'abc', local_clear_ms = 25},"
                      "{at_ms = 995, action = 'impair', target = 'terminal:f', extra_delay_ms = 100, one_way = true, "
                      "duration_ms = 45}"));
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_THAT(history.list_fault_rows(), testing::Not(IsEmpty()));
}

TEST(SupersededRefusal, StandsIfThePeerWasDown) {
  const SimulatedHistory history(format_scenario(
      "{at_ms = 200, action = 'kill', target = 'area0-primary'}, {at_ms = 1000, action = 'fault', name = 'f', "
      "local_clear_ms = 60}, {at_ms = 800, action = 'cut', target = 'terminal:f'}"));
  EXPECT_THAT(list_outcomes(history.list_fault_rows()),
              testing::AllOf(testing::Not(IsEmpty()), testing::Each("refused")));
}

TEST(SupersededRefusal, IsOmittedIfThePeerDiesJustAfterItsWindow) {
  const auto count_healthy_refusals = [](int kill_time_ms) {
    const SimulatedHistory history(format_scenario(fmt::format(
        "{{at_ms = 1000, action = 'fault', name = 'f', type = 'abc'}}, {{at_ms = 950, action = 'cut', target = "
        "'terminal:f', peer = 'area0-standby', duration_ms = 200}}, {{at_ms = {}, action = 'kill', target = "
        "'area0-primary'}}",
        kill_time_ms)));
    EXPECT_THAT(history.get_report().violations, IsEmpty());
    EXPECT_EQ(list_outcomes(history.list_fault_rows()).at(0), "on_time");
    return history.get_report().healthy_refusal_count;
  };
  EXPECT_EQ(count_healthy_refusals(2800), 0);
  // See journal/bugs/healthy-zones-read-refused.md.
  EXPECT_THAT(count_healthy_refusals(1300),
              has_known_bug("a master dies before it has logged its coverage", 0U, testing::Gt(0U)));
}

TEST(SupersededRefusal, IsUnconfirmedUntilThePeerCanHaveLoggedItsCoverage) {
  const SimulatedHistory history(format_scenario(
      "{at_ms = 1000, action = 'fault', name = 'f', local_clear_ms = 60}, {at_ms = 200, action = 'kill', "
      "target = 'area0-standby'}, {at_ms = 800, action = 'cut', target = 'terminal:f'}"));
  const auto query_primary_at = [&](Duration time) {
    HistorySource source = history.get_sources().front();
    source.query_progress = [&] {
      return MasterProgress{true, to_tick(history.get_record().description->started_at + time)};
    };
    return list_outcomes(history.list_fault_rows({source})).at(0);
  };
  EXPECT_EQ(query_primary_at(1500ms), "unconfirmed");
  EXPECT_EQ(query_primary_at(2700ms), "refused");
}

/// A fault ends within the trip delay, while the primary lacks one end for 39 ms. `standby_event` is an inline table.
SimulatedHistory simulate_fault_in_short_gap(const std::string& standby_event) {
  return SimulatedHistory(fmt::format(
      "seed = 5103\nduration_ms = 3000\ngrid.substations = 4\nnetwork.delay_ms = [2, 5]\n"
      "protection.trip_delay_ms = 200\nevent = [{{at_ms = 500, action = 'fault', name = 'f', local_clear_ms = 20, "
      "type = 'ag', single_pole = true, reclose_after_ms = 50, element_name = 'line s0001-s0002 138kV #2'}}, {}, "
      "{{at_ms = 500, action = 'cut', target = 'area0-primary', peer = 'terminal:f', duration_ms = 39}}]\n",
      standby_event));
}

TEST(FaultInShortGap, KeepsTheRefusalOfTheMasterWithTheLongerGap) {
  const SimulatedHistory history = simulate_fault_in_short_gap(
      "{at_ms = 400, action = 'cut', target = 'area0-standby', peer = 'terminal:f', duration_ms = 400}");
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_THAT(history.list_fault_rows(), testing::Not(IsEmpty()));
}

TEST(FaultInLateFrames, HasARowIfItEndsWithinTheTripDelay) {
  for (const int pause_time_ms : {495, 460}) {
    const SimulatedHistory history(fmt::format(
        "seed = 5103\nduration_ms = 3000\ngrid.substations = 4\nnetwork.delay_ms = [2, 5]\n"
        "protection.trip_delay_ms = 100\nevent = [{{at_ms = 500, action = 'fault', name = 'f', local_clear_ms = 40, "
        "type = 'ag', single_pole = true, reclose_after_ms = 300, element_name = 'line s0001-s0002 138kV #2'}}, "
        "{{at_ms = {}, action = 'pause', target = 'terminal:f', duration_ms = 170}}]\n",
        pause_time_ms));
    EXPECT_THAT(history.get_report().violations, IsEmpty()) << pause_time_ms;
    EXPECT_THAT(history.list_fault_rows(), testing::SizeIs(1)) << pause_time_ms;
  }
}

TEST(FaultInShortGap, IsReportedByALoneMaster) {
  const SimulatedHistory history =
      simulate_fault_in_short_gap("{at_ms = 400, action = 'kill', target = 'area0-standby'}");
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_THAT(history.list_fault_rows(), testing::Not(IsEmpty()));
}

TEST(RefusalMergedAfterARestart, GivesAnEventOrSignalsALoss) {
  const SimulatedHistory history(format_scenario(
      "{at_ms = 1000, action = 'fault', name = 'f', local_clear_ms = 60}, {at_ms = 800, action = 'cut', "
      "target = 'terminal:f', duration_ms = 600}"));
  const RefusalEntry refusal = list_logged_refusals(history).at(0);
  EventFeed feed(MasterEventLog::kFeedCapacity, refusal.refusal.window.start + 1s);
  MasterEventLog event_log(history.get_sources().back(), feed, 0s);
  feed.mark_earlier_history();
  event_log.log_entries(0s);
  ASSERT_TRUE(event_log.take_loss_flag());
  feed.add_merged_entry(refusal);
  event_log.log_entries(5s);
  const bool has_event = !event_log.log_entries(15s).empty();
  EXPECT_TRUE(has_event || event_log.take_loss_flag());
  event_log.log_entries(25s);
  EXPECT_FALSE(event_log.take_loss_flag());
}

TEST(RefusalEvent, HasTheIdOfItsRowEvenIfALaterRefusalIsVerifiedFirst) {
  const SimulatedHistory history(format_scenario(
      "{at_ms = 1000, action = 'fault', name = 'f', type = 'abc', local_clear_ms = 80}, {at_ms = 200, action = 'kill', "
      "target = 'area0-standby'}, {at_ms = 1004, action = 'kill', target = 'terminal:f'}"));
  MergedHistory merged(history.get_sources(), PageQuery{});
  std::optional<FaultHistory> row = merged.read_fault();
  while (row && (row->may_lack_decision || row->get_entries<RefusalEntry>().size() < 2)) {
    row = merged.read_fault();
  }
  std::vector<RefusalEntry> refusals = row.value().get_entries<RefusalEntry>();
  std::ranges::sort(refusals, std::greater(), [](const RefusalEntry& entry) { return entry.refusal.window.start; });
  ASSERT_NE(refusals.front().refusal.window, row->window);

  EventFeed feed(MasterEventLog::kFeedCapacity, Timestamp{});
  MasterEventLog event_log(history.get_sources().front(), feed, 0s);
  feed.add_own_entry(refusals.front());
  event_log.log_entries(0s);
  feed.add_own_entry(refusals.back());
  std::vector<FaultEvent> events = event_log.log_entries(200ms);
  for (int poll_count = 0; events.empty() && poll_count < 3000; ++poll_count) {
    std::this_thread::sleep_for(10ms);
    events = event_log.log_entries(400ms);
  }
  EXPECT_THAT(events, ElementsAre(testing::Field(&FaultEvent::window, row->window)));
}

TEST(RefusalEvent, HasTheIdOfItsRowEvenIfALaterRefusalNeedsNoVerification) {
  const SimulatedHistory history(format_scenario(
      "{at_ms = 1000, action = 'fault', name = 'f', type = 'abc', local_clear_ms = 30}, {at_ms = 200, action = 'kill', "
      "target = 'area0-standby'}, {at_ms = 1004, action = 'kill', target = 'terminal:f'},"
      "{at_ms = 1120, action = 'restart', target = 'terminal:f'}"));
  EventFeed feed(MasterEventLog::kFeedCapacity, Timestamp{});
  MasterEventLog event_log(history.get_sources().front(), feed, 0s);
  std::set<RefusalReason> reasons;
  history.get_record().final_logs.at(8).for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* refusal = std::get_if<RefusalEntry>(&entry)) {
      reasons.insert(refusal->refusal.reason);
    }
    feed.add_own_entry(entry);
  });
  ASSERT_THAT(reasons, testing::IsSupersetOf({RefusalReason::missing_frames, RefusalReason::bad_quality}));
  std::set<OrderedJson> row_ids;
  for (const OrderedJson& row : list_rows({history.get_sources().front()})) {
    row_ids.insert(row["id"]);
  }
  event_log.log_entries(0s);
  std::set<OrderedJson> event_ids;
  for (int poll_count = 0; event_ids.size() < row_ids.size() && poll_count < 3000; ++poll_count) {
    for (const FaultEvent& event : event_log.log_entries(10s)) {
      event_ids.insert(event.summary["id"]);
    }
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(event_ids, row_ids);
}

class ReturningStandby : public testing::TestWithParam<std::tuple<std::string, bool>> {};

INSTANTIATE_TEST_SUITE_P(StuckBreaker, ReturningStandby,
                         testing::Combine(testing::Values("line", "bus", "transformer"), testing::Bool()));

TEST_P(ReturningStandby, AddsNoRowToTheFaultThatItsPeerTripped) {
  const auto& [element, is_restart] = GetParam();
  const SimulatedHistory history(format_scenario(
      fmt::format("{{at_ms = 1000, action = 'fault', element = '{}', type = 'abc', stuck_breaker = true}},", element) +
      (is_restart ? "{at_ms = 700, action = 'kill', target = 'area0-standby'},"
                    "{at_ms = 1150, action = 'restart', target = 'area0-standby'}"
                  : "{at_ms = 700, action = 'cut', target = 'area0-standby', duration_ms = 450}")));
  EXPECT_THAT(history.get_report().violations, IsEmpty());
  EXPECT_THAT(list_outcomes(history.list_fault_rows()), ElementsAre("on_time"));
  for (const RefusalEntry& entry : list_logged_refusals(history)) {
    EXPECT_NE(entry.refusal.reason, RefusalReason::unexplained_differential);
  }
}

}  // namespace
}  // namespace wabp
