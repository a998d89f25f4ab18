#include <gmock/gmock.h>

#include <set>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

constexpr const char* kLineFaultEvent = "[[event]]\nat_ms = 4000\naction = 'fault'\ntype = 'abc'\n";

/// Reads the status of a line, and then checks whether its fault trips.
class ProtectedStatus : public testing::Test, protected AreaHarness {
 protected:
  static constexpr Duration kCut = 1h;

  ProtectedStatus() : AreaHarness(kLineFaultEvent) {}

  static ZoneId find_faulted_zone() {
    AreaHarness harness(kLineFaultEvent);
    harness.run_for(4200ms);
    return harness.read_entries<DecisionEntry>(harness.get_holder()).at(0).decision.window.zone;
  }

  void delay_paths(const std::vector<NodeId>& senders, const std::vector<NodeId>& receivers, Duration delay) {
    for (const NodeId sender : senders) {
      for (const NodeId receiver : receivers) {
        extra_delays[{sender, receiver}] = delay;
      }
    }
  }

  MasterDaemonConfig make_daemon_config(NodeId master) {
    MasterDaemonConfig daemon_config{.master = get_host(master).master_config};
    const NodeId peer = get_peer_master(area, master);
    daemon_config.runtime.peers.push_back({.id = peer, .name = get_host(peer).master_config.name});
    return daemon_config;
  }

  OrderedJson get_status_json(NodeId master) {
    const MasterDaemonConfig daemon_config = make_daemon_config(master);
    return make_status_json(AreaCatalog(daemon_config), get_status(master));
  }

  OrderedJson summarize_masters(const std::vector<NodeId>& masters) {
    std::vector<OrderedJson> statuses;
    statuses.reserve(masters.size());
    for (const NodeId master : masters) {
      statuses.push_back(get_status_json(master));
    }
    return summarize_area(catalog, statuses);
  }

  /// Each master alone and both together must give `reason` for the line, which is empty if it trips.
  void expect_reason(const std::string& reason) {
    run_for(1s);
    for (const std::vector<NodeId>& masters : {std::vector{primary, standby}, {primary}, {standby}}) {
      EXPECT_EQ(find_reason(summarize_masters(masters)), reason) << testing::PrintToString(masters);
    }
    EXPECT_EQ(run_fault(), reason.empty());
  }

  std::string find_reason(const OrderedJson& summary) const {
    for (const OrderedJson& zone : summary["unprotected_zones"]) {
      if (zone["zone_id"] == to_underlying(line)) {
        return zone["reason"];
      }
    }
    return "";
  }

  /// Returns whether the line's first end executed the trip.
  bool run_fault() {
    run_for(4s);
    return std::ranges::count(read_entries<CommandEntry>(end), Verdict::executed, &CommandEntry::verdict) > 0;
  }

  const ZoneId line = find_faulted_zone();
  const NodeId end = std::ranges::find(plan.zones, line, &ZoneConfig::id)->terminals.front().substation;
  const NodeId primary = area.masters[0];
  const NodeId standby = area.masters[1];
  const MasterDaemonConfig config = make_daemon_config(primary);
  const AreaCatalog catalog{config};
};

TEST_F(ProtectedStatus, ZoneThatTheRunningMastersLackIsUnprotected) {
  const std::vector statuses{get_status_json(primary), get_status_json(standby)};
  const std::size_t unprotected_count = summarize_area(catalog, statuses)["unprotected_zones"].size();
  MasterDaemonConfig revised_config = config;
  revised_config.master.zones.emplace_back(config.master.zones.back()).id = ZoneId{100'000};
  const OrderedJson zones = summarize_area(AreaCatalog(revised_config), statuses)["unprotected_zones"];
  ASSERT_EQ(zones.size(), unprotected_count + 1);
  EXPECT_EQ(zones.back()["zone_id"], 100'000);
  EXPECT_EQ(zones.back()["reason"], "not_rolled_out");
}

TEST_F(ProtectedStatus, StandbyThatLacksAZoneMakesUpForNoPathOfIt) {
  std::vector statuses{get_status_json(primary), get_status_json(standby)};
  statuses[0]["unprotected_zones"].push_back(
      describe_unprotected_zone(catalog, {catalog.find_zone(line), "missing_frames"}));
  EXPECT_EQ(find_reason(summarize_area(catalog, statuses)), "");
  std::erase(statuses[1]["zone_ids"].get_ref<OrderedJson::array_t&>(), OrderedJson(to_underlying(line)));
  EXPECT_EQ(find_reason(summarize_area(catalog, statuses)), "missing_frames");
}

TEST_F(ProtectedStatus, HealthyAreaIsProtectedAtEveryInstantAroundAHandover) {
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::handover, .target = to_underlying(primary)}),
            OrderResult::accepted);
  for (int step = 0; step < 100; ++step) {
    run_for(5ms);
    for (const NodeId master : area.masters) {
      ASSERT_THAT(find_unprotected_zones(get_host(master).master_config, get_status(master)), testing::IsEmpty());
    }
  }
  EXPECT_EQ(summarize_masters({primary, standby})["state"], "protected");
  expect_reason("");
}

