#include "protection/measurement/bus_current_check.hpp"

#include <algorithm>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The noise of a sum of currents, and the errors of class 5P as a share of their magnitudes.
constexpr double kSumNoisePu = 0.1;
constexpr double kSumErrorRatio = 0.025;
/// A current under this share of its mean in the last tick is the tail of an impulse, or near a zero crossing.
constexpr double kMinSampleToMeanRatio = 0.3;
/// Longer than any breaker's failure takes to clear. A current that outlasts it may be an induced one.
constexpr int kOpeningTimeoutTicks = 500;
/// A load of this multiple of a breaker's current has another source.
constexpr double kMinLoadToIdleRatio = 4;
/// Longer than a zero crossing of a tick current's ripple.
constexpr int kMinPauseTickCount = 3;
/// The phasors and the increments hold an interrupted current for this long.
constexpr int kDecayTickCount = kFilterSettlingTime.count() + 1;

/// Unlike the change of the phasors, does not grow at an off-nominal frequency.
double compute_magnitude_change(const ThreePhase& voltage, const ThreePhase& reference) {
  double change_pu = 0;
  for (std::size_t phase = 0; phase < voltage.size(); ++phase) {
    change_pu = std::max(change_pu, std::abs(get_magnitude(voltage[phase]) - get_magnitude(reference[phase])));
  }
  return change_pu;
}

}  // namespace

void BusCurrentCheck::add_reading(std::size_t position, const CoreMeasurement& reading, bool is_breaker_closed,
                                  bool is_foreign) {
  const double current_pu = get_max_magnitude(reading.current);
  const bool has_current = current_pu > kSumNoisePu;
  impulse_error_pu_ += reading.impulse_error_pu;
  int& remaining_ticks = remaining_opening_ticks_[position];
  if (is_breaker_closed) {
    remaining_ticks = kOpeningTimeoutTicks;
  } else {
    remaining_ticks = has_current ? std::max(remaining_ticks - 1, 0) : 0;
  }
  conducting_breakers_[position] = has_current && conducting_breakers_[position];
  const bool has_increment =
      std::ranges::any_of(reading.increment, [](double increment_pu) { return std::abs(increment_pu) > kSumNoisePu; });
  const bool is_isolated = isolated_breakers_[position] =
      (has_current || has_increment) && remaining_ticks == 0 && !conducting_breakers_[position];
  update_conduction(position, reading, has_current || has_increment);
  if (is_breaker_closed && !is_foreign) {
    largest_current_pu_ = std::max(largest_current_pu_, std::min(current_pu, get_max_magnitude(reading.tick_current)));
  }
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    Sums& sums = sums_[phase];
    sums.mismatch += reading.current[phase];
    sums.isolated_current += is_isolated ? reading.current[phase] : 0;
    sums.restraint_pu += get_magnitude(reading.current[phase]);
    sums.sample_pu += reading.samples[phase];
    sums.increment_pu += reading.increment[phase];
  }
}

void BusCurrentCheck::update_conduction(std::size_t position, const CoreMeasurement& reading, bool has_current) {
  auto& [idle_current_pu, pause_tick_count] = pauses_[position];
  const double current_pu = get_max_magnitude(reading.current);
  const double tick_current_pu = get_max_magnitude(reading.tick_current);
  const int previous_tick_count = pause_tick_count;
  // The pause of a saturated CT unbalances the bus section.
  const bool is_paused = tick_current_pu < kSumNoisePu &&
                         (previous_tick_count >= kMinPauseTickCount ||
                          (balanced_tick_count_ > 0 && (previous_tick_count > 0 || current_pu > 2 * kSumNoisePu)));
  pause_tick_count = is_paused && has_current && previous_tick_count < kDecayTickCount ? previous_tick_count + 1 : 0;
  if (!has_current || pause_tick_count >= kMinPauseTickCount) {
    idle_current_pu = has_current ? tick_current_pu : current_pu;
    resumed_breakers_.reset(position);
  } else if (idle_current_pu) {
    resumed_breakers_[position] = load_pu_ > std::max(kSumNoisePu, kMinLoadToIdleRatio * *idle_current_pu);
    if (resumed_breakers_[position] && previous_tick_count > 0) {
      remaining_decay_ticks_ = std::max(remaining_decay_ticks_, kDecayTickCount - previous_tick_count);
    }
    idle_current_pu.reset();
    balanced_tick_count_ = 0;
  }
}

double BusCurrentCheck::update_healthy_bound(const BusMeasurement& bus, bool is_disturbed) {
  const auto& [a, b, c] = sums_;
  const ThreePhase current{-a.mismatch, -b.mismatch, -c.mismatch};
  const PhaseSamples increment{-a.increment_pu, -b.increment_pu, -c.increment_pu};
  reference_voltage_ = is_disturbed ? reference_voltage_ : bus.voltage;
  change_ = {.tick = change_.tick + 1ms,
             .is_disturbed = is_disturbed,
             .current_change = current,
             .current_increment = increment,
             .current_step = subtract_phasors(current, change_.current_change),
             .voltage_change_pu = compute_magnitude_change(bus.voltage, reference_voltage_),
             .voltage_step_pu = get_max_magnitude(subtract_phasors(bus.voltage, change_.voltage)),
             .voltage = bus.voltage,
             .voltage_samples = bus.samples,
             .impulse_error_pu = std::exchange(impulse_error_pu_, 0),
             .is_from_waveforms = bus.samples.has_value()};
  switching_bound_.update_bound(change_);
  return std::max(switching_bound_.get_bound(), change_.impulse_error_pu);
}

PhaseSet BusCurrentCheck::finish_tick(const BusMeasurement& bus) {
  PhaseSet phases;
  bool is_balanced = true;
  bool has_increment = false;
  bool needs_open_breakers = false;
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    const Sums& sums = sums_[phase];
    const double tolerance_pu = kSumNoisePu + kSumErrorRatio * sums.restraint_pu;
    const double mismatch_pu = get_magnitude(sums.mismatch);
    const double connected_mismatch_pu = get_magnitude(sums.mismatch - sums.isolated_current);
    const bool is_flowing =
        !bus.samples ||
        std::abs(sums.sample_pu) > std::max(tolerance_pu, kMinSampleToMeanRatio * std::abs(sums.increment_pu));
    phases[phase] = is_flowing && connected_mismatch_pu >= mismatch_pu / 2;
    is_balanced &= mismatch_pu < tolerance_pu;
    has_increment |= std::abs(sums.increment_pu) > 2 * tolerance_pu;
    needs_open_breakers |= connected_mismatch_pu > 2 * tolerance_pu;
  }
  conducting_breakers_ |= is_balanced && needs_open_breakers ? isolated_breakers_ : TerminalSet{};
  const double largest_current_pu = std::exchange(largest_current_pu_, 0);
  load_pu_ = is_balanced ? largest_current_pu : load_pu_;
  balanced_tick_count_ = is_balanced ? std::min<int>(balanced_tick_count_ + 1, kFilterSettlingTime.count()) : 0;
  if (balanced_tick_count_ == kFilterSettlingTime.count()) {
    resumed_breakers_.reset();
  }
  const double healthy_bound_pu = update_healthy_bound(bus, !is_balanced || has_increment);
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    phases[phase] = phases[phase] && get_magnitude(sums_[phase].mismatch) >= healthy_bound_pu;
  }
  sums_ = {};
  remaining_decay_ticks_ = std::max(remaining_decay_ticks_ - 1, 0);
  return remaining_decay_ticks_ > 0 ? PhaseSet{} : phases;
}

}  // namespace wabp
