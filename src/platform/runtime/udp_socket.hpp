#pragma once

#include <sys/socket.h>
#include <array>
#include <vector>

#include "platform/runtime/datagram_receiver.hpp"
#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

struct UdpSocketOptions {
  /// Most datagrams that one receive_batch() returns.
  std::size_t batch_size = 32;
  /// A longer datagram is returned truncated to one byte more than this.
  std::size_t max_datagram_size = kMaxDatagramSize;
  /// Size of each kernel buffer. Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max limit it.
  int buffer_size = 4 << 20;
  /// Sets ReceivedDatagram::traffic_class from the DSCP.
  bool reads_traffic_class = false;
  /// Binds an address that no interface has yet.
  bool allows_unassigned_address = false;
};

/// A bound, non-blocking UDP socket.
class UdpSocket final : public DatagramReceiver {
 public:
  /// Port 0 selects a free port. Throws std::system_error.
  explicit UdpSocket(const SocketAddress& local_address, const UdpSocketOptions& options = {});

  int get_descriptor() const override { return descriptor_.get(); }
  SocketAddress get_local_address() const;
  std::size_t get_batch_size() const override { return headers_.size(); }

  /// Returns the size that the kernel granted, in the unit of UdpSocketOptions::buffer_size.
  int get_receive_buffer_size() const;
  /// Returns the number of datagrams that the kernel has dropped because the queue was full.
  std::uint64_t count_receive_drops() const;
  /// Returns whether an interface of this host has the local address.
  bool is_address_assigned() const;

  /// Sets the destination of datagrams that have no address. Throws std::system_error.
  void connect_to(const SocketAddress& destination) const;

  /// Returns false if the kernel did not take the datagram. It has the DSCP of `traffic_class`.
  bool send_datagram(const SocketAddress& destination, ByteSpan datagram,
                     TrafficClass traffic_class = TrafficClass::bulk) const;

  /// Gives send_datagram() an empty send buffer. The datagrams that filled the old one stay queued in the kernel.
  /// Returns false on failure. It does not allocate, and the source address stays the same.
  bool renew_send_buffer();

  std::span<const ReceivedDatagram> receive_batch() override;

 private:
  struct ReceiveSlot {
    sockaddr_in source{};
    iovec buffer{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(1)> control{};
  };

  void reset_header(std::size_t index);

  FileDescriptor descriptor_;
  /// After renew_send_buffer(): a second socket with the same address, which receives nothing.
  FileDescriptor send_descriptor_;
  int buffer_size_;
  std::vector<std::uint8_t> storage_;
  std::vector<ReceiveSlot> slots_;
  std::vector<mmsghdr> headers_;
  std::vector<ReceivedDatagram> batch_;
};

}  // namespace wabp
