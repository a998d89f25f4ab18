#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <filesystem>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// A named pipe whose reader has stalled, so that a write to it blocks.
struct FullPipe {
  explicit FullPipe(const std::filesystem::path& path) {
    check_system_call(::mkfifo(path.c_str(), 0600), "mkfifo");
    descriptor = FileDescriptor(check_system_call(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "open"));
    for (const std::string page(PIPE_BUF, '.'); ::write(descriptor.get(), page.data(), page.size()) > 0;) {
    }
  }

  FileDescriptor descriptor;
};

}  // namespace wabp
