#include <fmt/core.h>
#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// The parameters are the fault's keys and the trip delay in milliseconds.
class LoggedTrace : public testing::TestWithParam<std::tuple<std::string, int>> {};

TEST_P(LoggedTrace, HasEachTickFromBeforeInceptionUntilTheTripDelayHasRunOut) {
  const auto& [keys, delay_ms] = GetParam();
  const std::chrono::milliseconds delay{delay_ms};
  AreaHarness harness(
      fmt::format("[protection]\ntrip_delay_ms = {}\n[[event]]\nat_ms = 200\naction = 'fault'\n{}", delay_ms, keys));
  const Tick inception = to_tick(harness.now + 200ms);
  harness.run_for(1500ms);
  std::map<TerminalId, std::set<Tick>> ticks;
  for (const TraceEntry& entry : harness.read_entries<TraceEntry>(harness.get_holder())) {
    for (const TraceSample& sample : entry.samples) {
      ticks[entry.terminal].insert(entry.first_tick + sample.offset_ms * 1ms);
    }
  }
  ASSERT_GE(ticks.size(), 2);
  for (const auto& [terminal, terminal_ticks] : ticks) {
    EXPECT_LT(*terminal_ticks.begin(), inception);
    EXPECT_EQ(std::distance(terminal_ticks.lower_bound(inception + 3ms),
                            terminal_ticks.lower_bound(inception + delay + 13ms)),
              delay_ms + 10);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, LoggedTrace,
                         testing::Combine(testing::Values("element = 'line'", "element = 'bus'",
                                                          "element = 'line'\nlocal_clear_ms = 70"),
                                          testing::Values(0, 100)));

}  // namespace
}  // namespace wabp
