#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/history/zone_selection.hpp"
#include "operations/monitor/event_sequence.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/storage/log_directory.hpp"
#include "protection/rule/config_hash.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

constexpr Timestamp kCatalogTestStart = std::chrono::sys_days{std::chrono::year{2026} / 1 / 1};

class DiscardingSender final : public MessageSender {
 public:
  Timestamp send_message(NodeId /*destination*/, const Message& /*message*/, Timestamp now) override { return now; }
};

/// One master's log through restarts with changing configurations.
class CatalogTest : public testing::Test {
 protected:
  CatalogTest() { config.runtime.plan_id = "first"; }

  /// Runs the master at `time` with `config`, and logs `entries`.
  void run_master(Duration time, const std::vector<LogEntry>& entries = {}, bool has_catalog = true) const {
    SqliteLogStore store(directory.get_path(), AccessMode::read_write);
    const auto log =
        make_deterministic_log_service(config.master, store, Incarnation{},
                                       has_catalog ? make_log_catalog(make_catalog(config), "data") : LogCatalog{});
    log->record_catalog_use(config.master.id, kCatalogTestStart + time);
    std::ranges::for_each(entries, [&](const LogEntry& entry) { log->append_entry(entry); });
    DiscardingSender sender;
    log->on_timer(kCatalogTestStart + time, sender);
    log->flush_entries();
  }

  void expect_refusal(const std::string& expected_text) const {
    const std::size_t entry_count = count_entries();
    EXPECT_THAT([&] { run_master(1h, {EpochEntry{}}); }, testing::ThrowsMessage<InputError>(HasSubstr(expected_text)));
    EXPECT_EQ(count_entries(), entry_count);
  }

  std::size_t count_entries() const { return read_log(directory.get_path()).entries.size(); }

  /// Returns a decision on the first zone under the present `config`.
  DecisionEntry make_decision(Duration time) const {
    const ZoneConfig& zone = config.master.zones.front();
    DecisionEntry entry{.master = config.master.id,
                        .decision = {{zone.id, 1, to_tick(kCatalogTestStart + time)}},
                        .config_hash = compute_config_hash(zone, zone.settings)};
    for (const ZoneTerminal& terminal : zone.terminals) {
      entry.decision.breakers.push_back(terminal.terminal);
      entry.evidence.records.push_back({{.terminal = terminal.terminal}});
    }
    return entry;
  }

  std::vector<HistorySource> make_sources(const AreaCatalog& catalog) const {
    return {{&catalog, std::bind_front(read_log_page, directory.get_path()), [] { return std::nullopt; }}};
  }

  /// Explains each fault, oldest first, with the present `config`.
  std::vector<OrderedJson> explain_faults() const {
    const AreaCatalog catalog(config);
    MergedHistory history(make_sources(catalog), PageQuery{});
    std::vector<OrderedJson> explanations;
    while (const std::optional<FaultHistory> fault = history.read_fault()) {
      explanations.push_back(explain_fault(*fault));
    }
    return explanations;
  }

  void remove_zones_of(NodeId substation) {
    std::erase_if(config.master.zones, [&](const ZoneConfig& zone) {
      return std::ranges::count(zone.terminals, substation, &ZoneTerminal::substation) > 0;
    });
  }

  CoverageEntry make_coverage(Duration from, Duration until, std::optional<NodeId> omitted = std::nullopt) const {
    CoverageEntry coverage{
        .reporter = config.master.id, .area = config.master.area.id, .until = to_tick(kCatalogTestStart + until)};
    std::vector<NodeId> nodes = config.master.area.substations;
    nodes.push_back(kMasterServiceId);
    for (const NodeId node : nodes) {
      if (node != omitted) {
        coverage.substations.push_back({node, to_tick(kCatalogTestStart + from)});
      }
    }
    return coverage;
  }

