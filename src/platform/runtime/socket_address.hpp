#pragma once

#include <netinet/in.h>
#include <compare>
#include <cstdint>
#include <string>

namespace wabp {

/// An IPv4 address and a port, both in host byte order.
struct SocketAddress {
  std::uint32_t host = INADDR_LOOPBACK;
  std::uint16_t port = 0;

  auto operator<=>(const SocketAddress&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

/// Resolves "host:port". Throws InputError.
SocketAddress resolve_address(const std::string& text);

/// Returns whether `text` is "host:port" with a host that is no IPv4 address.
bool has_host_name(const std::string& text);
inline bool is_loopback(const SocketAddress& address) { return address.host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

std::string to_string(const SocketAddress& address);
sockaddr_in to_native_address(const SocketAddress& address);
SocketAddress from_native_address(const sockaddr_in& address);

}  // namespace wabp
