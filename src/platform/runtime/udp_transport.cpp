#include "platform/runtime/udp_transport.hpp"

#include <spdlog/spdlog.h>
#include <algorithm>

#include "common/core/capacity.hpp"
#include "platform/runtime/clock.hpp"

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

UdpTransport::UdpTransport(AddressBook addresses, const UdpSocketOptions& options)
    : addresses_(std::move(addresses)), options_(options) {
  retries_.reserve(kMaxRetryCount);
  options_.allows_unassigned_address = addresses_.get_network_count() > 1;
  open_sockets();
  if (std::ranges::none_of(sockets_, &UdpSocket::is_address_assigned)) {
    throw std::system_error(EADDRNOTAVAIL, std::generic_category(),
                            "cannot bind UDP address " + to_string(addresses_.get_local_address(0)));
  }
  for (const UdpSocket& socket : sockets_) {
    if (!socket.is_address_assigned()) {
      spdlog::warn("no interface has the address {}, so its network is unusable until one does",
                   to_string(socket.get_local_address()));
    }
  }
  if (const int size = sockets_.front().get_receive_buffer_size(); size < options.buffer_size) {
    spdlog::warn(
        "the kernel limits the receive buffer to {} bytes, so a stall can lose datagrams; set net.core.rmem_max to at "
        "least {}",
        size, options.buffer_size);
  }
}

void UdpTransport::open_sockets() {
  close_sockets();
  for (NetworkIndex network = 0; network < addresses_.get_network_count(); ++network) {
    sockets_.emplace_back(addresses_.get_local_address(network), options_);
  }
}

void UdpTransport::fill_counters(TrafficCounters& counters) {
  counters.send_failures = counters_;
  counters.sockets.clear();
  std::uint64_t drop_count = 0;
  for (const UdpSocket& socket : sockets_) {
    counters.sockets.push_back({socket.count_receive_drops(), socket.get_receive_buffer_size()});
    drop_count += counters.sockets.back().kernel_drops;
  }
  if (std::exchange(reported_drop_count_, drop_count) < drop_count) {
    count_overflow(Capacity::socket_buffer);
  }
}

Timestamp UdpTransport::read_time(Timestamp now) const { return std::max(now, read_system_time()); }

Timestamp UdpTransport::send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) {
  StaticVector<std::pair<NetworkIndex, SocketAddress>, kMaxNetworkCount> failures;
  bool is_sent = false;
  for (NetworkIndex network = 0; network < addresses_.get_network_count(); ++network) {
    const std::optional<SocketAddress> address = addresses_.get_peers(network).find_address(destination);
    if (address && attempt_send(sockets_[network], *address, datagram, traffic_class)) {
      is_sent = true;
    } else if (address) {
      failures.emplace_back(network, *address);
    }
  }
  counters_.failed_sends += failures.size();
  // A network that is down refuses every copy, and their retries would displace those that matter.
  if (!is_sent) {
    for (const auto& [network, address] : failures) {
      queue_retry(network, address, datagram, traffic_class);
    }
  }
  return read_system_time();
}

void UdpTransport::queue_retry(NetworkIndex network, const SocketAddress& destination, ByteSpan datagram,
                               TrafficClass traffic_class) {
  if (retries_.size() == kMaxRetryCount) {
    ++counters_.abandoned_datagrams;
    const auto lowest = std::ranges::min_element(retries_, {}, &Retry::traffic_class);
    if (lowest->traffic_class >= traffic_class) {
      return;
    }
    retries_.erase(lowest);
  }
  retries_.push_back({.network = network,
                      .destination = destination,
                      .traffic_class = traffic_class,
                      .backoff = kFirstBackoff,
                      .due_at = read_monotonic_time() + kFirstBackoff,
                      .datagram = {datagram.begin(), datagram.end()}});
}

bool UdpTransport::attempt_retry(Retry& retry, Duration monotonic_now) {
  if (attempt_send(sockets_[retry.network], retry.destination, as_span(retry.datagram), retry.traffic_class)) {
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
