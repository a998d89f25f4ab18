// Expected failures for outputs that depend on state of which one master, or one area, has no copy.

#include <fmt/core.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/monitor/master_client.hpp"
#include "operations/outstation/point_sampler.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/storage/log_directory.hpp"
#include "support/expected_failure.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

OrderedJson summarize_own_status(AreaHarness& harness, NodeId master) {
  const MasterDaemonConfig config = make_master_daemon_config(harness.plan, master, {});
  const AreaCatalog catalog(config);
  return summarize_area(catalog, {make_status_json(catalog, harness.get_status(master))});
}

/// Returns whether `master` reports `point` as off with good quality.
bool is_point_valid_and_off(AreaHarness& harness, NodeId master, PointAddress point) {
  const MasterDaemonConfig config = make_master_daemon_config(harness.plan, master, {});
  const AreaCatalog catalog(config);
  const MasterStatus status = harness.get_status(master);
  const OrderedJson summary = summarize_own_status(harness, master);
  return !std::ranges::binary_search(list_on_addresses(catalog, status, summary), point) &&
         !std::ranges::binary_search(list_unknown_addresses(catalog, status, summary), point);
}

// See journal/status-of-one-master.md.
TEST(PartialKnowledge, PointsIncludeThePeersAlarms) {
  AreaHarness harness("");
  const NodeId holder = harness.get_holder();
  const NodeId standby = get_peer_master(harness.area, holder);
  const PointAddress point = get_address(Alarm::clock_holdover);
  ASSERT_TRUE(is_point_valid_and_off(harness, standby, point));
  harness.get_host(standby).is_clock_synchronized = false;
  harness.run_for(2s);
  ASSERT_FALSE(is_point_valid_and_off(harness, standby, point));
  EXPECT_THAT(is_point_valid_and_off(harness, holder, point),
              has_known_bug("a master's points omit its peer's alarms", false, true));
}

/// Returns a breaker-failure zone, and a line of another area that shares a breaker with it.
std::pair<ZoneConfig, ZoneConfig> find_stage_and_foreign_line(const Plan& plan) {
  for (const ZoneConfig& stage : plan.zones) {
    for (const ZoneConfig& line : plan.zones) {
      const auto is_foreign = [&](const ZoneTerminal& end) {
        return get_node(plan, end.substation).area != stage.area;
      };
      if (stage.kind == ZoneKind::breaker_failure && line.kind == ZoneKind::line &&
          std::ranges::all_of(line.breakers, is_foreign) &&
          std::ranges::find_first_of(line.breakers, stage.breakers) != line.breakers.end()) {
        return {stage, line};
      }
    }
  }
  throw std::runtime_error("no breaker-failure zone has a breaker of another area's line");
}

// See journal/control-room-sweep.md.
TEST(PartialKnowledge, TieStageIsLockedOutByTheOtherAreasBreaker) {
  const auto [stage, line] = find_stage_and_foreign_line(AreaHarness("", 2).plan);
  AreaHarness harness(
      fmt::format("[[event]]\nat_ms = 300\naction = 'fault'\ntype = 'abc'\nelement = 'line'\nelement_name = '{}'",
                  line.name),
      2);
  const auto is_reported_reset = [&](const ZoneConfig& zone) {
    return is_point_valid_and_off(harness, get_area(harness.plan, zone.area).masters[0],
                                  get_address(zone, ZoneSignal::zone_locked_out));
  };
  harness.run_for(250ms);
  ASSERT_TRUE(is_reported_reset(line));
  harness.run_for(1s);
  const ZoneTerminal breaker = *std::ranges::find_first_of(line.breakers, stage.breakers);
  ASSERT_TRUE(harness.get_host(breaker.substation).lockouts[breaker.terminal]);
  ASSERT_FALSE(is_reported_reset(line));
  EXPECT_THAT(is_reported_reset(stage),
              has_known_bug("a tie stage's zone_locked_out omits the other area's breakers", false, true));
}

