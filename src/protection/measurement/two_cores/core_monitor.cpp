#include "protection/measurement/two_cores/core_monitor.hpp"

#include <limits>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// An increment of one tick has about four times the noise of a phasor.
constexpr double kOnsetPickupMultiple = 6;
/// Above the increment that 0.5 Hz of frequency deviation causes in a load current.
constexpr double kOnsetLoadRatio = 0.1;
constexpr double kMaxDistortionRatio = 0.04;
/// Above what a slip of 3 Hz leaks into the harmonics.
constexpr double kHeavyDistortionRatio = 0.1;
/// A CT that saturates 1.5 ms after an inception loses at most this multiple of its largest increment in half a cycle.
constexpr double kThroughPeakRatio = 2;
constexpr double kNegligiblePickupMultiple = 4;
/// The RMS value of a fully offset current is 35% of its peak.
constexpr double kMinPeakShare = 0.3;
/// The increment of a load current that reverses.
constexpr double kMaxLoadIncrementRatio = 2.83;
constexpr double kSettledStepRatio = 0.01;
/// In each tick.
constexpr double kEnergyRetention = 0.85;
/// From an event to its last onset.
constexpr std::chrono::milliseconds kMaxOnsetDelay = 6ms;
/// The DC component of a unipolar current is at least 71% of the RMS value of its second harmonic.
constexpr double kMinDcToSecondHarmonicRatio = 0.5;
/// Inrush can flow for this long after its DC component has saturated a core, which then no longer reads it.
constexpr std::chrono::milliseconds kMaxInrushDuration = 10s;

}  // namespace

void CoreMonitor::add_reading(const CoreMeasurement& reading, const VoltageMonitor& voltage, TerminalState state) {
  tick_ = voltage.get_tick();
  const bool follows_gap = voltage.follows_gap() || !reading_.is_valid;
  const PhaseSamples previous_increment = reading_.increment;
  const bool was_overloaded = is_overloaded();
  update_phase_history(reading);
  reading_ = reading;
  low_voltage_phases_ = voltage.find_low_phases();
  const double leakage_pu = voltage.is_swinging() ? kHeavyDistortionRatio * max_magnitude_pu_ : 0;
  if (reading.second_harmonic_pu < thresholds_pu_.pickup + leakage_pu) {
    last_sinusoidal_tick_ = tick_;
  }
  if (follows_gap || reading.second_harmonic_pu <
                         thresholds_pu_.pickup + std::max(leakage_pu, kMaxDistortionRatio * max_magnitude_pu_)) {
    last_symmetric_tick_ = tick_;
  }
  const double increment_pu = get_max_value(reading.increment);
  const double threshold_pu = get_onset_threshold();
  // A pole that closes is an event in front of the terminal, but may pass the current of a fault behind it.
  const bool is_forward = update_direction(voltage, previous_increment) && !state.may_be_closing;
  if (onsets_.detect_onset(tick_, has_ended(find_largest_phase(reading.increment)) ? 0 : increment_pu, threshold_pu)) {
    classify_onset(is_forward, voltage);
  }
  has_overcurrent_ = state.has_overcurrent && !state.may_be_closing;
  // A core that saturates at once shows its overcurrent only in the first increments.
  const bool has_large_increment = increment_pu > threshold_pu + kMaxLoadIncrementRatio * through_load_pu_;
  if (state.may_be_closing || state.has_overcurrent || has_large_increment) {
    offset_until_ = state.may_be_closing ? Tick{} : tick_ + kMaxOffsetDuration;
  }
  const bool is_active = state.has_overcurrent || increment_pu > threshold_pu;
  // Inrush repeats in each cycle, so it has no increment, and may grow without an onset.
  const bool may_pass_inrush = is_unipolar() && (may_be_external() || !may_have_offset());
  update_overload(was_overloaded);
  if (follows_gap || may_pass_inrush || (may_be_external() && is_active)) {
    external_until_ = tick_ + kExternalHoldTime;
  }
  // A pole that closes into a fault behind the terminal raises the voltage, so a collapse proves a fault in front.
  if (tick_ < idle_pole_onset_ + kErrorHoldTime && voltage.find_low_phases().any() && energy_ < 0 &&
      tick_ >= through_end_) {
    external_until_ = {};
  }
  const bool may_be_reverse = !is_forward && (energy_ > 0 || (may_be_external() && tick_ >= forward_rise_end_));
  update_through_bounds(previous_increment, may_be_reverse,
                        is_active || std::ranges::max(last_distorted_ticks_) == tick_);
  update_offsets();
}

