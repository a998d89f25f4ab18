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

}  // namespace
}  // namespace wabp
