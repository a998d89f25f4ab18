#include "node/master/idle_record_history.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

constexpr Tick kDecidedStart{1'800'000'000s};

/// Evaluates a bus from 90 ms after kDecidedStart on. It is unbalanced from `start` until 120 ms, and its records have
/// TerminalRecord::has_bus_mismatch for a further `hold_time`.
ZoneHealth evaluate_late_bus_records(Tick start, Tick decided_start, Duration hold_time = 50ms) {
  const std::vector zones{
      ZoneConfig{.kind = ZoneKind::bus, .terminals = {{.terminal = TerminalId{0}, .substation = NodeId{0}}}}};
  IdleRecordHistory history(zones);
  TickInterval ticks{kDecidedStart + 90ms, kDecidedStart + 240ms};
  for (Tick tick = ticks.from; tick < ticks.until; tick += 1ms) {
    TerminalRecord record;
    if (tick >= start && tick < kDecidedStart + 120ms) {
      record.set_flag(TerminalFlag::bus_unbalanced);
      record.bus_age_ms = static_cast<std::uint16_t>((tick - start).count());
    }
    record.has_bus_mismatch = tick >= start && tick < kDecidedStart + 120ms + hold_time;
    history.add_records(NodeId{0}, tick, std::array{TaggedRecord{record}});
  }
  return history.evaluate_ticks(zones.front(), decided_start, ticks);
}

TEST(IdleRecordHistoryTest, OnlyTheDecidedBusFaultDisprovesARefusal) {
  EXPECT_EQ(evaluate_late_bus_records(kDecidedStart, kDecidedStart), ZoneHealth::healthy);
  EXPECT_EQ(evaluate_late_bus_records(kDecidedStart, Tick{}), ZoneHealth::unproven);
  EXPECT_EQ(evaluate_late_bus_records(kDecidedStart, kDecidedStart, 100ms), ZoneHealth::unproven);
  EXPECT_EQ(evaluate_late_bus_records(kDecidedStart + 95ms, kDecidedStart), ZoneHealth::unproven);
}

}  // namespace
}  // namespace wabp
