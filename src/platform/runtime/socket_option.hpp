#pragma once

#include <sys/socket.h>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// Throws std::system_error if the kernel rejects the option.
inline void set_socket_option(const FileDescriptor& socket, int level, int option, int value) {
  check_system_call(::setsockopt(socket.get(), level, option, &value, sizeof value), "setsockopt");
}

}  // namespace wabp
