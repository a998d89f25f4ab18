#include "protocol/replication/log_cluster.hpp"

namespace wabp {
namespace {

class Replication : public testing::Test, public LogCluster {
 protected:
  void save_decisions(int first_number, int count) {
    append_decisions(kPrimary, first_number, count);
    append_decisions(kStandby, first_number, count);
    run_for(500ms);
  }
};

TEST_F(Replication, DecisionIsSavedAfterOneRoundTrip) {
  run_for(200ms);
  append_decisions(kPrimary, 0, 1);
  run_for(2 * network.delay);
  EXPECT_EQ(get_status(kPrimary).synced_count, 1);
  EXPECT_EQ(get_status(kPrimary).unsaved_decision_count, 1);
  run_for(7ms);
  EXPECT_EQ(get_status(kPrimary).unsaved_decision_count, 0);
}

TEST_F(Replication, EntriesQueuedDuringOneSyncShareTheNext) {
  run_for(200ms);
  get_disk(kPrimary).set_sync_latency(20ms);
  for (int number = 0; number < 15; ++number) {
    append_decisions(kPrimary, number, 1);
    run_for(1ms);
  }
  run_for(30ms);
  EXPECT_EQ(get_status(kPrimary).synced_count, 15);
}

TEST_F(Replication, LoneMasterLogsButNeitherSavesNorClaimsCompleteHistory) {
  kill_node(kStandby);
  append_decisions(kPrimary, 0, 3);
  run_for(1s);
  EXPECT_EQ(get_status(kPrimary).synced_count, 3);
  EXPECT_EQ(get_status(kPrimary).unsaved_decision_count, 3);
  EXPECT_FALSE(get_status(kPrimary).is_history_complete);
}

TEST_F(Replication, StalledPeerDoesNotConfirm) {
  run_for(200ms);
  get_disk(kStandby).set_stalled(true);
  save_decisions(0, 5);
  run_for(100ms);
  EXPECT_EQ(get_status(kPrimary).unsaved_decision_count, 5);
  EXPECT_EQ(get_status(kStandby).synced_count, 0);
  EXPECT_TRUE(get_status(kStandby).is_disk_stalled);
  EXPECT_FALSE(get_status(kPrimary).is_disk_stalled);
  get_disk(kStandby).set_stalled(false);
  run_for(300ms);
  EXPECT_FALSE(get_status(kStandby).is_disk_stalled);
  expect_converged(5);
}

TEST_F(Replication, DiskThatIsFullFromTheStartLosesNothing) {
  get_disk(kPrimary).set_full(true);
  append_decisions(kPrimary, 0, 5000);
  run_for(1s);
  EXPECT_TRUE(get_status(kPrimary).is_disk_failed);
  get_disk(kPrimary).set_full(false);
  run_for(1s);
  EXPECT_FALSE(get_status(kPrimary).is_disk_failed);
  expect_converged(5000);
}

TEST_F(Replication, QueueOverflowIsCountedAndKeepsTheOldestEntries) {
  constexpr std::uint64_t kDroppedCount = 1000;
  int entry_count = 0;
  while (get_status(kSubstation).dropped_count < kDroppedCount) {
    get_service(kSubstation).append_entry(make_command_entry(entry_count++));
  }
  // 1,600 entries a second.
  run_for(entry_count * 625us);
  const LogStatus status = get_status(kSubstation);
  EXPECT_EQ(status.synced_count + kDroppedCount, entry_count);
  EXPECT_TRUE(get_entries(kSubstation).contains(encode_entry(make_command_entry(0))));
  expect_converged(status.synced_count);
}

TEST_F(Replication, EmptyDiskIsRefilledWithItsOwnFormerEntries) {
  save_decisions(0, 100);
  const auto expected = get_entries(kStandby);
  get_disk(kStandby) = {};
  get_disk(kStandby).set_sync_latency(100ms);
  restart_node(kStandby);
  run_for(150ms);
  EXPECT_EQ(get_status(kPrimary).unsaved_decision_count, 100);
  EXPECT_FALSE(get_status(kStandby).is_history_complete);
  run_for(2s);
  EXPECT_EQ(get_entries(kStandby), expected);
  expect_converged(100);
}

TEST_F(Replication, RefillOfSeveralBatchesKeepsTheSourcesHistoryComplete) {
  for (int number = 0; number < 6000; ++number) {
    DecisionEntry entry = make_decision_entry(kPrimary, number);
    entry.evidence.records.resize(kMaxZoneTerminals);
    get_service(kPrimary).append_entry(entry);
    run_for(1ms);
  }
  get_disk(kStandby) = {};
  restart_node(kStandby);
  network.loss_probability = 0.05;
  for (int number = 6000; number < 6200; ++number) {
    append_decisions(kStandby, number, 1);
    run_for(10ms);
    ASSERT_TRUE(get_status(kPrimary).is_history_complete);
  }
  run_for(1s);
  expect_converged(6200);
}

TEST_F(Replication, OldDiskThatRegrowsToItsFormerLengthIsMerged) {
  save_decisions(0, 10);
  const MemoryLogStore old_disk = get_disk(kStandby);
  save_decisions(10, 10);
  get_disk(kStandby) = old_disk;
  restart_node(kStandby);
  append_decisions(kStandby, 20, 20);
  run_for(1s);
  expect_converged(40);
}

TEST_F(Replication, CorruptDiskConfirmsNothingAndIsRefilled) {
  save_decisions(0, 100);
  const auto expected = get_entries(kStandby);
  get_disk(kStandby).corrupt_records(3);
  ASSERT_TRUE(get_disk(kStandby).get_contents().is_corrupt);
  network.observer = [this](const MessageNetwork::Transmission& transmission) {
    if (transmission.sender == kStandby && std::holds_alternative<LogConfirmation>(transmission.message)) {
      EXPECT_FALSE(get_disk(kStandby).get_contents().is_corrupt);
    }
  };
  restart_node(kStandby);
  run_for(1s);
  EXPECT_EQ(get_entries(kStandby), expected);
  expect_converged(100);
}

TEST_F(Replication, DecisionThatNoMasterLoggedIsRecoveredFromTheBreakerLog) {
  run_for(200ms);
  kill_node(kPrimary);
  kill_node(kStandby);
  CommandEntry foreign_command = make_command_entry(2);
  foreign_command.area = AreaId{9};
  for (const CommandEntry& command :
       {make_command_entry(1), make_command_entry(1, Verdict::duplicate), foreign_command}) {
    get_service(kSubstation).append_entry(command);
  }
  run_for(1s);
  restart_node(kPrimary);
  restart_node(kStandby);
  run_for(300ms);
  EXPECT_EQ(get_entries(kPrimary), std::set{encode_entry(make_command_entry(1))});
  expect_converged(1);
}

TEST_F(Replication, DifferingBreakerSetsAreBothKeptAndCounted) {
  DecisionEntry conflicting = make_decision_entry(kStandby, 0);
  conflicting.decision.breakers.pop_back();
  DecisionEntry second_stage = conflicting;
  second_stage.decision.window.stage = 2;
  append_decisions(kPrimary, 0, 1);
  get_service(kStandby).append_entry(conflicting);
  get_service(kStandby).append_entry(second_stage);
  run_for(500ms);
  expect_converged(3);
  EXPECT_EQ(get_status(kPrimary).conflict_count, 1);
  EXPECT_EQ(get_status(kStandby).conflict_count, 1);
}

TEST_F(Replication, OrdersAreReplayedAfterMergeAndRestartButTracesStayLocal) {
  const OrderEntry order{{.order = {.target = 5}}};
  get_service(kPrimary).append_entry(order);
  get_service(kPrimary).append_entry(TraceEntry{});
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_node(kStandby);
    run_for(300ms);
    const LogEntry* replayed = get_service(kStandby).read_replayed_entry();
    EXPECT_TRUE(replayed != nullptr && *replayed == LogEntry(order));
    EXPECT_EQ(get_service(kStandby).read_replayed_entry(), nullptr);
    EXPECT_TRUE(get_status(kStandby).is_replay_complete);
  }
  EXPECT_EQ(get_entries(kPrimary).size(), 2);
  EXPECT_EQ(get_entries(kStandby), std::set{encode_entry(order)});
}

TEST_F(Replication, IdleSubstationExchangesNoMessages) {
  get_service(kSubstation).append_entry(make_command_entry(1));
  run_for(1s);
  int message_count = 0;
  network.observer = [&](const MessageNetwork::Transmission& transmission) {
    message_count += transmission.sender == kSubstation || transmission.destination == kSubstation ? 1 : 0;
  };
  run_for(10s);
  EXPECT_EQ(message_count, 0);
}

TEST_F(Replication, BackwardClockStepDoesNotSuspendReplication) {
  save_decisions(0, 1);
  now -= 30min;
  save_decisions(1, 1);
  expect_converged(2);
}

TEST_F(Replication, CoverageQueuedBeforeDamageIsFoundIsDiscarded) {
  kill_node(kStandby);
  append_decisions(kPrimary, 0, 5000);
  run_for(500ms);
  kill_node(kPrimary);
  get_disk(kPrimary).corrupt_records(1);
  restart_node(kPrimary);
  const auto append_coverage = [&] {
    CoverageEntry entry{.reporter = kPrimary, .until = to_tick(now)};
    get_service(kPrimary).append_entry(entry);
    return entry;
  };
  for (int step = 0; step < 100 && get_status(kPrimary).get_loss_count() == 0; ++step) {
    append_coverage();
    run_for(1ms);
  }
  const LogEntry expected_entry = append_coverage();
  run_for(500ms);
  std::vector<LogEntry> entries = get_disk(kPrimary).get_contents().entries;
  std::erase_if(entries, [](const LogEntry& entry) { return !std::holds_alternative<CoverageEntry>(entry); });
  EXPECT_TRUE(entries == std::vector{expected_entry});
}

TEST_F(Replication, DamageToTheLogOfARunningMasterIsFoundAndRefilled) {
  save_decisions(0, 20);
  run_for(70s);
  EXPECT_EQ(get_status(kPrimary).corruption_count, 0);
  get_disk(kPrimary).corrupt_records(1);
  run_for(70s);
  EXPECT_EQ(get_status(kPrimary).corruption_count, 1);
  expect_converged(20);
}

TEST_F(Replication, FlushCommitsQueuedEntries) {
  append_decisions(kPrimary, 0, 3);
  get_service(kPrimary).flush_entries();
  kill_node(kPrimary);
  get_disk(kPrimary).discard_unsynced_writes();
  EXPECT_EQ(get_entries(kPrimary).size(), 3);
}

}  // namespace
}  // namespace wabp
