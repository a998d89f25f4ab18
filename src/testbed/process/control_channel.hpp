#pragma once

#include <poll.h>
#include <boost/mp11/algorithm.hpp>
#include <variant>

#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/socket_address.hpp"
#include "testbed/record/record_codec.hpp"

namespace wabp {

/// Carries the alternatives of a std::variant over a stream socket, in order.
class ControlChannel {
 public:
  explicit ControlChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  /// Returns the two ends of a channel within one machine.
  static std::pair<ControlChannel, ControlChannel> create_pair();
  /// Does not block. The channel queues messages until it is connected, and closes if the attempt fails.
  static ControlChannel start_connecting(const SocketAddress& address);

  /// poll() ignores the result once the channel is closed.
  pollfd make_poll_entry() const {
    return {.fd = socket_.get(), .events = static_cast<short>(output_.empty() ? POLLIN : POLLIN | POLLOUT)};
  }
  /// True after the other end has closed the connection or has sent a malformed message.
  bool is_closed() const { return socket_.get() < 0; }
  /// True if start_connecting() reached a machine on which nothing listens at that port.
  bool is_refused() const { return is_refused_; }

  template <class Variant>
  void send_message(const Variant& message) {
    std::vector<std::uint8_t> payload{static_cast<std::uint8_t>(message.index())};
    std::visit([&](const auto& alternative) { encode_record_value(alternative, payload); }, message);
    encode_record_value(payload, output_);
    flush_output();
  }

  /// Blocks until the kernel has taken every message, or the connection has failed.
  void wait_until_sent();
  void wait_for_input(Duration timeout) const;

  /// Calls `handler` with each message that has arrived, and continues any incomplete send.
  template <class Variant, class Handler>
  void receive_messages(const Handler& handler) {
    flush_output();
    for (const std::vector<std::uint8_t>& payload : read_payloads()) {
      const std::optional<Variant> message = decode_message<Variant>(payload);
      if (!message) {
        socket_ = FileDescriptor();
        return;
      }
      std::visit(handler, *message);
    }
  }

 private:
  template <class Variant>
  static std::optional<Variant> decode_message(ByteSpan payload) try {
    if (payload.empty() || payload.front() >= std::variant_size_v<Variant>) {
      return std::nullopt;
    }
    Variant message;
    ByteSpan input = payload.subspan(1);
    boost::mp11::mp_with_index<std::variant_size_v<Variant>>(payload.front(), [&](auto index) {
      decode_record_value(input, message.template emplace<decltype(index)::value>());
    });
    return message;
  } catch (const std::length_error&) {
    return std::nullopt;
  }

  void flush_output();
  std::vector<std::vector<std::uint8_t>> read_payloads();

  FileDescriptor socket_;
  std::vector<std::uint8_t> input_;
  std::vector<std::uint8_t> output_;
  /// The kernel has taken this much of `output_`.
  std::size_t sent_size_ = 0;
  bool is_refused_ = false;
};

/// Accepts control channels over TCP.
class ControlListener {
 public:
  explicit ControlListener(const SocketAddress& address);

  int get_descriptor() const { return socket_.get(); }
  /// Returns nullopt if no connection is pending.
  std::optional<ControlChannel> accept_channel() const;

 private:
  FileDescriptor socket_;
};

}  // namespace wabp
