#pragma once

#include <mutex>
#include <thread>

#include "testbed/feed/grid_replica.hpp"
#include "testbed/feed/grid_sequencer.hpp"

namespace wabp {

/// Each function is called once, on the new thread.
struct FeedThreadSetup {
  std::function<void()> configure_sequencer = [] {};
  std::function<void()> configure_reference = [] {};
};

/// The coordinator's side of the grid simulator: the sequencer, and a reference replica that records the ground truth.
/// Each runs on a thread of its own until destruction, and no measurement waits for the reference. Thread-safe.
class GridFeed {
 public:
  /// `scenario` and `plan` must outlive the feed. The areas' replicas subscribe at `bind_address`.
  GridFeed(const Scenario& scenario, const Plan& plan, const SocketAddress& bind_address, const FeedSettings& settings,
           const FeedThreadSetup& threads = {});

  void start_scenario(Timestamp time_zero);
  /// Shifts the timing of the measurements of `substation` from `error.since` on, also as `error` drifts.
  void set_clock_error(NodeId substation, const ClockError& error);

  /// See Testbed for these two.
  std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at) const;
  std::optional<Timestamp> find_fault_inception(AreaId area, Timestamp not_before) const;

  /// After a divergence or an overload no further fault starts. Returns when such a run should end.
  std::optional<Timestamp> get_abort_time() const;
  /// Returns the ground truth as far as the reference replica has simulated it.
  GridRecord copy_grid_record() const;
  /// Waits until the reference replica has applied the present log. Then sets the grid, the trip signals and the lag of
  /// `record`, and appends to its events and its invalid reasons.
  void finish_run(RunRecord& record) const;

 private:
  GridFeed(const Scenario& scenario, const Plan& plan, UdpSocket socket, const FeedSettings& settings,
           const FeedThreadSetup& threads);

  const Scenario& scenario_;
  const Plan& plan_;
  mutable std::mutex reference_mutex_;
  GridReplica reference_;
  mutable std::mutex sequencer_mutex_;
  GridSequencer sequencer_;
  std::jthread reference_thread_;
  std::jthread sequencer_thread_;
};

/// Runs `component` in real time until `stop_token` is set. Holds `mutex` while it processes events.
void run_feed_component(Pollable& component, std::mutex& mutex, const std::stop_token& stop_token);

}  // namespace wabp
