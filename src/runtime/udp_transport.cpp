#include "runtime/udp_transport.hpp"

#include <algorithm>

#include "runtime/clock.hpp"

namespace wabp {
namespace {

/// The four retries fall within 8.5 ms, so that a command can still meet its deadline.
constexpr Duration kFirstBackoff = 100us;
constexpr Duration kLastBackoff = 6400us;
constexpr int kBackoffFactor = 4;

/// Linux charges a socket for the datagrams that wait, for up to 3 s, for an absent host's link-layer address. A few
/// such peers fill the send buffer, which would block the datagrams to all others.
bool attempt_send(UdpSocket& socket, const SocketAddress& destination, ByteSpan datagram, TrafficClass traffic_class) {
  return socket.send_datagram(destination, datagram, traffic_class) ||
         (errno == EAGAIN && socket.renew_send_buffer() && socket.send_datagram(destination, datagram, traffic_class));
}

}  // namespace

UdpTransport::UdpTransport(const RuntimeConfig& config, const UdpSocketOptions& options)
    : socket_(resolve_address(config.listen_address), options), addresses_(config.peers) {
  retries_.reserve(kMaxRetryCount);
}

Timestamp UdpTransport::read_time(Timestamp now) const { return std::max(now, read_system_time()); }

Timestamp UdpTransport::send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) {
  const SocketAddress* address = addresses_.find_address(destination);
  if (address != nullptr && !attempt_send(socket_, *address, datagram, traffic_class)) {
    ++counters_.failed_sends;
    queue_retry(*address, datagram, traffic_class);
  }
  return read_system_time();
}

void UdpTransport::queue_retry(const SocketAddress& destination, ByteSpan datagram, TrafficClass traffic_class) {
  if (retries_.size() == kMaxRetryCount) {
    ++counters_.abandoned_datagrams;
    const auto lowest = std::ranges::min_element(retries_, {}, &Retry::traffic_class);
    if (lowest->traffic_class >= traffic_class) {
      return;
    }
    retries_.erase(lowest);
  }
  retries_.push_back({.destination = destination,
                      .traffic_class = traffic_class,
                      .backoff = kFirstBackoff,
                      .due_at = read_monotonic_time() + kFirstBackoff,
                      .datagram = {datagram.begin(), datagram.end()}});
}

bool UdpTransport::attempt_retry(Retry& retry, Duration monotonic_now) {
  if (attempt_send(socket_, retry.destination, as_span(retry.datagram), retry.traffic_class)) {
    return true;
  }
  ++counters_.failed_sends;
  if (retry.backoff >= kLastBackoff) {
    ++counters_.abandoned_datagrams;
    return true;
  }
  retry.backoff *= kBackoffFactor;
  retry.due_at = monotonic_now + retry.backoff;
  return false;
}

void UdpTransport::process_events(Timestamp /*now*/) {
  const Duration monotonic_now = read_monotonic_time();
  for (auto retry = retries_.begin(); retry != retries_.end();) {
    const bool is_finished = retry->due_at <= monotonic_now && attempt_retry(*retry, monotonic_now);
    retry = is_finished ? retries_.erase(retry) : std::next(retry);
  }
}

Timestamp UdpTransport::get_next_deadline() const {
  if (retries_.empty()) {
    return kNever;
  }
  const Duration timeout = std::ranges::min_element(retries_, {}, &Retry::due_at)->due_at - read_monotonic_time();
  return timeout > Duration{} ? read_system_time() + timeout : Timestamp{};
}

}  // namespace wabp
