#include "testbed/emulator/datagram_sender.hpp"

#include <netinet/udp.h>
#include <cstring>

namespace wabp {
namespace {

/// What the msghdr of one datagram points to.
struct MessageStorage {
  sockaddr_in address;
  std::array<iovec, Delivery::kMaxCopyCount> buffers;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control;
};

msghdr make_header(OutgoingDatagram& datagram, bool is_connected, MessageStorage& storage) {
  msghdr header{.msg_iov = storage.buffers.data(), .msg_iovlen = datagram.delivery.copy_count};
  std::fill_n(header.msg_iov, header.msg_iovlen, iovec{datagram.bytes.data(), datagram.size});
  if (!is_connected) {
    storage.address = to_native_address(datagram.delivery.destination);
    header.msg_name = &storage.address;
    header.msg_namelen = sizeof storage.address;
  }
  if (datagram.delivery.copy_count > 1) {
    const auto segment_size = static_cast<std::uint16_t>(datagram.size);
    header.msg_control = storage.control.data();
    header.msg_controllen = storage.control.size();
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    control->cmsg_len = CMSG_LEN(sizeof segment_size);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  }
  return header;
}

}  // namespace

DatagramSender::DatagramSender(const UdpSocket& socket, const std::optional<SocketAddress>& sole_destination)
    : socket_(socket) {
  if (sole_destination && is_loopback(*sole_destination)) {
    connected_socket_.emplace(SocketAddress{}, UdpSocketOptions{.batch_size = 0}).connect_to(*sole_destination);
  }
}

std::size_t DatagramSender::send_datagrams(std::span<OutgoingDatagram* const> datagrams) const {
  std::array<MessageStorage, kMaxBatchSize> storage;
  std::array<mmsghdr, kMaxBatchSize> headers;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    headers[index] = {make_header(*datagrams[index], connected_socket_.has_value(), storage[index])};
  }
  const int descriptor = (connected_socket_ ? *connected_socket_ : socket_).get_descriptor();
  std::size_t overflow_count = 0;
  for (std::size_t index = 0; index < datagrams.size();) {
    // ECONNREFUSED reports, once, that an earlier datagram met a node that was down.
    if (const int sent_count = ::sendmmsg(descriptor, &headers[index], datagrams.size() - index, 0); sent_count > 0) {
      index += sent_count;
    } else if (errno != ECONNREFUSED) {
      overflow_count += send_copies_separately(*datagrams[index++]);
    }
  }
  return overflow_count;
}

/// Also serves a kernel or a route without UDP segmentation.
std::size_t DatagramSender::send_copies_separately(const OutgoingDatagram& datagram) const {
  std::size_t overflow_count = 0;
  for (std::size_t index = 0; index < datagram.delivery.copy_count; ++index) {
    if (!socket_.send_datagram(datagram.delivery.destination, {datagram.bytes.data(), datagram.size}) &&
        errno == EAGAIN) {
      ++overflow_count;
    }
  }
  return overflow_count;
}

}  // namespace wabp
