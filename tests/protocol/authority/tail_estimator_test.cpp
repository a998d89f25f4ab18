#include "protocol/authority/tail_estimator.hpp"

#include <gtest/gtest.h>

#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

class TailEstimatorTest : public testing::Test {
 protected:
  void add_samples(std::initializer_list<Duration> values, Duration interval) {
    for (const Duration value : values) {
      estimator.add_sample(value, now += interval);
    }
  }

  TailEstimator estimator;
  Timestamp now{1000s};
};

TEST_F(TailEstimatorTest, RisesToWhatFourEpisodesOfOneSecondReach) {
  add_samples({30ms, 8ms, 20ms}, 100ms);
  EXPECT_EQ(estimator.get_tail(), 0ms);
  add_samples({9ms}, 100ms);
  EXPECT_EQ(estimator.get_tail(), 8ms);
}

TEST_F(TailEstimatorTest, IgnoresRareEpisodesAndCountsABurstOnce) {
  add_samples({9ms, 9ms, 9ms, 9ms, 9ms, 9ms}, 400ms);
  now += 2s;
  add_samples({9ms, 9ms, 9ms, 9ms, 9ms, 9ms}, 1ms);
  EXPECT_EQ(estimator.get_tail(), 0ms);
}

TEST_F(TailEstimatorTest, CountsASpikeOnceAmidJitter) {
  for (int index = 0; index < 2; ++index) {
    add_samples({100us}, 300ms);
    add_samples({6ms}, 45ms);
    add_samples({6ms}, 10ms);
  }
  EXPECT_EQ(estimator.get_tail(), 0ms);
}

TEST_F(TailEstimatorTest, HalvesInEachMinuteAndSurvivesAClockStep) {
  estimator.apply_decay(now);
  add_samples({8ms, 8ms, 8ms, 8ms}, 100ms);
  for (int second = 0; second < 120; ++second) {
    estimator.apply_decay(now += 1s);
  }
  estimator.apply_decay(now -= 1h);
  estimator.apply_decay(now += 2h);
  EXPECT_NEAR(to_milliseconds(estimator.get_tail()), 2, 0.05);
}

TEST(RequestedTimeout, NeverShortensAConfiguredValue) {
  const AuthoritySettings settings{.failure_timeout = 4ms, .grant_margin = 7ms};
  EXPECT_EQ(get_failure_timeout(settings, 2ms), 4ms);
  EXPECT_EQ(get_grant_margin(settings, 5ms), 7ms);
  EXPECT_EQ(get_failure_timeout(settings, 10ms), 10ms);
  EXPECT_GT(get_grant_margin(settings, 10ms), 10ms);
}

}  // namespace
}  // namespace wabp
