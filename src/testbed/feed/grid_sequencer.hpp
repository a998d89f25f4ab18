#pragma once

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
  struct Subscriber {
    SocketAddress address;
    /// Acknowledged. Each batch repeats all later inputs, so a lost one costs no round trip.
    std::uint64_t input_count = 0;
  };

  void on_report(ByteSpan payload, const SocketAddress& source, Timestamp now);
  void on_trip(const FeedTrip& trip, const ReceivedDatagram& received);
  void send_batch(const Subscriber& subscriber) const;

  const Plan& plan_;
  UdpSocket socket_;
  Duration lookahead_;
  ReplicaMonitor monitor_;
  std::deque<SequencedInput> log_;
  Tick sealed_horizon_;
  /// From a replica that has applied the whole log.
  std::optional<Tick> idle_until_;
  std::map<std::optional<AreaId>, Subscriber> subscribers_;
  std::set<std::tuple<Timestamp, TerminalId, bool>> known_trips_;
  std::deque<TripSignal> trip_signals_;
  bool is_cancelled_ = false;
  Timestamp next_seal_at_;
};

}  // namespace wabp
