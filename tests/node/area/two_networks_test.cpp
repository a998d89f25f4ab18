#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

class TwoNetworksTest : public testing::Test, protected AreaHarness {
 protected:
  TwoNetworksTest() : AreaHarness("[[event]]\nat_ms = 1500\naction = 'fault'\n", 1, 2) {
    config.master = get_host(holder).master_config;
    for (const PlanNode& node : plan.nodes) {
      config.runtime.peers.push_back({node.id, node.name});
    }
  }

  OrderedJson summarize_status() {
    const AreaCatalog catalog(config);
    return summarize_area(catalog, {make_status_json(catalog, get_status(holder))});
  }

  /// Returns the substations for which the holder shows `alarm`.
  std::vector<NodeId> list_alarmed_substations(Alarm alarm) {
    std::vector<NodeId> substations;
    for (const SubstationLinkStatus& link : get_status(holder).substations) {
      if (link.alarms.contains(alarm)) {
        substations.push_back(link.substation);
      }
    }
    return substations;
  }

  const NodeId holder = get_holder();
  const NodeId substation = area.substations.back();
  MasterDaemonConfig config;
};

TEST_F(TwoNetworksTest, SecondCopiesAreDroppedWithoutAnAlarm) {
  run_for(1s);
  const MasterStatus status = get_status(holder);
  EXPECT_EQ(status.traffic.get_drop_count(DropCause::second_copy), status.traffic.accepted_datagrams);
  EXPECT_EQ(summarize_status()["state"], "protected") << summarize_status();
}

TEST_F(TwoNetworksTest, FailedNetworkRaisesItsAlarmAndLeavesEveryZoneProtected) {
  impair_copy = [](const Copy& copy) { return copy.network == 0 ? std::nullopt : std::optional(0ms); };
  run_for(1s);
  const OrderedJson summary = summarize_status();
  EXPECT_EQ(summary["state"], "degraded");
  EXPECT_THAT(summary["unprotected_zones"], testing::IsEmpty());
  ASSERT_EQ(summary["alarms"].size(), 1) << summary["alarms"];
  EXPECT_EQ(summary["alarms"][0]["alarm"], "network_a_failed");
  run_for(600ms);
  EXPECT_EQ(get_status(holder).outcomes.outcome_counts[to_underlying(Outcome::on_time)], 1);
  impair_copy = nullptr;
  run_for(300ms);
  EXPECT_THAT(list_alarmed_substations(Alarm::network_a_failed), testing::IsEmpty());
}

TEST_F(TwoNetworksTest, ReturnOfANetworkRaisesNoAlarmOfTheOther) {
  run_for(16s);
  impair_copy = [](const Copy& copy) { return copy.network == 0 ? std::nullopt : std::optional(0ms); };
  run_for(1s);
  impair_copy = nullptr;
  run_for(1s);
  EXPECT_THAT(summarize_status()["alarms"], testing::IsEmpty());
}

TEST_F(TwoNetworksTest, EachDirectionOfOnePathIsSupervisedForLossAndForDelay) {
  for (const std::optional<Duration> effect : {std::optional<Duration>(), std::optional<Duration>(20ms)}) {
    for (const auto& path : {std::pair(holder, substation), std::pair(substation, holder)}) {
      impair_copy = [&](const Copy& copy) {
        return copy.network == 1 && std::pair(copy.source, copy.destination) == path ? effect : 0ms;
      };
      run_for(600ms);
      EXPECT_THAT(list_alarmed_substations(Alarm::network_b_failed), testing::ElementsAre(substation));
      EXPECT_THAT(list_alarmed_substations(Alarm::network_a_failed), testing::IsEmpty());
      impair_copy = nullptr;
      run_for(200ms);
      EXPECT_FALSE(get_status(holder).alarms.contains(Alarm::network_b_failed));
    }
  }
}

TEST_F(TwoNetworksTest, PartialLossOfOneNetworkRaisesItsAlarmUntilItEnds) {
  Random random(1);
  const auto set_loss = [&](double share) {
    impair_copy = [&, share](const Copy& copy) {
      return copy.network == 1 && random.draw_bernoulli(share) ? std::nullopt : std::optional(0ms);
    };
  };
  set_loss(0.03);
  run_for(7s);
  EXPECT_THAT(summarize_status()["alarms"], testing::IsEmpty());
  set_loss(0.3);
  run_for(7s);
  EXPECT_THAT(list_alarmed_substations(Alarm::network_b_failed), testing::SizeIs(area.substations.size()));
  EXPECT_THAT(list_alarmed_substations(Alarm::network_a_failed), testing::IsEmpty());
  set_loss(0);
  run_for(7s);
  EXPECT_THAT(summarize_status()["alarms"], testing::IsEmpty());
}

TEST_F(TwoNetworksTest, SocketThatIsReadLateIsNoBackwardStep) {
  // The ends of the faulted line have different delays, so a master must keep the records of one for the other's.
  impair_copy = [](const Copy& copy) {
    return copy.network == 1 ? std::nullopt : std::optional(1ms * (to_underlying(copy.source) % 8));
  };
  run_for(1400ms);
  const std::array<std::uint8_t, 1> datagram{};
  for (int step = 0; step < 300; ++step) {
    for (const NodeId master : area.masters) {
      get_master(master).on_datagram(datagram, now - 20ms, read_clock(), 1);
    }
    run_for(1ms);
  }
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(TwoNetworksTest, SmallMtuOfOneNetworkRaisesItsAlarm) {
  impair_copy = [&](const Copy& copy) {
    return copy.network == 1 && copy.source == substation && copy.size > 1000 ? std::nullopt : std::optional(0ms);
  };
  run_for(18s);
  EXPECT_THAT(list_alarmed_substations(Alarm::network_b_failed), testing::ElementsAre(substation));
  EXPECT_FALSE(get_status(holder).alarms.contains(Alarm::small_path_mtu));
}

TEST_F(TwoNetworksTest, SubstationCutFromBothIsUnreachableAndNoNetworkHasFailed) {
  impair_copy = [&](const Copy& copy) { return copy.source == substation ? std::nullopt : std::optional(0ms); };
  run_for(1s);
  const OrderedJson summary = summarize_status();
  EXPECT_THAT(summary["unprotected_zones"], testing::Not(testing::IsEmpty()));
  EXPECT_THAT(summary["alarms"].dump(), testing::Not(testing::HasSubstr("network_")));
}

}  // namespace
}  // namespace wabp
