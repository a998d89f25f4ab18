#include "testbed/emulator/shard_pool.hpp"

#include <set>
#include <thread>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxSleep = 20ms;
/// Between a thread's checks of its backup shards, and between a busy thread's reads of the channel.
constexpr Duration kCheckInterval = 200us;
/// A backup thread takes over a delivery or a socket that is overdue by more than this.
constexpr Duration kTakeoverDelay = 250us;
/// With shorter path delays, a shard that has datagrams in flight still wakes for each arrival.
constexpr Duration kMinDelayForTimedReceive = 1ms;
/// Otherwise its socket is read at most this often.
constexpr Duration kTimedReceiveInterval = 200us;

/// A delay counts from the kernel's receive timestamp, so a busy shard need not wake for each arrival. That also spares
/// each sender the cost of a wake-up.
bool can_time_receives(const EmulatorShard& shard, Timestamp next_due_at) {
  return next_due_at != kNever && shard.get_min_path_delay() >= kMinDelayForTimedReceive;
}

/// Deadlines on common multiples share one timer interrupt.
Timestamp get_next_multiple(Timestamp time, Duration interval) {
  return Timestamp{(time.time_since_epoch() / interval + 1) * interval};
}

}  // namespace

TrafficRecord ShardPool::run_until_stopped(std::size_t thread_count,
                                           const std::function<void(std::size_t)>& configure_thread) {
  std::vector<Worker> workers(thread_count);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < thread_count; ++index) {
    Worker& worker = workers[index];
    for (EmulatorShard& shard : shards_) {
      if (shard.get_settings().thread_index == index) {
        worker.primary_shards.push_back(&shard);
      } else if (shard.get_settings().backup_thread_index.value_or(index) == index) {
        worker.backup_shards.push_back(&shard);
      }
    }
    worker.next_backup_check = worker.backup_shards.empty() ? kNever : Timestamp{};
    threads.emplace_back([&, index] {
      configure_thread(index);
      run_worker(workers[index]);
    });
  }
  threads.clear();

  EmulatorSummary summary;
  for (const Worker& worker : workers) {
    summary.add_samples(worker.log.summary);
    for (const EmulatorReport& report : worker.reports) {
      channel_.send_message(report);
    }
  }
  TrafficRecord record;
  for (EmulatorShard& shard : shards_) {
    shard.flush_shared_queues();
    summary.overflow_count += shard.count_overflows();
    if (const std::optional<TrafficReport> report = shard.make_final_traffic_report(read_system_time())) {
      channel_.send_message(EmulatorReport{*report});
    }
    merge_traffic_record(record, shard.take_record());
  }
  channel_.send_message(EmulatorReport{summary});
  report_command_deliveries(workers, record);
  return record;
}

void ShardPool::run_worker(Worker& worker) {
  bool is_starting = true;
  for (Timestamp woke_at = read_system_time(); woke_at < stop_at_.load(); woke_at = read_system_time()) {
    if (is_starting && !is_starting_) {
      is_starting = false;
      worker.log = {};
    }
    bool has_backlog = true;
    for (Timestamp now = woke_at; has_backlog && now < woke_at + kCheckInterval; now = read_system_time()) {
      has_backlog = serve_shards(worker, woke_at, now);
    }
    exchange_messages(worker, false);
    wait_for_work(worker, woke_at, has_backlog);
    exchange_messages(worker, worker.descriptors.front().revents != 0);
  }
}

bool ShardPool::serve_shards(Worker& worker, Timestamp woke_at, Timestamp now) {
  bool has_worked = false;
  for (EmulatorShard* shard : worker.primary_shards) {
    const bool is_receive_timed = can_time_receives(*shard, shard->get_next_due_time());
    has_worked |= shard->send_due_datagrams(now, worker.log);
    has_worked |= shard->poll_socket(now, is_receive_timed ? kTimedReceiveInterval : now - woke_at, worker.reports);
  }
  if (now >= worker.next_backup_check) {
    bool has_taken_over = false;
    for (EmulatorShard* shard : worker.backup_shards) {
      has_taken_over |= shard->send_due_datagrams(now - kTakeoverDelay, worker.log);
      has_taken_over |=
          shard->poll_socket(now, kTimedReceiveInterval + kCheckInterval + kTakeoverDelay, worker.reports);
    }
    worker.next_backup_check = has_taken_over ? now : get_next_multiple(now, kCheckInterval);
    has_worked |= has_taken_over;
  }
  return has_worked;
}

void ShardPool::wait_for_work(Worker& worker, Timestamp woke_at, bool has_backlog) {
  {
    const std::unique_lock lock(channel_mutex_, std::try_to_lock);
    worker.descriptors = {lock ? channel_.make_poll_entry() : pollfd{.fd = -1}};
  }
  if (has_backlog) {
    wait_for_events(worker.descriptors, Duration{});
    return;
  }
  const Timestamp wake_at = std::min(compute_wake_time(worker, woke_at), stop_at_.load());
  wait_for_events(worker.descriptors, wake_at - read_system_time());
  worker.log.summary.wake_lateness.record_action(wake_at, read_system_time());
}

Timestamp ShardPool::compute_wake_time(Worker& worker, Timestamp woke_at) {
  Timestamp wake_at = std::min(woke_at + kMaxSleep, worker.next_backup_check);
  for (const EmulatorShard* shard : worker.primary_shards) {
    const Timestamp due_at = shard->get_next_due_time();
    wake_at = std::min(wake_at, std::max(due_at, get_next_multiple(woke_at, shard->get_settings().min_wake_interval)));
    if (can_time_receives(*shard, due_at)) {
      wake_at = std::min(wake_at, woke_at + shard->get_min_path_delay() / 2);
    } else {
      worker.descriptors.push_back({.fd = shard->get_descriptor(), .events = POLLIN});
    }
  }
  return wake_at;
}

void ShardPool::exchange_messages(Worker& worker, bool is_channel_ready) {
  std::unique_lock lock(channel_mutex_, std::defer_lock);
  if ((!is_channel_ready && worker.reports.empty()) || !lock.try_lock()) {
    return;
  }
  for (const EmulatorReport& report : std::exchange(worker.reports, {})) {
    channel_.send_message(report);
  }
  channel_.receive_messages<EmulatorRequest>([this](const EmulatorRequest& request) {
    for (EmulatorShard& shard : shards_) {
      shard.apply_request(request);
    }
    if (std::holds_alternative<BeginScenario>(request)) {
      is_starting_ = false;
    } else if (const auto* stop = std::get_if<StopRun>(&request)) {
      stop_at_ = stop->at;
    }
  });
}

void ShardPool::report_command_deliveries(const std::vector<Worker>& workers, const TrafficRecord& record) {
  std::set<std::optional<Timestamp>> first_due_times;
  for (const CommandTraffic& command : record.commands) {
    first_due_times.insert(command.first_delivered_at);
  }
  for (const Worker& worker : workers) {
    for (const CommandDelivery& delivery : worker.log.commands) {
      if (first_due_times.contains(delivery.due_at)) {
        channel_.send_message(EmulatorReport{delivery});
        channel_.wait_until_sent();
      }
    }
  }
}

}  // namespace wabp
