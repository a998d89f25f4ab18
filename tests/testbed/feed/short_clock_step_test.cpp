#include <gtest/gtest.h>

#include "platform/adapters/simulated/simulated_source.hpp"

namespace wabp {
namespace {

// The substation sleeps through both steps of its host's clock, so only the source can show them.
// See journal/bugs/simulated-feed-hides-a-short-clock-step.md.
TEST(ShortClockStep, SimulatedSourceGivesNoValidReadingOfALaterTimeOnConsecutiveTicks) {
  constexpr Tick kStepTick{1000s};
  const auto count_early_fault_ticks = [&](Duration clock_offset) {
    SimulatedSource source{{.bus_count = 1, .terminal_count = 1, .frequency_hz = 50}};
    for (const auto& [tick, current_pu] : {std::pair(Tick{}, 1), std::pair(kStepTick + 20ms, 21)}) {
      source.add_update({.effective_tick = tick,
                         .channels = {ChannelState{}, {{static_cast<std::int32_t>(current_pu * kChannelUnitsPerPu)}}}});
    }
    source.set_horizon(kStepTick + 100ms);
    Tick next_tick = source.read_measurement(kStepTick)->tick + 1ms;
    source.follow_clock_offset(clock_offset);
    int early_tick_count = 0;
    bool is_step_visible = false;
    while (const Measurement* measurement = source.read_measurement(kStepTick + 16ms)) {
      const TerminalMeasurement& terminal = measurement->terminals[0];
      is_step_visible |= measurement->tick != next_tick || !terminal.is_valid || measurement->is_extrapolated;
      early_tick_count += !is_step_visible && std::abs(terminal.current[0]) > 1.5 ? 1 : 0;
      next_tick = measurement->tick + 1ms;
    }
    return early_tick_count;
  };
  EXPECT_EQ(count_early_fault_ticks(0ms), 0);
  EXPECT_EQ(count_early_fault_ticks(-17ms), 0);
}

}  // namespace
}  // namespace wabp
