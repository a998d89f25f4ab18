#include "measurement/mismatch_onset.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// The first tick may hold only part of a step.
constexpr Duration kRampStartTime = 2ms;
constexpr double kMinFirstImpedanceRatio = 0.3;
/// Long enough for the phasor filter to settle.
constexpr Duration kMaxAnalysisTime = 24ms;
/// A single step grows by less than this after kRampTestTime.
constexpr double kMaxRampGrowthRatio = 1.8;
/// In each tick.
constexpr double kMinVoltageDropPu = 0.0006;
constexpr double kSteepVoltageDropPu = 0.002;
constexpr double kSteepMismatchStepPu = 0.3;
/// Half of what the phasor filter passes in one tick, as a share of the mismatch after kMinTimeToSaturate.
constexpr double kMinOutflowRatio = 0.05;
constexpr FailureSignature kOpenSignature{.mismatch_share = 0, .accuracy_share = 0, .variation_share = 1};
constexpr FailureSignature kReversedSignature{.mismatch_share = 0.5, .accuracy_share = 0.5, .variation_share = 1};
/// Narrower, because a match refuses a bus fault that saturates a CT.
constexpr FailureSignature kLatchedReversedSignature{
    .mismatch_share = 0.5, .accuracy_share = 0.33, .variation_share = 0.15};
constexpr double kFilterLengthTolerance = 0.06;
/// Less than the gain of a saturated CT.
constexpr double kMaxOutflowStepRatio = 0.2;
/// A load's admittance comes from the samples of at least kLoadFitAge, and is tested on those up to kLoadTestAge.
constexpr std::size_t kLoadFitAge = 14;
constexpr std::size_t kLoadTestAge = 8;
constexpr double kAveragedNoisePu = 0.003;

ThreePhase remove_zero_sequence(const ThreePhase& phasors) {
  const Phasor zero_sequence = (phasors[0] + phasors[1] + phasors[2]) / 3.0;
  return subtract_phasors(phasors, {zero_sequence, zero_sequence, zero_sequence});
}

/// A CT that opened one tick before the voltage began to fall reads 6% of its load too little in each later tick.
bool has_followed_voltage(const SampleHistory& history, std::size_t index) {
  Phasor power;
  double norm = kVoltageErrorPu * kVoltageErrorPu;
  for (std::size_t age = kLoadFitAge; age <= SampleHistory::kMaxAge; ++age) {
    const ThreePhase voltage = remove_zero_sequence(history.get_sample(age).voltage);
    power += compute_complex_power(history.get_sample(age).currents[index], voltage);
    norm += sum_norms(voltage);
  }
  ThreePhase shortfall{};
  for (std::size_t age = 0; age <= kLoadTestAge; ++age) {
    const BusSample& sample = history.get_sample(age);
    shortfall = subtract_phasors(shortfall,
                                 subtract_phasors(sample.currents[index], scale_phasors(sample.voltage, power / norm)));
  }
  return get_max_magnitude(remove_zero_sequence(shortfall)) / (kLoadTestAge + 1) <
         kAveragedNoisePu + kCtAccuracyRatio * get_magnitude(power / norm);
}

/// Returns how far a terminal's current rose from `before` to `after` in the direction of the mismatch of `sample`.
double compute_outflow_rise(const BusSample& sample, const BusSample& before, const BusSample& after,
                            std::size_t index) {
  return project_on_mismatch(subtract_phasors(after.currents[index], before.currents[index]), sample).real();
}

}  // namespace

MismatchOnset::MismatchOnset(std::size_t terminal_count, double frequency_hz)
    : cycle_ms_(1000 / frequency_hz),
      baseline_{.currents = std::vector<ThreePhase>(terminal_count)},
      first_sample_(baseline_),
      previous_sample_(baseline_),
      earlier_sample_(baseline_) {}

void MismatchOnset::start_analysis(const SampleHistory& history) {
  baseline_ = history.get_sample(1);
  earlier_sample_ = history.get_sample(SampleHistory::kMaxAge);
  previous_sample_ = history.get_sample(2);
  outflow_terminals_.reset();
  synchronous_loads_.reset();
  is_single_step_ = false;
  is_internal_ = true;
  first_sample_ = history.get_sample(0);
}

