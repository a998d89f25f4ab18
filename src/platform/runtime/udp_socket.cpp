#include "platform/runtime/udp_socket.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/ip.h>
#include <cstring>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// The DSCP is the upper six bits of the IPv4 type-of-service byte.
constexpr unsigned kDscpShift = 2;

bool set_socket_option(int descriptor, int option, int value) {
  return ::setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof value) == 0;
}

void allow_unassigned_address(int descriptor) {
  const int is_enabled = 1;
  ::setsockopt(descriptor, IPPROTO_IP, IP_FREEBIND, &is_enabled, sizeof is_enabled);
}

int open_udp_socket() { return ::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); }

void set_buffer_sizes(int descriptor, int size) {
  for (const auto& [forced, limited] : {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, std::pair{SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (!set_socket_option(descriptor, forced, size)) {
      set_socket_option(descriptor, limited, size);
    }
  }
}

/// Delivers every datagram of an SO_REUSEPORT group to the socket that was bound first.
bool select_first_socket(int descriptor) {
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{.len = 1, .filter = &instruction};
  return ::setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

Timestamp get_receive_time(msghdr& header, const KernelTimes& now) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) {
    return now.get_time();
  }
  timespec time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof time);
  return now.convert_timestamp(from_timespec(time));
}

TrafficClass get_received_class(msghdr& header) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TOS) {
      return classify_dscp(*CMSG_DATA(control) >> kDscpShift);
    }
  }
  return TrafficClass::bulk;
}

}  // namespace

UdpSocket::UdpSocket(const SocketAddress& local_address, const UdpSocketOptions& options)
    : descriptor_(check_system_call(open_udp_socket(), "socket")),
      buffer_size_(options.buffer_size),
      storage_(options.batch_size * (options.max_datagram_size + 1)),
      slots_(options.batch_size),
      headers_(options.batch_size),
      batch_(options.batch_size) {
  set_buffer_sizes(get_descriptor(), buffer_size_);
  set_socket_option(get_descriptor(), SO_TIMESTAMPNS, 1);
  if (const int is_enabled = 1; options.reads_traffic_class) {
    check_system_call(::setsockopt(get_descriptor(), IPPROTO_IP, IP_RECVTOS, &is_enabled, sizeof is_enabled),
                      "IP_RECVTOS");
  }
  if (options.allows_unassigned_address) {
    allow_unassigned_address(get_descriptor());
  }
  const sockaddr_in native = to_native_address(local_address);
  const std::string operation = "cannot bind UDP address " + to_string(local_address);
  check_system_call(::bind(get_descriptor(), reinterpret_cast<const sockaddr*>(&native), sizeof native), operation);

  const std::size_t slot_size = options.max_datagram_size + 1;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    slots_[index].buffer = {&storage_[index * slot_size], slot_size};
    reset_header(index);
  }
}

void UdpSocket::reset_header(std::size_t index) {
  ReceiveSlot& slot = slots_[index];
  headers_[index].msg_hdr = {.msg_name = &slot.source,
                             .msg_namelen = sizeof slot.source,
                             .msg_iov = &slot.buffer,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
}

SocketAddress UdpSocket::get_local_address() const {
  sockaddr_in native{};
  socklen_t size = sizeof native;
  check_system_call(::getsockname(get_descriptor(), reinterpret_cast<sockaddr*>(&native), &size), "getsockname");
  return from_native_address(native);
}

int UdpSocket::get_receive_buffer_size() const {
  int doubled_size = 0;
  socklen_t size = sizeof doubled_size;
  ::getsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUF, &doubled_size, &size);
  return doubled_size / 2;
}

std::uint64_t UdpSocket::count_receive_drops() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  ::getsockopt(get_descriptor(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

bool UdpSocket::is_address_assigned() const {
  const FileDescriptor probe(open_udp_socket());
  const sockaddr_in native = to_native_address({.host = get_local_address().host});
  return ::bind(probe.get(), reinterpret_cast<const sockaddr*>(&native), sizeof native) == 0 || errno != EADDRNOTAVAIL;
}

void UdpSocket::connect_to(const SocketAddress& destination) const {
  const sockaddr_in native = to_native_address(destination);
  check_system_call(::connect(get_descriptor(), reinterpret_cast<const sockaddr*>(&native), sizeof native),
                    "connect to " + to_string(destination));
}

bool UdpSocket::send_datagram(const SocketAddress& destination, ByteSpan datagram, TrafficClass traffic_class) const {
  sockaddr_in native = to_native_address(destination);
  iovec buffer{const_cast<std::uint8_t*>(datagram.data()), datagram.size()};
  msghdr header{.msg_name = &native, .msg_namelen = sizeof native, .msg_iov = &buffer, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_buffer{};
  if (traffic_class != TrafficClass::bulk) {
    header.msg_control = control_buffer.data();
    header.msg_controllen = control_buffer.size();
    cmsghdr* control = CMSG_FIRSTHDR(&header);
    control->cmsg_len = CMSG_LEN(sizeof(int));
    control->cmsg_level = IPPROTO_IP;
    control->cmsg_type = IP_TOS;
    const int type_of_service = get_dscp(traffic_class) << kDscpShift;
    std::memcpy(CMSG_DATA(control), &type_of_service, sizeof type_of_service);
  }
  return ::sendmsg(send_descriptor_.get() >= 0 ? send_descriptor_.get() : get_descriptor(), &header, 0) >= 0;
}

bool UdpSocket::renew_send_buffer() {
  FileDescriptor sender(open_udp_socket());
  set_buffer_sizes(sender.get(), buffer_size_);
  allow_unassigned_address(sender.get());
  const sockaddr_in native = to_native_address(get_local_address());
  // The constructor binds without SO_REUSEPORT, so a second process of the node is still refused.
  if (!set_socket_option(get_descriptor(), SO_REUSEPORT, 1) || !set_socket_option(sender.get(), SO_REUSEPORT, 1) ||
      ::bind(sender.get(), reinterpret_cast<const sockaddr*>(&native), sizeof native) != 0 ||
      (send_descriptor_.get() < 0 && !select_first_socket(get_descriptor()))) {
    return false;
  }
  send_descriptor_ = std::move(sender);
  return true;
}

std::span<const ReceivedDatagram> UdpSocket::receive_batch() {
  const int result = ::recvmmsg(get_descriptor(), headers_.data(), headers_.size(), 0, nullptr);
  const auto count = static_cast<std::size_t>(std::max(result, 0));
  const KernelTimes now = count > 0 ? read_kernel_times() : KernelTimes{};
  for (std::size_t index = 0; index < count; ++index) {
    const ReceiveSlot& slot = slots_[index];
    batch_[index] = {.bytes = {static_cast<const std::uint8_t*>(slot.buffer.iov_base), headers_[index].msg_len},
                     .source = from_native_address(slot.source),
                     .received_at = get_receive_time(headers_[index].msg_hdr, now),
                     .traffic_class = get_received_class(headers_[index].msg_hdr)};
    reset_header(index);
  }
  return std::span(batch_).first(count);
}

}  // namespace wabp
