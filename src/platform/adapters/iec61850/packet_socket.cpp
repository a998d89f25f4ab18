#include "platform/adapters/iec61850/packet_socket.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr int kReceiveBufferSize = 8 << 20;
constexpr int kMaxFramesPerPoll = 32;
constexpr Duration kInterfaceCheckInterval = 200ms;

std::optional<ifreq> query_interface(int descriptor, const std::string& interface, unsigned request) {
  ifreq query{};
  interface.copy(query.ifr_name, sizeof query.ifr_name - 1);
  return ::ioctl(descriptor, request, &query) == 0 ? std::optional(query) : std::nullopt;
}

sockaddr_ll read_bound_address(int descriptor) {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  check_system_call(::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return address;
}

}  // namespace

PacketSocket::PacketSocket(const std::string& interface, std::optional<EtherType> received_type)
    : interface_(interface), received_type_(received_type) {
  const int interface_index = static_cast<int>(::if_nametoindex(interface.c_str()));
  if (interface_index == 0) {
    throw UnavailableResourceError(fmt::format(R"(equipment: interface = "{}": no such network interface)", interface));
  }
  descriptor_ = FileDescriptor(check_system_call(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                                 "open a packet socket, which needs CAP_NET_RAW"));
  if (received_type) {
    // The second option needs CAP_NET_ADMIN, and lifts the limit that net.core.rmem_max puts on the first.
    for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE}) {
      ::setsockopt(get_descriptor(), SOL_SOCKET, option, &kReceiveBufferSize, sizeof kReceiveBufferSize);
    }
    // The first request for a timestamp turns timestamping on.
    timespec ignored{};
    ::ioctl(get_descriptor(), SIOCGSTAMPNS, &ignored);
  }
  check_system_call(bind_interface(interface_index) ? 0 : -1, "bind to " + interface);
}

bool PacketSocket::bind_interface(int interface_index) const {
  sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = interface_index};
  if (received_type_) {
    address.sll_protocol = htons(to_underlying(*received_type_));
    // In all-multicast mode, a network card's VLAN filter would still drop the frames of unconfigured VLANs.
    const packet_mreq membership{.mr_ifindex = interface_index, .mr_type = PACKET_MR_PROMISC};
    if (::setsockopt(get_descriptor(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &membership, sizeof membership) != 0) {
      return false;
    }
  }
  return ::bind(get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool PacketSocket::rebind_interface() const {
  const std::optional<ifreq> query = query_interface(get_descriptor(), interface_, SIOCGIFINDEX);
  return query && query->ifr_ifindex != read_bound_address(get_descriptor()).sll_ifindex &&
         bind_interface(query->ifr_ifindex);
}

MacAddress PacketSocket::get_local_address() const {
  const sockaddr_ll address = read_bound_address(get_descriptor());
  MacAddress result{};
  std::copy_n(std::begin(address.sll_addr), result.size(), result.begin());
  return result;
}

bool PacketSocket::send_frame(ByteSpan frame) const {
  const auto attempt_send = [&] { return ::send(get_descriptor(), frame.data(), frame.size(), 0) >= 0; };
  if (!attempt_send() && !(rebind_interface() && attempt_send())) {
    return false;
  }
  // Without a carrier, the kernel drops the frame and reports no error.
  return has_carrier();
}

bool PacketSocket::has_carrier() const {
  const std::optional<ifreq> query = query_interface(get_descriptor(), interface_, SIOCGIFFLAGS);
  return query && (query->ifr_flags & IFF_RUNNING) != 0;
}

std::optional<Timestamp> PacketSocket::receive_frame(FrameBuffer& frame) const {
  frame.resize(kMaxEthernetFrameSize, boost::container::default_init);
  const ssize_t size = ::recv(get_descriptor(), frame.data(), frame.size(), 0);
  timespec time{};
  if (size < 0 || ::ioctl(get_descriptor(), SIOCGSTAMPNS, &time) < 0) {
    return std::nullopt;
  }
  frame.resize(size);
  return read_kernel_times().convert_timestamp(from_timespec(time));
}

Timestamp FrameReceiver::get_next_deadline() const {
  return read_monotonic_time() >= next_interface_check_ ? Timestamp{} : handler_->get_drain_deadline();
}

void FrameReceiver::process_events(Timestamp now) {
  if (const Duration monotonic = read_monotonic_time(); monotonic >= next_interface_check_) {
    next_interface_check_ = monotonic + kInterfaceCheckInterval;
    socket_.rebind_interface();
  }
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
