#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

/// The target is so far from the witnesses that it executes only the commands of a master that knows of its grants.
class DelaySpike : public AreaFixture {
 protected:
  void SetUp() override {
    AreaFixture::SetUp();
    area.set_paths({kPrimary, kSecondary}, {kTarget}, {12ms});
    area.set_paths(witnesses, {kTarget}, {13ms});
  }

  void set_grant_delay(Duration delay) { area.set_paths(witnesses, {kPrimary, kSecondary}, {delay}); }

  /// Delays the grants by 10 ms more around one decision. Returns whether it was on time.
  bool run_spike() {
    set_grant_delay(13ms);
    area.run_for(7ms);
    const bool is_on_time = area.run_decision(kTarget).has_value();
    set_grant_delay(kNormalPath.delay);
    area.run_for(200ms);
    return is_on_time;
  }

  void run_spikes(int spike_count) {
    for (int index = 0; index < spike_count; ++index) {
      run_spike();
    }
  }

  std::optional<Duration> run_crash() {
    set_node_paths(kTarget, kNormalPath);
    area.run_for(500ms);
    area.kill_node(area.find_holder().value());
    return area.run_decision(kTarget);
  }

  LeaseStatus get_lease() { return area.get_master(area.find_holder().value()).get_status(area.get_time()).lease; }

  const NodeIndexes witnesses{0, 1, 2, 3, 4};
};

TEST_F(DelaySpike, RepeatedSpikesStopDelayingDecisions) {
  EXPECT_FALSE(run_spike());
  run_spikes(4);
  const std::size_t handover_count = count_handovers();
  for (int index = 0; index < 20; ++index) {
    EXPECT_TRUE(run_spike()) << "spike " << index;
  }
  EXPECT_EQ(count_handovers(), handover_count);
}

TEST_F(DelaySpike, ExtensionDecaysAfterTheLastSpike) {
  run_spikes(1);
  area.run_for(30s);
  EXPECT_LE(run_crash().value(), 9500us);
}

TEST_F(DelaySpike, CrashAfterTwoSpikesIsOnTime) {
  run_spikes(2);
  EXPECT_TRUE(run_crash());
}

TEST_F(DelaySpike, OneSpikeOfAnyHeightAndLengthLeavesTheLeaseShort) {
  for (const bool is_inbound : {true, false}) {
    for (const Duration height : {20ms, 40ms, 160ms, 250ms, 800ms}) {
      for (const Duration length : {5ms, 300ms}) {
        const NodeIndexes masters{kPrimary, kSecondary};
        area.set_paths(is_inbound ? witnesses : masters, is_inbound ? masters : witnesses,
                       {kNormalPath.delay + height});
        area.run_for(length);
        area.set_both_directions(witnesses, masters, kNormalPath);
        area.run_for(2500ms);
        ASSERT_EQ(get_lease().grant_margin, 3ms) << to_milliseconds(height) << " ms for " << to_milliseconds(length);
      }
    }
  }
  EXPECT_TRUE(run_crash());
}

TEST_F(DelaySpike, LongStallsLengthenTheLeaseForUnderTenSeconds) {
  for (int round = 0; round < 5; ++round) {
    area.pause_node(kSecondary, 150ms);
    area.run_for(250ms);
  }
  area.run_for(1s);
  ASSERT_TRUE(area.get_master(kPrimary).request_handover(area.get_time()));
  area.run_for(1s);
  ASSERT_FALSE(get_lease().is_host_loss_on_time);
  area.run_for(7s);
  EXPECT_TRUE(get_lease().is_host_loss_on_time);
  EXPECT_TRUE(run_crash());
}

TEST_F(DelaySpike, StatusPredictsWhetherAHostLossIsOnTime) {
  EXPECT_EQ(get_lease().grant_margin, 3ms);
  EXPECT_TRUE(get_lease().is_host_loss_on_time);
  run_spikes(5);
  EXPECT_GT(get_lease().grant_margin, 10ms);
  EXPECT_FALSE(get_lease().is_host_loss_on_time);
  const std::size_t holder = area.find_holder().value();
  EXPECT_FALSE(run_crash());
  area.run_for(100ms);
  area.restart_node(holder);
  area.run_for(9s);
  EXPECT_TRUE(get_lease().is_host_loss_on_time);
  EXPECT_TRUE(run_crash());
}

