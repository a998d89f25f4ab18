#include "platform/runtime/socket_table.hpp"

#include <gtest/gtest.h>

#include "platform/runtime/udp_socket.hpp"

namespace wabp {
namespace {

/// No other test binds this host, so its ports stay free between two statements.
constexpr std::uint32_t kUnsharedHost = 0x7F'4D'01'02;

TEST(SocketTableTest, ShowsAnAddressAsBoundUntilItsSocketCloses) {
  std::optional<UdpSocket> socket(SocketAddress{.host = kUnsharedHost});
  const SocketAddress address = socket->get_local_address();
  EXPECT_FALSE(is_udp_address_unbound(address));
  EXPECT_TRUE(is_udp_address_unbound({.host = kUnsharedHost + 1, .port = address.port}));
  const UdpSocket reservation(SocketAddress{.host = kUnsharedHost + 1, .port = address.port});
  socket.reset();
  EXPECT_TRUE(is_udp_address_unbound(address));
}

TEST(SocketTableTest, ShowsEveryHostAsBoundByAWildcardSocket) {
  const UdpSocket socket(SocketAddress{.host = INADDR_ANY});
  EXPECT_FALSE(is_udp_address_unbound({.host = kUnsharedHost, .port = socket.get_local_address().port}));
}

}  // namespace
}  // namespace wabp
