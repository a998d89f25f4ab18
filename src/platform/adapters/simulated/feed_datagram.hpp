#pragma once

#include <optional>

#include "platform/adapters/simulated/feed_messages.hpp"
#include "platform/runtime/udp_socket.hpp"

namespace wabp {

inline constexpr UdpSocketOptions kFeedSocketOptions{.batch_size = 8, .max_datagram_size = kMaxFeedDatagramSize};

struct FeedDatagram {
  FeedMessage message;
  /// What follows a FeedBatch, an InputBatch or a ReplicaReport.
  ByteSpan payload;
};

std::optional<FeedDatagram> decode_feed_datagram(ByteSpan bytes);

void send_feed_datagram(const UdpSocket& socket, const SocketAddress& destination, const FeedDatagram& datagram);

/// Drains `socket`, and calls `handle_datagram(FeedDatagram, ReceivedDatagram)` for each well-formed datagram.
template <class Handler>
void receive_feed_datagrams(UdpSocket& socket, Handler handle_datagram) {
  std::span<const ReceivedDatagram> batch;
  do {
    batch = socket.receive_batch();
    for (const ReceivedDatagram& received : batch) {
      if (const std::optional<FeedDatagram> datagram = decode_feed_datagram(received.bytes)) {
        handle_datagram(*datagram, received);
      }
    }
  } while (batch.size() == socket.get_batch_size());
}

}  // namespace wabp
