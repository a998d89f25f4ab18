#include "testbed/launcher/udp_probe.hpp"

#include <gtest/gtest.h>
#include <future>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// A master's host probes two hosts, each with half of the substations. The deadline is so long that a stall of the
/// test's host makes no probe late.
class UdpProbeTest : public testing::Test {
 protected:
  struct ProbeHost {
    RunSetup setup;
    std::pair<ControlChannel, ControlChannel> channels = ControlChannel::create_pair();
    std::future<void> result;
  };

  void start_host(std::size_t host_index) {
    ProbeHost& host = hosts.emplace_back();
    host.setup.plan = plan;
    host.setup.plan.areas[0].timing.command_deadline = 1h;
    host.setup.placement = placement;
    host.setup.host_index = host_index;
    host.result = std::async(std::launch::async, [probe = std::make_shared<UdpProbe>(host.setup, host.channels.first)] {
      probe->run_until_stopped();
    });
  }

  /// Returns the results of the first host that was started.
  HostRecord run_probes() {
    hosts[0].channels.second.send_message(ProbeRequest{BeginScenario{}});
    std::this_thread::sleep_for(600ms);
    for (ProbeHost& host : hosts) {
      host.channels.second.send_message(ProbeRequest{StopRun{read_system_time() + 700ms}});
    }
    hosts[0].result.get();
    HostRecord record;
    hosts[0].channels.second.receive_messages<ProbeReport>([&]<class Report>(const Report& report) {
      if constexpr (std::is_same_v<Report, HostRecord>) {
        record = report;
      }
    });
    return record;
  }

  Host make_host(std::uint32_t index, HostRole role) const {
    return {.address = {INADDR_LOOPBACK + 1 + index, port_reservation.get_local_address().port}, .roles = {role}};
  }

  Plan plan = make_plan(Scenario{.grid = {.substation_count = 12}});
  UdpSocket port_reservation{SocketAddress{}};
  Placement placement = place_on_hosts(
      plan, {make_host(0, HostRole::master), make_host(1, HostRole::substation), make_host(2, HostRole::substation)});
  std::deque<ProbeHost> hosts;
};

ProbePairCounts sum_counts(const HostRecord& record) {
  ProbePairCounts total;
  for (const ProbePairCounts& counts : record.probe_pairs) {
    total.pair_count += counts.pair_count;
    total.late_count += counts.late_count;
  }
  return total;
}

double get_measurement(const HostRecord& record, const std::string& name) {
  return std::ranges::find(record.measurements, name, &HostMeasurement::name)->value;
}

TEST(DuePairs, EachIntervalOfAStallCounts) {
  EXPECT_EQ(count_due_pairs(0ms, 0ms), 1);
  EXPECT_EQ(count_due_pairs(3ms, 2ms), 0);
  // Pairs fell due 21, 17, 13, 9, 5 and 1 ms ago.
  EXPECT_EQ(count_due_pairs(21ms, 1h), 6);
  EXPECT_EQ(count_due_pairs(21ms, 8ms), 2);
}

TEST_F(UdpProbeTest, PairIsOnTimeIfBothProbesAre) {
  for (const std::size_t host_index : {0, 1, 2}) {
    start_host(host_index);
  }
  const HostRecord record = run_probes();
  const ProbePairCounts counts = sum_counts(record);
  EXPECT_GE(get_measurement(record, "udp_probe_due_pair_count"), counts.pair_count);
  EXPECT_EQ(get_measurement(record, "udp_probe_late_due_pair_count"), 0);
  EXPECT_GT(counts.pair_count, 0);
  EXPECT_EQ(counts.late_count, 0);
}

TEST_F(UdpProbeTest, PairIsLateIfEitherProbeIs) {
  start_host(0);
  start_host(1);
  const HostRecord record = run_probes();
  const double lost_count = get_measurement(record, "udp_probe_lost_count");
  const ProbePairCounts counts = sum_counts(record);
  EXPECT_GE(get_measurement(record, "udp_probe_late_due_pair_count"), counts.late_count);
  // Some lines have one end on the silent host, some have both, and some neither.
  EXPECT_GT(2 * counts.late_count, lost_count);
  EXPECT_LT(counts.late_count, lost_count);
  EXPECT_LT(counts.late_count, counts.pair_count);
}

}  // namespace
}  // namespace wabp
