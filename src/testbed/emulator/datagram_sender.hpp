#pragma once

#include <optional>

#include "platform/runtime/udp_socket.hpp"

namespace wabp {

/// A node's datagram, and the header for a DelayLine.
inline constexpr std::size_t kMaxEmulatorDatagramSize = kMaxDatagramSize + 16;

struct Delivery {
  /// One UDP_SEGMENT send holds at most 64 KiB.
  static constexpr std::size_t kMaxCopyCount = 50;

  SocketAddress destination;
  bool is_command = false;
  /// The copies pass the network stack together, and arrive as separate datagrams.
  std::size_t copy_count = 1;
};

struct OutgoingDatagram {
  Delivery delivery;
  Timestamp due_at;
  std::size_t size = 0;
  std::array<std::uint8_t, kMaxEmulatorDatagramSize> bytes{};
};

/// Sends several datagrams with one system call.
class DatagramSender {
 public:
  static constexpr std::size_t kMaxBatchSize = 8;

  /// `socket` must outlive the sender. If all datagrams go to `sole_destination` and that is a loopback address, they
  /// leave from a connected socket instead, which needs no route lookup.
  DatagramSender(const UdpSocket& socket, const std::optional<SocketAddress>& sole_destination);

  /// Returns the number of datagrams that did not fit into the socket's send buffer.
  std::size_t send_datagrams(std::span<OutgoingDatagram* const> datagrams) const;

 private:
  std::size_t send_copies_separately(const OutgoingDatagram& datagram) const;

  const UdpSocket& socket_;
  std::optional<UdpSocket> connected_socket_;
};

}  // namespace wabp
