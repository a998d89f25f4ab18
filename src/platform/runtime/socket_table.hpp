#pragma once

#include "platform/runtime/socket_address.hpp"

namespace wabp {

/// Returns whether the kernel's table shows that no UDP socket receives at `address`. It binds nothing, so it disturbs
/// neither a daemon that is starting nor another caller. Returns false if the table cannot be read.
bool is_udp_address_unbound(const SocketAddress& address);

}  // namespace wabp
