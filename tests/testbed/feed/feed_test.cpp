#include <gtest/gtest.h>
#include <map>
#include <numbers>
#include <thread>

#include "planning/planner/node_config.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "platform/adapters/simulated/simulated_equipment.hpp"
#include "platform/runtime/clock.hpp"
#include "testbed/feed/grid_replica.hpp"
#include "testbed/feed/grid_sequencer.hpp"
#include "testbed/feed/lossy_proxy.hpp"
#include "testbed/power/virtual_equipment.hpp"

namespace wabp {
namespace {

constexpr std::int64_t kSeed = 11;

/// One substation behind both hops of the feed, and the same substation connected directly, on a stepped clock.
class FeedTest : public testing::Test {
 protected:
  FeedTest() {
    sequencer.append_input(ScenarioStart{now});
    reference_simulator.simulate_to(sequencer.get_sealed_horizon(), [this](const StationUpdate& update) {
      reference.get_source(update.substation).add_update(update);
    });
    reference_simulator.start_scenario(now);
    restart_replica();
    restart_substation();
  }

  void restart_replica() {
    replica.reset();
    replica.emplace(
        plan, events, kSeed, UdpSocket(replica_address, kFeedSocketOptions),
        ReplicaSettings{AreaId{}, sequencer_proxy.get_address(), kDefaultLookahead, [this] { return now; }});
  }

  void restart_substation() {
    equipment.emplace(config, SimulatedEquipmentConfig{to_string(replica_proxy.get_address()), kSeed});
  }

  void advance_reference() {
    reference.advance_to(now);
    expected[to_tick(now)] = *reference.get_source(config.id).read_measurement(now);
  }

  void exchange_datagrams() {
    sequencer.process_events(now);
    sequencer_proxy.forward_datagrams(now);
    do {
      replica->process_events(now);
    } while (replica->get_next_deadline() <= now);
    replica_proxy.forward_datagrams(now);
  }

  /// Returns the number of valid measurements, each of which must match the reference but for its noise.
  int run_feed(Duration duration) {
    int valid_count = 0;
    for (const Timestamp end = now + duration; now < end; now += 1ms) {
      advance_reference();
      exchange_datagrams();
      while (const Measurement* measurement = equipment->read_measurement(now)) {
        if (measurement->terminals[0].is_valid) {
          ++valid_count;
          const Phasor expected_current = expected.at(measurement->tick).terminals[0].current[0];
          EXPECT_LT(std::abs(measurement->terminals[0].current[0] - expected_current), 0.02);
        }
      }
    }
    return valid_count;
  }

  Plan plan = make_scenario_plan({.substation_count = 30}, kSeed, std::nullopt);
  SubstationConfig config = make_substation_config(plan, NodeId{4});
  std::vector<GridEvent> events{{.action = StormAction{30, 3s}}};
  Timestamp now = to_tick(read_system_time());
  GridSimulator reference_simulator{plan, events, kSeed};
  VirtualEquipment reference{plan, reference_simulator, kSeed};
  std::map<Tick, Measurement> expected;

  UdpSocket sequencer_socket{SocketAddress{}, kFeedSocketOptions};
  /// Keeps the port of `replica_address` from other sockets.
  UdpSocket port_reservation{SocketAddress{}};
  SocketAddress replica_address{INADDR_LOOPBACK + 1, port_reservation.get_local_address().port};
  LossyProxy sequencer_proxy{sequencer_socket.get_local_address(), kSeed};
  LossyProxy replica_proxy{replica_address, kSeed};
  GridSequencer sequencer{plan, std::move(sequencer_socket), {.is_distributed = true}, now};
  std::optional<GridReplica> replica;
  std::optional<SimulatedEquipment> equipment;
};

TEST(FeedReceiverTest, IgnoresTheHorizonOfABatchFromBeforeARestart) {
  FeedReceiver receiver(0);
  const auto ignore_update = [](const StationUpdate&) {};
  receiver.on_batch({.first_sequence = 50, .is_restart = true}, {}, ignore_update);
  receiver.on_batch({.first_sequence = 49, .horizon = Tick{1s}}, {}, ignore_update);
  EXPECT_EQ(receiver.get_horizon(), Tick{});
  receiver.on_batch({.first_sequence = 50, .horizon = Tick{1s}}, {}, ignore_update);
  EXPECT_EQ(receiver.get_horizon(), Tick{1s});
}

TEST_F(FeedTest, DeliversEveryTickDespiteLossAndReordering) { EXPECT_GT(run_feed(3s), 2900); }

TEST_F(FeedTest, RestartedSubstationReceivesTheCurrentState) {
  for (int restart_count = 0; restart_count < 6; ++restart_count) {
    restart_substation();
    EXPECT_GT(run_feed(1s), 800);
  }
}

TEST_F(FeedTest, SubstationFollowsARestartedReplica) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    run_feed(500ms);
    restart_replica();
    EXPECT_GT(run_feed(600ms), 400);
  }
}

TEST_F(FeedTest, RecoversFromACutLongerThanTheRetention) {
  for (LossyProxy* proxy : {&sequencer_proxy, &replica_proxy}) {
    run_feed(300ms);
    proxy->is_cut = true;
    EXPECT_LT(run_feed(900ms), 200);
    proxy->is_cut = false;
    EXPECT_GT(run_feed(700ms), 300);
  }
}

TEST_F(FeedTest, MeasuresTheDelayOfATripSignalOnTheTrueClock) {
  const Timestamp started_at = read_system_time();
  equipment->trip_breaker(config.terminals[0].id, now + 1h);
  std::this_thread::sleep_for(60ms);
  run_feed(100ms);
  ASSERT_EQ(sequencer.get_trip_signals().size(), 1);
  EXPECT_GE(sequencer.get_trip_signals()[0].get_delay(), 60ms);
  EXPECT_LE(sequencer.get_trip_signals()[0].get_delay(), read_system_time() - started_at);
}

TEST_F(FeedTest, ClockDriftRotatesTheMeasurements) {
  sequencer.append_input(ClockErrorChange{config.id, {.since = now, .drift_ppm = 1000}});
  Phasor ratio;
  for (const Timestamp end = now + 1s; now < end; now += 1ms) {
    advance_reference();
    exchange_datagrams();
    while (const Measurement* measurement = equipment->read_measurement(now)) {
      ratio = measurement->buses[0].voltage[0] / expected.at(measurement->tick).buses[0].voltage[0];
    }
  }
  EXPECT_NEAR(std::arg(ratio), -2 * std::numbers::pi * config.frequency_hz * 0.001, 0.05);
}

TEST_F(FeedTest, EachTripArrivesExactlyOnce) {
  for (std::size_t trip_count = 1; trip_count <= 20; ++trip_count) {
    equipment->trip_breaker(config.terminals[0].id, now);
    for (const Timestamp end = now + 100ms; now < end; now += 1ms) {
      exchange_datagrams();
      equipment->process_events(now);
    }
    EXPECT_EQ(std::ranges::count(replica->get_simulator().get_record().breaker_operations, TripOrigin::wabp,
                                 &BreakerOperation::origin),
              trip_count);
  }
}

}  // namespace
}  // namespace wabp