TEST_F(DelaySpike, SpikesOfUnequalHeightsGiveTheLongestLease) {
  for (const Duration height : {5ms, 5ms, 5ms, 5ms, 5ms, 12ms}) {
    set_grant_delay(kNormalPath.delay + height);
    area.run_for(7ms);
    set_grant_delay(kNormalPath.delay);
    area.run_for(150ms);
  }
  ASSERT_FALSE(get_lease().is_host_loss_on_time);
  area.set_paths(witnesses, {kPrimary, kSecondary}, kCutPath);
  area.drops_peer_grant_requests = true;
  EXPECT_EQ(measure_vacancy(22ms), Duration{});
}

TEST_F(DelaySpike, EqualSpikesGiveALeaseOfOverTwiceTheirHeight) {
  for (int index = 0; index < 5; ++index) {
    set_grant_delay(kNormalPath.delay + 5ms);
    area.run_for(7ms);
    set_grant_delay(kNormalPath.delay);
    area.run_for(150ms);
  }
  ASSERT_FALSE(get_lease().is_host_loss_on_time);
  area.set_paths(witnesses, {kPrimary, kSecondary}, kCutPath);
  area.drops_peer_grant_requests = true;
  EXPECT_EQ(measure_vacancy(12ms), Duration{});
}

TEST_F(DelaySpike, BoundedJitterLeavesAnEarlierHostLossOnTime) {
  area.set_paths(area.get_nodes(), area.get_nodes(), {4ms, 3ms});
  area.run_for(5s);
  ASSERT_FALSE(get_lease().is_host_loss_on_time);
  area.kill_node(area.find_holder().value());
  area.run_for(12ms);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(DelaySpike, StallsOfBothMastersStopCausingLapses) {
  const auto stall_masters = [&] {
    Duration vacancy{};
    const std::size_t holder = area.find_holder().value();
    for (const std::size_t master : {kPrimary + kSecondary - holder, holder}) {
      area.pause_node(master, 8ms);
      area.run_decision(kTarget);
      vacancy += measure_vacancy(45ms);
    }
    return vacancy;
  };
  for (int round = 0; round < 8; ++round) {
    stall_masters();
  }
  const std::size_t handover_count = count_handovers();
  EXPECT_GT(handover_count, 0);
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(stall_masters(), Duration{});
  }
  EXPECT_EQ(count_handovers(), handover_count);
}

TEST_F(DelaySpike, LongLeaseNeedsAQuarterOfTheBids) {
  const auto count_holder_bids = [&] {
    int bid_count = 0;
    area.alter_message = [&](std::size_t /*sender*/, const AuthorityMessage& message) {
      const auto* bid = std::get_if<Bid>(&message);
      bid_count += bid != nullptr && bid->holds_authority ? 1 : 0;
    };
    EXPECT_EQ(measure_vacancy(100ms), Duration{});
    area.alter_message = {};
    return bid_count / std::ssize(witnesses);
  };
  EXPECT_NEAR(count_holder_bids(), 200, 1);
  run_spikes(5);
  EXPECT_NEAR(count_holder_bids(), 50, 1);
}

TEST_F(DelaySpike, CrashUnderALongLeaseIsOnTimeThroughTheWatchdog) {
  area.enable_watchdogs();
  area.run_for(1s);
  run_spikes(5);
  ASSERT_GT(get_lease().grant_margin, 10ms);
  EXPECT_LE(run_crash().value(), 5ms);
}

TEST_F(DelaySpike, PlannedHandoverWithExtendedGrantsLeavesNoVacancy) {
  run_spikes(5);
  ASSERT_TRUE(area.get_master(area.find_holder().value()).request_handover(area.get_time()));
  EXPECT_LE(measure_vacancy(100ms), 500us);
}

TEST_F(DelaySpike, StallsCutsAndRouteChangesDoNotLengthenGrants) {
  for (int round = 0; round < 10; ++round) {
    area.pause_node(area.find_holder().value(), 10ms);
    area.run_for(100ms);
    for (const TestArea::Path& path : {kCutPath, TestArea::Path{13ms}}) {
      area.set_paths(witnesses, {area.find_holder().value()}, path);
      area.run_for(150ms);
      set_grant_delay(kNormalPath.delay);
      area.run_for(500ms);
    }
  }
  EXPECT_LE(run_crash().value(), 9500us);
}

}  // namespace
}  // namespace wabp
