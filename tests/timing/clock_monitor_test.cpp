#include "timing/clock_monitor.hpp"

#include <gtest/gtest.h>
#include <random>

namespace wabp {
namespace {

/// A node whose clock is ahead by `step` plus `drift`, and a reference peer, that exchange a heartbeat every 50 ms.
class ClockMonitorTest : public testing::Test {
 protected:
  ClockReading read_node_clock() const {
    return {Timestamp{true_time + step + drift}, true_time + drift, is_synchronized};
  }

  Duration draw_delay() {
    return path_delay + Duration{std::uniform_int_distribution<Duration::rep>(0, jitter.count())(generator)};
  }

  /// Returns the number of faults that the node detected.
  int run_for(Duration duration, Duration drift_per_millisecond = {}) {
    int fault_count = 0;
    for (const Duration end = true_time + duration; true_time < end; true_time += 1ms) {
      drift += drift_per_millisecond;
      fault_count += node.detect_fault(read_node_clock()) ? 1 : 0;
      reference.detect_fault({Timestamp{true_time}, true_time});
      if (true_time % 50ms == 0ms) {
        const Timestamp node_time = read_node_clock().time;
        reference.on_datagram(0,
                              {.sent_at = node_time, .received_at = Timestamp{true_time + draw_delay() + queue_delay}});
        node.on_datagram(0, {.sent_at = Timestamp{true_time}, .received_at = node_time + draw_delay()});
        node.on_peer_report(0, reference.get_inbound_delay(0));
      }
    }
    return fault_count;
  }

  Duration true_time = 1000s;
  Duration step{};
  Duration drift{};
  Duration path_delay = 4ms;
  /// Added from the node to the reference only.
  Duration queue_delay{};
  Duration jitter{};
  std::mt19937_64 generator{1};
  bool is_synchronized = true;
  ClockMonitor node{AreaConfig{}, 1, read_node_clock()};
  ClockMonitor reference{AreaConfig{}, 1, read_node_clock()};
};

TEST_F(ClockMonitorTest, IsBadUntilAPeerAgrees) {
  EXPECT_FALSE(node.is_good());
  EXPECT_EQ(run_for(100ms), 0);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, NeverTrustsAClockThatWasWrongAtTheStart) {
  drift = 800us;
  run_for(5s);
  EXPECT_FALSE(node.is_good());
}

TEST_F(ClockMonitorTest, StaysBadAfterAStepUntilItIsCorrected) {
  for (const Duration size : {Duration{200us}, Duration{-200us}, Duration{5ms}, Duration{-400ms}}) {
    run_for(1s);
    step = size;
    EXPECT_EQ(run_for(1ms), 1);
    EXPECT_FALSE(node.is_good());
    run_for(5s);
    EXPECT_FALSE(node.is_good());
    step = {};
    run_for(1s);
    EXPECT_TRUE(node.is_good());
  }
}

TEST_F(ClockMonitorTest, DetectsDriftAndAcceptsTheStepThatCorrectsIt) {
  run_for(1s);
  EXPECT_EQ(run_for(8s, 100ns), 1);
  EXPECT_FALSE(node.is_good());
  step = -drift;
  run_for(1s);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, DetectsADriftOf500PpmBefore700Microseconds) {
  for (const Duration drift_per_millisecond : {500ns, -500ns}) {
    drift = {};
    run_for(5s);
    ASSERT_TRUE(node.is_good());
    EXPECT_EQ(run_for(1399ms, drift_per_millisecond), 1);
    EXPECT_EQ(run_for(3s), 0);
    EXPECT_FALSE(node.is_good());
  }
}

TEST_F(ClockMonitorTest, DetectsADriftThatEndsBeforeTheMinimaAgeOut) {
  run_for(1s);
  EXPECT_EQ(run_for(200ms, 4us) + run_for(550ms), 1);
}

TEST_F(ClockMonitorTest, IgnoresAQueueInOneDirection) {
  run_for(1s);
  queue_delay = 5ms;
  EXPECT_EQ(run_for(1s), 0);
  queue_delay = {};
  EXPECT_EQ(run_for(2s), 0);
}

TEST_F(ClockMonitorTest, IgnoresJitter) {
  jitter = 2ms;
  EXPECT_EQ(run_for(600s), 0);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, IsBadWhileUnsynchronized) {
  run_for(1s);
  is_synchronized = false;
  EXPECT_EQ(run_for(3s), 1);
  EXPECT_FALSE(node.is_good());
  is_synchronized = true;
  run_for(1s);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, IgnoresChangesOfThePathDelay) {
  run_for(1s);
  for (const Duration delay : {10ms, 2ms, 20ms}) {
    path_delay = delay;
    EXPECT_EQ(run_for(2130ms), 0);
  }
  EXPECT_TRUE(node.is_good());
}

}  // namespace
}  // namespace wabp
