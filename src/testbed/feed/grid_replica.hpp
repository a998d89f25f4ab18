#pragma once

#include <deque>
#include <map>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/pollable.hpp"
#include "testbed/feed/feed_sender.hpp"
#include "testbed/feed/replica_status.hpp"
#include "testbed/feed/sequenced_input.hpp"
#include "testbed/power/grid_simulator.hpp"

namespace wabp {

struct ReplicaSettings {
  /// The area whose substations the replica serves. Absent for the reference replica, which serves none.
  std::optional<AreaId> area;
  SocketAddress sequencer_address;
  /// That of the sequencer.
  Duration lookahead = kDefaultLookahead;
  /// Read after each step, to measure the lag.
  std::function<Timestamp()> read_time = read_system_time;
};

/// Simulates the whole grid from the sequencer's log, streams the states of one area to the substations that subscribe,
/// and relays their trips to the sequencer. It stores nothing, so after a restart it replays the log.
class GridReplica final : public Pollable {
 public:
  /// `plan` must outlive the replica, and `socket` must have kFeedSocketOptions.
  GridReplica(const Plan& plan, const std::vector<GridEvent>& events, std::uint64_t seed, UdpSocket socket,
              ReplicaSettings settings);

  int get_descriptor() const override { return socket_.get_descriptor(); }
  /// Simulates at most kDigestInterval, so that a backlog does not delay the trips.
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return next_deadline_; }

  const GridSimulator& get_simulator() const { return simulator_; }

 private:
  void on_datagram(const FeedDatagram& datagram, const SocketAddress& source);
  void on_input_batch(const InputBatch& batch, ByteSpan payload);
  Tick select_step_end() const;
  void simulate_step(Tick step_end);
  void apply_input(const ScenarioStart& start) { simulator_.start_scenario(start.time_zero); }
  void apply_input(const BreakerTrip& trip) { simulator_.trip_breaker(trip.breaker, trip.received_at); }
  void apply_input(const BreakerLockout& lockout) { simulator_.lock_out_breaker(lockout.breaker); }
  void apply_input(const ClockErrorChange& change) { pending_clock_changes_.emplace(change.error.since, change); }
  void apply_input(const EventCancellation& /*cancellation*/) { simulator_.cancel_pending_events(); }
  void update_clock_offsets(Timestamp now);
  void send_updates(Timestamp now);
  void record_progress(Tick previous_horizon);
  void send_status(Timestamp now);

  const Plan& plan_;
  ReplicaSettings settings_;
  UdpSocket socket_;
  GridSimulator simulator_;
  /// Received and not yet applied.
  std::deque<SequencedInput> inputs_;
  /// By their index in the log. Each follows an input that is missing.
  std::map<std::uint64_t, SequencedInput> out_of_order_inputs_;
  std::uint64_t known_log_size_ = 0;
  ReplicaStatus status_;
  /// Of the ticks since the last checkpoint.
  decltype(ReplicaStatus::lags) lags_{};
  bool is_status_due_ = true;
  Timestamp status_sent_at_;
  std::map<NodeId, FeedSender> senders_;
  std::map<NodeId, SocketAddress> trip_sources_;
  std::multimap<Timestamp, ClockErrorChange> pending_clock_changes_;
  std::map<NodeId, ClockError> drifting_clocks_;
  Timestamp next_drift_update_;
  Timestamp next_deadline_;
};

}  // namespace wabp
