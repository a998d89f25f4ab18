#include "node/substation/uplink.hpp"

#include "common/core/link_rate.hpp"

namespace wabp {
namespace {

constexpr std::size_t kIpAndUdpHeaderSize = 28;
/// The rest is for heartbeats, acknowledgements, orders and the link layer's headers.
constexpr double kPrioritizedShare = 0.85;
constexpr Duration kMaxPrioritizedBacklog = 2ms;
constexpr Duration kMaxBacklogForRelay = 1ms;
/// A queue that has not been empty for this long may drop a datagram.
constexpr Duration kMaxSafeBusyTime = 12ms;
/// A queue holds no more. This also bounds the effect of a backward clock step.
constexpr Duration kMaxUplinkBacklog = 20ms;

}  // namespace

Uplink::Uplink(Endpoint& endpoint, std::size_t terminal_count)
    : endpoint_(endpoint), nanoseconds_per_byte_(8000 / get_required_link_mbit_s(terminal_count)) {}

void Uplink::add_datagram(std::size_t size, bool is_prioritized, Timestamp now) {
  const double time_ns = static_cast<double>(size + kIpAndUdpHeaderSize) * nanoseconds_per_byte_;
  const auto extend_backlog = [now](Timestamp& until, double added_ns) {
    until = std::min(std::max(until, now) + Duration{std::llround(added_ns)}, now + kMaxUplinkBacklog);
  };
  busy_since_ = is_drained(now) ? now : std::min(busy_since_, now);
  extend_backlog(busy_until_, time_ns);
  extend_backlog(prioritized_until_, is_prioritized ? time_ns / kPrioritizedShare : 0);
}

bool Uplink::has_room(Timestamp now) const { return prioritized_until_ - now <= kMaxPrioritizedBacklog; }

bool Uplink::is_congested(Timestamp now) const {
  return !is_drained(now) && busy_until_ - busy_since_ > kMaxSafeBusyTime;
}

Timestamp Uplink::send_message(NodeId destination, const Message& message, Timestamp now) {
  const Timestamp sent_at = endpoint_.send_message(destination, message, now);
  add_datagram(endpoint_.get_last_datagram().size(), true, now);
  return sent_at;
}

void Uplink::send_optional_message(NodeId destination, const Message& message, TrafficClass traffic_class,
                                   Timestamp now) {
  send_in_class(destination, message, has_room(now) ? traffic_class : TrafficClass::bulk, now);
}

void Uplink::relay_last_datagram(NodeId relay, Timestamp now) {
  const ByteSpan datagram = endpoint_.get_last_datagram();
  send_in_class(relay, RelayRequest{{datagram.begin(), datagram.end()}},
                prioritized_until_ - now <= kMaxBacklogForRelay ? TrafficClass::urgent : TrafficClass::bulk, now);
}

void Uplink::send_in_class(NodeId destination, const Message& message, TrafficClass traffic_class, Timestamp now) {
  std::array<std::uint8_t, kMaxPayloadSize> buffer;
  Encoder encoder(buffer);
  encode_message(encoder, message);
  endpoint_.send_payload(destination, encoder.get_bytes(), traffic_class, now);
  add_datagram(endpoint_.get_last_datagram().size(), traffic_class != TrafficClass::bulk, now);
}

}  // namespace wabp