// See journal/control-room-sweep.md.
TEST(PartialKnowledge, StatusAfterAPauseNamesTheHoldersCurrentEpoch) {
  AreaHarness harness("");
  const NodeId holder = harness.get_holder();
  const NodeId standby = get_peer_master(harness.area, holder);
  const auto get_holder_epoch = [&] { return to_underlying(harness.get_status(holder).authority.epoch); };
  const std::uint64_t former_epoch = get_holder_epoch();
  std::unique_ptr<Node> paused_process = std::move(harness.get_host(standby).process);
  harness.kill_node(holder);
  harness.start_node(holder);
  harness.run_for(6s);
  ASSERT_EQ(harness.get_holder(), holder);
  ASSERT_GT(get_holder_epoch(), former_epoch);
  harness.get_host(standby).process = std::move(paused_process);
  OrderedJson summary = summarize_own_status(harness, standby);
  for (const Timestamp deadline = harness.now + 1s; summary["holder"].is_null() && harness.now < deadline;) {
    harness.run_for(100us);
    summary = summarize_own_status(harness, standby);
  }
  ASSERT_EQ(summary["holder"], get_node(harness.plan, holder).name);
  EXPECT_THAT(summary["epoch"].get<std::uint64_t>(),
              has_known_bug("the first status after a pause names the former epoch", get_holder_epoch(), former_epoch));
}

/// Restarts every node with the files of `plan`. The masters log their catalogs.
void restart_nodes_with_plan(AreaHarness& harness, const Plan& plan) {
  const std::vector<KeyRing> key_rings = make_key_rings(plan, harness.scenario.seed);
  for (const PlanNode& node : plan.nodes) {
    harness.kill_node(node.id);
    AreaHarness::Host& host = harness.get_host(node.id);
    host.keys = key_rings[to_underlying(node.id)];
    if (!node.is_master) {
      host.substation_config = make_substation_config(plan, node.id);
      harness.start_node(node.id);
      continue;
    }
    const MasterDaemonConfig config = make_master_daemon_config(plan, node.id, {});
    const Incarnation incarnation{static_cast<std::uint64_t>(harness.now.time_since_epoch().count()) +
                                  to_underlying(node.id)};
    host.master_config = config.master;
    host.log = make_deterministic_log_service(host.master_config, host.disk, incarnation,
                                              make_log_catalog(make_catalog(config), "data"));
    host.process = std::make_unique<Master>(host.master_config, host.keys, host, *host.log, host.read_clock());
  }
}

// See journal/bugs/late-row-of-a-moving-zone-named-a-substation-that-tripped.md.
TEST(PartialKnowledge, MovedZonesRowKeepsItsNameAfterItsFormerMastersLoseTheirDisks) {
  AreaHarness harness("[[event]]\naction = 'fault'\nname = 'f'\nelement = 'tie_line'\ntype = 'abc'\nat_ms = 1500", 2);
  const Plan& plan = harness.plan;
  const ZoneConfig& line =
      get_branch_zone(plan, get_terminal(plan, harness.grid.find_fault_terminal("f", 0ms).value()).branch.value());
  const auto& former_masters = get_area(plan, line.area).masters;
  std::vector<AreaLayout> layouts = get_area_layouts(plan);
  std::erase(layouts[to_underlying(line.area)].tie_lines, to_underlying(line.id));
  layouts[1 - to_underlying(line.area)].tie_lines.push_back(to_underlying(line.id));
  const Plan revision = assemble_plan({plan.grid, get_wide_area_graph(plan)}, layouts, plan.registry);
  const auto list_row_names = [&] {
    const TemporaryDirectory directory;
    MasterClients clients;
    for (const NodeId master : former_masters) {
      MasterDaemonConfig config = make_master_daemon_config(revision, master, {});
      config.admin = {};
      config.runtime.data_directory = directory.get_path() / config.master.name;
      write_log(config.runtime.data_directory, harness.get_host(master).disk.get_contents());
      clients.emplace_back(config);
    }
    std::vector<HistorySource> sources = get_history_sources(clients);
    for (HistorySource& source : sources) {
      source.query_progress = [] { return std::nullopt; };
    }
    MergedHistory history(sources, PageQuery{});
    std::set<std::string> names;
    while (const auto fault = history.read_fault()) {
      if (const OrderedJson row = summarize_fault(*fault); row["zone_id"] == to_underlying(line.id)) {
        names.insert(row["zone"].get<std::string>());
      }
    }
    return names;
  };
  restart_nodes_with_plan(harness, plan);
  harness.run_for(2500ms);
  ASSERT_EQ(harness.count_remote_trips(), 2);
  restart_nodes_with_plan(harness, revision);
  harness.run_for(1s);
  ASSERT_THAT(list_row_names(), testing::ElementsAre(line.name));
  for (const NodeId master : former_masters) {
    harness.kill_node(master);
    harness.get_host(master).disk = {};
  }
  restart_nodes_with_plan(harness, revision);
  harness.run_for(3s);
  EXPECT_THAT(list_row_names(), has_known_bug("a moved zone's rows lose their name with both masters' disks",
                                              testing::ElementsAre(line.name), testing::ElementsAre("unknown")));
}

}  // namespace
}  // namespace wabp
