#include "protection/rule/trip_delay_timer.hpp"

#include <utility>

#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// An end without infeed may open this long after the fault's current has ended.
constexpr Duration kMaxOpeningSpread = 40ms;
/// The phasors hold an interrupted current for one cycle.
constexpr Duration kPhasorDecayTime = 20ms;
/// A fault that ends this long after the delay may not have been tripped, because another breaker was opening.
constexpr Duration kMaxOvershoot = 18ms;
/// After an interruption, the phasor falls by this share within 3 ms, and again within each kFallHoldTime.
constexpr std::int64_t kFallPercent = 8;
constexpr Duration kFallHoldTime = 8ms;
/// In each tick. It follows a generator's decaying current.
constexpr std::int64_t kReferenceRetentionPerMille = 995;
/// From the window's start plus the delay. The rule finds the window for 64 ms from then.
constexpr Duration kMaxHoldTime = 56ms;
/// A differential that rises by this factor is that of a new fault.
constexpr std::int64_t kMinRiseFactor = 2;
/// A fault that shows after a longer gap in the records may have begun well before.
constexpr std::chrono::milliseconds kMaxOnsetGap = 3ms;

/// Returns when the fault began that `records` of `tick` show after a gap, or Tick{} if they do not tell.
Tick find_onset(const ZoneSettings& settings, Tick tick, ZoneRecords records, const RuleResult& result) {
  // A pickup may be older than the fault, and a long one renews its `since`. So a branch's checkpoints take precedence.
  for (std::size_t index = 0;; ++index) {
    std::chrono::milliseconds change_offset = kCheckpointInterval;
    for (const TerminalRecord* record : records) {
      if (index >= record->checkpoints.size() || !record->checkpoints[index].is_usable()) {
        const Tick start = result.window ? result.window->start : result.delayed_start.value_or(tick);
        return index == 0 ? std::min(tick, start) : Tick{};
      }
      change_offset = std::min(change_offset, std::chrono::milliseconds{record->checkpoints[index].change_offset_ms});
    }
    if (!make_checkpoint_differential(settings, records, index).exceeds_characteristic(kDropoutPercent)) {
      return std::min(tick, get_checkpoint_tick(tick) - kCheckpointInterval * static_cast<int>(index) + change_offset);
    }
  }
}

std::int64_t compute_largest_differential(const ZoneSettings& settings, ZoneRecords records) {
  return std::ranges::max(compute_differential(settings, records), {}, &DifferentialValues::operate_milli_pu)
      .operate_milli_pu;
}

/// A line that is live from this end draws a charging current.
bool is_deenergized(const TerminalRecord& record) {
  constexpr std::int64_t kMaxNoiseCurrent = kCurrentUnitsPerPu / 50;
  return std::ranges::all_of(std::array<std::size_t, kPhaseCount>{0, 1, 2}, [&](std::size_t phase) {
    return compute_magnitude(decode_phase(record.currents, phase)) < kMaxNoiseCurrent;
  });
}

bool has_open_pole(const TerminalRecord& record) {
  // The lowest CurrentThresholds::detector.
  constexpr std::int64_t kMaxOpenPoleCurrent = kCurrentUnitsPerPu / 20;
  return std::ranges::any_of(std::array<std::size_t, kPhaseCount>{0, 1, 2}, [&](std::size_t phase) {
    return compute_magnitude(decode_phase(record.currents, phase)) <
           kMaxOpenPoleCurrent + std::abs(record.currents.charging_bound * get_scale(record.currents));
  });
}

}  // namespace

std::optional<Tick> TripDelayTimer::add_records(const ZoneSettings& settings, Tick tick, const RecordSummary& summary,
                                                const RuleResult& result) {
  if (tick <= last_tick_) {
    return std::nullopt;
  }
  const bool follows_gap = tick > std::exchange(last_tick_, tick) + kMaxOnsetGap;
  const bool is_isolated = !summary.has_flag(TerminalFlag::breaker_closed);
  const bool is_operating = result.is_trip || result.delayed_start;
  if (!result.is_healthy) {
    const std::int64_t current = compute_largest_differential(settings, summary.get_records());
    const bool has_risen = current > std::max<std::int64_t>(settings.pickup_milli_pu, kMinRiseFactor * lowest_current_);
    last_rise_tick_ = has_risen ? tick : last_rise_tick_;
    lowest_current_ = has_risen ? current : std::min(lowest_current_, current);
    detect_fall(tick, current);
  } else if (reference_current_ > 0) {
    decay_end_ = extrapolate_decay(tick, compute_largest_differential(settings, summary.get_records()));
    reference_current_ = 0;
  }
  if (!result.is_healthy && tick > cleared_tick_ + kPhasorDecayTime) {
    return_tick_ = std::min(return_tick_, tick);
    if (!is_isolated || is_operating) {
      update_fault(tick, summary.get_records(), is_operating);
      if (follows_gap && fault_.first_tick == tick) {
        fault_.onset = find_onset(settings, tick, summary.get_records(), result);
      }
    }
  }
  const Timestamp latest_end = fault_.onset + get_trip_delay(settings) + kMaxOvershoot;
  if (fault_.first_tick <= cleared_tick_ || tick > latest_end + kPhasorDecayTime) {
    return std::nullopt;
  }
  const bool is_cleared = (is_isolated && tick <= std::min(latest_end, fault_.last_tick + kMaxOpeningSpread)) ||
                          (result.is_healthy && decay_end_ <= latest_end + kPhasorDecayTime &&
                           fault_.first_operating_tick != Tick::max() && is_fault_interrupted(summary.get_records()));
  if (!is_cleared) {
    return std::nullopt;
  }
  cleared_tick_ = tick;
  return_tick_ = Tick::max();
  return find_fault_start();
}

