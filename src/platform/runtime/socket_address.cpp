#include "platform/runtime/socket_address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>
#include <array>
#include <cstring>

#include "common/core/address_text.hpp"
#include "common/core/errors.hpp"

namespace wabp {

SocketAddress resolve_address(const std::string& text) {
  const std::optional<std::uint16_t> port = parse_address_port(text);
  if (!port) {
    throw InputError(fmt::format("address \"{}\" is not host:port with a port from 0 to 65535", text));
  }
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(text.substr(0, text.rfind(':')).c_str(), nullptr, &hints, &results); error != 0) {
    throw UnavailableResourceError(fmt::format("address \"{}\" has no IPv4 host: {}", text, ::gai_strerror(error)));
  }
  sockaddr_in native{};
  std::memcpy(&native, results->ai_addr, sizeof native);
  ::freeaddrinfo(results);
  return {.host = from_native_address(native).host, .port = *port};
}

bool has_host_name(const std::string& text) {
  in_addr host{};
  return parse_address_port(text) && ::inet_pton(AF_INET, text.substr(0, text.rfind(':')).c_str(), &host) != 1;
}

std::string to_string(const SocketAddress& address) {
  const sockaddr_in native = to_native_address(address);
  std::array<char, INET_ADDRSTRLEN> host{};
  return fmt::format("{}:{}", ::inet_ntop(AF_INET, &native.sin_addr, host.data(), host.size()), address.port);
}

sockaddr_in to_native_address(const SocketAddress& address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
}

SocketAddress from_native_address(const sockaddr_in& address) {
  return {.host = ntohl(address.sin_addr.s_addr), .port = ntohs(address.sin_port)};
}

}  // namespace wabp
