#include "platform/runtime/detached_process.hpp"

#include <poll.h>
#include <sys/wait.h>
#include <array>
#include <cstdlib>
#include <tuple>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {
namespace {

FileDescriptor parent_pipe;

[[noreturn]] void wait_for_release(pid_t child, const FileDescriptor& pipe) {
  if (char byte = 0; ::read(pipe.get(), &byte, 1) == 1) {
    std::_Exit(EXIT_SUCCESS);
  }
  int wait_status = 0;
  ::waitpid(child, &wait_status, 0);
  std::_Exit(WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : EXIT_FAILURE);
}

}  // namespace

void detach_process() {
  std::array<int, 2> ends{};
  check_system_call(::pipe(ends.data()), "pipe");
  const FileDescriptor read_end(ends[0]);
  parent_pipe = FileDescriptor(ends[1]);
  if (const pid_t child = check_system_call(::fork(), "fork"); child != 0) {
    parent_pipe = FileDescriptor();
    wait_for_release(child, read_end);
  }
  ::setsid();
}

bool has_parent_ended() {
  pollfd entry{.fd = parent_pipe.get()};
  return ::poll(&entry, 1, 0) > 0;
}

void release_parent() {
  if (parent_pipe.get() >= 0) {
    std::ignore = ::write(parent_pipe.get(), "", 1);
    parent_pipe = FileDescriptor();
  }
}

}  // namespace wabp