bool CoreMonitor::update_direction(const VoltageMonitor& voltage, const PhaseSamples& previous_increment) {
  const PhaseSamples& increment = reading_.increment;
  const double power = voltage.compute_power(increment);
  // An onset's direction may be that of an earlier event or of a failing VT. The energy since then corrects it.
  energy_ = kEnergyRetention * energy_ + power;
  const std::size_t phase = find_largest_phase(increment);
  const bool has_risen = previous_increment[phase] * (increment[phase] - previous_increment[phase]) > 0;
  // A falling current returns what an event in front has stored in the source's inductance, and the sum has decayed.
  if (!has_risen && tick_ < forward_rise_end_) {
    energy_ = std::min(energy_, 0.0);
  }
  // Near the current's crest, the voltage is too small for a direction of its own.
  is_forward_ = voltage.is_forward(increment, power) ||
                (is_forward_ && has_risen && energy_ < 0 && voltage.is_forward_rise(phase, increment[phase]));
  return is_forward_;
}

/// A swing can saturate a CT without any onset.
void CoreMonitor::update_overload(bool was_overloaded) {
  has_through_overload_ =
      is_overloaded() && (was_overloaded ? has_through_overload_ : tick_ > forward_rise_end_ + kExternalHoldTime);
  if (has_through_overload_) {
    external_until_ = tick_ + kExternalHoldTime;
  }
}

void CoreMonitor::update_offsets() {
  if (get_max_value(reading_.dc_offset) >
      std::max(thresholds_pu_.pickup, kMinDcToSecondHarmonicRatio * reading_.second_harmonic_pu)) {
    first_dc_tick_ = tick_ < last_dc_tick_ + kMaxInrushDuration ? first_dc_tick_ : tick_;
    last_dc_tick_ = tick_;
  }
  for (std::size_t phase = 0; phase < offset_losses_.size(); ++phase) {
    // A pole that closes between two sources is in front of both ends, although its current passes through.
    const bool may_pass_through = through_bounds_pu_[phase] > 0 || (may_be_external() && was_recently_idle(phase));
    offset_losses_[phase].update_bound(may_pass_through ? std::abs(reading_.dc_offset[phase]) : 0,
                                       magnitudes_pu_[phase]);
  }
}

bool CoreMonitor::is_unipolar() const {
  return tick_ > std::max(last_symmetric_tick_, first_dc_tick_) + kErrorHoldTime &&
         tick_ < last_dc_tick_ + kMaxInrushDuration;
}

void CoreMonitor::update_phase_history(const CoreMeasurement& reading) {
  for (std::size_t phase = 0; phase < steps_pu_.size(); ++phase) {
    steps_pu_[phase] = get_magnitude(reading.current[phase] - reading_.current[phase]);
    const double current_pu = get_magnitude(reading.current[phase]);
    peaks_pu_[phase] = std::max({kOffsetRetention * peaks_pu_[phase], current_pu, std::abs(reading.increment[phase])});
    if (current_pu < thresholds_pu_.pickup) {
      last_idle_ticks_[phase] = tick_;
    }
    if (reading.distortion_pu[phase] > thresholds_pu_.pickup + kMaxDistortionRatio * current_pu) {
      last_distorted_ticks_[phase] = tick_;
    }
    if (reading.distortion_pu[phase] > thresholds_pu_.pickup + kHeavyDistortionRatio * current_pu) {
      last_heavily_distorted_ticks_[phase] = tick_;
    }
    magnitudes_pu_[phase] = current_pu;
    distorted_phases_[phase] = tick_ < last_distorted_ticks_[phase] + kDistortionHoldTime;
  }
  max_magnitude_pu_ = std::ranges::max(magnitudes_pu_);
}

void CoreMonitor::copy_directions(const CoreMonitor& other) {
  energy_ = other.energy_;
  onsets_ = other.onsets_;
  external_until_ = other.external_until_;
  through_bounds_pu_ = other.through_bounds_pu_;
  through_end_ = other.through_end_;
  forward_rise_end_ = other.forward_rise_end_;
  idle_pole_onset_ = other.idle_pole_onset_;
  last_reverse_onset_ = other.last_reverse_onset_;
}

