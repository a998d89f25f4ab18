#pragma once

#include <dlfcn.h>
#include <sys/socket.h>
#include <atomic>
#include <cstring>

#include "platform/runtime/clock.hpp"

/// Marks the definition of a function that replaces the C library's.
#define WABP_INTERPOSED extern "C" [[gnu::visibility("default")]]

/// The next definition of `function`: that of a later preloaded library, or the C library's. The cache is atomic,
/// because with -fno-threadsafe-statics another thread could see a static's guard before its value.
#define WABP_ORIGINAL(function)                                              \
  ([] {                                                                      \
    static constinit std::atomic<void*> original_address = nullptr;          \
    if (original_address == nullptr) {                                       \
      original_address = ::dlsym(RTLD_NEXT, #function);                      \
    }                                                                        \
    return reinterpret_cast<decltype(&::function)>(original_address.load()); \
  }())

namespace wabp {

/// Replaces the kernel's receive timestamp in `header` with the result of `convert_time`.
template <class Conversion>
void convert_receive_time(msghdr& header, const Conversion& convert_time) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof time);
      time = to_timespec(convert_time(from_timespec(time)));
      std::memcpy(CMSG_DATA(control), &time, sizeof time);
    }
  }
}

}  // namespace wabp