  /// Gives `config` another area with one other zone and an empty log. Returns the first area's log.
  HistorySource start_second_area() {
    first_area_config = config;
    std::filesystem::rename(directory.get_path(), first_area_directory.get_path());
    std::filesystem::create_directory(directory.get_path());
    config.master.area.id = AreaId{1};
    config.master.zones = {first_zone};
    config.master.zones.front().id = ZoneId{100'000};
    return {&first_area_catalog.emplace(first_area_config),
            std::bind_front(read_log_page, first_area_directory.get_path()), [] { return std::nullopt; }};
  }

  TemporaryDirectory first_area_directory;
  MasterDaemonConfig first_area_config;
  std::optional<AreaCatalog> first_area_catalog;
  TemporaryDirectory directory;
  const Plan plan = make_scenario_plan({.substation_count = 12}, 1, std::nullopt);
  MasterDaemonConfig config = make_master_daemon_config(plan, plan.areas[0].masters[0], {});
  const ZoneConfig first_zone = config.master.zones.front();
};

TEST_F(CatalogTest, HistoryHasTheNamesAndSettingsAtTheTime) {
  run_master(0s, {make_decision(1s), OrderEntry{{{.scope = OrderScope::zone, .issued_at = kCatalogTestStart + 2s}}}});
  const OrderedJson first = explain_faults().at(0);
  config.master.zones.front().name = "renamed";
  config.master.zones.front().settings.pickup_milli_pu = 700;
  std::ranges::for_each(config.runtime.peers, [](PeerAddress& peer) { peer.name += "-renamed"; });
  run_master(10s, {make_decision(11s)});
  config.master.zones.erase(config.master.zones.begin());
  run_master(20s);

  const std::vector<OrderedJson> explanations = explain_faults();
  ASSERT_EQ(explanations.size(), 2);
  EXPECT_EQ(explanations[0], first);
  EXPECT_EQ(explanations[0]["zone"], first_zone.name);
  EXPECT_EQ(explanations[0]["rule"].at(0)["threshold_pu"], first_zone.settings.pickup_milli_pu / 1000.0);
  EXPECT_EQ(explanations[1]["zone"], "renamed");
  EXPECT_EQ(explanations[1]["rule"].at(0)["threshold_pu"], 0.7);
  EXPECT_THAT(explanations[1]["breakers"].dump(), HasSubstr("-renamed/"));

  const AreaCatalog catalog(config);
  std::vector<HistorySource> sources = make_sources(catalog);
  EXPECT_EQ(select_zone_sources(first_zone.name, sources), std::set{first_zone.id});
  MergedHistory history(sources, PageQuery{});
  EXPECT_EQ(read_audit_trail(history).at(0)["target"], first_zone.name);
}

TEST_F(CatalogTest, ADecisionOfTheMasterThatStillHasTheOldSettingsShowsThose) {
  const DecisionEntry decision = make_decision(11s);
  run_master(0s);
  config.master.zones.front().settings.pickup_milli_pu = 700;
  run_master(10s, {decision});
  EXPECT_EQ(explain_faults().at(0)["rule"].at(0)["threshold_pu"], first_zone.settings.pickup_milli_pu / 1000.0);
}

TEST_F(CatalogTest, ARefusalIsExplainedWithTheSettingsOfItsTime) {
  const Window window = make_decision(1s).decision.window;
  std::vector<LogEntry> entries{RefusalEntry{config.master.id, {window}}};
  for (const ZoneTerminal& member : first_zone.terminals) {
    entries.emplace_back(TraceEntry{window, member.terminal, window.start, {TraceSample{}}});
  }
  run_master(0s, entries);
  config.master.zones.front().settings.pickup_milli_pu = 700;
  run_master(10s);
  const AreaCatalog catalog(config);
  MergedHistory history(make_sources(catalog), window);
  EXPECT_EQ(explain_fault(find_fault(history, window).value())["rule"].at(0)["threshold_pu"],
            first_zone.settings.pickup_milli_pu / 1000.0);
}

TEST_F(CatalogTest, ASubstationHasGapsOnlyWhileItHadZones) {
  const Tick start = to_tick(kCatalogTestStart);
  const NodeId added = first_zone.terminals.at(0).substation;
  const std::string added_name = AreaCatalog(config).get_node_name(added);
  CoverageEntry coverage{.reporter = config.master.id, .until = start + 30s};
  for (const NodeId substation : config.master.area.substations) {
    if (substation != added) {
      coverage.substations.push_back({substation, start});
    }
  }
  const MasterDaemonConfig whole = config;
  remove_zones_of(added);
  const MasterDaemonConfig reduced = config;
  run_master(0s);
  config = whole;
  run_master(10s);
  config = reduced;
  run_master(20s, {coverage});

  const AreaCatalog catalog(config);
  const std::vector<AreaGap> gaps = MergedHistory(make_sources(catalog), PageQuery{}).find_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].gap.ticks.from, start + 10s);
  EXPECT_EQ(gaps[0].gap.ticks.until, start + 20s);
  EXPECT_THAT(gaps[0].catalog->get_node_names(gaps[0].gap.substations), testing::ElementsAre(added_name));

  const AreaCatalog whole_catalog(whole);
  MergedHistory history(make_sources(whole_catalog), {.first = start + 1s, .last = start + 2s});
  EXPECT_THAT(history.find_gaps(), testing::IsEmpty());
  history.require_zone_records();
  EXPECT_THAT(history.find_gaps().at(0).gap.substations, testing::Contains(added));

  std::vector<HistorySource> sources = make_sources(whole_catalog);
  sources.front().has_retired_area = true;
  EXPECT_THAT(MergedHistory(sources, {.first = start + 1s, .last = start + 2s}).find_gaps(), testing::SizeIs(1));
}

