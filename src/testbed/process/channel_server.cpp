#include "testbed/process/channel_server.hpp"

#include <sys/epoll.h>

namespace wabp {
namespace {

constexpr ChannelServer::ChannelId kListenerId = 0;

}  // namespace

ChannelServer::ChannelServer() : epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void ChannelServer::listen_on(const SocketAddress& address) {
  register_descriptor(listener_.emplace(address).get_descriptor(), kListenerId);
}

ChannelServer::ChannelId ChannelServer::add_channel(ControlChannel channel) {
  register_descriptor(channel.make_poll_entry().fd, ++last_id_);
  channels_.emplace(last_id_, std::move(channel));
  return last_id_;
}

void ChannelServer::remove_channel(ChannelId id) { channels_.erase(id); }

ControlChannel* ChannelServer::find_channel(ChannelId id) {
  const auto entry = channels_.find(id);
  return entry == channels_.end() ? nullptr : &entry->second;
}

/// A channel reads and writes until the kernel refuses, so edges suffice and no registration ever changes.
void ChannelServer::register_descriptor(int descriptor, ChannelId id) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = id}};
  check_system_call(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void ChannelServer::process_events(const ChannelHandler& handle_channel) {
  std::array<epoll_event, 64> events;
  const int event_count = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    const ChannelId id = event.data.u64;
    if (id == kListenerId) {
      while (std::optional<ControlChannel> channel = listener_->accept_channel()) {
        add_channel(std::move(*channel));
      }
    } else if (ControlChannel* channel = find_channel(id)) {
      handle_channel(id, *channel);
      if (channel->is_closed()) {
        remove_channel(id);
      }
    }
  }
}

}  // namespace wabp
