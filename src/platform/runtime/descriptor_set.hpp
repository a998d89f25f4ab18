#pragma once

#include <poll.h>
#include <sys/epoll.h>
#include <span>
#include <vector>

#include "common/core/time.hpp"
#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// Like wait_for_events(), but registers the descriptors with the kernel only once. Does not allocate after
/// construction.
class DescriptorSet {
 public:
  /// `entries` must outlive the set, and wait for POLLIN.
  explicit DescriptorSet(std::span<pollfd> entries);

  /// Sets the `revents` of the entries. Returns false if a signal or an error ended the wait.
  bool wait_for_input(Duration timeout);

 private:
  std::span<pollfd> entries_;
  std::vector<epoll_event> events_;
  FileDescriptor epoll_;
};

}  // namespace wabp
