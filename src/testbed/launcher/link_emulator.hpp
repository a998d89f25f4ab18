#pragma once

#include <map>

#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/worker_process.hpp"

namespace wabp {

/// The shard pools of one host, each a process. On one machine each writes a record file of its own; on several, the
/// shards report their traffic while they run.
class LinkEmulator {
 public:
  using TrafficHandler = std::function<void(const TrafficReport&)>;

  /// Activity reports and trigger firings are forwarded to `coordinator`, which must outlive the emulator.
  LinkEmulator(ControlChannel& coordinator, TrafficHandler handle_traffic)
      : coordinator_(coordinator), handle_traffic_(std::move(handle_traffic)) {}

  /// Returns the address to which each node of the host must send its datagrams.
  std::map<NodeId, SocketAddress> start_shards(RunSetup& setup);

  std::size_t get_shard_count() const { return shard_count_; }
  std::vector<pid_t> get_process_ids() const;

  void broadcast_request(const EmulatorRequest& request);
  void send_request(NodeId source, const EmulatorRequest& request);

  void append_poll_entries(std::vector<pollfd>& entries) const;
  /// Throws std::runtime_error if a shard has failed.
  void receive_reports();

  /// After a StopRun, adds the shards' lateness to `host`. Returns a reason if they could not carry the load.
  std::optional<std::string> wait_for_shards(HostRecord& host);

 private:
  void start_delay_line(RunSetup& setup);

  ControlChannel& coordinator_;
  TrafficHandler handle_traffic_;
  bool is_distributed_ = false;
  /// With DelayMode::total between machines, the last is the host's DelayLine.
  std::vector<WorkerProcess> pools_;
  std::size_t shard_count_ = 0;
  std::map<NodeId, std::size_t> pool_indices_;
  EmulatorSummary total_;
};

}  // namespace wabp
