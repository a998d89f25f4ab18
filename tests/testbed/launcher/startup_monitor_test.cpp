#include "testbed/launcher/startup_monitor.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

/// Returns the second of a start of 45 s in which the monitor ends it, for a node that adds `get_increment(second)` to
/// its totals.
std::optional<int> find_abort_second(const std::function<WaitTotals(int)>& get_increment) {
  StartupMonitor monitor;
  WaitTotals totals;
  for (int second = 0; second < 45; ++second) {
    totals.wait_ns += get_increment(second).wait_ns;
    totals.run_count += get_increment(second).run_count;
    try {
      monitor.check_processes({1}, 1h + second * 1s, [&](pid_t) { return totals; });
    } catch (const std::runtime_error&) {
      return second;
    }
  }
  return std::nullopt;
}

constexpr WaitTotals kBusySecond{.wait_ns = 300'000'000, .run_count = 60};
constexpr WaitTotals kStarvedSecond{.wait_ns = 900'000'000, .run_count = 3};

TEST(StartupMonitorTest, EndsTheStartOnceANodeHasBeenStarvedForTenSeconds) {
  EXPECT_EQ(find_abort_second([](int) { return kStarvedSecond; }), 10);
  EXPECT_EQ(find_abort_second([](int) { return WaitTotals{}; }), 10);
}

TEST(StartupMonitorTest, ToleratesABusyHostAndBursts) {
  EXPECT_EQ(find_abort_second([](int) { return kBusySecond; }), std::nullopt);
  EXPECT_EQ(find_abort_second([](int second) { return second % 12 < 6 ? kStarvedSecond : kBusySecond; }), std::nullopt);
}

}  // namespace
}  // namespace wabp
