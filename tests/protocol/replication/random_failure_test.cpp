#include <algorithm>

#include "protocol/replication/log_cluster.hpp"

namespace wabp {
namespace {

enum class Failure : std::uint8_t { kill, restart, power_loss, stall, full, packet_loss, empty, old, corrupt, count };

/// Only the standby loses synced data, so the primary's log bounds what must survive.
class RandomFailures : public testing::TestWithParam<int>, public LogCluster {
 protected:
  RandomFailures() : LogCluster(GetParam()), random(GetParam(), 1) {}

  void append_entries() {
    for (const NodeId node : {kSubstation, kPrimary, kStandby}) {
      for (std::size_t count = is_running(node) ? random.draw_index(8) : 0; count > 0; --count) {
        DecisionEntry decision = make_decision_entry(node, ++entry_count);
        // Incompressible, so that batches span several fragments.
        decision.evidence.records.resize(random.draw_index(kMaxZoneTerminals));
        for (TaggedRecord& record : decision.evidence.records) {
          record.tags.push_back(std::bit_cast<Tag>(random.draw_bits()));
        }
        get_service(node).append_entry(node == kSubstation ? LogEntry(make_command_entry(entry_count)) : decision);
      }
    }
  }

  void inject_failure(Failure failure, NodeId node) {
    MemoryLogStore& disk = get_disk(node);
    switch (failure) {
      case Failure::kill:
        return kill_node(node);
      case Failure::stall:
        return disk.set_stalled(random.draw_bernoulli(0.4));
      case Failure::full:
        return disk.set_full(random.draw_bernoulli(0.4));
      case Failure::packet_loss:
        network.loss_probability = random.draw_uniform(0, 0.5);
        network.jitter = from_milliseconds(random.draw_uniform(0, 80));
        return;
      case Failure::power_loss:
        disk.discard_unsynced_writes();
        break;
      case Failure::empty:
        disk = {};
        break;
      case Failure::old:
        std::swap(disk, spare_disk);
        break;
      case Failure::corrupt:
        disk.corrupt_records(random.draw_bits());
        break;
      default:
        break;
    }
    restart_node(node);
  }

  void collect_synced_entries(NodeId node) {
    const auto entries = get_disk(node).get_contents().entries;
    synced_entries.merge(get_entry_set(std::span(entries).first(get_disk(node).get_synced_state().end.entry_count)));
  }

  Random random;
  MemoryLogStore spare_disk;
  int entry_count = 0;
  std::set<ByteVector> synced_entries;
};

TEST_P(RandomFailures, LogsConvergeAndKeepEverySyncedEntry) {
  for (int round = 0; round < 40; ++round) {
    append_entries();
    run_for(static_cast<int>(random.draw_index(120)) * 1ms);
    collect_synced_entries(kPrimary);
    collect_synced_entries(kSubstation);
    const auto failure = static_cast<Failure>(random.draw_index(to_underlying(Failure::count)));
    inject_failure(failure, failure >= Failure::empty ? kStandby : static_cast<NodeId>(random.draw_index(3)));
  }
  network.loss_probability = 0.05;
  for (const NodeId node : {kSubstation, kPrimary, kStandby}) {
    get_disk(node).set_stalled(false);
    get_disk(node).set_full(false);
    if (!is_running(node)) {
      restart_node(node);
    }
  }
  run_for(5s);
  const auto entries = get_entries(kStandby);
  EXPECT_TRUE(std::includes(entries.begin(), entries.end(), synced_entries.begin(), synced_entries.end()));
  expect_converged(entries.size());
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomFailures, testing::Range(0, 100));

}  // namespace
}  // namespace wabp