TEST_F(ProtectedStatus, LoneMasterProtectsEveryZone) {
  kill_node(primary);
  run_for(1s);
  EXPECT_THAT(summarize_masters({standby})["unprotected_zones"], testing::IsEmpty());
  EXPECT_TRUE(run_fault());
}

TEST_F(ProtectedStatus, SubstationThatReceivesNothingIsUnprotected) {
  delay_paths({primary, standby}, {end}, kCut);
  delay_paths(area.substations, {end}, kCut);
  expect_reason("no_timely_path");
}

TEST_F(ProtectedStatus, PathOverTheDeadlineIsUnprotected) {
  delay_paths({primary, standby}, {end}, 14ms);
  delay_paths(area.substations, {end}, 14ms);
  expect_reason("no_timely_path");
}

TEST_F(ProtectedStatus, SlowPathWithinTheDeadlineIsProtected) {
  delay_paths({primary, standby}, {end}, 8ms);
  expect_reason("");
}

TEST_F(ProtectedStatus, StandbysSideOfAPartitionIsUnprotected) {
  const NodeId far_end = std::ranges::find(plan.zones, line, &ZoneConfig::id)->terminals.back().substation;
  std::vector<NodeId> holder_side = area.substations;
  std::erase(holder_side, end);
  std::erase(holder_side, far_end);
  holder_side.push_back(primary);
  delay_paths(holder_side, {standby, end, far_end}, kCut);
  delay_paths({standby, end, far_end}, holder_side, kCut);
  run_for(1s);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "missing_frames");
  EXPECT_EQ(find_reason(get_status_json(standby)), "no_timely_path");
  delay_paths({primary, standby}, {primary, standby}, {});
  run_for(1s);
  ASSERT_EQ(get_holder(), primary);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "");
  EXPECT_TRUE(run_fault());
}

/// The standby lacks another substation, so that the primary keeps authority although it cannot reach `end`.
class DetourStatus : public ProtectedStatus {
 protected:
  DetourStatus() {
    const auto ends = get_substations(std::ranges::find(plan.zones, line, &ZoneConfig::id)->terminals);
    const auto other = std::ranges::find_if(area.substations, [&](NodeId node) { return !any_of_equal(ends, node); });
    delay_paths({standby}, {*other}, kCut);
    run_for(500ms);
    delay_paths({primary}, {end}, kCut);
  }
};

TEST_F(DetourStatus, TimelyForwardingIsProtected) {
  delay_paths({end}, {primary}, kCut);
  run_for(1s);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "");
  EXPECT_TRUE(run_fault());
}

TEST_F(DetourStatus, SlowForwardingIsUnprotected) {
  delay_paths({end}, {primary}, kCut);
  delay_paths({standby}, {primary}, 150ms);
  run_for(1s);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "missing_frames");
  EXPECT_FALSE(run_fault());
}

