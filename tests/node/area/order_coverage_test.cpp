#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/history/area_coverage.hpp"

namespace wabp {
namespace {

/// The gaps of `wabp audit`.
class OrderCoverageTest : public testing::Test, protected AreaHarness {
 protected:
  OrderCoverageTest() : AreaHarness("") { run_for(2s); }

  void submit_trip_test() { submit_trip_test(holder); }
  void submit_trip_test(NodeId master) {
    run_for(1s);
    ordered_at = now;
    ASSERT_EQ(submit_order(master, {.action = OrderAction::trip_test}), OrderResult::accepted);
    run_for(2s);
  }

  void replace_holder_disk() { replace_disk(holder); }
  void replace_disk(NodeId master, const MemoryLogStore& disk = {}) {
    kill_node(master);
    get_host(master).disk = disk;
    start_node(master);
  }

  void isolate_holder() {
    for (const PlanNode& node : plan.nodes) {
      extra_delays[{holder, node.id}] = 1h;
    }
  }

  void reject_order_at_holder() {
    ordered_at = now;
    const RejectedOrderEntry rejection{.master = holder, .time = now};
    get_host(holder).log->append_entry(rejection);
    get_master(holder).copy_rejection(rejection);
    run_for(100ms);
  }

  void set_peer_delay(Duration delay) { extra_delays[{holder, standby}] = extra_delays[{standby, holder}] = delay; }

  std::vector<CoverageGap> find_order_gaps() { return find_gaps({kMasterServiceId}); }
  std::vector<CoverageGap> find_gaps(const std::set<NodeId>& nodes) {
    run_for(4s);
    AreaCoverage coverage;
    for (const NodeId master : queried_masters) {
      const MasterStatus status = get_status(master);
      coverage.add_entries(read_entries<CoverageEntry>(master), master, status.covered_until,
                           status.extended_entry_end);
    }
    return coverage.find_gaps(nodes, {to_tick(started_at), to_tick(now - 1s)});
  }

  void expect_gap_around_order() {
    const std::vector<CoverageGap> gaps = find_order_gaps();
    ASSERT_EQ(gaps.size(), 1);
    EXPECT_GT(gaps[0].ticks.from, started_at);
    EXPECT_LT(gaps[0].ticks.from, ordered_at);
    EXPECT_GT(gaps[0].ticks.until, ordered_at);
    EXPECT_LT(gaps[0].ticks.until, now - 2s);
  }

