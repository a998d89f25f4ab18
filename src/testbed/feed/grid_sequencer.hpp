#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "platform/adapters/simulated/feed_datagram.hpp"
#include "platform/runtime/pollable.hpp"
#include "testbed/feed/replica_monitor.hpp"
#include "testbed/feed/sequenced_input.hpp"

namespace wabp {

/// Orders the inputs of the grid simulator's replicas. It gives each input the last sealed tick, logs it, and streams
/// the log to the replicas that subscribe. It simulates nothing, and waits for no replica.
class GridSequencer final : public Pollable {
 public:
  /// `plan` must outlive the sequencer, and `socket` must have kFeedSocketOptions.
  GridSequencer(const Plan& plan, UdpSocket socket, const FeedSettings& settings, Timestamp now);

  int get_descriptor() const override { return socket_.get_descriptor(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return next_seal_at_; }

  void append_input(const InputAction& action);
  /// No further input takes effect on this tick or before it.
  Tick get_sealed_horizon() const { return sealed_horizon_; }
  const std::deque<TripSignal>& get_trip_signals() const { return trip_signals_; }
  const ReplicaMonitor& get_monitor() const { return monitor_; }

 private:
  /// An input is in this many consecutive batches, so that a lost batch costs no round trip.
  static constexpr std::size_t kInputCopyCount = 4;

  void on_report(ByteSpan payload, const SocketAddress& source, Timestamp now);
  void on_trip(const FeedTrip& trip, const ReceivedDatagram& received);
  /// Sends as many inputs from `first_index` on as fit a datagram. Returns the index of the first that did not.
  std::uint64_t send_batch(const SocketAddress& destination, std::uint64_t first_index) const;
  void stream_inputs();

  const Plan& plan_;
  UdpSocket socket_;
  Duration lookahead_;
  ReplicaMonitor monitor_;
  std::deque<SequencedInput> log_;
  /// The size of `log_` at each of the latest seals, oldest first.
  std::array<std::uint64_t, kInputCopyCount> sealed_log_sizes_{};
  /// The first input of the next batch to all subscribers.
  std::uint64_t stream_index_ = 0;
  Tick sealed_horizon_;
  /// From a replica that has applied the whole log.
  std::optional<Tick> idle_until_;
  std::map<std::optional<AreaId>, SocketAddress> subscribers_;
  std::set<std::tuple<Timestamp, TerminalId, bool>> known_trips_;
  std::deque<TripSignal> trip_signals_;
  bool is_cancelled_ = false;
  Timestamp next_seal_at_;
};

}  // namespace wabp
