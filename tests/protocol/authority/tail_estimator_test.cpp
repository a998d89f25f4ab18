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

TEST_F(TailEstimatorTest, FollowsJitterSoonerThanSpikes) {
  add_samples({1ms, 1ms, 1ms, 1ms}, 21ms);
  EXPECT_EQ(estimator.get_tail(), 1ms);
  add_samples({6ms, 6ms, 6ms, 6ms, 6ms}, 15ms);
  EXPECT_EQ(estimator.get_tail(), 1ms);
}

TEST_F(TailEstimatorTest, LastsForFourToEightSecondsAlsoAcrossAClockStep) {
  const auto run_for = [&](Duration duration) {
    for (const Timestamp end = now + duration; now < end;) {
      estimator.expire_tail(now += 100ms);
    }
  };
  for (const Duration step : {0h, -1h, 1h}) {
    estimator.expire_tail(now += 4s);
    add_samples({8ms, 8ms, 8ms, 8ms}, 100ms);
    run_for(3900ms);
    EXPECT_EQ(estimator.get_tail(), 8ms);
    now += step;
    run_for(4200ms);
    EXPECT_EQ(estimator.get_tail(), 0ms);
  }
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
