#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/core/keys.hpp"
#include "common/wire/datagram.hpp"
#include "common/wire/peer_processes.hpp"
#include "common/wire/traffic_counters.hpp"

namespace wabp {

/// Largest difference between a datagram's send and receive times.
inline constexpr Duration kMaxDatagramAge = 1s;
/// One peer may send a datagram per kMinDatagramSpacing on average (20,000 a second), in bursts of kMaxBurstLength.
inline constexpr Duration kMinDatagramSpacing = 50us;
inline constexpr int kMaxBurstLength = 2000;

/// One node's authenticated channel to its peers.
class Endpoint final : public MessageSender {
 public:
  Endpoint(NodeId node, const KeyRing& keys, Transport& transport, Timestamp started_at);

  /// Marks every later datagram with kWatchdogSequence.
  void set_watchdog_role() { is_watchdog_ = true; }

  /// See Transport::read_time().
  Timestamp read_time(Timestamp now) const { return transport_.read_time(now); }

  const Transport& get_transport() const { return transport_; }

  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override;
  void relay_last_datagram(NodeId relay, Timestamp now) override;
  /// Sends already encoded messages in one datagram.
  Timestamp send_payload(NodeId destination, ByteSpan payload, TrafficClass traffic_class, Timestamp now);
  /// Returns the datagram of the latest send, or no bytes if that send failed.
  ByteSpan get_last_datagram() const { return ByteSpan(datagram_).first(datagram_size_); }

  /// Returns nullopt, and counts the cause, unless the datagram is authentic, fresh and addressed to this node.
  std::optional<Envelope> accept_datagram(ByteSpan datagram, Timestamp received_at);

  /// Calls `handler` with each message of an accepted datagram. It returns false for a message that it did not expect.
  template <class Handler>
  void dispatch_messages(ByteSpan datagram, Handler handler) {
    MessageReader reader(datagram);
    while (reader.read_message(message_)) {
      if (!std::visit(handler, std::as_const(message_))) {
        count_drop(DropCause::unexpected_message);
      }
    }
    if (reader.is_malformed()) {
      count_drop(DropCause::malformed);
    }
  }

  /// Counts the drop of a whole datagram; see get_last_rejection_time().
  void reject_datagram(DropCause cause, Timestamp received_at);
  void count_drop(DropCause cause) { ++counters_.drops[to_underlying(cause)]; }
  /// Returns the cause of the latest reject_datagram().
  DropCause get_last_drop_cause() const { return last_drop_cause_; }
  const TrafficCounters& get_counters() const { return counters_; }
  /// Receive time of the latest datagram that was dropped for a cause other than duplication.
  Timestamp get_last_rejection_time() const { return last_rejection_at_; }
  /// Keeps the age of the alarms' causes.
  void on_clock_step(Duration step) {
    last_rejection_at_ += step;
    duplicate_heard_at_ += step;
  }
  /// Returns the latest peer from which two processes were heard at once, for kAlarmHoldTime.
  std::optional<NodeId> find_duplicate_peer(Timestamp now) const;
  /// Lets the first datagrams go without kIsolatedSenderFlag, as if one had arrived at `now`.
  void assume_reachable(Timestamp now) { last_accepted_at_ = now; }

 private:
  struct Peer {
    PeerKey key;
    std::uint64_t next_sequence = 0;
    Timestamp last_accepted_at;
    /// Theoretical arrival time of the generic cell rate algorithm.
    Timestamp rate_time;
    PeerProcesses processes;
  };

  template <class PayloadWriter>
  Timestamp seal_and_send(NodeId destination, TrafficClass traffic_class, Timestamp now, PayloadWriter write_payload);
  bool is_single_peer_grant(ByteSpan datagram);
  std::optional<DropCause> find_drop_cause(const DatagramHeader& header, ByteSpan datagram, Timestamp received_at);

  NodeId node_;
  bool is_watchdog_ = false;
  Transport& transport_;
  Timestamp started_at_;
  boost::unordered_flat_map<NodeId, Peer> peers_;
  TrafficCounters counters_;
  Timestamp last_rejection_at_;
  Timestamp last_accepted_at_;
  DropCause last_drop_cause_{};
  NodeId duplicate_peer_{};
  Timestamp duplicate_heard_at_;
  Message message_;
  std::array<std::uint8_t, kMaxDatagramSize> datagram_{};
  std::size_t datagram_size_ = 0;
};

}  // namespace wabp