TEST_F(DetourStatus, UnheardSubstationWithOtherSettingsThanTheHolderIsUnprotected) {
  delay_paths({end}, {primary}, kCut);
  std::ranges::find(get_host(end).substation_config.zones, line, &ZoneConfig::id)->settings.pickup_milli_pu += 10;
  std::ranges::find(get_host(standby).master_config.zones, line, &ZoneConfig::id)->settings.pickup_milli_pu += 10;
  const NodeId far_end = std::ranges::find(plan.zones, line, &ZoneConfig::id)->terminals.back().substation;
  ZoneConfig& far_zone = *std::ranges::find(get_host(far_end).substation_config.zones, line, &ZoneConfig::id);
  far_zone.alternate_settings.emplace(far_zone.settings).pickup_milli_pu += 10;
  for (const NodeId node : {end, far_end, standby}) {
    kill_node(node);
    start_node(node);
  }
  run_for(2s);
  ASSERT_EQ(get_holder(), primary);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "missing_frames");
  EXPECT_EQ(find_reason(get_status_json(standby)), "config_mismatch");
  EXPECT_FALSE(run_fault());
}

TEST_F(DetourStatus, RelayedDryRunsRaiseNoClockAlarm) {
  delay_paths({primary}, {standby}, 6ms);
  for (int step = 0; step < 150; ++step) {
    run_for(20ms);
    const MasterStatus status = get_status(primary);
    ASSERT_EQ(find_reason(summarize_masters({primary})), "") << "step " << step;
    const auto link = std::ranges::find(status.substations, end, &SubstationLinkStatus::substation);
    ASSERT_FALSE(link->alarms.contains(Alarm::clock_offset) || link->alarms.contains(Alarm::clock_fault));
    ASSERT_FALSE(status.alarms.contains(Alarm::small_path_mtu));
  }
  EXPECT_TRUE(run_fault());
}

TEST_F(ProtectedStatus, PathThatDropsTheLargestDatagramsInEitherDirectionIsUnprotected) {
  for (const auto endpoint : {&DatagramHeader::sender, &DatagramHeader::receiver}) {
    alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
      if (datagram.size() == kMaxDatagramSize && decode_header(datagram).value().*endpoint == end) {
        datagram.clear();
      }
    };
    run_for(3s);
    const OrderedJson summary = summarize_masters({primary, standby});
    EXPECT_EQ(find_reason(summary), "small_path_mtu");
    EXPECT_THAT(summary["alarms"].dump(), testing::HasSubstr("small_path_mtu"));
    alter_datagram = nullptr;
    run_for(700ms);
    EXPECT_FALSE(get_status(primary).alarms.contains(Alarm::small_path_mtu));
  }
}

TEST_F(ProtectedStatus, PathBetweenTheEndsThatIsCutInOneDirectionRaisesAnAlarmAtBoth) {
  const auto list_alarms = [&] { return summarize_masters({primary, standby})["alarms"]; };
  const SubstationSet ends = get_substations(std::ranges::find(plan.zones, line, &ZoneConfig::id)->breakers);
  run_for(6s);
  EXPECT_THAT(list_alarms(), testing::IsEmpty());
  delay_paths({ends[0]}, {ends[1]}, kCut);
  run_for(3s);
  EXPECT_THAT(list_alarms(), testing::IsEmpty());
  run_for(2500ms);
  const std::set<std::string> names{catalog.get_node_name(ends[0]), catalog.get_node_name(ends[1])};
  EXPECT_EQ(list_alarms(), OrderedJson::array({{{"alarm", "far_end_unreachable"}, {"nodes", names}}}));
  delay_paths({ends[0]}, {ends[1]}, 0ms);
  run_for(500ms);
  EXPECT_THAT(list_alarms(), testing::IsEmpty());
}

TEST_F(ProtectedStatus, LiftedBlockReadsAsABlockUntilTheNextDryRun) {
  run_for(1s);
  OperatorOrder order{.action = OrderAction::block, .scope = OrderScope::zone, .target = to_underlying(line)};
  ASSERT_EQ(submit_order(primary, order), OrderResult::accepted);
  run_for(500ms);
  order.action = OrderAction::unblock;
  ASSERT_EQ(submit_order(primary, order), OrderResult::accepted);
  std::set<std::string> reasons;
  for (int step = 0; step < 50; ++step) {
    reasons.insert(find_reason(summarize_masters({primary, standby})));
    run_for(10ms);
  }
  EXPECT_THAT(reasons, testing::ElementsAre("", "operator_block"));
}

