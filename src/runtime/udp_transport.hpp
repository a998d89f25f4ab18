#pragma once

#include "config/daemon_config.hpp"
#include "core/static_vector.hpp"
#include "runtime/peer_resolver.hpp"
#include "runtime/pollable.hpp"
#include "runtime/udp_socket.hpp"
#include "wire/traffic_counters.hpp"

namespace wabp {

/// A node's socket and the addresses of its peers. As a Pollable, it retries the datagrams that the kernel refused.
class UdpTransport final : public Transport, public Pollable {
 public:
  /// Most datagrams that wait for a retry. One of a higher class displaces the oldest of the lowest.
  static constexpr std::size_t kMaxRetryCount = 64;

  UdpTransport(const RuntimeConfig& config, const UdpSocketOptions& options);

  Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override;
  Timestamp read_time(Timestamp now) const override;
  UdpSocket& get_socket() { return socket_; }
  const SendFailureCounters& get_failure_counters() const { return counters_; }

  int get_descriptor() const override { return -1; }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override;

 private:
  struct Retry {
    SocketAddress destination;
    TrafficClass traffic_class{};
    /// The time between the latest attempt and `due_at`, which is monotonic.
    Duration backoff{};
    Duration due_at{};
    StaticVector<std::uint8_t, kMaxDatagramSize> datagram;
  };

  void queue_retry(const SocketAddress& destination, ByteSpan datagram, TrafficClass traffic_class);
  /// Returns true once the datagram is sent or abandoned.
  bool attempt_retry(Retry& retry, Duration monotonic_now);

  UdpSocket socket_;
  PeerResolver addresses_;
  /// Oldest first.
  std::vector<Retry> retries_;
  SendFailureCounters counters_;
};

}  // namespace wabp
