#include "protocol/authority/watchdog.hpp"

#include <thread>

#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

TEST(WatchdogPageTest, RevocationCoversEveryWatchdogLeaseThatSucceededInARace) {
  for (int round = 0; round < 300; ++round) {
    WatchdogPage page;
    std::optional<WatchdogLease> revocation;
    WatchdogLease last{Epoch{2}, Timestamp{1s}};
    ASSERT_TRUE(page.extend_watchdog_lease(last, true));
    std::thread watchdog([&] {
      while (page.is_revocable()) {
        revocation = page.revoke_watchdog_lease();
      }
    });
    for (std::uint64_t index = 0; index < 1'000'000; ++index) {
      const WatchdogLease next{Epoch{2 + index / 3 * 2}, Timestamp{1s + static_cast<std::int64_t>(index / 5) * 1001ns}};
      if (!page.extend_watchdog_lease(next, true)) {
        break;
      }
      last = next;
    }
    watchdog.join();
    ASSERT_FALSE(page.extend_watchdog_lease(last, true));
    ASSERT_GE(revocation.value_or(last).epoch, last.epoch);
    ASSERT_GE(revocation.value_or(last).until, last.until);
    ASSERT_LE(revocation.value_or(last).until, last.until + WatchdogPage::kMaxRounding);
  }
}

TEST(WatchdogPageTest, TruncationCoversEveryExtensionThatSucceededInARace) {
  for (int round = 0; round < 300; ++round) {
    WatchdogPage page;
    Timestamp granted_until{1s};
    ASSERT_TRUE(page.extend_watchdog_lease({Epoch{2}, granted_until}, true));
    ASSERT_TRUE(page.revoke_watchdog_lease());
    Timestamp truncated_until;
    std::thread master([&] { truncated_until = page.truncate_grant(); });
    while (page.extend_grant(granted_until + 1us)) {
      granted_until += 1us;
    }
    master.join();
    ASSERT_EQ(truncated_until, granted_until);
  }
}

/// One watchdog whose master the test plays.
class WatchdogPolicy : public testing::Test, protected MessageSender {
 protected:
  Timestamp send_message(NodeId destination, const Message& message, Timestamp time) override {
    destinations.push_back(to_underlying(destination));
    last_grant = std::get<PeerGrant>(message);
    return time;
  }

  void commit_epoch(bool is_holder = true, bool may_revoke_on_stall = true) {
    page.clear_watchdog_lease();
    ASSERT_TRUE(page.extend_watchdog_lease({Epoch{2}, now + 1ms}, is_holder));
    page.send_heartbeat(may_revoke_on_stall);
  }

  /// Returns whether the watchdog granted.
  bool poll_for(Duration duration, bool has_master_ended = false, Duration interval = 250us) {
    last_grant.reset();
    for (const Timestamp end = now + duration; now < end; now += interval) {
      watchdog.poll_master({now, now.time_since_epoch()}, has_master_ended);
    }
    return last_grant.has_value();
  }

  AreaConfig area{.masters = {NodeId{1}, NodeId{2}}, .substations = {NodeId{0}}};
  WatchdogPage page;
  TagAuthenticator authenticator{NodeId{1}, {}};
  Watchdog watchdog{area, page, authenticator, *this};
  Timestamp now{1000s};
  std::optional<PeerGrant> last_grant;
  std::vector<int> destinations;
};

TEST_F(WatchdogPolicy, RevokesOnAStallOverTheGrantMarginAtMostFiveTimesASecond) {
  commit_epoch();
  EXPECT_FALSE(poll_for(3ms));
  EXPECT_TRUE(poll_for(2ms));
  commit_epoch();
  EXPECT_FALSE(poll_for(190ms));
  EXPECT_TRUE(poll_for(20ms));
  commit_epoch();
  EXPECT_TRUE(poll_for(250us, true));
}

TEST_F(WatchdogPolicy, SleepsLongerWhileTheMasterRunsAndRevokesAStallNoLater) {
  for (Duration run_time = 20ms; run_time < 21ms; run_time += 100us) {
    now += 2s;
    const Timestamp last_heartbeat_time = now + run_time;
    last_grant.reset();
    int poll_count = 0;
    for (Timestamp heartbeat_time{}; !last_grant && poll_count < 1000; ++poll_count) {
      now += watchdog.get_max_sleep();
      if (heartbeat_time < last_heartbeat_time) {
        heartbeat_time = std::min(now, last_heartbeat_time);
        page.set_heartbeat_time(heartbeat_time);
        commit_epoch();
      }
      watchdog.poll_master({now, now.time_since_epoch()}, false);
    }
    EXPECT_GE(now - last_heartbeat_time, area.authority.grant_margin);
    EXPECT_LE(now - last_heartbeat_time, area.authority.grant_margin + 500us);
    EXPECT_LT(poll_count, 35);
    poll_for(50ms);
  }
}

