#pragma once

#include "common/core/static_vector.hpp"
#include "common/wire/traffic_counters.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/address_book.hpp"
#include "platform/runtime/pollable.hpp"
#include "platform/runtime/udp_socket.hpp"

namespace wabp {

/// A node's sockets, one for each of its networks. Each datagram takes every network that its destination is on. As a
/// Pollable, it retries the datagrams that the kernel refused.
class UdpTransport final : public Transport, public Pollable {
 public:
  /// Most datagrams that wait for a retry. One of a higher class displaces the oldest of the lowest.
  static constexpr std::size_t kMaxRetryCount = 64;

  /// Throws std::system_error unless it can bind every address, so two processes of one host share none. One of two
  /// addresses may still be unassigned.
  UdpTransport(AddressBook addresses, const UdpSocketOptions& options);
  UdpTransport(const RuntimeConfig& config, const UdpSocketOptions& options)
      : UdpTransport(AddressBook(config), options) {}

  Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override;
  Timestamp read_time(Timestamp now) const override;
  bool has_second_network(NodeId peer) const override { return addresses_.has_second_network(peer); }

  /// Indexed by NetworkIndex.
  std::span<UdpSocket> get_sockets() { return sockets_; }
  /// These two lend the addresses to another process, and take them back.
  void close_sockets() { sockets_.clear(); }
  void open_sockets();

  const SendFailureCounters& get_failure_counters() const { return counters_; }
  /// Sets the counters that the transport owns.
  void fill_counters(TrafficCounters& counters);

  int get_descriptor() const override { return -1; }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override;

 private:
  struct Retry {
    NetworkIndex network = 0;
    SocketAddress destination;
    TrafficClass traffic_class{};
    /// The time between the latest attempt and `due_at`, which is monotonic.
    Duration backoff{};
    Duration due_at{};
    StaticVector<std::uint8_t, kMaxDatagramSize> datagram;
  };

  void queue_retry(NetworkIndex network, const SocketAddress& destination, ByteSpan datagram,
                   TrafficClass traffic_class);
  /// Returns true once the datagram is sent or abandoned.
  bool attempt_retry(Retry& retry, Duration monotonic_now);

  AddressBook addresses_;
  UdpSocketOptions options_;
  std::vector<UdpSocket> sockets_;
  /// Oldest first.
  std::vector<Retry> retries_;
  SendFailureCounters counters_;
  std::uint64_t reported_drop_count_ = 0;
};

}  // namespace wabp
