#include <gtest/gtest.h>

#include "planning/planner/scenario_plan.hpp"
#include "testbed/network/datagram_forwarder.hpp"

namespace wabp {
namespace {

/// Every path takes 5 ms, and every datagram 1 ms on a link of 8 Mbit/s.
class SharedQueuesTest : public testing::Test {
 protected:
  static constexpr Timestamp kSendTime{1000s};
  static constexpr std::size_t kPayloadSize = 1000 - 46;

  void create_network(const NetworkSettings& settings) {
    forwarder.emplace(network.emplace(plan, settings, 1), &queues.emplace(plan, settings, 5ms), recorder,
                      [this](const SentDatagram& datagram, const Transmission& transmission) {
                        if (const std::optional<Timestamp> arrival = transmission.get_first_delivery()) {
                          delays[datagram.traffic_class].push_back(*arrival - kSendTime);
                        }
                      });
  }

  void send_datagrams(NodeId source, NodeId destination, TrafficClass traffic_class, int count, Duration at = {}) {
    forwarder->advance_to(kSendTime + at);
    const std::vector<std::uint8_t> payload(kPayloadSize);
    for (int index = 0; index < count; ++index) {
      forwarder->forward_datagram({source, destination, 0, traffic_class, payload, kSendTime + at});
    }
  }

  std::vector<Duration> collect_delays(TrafficClass traffic_class) {
    forwarder->advance_to(kNever);
    EXPECT_FALSE(forwarder->has_queued_datagrams());
    return delays[traffic_class];
  }

  NodeId find_ordinary_substation() const {
    return *std::ranges::find_if(area.substations,
                                 [&](NodeId node) { return std::ranges::count(area.witnesses, node) == 0; });
  }

  Plan plan = make_scenario_plan({.substation_count = 20}, 1, DelayRange{5, 5});
  const AreaConfig& area = plan.areas[0];
  Topology topology{.areas = plan.areas};
  TrafficRecorder recorder{topology};
  std::optional<NetworkModel> network;
  std::optional<SharedQueues> queues;
  std::optional<DatagramForwarder> forwarder;
  std::map<TrafficClass, std::vector<Duration>> delays;
};

using Delays = std::vector<Duration>;

TEST_F(SharedQueuesTest, LaterDatagramOfAHigherClassOvertakesAllThatWait) {
  create_network({.bandwidth_mbit_s = 1e9, .substation_access_mbit_s = 8});
  const NodeId substation = find_ordinary_substation();
  send_datagrams(substation, area.masters[0], TrafficClass::bulk, 2);
  send_datagrams(substation, area.masters[1], TrafficClass::routine, 1, 100us);
  send_datagrams(substation, area.masters[0], TrafficClass::urgent, 1, 200us);
  send_datagrams(substation, area.masters[1], TrafficClass::critical, 1, 300us);
  EXPECT_EQ(collect_delays(TrafficClass::critical), Delays{7ms});
  EXPECT_EQ(collect_delays(TrafficClass::urgent), Delays{8ms});
  EXPECT_EQ(collect_delays(TrafficClass::routine), Delays{9ms});
  EXPECT_EQ(collect_delays(TrafficClass::bulk), (Delays{6ms, 10ms}));
}

TEST_F(SharedQueuesTest, WitnessHasTwiceTheRate) {
  create_network({.bandwidth_mbit_s = 1e9, .substation_access_mbit_s = 8});
  send_datagrams(area.witnesses[0], area.masters[0], TrafficClass::bulk, 2);
  EXPECT_EQ(collect_delays(TrafficClass::bulk), (Delays{5500us, 6ms}));
}

TEST_F(SharedQueuesTest, SendersShareTheReceiversQueueAndDirectionsDoNot) {
  create_network({.bandwidth_mbit_s = 1e9, .master_access_mbit_s = 8});
  for (const NodeId substation : std::span(area.substations).first(3)) {
    send_datagrams(substation, area.masters[0], TrafficClass::routine, 1);
  }
  send_datagrams(area.masters[0], area.substations[0], TrafficClass::bulk, 1, 5ms);
  EXPECT_EQ(collect_delays(TrafficClass::routine), (Delays{6ms, 7ms, 8ms}));
  EXPECT_EQ(collect_delays(TrafficClass::bulk), Delays{11ms});
}

TEST_F(SharedQueuesTest, DropsWhatWouldWaitOver20MsAndTheLowestClassFirst) {
  create_network({.bandwidth_mbit_s = 1e9, .master_access_mbit_s = 8});
  send_datagrams(area.masters[0], area.substations[0], TrafficClass::bulk, 30);
  send_datagrams(area.masters[0], area.substations[1], TrafficClass::critical, 15, 100us);
  EXPECT_EQ(collect_delays(TrafficClass::critical).size(), 15);
  EXPECT_EQ(collect_delays(TrafficClass::bulk), (Delays{6ms, 22ms, 23ms, 24ms, 25ms, 26ms}));
}

TEST_F(SharedQueuesTest, LinkThatIsTooSmallForAStormIsSharedByDefault) {
  EXPECT_TRUE(SharedQueues(plan, {}, 0ms).is_empty());
  const LinkIndex link = PathModel(plan).find_path(area.masters[0], area.substations[0]).value().links.front();
  for (CommunicationLink& other : plan.communication.links) {
    other.bandwidth_mbit_s = 1e9;
  }
  plan.communication.links[link].bandwidth_mbit_s = 8;
  create_network({});
  send_datagrams(area.masters[0], area.substations[0], TrafficClass::bulk, 2);
  send_datagrams(area.masters[0], area.substations[1], TrafficClass::critical, 1, 100us);
  EXPECT_EQ(collect_delays(TrafficClass::critical), Delays{6ms});
  EXPECT_EQ(collect_delays(TrafficClass::bulk), (Delays{5ms, 7ms}));
}

}  // namespace
}  // namespace wabp
