#include "common/wire/endpoint.hpp"

#include <algorithm>

#include "common/core/alarm.hpp"
#include "common/core/capacity.hpp"
#include "common/wire/authenticator.hpp"

namespace wabp {
namespace {

/// Four heartbeat intervals.
constexpr Duration kIsolationTimeout = 200ms;

template <class T>
constexpr TrafficClass select_traffic_class() {
  using BulkMessage = boost::mp11::mp_push_back<ReplicationMessage, AuditCopy, AuditReceipt>;
  using RoutineMessage = std::variant<Frame, MasterHeartbeat, SubstationHeartbeat, OrderSync, OrderQuery, PathProbe,
                                      StationProbe, ClockProbe, ClockAnswer>;
  using UrgentMessage = std::variant<ForwardedEvidence, RefusalNotice, DeadStationReport, RecordRequest>;
  return AlternativeOf<T, BulkMessage>      ? TrafficClass::bulk
         : AlternativeOf<T, RoutineMessage> ? TrafficClass::routine
         : AlternativeOf<T, UrgentMessage>  ? TrafficClass::urgent
                                            : TrafficClass::critical;
}

TrafficClass get_traffic_class(const Message& message) {
  return std::visit([]<class T>(const T&) { return select_traffic_class<T>(); }, message);
}

}  // namespace

Endpoint::Endpoint(NodeId node, const KeyRing& keys, Transport& transport, Timestamp started_at)
    : node_(node), transport_(transport), started_at_(started_at) {
  // Sequence numbers start at the start time in nanoseconds, so they keep rising across a restart without a disk.
  const auto first_sequence = static_cast<std::uint64_t>(started_at.time_since_epoch().count());
  for (const PeerKey& key : keys) {
    peers_.emplace(key.peer, Peer{.key = key, .next_sequence = first_sequence});
  }
}

template <class PayloadWriter>
Timestamp Endpoint::seal_and_send(NodeId destination, TrafficClass traffic_class, Timestamp now,
                                  PayloadWriter write_payload) {
  datagram_size_ = 0;
  const auto entry = peers_.find(destination);
  Encoder encoder({datagram_.data(), kHeaderSize + kMaxPayloadSize});
  if (entry != peers_.end()) {
    const std::uint64_t flag = std::chrono::abs(now - last_accepted_at_) > kIsolationTimeout ? kIsolatedSenderFlag : 0;
    encoder.write(
        DatagramHeader{.sender = node_,
                       .receiver = destination,
                       .flagged_sequence = is_watchdog_ ? kWatchdogSequence : entry->second.next_sequence++ | flag,
                       .sent_at = now});
    write_payload(encoder);
    if (!encoder.is_valid()) {
      count_overflow(Capacity::message_size);
    }
  }
  const ByteSpan content = encoder.get_bytes();
  if (content.empty()) {
    ++counters_.unsendable_messages;
    return now;
  }
  const Mac mac = compute_mac(entry->second.key.key, content);
  std::copy(mac.begin(), mac.end(), datagram_.data() + content.size());
  datagram_size_ = content.size() + mac.size();
  ++counters_.sent_datagrams;
  return transport_.send_datagram(destination, get_last_datagram(), traffic_class);
}

Timestamp Endpoint::send_message(NodeId destination, const Message& message, Timestamp now) {
  return seal_and_send(destination, get_traffic_class(message), now,
                       [&](Encoder& encoder) { encode_message(encoder, message); });
}

void Endpoint::relay_last_datagram(NodeId relay, Timestamp now) {
  const ByteSpan datagram = get_last_datagram();
  const Message request = RelayRequest{{datagram.begin(), datagram.end()}};
  seal_and_send(relay, TrafficClass::urgent, now, [&](Encoder& encoder) { encode_message(encoder, request); });
}

Timestamp Endpoint::send_payload(NodeId destination, ByteSpan payload, TrafficClass traffic_class, Timestamp now) {
  return seal_and_send(destination, traffic_class, now,
                       [&](Encoder& encoder) { encoder.write_bytes(payload.data(), payload.size()); });
}

[[gnu::flatten]] std::optional<Envelope> Endpoint::accept_datagram(ByteSpan datagram, Timestamp received_at) {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  const std::optional<DropCause> cause =
      header ? find_drop_cause(*header, datagram, received_at) : DropCause::malformed;
  if (cause) {
    reject_datagram(*cause, received_at);
    return std::nullopt;
  }
  ++counters_.accepted_datagrams;
  last_accepted_at_ = received_at;
  return Envelope{.sender = header->sender,
                  .sent_at = header->sent_at,
                  .received_at = received_at,
                  .is_from_watchdog = header->is_from_watchdog()};
}

void Endpoint::reject_datagram(DropCause cause, Timestamp received_at) {
  count_drop(cause);
  last_drop_cause_ = cause;
  if (cause != DropCause::replayed && cause != DropCause::second_copy && cause != DropCause::duplicate_sender) {
    last_rejection_at_ = received_at;
  }
}

std::optional<NodeId> Endpoint::find_duplicate_peer(Timestamp now) const {
  return std::chrono::abs(now - duplicate_heard_at_) < kAlarmHoldTime ? std::optional(duplicate_peer_) : std::nullopt;
}

bool Endpoint::is_single_peer_grant(ByteSpan datagram) {
  MessageReader reader(datagram);
  return reader.read_message(message_) && std::holds_alternative<PeerGrant>(message_) && !reader.read_message(message_);
}

std::optional<DropCause> Endpoint::find_drop_cause(const DatagramHeader& header, ByteSpan datagram,
                                                   Timestamp received_at) {
  if (header.version != kWireVersion) {
    return DropCause::unknown_version;
  }
  const auto entry = peers_.find(header.sender);
  if (header.receiver != node_ || entry == peers_.end()) {
    return DropCause::foreign;
  }
  Peer& peer = entry->second;
  if (!verify_mac(peer.key, datagram.first(datagram.size() - kMacSize), datagram.last(kMacSize))) {
    return DropCause::forged;
  }
  if (std::chrono::abs(received_at - header.sent_at) > kMaxDatagramAge) {
    return DropCause::stale;
  }
  // A peer grant states its own interval, so a replay changes nothing. It must not displace the master's process.
  if (header.is_from_watchdog()) {
    return is_single_peer_grant(datagram) ? std::nullopt : std::optional(DropCause::malformed);
  }
  // All that the windows remember is stale by now, and the peer may have restarted with an earlier clock.
  if (std::chrono::abs(received_at - peer.last_accepted_at) > 2 * kMaxDatagramAge) {
    peer.processes = {};
    peer.rate_time = received_at;
  }
  // An earlier run of this node may have accepted a datagram that was sent before this run started. A clock that was
  // ahead at the start must not pass that reading again after its correction.
  started_at_ = std::min(started_at_, received_at);
  if (header.sent_at < started_at_) {
    return DropCause::replayed;
  }
  if (const std::optional<DropCause> cause = peer.processes.find_drop_cause(header, received_at)) {
    if (cause == DropCause::duplicate_sender) {
      duplicate_peer_ = header.sender;
      duplicate_heard_at_ = received_at;
    }
    return cause == DropCause::replayed && transport_.has_second_network(header.sender) ? DropCause::second_copy
                                                                                        : cause;
  }
  // `rate_time` is a reading of the local clock, so it follows a backward step.
  peer.rate_time -= std::max(peer.last_accepted_at - received_at, Duration{});
  peer.last_accepted_at = received_at;
  if (peer.rate_time - received_at > kMaxBurstLength * kMinDatagramSpacing) {
    return DropCause::rate_limited;
  }
  peer.rate_time = std::max(peer.rate_time, received_at) + kMinDatagramSpacing;
  return std::nullopt;
}

}  // namespace wabp
