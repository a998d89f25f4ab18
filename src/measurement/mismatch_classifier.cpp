#include "measurement/mismatch_classifier.hpp"

#include "core/phasor_math.hpp"
#include "measurement/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// A mismatch has ended once the bus has been balanced for this long.
constexpr Duration kResetTime = 10ms;

constexpr double kEnergizedVoltagePu = 0.8;
constexpr double kDeadBusLimitPu = 0.1;
constexpr double kHeavyVoltageDropPu = 0.05;
constexpr double kHeavyVoltageStepPu = 0.015;
constexpr double kMinVoltageChangePu = 0.001;
constexpr double kRampNoisePu = 0.025;
constexpr double kRampToleranceRatio = 0.005;

/// Longer than the phasor filter, so that no single transition passes for a steady state.
constexpr int kSteadySampleCount = 22;
constexpr double kResistanceTolerance = 0.12;
/// The limit for any bus fault, and for one whose currents a failed CT explains as well.
constexpr ReactanceLimit kReactanceLimit{kVoltageErrorPu, 0.25};
constexpr ReactanceLimit kAmbiguousReactanceLimit{0.0005, 0.01};

}  // namespace

MismatchClassifier::MismatchClassifier(std::size_t terminal_count, TerminalSet branch_terminals)
    : branch_terminals_(branch_terminals) {
  baseline_.currents.resize(terminal_count);
  energized_sample_ = baseline_;
}

void MismatchClassifier::on_sample(const BusSample& sample, bool has_failed_vt) {
  if (sample.mismatch_pu <= get_mismatch_pickup(sample)) {
    on_balanced_sample(sample);
    return;
  }
  last_unbalanced_tick_ = sample.tick;
  if (state_ == BusState::balanced) {
    state_ = BusState::unbalanced;
    onset_ = sample.tick;
    is_single_step_ = false;
    has_voltage_collapsed_ =
        get_max_magnitude(subtract_phasors(sample.voltage, get_load_sample().voltage)) > kHeavyVoltageStepPu;
  }
  if (state_ == BusState::unbalanced) {
    state_ = classify_mismatch(sample, !has_failed_vt && onset_ - baseline_.tick <= kResetTime);
  }
}

void MismatchClassifier::on_balanced_sample(const BusSample& sample) {
  steady_fault_count_ = ct_failure_count_ = 0;
  if (sample.tick >= last_unbalanced_tick_ + kResetTime) {
    state_ = BusState::balanced;
  }
  if (state_ == BusState::balanced) {
    distrusted_cts_.reset();
    baseline_voltage_step_pu_ = get_max_magnitude(subtract_phasors(sample.voltage, baseline_.voltage));
    baseline_ = sample;
    if (sample.tick == get_checkpoint_tick(sample.tick) && get_min_magnitude(sample.voltage) > kEnergizedVoltagePu) {
      energized_sample_ = sample;
    }
  }
}

/// Returns the latest sample that shows which CTs work: `baseline_`, unless the bus was dead then.
const BusSample& MismatchClassifier::get_load_sample() const {
  const bool was_dead = get_max_magnitude(baseline_.voltage) + baseline_.restraint_pu < kDeadBusLimitPu;
  return was_dead ? energized_sample_ : baseline_;
}

BusState MismatchClassifier::classify_mismatch(const BusSample& sample, bool has_baseline) {
  if (has_baseline && is_heavy_fault_inception(sample)) {
    return BusState::faulted;
  }
  test_ramp(sample);
  // A bus fault that follows can cancel such a CT's error in the mismatch, which then no longer bounds that error.
  if (has_baseline && get_max_magnitude(subtract_phasors(sample.voltage, baseline_.voltage)) < kMinVoltageChangePu) {
    distrusted_cts_ |= find_failing_cts(sample, baseline_) | suspect_cts_;
  }
  suspect_cts_ = find_suspect_cts(sample);
  ct_failure_count_ = suspect_cts_.any() ? ct_failure_count_ + 1 : 0;
  count_steady_fault_sample(sample,
                            has_baseline && suspect_cts_.none() && !has_through_fault(sample, get_load_sample()));
  if (steady_fault_count_ >= kSteadySampleCount) {
    return BusState::faulted;
  }
  return ct_failure_count_ >= kSteadySampleCount ? BusState::ct_failed : BusState::unbalanced;
}