TEST_F(ProtectedStatus, ShadowModeAndBlocksAreShownBesideTheHealth) {
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::shadow_on}), OrderResult::accepted);
  run_for(500ms);
  OrderedJson summary = summarize_masters({primary, standby});
  EXPECT_EQ(summary["state"], "unprotected");
  EXPECT_EQ(summary["health"], "protected");
  EXPECT_EQ(summary["unhealthy_zone_count"], 0);
  EXPECT_EQ(summary["unprotected_zones"].size(), plan.zones.size());

  get_host(end).is_trip_output_down = true;
  ASSERT_EQ(submit_order(primary, {.scope = OrderScope::zone, .target = to_underlying(line)}), OrderResult::accepted);
  run_for(500ms);
  summary = summarize_masters({primary, standby});
  EXPECT_EQ(summary["health"], "degraded");
  std::size_t index = 0;
  for (const OrderedJson& row : summary["unprotected_zones"]) {
    const ZoneConfig& zone = *catalog.find_zone(row["zone_id"]);
    const bool has_breaker_at_end = any_of_equal(get_substations(zone.breakers), end);
    EXPECT_EQ(row["health"], has_breaker_at_end ? "trip_output_failed" : "healthy") << zone.name;
    EXPECT_EQ(row["inhibition"], zone.id == line ? "operator_block" : "shadow_mode") << zone.name;
    EXPECT_EQ(row["reason"], row["inhibition"]);
    EXPECT_EQ(index++ < summary["unhealthy_zone_count"], has_breaker_at_end);
  }
}

TEST_F(ProtectedStatus, MismatchOfOneZoneLeavesTheSubstationsOtherZonesProtected) {
  std::ranges::find(get_host(end).substation_config.zones, line, &ZoneConfig::id)->settings.pickup_milli_pu += 10;
  replace_node(end);
  run_for(500ms);
  EXPECT_EQ(summarize_masters({primary, standby})["unprotected_zones"].size(), 1);
  expect_reason("config_mismatch");
}

TEST_F(ProtectedStatus, ReplacedSubstationIsProtectedAtEveryInstant) {
  replace_node(end);
  for (int step = 0; step < 100; ++step) {
    ASSERT_THAT(summarize_masters({primary})["unprotected_zones"], testing::IsEmpty()) << "step " << step;
    run_for(5ms);
  }
}

TEST_F(ProtectedStatus, HandoverToAMasterWithUnknownOrdersIsRefused) {
  // The restarted standby sends its state, and receives no orders.
  alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    if (datagram[kHeaderSize] == OrderSync::kTypeCode && decode_header(datagram)->receiver == standby) {
      datagram.clear();
    }
  };
  kill_node(standby);
  start_node(standby);
  run_for(2s);
  ASSERT_TRUE(get_status(standby).alarms.contains(Alarm::orders_unknown));
  ASSERT_TRUE(get_status(primary).authority.is_peer_healthy);
  const OperatorOrder handover{.action = OrderAction::handover, .target = to_underlying(primary)};
  EXPECT_EQ(submit_order(primary, handover), OrderResult::standby_unavailable);
  alter_datagram = nullptr;
  run_for(1s);
  EXPECT_EQ(submit_order(primary, handover), OrderResult::accepted);
  EXPECT_TRUE(run_fault());
}

TEST_F(DetourStatus, SubstationWithAnotherKeyThanTheHolderIsUnprotected) {
  delay_paths({primary}, {end}, {});
  std::ranges::find(get_host(end).keys, primary, &PeerKey::peer)->key[0] ^= 1U;
  replace_node(end);
  run_for(1s);
  ASSERT_EQ(get_holder(), primary);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "missing_frames");
  EXPECT_EQ(find_reason(get_status_json(standby)), "key_mismatch");
  EXPECT_FALSE(run_fault());
}

TEST_F(ProtectedStatus, HolderThatStartsInShadowModeIsUnprotected) {
  get_host(standby).master_config.area.starts_in_shadow_mode = true;
  replace_node(standby);
  run_for(1s);
  EXPECT_EQ(find_reason(summarize_masters({primary})), "");
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::handover, .target = to_underlying(primary)}),
            OrderResult::accepted);
  expect_reason("shadow_mode");
}

