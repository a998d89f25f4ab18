#include <gmock/gmock.h>

#include "planning/planner/scenario_plan.hpp"
#include "testbed/feed/grid_replica.hpp"
#include "testbed/feed/grid_sequencer.hpp"
#include "testbed/feed/lossy_proxy.hpp"
#include "testbed/power/switchgear.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// A sequencer and the replicas of three areas, each behind a lossy path, on a stepped clock. Each area has a storm,
/// whose faults are tripped 12 ms after their inception.
class GridReplicaTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kGridSeed = 5;
  static constexpr Duration kLookahead = 45ms;

  struct ReplicaHost {
    explicit ReplicaHost(LossyProxy path) : proxy(std::move(path)) {}

    LossyProxy proxy;
    std::optional<GridReplica> replica;
    /// The replica runs once in each such interval.
    std::chrono::milliseconds poll_interval = 1ms;
  };

  void start_run(bool is_distributed = true) {
    UdpSocket socket(SocketAddress{}, kFeedSocketOptions);
    sequencer_address = socket.get_local_address();
    sequencer.emplace(plan, std::move(socket), FeedSettings{kLookahead, is_distributed}, now);
    for (const AreaConfig& area : plan.areas) {
      events.push_back({.area = area.id, .action = StormAction{60, 3s}});
      hosts.emplace_back(LossyProxy(sequencer_address, to_underlying(area.id)));
    }
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      start_replica(index);
    }
    run_for(100ms);
    time_zero = now + 100ms;
    sequencer->append_input(ScenarioStart{time_zero});
  }

  void start_replica(std::size_t index, const Plan* replica_plan = nullptr) {
    hosts[index].replica.emplace(replica_plan != nullptr ? *replica_plan : plan, events, kGridSeed,
                                 UdpSocket(SocketAddress{}, kFeedSocketOptions),
                                 ReplicaSettings{static_cast<AreaId>(index), hosts[index].proxy.get_address(),
                                                 kLookahead, [this] { return now; }});
  }

  const GridSimulator& get_simulator(std::size_t index) const { return hosts[index].replica->get_simulator(); }

  void trip_faults() {
    const std::vector<InjectedFault>& faults = get_simulator(0).get_record().faults;
    for (; tripped_count < faults.size() && faults[tripped_count].periods[0].from + 12ms <= now; ++tripped_count) {
      for (const TerminalId breaker : faults[tripped_count].necessary_breakers) {
        sequencer->append_input(BreakerTrip{breaker, now});
      }
    }
  }

  void run_for(Duration duration) {
    for (const Timestamp end = now + duration; now < end; now += 1ms) {
      trip_faults();
      sequencer->process_events(now);
      for (ReplicaHost& host : hosts) {
        host.proxy.forward_datagrams(now);
        if (host.replica && now.time_since_epoch() % host.poll_interval == 0ms) {
          host.replica->process_events(now);
        }
      }
    }
  }

  RunRecord make_record() const {
    RunRecord record{.grid = get_simulator(0).get_record()};
    sequencer->get_monitor().add_to_record(record, 0);
    return record;
  }

  void expect_agreement() const {
    EXPECT_THAT(make_record().invalid_reasons, IsEmpty());
    ASSERT_EQ(get_simulator(0).get_record().faults.size(), 180);
    for (std::size_t index = 1; index < hosts.size(); ++index) {
      EXPECT_EQ(get_simulator(index).get_digest(), get_simulator(0).get_digest());
      EXPECT_GT(get_simulator(index).get_horizon(), now);
    }
  }

  Plan plan = make_scenario_plan({.substation_count = 90, .area_count = 3}, kGridSeed, std::nullopt);
  std::vector<GridEvent> events;
  Timestamp now{1'800'000'000s};
  Timestamp time_zero;
  SocketAddress sequencer_address;
  std::optional<GridSequencer> sequencer;
  std::deque<ReplicaHost> hosts;
  std::size_t tripped_count = 0;
};

TEST_F(GridReplicaTest, ReplicasAgreeDespiteLossAndDifferentPollIntervals) {
  start_run();
  hosts[2].poll_interval = 7ms;
  run_for(4s);
  expect_agreement();
  const RunRecord record = make_record();
  EXPECT_THAT(record.events, IsEmpty());
  for (const InjectedFault& fault : record.grid.faults) {
    EXPECT_LE(fault.periods[0].until.value() - fault.periods[0].from, 12ms + Switchgear::kMaxOpeningTime);
  }
  ASSERT_EQ(record.testbed.replica_lags.size(), 3);
  EXPECT_LT(record.testbed.replica_lags[0].lag.p50, 5ms);
  EXPECT_GT(record.testbed.replica_lags[2].lag.p50, record.testbed.replica_lags[0].lag.p50 + 2ms);
}

