#include <gmock/gmock.h>

#include "protection/measurement/record_encoding.hpp"
#include "protection/rule/episode_tracker.hpp"

namespace wabp {
namespace {

TEST(LineEpisode, DelayOfARestrikeCountsFromTheReturnOfItsCurrent) {
  constexpr Tick kInception{1100ms};
  constexpr int kInterruptionMs = 44;
  constexpr int kRestrikeMs = 62;
  const ZoneConfig zone{
      .kind = ZoneKind::line, .terminals = {{TerminalId{0}}, {TerminalId{1}}}, .settings = {.trip_delay = 100ms}};
  EpisodeTracker tracker;
  for (int time_ms = 1; time_ms < 120; ++time_ms) {
    const auto compute_ramp = [time_ms](int start_ms) { return 0.5 * std::clamp(time_ms - start_ms, 0, 20); };
    std::array<TerminalRecord, 2> records;
    records[0].currents = encode_currents<std::int16_t>(
        {compute_ramp(0) - compute_ramp(kInterruptionMs) + compute_ramp(kRestrikeMs)}, {});
    records[0].set_flag(TerminalFlag::breaker_closed, time_ms < kInterruptionMs);
    records[1].set_flag(TerminalFlag::breaker_closed);
    // The opening restrains the differential for 35 ms.
    const RuleResult result = time_ms < 60   ? RuleResult{.delayed_start = kInception}
                              : time_ms < 95 ? RuleResult{}
                                             : RuleResult{.delayed_start = kInception + 50ms};
    const std::array<const TerminalRecord*, 2> pointers{records.data(), &records[1]};
    tracker.add_records(zone, kInception + time_ms * 1ms, RecordSummary(pointers), result);
  }
  EXPECT_THAT((tracker.get_timer().get_first_operating_tick() - kInception).count(),
              testing::AllOf(testing::Ge(kRestrikeMs), testing::Le(kRestrikeMs + 5)));
}

}  // namespace
}  // namespace wabp
