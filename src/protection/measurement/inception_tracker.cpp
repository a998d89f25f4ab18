#include "protection/measurement/inception_tracker.hpp"

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// Unit phasor at the typical angle of a source impedance, 75 degrees.
constexpr Phasor kImpedanceAngle{0.2588, 0.9659};
/// Exceeds the noise of a difference of two steps.
constexpr double kMinStepChangePu = 0.02;
constexpr double kMinFaultStepChangePu = 0.05;
/// An inception between two ticks changes the steps of both, and each is compared with the step two ticks earlier.
constexpr std::chrono::milliseconds kInceptionDuration = 3ms;
/// No CT saturates within this many ticks of an inception.
constexpr std::ptrdiff_t kWavefrontTickCount = 4;
constexpr double kMinWavefrontStepRatio = 3;
constexpr double kStepEnergyRetention = 0.9;

}  // namespace

bool is_reverse_change(const ThreePhase& voltage_change, const ThreePhase& current_change, double min_voltage_pu) {
  // The sum over the phases equals the sum over the positive, negative and zero sequences.
  const Phasor power = compute_complex_power(voltage_change, current_change);
  return project_phasor(power, kImpedanceAngle) > min_voltage_pu * get_max_magnitude(current_change);
}

bool has_voltage_fallen(const ThreePhase& voltage, const ThreePhase& voltage_change) {
  return compute_complex_power(voltage_change, subtract_phasors(voltage, voltage_change)).real() < 0;
}

void InceptionTracker::on_step(const BusSample& sample, const Step& step, double second_harmonic_pu,
                               Tick disturbed_since) {
  tick_ = sample.tick;
  second_harmonic_pu_ = second_harmonic_pu;
  if (has_ripple()) {
    std::shift_right(recent_steps_pu_.begin(), recent_steps_pu_.end(), 1);
    step_energy_ = kStepEnergyRetention * step_energy_ + compute_complex_power(step.voltage, step.current).real();
  }
  recent_steps_pu_.front() = get_max_magnitude(step.current);
  const ThreePhase current_change = subtract_phasors(step.current, previous_steps_.back().current);
  if (get_max_magnitude(current_change) > kMinStepChangePu) {
    classify_slope_change(sample, {subtract_phasors(step.voltage, previous_steps_.back().voltage), current_change},
                          disturbed_since);
  }
  previous_steps_ = {step, previous_steps_.front()};
}

void InceptionTracker::classify_slope_change(const BusSample& sample, const Step& change, Tick disturbed_since) {
  const bool is_large = get_max_magnitude(change.current) > kMinFaultStepChangePu;
  if (get_max_magnitude(change.voltage) < kMinReverseVoltagePu) {
    last_distortion_ = tick_;
    is_overcurrent_distorted_ |= is_large;
  }
  if (!has_voltage_fallen(sample.voltage, change.voltage)) {
    return;
  }
  if (is_reverse_change(change.voltage, change.current, kMinReverseVoltagePu)) {
    last_reverse_inception_ = tick_;
    last_forward_inception_ = {};
  } else if (tick_ > last_reverse_inception_ + kInceptionDuration &&
             is_reverse_change(change.voltage, scale_phasors(change.current, -1), kMinReverseVoltageStepPu)) {
    last_forward_inception_ = tick_;
    // Two CTs in series can reverse unnoticed, and no checkpoint may hold the current that they leave in the filter.
    if (is_large && sample.closed_breakers.count() == 2 && tick_ > disturbed_since + kInceptionDuration) {
      last_distortion_ = tick_;
    }
  }
}

/// A fault in front of the terminal sends its superimposed energy into the bus.
bool InceptionTracker::is_forward_wavefront() const {
  const auto* const boundary = recent_steps_pu_.begin() + kWavefrontTickCount;
  return step_energy_ < 0 && *std::max_element(recent_steps_pu_.begin(), boundary) >
                                 kMinWavefrontStepRatio * *std::max_element(boundary, recent_steps_pu_.end());
}

bool InceptionTracker::may_have_external_fault(bool has_fed_reverse_fault, bool is_reverse_plausible) const {
  if (may_be_distorted()) {
    return true;
  }
  if (!has_ripple()) {
    return has_fed_reverse_fault && tick_ >= last_forward_inception_ + kMaxReferenceAge;
  }
  // With a ripple, the slopes of every fault current point both ways in turn until it has settled.
  return has_fed_reverse_fault && !is_forward_wavefront() &&
         (is_reverse_plausible || std::ranges::max(recent_steps_pu_) > kMinStepChangePu);
}

/// A ripple takes the steps to zero twice a cycle, but not the second harmonic.
double InceptionTracker::get_step_bound() const {
  if (!has_ripple()) {
    return recent_steps_pu_.front();
  }
  return -std::max(recent_steps_pu_.front(),
                   std::clamp(std::ranges::max(recent_steps_pu_), second_harmonic_pu_ / 4, second_harmonic_pu_));
}

}  // namespace wabp
