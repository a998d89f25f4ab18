#include "platform/runtime/socket_table.hpp"

#include <fmt/format.h>
#include <fstream>
#include <sstream>

namespace wabp {

bool is_udp_address_unbound(const SocketAddress& address) {
  const auto format_entry = [&](std::uint32_t host) { return fmt::format("{:08X}:{:04X}", htonl(host), address.port); };
  // The kernel returns the table in pages, and skips a row if another socket closes between two of them.
  constexpr int kPassCount = 3;
  for (int pass = 0; pass < kPassCount; ++pass) {
    std::ifstream table("/proc/net/udp");
    for (std::string row; std::getline(table, row);) {
      std::string slot;
      std::string local_address;
      std::istringstream(row) >> slot >> local_address;
      if (local_address == format_entry(address.host) || local_address == format_entry(INADDR_ANY)) {
        return false;
      }
    }
    if (!table.eof()) {
      return false;
    }
  }
  return true;
}

}  // namespace wabp