void MismatchOnset::on_sample(const SampleHistory& history, bool may_be_saturated) {
  const BusSample& sample = history.get_sample(0);
  const Duration elapsed = sample.tick - baseline_.tick;
  if (elapsed + (has_voltage_trend() ? 1ms : 0ms) <= kMinTimeToSaturate) {
    on_unsaturated_sample(sample);
  }
  if (elapsed <= kRampStartTime) {
    extrapolated_mismatch_ = sample.mismatch;
  } else if (elapsed == (kRampStartTime + kRampTestTime) / 2) {
    extrapolated_mismatch_ = subtract_phasors(scale_phasors(sample.mismatch, 2), extrapolated_mismatch_);
  } else if (elapsed == kRampTestTime) {
    is_single_step_ = get_max_magnitude(subtract_phasors(sample.mismatch, extrapolated_mismatch_)) <
                      2 * get_mismatch_noise(sample) + kCtAccuracyRatio / 2 * sample.mismatch_pu;
  }
  if (elapsed == 1ms * kLoadTestAge) {
    for (std::size_t index = 0; index < sample.currents.size(); ++index) {
      synchronous_loads_[index] = is_dead(baseline_) || has_followed_voltage(history, index);
    }
  }
  is_single_step_ &= sample.mismatch_pu < kMaxRampGrowthRatio * get_max_magnitude(extrapolated_mismatch_);
  opening_cts_ &= find_failing_cts(sample, kOpenSignature);
  if (elapsed > 1ms * SampleHistory::kMaxAge && !may_be_saturated) {
    reversing_cts_ &= find_failing_cts(sample, kReversedSignature);
  }
  // A CT that recovers shows the current that it had hidden.
  for (std::size_t index = 0; is_internal_ && index < sample.currents.size(); ++index) {
    is_internal_ = !has_outflow_step(sample, history.get_sample(1), sample, index);
  }
  is_internal_ &= elapsed <= kMaxAnalysisTime;
  is_bus_fault_ = is_internal_ && elapsed >= kRampStartTime && voltage_drop_pu_ > kSteepVoltageDropPu &&
                  outflow_terminals_.none() && !may_have_reversed_ct_;
}

bool MismatchOnset::has_outflow_step(const BusSample& sample, const BusSample& before, const BusSample& after,
                                     std::size_t index) const {
  return compute_outflow_rise(sample, before, after, index) >
         kMaxOutflowStepRatio * mismatch_step_pu_ + get_max_magnitude(earlier_sample_.currents[index]) / cycle_ms_;
}

void MismatchOnset::on_unsaturated_sample(const BusSample& sample) {
  const double tick_count = to_milliseconds(sample.tick - baseline_.tick);
  mismatch_step_pu_ = get_max_magnitude(subtract_phasors(sample.mismatch, baseline_.mismatch)) / tick_count;
  unbalanced_phases_ = find_unbalanced_phases(sample) & find_dominant_phases(sample);
  opening_cts_ = sample.closed_breakers;
  may_have_reversed_ct_ = find_failing_cts(sample, kReversedSignature).any();
  reversing_cts_ = find_failing_cts(sample, kLatchedReversedSignature);
  // A source is inductive, so a fault's current lowers the voltage in quadrature with itself.
  const Phasor drop = project_on_mismatch(
      subtract_phasors(scale_phasors(subtract_phasors(baseline_.voltage, previous_sample_.voltage), tick_count),
                       subtract_phasors(sample.voltage, baseline_.voltage)),
      sample);
  const double source_impedance_pu = drop.imag() / tick_count / std::max(mismatch_step_pu_, kNoiseCurrentPu);
  if (sample.tick == first_sample_.tick) {
    first_source_impedance_pu_ = has_earlier_mismatch() ? 0 : source_impedance_pu;
  }
  const bool is_immediate = first_source_impedance_pu_ > kMinFirstImpedanceRatio * source_impedance_pu;
  voltage_drop_pu_ = is_immediate && drop.real() > -kVoltageErrorPu ? drop.imag() / tick_count : 0;
  // A drop that is smaller than the trend may be the rest of a fault that began within the baseline's tick.
  const bool is_new_drop =
      voltage_drop_pu_ > get_max_magnitude(subtract_phasors(baseline_.voltage, previous_sample_.voltage));
  const double outflow_ratio = (is_new_drop ? 2 : 1) * kMaxOutflowStepRatio;
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    outflow_terminals_[index] =
        compute_outflow_rise(sample, previous_sample_, baseline_, index) >
            kNoiseCurrentPu + outflow_ratio * mismatch_step_pu_ ||
        (!has_voltage_drop() && compute_outflow_rise(sample, earlier_sample_, baseline_, index) >
                                    kNoiseCurrentPu + kMinOutflowRatio * sample.mismatch_pu);
  }
}