TEST_F(CatalogTest, TheTimeBeforeAZoneCameFromAnUnreadAreaIsAGap) {
  const Tick start = to_tick(kCatalogTestStart);
  const std::vector<ZoneConfig> all_zones = config.master.zones;
  config.master.zones.erase(config.master.zones.begin());
  const std::vector<ZoneConfig> own_zones = config.master.zones;
  run_master(0s);
  config.master.zones = all_zones;
  config.master.zones.front().former_areas = {{FormerArea{AreaId{7}, 1}}};
  run_master(10s, {make_coverage(0s, 30s)});
  const auto find_gaps = [&](const PageQuery& query, std::optional<ZoneId> selected_zone = std::nullopt) {
    const AreaCatalog catalog(config);
    MergedHistory history(make_sources(catalog), query);
    history.select_zones([&](const ZoneConfig& zone) { return zone.id == selected_zone.value_or(zone.id); });
    std::vector<TickInterval> gaps;
    std::ranges::transform(history.find_gaps(), std::back_inserter(gaps),
                           [](const AreaGap& item) { return item.gap.ticks; });
    return gaps;
  };
  const std::vector<TickInterval> expected_gaps{{start, start + 10s}};
  EXPECT_EQ(find_gaps({}), expected_gaps);
  EXPECT_EQ(find_gaps({}, first_zone.id), expected_gaps);
  EXPECT_THAT(find_gaps({}, own_zones.front().id), testing::IsEmpty());
  EXPECT_THAT(find_gaps({.first = start + 10s}), testing::IsEmpty());
  {
    const AreaCatalog catalog(config);
    MergedHistory audit(make_sources(catalog), PageQuery{});
    audit.select_orders();
    ASSERT_THAT(audit.find_gaps(), testing::SizeIs(1));
    EXPECT_EQ(audit.find_gaps()[0].gap.ticks, expected_gaps[0]);
  }

  config.master.zones = own_zones;
  run_master(20s);
  EXPECT_EQ(find_gaps({}, first_zone.id), expected_gaps) << "after the zone's removal";
}

