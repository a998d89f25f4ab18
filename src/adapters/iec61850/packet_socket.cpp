#include "adapters/iec61850/packet_socket.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>
#include <algorithm>

#include "core/errors.hpp"
#include "runtime/clock.hpp"

namespace wabp {
namespace {

constexpr int kReceiveBufferSize = 8 << 20;
constexpr int kMaxFramesPerPoll = 32;

}  // namespace

PacketSocket::PacketSocket(const std::string& interface, std::optional<EtherType> received_type) {
  const int interface_index = static_cast<int>(::if_nametoindex(interface.c_str()));
  if (interface_index == 0) {
    throw InputError(fmt::format(R"(equipment: interface = "{}": no such network interface)", interface));
  }
  descriptor_ = FileDescriptor(check_system_call(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                                 "open a packet socket, which needs CAP_NET_RAW"));
  sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = interface_index};
  if (received_type) {
    address.sll_protocol = htons(to_underlying(*received_type));
    const packet_mreq membership{.mr_ifindex = interface_index, .mr_type = PACKET_MR_ALLMULTI};
    check_system_call(::setsockopt(get_descriptor(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &membership, sizeof membership),
                      "receive multicast frames on " + interface);
    // The second option needs CAP_NET_ADMIN, and lifts the limit that net.core.rmem_max puts on the first.
    for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE}) {
      ::setsockopt(get_descriptor(), SOL_SOCKET, option, &kReceiveBufferSize, sizeof kReceiveBufferSize);
    }
    // The first request for a timestamp turns timestamping on.
    timespec ignored{};
    ::ioctl(get_descriptor(), SIOCGSTAMPNS, &ignored);
  }
  check_system_call(::bind(get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "bind to " + interface);
}

MacAddress PacketSocket::get_local_address() const {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  check_system_call(::getsockname(get_descriptor(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  MacAddress result{};
  std::copy_n(std::begin(address.sll_addr), result.size(), result.begin());
  return result;
}

bool PacketSocket::send_frame(ByteSpan frame) const {
  return ::send(get_descriptor(), frame.data(), frame.size(), 0) >= 0;
}

std::optional<Timestamp> PacketSocket::receive_frame(FrameBuffer& frame) const {
  frame.resize(kMaxEthernetFrameSize, boost::container::default_init);
  const ssize_t size = ::recv(get_descriptor(), frame.data(), frame.size(), 0);
  timespec time{};
  if (size < 0 || ::ioctl(get_descriptor(), SIOCGSTAMPNS, &time) < 0) {
    return std::nullopt;
  }
  frame.resize(size);
  return Timestamp{from_timespec(time)};
}

void FrameReceiver::process_events(Timestamp now) {
  FrameBuffer frame;
  for (int count = 0; count < kMaxFramesPerPoll; ++count) {
    const std::optional<Timestamp> received_at = socket_.receive_frame(frame);
    if (!received_at) {
      handler_->on_drained(now);
      return;
    }
    handler_->on_frame(as_span(frame), *received_at);
  }
}

}  // namespace wabp
