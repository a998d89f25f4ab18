#pragma once

#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/worker_process.hpp"
#include "testbed/recording/host_recorder.hpp"

namespace wabp {

/// The processes that stream the record of one host in a run on several machines: its recorder, its heartbeat monitor
/// and, if it is a collector, that.
class RecordStreaming {
 public:
  /// The calling process must have one thread and the default priority.
  RecordStreaming(const RunSetup& setup, const BeginSession& session, std::size_t shard_count);

  void send_request(const RecorderRequest& request) { recorder_.channel.send_message(request); }
  void stop_heartbeats(const StopRun& request) { monitor_.channel.send_message(std::variant<StopRun>{request}); }

  void append_poll_entries(std::vector<pollfd>& entries) const;
  /// Throws std::runtime_error if one of the processes has failed.
  void receive_reports();
  /// Has a value once the recorder has ended the session because of that step of the host's clock.
  std::optional<Duration> get_clock_step() const { return clock_step_; }

  /// After a SessionResult or a clock step, waits until the collector has the whole record or seems unreachable.
  void wait_for_recorder();

 private:
  std::optional<ChildProcess> collector_;
  WorkerProcess recorder_;
  WorkerProcess monitor_;
  std::optional<Duration> clock_step_;
};

}  // namespace wabp