TEST_F(ProtectedStatus, SubstationThatStartsInShadowModeIsUnprotected) {
  get_host(end).substation_config.areas[0].starts_in_shadow_mode = true;
  replace_node(end);
  expect_reason("shadow_mode");
}

TEST_F(ProtectedStatus, LineWhoseEndsHaveDifferentKeysIsUnprotected) {
  const NodeId far_end = std::ranges::find(plan.zones, line, &ZoneConfig::id)->terminals.back().substation;
  std::ranges::find(get_host(end).keys, far_end, &PeerKey::peer)->key[0] ^= 1U;
  replace_node(end);
  expect_reason("key_mismatch");
}

TEST_F(ProtectedStatus, LineIsProtectedInTheMiddleOfAKeyRotation) {
  const NodeId far_end = std::ranges::find(plan.zones, line, &ZoneConfig::id)->terminals.back().substation;
  PeerKey& swapped = *std::ranges::find(get_host(end).keys, far_end, &PeerKey::peer);
  swapped.alternate_key = std::exchange(swapped.key, Key{1});
  std::ranges::find(get_host(far_end).keys, end, &PeerKey::peer)->alternate_key = swapped.key;
  replace_node(far_end);
  replace_node(end);
  expect_reason("");
}

TEST_F(ProtectedStatus, OneMasterAloneShowsItsPeersFailedDisk) {
  EXPECT_EQ(summarize_masters({primary})["state"], "protected");
  get_host(standby).disk.set_full(true);
  run_for(2s);
  const OrderedJson summary = summarize_masters({primary});
  EXPECT_EQ(summary["state"], "degraded");
  const OrderedJson alarm = {{"alarm", "disk_failed"}, {"nodes", {catalog.get_node_name(standby)}}};
  EXPECT_THAT(summary["alarms"], testing::Contains(alarm));
  get_host(standby).disk.set_full(false);
  run_for(1s);
  EXPECT_EQ(summarize_masters({primary})["state"], "protected");
}

TEST_F(ProtectedStatus, MastersReportNoHolderOnlyIfTheAreaHasNone) {
  delay_paths({primary, standby}, {end}, kCut);
  run_for(1s);
  for (const NodeId master : area.masters) {
    EXPECT_FALSE(get_status(master).alarms.contains(Alarm::no_holder));
  }
  EXPECT_EQ(summarize_masters({primary, standby})["state"], "degraded");
  delay_paths({primary, standby}, area.substations, kCut);
  run_for(1s);
  for (const NodeId master : area.masters) {
    EXPECT_TRUE(get_status(master).alarms.contains(Alarm::no_holder));
  }
}

TEST_F(ProtectedStatus, HolderWithOtherSettingsHandsOver) {
  std::ranges::find(get_host(standby).master_config.zones, line, &ZoneConfig::id)->settings.pickup_milli_pu += 10;
  replace_node(standby);
  run_for(1s);
  kill_node(primary);
  start_node(primary);
  run_for(50ms);
  ASSERT_EQ(get_holder(), standby);
  run_for(1s);
  EXPECT_EQ(find_reason(summarize_masters({primary, standby})), "");
  EXPECT_TRUE(run_fault());
}

/// Delays only the commands of `master`, so that its membership proposals show timely paths.
void delay_commands(AreaHarness& harness, NodeId master) {
  harness.alter_datagram = [&harness, master](const std::vector<std::uint8_t>& datagram) {
    const DatagramHeader header = decode_header(datagram).value();
    Message message;
    MessageReader(datagram).read_message(message);
    const bool is_command = std::holds_alternative<Command>(message) || std::holds_alternative<RelayRequest>(message);
    harness.extra_delays[{master, header.receiver}] = is_command ? 20ms : 0ms;
  };
}

TEST(HolderSelection, HolderWhoseCommandsArePastTheirDeadlineHandsOver) {
  AreaHarness harness("[[event]]\nat_ms = 500\naction = 'storm'\ncount = 20\nduration_ms = 4000\n");
  const NodeId primary = harness.get_holder();
  delay_commands(harness, primary);
  harness.run_for(400ms);
  EXPECT_EQ(harness.get_holder(), primary);
  harness.run_for(5s);
  EXPECT_NE(harness.get_holder(), primary);
  EXPECT_GE(harness.count_faults_cleared_by(TripOrigin::wabp), 14);
}

