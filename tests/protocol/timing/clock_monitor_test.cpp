#include "protocol/timing/clock_monitor.hpp"

#include <gtest/gtest.h>
#include <random>

namespace wabp {
namespace {

/// A node whose clock is ahead by `step` plus `drift`, and a reference peer, that exchange a heartbeat every 50 ms.
class ClockMonitorTest : public testing::Test {
 protected:
  ClockReading read_node_clock() const {
    return {Timestamp{true_time + step + drift}, true_time + drift, is_synchronized, max_error};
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
        node.on_datagram(
            0, {.sent_at = Timestamp{true_time}, .received_at = node_time + draw_delay() + inbound_queue_delay});
        node.on_peer_report(0, reference.get_inbound_delay(0), reference_holdover_error);
      }
    }
    return fault_count;
  }

  bool has_alarm(Alarm alarm) const {
    AlarmSet alarms;
    node.raise_alarms(alarms);
    return alarms.contains(alarm);
  }

  void restart_node(ClockRole role, const AreaConfig& area = {}) {
    node = ClockMonitor(area, 1, read_node_clock(), role);
  }

  Duration true_time = 1000s;
  Duration step{};
  Duration drift{};
  Duration path_delay = 4ms;
  /// Added from the node to the reference only.
  Duration queue_delay{};
  Duration inbound_queue_delay{};
  Duration jitter{};
  Duration max_error{};
  Duration reference_holdover_error{};
  std::mt19937_64 generator{1};
  bool is_synchronized = true;
  ClockMonitor node{AreaConfig{}, 1, read_node_clock(), ClockRole::master};
  ClockMonitor reference{AreaConfig{}, 1, read_node_clock()};
};

TEST_F(ClockMonitorTest, IsBadUntilAPeerAgrees) {
  EXPECT_FALSE(node.is_good());
  EXPECT_EQ(run_for(100ms), 0);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, OneMasterDecidesForASubstationOfThreeAreas) {
  node = ClockMonitor({}, 6, read_node_clock());
  run_for(100ms);
  EXPECT_TRUE(node.is_good());
  drift = 20ms;
  node = ClockMonitor({}, 6, read_node_clock());
  run_for(5s);
  EXPECT_FALSE(node.is_good());
}

TEST_F(ClockMonitorTest, ASmallErrorBoundTakesNoInterruptForAStep) {
  restart_node(ClockRole::substation, {.authority = {.clock_error_bound = 10us}});
  run_for(100ms);
  step = -19us;
  EXPECT_EQ(run_for(1ms), 0);
  step = 0us;
  EXPECT_EQ(run_for(100ms), 0);
  step = 25us;
  EXPECT_EQ(run_for(1ms), 1);
}

TEST_F(ClockMonitorTest, AMasterThatStartsPastItsErrorBoundSuspectsThatErrorOnceItIsTrusted) {
  for (const Duration error : {2ms, -2ms}) {
    drift = error;
    restart_node(ClockRole::master);
    reference = ClockMonitor({}, 1, {Timestamp{true_time}, true_time});
    for (int elapsed_ms = 0; elapsed_ms < 2000; ++elapsed_ms) {
      run_for(1ms);
      const ClockUncertainty uncertainty = node.get_uncertainty();
      ASSERT_TRUE(!node.is_good() || (error > 0ms ? uncertainty.ahead : -uncertainty.behind) == error);
    }
    EXPECT_TRUE(has_alarm(Alarm::clock_offset));
  }
}

TEST_F(ClockMonitorTest, NeverTrustsAClockThatIsWrongByMoreThanThePathDelay) {
  path_delay = 500us;
  drift = 800us;
  run_for(5s);
  EXPECT_FALSE(node.is_good());
}

TEST_F(ClockMonitorTest, WarnsOfAnOffsetThatAsymmetryCanCause) {
  drift = 800us;
  run_for(5s);
  EXPECT_TRUE(node.is_good());
  EXPECT_TRUE(has_alarm(Alarm::clock_offset));
}

TEST_F(ClockMonitorTest, NeverTrustsAClockThatIsHalfACycleOffWithAnyPathOrSetting) {
  AreaConfig area;
  area.authority.clock_error_bound = area.timing.clock_offset_tolerance = 50ms;
  for (const Duration offset : {8ms, -8ms, 17ms, -40ms}) {
    for (const Duration delay : {2ms, 9ms, 50ms}) {
      drift = offset;
      path_delay = delay;
      queue_delay = offset > 0ms ? 5ms : 0ms;
      run_for(1s);
      restart_node(ClockRole::substation, area);
      run_for(2s);
      EXPECT_FALSE(node.is_good()) << to_milliseconds(offset) << " ms on a path of " << to_milliseconds(delay) << " ms";
    }
  }
}

