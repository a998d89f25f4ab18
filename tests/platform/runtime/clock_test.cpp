#include "platform/runtime/clock.hpp"

#include <gtest/gtest.h>
#include <sys/timex.h>

namespace wabp {
namespace {

/// The end of a day in 2030.
constexpr Duration kMidnight = 1'909'094'400s;

/// Returns the kernel's clocks `elapsed` after the start of an inserted leap second.
KernelTimes make_times(Duration elapsed, Duration tai_offset) {
  return {kMidnight + elapsed + tai_offset, kMidnight + elapsed - (elapsed >= 0s ? 1s : 0s) + 100ns};
}

TEST(TimeScaleTest, EqualsUtcUntilALeapSecondAndRunsOnThroughIt) {
  for (const Duration tai_offset : {37s, 0s}) {
    for (Duration elapsed = -2s; elapsed < 3s; elapsed += 100ms) {
      EXPECT_EQ(make_times(elapsed, tai_offset).get_time(), Timestamp{kMidnight + elapsed});
    }
  }
}

TEST(TimeScaleTest, ConvertsAReceiveTimeFromEitherSideOfALeapSecond) {
  for (const Duration tai_offset : {37s, 0s}) {
    for (Duration elapsed = -2s; elapsed < 3s; elapsed += 100ms) {
      EXPECT_EQ(make_times(elapsed + 250ms, tai_offset).convert_timestamp(make_times(elapsed, tai_offset).utc),
                Timestamp{kMidnight + elapsed + 100ns});
    }
  }
}

TEST(SystemClockTest, ReportsTheKernelsSynchronization) {
  timex state{};
  const int result = ::adjtimex(&state);
  EXPECT_EQ(SystemClock().read_clock().max_error == Duration::max(), result < 0 || result == TIME_ERROR);
}

}  // namespace
}  // namespace wabp
