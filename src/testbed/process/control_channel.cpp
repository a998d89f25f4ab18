#include "testbed/process/control_channel.hpp"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/socket_option.hpp"

namespace wabp {
namespace {

/// A message can hold a node's whole log.
constexpr std::uint32_t kMaxPayloadBytes = 1 << 30;
/// A connection to a silent peer closes after this time, and its users then connect again. TCP's own retransmissions
/// back off, so they would resume long after a partition has healed.
constexpr int kPeerTimeoutMs = 2000;
constexpr int kKeepaliveIdleSeconds = 1;
constexpr int kKeepaliveIntervalSeconds = 1;

/// A socket that a listener accepts inherits these options.
FileDescriptor create_tcp_socket() {
  FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kPeerTimeoutMs);
  return socket;
}

}  // namespace

std::pair<ControlChannel, ControlChannel> ControlChannel::create_pair() {
  std::array<int, 2> ends{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  return {ControlChannel(FileDescriptor(ends[0])), ControlChannel(FileDescriptor(ends[1]))};
}

ControlChannel ControlChannel::start_connecting(const SocketAddress& address) {
  ControlChannel channel(create_tcp_socket());
  const sockaddr_in native = to_native_address(address);
  if (::connect(channel.socket_.get(), reinterpret_cast<const sockaddr*>(&native), sizeof native) != 0 &&
      errno != EINPROGRESS) {
    channel.is_refused_ = errno == ECONNREFUSED;
    channel.socket_ = FileDescriptor();
  }
  return channel;
}

void ControlChannel::wait_until_sent() {
  while (!output_.empty()) {
    pollfd descriptor{.fd = socket_.get(), .events = POLLOUT};
    wait_for_events({&descriptor, 1}, 100ms);
    flush_output();
  }
}

void ControlChannel::wait_for_input(Duration timeout) const {
  pollfd descriptor = make_poll_entry();
  wait_for_events({&descriptor, 1}, timeout);
}

void ControlChannel::flush_output() {
  while (sent_size_ < output_.size()) {
    const ssize_t size = ::send(socket_.get(), output_.data() + sent_size_, output_.size() - sent_size_, MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN) {
      break;
    }
    is_refused_ |= size < 0 && errno == ECONNREFUSED;
    sent_size_ = size < 0 ? output_.size() : sent_size_ + size;
  }
  if (sent_size_ >= output_.size() / 2) {
    output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(std::exchange(sent_size_, 0)));
  }
}

std::vector<std::vector<std::uint8_t>> ControlChannel::read_payloads() {
  std::array<std::uint8_t, 16384> buffer;
  ssize_t size = 0;
  while (input_.size() <= kMaxPayloadBytes && (size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0)) > 0) {
    input_.insert(input_.end(), buffer.begin(), buffer.begin() + size);
  }
  const bool has_ended = size == 0 || (size < 0 && errno != EAGAIN);
  is_refused_ |= size < 0 && errno == ECONNREFUSED;

  std::vector<std::vector<std::uint8_t>> payloads;
  ByteSpan remaining = input_;
  for (std::uint32_t payload_size = 0; remaining.size() >= sizeof payload_size;) {
    std::memcpy(&payload_size, remaining.data(), sizeof payload_size);
    if (remaining.size() - sizeof payload_size < payload_size) {
      break;
    }
    decode_record_value(remaining, payloads.emplace_back());
  }
  input_.erase(input_.begin(), input_.end() - std::ssize(remaining));
  if (has_ended || input_.size() > kMaxPayloadBytes) {
    socket_ = FileDescriptor();
  }
  return payloads;
}

ControlListener::ControlListener(const SocketAddress& address) : socket_(create_tcp_socket()) {
  const sockaddr_in native = to_native_address(address);
  const std::string operation = "cannot listen on TCP address " + to_string(address);
  check_system_call(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&native), sizeof native), operation);
  check_system_call(::listen(socket_.get(), SOMAXCONN), operation);
}

std::optional<ControlChannel> ControlListener::accept_channel() const {
  FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  return socket.get() >= 0 ? std::optional(ControlChannel(std::move(socket))) : std::nullopt;
}

}  // namespace wabp
