#include "common/core/random.hpp"
#include "operations/admin/history_routes.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/area_event.hpp"
#include "operations/monitoring/logged_area.hpp"

namespace wabp {
namespace {

class HistoryRows : public LoggedArea {
 protected:
  static RefusalEntry make_refusal(int start_ms, std::uint32_t zone = 7) {
    return {.reporter = kStandby, .refusal = {.window = {ZoneId{zone}, 1, Tick{start_ms * 1ms}}}};
  }

  static RefusalEntry make_unexplained(int start_ms, int time_ms) {
    RefusalEntry entry = make_refusal(start_ms);
    entry.refusal.reason = RefusalReason::unexplained_differential;
    entry.time = Timestamp{time_ms * 1ms};
    return entry;
  }

  static std::vector<std::string> list_ids(const OrderedJson& rows) {
    std::vector<std::string> ids;
    for (const OrderedJson& row : rows) {
      ids.push_back(row["id"]);
    }
    return ids;
  }

  void expect_rows(const LogContents& log, std::vector<std::string> expected_ids) {
    write_log(primary.runtime.data_directory, log);
    EXPECT_EQ(list_ids(list_faults()), expected_ids);
    std::ranges::reverse(expected_ids);
    EXPECT_EQ(list_ids(list_faults({.order = SortOrder::descending})), expected_ids);
  }