void CoreMonitor::classify_onset(bool is_forward, const VoltageMonitor& voltage) {
  // An event's first tick may hold too little of it for a direction, so an onset in the next tick overrules it.
  if (is_forward && tick_ == last_reverse_onset_.tick + 1ms) {
    external_until_ = last_reverse_onset_.external_until;
    through_end_ = last_reverse_onset_.through_end;
  } else if (!is_forward) {
    last_reverse_onset_ = {tick_, external_until_, through_end_};
  }
  forward_rise_end_ = is_forward ? tick_ + kErrorHoldTime : Tick{};
  // The status stays closed while one pole is open.
  const bool had_idle_pole = tick_ < std::ranges::max(last_idle_ticks_) + kMaxOnsetDelay;
  // A current that rises slowly has further onsets after its own event has changed the voltage.
  const bool is_same_event = has_forward_onset() && tick_ < forward_until_ - kErrorHoldTime + kMaxOnsetDelay;
  if (is_forward && had_idle_pole && voltage.was_settled() && voltage.find_low_phases().none() && !may_be_external()) {
    idle_pole_onset_ = tick_;
  } else if (!is_forward || tick_ >= idle_pole_onset_ + kMaxOnsetDelay) {
    idle_pole_onset_ = {};
  }
  if (!is_forward || (!is_same_event && (had_idle_pole || !voltage.was_settled()))) {
    external_until_ = tick_ + kExternalHoldTime;
  } else if (tick_ < last_sinusoidal_tick_ + kMaxOnsetDelay) {
    forward_until_ = tick_ + kErrorHoldTime;
  }
}

/// The voltage's sign gives a direction only while the current rises.
void CoreMonitor::update_through_bounds(const PhaseSamples& previous_increment, bool may_be_reverse, bool is_active) {
  if (tick_ >= through_end_) {
    through_bounds_pu_ = {};
    through_load_pu_ = max_magnitude_pu_;
  } else if (is_active) {
    through_end_ = tick_ + kErrorHoldTime;
  }
  for (std::size_t phase = 0; may_be_reverse && phase < through_bounds_pu_.size(); ++phase) {
    const double increment_pu = std::abs(reading_.increment[phase]);
    if (!has_ended(phase) && increment_pu > std::max(get_onset_threshold(), std::abs(previous_increment[phase]))) {
      through_bounds_pu_[phase] =
          std::max(through_bounds_pu_[phase], kThroughPeakRatio * increment_pu + through_load_pu_);
      through_end_ = tick_ + kErrorHoldTime;
      external_until_ = tick_ + kExternalHoldTime;
    }
  }
}

double CoreMonitor::get_through_bound(std::size_t phase, bool is_within_rating) const {
  // Only an event in front of the terminal explains a distortion without saturation by a through current.
  if (!is_heavily_distorted(phase) || tick_ < forward_rise_end_) {
    return through_bounds_pu_[phase];
  }
  return is_within_rating ? std::max(through_bounds_pu_[phase], kThroughPeakRatio * peaks_pu_[phase])
                          : std::numeric_limits<double>::infinity();
}

bool CoreMonitor::has_ended(std::size_t phase) const {
  return get_magnitude(reading_.tick_current[phase]) < kNegligiblePickupMultiple * thresholds_pu_.pickup;
}

bool CoreMonitor::is_negligible(std::size_t phase) const {
  return magnitudes_pu_[phase] < kNegligiblePickupMultiple * thresholds_pu_.pickup;
}

bool CoreMonitor::has_collapsed(std::size_t phase) const {
  return is_negligible(phase) || (low_voltage_phases_[phase] && !is_heavily_distorted(phase) &&
                                  magnitudes_pu_[phase] < kMinPeakShare * peaks_pu_[phase]);
}

bool CoreMonitor::has_lost_reading(std::size_t phase) const {
  return peaks_pu_[phase] > kNegligiblePickupMultiple * thresholds_pu_.pickup &&
         std::max(magnitudes_pu_[phase], get_magnitude(reading_.tick_current[phase])) <
             kMinPeakShare * peaks_pu_[phase];
}

bool CoreMonitor::carries_current() const { return max_magnitude_pu_ > thresholds_pu_.detector; }

bool CoreMonitor::is_overloaded() const {
  return thresholds_pu_.rating > 0 && max_magnitude_pu_ > thresholds_pu_.rating;
}

bool CoreMonitor::is_settled() const {
  return distorted_phases_.none() && get_max_step() < thresholds_pu_.pickup / 2 + kSettledStepRatio * max_magnitude_pu_;
}

double CoreMonitor::get_onset_threshold() const {
  return kOnsetPickupMultiple * thresholds_pu_.pickup + kOnsetLoadRatio * max_magnitude_pu_;
}

}  // namespace wabp
