#include "protection/measurement/bus_current_check.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

TEST(BusCurrentCheck, BreakerThatHasJustOpenedCountsUntilItsCurrentEnds) {
  BusCurrentCheck check;
  const auto may_be_faulted = [&](double source_pu, double feeder_pu, bool is_feeder_closed) {
    check.add_reading(0, {.current = {source_pu}}, true);
    check.add_reading(1, {.current = {feeder_pu}}, is_feeder_closed);
    // An earthed line.
    check.add_reading(2, {.current = {1, 1, 1}}, false);
    return check.finish_tick({}).any();
  };
  EXPECT_FALSE(may_be_faulted(-10, 10, true));
  EXPECT_FALSE(may_be_faulted(-10, 10, false));
  EXPECT_FALSE(may_be_faulted(0, 0, false));
  EXPECT_TRUE(may_be_faulted(-10, 0, false));
}

TEST(BusCurrentCheck, StandingInducedCurrentDoesNotKeepAnOpenBreakerClosed) {
  BusCurrentCheck check;
  const auto may_be_faulted = [&](double source_pu, double induced_pu, bool is_line_closed) {
    check.add_reading(0, {.current = {source_pu}}, true);
    check.add_reading(1, {.current = {induced_pu}}, is_line_closed);
    return check.finish_tick({}).test(0);
  };
  // An unknown position counts as closed.
  may_be_faulted(0, 0.13, true);
  for (int tick = 0; tick < 1000; ++tick) {
    may_be_faulted(0, 0.13, false);
  }
  EXPECT_FALSE(may_be_faulted(0, 2, false));
  EXPECT_TRUE(may_be_faulted(-10, 2, false));
}

/// A source, a load and a third breaker that reads closed.
class ResumedBreakerTest : public testing::Test {
 protected:
  /// Returns whether the mismatch may be a bus fault's.
  bool add_tick(double load_pu, double phasor_pu, double tick_current_pu) {
    check.add_reading(0, {.current = {-load_pu}, .tick_current = {-load_pu}}, true);
    check.add_reading(1, {.current = {load_pu - idle_current_pu}, .tick_current = {load_pu}}, true);
    check.add_reading(2, {.current = {phasor_pu}, .tick_current = {tick_current_pu}}, true);
    return check.finish_tick({}).any();
  }

  void add_balanced_ticks(int count, double load_pu, double phasor_pu, double tick_current_pu) {
    idle_current_pu = phasor_pu;
    for (int index = 0; index < count; ++index) {
      add_tick(load_pu, phasor_pu, tick_current_pu);
    }
  }

  BusCurrentCheck check;
  double idle_current_pu = 0;
};

TEST_F(ResumedBreakerTest, IsUnprovenBesideAnyLoadThatItDidNotSupply) {
  add_balanced_ticks(50, 0.15, 0.01, 0.01);
  add_tick(0.15, -5, -20);
  EXPECT_EQ(check.get_unproven_breakers(), 0b100);
  add_balanced_ticks(50, 0.15, -0.08, -0.08);
  add_tick(0.15, -5, -20);
  EXPECT_EQ(check.get_unproven_breakers(), 0);
}

TEST_F(ResumedBreakerTest, IsUnprovenWhileThePhasorsHoldItsInterruptedLoad) {
  add_balanced_ticks(50, 2, 1, 1);
  add_balanced_ticks(5, 2, 0.8, 0);
  EXPECT_FALSE(add_tick(2, -5, -20));
  for (int index = 0; index < 15; ++index) {
    add_tick(2, -20, -20);
  }
  EXPECT_TRUE(add_tick(2, -20, -20));
  EXPECT_EQ(check.get_unproven_breakers(), 0b100);
}

}  // namespace
}  // namespace wabp
