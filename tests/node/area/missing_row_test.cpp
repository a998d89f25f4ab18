// The open bugs of journal/bugs/faults-that-still-lack-a-row.md.

#include <fmt/core.h>
#include <numbers>

#include "node/area_harness/area_harness.hpp"
#include "protection/measurement/breaker_monitor.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

TEST(MissingRow, StuckPolesUnderTwiceTheLoadAreSuspected) {
  // The trip names phase A, and the fault then moves to the stuck poles B and C. The load is 1 pu.
  const auto is_suspected = [](double current_pu) {
    BreakerMonitor monitor{120ms, {.pickup = 0.05, .detector = 0.1}};
    constexpr Tick kTripTime{1'000'000ms};
    constexpr double kPhaseAngle = 2 * std::numbers::pi / 3;
    monitor.on_trip(kTripTime, kTripTime, 0b001);
    for (Tick tick = kTripTime; tick < kTripTime + 150ms; tick += 1ms) {
      const ThreePhase current = tick < kTripTime + 50ms ? ThreePhase{5, 1, 1} : ThreePhase{0, current_pu, current_pu};
      monitor.on_sample(tick, {{.current = current, .tick_current = current}},
                        {ThreePhase{0.75, std::polar(0.75, -kPhaseAngle), std::polar(0.75, kPhaseAngle)}, 1});
    }
    return monitor.get_suspected_failure_start().has_value();
  };
  EXPECT_TRUE(is_suspected(2.5));
  EXPECT_THAT(is_suspected(1.8), has_known_bug("a stuck pole under twice the load has no stage", true, false));
}

/// Makes the substations of `harness` measure the grid's state before `inception` again from `end` on.
void truncate_fault(AreaHarness& harness, Timestamp inception, Timestamp end) {
  for (const NodeId substation : harness.area.substations) {
    harness.get_host(substation).alter_measurement = [=, healthy = Measurement{}](Measurement& measurement) mutable {
      healthy.tick = measurement.tick;
      if (measurement.tick < inception) {
        healthy = measurement;
      } else if (measurement.tick >= end) {
        measurement = healthy;
      }
    };
  }
}

TEST(MissingRow, MastersRefuseAWeakFaultWithinALossOfFrames) {
  // Returns whether a master has refused the fault, and whether the substation has.
  const auto find_refusals = [](int resistance_ohm) {
    AreaHarness harness(fmt::format(
        "[[event]]\nat_ms = 300\naction = 'fault'\nname = 'f'\ntype = 'ag'\nresistance_ohm = {}\n", resistance_ohm));
    truncate_fault(harness, harness.now + 300ms, harness.now + 330ms);
    const NodeId line_end = get_terminal(harness.plan, harness.grid.find_fault_terminal("f", 0ms).value()).substation;
    harness.run_for(290ms);
    harness.impair_copy = [&](const AreaHarness::Copy& copy) {
      return copy.source == line_end ? std::nullopt : std::optional(Duration{});
    };
    harness.run_for(60ms);
    harness.impair_copy = {};
    harness.run_for(1500ms);
    EXPECT_EQ(harness.count_remote_trips(), 0);
    const ZoneId line = harness.grid.get_record().faults.at(0).zone;
    const auto has_refused = [&](NodeId node) {
      return std::ranges::any_of(
          harness.read_entries<RefusalEntry>(harness.get_holder()),
          [&](const RefusalEntry& entry) { return entry.reporter == node && entry.refusal.window.zone == line; });
    };
    return std::pair(std::ranges::any_of(harness.area.masters, has_refused), has_refused(line_end));
  };
  EXPECT_THAT(find_refusals(20), testing::Pair(true, true));
  EXPECT_THAT(find_refusals(100), has_known_bug("only the substation reports a weak fault within a loss of frames",
                                                testing::Pair(true, testing::_), testing::Pair(false, true)));
}

}  // namespace
}  // namespace wabp