  /// Zone 7 has decisions among its refusals, and zone 8 an unbroken series of refusals.
  void write_random_log() {
    Random random(1);
    LogContents log;
    for (int start_ms = 1000; start_ms < 8000; start_ms += 1 + static_cast<int>(60 * random.draw_uniform())) {
      log.entries.emplace_back(make_refusal(start_ms, 8));
      RefusalEntry refusal = make_refusal(start_ms);
      if (const double draw = random.draw_uniform(); draw < 0.1) {
        log.entries.emplace_back(make_decision_entry(kPrimary, start_ms));
      } else if (draw < 0.7) {
        refusal.refusal.reason = draw < 0.2 ? RefusalReason::window_closed : RefusalReason::missing_frames;
        log.entries.emplace_back(refusal);
      } else if (draw < 0.8) {
        log.entries.emplace_back(make_unexplained(start_ms, start_ms + static_cast<int>(12'000 * (draw - 0.7))));
      }
    }
    write_log(primary.runtime.data_directory, log);
    entries = log.entries;
  }

  std::vector<LogEntry> entries;
};

TEST_F(HistoryRows, DecisionOverridesEachRefusalThatOverlapsIt) {
  expect_rows({.entries = {make_refusal(5), make_refusal(40), make_decision_entry(kPrimary, 100), make_refusal(120),
                           make_refusal(210)}},
              {"7-1-5", "7-1-100", "7-1-210"});
}

TEST_F(HistoryRows, UnexplainedDifferentialSharesTheRowOfTheTripThatEndsIt) {
  expect_rows(
      {.entries = {make_unexplained(1900, 1990), make_decision_entry(kPrimary, 2700), make_unexplained(1900, 2705),
                   make_unexplained(5000, 5090), make_decision_entry(kPrimary, 5300), make_unexplained(8000, 8090),
                   make_decision_entry(kPrimary, 9100), make_unexplained(8000, 9105)}},
      {"7-1-2700", "7-1-5000", "7-1-5300", "7-1-8000", "7-1-9100"});
}

TEST_F(HistoryRows, RowHasTheReasonUnexplainedDifferentialOnlyWithoutAnother) {
  write_log(primary.runtime.data_directory,
            {.entries = {make_unexplained(100, 190), make_refusal(110), make_refusal(500), make_unexplained(510, 600),
                         make_unexplained(900, 990)}});
  const OrderedJson rows = list_faults();
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0]["reason"], "missing_frames");
  EXPECT_EQ(rows[1]["reason"], "missing_frames");
  EXPECT_EQ(rows[2]["reason"], "unexplained_differential");
}

TEST_F(HistoryRows, MastersReasonOutranksThatOfASubstationWithAnyNodeId) {
  const AreaCatalog catalog(primary);
  const Window window = make_refusal(100).refusal.window;
  for (const NodeId substation : {NodeId{0}, NodeId{200}}) {
    FaultHistory fault{&catalog, window};
    fault.entries.insert(encode_entry(RefusalEntry{substation, {window, RefusalReason::no_holder}}));
    EXPECT_EQ(summarize_fault(fault)["reason"], "no_holder");
    fault.entries.insert(encode_entry(RefusalEntry{kStandby, {window, RefusalReason::contradictory_evidence}}));
    EXPECT_EQ(summarize_fault(fault)["reason"], "contradictory_evidence");
  }
}

TEST_F(HistoryRows, FaultThatFollowsAClearanceHasItsOwnRow) {
  const auto make_clearance = [](NodeId master, int start_ms) {
    RefusalEntry entry = make_refusal(start_ms);
    entry.reporter = master;
    entry.refusal.reason = RefusalReason::cleared_by_main;
    return entry;
  };
  expect_rows({.entries = {make_clearance(kPrimary, 100), make_clearance(kStandby, 103), make_clearance(kPrimary, 170),
                           make_clearance(kStandby, 172), make_clearance(kPrimary, 500),
                           make_decision_entry(kPrimary, 525), make_clearance(kStandby, 900),
                           make_decision_entry(kPrimary, 902), make_clearance(kPrimary, 1300), make_refusal(1350)}},
              {"7-1-100", "7-1-170", "7-1-500", "7-1-525", "7-1-902", "7-1-1300"});
}

TEST_F(HistoryRows, RefusalsOfOneFaultShareARowAcrossAWholeSecond) {
  expect_rows({.entries = {make_refusal(1999), make_refusal(2001)}}, {"7-1-1999"});
}

TEST_F(HistoryRows, RowOfSeveralRefusalsIsSortedByItsOwnTime) {
  expect_rows({.entries = {make_refusal(100, 8), make_decision_entry(kPrimary, 130), make_refusal(160, 8)}},
              {"8-1-100", "7-1-130"});
}

/// Zone 9 is the dead-station stage, with a delay of 250 ms, of the substation that the refusals of zone 7 name.
TEST_F(HistoryRows, RefusalDuringTheTripDelayOfADecidedFaultSharesItsRow) {
  for (MasterDaemonConfig* config : {&primary, &standby}) {
    std::ranges::find(config->master.zones, ZoneId{7}, &ZoneConfig::id)->settings.trip_delay = 256ms;
  }
  expect_rows({.entries = {make_decision_entry(kPrimary, 1900), make_refusal(2150), make_refusal(2500)}},
              {"7-1-1900", "7-1-2500"});
}

class DeadStationRows : public HistoryRows {
 protected:
  DeadStationRows() {
    for (MasterDaemonConfig* config : {&primary, &standby}) {
      config->master.zones.push_back({.id = ZoneId{9},
                                      .name = "dead station",
                                      .kind = ZoneKind::dead_station,
                                      .area = config->master.area.id,
                                      .dead_station = DeadStationConfig{kSubstation, 250ms}});
    }
  }

  static LogContents make_station_refusals(std::initializer_list<int> starts_ms) {
    LogContents log;
    for (const int start_ms : starts_ms) {
      RefusalEntry entry = make_refusal(start_ms);
      entry.refusal.substations = {kSubstation};
      log.entries.emplace_back(entry);
    }
    return log;
  }

