#include "protection/rule/trip_delay_timer.hpp"

#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// After an interruption, the phasor falls by this share within 3 ms, and again within each kFallHoldTime.
constexpr std::int64_t kFallPercent = 8;
constexpr Duration kFallHoldTime = 8ms;
/// A double busbar selects the fault of another busbar this long after the first has left the phasors.
constexpr Duration kReselectionTime = 12ms;
/// In each tick. It follows a generator's decaying current.
constexpr std::int64_t kReferenceRetentionPerMille = 995;
/// From the window's start plus the delay. The rule finds the window for 64 ms from then.
constexpr Duration kMaxHoldTime = 56ms;

}  // namespace

void TripDelayTimer::add_samples(Tick previous_tick, Tick tick, const PhaseSamples& samples) {
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    Phase& phase = phases_[index];
    const auto [current, is_active, is_operating] = samples[index];
    if (phase.is_active && (!is_active || 100 * current < (100 - kFallPercent) * phase.reference_current)) {
      phase.last_fall_tick = tick;
      phase.reference_current = current;
    }
    phase.reference_current = std::max(phase.reference_current * kReferenceRetentionPerMille / 1000, current);
    if (is_active && !phase.is_active && tick > phase.last_fall_tick + kMaxFaultPause) {
      phase = {.reference_current = current};
    }
    phase.first_tick = is_active ? std::min(phase.first_tick, tick) : phase.first_tick;
    if (is_operating && phase.first_operating_tick == Tick::max()) {
      phase.first_operating_tick = tick;
      phase.last_restrained_tick = previous_tick;
    }
    phase.is_active = is_active;
    phase.is_operating = is_operating;
  }
}

void TripDelayTimer::backdate_operation(Tick tick) {
  for (Phase& phase : phases_) {
    if (phase.is_operating && tick < phase.first_operating_tick) {
      phase.first_operating_tick = tick;
      phase.last_restrained_tick = std::min(phase.last_restrained_tick, tick);
    }
  }
}

void TripDelayTimer::reset_phases(unsigned phases) {
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    phases_[index] = (phases >> index & 1U) != 0 ? Phase{} : phases_[index];
  }
}

unsigned TripDelayTimer::get_active_phases() const {
  unsigned phases = 0;
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    phases |= phases_[index].is_active ? 1U << index : 0U;
  }
  return phases;
}

Tick TripDelayTimer::get_first_tick() const {
  Tick tick = Tick::max();
  for (const Phase& phase : phases_) {
    tick = phase.is_active ? std::min(tick, phase.first_tick) : tick;
  }
  return tick;
}

Tick TripDelayTimer::get_first_operating_tick() const {
  Tick tick = Tick::max();
  for (const Phase& phase : phases_) {
    tick = phase.is_active ? std::min(tick, phase.first_operating_tick) : tick;
  }
  return tick;
}

Tick TripDelayTimer::get_last_fall_tick() const {
  return std::ranges::max(phases_, {}, &Phase::last_fall_tick).last_fall_tick;
}

bool TripDelayTimer::permits_trip(const ZoneConfig& zone, const Window& window, Tick tick, ZoneRecords records) const {
  const std::chrono::milliseconds delay = get_trip_delay(zone.settings);
  const Duration fall_hold_time = kFallHoldTime + (zone.busbar_breakers ? kReselectionTime : 0ms);
  const auto has_expired = [&](const Phase& phase) {
    // A fault that has moved to other phases within one window keeps the delay of its first phase.
    const bool has_moved = !phase.is_active && window.start <= phase.first_operating_tick &&
                           get_first_tick() <= phase.last_fall_tick - (kPhasorDecayTime - kFallHoldTime);
    if (phase.first_operating_tick == Tick::max() || !(phase.is_operating || has_moved)) {
      return false;
    }
    // The fault may have operated in ticks that this master has not seen.
    const Tick expiry =
        std::max(std::min(phase.first_operating_tick, window.start + kCheckpointInterval), phase.last_restrained_tick) +
        delay;
    if (tick < expiry || (!has_moved && tick >= window.start + delay + kMaxHoldTime)) {
      return tick >= expiry;
    }
    // With persistent evidence no end waits for its interlock, so a clearance cannot stop the trip at only some ends.
    return tick > (has_moved ? get_last_fall_tick() : phase.last_fall_tick) + fall_hold_time &&
           (!is_branch_zone(zone) || tick >= expiry + kPhasorDecayTime ||
            is_differential_persistent(zone.settings, records));
  };
  return get_active_phases() != 0 && std::ranges::any_of(phases_, has_expired);
}

}  // namespace wabp
