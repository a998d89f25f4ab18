#pragma once

#include "common/core/node.hpp"
#include "platform/runtime/socket_address.hpp"

namespace wabp {

struct ReceivedDatagram {
  ByteSpan bytes;
  SocketAddress source;
  /// Kernel receive time.
  Timestamp received_at;
  /// See UdpSocketOptions::reads_traffic_class.
  TrafficClass traffic_class{};
};

/// A queue of incoming UDP datagrams that never blocks.
class DatagramReceiver {
 public:
  virtual ~DatagramReceiver() = default;
  /// Is readable while datagrams are queued.
  virtual int get_descriptor() const = 0;
  virtual std::size_t get_batch_size() const = 0;
  /// Returns at most get_batch_size() queued datagrams, oldest first. They are valid until the next call.
  virtual std::span<const ReceivedDatagram> receive_batch() = 0;
};

}  // namespace wabp
