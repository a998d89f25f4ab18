#include "runtime/peer_resolver.hpp"

#include <gtest/gtest.h>
#include <future>
#include <thread>

#include "core/errors.hpp"

namespace wabp {
namespace {

TEST(PeerResolverTest, NamesThatFailOrHangDelayNoOtherPeerAndResolveLater) {
  std::promise<void> recovery;
  const auto resolve_name = [recovered = recovery.get_future().share()](const std::string& text) {
    if (text == "hanging:2") {
      recovered.wait();
    } else if (text == "failing:1" && recovered.wait_for(0s) != std::future_status::ready) {
      throw UnavailableResourceError("no answer");
    }
    return resolve_address("127.0.0.1" + text.substr(text.find(':')));
  };
  const PeerResolver resolver({{NodeId{1}, "", "failing:1"},
                               {NodeId{2}, "", "hanging:2"},
                               {NodeId{3}, "", "working:3"},
                               {NodeId{4}, "", "127.0.0.1:4"}},
                              resolve_name);
  const auto wait_for_port = [&](std::uint16_t peer) {
    for (int attempt = 0; attempt < 3000 && resolver.find_address(NodeId{peer}) == nullptr; ++attempt) {
      std::this_thread::sleep_for(10ms);
    }
    const SocketAddress* address = resolver.find_address(NodeId{peer});
    return address != nullptr ? address->port : 0;
  };
  EXPECT_EQ(wait_for_port(3), 3);
  EXPECT_EQ(wait_for_port(4), 4);
  EXPECT_EQ(resolver.find_address(NodeId{1}), nullptr);
  EXPECT_EQ(resolver.find_address(NodeId{2}), nullptr);
  recovery.set_value();
  EXPECT_EQ(wait_for_port(1), 1);
  EXPECT_EQ(wait_for_port(2), 2);
}

}  // namespace
}  // namespace wabp
