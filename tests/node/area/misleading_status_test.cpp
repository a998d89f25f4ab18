// See journal/bugs/points-are-wrong-with-good-quality.md.

#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

class MisleadingStatus : public testing::Test, protected AreaHarness {
 protected:
  MisleadingStatus() : AreaHarness("[[event]]\nat_ms = 3000\naction = 'fault'\nname = 'f'\ntype = 'abc'\n") {}

  /// Returns the summary of the answers of `masters`.
  OrderedJson summarize_masters(const std::vector<NodeId>& masters) {
    std::vector<OrderedJson> statuses;
    MasterDaemonConfig config;
    for (const NodeId master : masters) {
      const NodeId peer = get_peer_master(area, master);
      config = {.master = get_host(master).master_config};
      config.runtime.peers.push_back({.id = peer, .name = get_host(peer).master_config.name});
      statuses.push_back(make_status_json(AreaCatalog(config), get_status(master)));
    }
    return summarize_area(AreaCatalog(config), statuses);
  }

  void cut_path(NodeId first, NodeId second) { extra_delays[{first, second}] = extra_delays[{second, first}] = 1h; }

  /// Kills the holder just before the fault's frames arrive. Returns its `host_loss_on_time`, and the number of trips.
  std::pair<bool, std::size_t> lose_holder(Duration extra_outbound_delay) {
    for (const NodeId master : area.masters) {
      for (const NodeId substation : area.substations) {
        extra_delays[{master, substation}] = extra_outbound_delay;
      }
    }
    run_for(3003ms);
    const NodeId holder = get_holder();
    const bool is_promised = summarize_masters({holder})["host_loss_on_time"].get<bool>();
    kill_node(holder);
    run_for(100ms);
    return {is_promised, count_remote_trips()};
  }
};

TEST_F(MisleadingStatus, HolderCreditsThePathsOfItsPeer) {
  std::vector<NodeId> others = area.substations;
  std::erase_if(others, [&](NodeId node) { return std::ranges::count(area.witnesses, node) > 0; });
  // The cut substations share no zone, so one master has all frames of each.
  const auto is_separate = [&](NodeId node) {
    return std::ranges::none_of(plan.zones, [&](const ZoneConfig& zone) {
      return std::ranges::count(zone.terminals, node, &ZoneTerminal::substation) > 0 &&
             std::ranges::count(zone.terminals, others.front(), &ZoneTerminal::substation) > 0;
    });
  };
  const auto separate_substation = std::ranges::find_if(others, is_separate);
  ASSERT_NE(separate_substation, others.end());
  cut_path(area.masters[0], others.front());
  cut_path(area.masters[1], *separate_substation);
  run_for(2s);
  ASSERT_EQ(summarize_masters({area.masters[0], area.masters[1]})["unprotected_zones"].size(), 0);
  for (const NodeId master : area.masters) {
    EXPECT_EQ(summarize_masters({master})["unprotected_zones"], OrderedJson::array());
  }
  // Without its peer's paths, a master again lists the zones of the substation that it does not hear.
  kill_node(area.masters[1]);
  run_for(300ms);
  const OrderedJson summary = summarize_masters({area.masters[0]});
  EXPECT_EQ(summary["unprotected_zones"].at(0)["substations"].size(), 1);
}

TEST_F(MisleadingStatus, NeitherMasterCreditsASubstationThatBothHaveLost) {
  run_for(1s);
  kill_node(area.substations.back());
  run_for(300ms);
  for (const NodeId master : area.masters) {
    EXPECT_EQ(summarize_masters({master})["unprotected_zones"].at(0)["health"], "missing_frames");
  }
}

TEST_F(MisleadingStatus, LockoutsAfterACutAreUnknownUntilAHeartbeatArrives) {
  const NodeId master = area.masters[0];
  const auto count_unknown_links = [&] {
    return std::ranges::count_if(get_status(master).substations, [](const SubstationLinkStatus& link) {
      return link.is_reachable && link.has_unknown_lockouts;
    });
  };
  run_for(1s);
  for (const NodeId substation : area.substations) {
    cut_path(master, substation);
  }
  run_for(500ms);
  extra_delays.clear();
  std::ptrdiff_t unknown_count = 0;
  for (int step = 0; step < 50; ++step) {
    run_for(1ms);
    unknown_count += count_unknown_links();
  }
  EXPECT_GT(unknown_count, 0);
  run_for(50ms);
  EXPECT_EQ(count_unknown_links(), 0);
}

