#include "platform/runtime/descriptor_set.hpp"

#include "platform/runtime/clock.hpp"

namespace wabp {

DescriptorSet::DescriptorSet(std::span<pollfd> entries)
    : entries_(entries),
      events_(entries.size()),
      epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  // epoll_pwait2 needs Linux 5.11.
  if (const timespec timeout{}; ::epoll_pwait2(epoll_.get(), events_.data(), 1, &timeout, nullptr) < 0) {
    epoll_ = FileDescriptor();
    return;
  }
  for (pollfd& entry : entries) {
    if (epoll_event event{.events = EPOLLIN, .data = {.ptr = &entry}}; entry.fd >= 0) {
      check_system_call(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, entry.fd, &event), "epoll_ctl");
    }
  }
}

bool DescriptorSet::wait_for_input(Duration timeout) {
  if (epoll_.get() < 0) {
    return wait_for_events(entries_, timeout);
  }
  for (pollfd& entry : entries_) {
    entry.revents = 0;
  }
  const timespec native_timeout = to_timespec(timeout);
  const int count =
      ::epoll_pwait2(epoll_.get(), events_.data(), static_cast<int>(events_.size()), &native_timeout, nullptr);
  for (int index = 0; index < count; ++index) {
    static_cast<pollfd*>(events_[index].data.ptr)->revents = POLLIN;
  }
  return count >= 0;
}

}  // namespace wabp