TEST_F(WatchdogPolicy, IgnoresAStallOfTheHostAnExcusedStallAndAStandby) {
  commit_epoch();
  EXPECT_FALSE(poll_for(100ms, false, 10ms));
  commit_epoch(true, false);
  EXPECT_FALSE(poll_for(100ms));
  commit_epoch(false);
  EXPECT_FALSE(poll_for(100ms, true));
}

TEST_F(WatchdogPolicy, GrantsTheSameIntervalHoweverLateItRuns) {
  commit_epoch();
  const Timestamp expected_from = now + 1ms + area.authority.clock_error_bound;
  now += 500ms;
  ASSERT_TRUE(poll_for(1ms, true));
  EXPECT_EQ(last_grant->from, expected_from);
  EXPECT_EQ(last_grant->until, expected_from + kPeerGrantLength);
}

TEST_F(WatchdogPolicy, ExtendsItsGrantAfterAStallUpToTheFullLength) {
  page.set_grant_lead_time(10ms);
  commit_epoch();
  ASSERT_TRUE(poll_for(10ms));
  EXPECT_LE(std::chrono::abs(last_grant->until - (now + 9ms)), 1ms);
  ASSERT_TRUE(poll_for(40ms));
  EXPECT_EQ(last_grant->until, last_grant->from + kPeerGrantLength);
  EXPECT_FALSE(poll_for(100ms));
}

TEST_F(WatchdogPolicy, ExtendsNoTruncatedGrantButGrantsAfterTheNextRevocation) {
  page.set_grant_lead_time(10ms);
  commit_epoch();
  ASSERT_TRUE(poll_for(10ms));
  EXPECT_EQ(page.truncate_grant(), last_grant->until);
  EXPECT_FALSE(poll_for(5ms, true));
  commit_epoch();
  ASSERT_TRUE(poll_for(250us, true));
  EXPECT_EQ(last_grant->until, last_grant->from + kPeerGrantLength);
}

TEST_F(WatchdogPolicy, SendsFirstAndRepeatedlyOnlyToUrgentSubstations) {
  area.substations = {NodeId{3}, NodeId{4}, NodeId{5}};
  page.mark_urgent(NodeId{3}, now - 1ms);
  page.mark_urgent(NodeId{4}, now - 100ms);
  commit_epoch();
  ASSERT_TRUE(poll_for(50ms, true));
  EXPECT_EQ(destinations, (std::vector{3, 2, 5, 4, 3, 2, 3, 2, 3, 2}));

  now += 1s;
  destinations.clear();
  page.set_grant_lead_time(10ms);
  page.mark_urgent(NodeId{5}, now);
  commit_epoch();
  ASSERT_TRUE(poll_for(50ms));
  EXPECT_EQ(destinations.front(), 5);
  EXPECT_GT(std::ranges::count(destinations, 5), 30);
  EXPECT_EQ(std::ranges::count(destinations, 3), 1);
}

/// On paths of 9 ms, no handover through the witnesses meets the deadline.
class WatchdogHandover : public AreaFixture {
 protected:
  void SetUp() override {
    area.set_paths(area.get_nodes(), area.get_nodes(), {9ms});
    area.enable_watchdogs();
    AreaFixture::SetUp();
  }

  void stall_in_decision(std::size_t master, std::size_t target, Duration duration) {
    area.get_master(master).on_decision(std::array{static_cast<NodeId>(target)}, area.get_time());
    area.pause_node(master, duration);
  }
};

TEST_F(WatchdogHandover, CrashCostsADecisionUnderOneMillisecondAndTheWitnessesContinueTheEpoch) {
  area.kill_node(kPrimary);
  EXPECT_LT(area.run_decision(kTarget).value(), 10ms);
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  EXPECT_EQ(count_handovers(), 1);
}

TEST_F(WatchdogHandover, ReleasesAStagedDecisionWithoutTheLinkBetweenTheMasters) {
  area.set_both_directions({kPrimary}, {kSecondary}, kCutPath);
  area.kill_node(kPrimary);
  EXPECT_LT(area.run_decision(kTarget).value(), 10ms);
}