/// In a bus fault, a load reads like an open CT and each of two equal sources like a reversed one. They are exempt only
/// if no reactance lies between the bus and the fault.
TerminalSet MismatchClassifier::find_suspect_cts(const BusSample& sample) const {
  const BusSample& load_sample = get_load_sample();
  const bool is_fault_at_bus = is_resistive_mismatch(sample, kAmbiguousReactanceLimit);
  const TerminalSet reversed_cts = find_reversed_cts(sample);
  const bool has_equal_sources = is_fault_at_bus && is_single_step_ && has_parallel_pair(reversed_cts, load_sample);
  return find_unverified_cts(sample, load_sample) |
         find_open_cts(sample, load_sample, is_fault_at_bus && has_voltage_collapsed_) |
         (has_equal_sources ? TerminalSet{} : reversed_cts);
}

/// Returns the voltage drop that the mismatch causes in an inductive source; 0 if the drop began before the mismatch.
double MismatchClassifier::compute_voltage_drop(const BusSample& sample) const {
  const Phasor drop = project_on_mismatch(subtract_phasors(baseline_.voltage, sample.voltage), sample);
  const double step_pu = drop.imag() / to_milliseconds(sample.tick - baseline_.tick);
  return drop.real() > -kVoltageErrorPu && step_pu > 2 * baseline_voltage_step_pu_ ? drop.imag() : 0;
}

bool MismatchClassifier::is_heavy_fault_inception(const BusSample& sample) const {
  const Duration elapsed = sample.tick - baseline_.tick;
  return elapsed <= kRampTestTime &&
         compute_voltage_drop(sample) > std::max(kHeavyVoltageDropPu, kHeavyVoltageStepPu * to_milliseconds(elapsed)) &&
         !has_outflow(sample) && (find_failing_cts(sample, baseline_) & branch_terminals_).none() &&
         find_unverified_cts(sample, baseline_).none();
}

void MismatchClassifier::test_ramp(const BusSample& sample) {
  const Duration elapsed = sample.tick - baseline_.tick;
  const ThreePhase change = subtract_phasors(sample.mismatch, baseline_.mismatch);
  if (elapsed == kRampTestTime / 2) {
    extrapolated_change_ = scale_phasors(change, 2);
  } else if (elapsed == kRampTestTime) {
    has_voltage_collapsed_ &= get_magnitude(project_on_mismatch(sample.voltage, sample)) <
                              get_magnitude(project_on_mismatch(get_load_sample().voltage, sample)) / 2;
    is_single_step_ = get_max_magnitude(subtract_phasors(change, extrapolated_change_)) <
                          kRampNoisePu + kRampToleranceRatio * sample.mismatch_pu &&
                      compute_voltage_drop(sample) > kMinVoltageChangePu && !is_load_mismatch(sample, baseline_);
  }
}

void MismatchClassifier::count_steady_fault_sample(const BusSample& sample, bool may_be_fault) {
  const double voltage_pu = project_on_mismatch(sample.voltage, sample).real();
  const double resistance_pu = voltage_pu / sample.mismatch_pu;
  // The error of a saturated CT decays, and a fault's resistance does not.
  const bool is_constant = voltage_pu < kCollapsedVoltagePu ||
                           std::abs(resistance_pu - steady_resistance_pu_) < kResistanceTolerance * resistance_pu;
  if (may_be_fault && is_constant && is_resistive_mismatch(sample, kReactanceLimit) &&
      get_max_magnitude(subtract_phasors(sample.voltage, get_load_sample().voltage)) > kMinVoltageChangePu) {
    ++steady_fault_count_;
  } else {
    steady_fault_count_ = 0;
    steady_resistance_pu_ = resistance_pu;
  }
}

}  // namespace wabp
