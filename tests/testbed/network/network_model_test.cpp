#include "testbed/network/network_model.hpp"

#include <gtest/gtest.h>

#include "planning/planner/scenario_plan.hpp"

namespace wabp {
namespace {

constexpr Timestamp kStart{1000s};
constexpr NodeId kSubstation{3};
constexpr NodeId kOtherSubstation{4};
constexpr int kSampleCount = 200'000;

class NetworkModelTest : public testing::Test {
 protected:
  NetworkModel make_model(const NetworkSettings& settings = {}) const { return {plan, settings, 1}; }

  Transmission transmit_sample(NetworkModel& model, int index) const {
    return model.transmit_datagram(kSubstation, master, 100, kStart + index * 1ms);
  }

  Plan plan = make_scenario_plan({.substation_count = 20}, 1, DelayRange{2, 9});
  NodeId master = plan.areas[0].masters[0];
  NodePath route = PathModel(plan).find_path(kSubstation, master).value();
};

TEST_F(NetworkModelTest, SecondNetworkTakesOtherLinksAndOutlastsTheCutsOfTheFirst) {
  const NodePath second = PathModel(plan).find_second_path(kSubstation, master).value();
  // The last link is the master's LAN.
  EXPECT_EQ(std::ranges::find_first_of(route.links, second.links), route.links.end() - 1);
  ASSERT_GT(second.delay, route.delay);
  for (const NetworkChange& change :
       {NetworkChange{.kind = NetworkChangeKind::cut_link, .from = kStart, .links = route.links},
        NetworkChange{.kind = NetworkChangeKind::cut_network, .from = kStart, .targets = {kSubstation}}}) {
    NetworkModel model = make_model({.network_count = 2});
    EXPECT_EQ(model.get_conditions(kSubstation, master, kStart - 1ms).delay, route.delay);
    model.add_change(change);
    const Transmission lost = model.transmit_datagram(kSubstation, master, 100, kStart, 0);
    EXPECT_FALSE(lost.get_first_delivery());
    EXPECT_EQ(lost.conditions, InjectedConditions{.delay = second.delay});
    EXPECT_EQ(model.transmit_datagram(kSubstation, master, 100, kStart, 1).get_first_delivery(), kStart + second.delay);
  }
}

TEST_F(NetworkModelTest, JitterIsUniformAboveThePathDelay) {
  NetworkModel model = make_model({.jitter = 200us});
  Duration jitter_sum{};
  for (int index = 0; index < kSampleCount; ++index) {
    const Duration jitter = transmit_sample(model, index).delivery_times.at(0) - (kStart + index * 1ms + route.delay);
    ASSERT_TRUE(jitter >= 0us && jitter <= 200us);
    jitter_sum += jitter;
  }
  EXPECT_NEAR(to_milliseconds(jitter_sum) / kSampleCount, 0.1, 0.001);
}

TEST_F(NetworkModelTest, LossHasTheConfiguredRateAndBurstLength) {
  for (const auto& [loss_percent, burst_length, expected_burst_length] :
       {std::tuple{2.0, 1.0, 1.0}, {10.0, 3.0, 3.0}, {80.0, 1.0, 4.0}}) {
    NetworkModel model = make_model({.loss_percent = loss_percent, .loss_burst_length = burst_length});
    double loss_count = 0;
    double burst_count = 0;
    bool was_lost = false;
    for (int index = 0; index < kSampleCount; ++index) {
      const bool is_lost = transmit_sample(model, index).delivery_times.empty();
      loss_count += is_lost ? 1 : 0;
      burst_count += is_lost && !was_lost ? 1 : 0;
      was_lost = is_lost;
    }
    EXPECT_NEAR(100 * loss_count / kSampleCount, loss_percent, loss_percent * 0.05);
    EXPECT_NEAR(loss_count / burst_count, expected_burst_length, expected_burst_length * 0.05);
  }
}

TEST_F(NetworkModelTest, DuplicatesAtTheConfiguredRate) {
  NetworkModel model = make_model({.duplicate_percent = 10});
  std::size_t delivery_count = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    delivery_count += transmit_sample(model, index).delivery_times.size();
  }
  EXPECT_NEAR(static_cast<double>(delivery_count) / kSampleCount, 1.1, 0.005);
}

TEST_F(NetworkModelTest, BandwidthQueuesAndThenDrops) {
  NetworkModel model = make_model({.bandwidth_mbit_s = 8});
  constexpr std::size_t kOneMillisecondSize = 954;
  for (Duration wait{}; wait <= NetworkModel::kMaxQueueDelay; wait += 1ms) {
    EXPECT_EQ(model.transmit_datagram(kSubstation, master, kOneMillisecondSize, kStart).get_first_delivery(),
              kStart + wait + route.delay);
  }
  EXPECT_TRUE(model.transmit_datagram(kSubstation, master, kOneMillisecondSize, kStart).delivery_times.empty());
}

TEST_F(NetworkModelTest, OneWayCutAffectsOneDirectionForItsDuration) {
  NetworkModel model = make_model();
  model.add_change(
      {.from = kStart + 5ms, .duration = 5ms, .targets = {kSubstation}, .peers = {master}, .is_one_way = true});
  for (int index = 0; index < 15; ++index) {
    EXPECT_EQ(transmit_sample(model, index).delivery_times.empty(), index >= 5 && index < 10) << index;
    EXPECT_FALSE(model.get_conditions(master, kSubstation, kStart + index * 1ms).is_cut);
    EXPECT_FALSE(model.get_conditions(kSubstation, kOtherSubstation, kStart + index * 1ms).is_cut);
  }
}

TEST_F(NetworkModelTest, OverlappingImpairmentsAccumulateInBothDirections) {
  NetworkModel model = make_model();
  const NetworkChange change{
      .kind = NetworkChangeKind::impair, .from = kStart, .targets = {master}, .extra_delay = 3ms, .loss_percent = 50};
  model.add_change(change);
  model.add_change(change);
  const InjectedConditions expected{.delay = route.delay + 6ms, .loss_percent = 75};
  EXPECT_EQ(model.get_conditions(kSubstation, master, kStart), expected);
  EXPECT_EQ(model.get_conditions(master, kSubstation, kStart), expected);
}

TEST_F(NetworkModelTest, CutLinkDropsThenDetoursThenRecovers) {
  NetworkModel model = make_model({.reroute = 50ms});
  const std::vector<LinkIndex> links{route.links.front()};
  model.add_change({.kind = NetworkChangeKind::cut_link, .from = kStart, .duration = 200ms, .links = links});
  const Duration detour_delay = PathModel(plan).find_path(kSubstation, master, links).value().delay;
  ASSERT_GT(detour_delay, route.delay);
  EXPECT_TRUE(model.get_conditions(kSubstation, master, kStart + 49ms).is_cut);
  EXPECT_EQ(model.get_conditions(kSubstation, master, kStart + 50ms), InjectedConditions{.delay = detour_delay});
  EXPECT_EQ(model.get_conditions(kSubstation, master, kStart + 200ms), InjectedConditions{.delay = route.delay});
}

}  // namespace
}  // namespace wabp