  const Timestamp started_at = now;
  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
  std::vector<NodeId> queried_masters{standby};
  Timestamp ordered_at;
};

TEST_F(OrderCoverageTest, PausedStandbyDoesNotCoverALostOrder) {
  std::unique_ptr<Node> paused_process = std::move(get_host(standby).process);
  submit_trip_test();
  replace_holder_disk();
  get_host(standby).process = std::move(paused_process);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, StandbyThatIsCutFromItsPeerDoesNotCoverALostOrder) {
  set_peer_delay(1h);
  submit_trip_test();
  replace_holder_disk();
  set_peer_delay(0s);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, StandbyThatStartsIsolatedDoesNotCoverALostOrder) {
  set_peer_delay(1h);
  for (const NodeId substation : area.substations) {
    extra_delays[{substation, standby}] = extra_delays[{standby, substation}] = 1h;
  }
  kill_node(standby);
  run_for(100ms);
  start_node(standby);
  submit_trip_test();
  replace_holder_disk();
  extra_delays.clear();
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, RunningMasterDoesNotCoverTheTimeBeforeItLostEntries) {
  kill_node(standby);
  run_for(1s);
  get_host(holder).disk.set_stalled(true);
  LogService& log = *get_host(holder).log;
  while (log.get_status().dropped_count == 0) {
    log.append_entry(EpochEntry{.node = holder, .area = area.id});
  }
  ordered_at = now;  // The dropped entry could have been an order.
  run_for(2s);
  get_host(holder).disk.set_stalled(false);
  start_node(standby);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, CutLeavesNoGapAndALaterDiskLossOnlyItsOwn) {
  set_peer_delay(1h);
  submit_trip_test();
  set_peer_delay(0s);
  EXPECT_THAT(find_order_gaps(), testing::IsEmpty());
  const Timestamp killed_at = now;
  kill_node(holder);
  run_for(2s);
  const Timestamp restarted_at = now;
  replace_holder_disk();
  const std::vector<CoverageGap> gaps = find_order_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_GT(gaps[0].ticks.from, killed_at - 250ms);
  EXPECT_LE(gaps[0].ticks.from, killed_at);
  EXPECT_EQ(gaps[0].ticks.until, to_tick(restarted_at));
}

TEST_F(OrderCoverageTest, RejectionOfAnIsolatedMasterThatLosesItsDiskIsInAGap) {
  isolate_holder();
  reject_order_at_holder();
  replace_holder_disk();
  extra_delays.clear();
  expect_gap_around_order();
  EXPECT_THAT(read_entries<RejectedOrderEntry>(standby), testing::IsEmpty());
}

TEST_F(OrderCoverageTest, RejectionOfAnIsolatedMasterWithASalvagedLogIsInAGap) {
  isolate_holder();
  reject_order_at_holder();
  kill_node(holder);
  get_host(holder).disk.corrupt_records(1);
  start_node(holder);
  extra_delays.clear();
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, RejectionOfAnIsolatedMasterThatIsRestoredFromABackupIsInAGap) {
  const MemoryLogStore backup = get_host(holder).disk;
  run_for(2s);
  isolate_holder();
  reject_order_at_holder();
  replace_disk(holder, backup);
  extra_delays.clear();
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, RejectionOfAnIsolatedMasterThatIsRestoredFromItsPeersLogIsInAGap) {
  isolate_holder();
  reject_order_at_holder();
  replace_disk(holder, get_host(standby).disk);
  extra_delays.clear();
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, RestartAfterARefillKeepsTheGap) {
  isolate_holder();
  reject_order_at_holder();
  replace_holder_disk();
  extra_delays.clear();
  run_for(200ms);
  ASSERT_GT(std::ranges::count(read_entries<CoverageEntry>(holder), holder, &CoverageEntry::reporter), 0);
  kill_node(holder);
  start_node(holder);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, RejectionThatIsLostWhileThePeerIsStoppedIsInAGap) {
  kill_node(standby);
  isolate_holder();
  run_for(2s);
  reject_order_at_holder();
  replace_holder_disk();
  extra_delays.clear();
  start_node(standby);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, GapOfASilentMasterClosesWhenItsIntactLogIsMerged) {
  isolate_holder();
  reject_order_at_holder();
  kill_node(holder);
  const std::vector<CoverageGap> gaps = find_order_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_LT(gaps[0].ticks.from, ordered_at);
  EXPECT_EQ(gaps[0].ticks.until, to_tick(now - 1s));
  extra_delays.clear();
  start_node(holder);
  EXPECT_THAT(find_order_gaps(), testing::IsEmpty());
  EXPECT_EQ(read_entries<RejectedOrderEntry>(standby).size(), 1);
}

TEST_F(OrderCoverageTest, AlternatingRestartsAndAPauseLeaveNoGap) {
  for (const NodeId master : {holder, standby, holder}) {
    kill_node(master);
    run_for(1s);
    start_node(master);
    run_for(2s);
  }
  std::unique_ptr<Node> paused_process = std::move(get_host(standby).process);
  run_for(2s);
  get_host(standby).process = std::move(paused_process);
  EXPECT_THAT(find_order_gaps(), testing::IsEmpty());
}

TEST_F(OrderCoverageTest, QueryOfBothMastersHasNoGapDuringACut) {
  set_peer_delay(1h);
  queried_masters = {holder, standby};
  EXPECT_THAT(find_order_gaps(), testing::IsEmpty());
}

TEST_F(OrderCoverageTest, RestoreOfBothMastersFromBackupsIsAGap) {
  const MemoryLogStore holder_backup = get_host(holder).disk;
  const MemoryLogStore standby_backup = get_host(standby).disk;
  submit_trip_test();
  replace_disk(holder, holder_backup);
  replace_disk(standby, standby_backup);
  const std::vector<CoverageGap> gaps = find_order_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_LT(gaps[0].ticks.from, ordered_at);
  EXPECT_GT(gaps[0].ticks.until, ordered_at);
}

TEST_F(OrderCoverageTest, HolderThatIsCutFromItsPeerDoesNotCoverALostOrder) {
  set_peer_delay(1h);
  submit_trip_test(standby);
  replace_disk(standby);
  set_peer_delay(0s);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, StandbyWhoseRequestsAreLostDoesNotCoverALostOrder) {
  extra_delays[{standby, holder}] = 1h;
  run_for(2s);
  submit_trip_test();
  replace_holder_disk();
  extra_delays.clear();
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, NewHolderThatCannotMergeDoesNotCoverALostOrder) {
  get_host(standby).disk.set_full(true);
  run_for(2s);
  submit_trip_test();
  ASSERT_EQ(submit_order(holder, {.action = OrderAction::handover, .target = to_underlying(holder)}),
            OrderResult::accepted);
  run_for(2s);
  replace_holder_disk();
  get_host(standby).disk.set_full(false);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, PausedStandbyThatHearsTheNewLogFirstDoesNotCoverALostOrder) {
  std::unique_ptr<Node> paused_process = std::move(get_host(standby).process);
  submit_trip_test();
  replace_holder_disk();
  std::vector<std::uint8_t> confirmation;
  alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    if (Message message;
        MessageReader(datagram).read_message(message) && std::holds_alternative<LogConfirmation>(message)) {
      confirmation = datagram;
    }
  };
  run_for(500ms);
  alter_datagram = nullptr;
  ASSERT_FALSE(confirmation.empty());
  paused_process->on_datagram(confirmation, now, read_clock());
  get_host(standby).process = std::move(paused_process);
  expect_gap_around_order();
}

TEST_F(OrderCoverageTest, BothMastersLogATripTestThatTheStandbyNeverSynced) {
  get_host(standby).disk.set_full(true);
  submit_trip_test(standby);
  kill_node(standby);
  get_host(standby).disk.set_full(false);
  start_node(standby);
  run_for(4s);
  EXPECT_THAT(tested_breakers, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(read_entries<OrderEntry>(holder).size(), 1);
  EXPECT_EQ(read_entries<OrderEntry>(standby).size(), 1);
}

TEST_F(OrderCoverageTest, TripTestOfAStandbyThatIsCutFromItsPeerSurvivesItsDisk) {
  set_peer_delay(1h);
  submit_trip_test(standby);
  replace_disk(standby);
  run_for(1s);
  EXPECT_THAT(tested_breakers, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(read_entries<OrderEntry>(holder).size(), 1);
  EXPECT_EQ(read_entries<OrderEntry>(standby).size(), 1);
}

TEST_F(OrderCoverageTest, UnsyncedTripTestIsAGapUntilTheWitnessesLogsAreMerged) {
  const auto set_witness_delay = [&](NodeId master, Duration delay) {
    for (const NodeId witness : area.witnesses) {
      extra_delays[{witness, master}] = delay;
    }
  };
  set_peer_delay(1h);
  set_witness_delay(holder, 1h);
  run_for(1s);
  get_host(standby).disk.set_stalled(true);
  submit_trip_test(standby);
  ASSERT_THAT(tested_breakers, testing::Not(testing::IsEmpty()));
  kill_node(standby);
  get_host(standby).disk.set_stalled(false);
  set_witness_delay(standby, 1h);
  start_node(standby);
  set_peer_delay({});
  run_for(2s);
  expect_gap_around_order();
  ASSERT_THAT(read_entries<OrderEntry>(standby), testing::IsEmpty());

  set_witness_delay(standby, {});
  run_for(2s);
  EXPECT_THAT(find_order_gaps(), testing::IsEmpty());
  EXPECT_EQ(read_entries<OrderEntry>(standby).size(), 1);
}

TEST_F(OrderCoverageTest, UnsyncedBlockThatWasLiftedIsAGap) {
  isolate_holder();
  for (const PlanNode& node : plan.nodes) {
    extra_delays[{node.id, holder}] = 1h;
  }
  run_for(1s);
  get_host(standby).disk.set_stalled(true);
  run_for(1s);
  ordered_at = now;
  for (const OrderAction action : {OrderAction::block, OrderAction::unblock}) {
    ASSERT_EQ(submit_order(standby, {.action = action}), OrderResult::accepted);
    run_for(500ms);
  }
  kill_node(standby);
  get_host(standby).disk.set_stalled(false);
  start_node(standby);
  extra_delays.clear();
  run_for(2s);
  expect_gap_around_order();
  EXPECT_EQ(read_entries<OrderEntry>(standby).size(), 1);
}

TEST_F(OrderCoverageTest, TripTestWaitsUntilAMajorityOfTheWitnessesHasSyncedItsOrder) {
  set_peer_delay(1h);
  const auto majority = std::span(area.witnesses).first(area.witnesses.size() / 2 + 1);
  for (const NodeId witness : majority) {
    get_host(witness).disk.set_stalled(true);
  }
  submit_trip_test(standby);
  EXPECT_THAT(tested_breakers, testing::IsEmpty());
  get_host(majority.front()).disk.set_stalled(false);
  run_for(1s);
  EXPECT_THAT(tested_breakers, testing::Not(testing::IsEmpty()));
}

TEST_F(OrderCoverageTest, PeersLogSufficesForATripTestWithoutTheWitnessesDisks) {
  for (const NodeId witness : area.witnesses) {
    get_host(witness).disk.set_stalled(true);
  }
  submit_trip_test();
  EXPECT_THAT(tested_breakers, testing::Not(testing::IsEmpty()));
}

TEST_F(OrderCoverageTest, HandoverSurvivesTheHoldersStalledDisk) {
  get_host(holder).disk.set_stalled(true);
  ASSERT_EQ(submit_order(holder, {.action = OrderAction::handover, .target = to_underlying(holder)}),
            OrderResult::accepted);
  run_for(100ms);
  replace_holder_disk();
  run_for(1s);
  EXPECT_EQ(read_entries<OrderEntry>(standby).size(), 1);
}

TEST_F(OrderCoverageTest, StandbyThatIsCutFromItsPeerStillCoversTheSubstations) {
  set_peer_delay(1h);
  EXPECT_THAT(find_gaps({area.substations.begin(), area.substations.end()}), testing::IsEmpty());
}

TEST_F(OrderCoverageTest, StandbyStillCoversTheSubstationsWhileTheHoldersDiskStalls) {
  get_host(holder).disk.set_stalled(true);
  run_for(2s);
  EXPECT_THAT(find_gaps({area.substations.begin(), area.substations.end()}), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