  const Window stage_window{ZoneId{9}, kDeadStationStage, Tick{1250ms}};
};

TEST_F(DeadStationRows, RefusedStageLeavesEachFaultItsRow) {
  LogContents log = make_station_refusals({1000, 1200});
  log.entries.emplace_back(RefusalEntry{.reporter = kStandby, .refusal = {.window = stage_window}});
  expect_rows(log, {"7-1-1000", "7-1-1200", "9-3-1250"});
}

TEST_F(DeadStationRows, DecidedStageIncludesOnlyTheRefusalsOfItsFaultAndIsListedAtTheirTimes) {
  LogContents log = make_station_refusals({750, 1000, 1090, 1180, 1270, 1360, 1450, 2300});
  log.entries.emplace_back(DecisionEntry{.master = kPrimary, .decision = {.window = stage_window}});
  expect_rows(log, {"7-1-750", "9-3-1250", "7-1-2300"});
  for (const Tick first : {Tick{950ms}, Tick{1400ms}}) {
    EXPECT_THAT(list_ids(list_faults({.first = first, .last = first + 100ms})), testing::ElementsAre("9-3-1250"));
  }
}

TEST_F(HistoryRows, TimeFiltersPartitionTheRowsAndChangeNone) {
  write_random_log();
  const OrderedJson all_rows = list_faults({.order = SortOrder::descending});
  ASSERT_GT(all_rows.size(), 100);
  OrderedJson filtered_rows = OrderedJson::array();
  for (Tick last{8100ms}; last > Tick{900ms}; last -= 97ms) {
    const OrderedJson rows = list_faults({.first = last - 96ms, .last = last, .order = SortOrder::descending});
    filtered_rows.insert(filtered_rows.end(), rows.begin(), rows.end());
  }
  ASSERT_EQ(list_ids(filtered_rows), list_ids(all_rows));
  EXPECT_TRUE(filtered_rows == all_rows);
  std::reverse(filtered_rows.begin(), filtered_rows.end());
  EXPECT_TRUE(filtered_rows == list_faults());
}

TEST_F(HistoryRows, EachEntryIsInOneRowAndItsIdExplainsThatRow) {
  write_random_log();
  const MasterClients clients = make_clients();
  MergedHistory history(get_history_sources(clients), PageQuery{.order = SortOrder::descending});
  std::size_t entry_count = 0;
  while (const std::optional<FaultHistory> row = history.read_fault()) {
    entry_count += row->entries.size();
    LogEntry entry;
    ASSERT_TRUE(decode_entry(*row->entries.rbegin(), entry));
    MergedHistory nearby_history(get_history_sources(clients), *get_window(entry));
    ASSERT_EQ(find_fault(nearby_history, *get_window(entry)).value().entries, row->entries);
  }
  EXPECT_EQ(entry_count, entries.size());
}

TEST_F(HistoryRows, PagesReturnEachRowOnceAlthoughMoreRowsThanTheLimitShareATime) {
  LogContents log;
  for (std::uint32_t zone = 1; zone <= 7; ++zone) {
    log.entries.insert(log.entries.end(), {make_refusal(100, zone), make_refusal(150, zone), make_refusal(400, zone)});
  }
  write_log(primary.runtime.data_directory, log);
  const MasterClients clients = make_clients();
  const HttpRoutes routes = make_history_routes([&](const auto& /*zone*/) { return get_history_sources(clients); });
  HttpRequest request;
  request.parameters["limit"] = "3";
  std::vector<std::string> paged_ids;
  for (int page_index = 0; page_index < 6; ++page_index) {
    const OrderedJson page = OrderedJson::parse(routes.at("/api/v1/decisions").handle_request(request).body);
    std::ranges::copy(list_ids(page["decisions"]), std::back_inserter(paged_ids));
    request.parameters["before"] = paged_ids.back();
  }
  EXPECT_EQ(paged_ids.size(), 14);
  EXPECT_EQ(paged_ids, list_ids(list_faults({.order = SortOrder::descending})));
}

TEST_F(HistoryRows, SelectedZoneHasItsRowsAndAllOutagesWithoutTheOtherDecisions) {
  constexpr ZoneId kSelectedZone{8};
  constexpr ZoneId kStationZone{9};
  primary.master.zones.push_back({.id = kSelectedZone});
  primary.master.zones.push_back({.id = kStationZone, .dead_station = DeadStationConfig{kSubstation, 250ms}});
  const auto make_decision = [](Window window) { return DecisionEntry{.decision = {window, {TerminalId{1}}}}; };
  RefusalEntry station_refusal = make_refusal(3000, 8);
  station_refusal.refusal.substations = {kSubstation};
  RefusalEntry outage = make_refusal(5000);
  outage.reporter = kSubstation;
  outage.refusal.substations = {kSubstation};
  LogContents log{.entries = {make_refusal(990, 8), make_decision({kSelectedZone, 1, Tick{1000ms}}), make_refusal(1990),
                              make_decision_entry(kPrimary, 2000), station_refusal,
                              make_decision({kStationZone, kDeadStationStage, Tick{3200ms}}), outage}};
  for (int index = 0; index < 3000; ++index) {
    log.entries.emplace_back(make_decision_entry(kPrimary, 10'000 + 100 * index));
  }
  write_log(primary.runtime.data_directory, log);
  const MasterClients clients = make_clients();
  HistorySource source = get_history_sources(clients).front();
  std::size_t entry_count = 0;
  source.read_page = [&, route = make_log_route(source)](const PageQuery& query) {
    LogPage page = decode_log_page(route.handle_request(parse_request_target(make_log_target(query))).body);
    entry_count += query.order == SortOrder::descending && query.first == Tick{} ? page.entries.size() : 0;
    return page;
  };
  const auto read_rows = [](MergedHistory& history) {
    OrderedJson rows = OrderedJson::array();
    while (const auto fault = history.read_fault()) {
      rows.push_back(summarize_fault(*fault));
    }
    return rows;
  };
  MergedHistory selection({source}, {.order = SortOrder::descending});
  selection.select_rows({kSelectedZone});
  const OrderedJson rows = read_rows(selection);
  EXPECT_LT(entry_count, 1100);

  MergedHistory whole({source}, {.order = SortOrder::descending});
  const OrderedJson all_rows = read_rows(whole);
  ASSERT_EQ(all_rows.size(), 3003);
  EXPECT_EQ(rows, OrderedJson::array({all_rows[3000], all_rows[3002]}));
  EXPECT_EQ(rows.at(0).at("zone_id"), 9);
  EXPECT_EQ(describe_completeness(selection), describe_completeness(whole));
  EXPECT_THAT(
      whole.find_gaps(),
      testing::Contains(testing::Truly([](const AreaGap& item) { return item.gap.ticks.from == Tick{5000ms}; })));
}

TEST_F(HistoryRows, LateTripIsUnconfirmedWhileAnotherAreaMayOwnItsZone) {
  LogContents log{
      .entries = {OrderEntry{
          {.order = {
               .action = OrderAction::release, .scope = OrderScope::zone, .target = 7, .issued_at = Timestamp{2s}}}}}};
  for (const int start_ms : {1000, 3000}) {
    log.entries.emplace_back(make_decision_entry(kPrimary, start_ms));
    log.entries.emplace_back(OutcomeEntry{kSubstation, make_numbered_decision(start_ms).window, Outcome::late});
  }
  write_log(primary.runtime.data_directory, log);
  const OrderedJson rows = list_faults();
  EXPECT_EQ(rows.at(0)["outcome"], "late");
  EXPECT_EQ(rows.at(1)["outcome"], "unconfirmed");
}

TEST_F(HistoryRows, EventHasItsFaultEvenIfOnlyAnotherAreaLoggedIt) {
  write_log(primary.runtime.data_directory, {.entries = {make_refusal(1000)}});
  const MasterClients clients = make_clients();
  const std::vector<HistorySource> sources = get_history_sources(clients);
  for (const auto& [start_ms, expected_count] : {std::pair(1000, 1U), {1300, 2U}}) {
    const RefusalEntry refusal = make_refusal(start_ms);
    FaultHistory fault{sources.front().catalog, refusal.refusal.window};
    fault.entries.insert(encode_entry(refusal));
    EXPECT_EQ(read_area_event(sources, fault).faults.size(), expected_count);
  }
}

TEST_F(HistoryRows, RefusalIsUnconfirmedWhileAnotherAreaMayOwnItsZone) {
  const auto make_order = [](OrderAction action, int time_ms, std::uint32_t ownership_id) {
    return OrderEntry{{.order = {.action = action,
                                 .scope = OrderScope::zone,
                                 .target = 7,
                                 .issued_at = Timestamp{time_ms * 1ms},
                                 .ownership_id = ownership_id}}};
  };
  write_log(primary.runtime.data_directory,
            {.entries = {make_refusal(1000), make_order(OrderAction::release, 2000, 0), make_refusal(3000),
                         make_order(OrderAction::adopt, 4000, 5), make_refusal(5000)}});
  const auto list_outcomes = [&] {
    std::vector<std::string> outcomes;
    for (const OrderedJson& row : list_faults()) {
      outcomes.push_back(row["outcome"]);
    }
    return outcomes;
  };
  EXPECT_THAT(list_outcomes(), testing::ElementsAre("refused", "unconfirmed", "unconfirmed"));
  // `action` is that of the latest order on the zone's ownership.
  const auto query_running_master = [&](OrderAction action) {
    const MasterClients clients = make_clients();
    HistorySource source = get_history_sources(clients).front();
    const MasterStatus status{.time = Tick{60s}, .settings = {make_order(action, 4000, 0).signed_order.order}};
    source.query_progress = [&] {
      return make_clients().front().read_progress(make_status_json(*source.catalog, status));
    };
    MergedHistory history({source}, PageQuery{.first = Tick{3000ms}});
    return summarize_fault(history.read_fault().value())["outcome"].get<std::string>();
  };
  EXPECT_EQ(query_running_master(OrderAction::release), "unconfirmed");
  EXPECT_EQ(query_running_master(OrderAction::adopt), "unconfirmed") << "after `rollout abort`";
  // The area now has the files of the zone's new owner.
  primary.master.zones.front().ownership_id = standby.master.zones.front().ownership_id = 5;
  EXPECT_THAT(list_outcomes(), testing::ElementsAre("unconfirmed", "unconfirmed", "refused"));
}

TEST_F(HistoryRows, RefusalOfAStandbyIsUnconfirmedWithoutTheHoldersReports) {
  RefusalEntry refusal = make_refusal(1000);
  const auto get_outcome = [&](std::vector<LogEntry> log_entries) {
    std::filesystem::remove_all(standby.runtime.data_directory);
    write_log(standby.runtime.data_directory, {.entries = std::move(log_entries)});
    return list_faults().at(0).at("outcome").get<std::string>();
  };
  const auto make_holder_coverage = [](Tick until) {
    return CoverageEntry{.reporter = kPrimary,
                         .until = until,
                         .substations = {{kMasterServiceId, Tick{10ms}}, {kOwnOrdersId, Tick{10ms}}}};
  };
  refusal.time = Timestamp{1090ms};
  EXPECT_EQ(get_outcome({refusal}), "refused");
  refusal.time = Timestamp{1500ms};
  EXPECT_EQ(get_outcome({refusal, make_holder_coverage(Tick{900ms})}), "unconfirmed");
  EXPECT_EQ(get_outcome({refusal, make_holder_coverage(Tick{1200ms})}), "refused");
  // One end that hears no holder does not show that the other end had no command.
  RefusalEntry end_refusal = refusal;
  end_refusal.reporter = NodeId{999};
  end_refusal.refusal.reason = RefusalReason::no_holder;
  EXPECT_EQ(get_outcome({refusal, end_refusal}), "unconfirmed");
  EXPECT_EQ(get_outcome({end_refusal}), "unconfirmed");
  EXPECT_EQ(get_outcome({refusal, end_refusal, make_holder_coverage(Tick{1200ms})}), "refused");
  write_log(primary.runtime.data_directory, {.entries = {make_holder_coverage(Tick{900ms})}});
  // A readable log that ends before the fault lacks the reports too, until the substation's own log has arrived.
  EXPECT_EQ(get_outcome({refusal}), "unconfirmed");
  EXPECT_EQ(get_outcome({refusal, CoverageEntry{kStandby, {}, Tick{3000ms}, {{kSubstation, Tick{2000ms}}}}}),
            "unconfirmed");
  EXPECT_EQ(get_outcome({refusal, CoverageEntry{kSubstation, {}, Tick{3000ms}, {{kSubstation, Tick{2000ms}}}}}),
            "refused");
  EXPECT_EQ(get_outcome({refusal, CoverageEntry{kStandby, {}, Tick{3000ms}, {{kSubstation, Tick{900ms}}}}}), "refused");
}

}  // namespace
}  // namespace wabp
