#pragma once

#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/worker_process.hpp"
#include "testbed/scenario/testbed.hpp"

namespace wabp {

/// Runs the GridFeed in a process of its own, so that no measurement depends on the control plane. The functions are
/// those of GridFeed, and throw std::runtime_error once that process has failed.
class GridClient {
 public:
  /// The calling process must have one thread. The new one joins the process group `group_id`.
  GridClient(const RunSetup& setup, pid_t group_id);

  void start_scenario(Timestamp time_zero);
  void set_clock_error(NodeId substation, const ClockError& error);
  /// Updates get_abort_time(), without waiting for the other process.
  void receive_reports();
  std::optional<Timestamp> get_abort_time() const { return abort_time_; }

  std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at);
  std::optional<Timestamp> find_fault_inception(AreaId area, Timestamp not_before);
  void finish_run(RunRecord& record);

 private:
  /// Returns the last reply of that type that has arrived.
  template <class Reply>
  std::optional<Reply> receive_replies();
  template <class Reply, class Request>
  Reply send_and_wait(const Request& request);

  WorkerProcess worker_;
  std::optional<Timestamp> abort_time_;
};

}  // namespace wabp
