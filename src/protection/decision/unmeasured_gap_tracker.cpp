#include "protection/decision/unmeasured_gap_tracker.hpp"

#include <algorithm>

#include "common/core/coverage.hpp"
#include "protection/rule/integer_phasor.hpp"

namespace wabp {
namespace {

/// The lowest CurrentThresholds::detector.
constexpr std::int64_t kMinBreakerCurrent = kCurrentUnitsPerPu / 20;
/// Lost samples invalidate the readings for a further cycle, and no breaker interrupts a fault within half of one.
constexpr Duration kMinHidingGap = 30ms;
/// A longer gap ends the coverage. The margin is for the idle frames at its ends, and for records that are skipped.
constexpr Duration kMaxHidingGap = 2 * kMaxBridgedGap;

}  // namespace

bool has_breaker_current(const TerminalRecord& record) {
  return std::ranges::any_of(std::array{0, 1, 2}, [&](std::size_t phase) {
    return compute_magnitude(decode_phase(record.currents, phase)) > kMinBreakerCurrent;
  });
}

void UnmeasuredGapTracker::open_gap(std::uint32_t index, Tick previous_tick, const TerminalRecord* previous) {
  open_gaps_[index] = true;
  gaps_[index] = {.start = previous_tick + 1ms,
                  .was_closed = previous != nullptr && previous->has_flag(TerminalFlag::breaker_closed),
                  .had_current = previous != nullptr && has_breaker_current(*previous)};
}

void UnmeasuredGapTracker::close_gap(std::uint32_t index, Tick tick, const TerminalRecord& record) {
  open_gaps_[index] = false;
  Gap& gap = gaps_[index];
  gap.end = tick;
  const bool is_closed = record.has_flag(TerminalFlag::breaker_closed);
  // The phasors of an open breaker may still hold the end of its current.
  gap.is_conducting = is_closed && has_breaker_current(record);
  gap.has_interrupted = gap.had_current || (gap.was_closed && !is_closed);
}

std::optional<Tick> UnmeasuredGapTracker::find_hidden_clearance(std::span<const std::uint32_t> indexes) const {
  Tick start;
  Tick end = Tick::max();
  bool has_interrupted = false;
  for (const std::uint32_t index : indexes) {
    const Gap& gap = gaps_[index];
    if (open_gaps_[index] || gap.is_conducting || gap.end >= gap.start + kMaxHidingGap) {
      return std::nullopt;
    }
    start = std::max(start, gap.start);
    end = std::min(end, gap.end);
    has_interrupted |= gap.has_interrupted;
  }
  return has_interrupted && end >= start + kMinHidingGap ? std::optional(start) : std::nullopt;
}

}  // namespace wabp
