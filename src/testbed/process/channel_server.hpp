#pragma once

#include <functional>
#include <map>

#include "testbed/process/control_channel.hpp"

namespace wabp {

/// Serves many control channels on epoll, so that the cost of an event does not grow with their number.
class ChannelServer {
 public:
  /// Never reused.
  using ChannelId = std::uint64_t;
  /// Must call ControlChannel::receive_messages(). If the channel is closed afterwards, it is removed.
  using ChannelHandler = std::function<void(ChannelId, ControlChannel&)>;

  ChannelServer();

  /// Adds each connection to `address` as a channel. Throws std::system_error.
  void listen_on(const SocketAddress& address);
  ChannelId add_channel(ControlChannel channel);
  void remove_channel(ChannelId id);
  /// Returns nullptr if the channel has been removed.
  ControlChannel* find_channel(ChannelId id);

  /// The result is readable while process_events() has work.
  pollfd make_poll_entry() const { return {.fd = epoll_.get(), .events = POLLIN}; }
  /// Does not block.
  void process_events(const ChannelHandler& handle_channel);

 private:
  void register_descriptor(int descriptor, ChannelId id) const;

  FileDescriptor epoll_;
  std::optional<ControlListener> listener_;
  std::map<ChannelId, ControlChannel> channels_;
  ChannelId last_id_ = 0;
};

}  // namespace wabp