TEST_F(MisleadingStatus, IsolatedStandbyDoesNotKnowTheStateOfItsArea) {
  run_for(1s);
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  EXPECT_NE(summarize_masters({standby})["state"], "unknown");
  cut_path(standby, holder);
  for (const NodeId substation : area.substations) {
    cut_path(standby, substation);
  }
  run_for(1s);
  EXPECT_EQ(summarize_masters({standby})["state"], "unknown");
  EXPECT_EQ(summarize_masters({holder, standby})["state"], "degraded");
}

TEST_F(MisleadingStatus, MasterThatHearsOfNoHolderReportsItsAreaUnprotected) {
  run_for(1s);
  kill_node(area.masters[1]);
  for (const NodeId substation : area.substations) {
    extra_delays[{area.masters[0], substation}] = 1h;
  }
  run_for(1s);
  EXPECT_EQ(summarize_masters({area.masters[0]})["state"], "unprotected");
}

TEST_F(MisleadingStatus, RefusalFromAnOutageRaisesNoAlarmOnceThereIsAHolder) {
  const auto count_refusals = [&] {
    std::ptrdiff_t count = 0;
    for (const NodeId substation : area.substations) {
      count += std::ranges::count_if(get_host(substation).disk.get_contents().entries,
                                     [](const LogEntry& entry) { return std::holds_alternative<RefusalEntry>(entry); });
    }
    return count;
  };
  run_for(2990ms);
  const NodeId holder = get_holder();
  const std::ptrdiff_t earlier_count = count_refusals();
  for (const NodeId master : area.masters) {
    for (const NodeId substation : area.substations) {
      cut_path(master, substation);
    }
  }
  // The fault begins at 3,000 ms. The silence lasts long enough for a refusal, but not for the alarm.
  run_for(130ms);
  extra_delays.clear();
  for (int step = 0; step < 30; ++step) {
    run_for(10ms);
    for (const SubstationLinkStatus& link : get_status(holder).substations) {
      ASSERT_FALSE(link.alarms.contains(Alarm::no_holder)) << step;
    }
  }
  EXPECT_GT(count_refusals(), earlier_count);
}

TEST_F(MisleadingStatus, HostLossIsOnTimeOnSymmetricPaths) { EXPECT_THAT(lose_holder(0ms), testing::Pair(true, 2U)); }

TEST_F(MisleadingStatus, HostLossIsOnTimeOnAsymmetricPathsIfTheStatusSaysSo) {
  EXPECT_THAT(lose_holder(6ms), testing::AnyOf(testing::Pair(false, testing::_), testing::Pair(true, 2U)));
}

TEST_F(MisleadingStatus, BreakerFailureZoneWithOtherBreakersAtItsSubstationReadsUnprotected) {
  Host& station = get_host(area.substations.front());
  kill_node(station.id);
  ZoneConfig& zone = *std::ranges::find_if(station.substation_config.zones, [&](const ZoneConfig& candidate) {
    return candidate.kind == ZoneKind::breaker_failure && candidate.terminals.front().substation == station.id;
  });
  zone.breakers.erase(std::ranges::find(zone.breakers, station.id, &ZoneTerminal::substation));
  start_node(station.id);
  run_for(2s);
  const OrderedJson summary = summarize_masters({area.masters[0], area.masters[1]});
  std::vector<ZoneId> unprotected_zones;
  for (const OrderedJson& row : summary["unprotected_zones"]) {
    unprotected_zones.push_back(row["zone_id"]);
  }
  EXPECT_THAT(unprotected_zones, testing::ElementsAre(zone.id));
}

TEST_F(MisleadingStatus, ShadowModeOfOneZoneRaisesTheAlarmOfShadowMode) {
  const OperatorOrder order{
      .action = OrderAction::shadow_on, .scope = OrderScope::zone, .target = to_underlying(plan.zones.front().id)};
  ASSERT_EQ(submit_order(get_holder(), order), OrderResult::accepted);
  run_for(300ms);
  const AlarmSet alarms = get_status(get_holder()).alarms;
  EXPECT_TRUE(alarms.contains(Alarm::shadow_mode));
  EXPECT_FALSE(alarms.contains(Alarm::operator_block));
  const OrderedJson summary = summarize_masters({get_holder()});
  EXPECT_LT(summary["unprotected_zones"].size(), plan.zones.size() / 2);
  EXPECT_EQ(summary["unprotected_zones"].at(0)["shadow"], true);
  EXPECT_EQ(summary["unprotected_zones"].at(0)["blocked"], false);
}

}  // namespace
}  // namespace wabp
