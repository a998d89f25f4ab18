#include "protection/measurement/two_cores/voltage_monitor.hpp"

#include <numeric>
#include <utility>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"

namespace wabp {
namespace {

/// A fault at the documented pickup changes the voltage of a 20,000 MVA bus by this much.
constexpr double kDisturbancePu = 0.002;
/// Above the increment that 0.5 Hz of frequency deviation causes.
constexpr double kEventIncrementPu = 0.1;
/// Half of what one reversed phase of a VT gives.
constexpr double kMaxSettledResidualPu = 1;
constexpr double kMinSettledVoltagePu = 0.8;
constexpr double kMaxFaultTangent = 0.5;
constexpr double kFaultVoltageErrorPu = 0.05;
constexpr std::chrono::milliseconds kVtDistrustTime = 60s;
constexpr double kDeadBusVoltagePu = 0.1;
constexpr std::chrono::milliseconds kVoltageSettlingTime = 10ms;

}  // namespace

void VoltageMonitor::add_sample(Tick tick, const BusMeasurement& measurement, double superimposed_pu,
                                bool has_failed_vt, bool is_swinging) {
  is_swinging_ = is_swinging;
  follows_gap_ = tick != std::exchange(tick_, tick) + 1ms;
  voltage_ = has_failed_vt ? ThreePhase{} : measurement.voltage;
  previous_increment_ = std::exchange(increment_, measurement.increment);
  const auto& [a, b, c] = measurement.voltage;
  const bool is_unsettled = has_failed_vt || get_magnitude(a + b + c) > kMaxSettledResidualPu ||
                            get_max_value(increment_) > kEventIncrementPu || (!is_swinging && find_low_phases().any());
  is_disturbed_ = is_unsettled || superimposed_pu > kDisturbancePu;
  is_dead_ = get_max_magnitude(measurement.voltage) < kDeadBusVoltagePu;
  unsettled_ticks_ <<= 1;
  unsettled_ticks_[0] = is_unsettled;
  if (unsettled_ticks_[kOnsetDelay]) {
    settled_from_ = std::max(settled_from_, tick + kVoltageSettlingTime);
  }
  // A VT that reverses passes through 0, and then reads a normal magnitude.
  if (has_failed_vt) {
    settled_from_ = tick + kVtDistrustTime;
  }
}

PhaseSet VoltageMonitor::find_low_phases() const {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = get_magnitude(voltage_[phase]) < kMinSettledVoltagePu;
  }
  return phases;
}

bool VoltageMonitor::is_unchanged() const { return !follows_gap_ && get_max_value(increment_) < 2 * kDisturbancePu; }

bool VoltageMonitor::is_resistive(const ThreePhase& current) const {
  const Phasor power = compute_complex_power(voltage_, current);
  return std::abs(power.imag()) < kMaxFaultTangent * power.real() + kFaultVoltageErrorPu * get_max_magnitude(current);
}

double VoltageMonitor::compute_power(const PhaseSamples& current_increment) const {
  return std::inner_product(increment_.begin(), increment_.end(), current_increment.begin(), 0.0);
}

/// The network behind a terminal is passive, so an event in front sends it energy.
bool VoltageMonitor::is_forward(const PhaseSamples& current_increment, double power) const {
  const std::size_t phase = find_largest_phase(current_increment);
  // The sum alone could rest on the other phases while the faulted phase's VT has failed.
  return increment_[phase] * current_increment[phase] < -kDisturbancePu * std::abs(current_increment[phase]) &&
         power < 0;
}

/// The mean of two ticks' voltages belongs to the change of the current between them. The later voltage alone has
/// already reversed in the tick that holds the current's crest.
bool VoltageMonitor::is_forward_rise(std::size_t phase, double current_increment_pu) const {
  return (increment_[phase] + previous_increment_[phase]) * current_increment_pu < 0;
}

}  // namespace wabp
