#pragma once

#include <deque>
#include <future>

#include "testbed/injection/injection_page.hpp"
#include "testbed/injection/shared_array.hpp"
#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/node_disk.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {

struct FiredTrigger {
  TriggerFiring firing;
  /// Present if the trigger killed the master.
  std::optional<UnsentDatagram> unsent_datagram;
};

/// One master or substation daemon through all its restarts.
class NodeProcess {
 public:
  /// The references must outlive the object. The node's logs and unexpected exits are added to `record`.
  NodeProcess(const RunSetup& setup, NodeId node, const SharedArray<InjectionPage>& pages, std::size_t page_index,
              RunRecord& record);

  void start_daemon();
  /// Returns nullopt while the node is down.
  std::optional<pid_t> get_process_id() const { return process_ ? std::optional(process_->get_id()) : std::nullopt; }
  void kill_daemon(FailureScope scope = FailureScope::process);
  /// Prepares the disk on another thread; poll_restart() then starts the daemon.
  void begin_restart(DiskMode disk);
  void poll_restart();
  /// Records the log that the host's earlier session left. The node must be down.
  void archive_log();

  void set_condition(NodeCondition condition, bool is_active);
  void set_clock_error(const ClockError& error) { page_.clock_error.store(error); }

  /// Triggers fire in the order in which they were armed.
  void arm_trigger(const DecisionTrigger& trigger);
  std::optional<FiredTrigger> poll_trigger();

  /// Returns whether poll_restart() or poll_trigger() has something to wait for.
  bool needs_polling() const { return pending_restart_.valid() || !triggers_.empty(); }

  /// Records the daemon's exit if nothing killed it.
  void check_for_exit();

  /// Returns 0 if the daemon is down.
  double read_peak_memory_mb() const;

  void request_stop();
  /// Kills a daemon that is still running at `deadline`, and records the final log.
  void finish_stop(Timestamp deadline);

 private:
  void publish_first_trigger();
  void finish_disk_preparation();
  std::string describe_exit(int wait_status) const;

  const PlanNode& node_;
  InjectionPage& page_;
  RunRecord& record_;
  NodeDisk disk_;
  ProgramInvocation invocation_;
  bool journals_writes_;
  bool is_busy_polling_;
  std::uint64_t next_damage_seed_;
  std::optional<ChildProcess> process_;
  /// A killed process that may not have ended yet.
  std::optional<ChildProcess> killed_process_;
  bool is_paused_ = false;
  std::future<ArchivedLog> pending_restart_;
  std::deque<DecisionTrigger> triggers_;
};

}  // namespace wabp