TEST_F(GridReplicaTest, InputsOfOneRoundTripMayExceedADatagram) {
  start_run();
  hosts[1].proxy.added_delay = 20ms;
  constexpr int kInputsPerTick = 3;
  for (int index = 1; index <= 2000 * kInputsPerTick; ++index) {
    sequencer->append_input(BreakerLockout{TerminalId{}});
    run_for(index % kInputsPerTick == 0 ? 1ms : 0ms);
  }
  EXPECT_LT(make_record().testbed.replica_lags[1].lag.p50, 40ms);
  run_for(2s);
  expect_agreement();
}

TEST_F(GridReplicaTest, PartitionedReplicaCatchesUpAndOnlyItsAreaHasAnOutage) {
  start_run();
  run_for(1s);
  const Timestamp cut_at = now;
  hosts[1].proxy.is_cut = true;
  run_for(1500ms);
  EXPECT_GT(get_simulator(2).get_horizon(), now);
  hosts[1].proxy.is_cut = false;
  run_for(1500ms);
  expect_agreement();
  const RunRecord record = make_record();
  ASSERT_EQ(record.events.size(), 1);
  EXPECT_EQ(record.events[0].action, InjectedAction::feed_stall);
  EXPECT_EQ(record.events[0].targets, plan.areas[1].substations);
  EXPECT_NEAR(to_milliseconds(record.events[0].at - cut_at), -30, 30);
  EXPECT_NEAR(to_milliseconds(record.events[0].until.value() - cut_at), 1650, 150);
  EXPECT_GT(record.testbed.simulator_lag->max, 1400ms);
}

TEST_F(GridReplicaTest, RestartedReplicaReplaysTheLog) {
  start_run();
  run_for(2s);
  hosts[1].replica.reset();
  run_for(300ms);
  start_replica(1);
  run_for(1700ms);
  expect_agreement();
  EXPECT_EQ(make_record().events.size(), 1);
}

TEST_F(GridReplicaTest, OutageOfAKilledReplicaLastsToTheEnd) {
  start_run();
  run_for(1s);
  hosts[1].replica.reset();
  run_for(1s);
  const RunRecord record = make_record();
  EXPECT_THAT(record.invalid_reasons, IsEmpty());
  ASSERT_EQ(record.events.size(), 1);
  EXPECT_EQ(record.events[0].until, std::nullopt);
}

TEST_F(GridReplicaTest, DifferenceInTheLastBitMakesTheRunInvalid) {
  start_run();
  Plan other_plan = plan;
  double& setpoint_pu = other_plan.grid.sources.front().voltage_setpoint_pu;
  setpoint_pu = std::nextafter(setpoint_pu, 2.0);
  run_for(500ms);
  start_replica(1, &other_plan);
  run_for(500ms);
  const std::size_t fault_count = get_simulator(0).get_record().faults.size();
  run_for(500ms);
  EXPECT_EQ(get_simulator(0).get_record().faults.size(), fault_count);
  EXPECT_THAT(make_record().invalid_reasons, ElementsAre(HasSubstr("diverged: before time 0, the replica of area 1")));
  hosts.clear();  // The replica refers to `other_plan`.
}

TEST_F(GridReplicaTest, ReplicaThatFallsBehindWithTheLogInHandMakesTheRunInvalid) {
  start_run();
  hosts[1].poll_interval = 30ms;  // Each call simulates at most 20 ms.
  run_for(2s);
  EXPECT_THAT(make_record().invalid_reasons, IsEmpty());
  EXPECT_EQ(make_record().events.at(0).action, InjectedAction::feed_stall);
  run_for(5s);
  EXPECT_THAT(make_record().invalid_reasons, ElementsAre(HasSubstr("area 1 fell over 2000 ms behind")));
}

TEST_F(GridReplicaTest, OutageOnOneMachineMakesTheRunInvalid) {
  start_run(false);
  run_for(500ms);
  hosts[1].replica.reset();
  run_for(500ms);
  EXPECT_THAT(make_record().invalid_reasons, ElementsAre(HasSubstr("area 1 fell over 200 ms behind")));
}

TEST_F(GridReplicaTest, HorizonRunsFurtherAheadOnlyWhileTheGridIsQuiet) {
  start_run();
  run_for(1s);
  EXPECT_LE(sequencer->get_sealed_horizon(), now + kLookahead);
  run_for(4s);
  EXPECT_GE(sequencer->get_sealed_horizon(), now + kIdleLookahead - 3ms);
}

}  // namespace
}  // namespace wabp