TEST_F(ClockMonitorTest, SubstationDistrustsItsDriftBeforeHalfACycle) {
  restart_node(ClockRole::substation);
  path_delay = 20ms;
  run_for(1s);
  EXPECT_EQ(run_for(1600ms, 5us), 1);
  queue_delay = 5ms;
  run_for(3s);
  EXPECT_FALSE(node.is_good());
}

TEST_F(ClockMonitorTest, NoticesAStepWithAnyErrorBound) {
  AreaConfig area;
  area.authority.clock_error_bound = 50ms;
  restart_node(ClockRole::substation, area);
  run_for(1s);
  step = 200us;
  EXPECT_EQ(run_for(1ms), 1);
}

TEST_F(ClockMonitorTest, IgnoresAsymmetryInEitherDirectionAndItsReversal) {
  queue_delay = 5ms;
  for (const Duration delay : {1ms, 3ms, 30ms, 5ms}) {
    EXPECT_EQ(run_for(3s), 0);
    EXPECT_TRUE(node.is_good());
    inbound_queue_delay = std::exchange(queue_delay, 0ms);
    EXPECT_EQ(run_for(3s), 0);
    inbound_queue_delay = 0ms;
    queue_delay = delay;
  }
}

TEST_F(ClockMonitorTest, AcceptsACorrectionThatAsymmetryMakesLookLikeAnError) {
  restart_node(ClockRole::substation);
  queue_delay = 3ms;
  run_for(1s);
  run_for(1500ms, 1us);
  step = -drift;
  run_for(1s);
  EXPECT_TRUE(node.is_good());
  restart_node(ClockRole::substation);
  drift += 1500us;
  run_for(1s);
  step = -drift;
  run_for(61s);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, AcceptsTheCorrectionOfAWrongStartUnderAsymmetry) {
  queue_delay = 3500us;
  drift = 400us;
  run_for(1s);
  step = -drift;
  run_for(1s);
  EXPECT_TRUE(node.is_good());
  run_for(61s);
  step -= 400us;
  run_for(5s);
  EXPECT_FALSE(node.is_good());
}

TEST_F(ClockMonitorTest, UncertaintyCoversAStepThatIsTrustedForLackOfAHolder) {
  queue_delay = 600us;
  run_for(61s);
  step = 2ms;
  run_for(1s);
  ASSERT_FALSE(node.is_good());
  node.set_holder_missing(true);
  run_for(20ms);
  EXPECT_TRUE(node.is_good());
  EXPECT_EQ(node.get_uncertainty().ahead, 2ms);
  step = 6ms;
  run_for(2s);
  EXPECT_FALSE(node.is_good());
}

TEST_F(ClockMonitorTest, RouteChangeDuringADriftDoesNotPreventTheRecovery) {
  run_for(1s);
  EXPECT_EQ(run_for(2s, 500ns), 1);
  path_delay = 3ms;
  inbound_queue_delay = 2ms;
  run_for(2s, -500ns);
  run_for(2s);
  EXPECT_TRUE(node.is_good());
}

TEST_F(ClockMonitorTest, RaisesAnAlarmWhileTheKernelsErrorExceedsTheBound) {
  for (const auto& [error, delay] : {std::pair{Duration::max(), 1s}, {100ms, 1s}, {2ms, 66s}}) {
    max_error = 50us;
    run_for(1s);
    EXPECT_FALSE(has_alarm(Alarm::clock_unsynchronized));
    max_error = error;
    run_for(delay - 1s + 1ms);
    EXPECT_TRUE(has_alarm(Alarm::clock_unsynchronized));
    EXPECT_TRUE(node.is_good());
  }
}