TEST(HolderSelection, EarlierLateCommandsDoNotOutweighThePeersCut) {
  AreaHarness harness("[[event]]\nat_ms = 500\naction = 'storm'\ncount = 20\nduration_ms = 4000\n");
  const NodeId primary = harness.get_holder();
  delay_commands(harness, primary);
  harness.run_for(5s);
  const NodeId standby = harness.get_holder();
  ASSERT_NE(standby, primary);
  harness.alter_datagram = nullptr;
  const NodeId substation = harness.area.substations.back();
  harness.extra_delays = {{{standby, substation}, 1h}, {{substation, standby}, 1h}};
  harness.run_for(2s);
  EXPECT_EQ(harness.get_holder(), primary);
}

TEST_F(ProtectedStatus, MismatchOfTheHolderAloneIsUnprotected) {
  std::ranges::find(get_host(standby).master_config.zones, line, &ZoneConfig::id)->settings.pickup_milli_pu += 10;
  replace_node(standby);
  run_for(1s);
  ASSERT_EQ(submit_order(primary, {.action = OrderAction::handover, .target = to_underlying(primary)}),
            OrderResult::accepted);
  expect_reason("config_mismatch");
}

TEST_F(ProtectedStatus, SubstationThatRejectsTheProofOfTheEpochIsUnprotected) {
  std::vector<NodeId> witnesses = area.witnesses;
  std::erase(witnesses, end);
  witnesses.resize(1);
  for (const auto& host : hosts) {
    kill_node(host->id);
    if (is_master(area, host->id)) {
      host->master_config.area.witnesses = witnesses;
    } else if (host->id != end) {
      host->substation_config.areas[0].witnesses = witnesses;
    }
    start_node(host->id);
  }
  run_for(1s);
  expect_reason("unproven_epoch");
}

TEST_F(ProtectedStatus, AlternateSettingsMayBeAdoptedOneZoneAtATime) {
  for (const NodeId substation : area.substations) {
    for (ZoneConfig& zone : get_host(substation).substation_config.zones) {
      zone.alternate_settings = zone.settings;
      zone.alternate_settings->pickup_milli_pu += 10;
    }
  }
  for (const NodeId master : area.masters) {
    std::ranges::find(get_host(master).master_config.zones, line, &ZoneConfig::id)->settings.pickup_milli_pu += 10;
  }
  for (const auto& host : hosts) {
    kill_node(host->id);
    start_node(host->id);
  }
  run_for(1500ms);
  ASSERT_EQ(submit_order(get_holder(), {.action = OrderAction::trip_test}), OrderResult::accepted);
  expect_reason("");
  for (const SubstationLinkStatus& link : get_status(get_holder()).substations) {
    EXPECT_EQ(link.trip_test.value().verdict, Verdict::executed);
  }
}

TEST_F(ProtectedStatus, ZonesThatMeasureAnUnmeteredFeederAreUnprotected) {
  std::set<ZoneId> expected_zones;
  for (const NodeId substation : area.substations) {
    const auto& terminals = get_host(substation).substation_config.terminals;
    const auto feeder = std::ranges::find(terminals, TerminalKind::feeder, &TerminalConfig::kind);
    if (feeder == terminals.end() || !expected_zones.empty()) {
      continue;
    }
    get_host(substation).alter_measurement = [index = feeder - terminals.begin()](Measurement& measurement) {
      measurement.terminals[index].is_metered = false;
    };
    for (const ZoneConfig& zone : plan.zones) {
      if (std::ranges::count(zone.terminals, feeder->id, &ZoneTerminal::terminal) > 0) {
        expected_zones.insert(zone.id);
      }
    }
  }
  ASSERT_FALSE(expected_zones.empty());
  run_for(2s);
  const OrderedJson summary = summarize_masters({primary, standby});
  std::set<ZoneId> zones;
  for (const OrderedJson& zone : summary["unprotected_zones"]) {
    EXPECT_EQ(zone["reason"], "unmetered_feeder");
    zones.insert(zone["zone_id"].get<ZoneId>());
  }
  EXPECT_EQ(zones, expected_zones);
  EXPECT_EQ(summary["state"], "degraded");
}

}  // namespace
}  // namespace wabp