TEST_F(WatchdogHandover, StalledHolderResumesWithoutAnEpochAndBecomesTheStandby) {
  area.pause_node(kPrimary, 5ms);
  EXPECT_TRUE(area.run_decision(kTarget));
  area.run_for(25ms);
  EXPECT_EQ(area.get_master(kPrimary).get_bid_epoch(), Epoch{});
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  ASSERT_EQ(area.find_holder(), kSecondary);
  area.kill_node(kSecondary);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(WatchdogHandover, NoisyHolderIsRevokedOnlyWhenItStallsInADecision) {
  for (int round = 0; round < 5; ++round) {
    area.pause_node(kSecondary, 12ms);
    area.run_for(100ms);
  }
  ASSERT_TRUE(area.get_master(kPrimary).request_handover(area.get_time()));
  area.run_for(500ms);
  area.pause_node(kSecondary, 12ms);
  area.run_for(13ms);
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  ASSERT_EQ(area.find_holder(), kSecondary);
  stall_in_decision(kSecondary, kTarget, 12ms);
  EXPECT_TRUE(area.run_decision(kTarget));
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  EXPECT_EQ(area.find_holder(), kPrimary);
}

TEST_F(WatchdogHandover, StallInADecisionCostsItUnderTwoMilliseconds) {
  stall_in_decision(kPrimary, kTarget, 50ms);
  EXPECT_LT(area.run_decision(kTarget).value(), 11ms);
}

TEST_F(WatchdogHandover, BriefStallInADecisionMovesNoAuthorityToASlowerPeer) {
  area.set_both_directions({kPrimary}, area.get_nodes(), {5ms});
  area.run_for(1s);
  stall_in_decision(kPrimary, kTarget, 2ms);
  area.run_for(100ms);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(WatchdogHandover, StallInADecisionIsRevokedUnlessThePeerLacksATarget) {
  area.set_both_directions({kSecondary}, {kTarget - 1}, kCutPath);
  area.run_for(1s);
  stall_in_decision(kPrimary, kTarget - 1, 4ms);
  area.run_for(100ms);
  EXPECT_EQ(count_handovers(), 0);
  stall_in_decision(kPrimary, kTarget, 50ms);
  EXPECT_LT(area.run_decision(kTarget).value(), 13ms);
}

TEST_F(WatchdogHandover, FirstStepOfTheGrantCoversASlowPeersDecision) {
  area.set_both_directions({kPrimary}, area.get_nodes(), {3ms});
  area.set_both_directions({kSecondary}, area.get_nodes(), {12ms});
  area.run_for(1s);
  area.pause_node(kPrimary, 100ms);
  area.run_for(6ms);
  EXPECT_EQ(area.run_decision(kTarget), 12ms);
}

TEST_F(WatchdogHandover, NoisyHolderIsRevokedAlthoughProbesOfThePeerAreLate) {
  area.set_both_directions({kPrimary, kSecondary}, area.get_nodes(), {6ms, 4ms});
  area.run_for(3s);
  area.set_paths({kSecondary}, {kPrimary}, kCutPath);
  area.run_for(14ms);
  stall_in_decision(kPrimary, kTarget, 50ms);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(WatchdogHandover, LoneHolderKeepsItsEpochThroughAStall) {
  area.kill_node(kSecondary);
  area.run_for(100ms);
  area.pause_node(kPrimary, 10ms);
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(WatchdogHandover, HolderKeepsItsEpochThroughAStallOnceTheStandbyIsSilent) {
  area.kill_node(kSecondary);
  area.run_for(15ms);
  area.pause_node(kPrimary, 10ms);
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(WatchdogHandover, ResumedHolderTruncatesTheGrantToASilentStandby) {
  area.set_paths(area.get_nodes(), area.get_nodes(), kNormalPath);
  area.run_for(1s);
  area.kill_node(kSecondary);
  area.pause_node(kPrimary, 5ms);
  area.run_for(10ms);
  EXPECT_TRUE(area.run_decision(kTarget));
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  EXPECT_EQ(count_handovers(), 1);
}

TEST_F(WatchdogHandover, StandbyThatUsesATruncatedGrantIsNoSecondHolder) {
  area.set_paths({kSecondary}, area.get_nodes(), kCutPath);
  area.pause_node(kPrimary, 5ms);
  area.run_for(15ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
  area.set_both_directions({kPrimary}, {0, 1, 2, 3, 4}, {100us});
  area.run_for(15ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
}

TEST_F(WatchdogHandover, BriefStallMovesNoAuthorityToAPeerThatLacksAnotherSubstation) {
  area.set_both_directions({kSecondary}, {kTarget}, kCutPath);
  area.run_for(500ms);
  area.set_both_directions({kPrimary}, {kTarget - 1}, kCutPath);
  area.run_for(1s);
  area.pause_node(kPrimary, 4ms);
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_EQ(count_handovers(), 0);
}

}  // namespace
}  // namespace wabp