TerminalSet MismatchOnset::find_failing_cts(const BusSample& sample, const FailureSignature& signature) const {
  const PhaseSet phases =
      signature.mismatch_share == 0 ? unbalanced_phases_ : get_reversible_phases(unbalanced_phases_);
  const bool has_settled = sample.tick - baseline_.tick > 1ms * SampleHistory::kMaxAge;
  return find_matching_terminals(sample, phases, [&](std::size_t index, std::size_t phase) {
    const Phasor remainder = sample.currents[index][phase] + signature.mismatch_share * sample.mismatch[phase];
    return (has_settled ? get_magnitude(remainder)
                        : std::min(compute_decay_deviation(baseline_, sample, signature, index, phase),
                                   compute_decay_deviation(first_sample_, sample, signature, index, phase))) <
           std::max(kNoiseCurrentPu, signature.accuracy_share * compute_accuracy_limit(sample, phase));
  });
}

/// A failed CT's current of one cycle ago leaves the phasor filter along a straight line. Returns the reading's
/// distance from that line, less the uncertainty of that current. `start` is the baseline or, because a CT can fail in
/// the middle of a tick, the first sample.
double MismatchOnset::compute_decay_deviation(const BusSample& start, const BusSample& sample,
                                              const FailureSignature& signature, std::size_t index,
                                              std::size_t phase) const {
  const double elapsed_ms = to_milliseconds(sample.tick - start.tick);
  const double min_ratio = std::min(elapsed_ms, cycle_ms_ - 1) / cycle_ms_ * (1 - kFilterLengthTolerance);
  const double max_ratio = std::min(elapsed_ms / cycle_ms_ * (1 + kFilterLengthTolerance), 1.0);
  const Phasor reading = baseline_.currents[index][phase];
  const double variation_pu = get_magnitude(reading - earlier_sample_.currents[index][phase]);
  const bool is_ramping =
      2 * cycle_ms_ * get_magnitude(reading - previous_sample_.currents[index][phase]) > variation_pu;
  const Phasor earlier = is_ramping ? earlier_sample_.currents[index][phase] : reading;
  const Phasor decay = start.currents[index][phase] - sample.currents[index][phase] +
                       signature.mismatch_share * (start.mismatch[phase] - sample.mismatch[phase]);
  const double ratio =
      multiply_phasor(decay, std::conj(earlier)).real() / (std::norm(earlier) + kNoiseCurrentPu * kNoiseCurrentPu);
  const double lost_pu = exceeds_ct_accuracy(baseline_) ? get_magnitude(baseline_.mismatch[phase]) : 0;
  return get_magnitude(decay - std::clamp(ratio, min_ratio, max_ratio) * earlier) -
         max_ratio * (kNoiseCurrentPu + lost_pu + signature.variation_share * variation_pu);
}

/// The baseline may hold the first fraction of a fault, which moves the voltage.
bool MismatchOnset::has_voltage_trend() const {
  return get_max_magnitude(subtract_phasors(baseline_.voltage, previous_sample_.voltage)) > kMinVoltageDropPu;
}

bool MismatchOnset::has_earlier_mismatch() const {
  return exceeds_ct_accuracy(baseline_) && (exceeds_ct_accuracy(previous_sample_) || !has_voltage_trend());
}

bool MismatchOnset::has_voltage_drop() const { return voltage_drop_pu_ > kMinVoltageDropPu; }

TerminalSet MismatchOnset::get_hidden_suspects() const {
  const bool is_unexplained = !has_voltage_drop() && !is_dead(baseline_) && mismatch_step_pu_ > kSteepMismatchStepPu;
  return is_unexplained && outflow_terminals_.none() ? baseline_.closed_breakers : outflow_terminals_;
}

}  // namespace wabp
