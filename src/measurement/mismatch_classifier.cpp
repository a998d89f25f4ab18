#include "measurement/mismatch_classifier.hpp"

#include "core/phasor_math.hpp"
#include "measurement/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// A mismatch has ended once the bus has been balanced for this long.
constexpr Duration kResetTime = 10ms;
/// After a longer gap in the samples, the onset is unknown.
constexpr Duration kMaxBaselineAge = 4ms;

constexpr double kEnergizedVoltagePu = 0.8;
constexpr double kMinVoltageChangePu = 0.001;

/// Longer than the phasor filter, so that no single transition passes for a steady state.
constexpr int kSteadySampleCount = 22;
constexpr double kResistanceTolerance = 0.12;
/// The limit for any bus fault, and for one whose currents a failed CT explains as well.
constexpr ReactanceLimit kReactanceLimit{kVoltageErrorPu, 0.25};
constexpr ReactanceLimit kAmbiguousReactanceLimit{0.0005, 0.01};

}  // namespace

MismatchClassifier::MismatchClassifier(std::vector<TerminalSet> parallel_circuits, double frequency_hz)
    : parallel_circuits_(std::move(parallel_circuits)),
      onset_(parallel_circuits_.size(), frequency_hz),
      energized_sample_(onset_.get_baseline()) {}

void MismatchClassifier::on_sample(const SampleHistory& history, bool has_failed_vt, const CtSupervisor& supervisor) {
  const BusSample& sample = history.get_sample(0);
  if (sample.mismatch_pu <= get_mismatch_pickup(sample) &&
      (state_ == BusState::balanced || !exceeds_ct_accuracy(sample))) {
    on_balanced_sample(sample, supervisor);
    return;
  }
  last_unbalanced_tick_ = sample.tick;
  if (state_ == BusState::balanced) {
    state_ = BusState::unbalanced;
    onset_tick_ = sample.tick;
    onset_.start_analysis(history);
  }
  if (state_ == BusState::unbalanced) {
    const LoadEstimator& loads = supervisor.get_loads();
    const bool is_undistorted = onset_.is_single_step() && is_resistive_mismatch(sample, kAmbiguousReactanceLimit);
    onset_.on_sample(history, loads.has_overcurrent(sample) && !is_undistorted);
    state_ =
        classify_mismatch(sample, !has_failed_vt && onset_tick_ - onset_.get_baseline().tick <= kMaxBaselineAge, loads);
  }
}

void MismatchClassifier::on_balanced_sample(const BusSample& sample, const CtSupervisor& supervisor) {
  steady_fault_count_ = ct_failure_count_ = 0;
  was_fault_ = false;
  if (sample.tick >= last_unbalanced_tick_ + kResetTime || (state_ == BusState::faulted && is_dead(sample))) {
    state_ = BusState::balanced;
  }
  if (state_ == BusState::balanced) {
    distrusted_cts_.reset();
    if (supervisor.are_cts_verified()) {
      last_verified_tick_ = sample.tick;
    }
    if (sample.tick == get_checkpoint_tick(sample.tick) && get_min_magnitude(sample.voltage) > kEnergizedVoltagePu) {
      energized_sample_ = sample;
    }
  }
}

/// Returns the latest sample that shows which CTs work: the baseline, unless the bus was dead then.
const BusSample& MismatchClassifier::get_load_sample() const {
  return is_dead(onset_.get_baseline()) ? energized_sample_ : onset_.get_baseline();
}

BusState MismatchClassifier::classify_mismatch(const BusSample& sample, bool has_baseline, const LoadEstimator& loads) {
  const BusSample& baseline = onset_.get_baseline();
  if (sample.tick - baseline.tick == kRampTestTime) {
    is_load_mismatch_ = is_load_mismatch(sample, baseline);
  }
  suspect_cts_ = find_suspect_cts(sample);
  if (has_baseline && !is_dead(baseline) && sample.tick - baseline.tick >= kMinTimeToSaturate &&
      get_max_magnitude(subtract_phasors(sample.voltage, get_load_sample().voltage)) < kMinVoltageChangePu) {
    distrusted_cts_ = suspect_cts_;
  }
  const bool is_fault =
      has_baseline && onset_.is_bus_fault() && suspect_cts_.none() &&
      !(loads.has_overcurrent(baseline) && (has_outflow(sample) || had_larger_current(sample, baseline)));
  // A CT that recovers in the middle of a tick shows its current only in the next one.
  if (std::exchange(was_fault_, is_fault) && is_fault) {
    return BusState::faulted;
  }
  ct_failure_count_ = suspect_cts_.any() ? ct_failure_count_ + 1 : 0;
  const bool has_hidden_suspect =
      (loads.has_overcurrent(sample) || sample.restraint_pu > baseline.restraint_pu + kSaturationMarginPu) &&
      onset_.get_hidden_suspects().any();
  count_steady_fault_sample(sample, has_baseline && suspect_cts_.none() && !has_hidden_suspect &&
                                        !has_through_fault(sample, get_load_sample()));
  if (steady_fault_count_ >= kSteadySampleCount) {
    return BusState::faulted;
  }
  return ct_failure_count_ >= kSteadySampleCount ? BusState::ct_failed : BusState::unbalanced;
}

/// In a bus fault, a load reads like an open CT and each of two equal sources like a reversed one. They are exempt only
/// if no reactance lies between the bus and the fault, and they did not carry its current first.
TerminalSet MismatchClassifier::find_suspect_cts(const BusSample& sample) const {
  const BusSample& load_sample = get_load_sample();
  const bool has_settled = sample.tick - onset_.get_baseline().tick > 1ms * SampleHistory::kMaxAge;
  const bool is_fault_at_bus = has_settled && (onset_.has_voltage_drop() || is_dead(onset_.get_baseline())) &&
                               onset_tick_ <= last_verified_tick_ + 2ms &&
                               is_resistive_mismatch(sample, kAmbiguousReactanceLimit);
  TerminalSet loads;
  TerminalSet equal_sources;
  if (is_fault_at_bus) {
    loads = find_passive_loads(sample, load_sample) & onset_.get_synchronous_loads();
    // A circuit whose parallel one feeds the fault has a source too.
    const TerminalSet paired = find_equal_circuits(load_sample, parallel_circuits_);
    for (std::size_t index = 0; index < parallel_circuits_.size(); ++index) {
      loads[index] = loads[index] && !(paired[index] && (parallel_circuits_[index] & paired & ~loads).any());
    }
  }
  if (is_fault_at_bus && onset_.is_single_step() && !is_load_mismatch_) {
    equal_sources = find_equal_circuits(sample, parallel_circuits_);
  }
  const TerminalSet outflows = onset_.get_outflow_terminals();
  return find_unloaded_cts(sample, load_sample) |
         ((find_open_cts(sample) | onset_.get_opening_cts()) & (~loads | outflows)) |
         ((find_reversed_cts(sample) | onset_.get_reversing_cts()) & (~equal_sources | outflows));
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
