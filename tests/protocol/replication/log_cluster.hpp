#pragma once

#include <gtest/gtest.h>

#include "protocol/replication/deterministic_log_service.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "protocol/replication/memory_log_store.hpp"
#include "protocol/replication/message_network.hpp"

namespace wabp {

/// The logs of two masters and one substation in virtual time. Fails the test if a confirmation precedes its sync.
class LogCluster {
 public:
  explicit LogCluster(std::uint64_t seed = 1) : network(seed) {
    network.observer = [this](const MessageNetwork::Transmission& transmission) {
      if (const auto* confirmation = std::get_if<LogConfirmation>(&transmission.message)) {
        EXPECT_EQ(get_disk(transmission.sender).get_synced_state().merged_positions.at(transmission.destination),
                  confirmation->position);
      }
    };
    for (const NodeId node : {kSubstation, kPrimary, kStandby}) {
      restart_node(node);
    }
  }

  MemoryLogStore& get_disk(NodeId node) { return disks_.at(to_underlying(node)); }
  DeterministicLogService& get_service(NodeId node) { return *services_.at(to_underlying(node)); }
  LogStatus get_status(NodeId node) { return get_service(node).get_status(); }
  std::set<ByteVector> get_entries(NodeId node) { return get_entry_set(get_disk(node).get_contents().entries); }
  bool is_running(NodeId node) const { return services_.at(to_underlying(node)) != nullptr; }

  void kill_node(NodeId node) { services_.at(to_underlying(node)).reset(); }

  void restart_node(NodeId node) {
    const Incarnation incarnation{++start_count_};
    services_.at(to_underlying(node)) =
        node == kSubstation ? make_deterministic_log_service(make_log_substation(), get_disk(node), incarnation)
                            : make_deterministic_log_service(make_log_master(node), get_disk(node), incarnation);
  }

  void append_decisions(NodeId master, int first_number, int count) {
    for (int number = first_number; number < first_number + count; ++number) {
      get_service(master).append_entry(make_decision_entry(master, number));
    }
  }

  void run_for(Duration duration) {
    for (const Timestamp end = now + duration; now < end; now += 1ms) {
      network.run_step(services_, now);
    }
  }

  void expect_converged(std::uint64_t decision_count) {
    EXPECT_TRUE(get_entries(kPrimary) == get_entries(kStandby));
    for (const NodeId master : {kPrimary, kStandby}) {
      EXPECT_EQ(get_status(master).decision_count, decision_count);
      EXPECT_EQ(get_status(master).unsaved_decision_count, 0);
      EXPECT_TRUE(get_status(master).is_history_complete);
      const LogState& state = get_disk(master).get_synced_state();
      EXPECT_EQ(state.saved_entry_count, state.end.entry_count);
    }
  }

  MessageNetwork network;
  Timestamp now{1h};

 private:
  std::array<MemoryLogStore, 3> disks_;
  std::array<std::unique_ptr<DeterministicLogService>, 3> services_;
  std::uint64_t start_count_ = 0;
};

}  // namespace wabp