TEST_F(ClockMonitorTest, AllowsTheKernelsErrorToGrowBetweenUpdates) {
  for (int second = 0; second < 200; ++second) {
    max_error = 20us + second % 64 * 500us;
    run_for(1s);
    EXPECT_FALSE(has_alarm(Alarm::clock_unsynchronized));
  }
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

TEST_F(ClockMonitorTest, StaysGoodForAMinuteOfHoldoverWithAnAlarmAndAGrowingError) {
  run_for(1s);
  is_synchronized = false;
  EXPECT_EQ(run_for(59'900ms), 0);
  EXPECT_TRUE(node.is_good());
  EXPECT_TRUE(has_alarm(Alarm::clock_holdover));
  EXPECT_NEAR(to_milliseconds(node.get_uncertainty().ahead), 0.9, 0.002);
  EXPECT_EQ(node.get_uncertainty().behind, node.get_uncertainty().ahead);
  EXPECT_EQ(run_for(3s), 1);
  EXPECT_TRUE(has_alarm(Alarm::clock_fault));
  EXPECT_FALSE(has_alarm(Alarm::clock_holdover));
  is_synchronized = true;
  run_for(1s);
  EXPECT_TRUE(node.is_good());
  EXPECT_GT(node.get_uncertainty().ahead, 0.7ms);
  run_for(5100ms);
  EXPECT_EQ(node.get_uncertainty().ahead, 0ms);
}

TEST_F(ClockMonitorTest, HoldoverStartsWhenTheKernelsErrorShowsNoUpdates) {
  const auto run_without_updates = [this](int second_count) {
    for (int second = 0; second < second_count; ++second) {
      max_error += 500us;
      run_for(1s);
    }
  };
  run_without_updates(8);
  max_error -= 8 * 500us;
  run_for(1s);
  run_without_updates(65);
  EXPECT_FALSE(has_alarm(Alarm::clock_holdover));
  run_without_updates(2);
  EXPECT_TRUE(has_alarm(Alarm::clock_holdover));
  run_without_updates(60);
  EXPECT_FALSE(node.is_good());
  max_error = 20us;
  run_for(1s);
  EXPECT_TRUE(node.is_good());
  EXPECT_FALSE(has_alarm(Alarm::clock_holdover));
}

TEST_F(ClockMonitorTest, DaemonThatLengthensItsIntervalStartsNoHoldover) {
  for (const int interval_seconds : {200, 64, 128, 256, 512}) {
    for (int second = 0; second < interval_seconds; ++second) {
      max_error += 500us;
      run_for(1s);
    }
    EXPECT_TRUE(node.is_good()) << interval_seconds;
    EXPECT_FALSE(has_alarm(Alarm::clock_holdover)) << interval_seconds;
    max_error = 20us;
    run_for(1s);
  }
}

TEST_F(ClockMonitorTest, ClockThatWasNeverAccurateHasNoHoldoverBetweenRareUpdates) {
  max_error = 5ms;
  restart_node(ClockRole::substation);
  for (int second = 0; second < 130; ++second) {
    max_error += 500us;
    run_for(1s);
  }
  EXPECT_TRUE(node.is_good());
  EXPECT_TRUE(has_alarm(Alarm::clock_unsynchronized));
}

TEST_F(ClockMonitorTest, ThePermittedDriftEndsNoHoldoverOnAnyPath) {
  for (const Duration delay : {100us, 4000us}) {
    for (const ClockRole role : {ClockRole::master, ClockRole::substation}) {
      path_delay = delay;
      drift = {};
      is_synchronized = true;
      restart_node(role);
      run_for(2s);
      is_synchronized = false;
      EXPECT_EQ(run_for(59s, 15ns), 0);
      EXPECT_TRUE(has_alarm(Alarm::clock_holdover));
    }
  }
}

TEST_F(ClockMonitorTest, DetectsADriftThatHoldoverDoesNotPermit) {
  run_for(2s);
  is_synchronized = false;
  EXPECT_EQ(run_for(10s, 100ns), 1);
}

TEST_F(ClockMonitorTest, ARightClockStaysTrustedWhileItsPeerDriftsInHoldover) {
  path_delay = 100us;
  for (const ClockRole role : {ClockRole::master, ClockRole::substation}) {
    drift = reference_holdover_error = {};
    restart_node(role);
    run_for(2s);
    for (int second = 0; second < 59; ++second) {
      reference_holdover_error += 15us;
      ASSERT_EQ(run_for(1s, -15ns), 0);
    }
    EXPECT_TRUE(node.is_good());
  }
}

TEST_F(ClockMonitorTest, TrustsASlewThatCorrectedAHiddenErrorWithinAMinuteAndStillSuspectsIt) {
  inbound_queue_delay = 2ms;
  drift = -1ms;
  restart_node(ClockRole::master);
  run_for(2s);
  ASSERT_TRUE(node.is_good());
  run_for(1s, 1us);
  run_for(55s);
  EXPECT_FALSE(node.is_good());
  run_for(5s);
  EXPECT_TRUE(node.is_good());
  EXPECT_GE(node.get_uncertainty().ahead, 1ms);
  EXPECT_EQ(run_for(120s), 0);
}

TEST_F(ClockMonitorTest, ABriefSynchronizationDoesNotRenewTheHoldover) {
  run_for(1s);
  is_synchronized = false;
  run_for(50s);
  is_synchronized = true;
  run_for(500ms);
  is_synchronized = false;
  EXPECT_EQ(run_for(14s), 0);
  EXPECT_EQ(run_for(2s), 1);
}

TEST_F(ClockMonitorTest, AStepOrAPeersContradictionEndsTheHoldover) {
  for (Duration* const error : {&step, &drift}) {
    is_synchronized = true;
    run_for(2s);
    is_synchronized = false;
    EXPECT_EQ(run_for(1s), 0);
    *error = 5ms;
    run_for(1s);
    EXPECT_FALSE(node.is_good());
    *error = {};
    run_for(2s);
    EXPECT_FALSE(node.is_good());
  }
}

TEST_F(ClockMonitorTest, IgnoresChangesOfThePathDelay) {
  run_for(1s);
  for (const Duration delay : {10ms, 2ms, 20ms}) {
    path_delay = delay;
    EXPECT_EQ(run_for(2130ms), 0);
  }
  EXPECT_TRUE(node.is_good());
}

/// Returns whether a clock is trusted whose offset from each peer, over symmetric paths, is as given.
bool is_trusted(const std::vector<std::pair<Duration, Duration>>& delays_and_offsets) {
  ClockMonitor monitor({}, delays_and_offsets.size(), {});
  for (std::size_t index = 0; const auto& [delay, offset] : delays_and_offsets) {
    monitor.on_datagram(index, {.sent_at = Timestamp{1s}, .received_at = Timestamp{1s + delay + offset}});
    monitor.on_peer_report(index++, delay - offset);
  }
  monitor.detect_fault({});
  return monitor.is_good();
}

TEST(ClockBlameTest, DoesNotBlameAMasterForTheStepsOfAMinority) {
  constexpr std::size_t kPeerCount = 7;
  ClockMonitor monitor({}, kPeerCount, {}, ClockRole::master);
  for (Duration now{}; now < 2s; now += 50ms) {
    for (std::size_t index = 0; index < kPeerCount; ++index) {
      const Duration error = index < 3 && now > 500ms && now < 1s ? 12ms : 0ms;
      monitor.on_datagram(index, {.sent_at = Timestamp{now + error}, .received_at = Timestamp{now + 3ms}});
      monitor.on_peer_report(index, 5ms + error);
    }
    monitor.detect_fault({Timestamp{now}, now});
    EXPECT_TRUE(monitor.is_good()) << to_milliseconds(now) << " ms";
  }
}

TEST(ClockBlameTest, ReplacementHearsBothMastersBeforeItJudgesItsClock) {
  for (const Duration second_outbound_delay : {3ms, 23ms}) {
    ClockMonitor monitor({}, 2, {});
    monitor.trust_clock();
    int fault_count = 0;
    for (Duration now{}; now < 300ms; now += 25ms) {
      const std::size_t index = now / 25ms % 2;
      fault_count += monitor.detect_fault({Timestamp{now}, now}) ? 1 : 0;
      monitor.on_datagram(index, {.sent_at = Timestamp{now - 3ms}, .received_at = Timestamp{now}});
      monitor.on_peer_report(index, index == 0 ? 23ms : second_outbound_delay);
    }
    EXPECT_EQ(fault_count, second_outbound_delay == 3ms ? 0 : 1);
  }
}

TEST(ClockBlameTest, BlamesTheNodeThatDisagreesWithMost) {
  EXPECT_TRUE(is_trusted({{2ms, 3ms}, {2ms, 0ms}}));
  EXPECT_FALSE(is_trusted({{2ms, 3ms}, {9ms, 3ms}}));
  EXPECT_TRUE(is_trusted({{1ms, 4ms}, {1ms, 4ms}, {1ms, 4ms}, {9ms, 0ms}, {9ms, 0ms}, {9ms, 0ms}, {9ms, 0ms}}));
  EXPECT_FALSE(is_trusted({{1ms, 4ms}, {1ms, 4ms}, {1ms, 4ms}, {9ms, 4ms}, {9ms, 4ms}, {9ms, 4ms}, {9ms, 4ms}}));
}

}  // namespace
}  // namespace wabp
