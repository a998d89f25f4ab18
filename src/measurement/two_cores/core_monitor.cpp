#include "measurement/two_cores/core_monitor.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// An increment of one tick has about four times the noise of a phasor.
constexpr double kOnsetPickupMultiple = 6;
/// Above the increment that 0.5 Hz of frequency deviation causes in a load current.
constexpr double kOnsetLoadRatio = 0.1;
constexpr double kMaxDistortionRatio = 0.04;
/// A CT that saturates 2 ms after an inception loses at most this multiple of its largest increment in half a cycle.
constexpr double kThroughPeakRatio = 1.5;
/// From an event to its last onset.
constexpr std::chrono::milliseconds kMaxOnsetDelay = 6ms;

}  // namespace

void CoreMonitor::add_reading(const CoreMeasurement& reading, const VoltageMonitor& voltage, TerminalState state) {
  tick_ = voltage.get_tick();
  const bool follows_gap = voltage.follows_gap() || !reading_.is_valid;
  for (std::size_t phase = 0; phase < steps_pu_.size(); ++phase) {
    steps_pu_[phase] = get_magnitude(reading.current[phase] - reading_.current[phase]);
    const double current_pu = get_magnitude(reading.current[phase]);
    if (current_pu < thresholds_pu_.pickup) {
      last_idle_ticks_[phase] = tick_;
    }
    if (reading.distortion_pu[phase] > thresholds_pu_.pickup + kMaxDistortionRatio * current_pu) {
      last_distorted_ticks_[phase] = tick_;
    }
  }
  reading_ = reading;
  if (reading.second_harmonic_pu < thresholds_pu_.pickup) {
    last_sinusoidal_tick_ = tick_;
  }
  const double increment_pu = get_max_value(reading.increment);
  const double threshold_pu = get_onset_threshold();
  if (onsets_.detect_onset(tick_, increment_pu, threshold_pu)) {
    classify_onset(voltage, state.may_be_closing);
  }
  const bool is_active = state.has_overcurrent || increment_pu > threshold_pu;
  if (follows_gap || (may_be_external() && is_active)) {
    external_until_ = tick_ + kExternalHoldTime;
  }
  update_through_bounds(is_active || std::ranges::max(last_distorted_ticks_) == tick_);
}

void CoreMonitor::classify_onset(const VoltageMonitor& voltage, bool may_be_closing) {
  // A pole that closes is an event in front of the terminal, but may pass the current of a fault behind it.
  const bool is_forward = !may_be_closing && voltage.is_forward(reading_.increment);
  if (!is_forward && tick_ >= through_rise_end_) {
    through_load_pu_ = get_max_magnitude(reading_.current);
  }
  through_rise_end_ = is_forward ? Tick{} : tick_ + kErrorHoldTime;
  // The status stays closed while one pole is open.
  const bool had_idle_pole = tick_ < std::ranges::max(last_idle_ticks_) + kMaxOnsetDelay;
  if (!is_forward || had_idle_pole || !voltage.was_settled()) {
    external_until_ = tick_ + kExternalHoldTime;
  } else if (tick_ < last_sinusoidal_tick_ + kMaxOnsetDelay) {
    forward_until_ = tick_ + kErrorHoldTime;
  }
}

void CoreMonitor::update_through_bounds(bool is_active) {
  if (tick_ >= through_end_) {
    through_bounds_pu_ = {};
  }
  const bool is_rising = tick_ < through_rise_end_;
  if (is_rising || (is_active && tick_ < through_end_)) {
    through_end_ = tick_ + kErrorHoldTime;
  }
  for (std::size_t phase = 0; is_rising && phase < through_bounds_pu_.size(); ++phase) {
    const double increment_pu = std::abs(reading_.increment[phase]);
    if (increment_pu > get_onset_threshold()) {
      through_bounds_pu_[phase] =
          std::max(through_bounds_pu_[phase], kThroughPeakRatio * increment_pu + through_load_pu_);
    }
  }
}

double CoreMonitor::get_onset_threshold() const {
  return kOnsetPickupMultiple * thresholds_pu_.pickup + kOnsetLoadRatio * get_max_magnitude(reading_.current);
}

}  // namespace wabp