Tick TripDelayTimer::find_fault_start() const {
  if (fault_.first_operating_tick <= fault_.first_tick + kCheckpointInterval) {
    return fault_.first_tick;
  }
  // An earlier mismatch, as of a CT that an external fault saturated, is not this fault.
  const Tick start = fault_.first_operating_tick != Tick::max() ? fault_.last_restrained_tick : last_rise_tick_;
  return start > fault_.first_tick + kCheckpointInterval ? start : fault_.first_tick;
}

Timestamp TripDelayTimer::extrapolate_decay(Tick tick, std::int64_t current) const {
  const std::int64_t fall = last_current_ - current;
  const Duration interval = std::min<Duration>(tick - last_current_tick_, kPhasorDecayTime);
  return tick + (fall > 0 ? std::min<Duration>(interval * current / fall, kMaxOvershoot) : kMaxOvershoot);
}

void TripDelayTimer::detect_fall(Tick tick, std::int64_t current) {
  last_current_ = current;
  last_current_tick_ = tick;
  if (100 * current < (100 - kFallPercent) * reference_current_) {
    last_fall_tick_ = tick;
    reference_current_ = current;
  }
  reference_current_ = std::max(reference_current_ * kReferenceRetentionPerMille / 1000, current);
}

void TripDelayTimer::update_fault(Tick tick, ZoneRecords records, bool is_operating) {
  if (tick > fault_.last_tick + kMaxOpeningSpread || fault_.first_tick <= cleared_tick_) {
    fault_ = {.first_tick = tick, .onset = tick};
  }
  fault_.last_tick = tick;
  if (is_operating) {
    fault_.first_operating_tick = std::min(fault_.first_operating_tick, tick);
  } else if (fault_.first_operating_tick == Tick::max()) {
    fault_.last_restrained_tick = tick;
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (records[index]->has_flag(TerminalFlag::breaker_closed)) {
      fault_.closed_terminals.set(index);
    }
    if (std::bitset<kPhaseCount>(records[index]->currents.overcurrent_phases).any()) {
      fault_.overcurrent_terminals.set(index);
    }
    if (records[index]->has_flag(TerminalFlag::breaker_failed)) {
      fault_.failed_terminals.set(index);
    }
  }
}

bool TripDelayTimer::is_fault_interrupted(ZoneRecords records) const {
  bool has_opened = false;
  bool may_be_masked = false;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const TerminalRecord& record = *records[index];
    if (fault_.failed_terminals[index] || !record.has_flag(TerminalFlag::breaker_closed)) {
      has_opened |= fault_.closed_terminals[index];
    } else if (record.has_flag(TerminalFlag::undervoltage)) {
      may_be_masked |= fault_.overcurrent_terminals[index] || !is_deenergized(record);
    } else if (has_open_pole(record)) {
      return true;
    }
  }
  return has_opened && !may_be_masked;
}

bool TripDelayTimer::permits_trip(const ZoneConfig& zone, const Window& window, Tick tick, ZoneRecords records) const {
  const std::chrono::milliseconds delay = get_trip_delay(zone.settings);
  // The fault may have operated in ticks that this master has not seen.
  const Tick expiry =
      std::max(std::min(fault_.first_operating_tick, window.start + kCheckpointInterval), fault_.last_restrained_tick) +
      delay;
  if (tick < expiry || tick >= window.start + delay + kMaxHoldTime) {
    return tick >= expiry;
  }
  // With persistent evidence no end waits for its interlock, so a clearance cannot stop the trip at only some ends.
  return tick > last_fall_tick_ + kFallHoldTime && (!is_branch_zone(zone) || tick >= expiry + kPhasorDecayTime ||
                                                    is_differential_persistent(zone.settings, records));
}

}  // namespace wabp
