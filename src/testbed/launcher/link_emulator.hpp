#pragma once

#include <map>

#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/worker_process.hpp"

namespace wabp {

/// The shard pools of one host, each a process that writes a record file of its own.
class LinkEmulator {
 public:
  /// Activity reports and trigger firings are forwarded to `coordinator`, which must outlive the emulator.
  explicit LinkEmulator(ControlChannel& coordinator) : coordinator_(coordinator) {}

  /// Returns the address to which each node of the host must send its datagrams.
  std::map<NodeId, SocketAddress> start_shards(RunSetup& setup);

  void broadcast_request(const EmulatorRequest& request);
  void send_request(NodeId source, const EmulatorRequest& request);

  void append_poll_entries(std::vector<pollfd>& entries) const;
  /// Throws std::runtime_error if a shard has failed.
  void receive_reports();

  /// After a StopRun, adds the shards' lateness to `host`. Returns a reason if they could not carry the load.
  std::optional<std::string> wait_for_shards(HostRecord& host);

 private:
  ControlChannel& coordinator_;
  bool is_distributed_ = false;
  std::vector<WorkerProcess> pools_;
  std::map<NodeId, std::size_t> pool_indices_;
  EmulatorSummary total_;
};

}  // namespace wabp