TEST_F(CatalogTest, TheTimeAfterAZoneLeftForAnUnreadAreaIsAGapOfThatZone) {
  const Tick start = to_tick(kCatalogTestStart);
  const ZoneId removed_zone = config.master.zones.at(1).id;
  const OperatorOrder release{config.master.area.id, OrderAction::release, OrderScope::zone,
                              to_underlying(first_zone.id), start + 5s};
  run_master(0s, {OrderEntry{{release}}});
  config.master.zones.erase(config.master.zones.begin(), config.master.zones.begin() + 2);
  run_master(10s, {make_coverage(0s, 30s)});
  const AreaCatalog catalog(config);
  const auto find_gaps = [&](std::optional<ZoneId> selected_zone) {
    MergedHistory history(make_sources(catalog), PageQuery{});
    if (selected_zone) {
      history.select_zones([&](const ZoneConfig& zone) { return zone.id == selected_zone; });
      history.select_rows({*selected_zone});
    }
    std::vector<TickInterval> gaps;
    std::ranges::transform(history.find_gaps(), std::back_inserter(gaps),
                           [](const AreaGap& item) { return item.gap.ticks; });
    return gaps;
  };
  EXPECT_THAT(find_gaps(first_zone.id), testing::ElementsAre(TickInterval{start + 10s, start + 30s}));
  EXPECT_THAT(find_gaps(removed_zone), testing::IsEmpty());
  EXPECT_THAT(find_gaps(std::nullopt), testing::IsEmpty());
}

