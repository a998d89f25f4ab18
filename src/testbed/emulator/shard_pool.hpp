#pragma once

#include <functional>

#include "testbed/emulator/emulator_shard.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

/// Runs shards in real time. Each shard has one primary thread, which keeps its data in one core's cache. The other
/// threads take over whatever is overdue, so a stalled thread delays only the one socket or queue that it was using.
class ShardPool {
 public:
  /// The references must outlive the pool.
  ShardPool(std::deque<EmulatorShard>& shards, ControlChannel& channel) : shards_(shards), channel_(channel) {}

  /// Serves EmulatorRequest messages and sends EmulatorReport messages until the time of a StopRun. Each thread first
  /// calls `configure_thread` with its index.
  TrafficRecord run_until_stopped(std::size_t thread_count, const std::function<void(std::size_t)>& configure_thread);

 private:
  struct alignas(64) Worker {
    std::vector<EmulatorShard*> primary_shards;
    std::vector<EmulatorShard*> backup_shards;
    Timestamp next_backup_check = kNever;
    DeliveryLog log;
    std::vector<EmulatorReport> reports;
    std::vector<pollfd> descriptors;
  };

  void run_worker(Worker& worker);
  /// Returns false if there was nothing to do.
  static bool serve_shards(Worker& worker, Timestamp woke_at, Timestamp now);
  void wait_for_work(Worker& worker, Timestamp woke_at, bool has_backlog);
  /// Adds the sockets that must wake `worker` to its descriptors.
  static Timestamp compute_wake_time(Worker& worker, Timestamp woke_at);
  void exchange_messages(Worker& worker, bool is_channel_ready);
  void report_command_deliveries(const std::vector<Worker>& workers, const TrafficRecord& record);

  std::deque<EmulatorShard>& shards_;
  std::mutex channel_mutex_;
  ControlChannel& channel_;
  std::atomic<bool> is_starting_{true};
  std::atomic<Timestamp> stop_at_{kNever};
};

}  // namespace wabp
