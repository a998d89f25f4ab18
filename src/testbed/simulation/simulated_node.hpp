#pragma once

#include <memory>
#include <variant>

#include "platform/adapters/simulated/fourier_filter.hpp"
#include "platform/adapters/simulated/simulated_source.hpp"
#include "platform/replacement/recording_source.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "testbed/scenario/testbed.hpp"
#include "testbed/simulation/datagram_queue.hpp"
#include "testbed/simulation/node_files.hpp"
#include "testbed/simulation/simulated_disk.hpp"
#include "testbed/simulation/simulated_watchdog.hpp"

namespace wabp {

class MeasurementState;
struct SubstationSnapshot;

class Master;

/// One master or substation process and its machine in virtual time. It mirrors the daemons' EventLoop.
class SimulatedNode final : private Transport, private BreakerDriver {
 public:
  /// `source` is null for a master. The referenced objects must outlive the node.
  SimulatedNode(NodeId id, NodeFiles files, SimulatedSource* source, NodeEnvironment& environment);

  /// The node uses `files` from its next start or replacement on.
  void install_files(NodeFiles files) { installed_files_ = std::move(files); }
  /// From the next start on, a substation keeps the measurements that replace_process() needs.
  void enable_replacement() { is_replacement_enabled_ = true; }
  /// See SimulationOptions::master_slowdown.
  void set_slowdown(double slowdown) { slowdown_ = slowdown; }
  void start_process(Timestamp now, Incarnation incarnation);
  /// Replaces a substation's process as `wabp-substation --replace` does. Returns false if that must wait.
  bool replace_process(Timestamp now, Incarnation incarnation);
  /// May be called from NodeEnvironment::transmit_datagram, as may set_paused().
  void kill_process(FailureScope scope, Timestamp now);
  /// Flushes the log, as on SIGTERM.
  void stop_process(Timestamp now);
  /// Does what stop_process() does to the log.
  void flush_log();
  /// Ends a pause, a failure of the disk and a clock error. It does not start the process.
  void end_failures(Timestamp now);
  void set_paused(bool is_paused, Timestamp now);
  void set_watchdog_paused(bool is_paused, Timestamp now);
  void set_clock_error(const ClockError& error, Timestamp now);

  /// Returns when to call run_iteration(), or kNever.
  Timestamp get_wakeup_time() const;
  /// Sends from `send_limit` on are left to a later iteration, so that an event at that time can prevent them.
  void run_iteration(Timestamp now, Timestamp send_limit);
  /// Bounds the memory of the datagrams that arrive while the process is down or paused.
  void trim_queue(Timestamp now);

  const NodeFiles& get_files() const { return files_; }
  bool is_running() const { return is_running_; }
  std::uint64_t get_start_count() const { return start_count_; }
  /// Returns nullptr unless the node is a master that is between two iterations of its event loop.
  Master* find_responsive_master();
  /// Returns nullptr while the process is down.
  const Node* find_process() const { return is_running_ ? process_.get() : nullptr; }

  DatagramQueue& get_queue() { return queue_; }
  SimulatedDisk& get_disk() { return disk_; }
  /// Returns nullopt while the process is down.
  std::optional<LogStatus> get_log_status() const;

 private:
  struct PendingSend {
    Timestamp time;
    NodeId destination{};
    NetworkIndex network = 0;
    TrafficClass traffic_class{};
    std::vector<std::uint8_t> datagram;
  };

  Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override;
  bool has_second_network(NodeId peer) const override { return environment_.count_networks(id_, peer) > 1; }
  void trip_breaker(TerminalId breaker, Timestamp now) override;
  void set_lockout(TerminalId breaker, bool is_locked_out) override;

  /// A replacement has the `snapshot` of its predecessor, which this adapts to the installed files.
  void create_process(Timestamp now, Incarnation incarnation, SubstationSnapshot* snapshot = nullptr);
  std::unique_ptr<MeasurementState> warm_up_state(const SubstationConfig& config, SubstationSnapshot& snapshot,
                                                  std::vector<PackedMeasurement> measurements) const;
  MeasurementSource& connect_source(const SubstationConfig& config);
  bool is_runnable() const { return is_running_ && !is_paused_; }
  Timestamp to_local_time(Timestamp true_time) const { return true_time + clock_error_.get_offset(true_time); }
  bool is_clock_accurate(Timestamp now) const { return std::chrono::abs(clock_error_.get_offset(now)) <= kGapAccuracy; }
  Timestamp get_process_wakeup_time() const;
  Timestamp get_watchdog_wakeup_time() const { return watchdog_ ? watchdog_->get_wakeup_time(is_runnable()) : kNever; }
  ClockReading read_clock_at(Timestamp true_time) const;
  ClockReading read_clock() const { return read_clock_at(executed_until_); }
  /// Advances the process by `time`, and by the time of the records that it has processed since the previous call.
  void charge_time(Duration time);
  Timestamp deliver_datagrams();
  void flush_pending_sends(Timestamp now, Timestamp send_limit);

  NodeId id_;
  NodeFiles files_;
  std::optional<NodeFiles> installed_files_;
  SimulatedSource* source_;
  /// The layout of `source_`, which is that of the first files.
  MeasurementLayout source_layout_;
  std::optional<FourierSource> fourier_source_;
  bool is_replacement_enabled_ = false;
  std::optional<ProjectedSource> projected_source_;
  std::unique_ptr<RecordingSource> recording_source_;
  NodeEnvironment& environment_;
  DatagramQueue queue_;
  SimulatedDisk disk_;
  std::unique_ptr<DeterministicLogService> log_;
  /// Null for a substation.
  std::unique_ptr<SimulatedWatchdog> watchdog_;
  std::unique_ptr<Node> process_;
  bool is_running_ = false;
  bool is_paused_ = false;
  std::uint64_t start_count_ = 0;
  /// Empty while the host is down.
  std::optional<Timestamp> booted_at_;
  std::uint32_t boot_id_ = 0;
  /// False from a boot with a wrong clock until its correction. The kernel does not know of a later error.
  bool is_synchronized_ = true;
  ClockError clock_error_;
  /// The true time up to which the process has executed.
  Timestamp executed_until_;
  double slowdown_ = 0;
  Duration charged_record_time_{};
  Timestamp timer_deadline_;
  Timestamp send_limit_;
  std::deque<PendingSend> pending_sends_;
};

}  // namespace wabp
