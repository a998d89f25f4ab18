#include "testbed/launcher/host_connections.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

TEST(HostConnections, ServeAThousandHostsAndRefuseOnlyTheOneWithAWrongClock) {
  constexpr std::size_t kHostCount = 1000;
  constexpr std::size_t kWrongClockIndex = 7;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (limit.rlim_max < 3 * kHostCount || ::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    GTEST_SKIP() << "the limit on file descriptors is too low";
  }
  RunSetup setup;
  // The process identifier makes the loopback address unique on this machine.
  const SocketAddress address{0x7F05'0000U | (::getpid() & 0xFFFFU), kDefaultBasePort};
  for (std::size_t index = 0; index < kHostCount; ++index) {
    setup.placement.hosts.push_back({.name = std::to_string(index), .address = address});
  }
  auto [local_agent, coordinator_end] = ControlChannel::create_pair();
  HostConnections connections(setup, std::move(coordinator_end), [](const HostReport&) {});
  const auto process_until = [&](const std::function<bool()>& is_done) {
    for (const Duration deadline = read_monotonic_time() + 1min; !is_done() && read_monotonic_time() < deadline;) {
      connections.process_events(1ms);
    }
    return is_done();
  };

  std::vector<ControlChannel> agents;
  agents.push_back(std::move(local_agent));
  for (std::size_t index = 0; index < kHostCount; ++index) {
    if (index > 0) {
      agents.push_back(ControlChannel::start_connecting(address));
      agents.back().send_message(HostReport{JoinRequest{
          .host_name = std::to_string(index), .fingerprint = setup.compute_fingerprint(), .link_id = index}});
    }
    agents.back().send_message(HostReport{ClockMeasurement{.offset = index == kWrongClockIndex ? 3ms : 1ms}});
    connections.process_events(0ms);
  }
  std::vector<std::size_t> stop_counts(kHostCount);
  const auto receive_requests = [&] {
    for (std::size_t index = 0; index < kHostCount; ++index) {
      agents[index].receive_messages<HostRequest>(
          [&](const HostRequest& request) { stop_counts[index] += std::holds_alternative<StopRun>(request) ? 1 : 0; });
    }
  };
  ASSERT_TRUE(process_until([&] {
    receive_requests();
    return connections.have_all_joined();
  }));
  connections.begin_sessions();
  const Duration started_at = read_monotonic_time();
  connections.broadcast_request(StopRun{});
  RecordProperty("broadcast_us", static_cast<int>((read_monotonic_time() - started_at) / 1us));
  EXPECT_TRUE(process_until([&] {
    receive_requests();
    return std::ranges::count(stop_counts, 1) == kHostCount - 1;
  }));
  EXPECT_EQ(stop_counts[kWrongClockIndex], 0);

  agents.pop_back();
  EXPECT_TRUE(process_until([&] { return !connections.is_running(kHostCount - 1); }));
  EXPECT_EQ(connections.describe_hosts([&](std::size_t index) { return !connections.is_running(index); }),
            "2 of 1000 hosts (7, 999)");
  EXPECT_THAT(connections.get_failures(), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
