#include "measurement/mismatch_classifier.hpp"

#include "measurement/phasor_math.hpp"

namespace wabp {
namespace {

constexpr double kMismatchPickupPu = 0.04;
constexpr double kMismatchPickupRatio = 0.03;
/// A mismatch has ended once the bus has been balanced for this long.
constexpr Duration kResetTime = 10ms;
/// An open CT reads less than this.
constexpr double kNoiseCurrentPu = 0.012;

constexpr Duration kMaxInceptionTime = 12ms;
constexpr double kMinInceptionVoltageDropPu = 0.05;
constexpr double kMinInceptionVoltageStepPu = 0.015;

/// Longer than the phasor filter, so that no single transition passes for a steady state.
constexpr int kSteadySampleCount = 22;
constexpr double kMinSteadyVoltageChangePu = 0.001;
constexpr double kVoltageErrorPu = 0.01;
/// Largest ratio of reactive to active power in a fault.
constexpr double kMaxFaultReactanceRatio = 0.25;
constexpr double kCollapsedVoltagePu = 0.3;
constexpr double kMaxOutflowRatio = 0.12;

double get_mismatch_pickup(const BusSample& sample) {
  return kMismatchPickupPu + kMismatchPickupRatio * sample.restraint_pu;
}

/// Returns the magnitude of `phasors` in the direction of the mismatch, as the factor of the largest mismatch current.
Phasor project_on_mismatch(const ThreePhase& phasors, const BusSample& sample) {
  return compute_complex_power(phasors, sample.mismatch) * sample.mismatch_pu /
         compute_complex_power(sample.mismatch, sample.mismatch).real();
}

/// Returns whether one terminal's current satisfies `predicate(current, mismatch)` in every unbalanced phase.
template <class Predicate>
bool has_matching_terminal(const BusSample& sample, Predicate predicate) {
  const double pickup_pu = get_mismatch_pickup(sample);
  return std::any_of(sample.currents.begin(), sample.currents.end(), [&](const ThreePhase& current) {
    for (std::size_t phase = 0; phase < current.size(); ++phase) {
      if (get_magnitude(sample.mismatch[phase]) > pickup_pu && !predicate(current, phase)) {
        return false;
      }
    }
    return true;
  });
}

bool matches_reversed_ct(const BusSample& sample) {
  return has_matching_terminal(sample, [&](const ThreePhase& current, std::size_t phase) {
    return get_magnitude(sample.mismatch[phase] + 2.0 * current[phase]) < get_mismatch_pickup(sample);
  });
}

bool matches_open_ct(const BusSample& sample) {
  return has_matching_terminal(sample, [&](const ThreePhase& current, std::size_t phase) {
    return get_magnitude(current[phase]) < kNoiseCurrentPu && sample.closed_breakers[&current - sample.currents.data()];
  });
}

/// Returns whether a terminal carries fault current out of the bus, as a saturated CT still shows in an external fault.
bool has_outflow(const BusSample& sample) {
  return std::any_of(sample.currents.begin(), sample.currents.end(), [&](const ThreePhase& current) {
    return project_on_mismatch(current, sample).real() > kMaxOutflowRatio * sample.mismatch_pu;
  });
}

/// Returns whether each phase has either no mismatch or a large share of it. A CT that fails at the inception of an
/// external fault leaves the load current as a mismatch in the healthy phases.
bool has_fault_phase_pattern(const BusSample& sample) {
  return std::all_of(sample.mismatch.begin(), sample.mismatch.end(), [&](Phasor mismatch) {
    return get_magnitude(mismatch) < get_mismatch_pickup(sample) || get_magnitude(mismatch) > sample.mismatch_pu / 2;
  });
}

}  // namespace

MismatchClassifier::MismatchClassifier(std::size_t terminal_count) { baseline_.currents.resize(terminal_count); }

void MismatchClassifier::on_sample(const BusSample& sample, bool has_failed_vt) {
  if (sample.mismatch_pu <= get_mismatch_pickup(sample)) {
    on_balanced_sample(sample);
    return;
  }
  last_unbalanced_tick_ = sample.tick;
  if (state_ == BusState::balanced) {
    state_ = BusState::unbalanced;
    onset_ = sample.tick;
  }
  if (state_ == BusState::unbalanced) {
    state_ = classify_mismatch(sample, has_failed_vt);
  }
}

void MismatchClassifier::on_balanced_sample(const BusSample& sample) {
  steady_fault_count_ = ct_failure_count_ = 0;
  if (sample.tick >= last_unbalanced_tick_ + kResetTime) {
    state_ = BusState::balanced;
  }
  if (state_ == BusState::balanced) {
    baseline_voltage_step_pu_ = get_max_magnitude(subtract_phasors(sample.voltage, baseline_.voltage));
    baseline_ = sample;
  }
}

BusState MismatchClassifier::classify_mismatch(const BusSample& sample, bool has_failed_vt) {
  const bool matches_failed_ct = matches_open_ct(sample) || matches_reversed_ct(sample);
  const bool may_be_fault = !matches_failed_ct && !has_failed_vt && onset_ - baseline_.tick <= kResetTime;
  ct_failure_count_ = matches_failed_ct ? ct_failure_count_ + 1 : 0;
  steady_fault_count_ = may_be_fault && is_steady_fault(sample) ? steady_fault_count_ + 1 : 0;
  if (steady_fault_count_ >= kSteadySampleCount || (may_be_fault && is_fault_inception(sample))) {
    return BusState::faulted;
  }
  return ct_failure_count_ >= kSteadySampleCount ? BusState::ct_failed : BusState::unbalanced;
}

/// A heavy bus fault starts to collapse the voltage in the same tick in which the mismatch appears.
bool MismatchClassifier::is_fault_inception(const BusSample& sample) const {
  const Duration elapsed = sample.tick - baseline_.tick;
  const Phasor voltage_drop = project_on_mismatch(subtract_phasors(baseline_.voltage, sample.voltage), sample);
  // The source impedance is inductive, so the voltage drop leads the fault current.
  const double step_pu = voltage_drop.imag() / to_milliseconds(elapsed);
  return elapsed <= kMaxInceptionTime && voltage_drop.imag() > kMinInceptionVoltageDropPu &&
         voltage_drop.real() > -kVoltageErrorPu && step_pu > kMinInceptionVoltageStepPu &&
         step_pu > 2 * baseline_voltage_step_pu_ && !has_outflow(sample) && has_fault_phase_pattern(sample);
}

/// A fault is a resistance: its current is in phase with the bus voltage, or that voltage is zero.
bool MismatchClassifier::is_steady_fault(const BusSample& sample) const {
  const Phasor voltage = project_on_mismatch(sample.voltage, sample);
  const bool is_resistive = std::abs(voltage.imag()) < kVoltageErrorPu + kMaxFaultReactanceRatio * voltage.real();
  return is_resistive && (voltage.real() > kCollapsedVoltagePu || !has_outflow(sample)) &&
         get_max_magnitude(subtract_phasors(sample.voltage, baseline_.voltage)) > kMinSteadyVoltageChangePu;
}

}  // namespace wabp
