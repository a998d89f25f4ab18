#include "measurement/two_cores/core_monitor.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// An increment of one tick has about four times the noise of a phasor.
constexpr double kOnsetPickupMultiple = 6;
/// Above the increment that 0.5 Hz of frequency deviation causes in a load current.
constexpr double kOnsetLoadRatio = 0.1;
constexpr double kMaxDistortionRatio = 0.04;
/// From an event to its last onset.
constexpr std::chrono::milliseconds kMaxOnsetDelay = 6ms;

}  // namespace

void CoreMonitor::add_reading(const CoreMeasurement& reading, const VoltageMonitor& voltage, bool has_overcurrent) {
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
    classify_onset(voltage);
  }
  if (follows_gap || (may_be_external() && (has_overcurrent || increment_pu > threshold_pu))) {
    external_until_ = tick_ + kExternalHoldTime;
  }
}

void CoreMonitor::classify_onset(const VoltageMonitor& voltage) {
  // A pole that closes is an event in front of the terminal, but may pass the current of a fault behind it.
  const bool may_have_closed = tick_ < std::ranges::max(last_idle_ticks_) + kMaxOnsetDelay;
  if (may_have_closed || !voltage.proves_forward_event(reading_.increment)) {
    external_until_ = tick_ + kExternalHoldTime;
  } else if (tick_ < last_sinusoidal_tick_ + kMaxOnsetDelay) {
    forward_until_ = tick_ + kErrorHoldTime;
  }
}

double CoreMonitor::get_onset_threshold() const {
  return kOnsetPickupMultiple * thresholds_pu_.pickup + kOnsetLoadRatio * get_max_magnitude(reading_.current);
}

}  // namespace wabp