TEST_F(CatalogTest, ANameSelectsTheZonesThatItsZoneHasReplaced) {
  run_master(0s);
  ZoneConfig& successor = config.master.zones.front();
  successor.id = ZoneId{100'000};
  successor.name = "renamed";
  successor.predecessors = {{ZonePredecessor{first_zone.id}, ZonePredecessor{config.master.zones.at(1).id}}};
  run_master(10s);
  const AreaCatalog catalog(config);
  std::vector<HistorySource> sources = make_sources(catalog);
  EXPECT_THAT(select_zone_sources("renamed", sources), testing::ElementsAre(first_zone.id, successor.id));
}

TEST_F(CatalogTest, TheTimeBeforeAZoneSucceededOneOfAnUnreadAreaIsAGap) {
  run_master(0s);
  ZoneConfig& successor = config.master.zones.emplace_back(first_zone);
  successor.id = ZoneId{100'000};
  successor.former_areas = {{FormerArea{config.master.area.id, 1}}};
  successor.predecessors = {{ZonePredecessor{first_zone.id}}};
  run_master(10s, {make_coverage(0s, 30s)});
  const auto count_gaps = [&] {
    const AreaCatalog catalog(config);
    return MergedHistory(make_sources(catalog), PageQuery{}).find_gaps().size();
  };
  EXPECT_EQ(count_gaps(), 0);
  successor.predecessors = {{ZonePredecessor{ZoneId{99'999}}}};
  EXPECT_EQ(count_gaps(), 1);
}

TEST_F(CatalogTest, AFaultIsFoundInTheLogOfTheZonesFormerArea) {
  const DecisionEntry decision = make_decision(1s);
  run_master(0s, {decision});
  const AreaCatalog catalog(config);
  const auto get_sources = [&](std::optional<ZoneId> zone) {
    return zone ? std::vector<HistorySource>() : make_sources(catalog);
  };
  EXPECT_EQ(explain_fault(search_fault(get_sources, decision.decision.window).fault.value())["zone"], first_zone.name);
  EXPECT_FALSE(search_fault(get_sources, make_decision(5s).decision.window).fault);
}

TEST_F(CatalogTest, ATripByTheZonesFormerAreaOutranksTheRefusalOfItsNewOne) {
  const DecisionEntry decision = make_decision(1s);
  const Window& window = decision.decision.window;
  run_master(0s, {decision});
  const HistorySource former_source = start_second_area();
  config.master.zones.insert(config.master.zones.begin(), first_zone);
  const Window refused_window = make_decision(5s).decision.window;
  run_master(0s, {RefusalEntry{config.master.id, {window}}, RefusalEntry{config.master.id, {refused_window}}});
  const AreaCatalog catalog(config);
  const auto get_sources = [&](std::optional<ZoneId> zone) {
    return zone ? make_sources(catalog) : std::vector{make_sources(catalog).front(), former_source};
  };
  const FaultSearch search = search_fault(get_sources, window);
  EXPECT_EQ(search.fault.value().decision_copy_count, 1);
  EXPECT_EQ(search.fault.value().catalog->get_area().id, AreaId{0});
  EXPECT_EQ(explain_fault(search_fault(get_sources, refused_window).fault.value())["outcome"], "refused");
}

TEST_F(CatalogTest, AnEventReportNamesABreakerThatTheAreaLostBeforeTheFault) {
  const ZoneTerminal breaker = first_zone.breakers.at(0);
  const std::string breaker_name = AreaCatalog(config).get_terminal_name(breaker.terminal);
  OrderEntry block;
  block.signed_order.order = {
      .action = OrderAction::block, .scope = OrderScope::breaker, .target = to_underlying(breaker.terminal)};
  block.signed_order.order.issued_at = kCatalogTestStart + 1s;
  run_master(0s, {SwitchingEntry{breaker.terminal, kCatalogTestStart + 1s}, block});
  remove_zones_of(breaker.substation);
  const DecisionEntry decision = make_decision(1400ms);
  run_master(1200ms, {decision});
  const AreaCatalog catalog(config);
  MergedHistory history(make_sources(catalog), decision.decision.window);
  const AreaEvent event = read_area_event(make_sources(catalog), history.read_fault().value());
  const std::string text = format_event_sequence(event);
  EXPECT_THAT(text, testing::ContainsRegex(R"("breaker_opened","[^"]+",")" + breaker_name + '"'));
  EXPECT_THAT(text, HasSubstr(R"("order_block","",")" + breaker_name + '"'));
}

/// Two areas run `first_zone` at once, as during the deployment of its move from area 0 to area 1.
class MovingZoneHistoryTest : public CatalogTest {
 protected:
  static constexpr NodeId kNewMaster{60'000};

  /// Logs the entries in one master of each area.
  void run_areas(const std::vector<LogEntry>& former_entries, const std::vector<LogEntry>& new_entries) {
    run_master(0s, former_entries);
    sources.push_back(start_second_area());
    config.master.zones = {first_zone};
    config.master.id = kNewMaster;
    config.master.name = "new-primary";
    config.master.area.masters = {kNewMaster, NodeId{60'001}};
    run_master(0s, new_entries);
    sources.push_back(make_sources(new_catalog.emplace(config)).front());
  }

  /// Expects that the explanation agrees with the listed row in either order of the sources, and returns it.
  OrderedJson explain_listed_row() {
    const auto get_sources = [&](std::optional<ZoneId> zone) { return zone ? make_sources(*new_catalog) : sources; };
    OrderedJson explanation;
    for (int round = 0; round < 2; ++round) {
      std::ranges::reverse(sources);
      const FaultHistory row = MergedHistory(sources, PageQuery{}).read_fault().value();
      explanation = explain_fault(search_fault(get_sources, row.window).fault.value());
      const OrderedJson summary = summarize_fault(row);
      for (const auto& [key, value] : summary.items()) {
        EXPECT_EQ(explanation[key], value) << key;
      }
    }
    return explanation;
  }

  const NodeId former_master = config.master.id;
  const std::string former_master_name = config.master.name;
  const DecisionEntry decision = make_decision(1s);
  const Window window = decision.decision.window;
  std::optional<AreaCatalog> new_catalog;
  std::vector<HistorySource> sources;
};

TEST_F(MovingZoneHistoryTest, ARowNamesTheAreaAndMasterWhoseCommandWasAccepted) {
  const NodeId target = first_zone.terminals.front().substation;
  DecisionEntry new_decision = decision;
  new_decision.master = kNewMaster;
  run_areas(
      {decision, OutcomeEntry{former_master, window, Outcome::late, {{target, Verdict::blocked, Epoch{2}}}}},
      {new_decision, OutcomeEntry{kNewMaster, window, Outcome::late, {{target, Verdict::config_mismatch, Epoch{4}}}}});
  const OrderedJson explanation = explain_listed_row();
  EXPECT_EQ(explanation["area"], 0);
  EXPECT_EQ(explanation["epoch"], 2);
  EXPECT_EQ(explanation["master"], former_master_name);
  EXPECT_THAT(explanation["timeline"].dump(), HasSubstr("new-primary"));
  const FaultHistory row = MergedHistory(sources, PageQuery{}).read_fault().value();
  // One master of each area does not make two copies.
  EXPECT_EQ(row.decision_copy_count, 1);
  EXPECT_THAT(format_event_sequence(read_area_event({sources.front()}, row)), HasSubstr("config_mismatch"));
}

TEST_F(MovingZoneHistoryTest, AnExplanationHasTheRefusalsOfBothAreas) {
  const auto make_refusal = [&](NodeId reporter, Duration delay, const ZoneTerminal& missing) {
    const Window candidate{window.zone, window.stage, to_tick(window.start + delay)};
    return RefusalEntry{reporter, {candidate, RefusalReason::missing_frames, {missing.substation}}};
  };
  run_areas({make_refusal(former_master, 0ms, first_zone.terminals.at(0))},
            {make_refusal(kNewMaster, 0ms, first_zone.terminals.at(1)),
             make_refusal(kNewMaster, 1ms, first_zone.terminals.at(1))});
  EXPECT_EQ(explain_listed_row()["missing_substations"].size(), 2);
}

TEST_F(CatalogTest, TheTimeBetweenTheTwoAreasOfAZoneIsAGap) {
  const Tick start = to_tick(kCatalogTestStart);
  run_master(0s);
  config.master.zones.erase(config.master.zones.begin());
  run_master(10s, {make_coverage(0s, 30s)});
  const HistorySource former_source = start_second_area();
  run_master(0s, {make_coverage(0s, 30s)});
  config.master.zones.insert(config.master.zones.begin(), first_zone);
  const AreaCatalog catalog(config);
  const std::vector sources{make_sources(catalog).front(), former_source};
  const auto expect_gap_until = [&](Tick end) {
    const std::vector<AreaGap> gaps =
        MergedHistory(sources, {.first = start + 1s, .last = start + 25s - 1ms}).find_gaps();
    ASSERT_EQ(gaps.size(), 1);
    EXPECT_EQ(gaps[0].gap.ticks.from, start + 10s);
    EXPECT_EQ(gaps[0].gap.ticks.until, end);
  };
  expect_gap_until(start + 25s);
  run_master(20s);
  expect_gap_until(start + 20s);
}

TEST_F(CatalogTest, ALogThatAnotherPlanAcceptedSurvivesThatPlansRevisions) {
  run_master(0s);
  config.runtime.plan_id = "second";
  run_master(1s);
  config.master.zones.pop_back();
  EXPECT_NO_THROW(run_master(2s));
  config.runtime.plan_id = "third";
  expect_refusal("missing");
}

TEST_F(CatalogTest, TheLogOfAnotherSubstationIsRefused) {
  const auto make_substation_catalog = [&](std::size_t index) {
    return make_log_catalog(
        make_catalog(SubstationDaemonConfig{make_substation_config(plan, plan.areas[0].substations[index])}), "data");
  };
  const LogCatalog own = make_substation_catalog(0);
  EXPECT_NO_THROW(own.check_log(own.parts));
  EXPECT_THROW(own.check_log(make_substation_catalog(1).parts), ForeignLogError);
}

TEST_F(CatalogTest, ALimitedAnswerKeepsTheGapThatStillLasts) {
  std::vector<LogEntry> entries{make_coverage(0s, 1s)};
  const NodeId stopped = config.master.area.substations.back();
  for (const auto from : {1s, 10s, 20s}) {
    entries.emplace_back(make_coverage(from, from + 5s, stopped));
  }
  run_master(0s, entries);
  const AreaCatalog catalog(config);
  const OrderedJson gaps = describe_completeness(MergedHistory(make_sources(catalog), PageQuery{}), 2)["gaps"];
  ASSERT_EQ(gaps.size(), 2);
  EXPECT_EQ(gaps[1]["substations"], OrderedJson::array({catalog.get_node_name(stopped)}));
}

TEST_F(CatalogTest, ARefusalInTwoAreasLogsBelongsToTheOneThatHadItsZone) {
  const RefusalEntry refusal{first_zone.terminals.front().substation, {make_decision(1s).decision.window}};
  run_master(0s, {refusal});
  const HistorySource former_source = start_second_area();
  run_master(0s, {refusal});
  const AreaCatalog catalog(config);
  MergedHistory history({make_sources(catalog).front(), former_source}, PageQuery{});
  EXPECT_EQ(summarize_fault(history.read_fault().value())["zone"], first_zone.name);
}

TEST_F(CatalogTest, ASubstationThatMayHaveBeenAddedWhileTheLogsWereLostHasAGap) {
  const NodeId added = first_zone.terminals.at(0).substation;
  const MasterDaemonConfig whole = config;
  remove_zones_of(added);
  CoverageEntry refilled = make_coverage(0s, 30s, added);
  refilled.reporter = refilled.substations.front().substation;
  refilled.substations.pop_back();
  run_master(0s, {make_coverage(0s, 10s, added), refilled});
  config = whole;
  run_master(20050ms, {make_coverage(20s, 30s)});
  const AreaCatalog catalog(config);
  const Tick start = to_tick(kCatalogTestStart);
  const auto gaps = MergedHistory(make_sources(catalog), {.first = start, .last = start + 15s}).find_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].gap.ticks.from, start + 10s);
  EXPECT_THAT(gaps[0].gap.substations, testing::ElementsAre(added));
}

TEST_F(CatalogTest, AnUnchangedCatalogIsStoredOnce) {
  run_master(0s);
  const std::size_t entry_count = count_entries();
  run_master(1s);
  EXPECT_EQ(count_entries(), entry_count + 1);
}

TEST_F(CatalogTest, EntriesFromBeforeTheFirstCatalogTakeItsNames) {
  config.runtime.plan_id.reset();
  run_master(0s, {make_decision(1s)}, /*has_catalog=*/false);
  run_master(10s);
  config.master.zones.front().name = "renamed";
  run_master(20s);
  EXPECT_EQ(explain_faults().at(0)["zone"], first_zone.name);
}

TEST_F(CatalogTest, ANewPlanRefusesALogWithoutACatalog) {
  run_master(0s, {make_decision(1s)}, /*has_catalog=*/false);
  expect_refusal("release 0.4.0 or earlier");
}

TEST_F(CatalogTest, TheLogOfAnotherAreaOfThePlanIsRefused) {
  run_master(0s);
  config.master.area.id = AreaId{1};
  config.master.id = config.master.area.masters[0] = NodeId{100};
  config.master.zones.clear();
  expect_refusal("this log is from a master of area 0");
  const AreaCatalog catalog(config);
  EXPECT_THAT(MergedHistory(make_sources(catalog), PageQuery{}).get_errors(),
              testing::ElementsAre(HasSubstr("another area")));
}

TEST_F(CatalogTest, AnotherPlanIsAcceptedOnlyWithTheSameZones) {
  run_master(0s);
  config.runtime.plan_id = "second";
  run_master(10s);
  config.runtime.plan_id = "third";
  std::swap(config.master.zones[0].name, config.master.zones[1].name);
  expect_refusal("zone 0 is \"" + first_zone.name + "\" in this log");
}

TEST_F(CatalogTest, ACopyOfThePlanThatGaveAnIdToOtherPlantIsRefused) {
  run_master(0s);
  std::swap(config.master.zones[0].id, config.master.zones[1].id);
  expect_refusal("could come to mean other plant");
}

}  // namespace
}  // namespace wabp
