#include "platform/runtime/peer_resolver.hpp"

#include <gtest/gtest.h>
#include <future>
#include <thread>

#include "common/core/errors.hpp"
#include "platform/runtime/address_book.hpp"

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
                              {resolve_name});
  const auto wait_for_port = [&](std::uint16_t peer) {
    for (int attempt = 0; attempt < 3000 && !resolver.find_address(NodeId{peer}); ++attempt) {
      std::this_thread::sleep_for(10ms);
    }
    return resolver.find_address(NodeId{peer}).value_or(SocketAddress{}).port;
  };
  EXPECT_EQ(wait_for_port(3), 3);
  EXPECT_EQ(wait_for_port(4), 4);
  EXPECT_EQ(resolver.find_address(NodeId{1}), std::nullopt);
  EXPECT_EQ(resolver.find_address(NodeId{2}), std::nullopt);
  recovery.set_value();
  EXPECT_EQ(wait_for_port(1), 1);
  EXPECT_EQ(wait_for_port(2), 2);
}

TEST(PeerResolverTest, FollowsAMovedNameAndKeepsItsAddressWhileLookupsFail) {
  const auto lookup_count = std::make_shared<std::atomic<int>>();
  const auto resolve_name = [lookup_count](const std::string& /*text*/) {
    const int count = ++*lookup_count;
    if (count > 2) {
      throw UnavailableResourceError("no answer");
    }
    return SocketAddress{.port = static_cast<std::uint16_t>(count)};
  };
  const PeerResolver resolver({{NodeId{1}, "", "moving:1"}}, {resolve_name, 1ms});
  for (int attempt = 0; attempt < 3000 && *lookup_count < 4; ++attempt) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_GE(*lookup_count, 4);
  EXPECT_EQ(resolver.find_address(NodeId{1}), SocketAddress{.port = 2});
}

TEST(AddressBookTest, OwnNameOnLoopbackIsRefusedIfAPeerIsOnAnotherHost) {
  const auto resolve_name = [](const std::string& text) {
    return resolve_address(text == "own:1" ? "127.0.1.1:1" : text);
  };
  RuntimeConfig config{.listen_address = "own:1", .peers = {{NodeId{1}, "local", "127.0.0.1:2"}}};
  EXPECT_EQ(to_string(AddressBook(config, {resolve_name}).get_local_address(0)), "127.0.1.1:1");
  config.peers.push_back({NodeId{2}, "remote", "203.0.113.1:2"});
  EXPECT_THROW(AddressBook(config, {resolve_name}), UnavailableResourceError);
}

}  // namespace
}  // namespace wabp
