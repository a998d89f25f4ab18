#include "measurement/one_core/mismatch_onset.hpp"

#include <utility>

#include "core/phasor_math.hpp"
#include "measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// In each tick.
constexpr double kMinVoltageStepPu = 0.0006;
constexpr double kMaxEarlierStepRatio = 0.1;
/// A load's current is compared with the one of this age, in each later tick.
constexpr std::size_t kLoadReferenceAge = 8;
constexpr double kMinLoadShare = 0.85;
/// The ripple of a tick's current, and a DC offset.
constexpr double kMaxLoadShare = 2.5;
constexpr double kMinThroughRisePu = 0.3;
constexpr double kMinDisturbanceCurrentPu = 0.1;
/// For this long after a disturbance, a CT's remaining flux may let a new fault current saturate it at once.
constexpr Duration kRemanenceDuration = 150ms;
/// Above the noise of a tick current, which can pass for an open CT.
constexpr double kMinRecoveredCurrentPu = 0.1;

/// Returns by how much, in pu a tick, the voltage's trend changed in the sample of `age`.
double compute_voltage_step(const SampleHistory& history, std::size_t age) {
  const auto get_trend = [&](std::size_t trend_age) {
    return subtract_phasors(history.get_sample(trend_age).voltage, history.get_sample(trend_age + 1).voltage);
  };
  return get_max_magnitude(subtract_phasors(get_trend(age), get_trend(age + 1)));
}

/// Returns whether a terminal's current has behaved like a load's, up to the first unbalanced sample.
bool has_followed_voltage(const SampleHistory& history, double cycle_ms, std::size_t index) {
  const BusSample& reference = history.get_sample(kLoadReferenceAge);
  const double load_pu = std::sqrt(sum_norms(reference.currents[index]));
  const double noise_pu = kTickNoiseGain * kNoiseCurrentPu;
  for (std::size_t age = 0; age < kLoadReferenceAge; ++age) {
    const BusSample& sample = history.get_sample(age);
    const double voltage_loss =
        cycle_ms * get_max_magnitude(subtract_phasors(sample.voltage, history.get_sample(age + 1).voltage)) /
        (get_max_magnitude(reference.voltage) + kVoltageErrorPu);
    const double current_pu = std::sqrt(sum_norms(sample.tick_currents[index]));
    // An earlier fault's voltage ramp is no inception.
    const bool has_inception =
        std::min(voltage_loss / cycle_ms, compute_voltage_step(history, age)) >= kMinVoltageStepPu;
    const bool has_early_mismatch =
        !has_inception && get_tick_mismatch(sample) > get_mismatch_pickup(sample) + noise_pu;
    if (has_early_mismatch || current_pu + noise_pu / 2 < (kMinLoadShare - voltage_loss) * load_pu ||
        current_pu > kMaxLoadShare * load_pu + 2 * noise_pu) {
      return false;
    }
  }
  return true;
}

/// Returns whether a current rose, in the baseline's tick, by far more than the mismatch: an external fault came first.
bool has_through_current_risen(const SampleHistory& history) {
  const std::vector<ThreePhase>& currents = history.get_sample(1).tick_currents;
  const double mismatch_pu = get_tick_mismatch(history.get_sample(1));
  for (std::size_t index = 0; index < currents.size(); ++index) {
    const double earlier_pu = std::max(kMaxLoadShare * get_max_magnitude(history.get_sample(2).currents[index]),
                                       get_max_magnitude(history.get_sample(kLoadReferenceAge).tick_currents[index]));
    if (get_max_magnitude(currents[index]) > earlier_pu + mismatch_pu + kMinThroughRisePu) {
      return true;
    }
  }
  return false;
}

/// Returns the largest change of the voltage's trend, in pu a tick, at the ages whose faults can now saturate a CT.
double find_earlier_voltage_step(const SampleHistory& history) {
  double step_pu = 0;
  for (std::size_t age = 2; age <= kMinTimeToSaturate / 1ms + 1; ++age) {
    step_pu = std::max(step_pu, compute_voltage_step(history, age));
  }
  return step_pu;
}

bool has_fault_voltage(const BusSample& sample) {
  return get_min_magnitude(sample.voltage) < LoadEstimator::kMinVoltagePu && !is_dead(sample);
}

/// Returns whether a fault or an inrush began in the last cycle, too early to be the cause of a new mismatch.
bool has_disturbance_begun(const SampleHistory& history) {
  const BusSample& sample = history.get_sample(kMinTimeToSaturate / 1ms + 1);
  const BusSample& earlier = history.get_sample(SampleHistory::kMaxAge);
  const bool has_voltage_dip =
      get_min_magnitude(earlier.voltage) - get_min_magnitude(sample.voltage) > kVoltageErrorPu &&
      sample.closed_breakers.any();
  return earlier.tick != Tick{} &&
         (has_voltage_dip || sample.restraint_pu - earlier.restraint_pu > kMinDisturbanceCurrentPu ||
          (history.get_sample(2).closed_breakers & ~earlier.closed_breakers).any());
}

}  // namespace

MismatchOnset::MismatchOnset(std::size_t terminal_count, double frequency_hz)
    : cycle_ms_(1000 / frequency_hz), baseline_{.currents = std::vector<ThreePhase>(terminal_count)} {}

void MismatchOnset::track_disturbances(const SampleHistory& history) {
  if (has_disturbance_begun(history)) {
    last_disturbance_tick_ = history.get_sample(0).tick;
  }
}

void MismatchOnset::start_analysis(const SampleHistory& history, bool were_cts_verified) {
  baseline_ = history.get_sample(1);
  voltage_trend_ = subtract_phasors(baseline_.voltage, history.get_sample(2).voltage);
  voltage_step_pu_ = 0;
  earlier_step_pu_ = find_earlier_voltage_step(history);
  // From waveforms, a fault's own voltage step can precede its mismatch.
  has_remanence_ = baseline_.tick < last_disturbance_tick_ + kRemanenceDuration ||
                   (!baseline_.is_from_waveforms && earlier_step_pu_ > 2 * kMinVoltageStepPu);
  conclusive_ = tentative_ = {};
  early_reversals_.reset();
  is_ct_failure_ = follows_overcurrent_ = false;
  // A CT that is unverified during an earlier fault may already be wrong.
  precedes_inception_ = !were_cts_verified && has_fault_voltage(baseline_);
  follows_external_fault_ = has_through_current_risen(history);
  for (std::size_t index = 0; index < baseline_.currents.size(); ++index) {
    synchronous_loads_[index] = is_dead(baseline_) || has_followed_voltage(history, cycle_ms_, index);
  }
}

/// A CT can fail or recover at any instant, but of two consecutive ticks with a mismatch it was failed throughout one.
void MismatchOnset::on_sample(const SampleHistory& history, const LoadEstimator& loads) {
  const BusSample& sample = history.get_sample(0);
  const Duration elapsed = sample.tick - baseline_.tick;
  // The baseline may hold the first fraction of a fault, or an earlier fault.
  const bool is_disturbed = get_max_magnitude(voltage_trend_) > kMinVoltageStepPu || has_fault_voltage(baseline_);
  if (elapsed + (is_disturbed ? 1ms : 0ms) > kMinTimeToSaturate) {
    return;
  }
  const ThreePhase slope =
      scale_phasors(subtract_phasors(sample.voltage, baseline_.voltage), 1 / to_milliseconds(elapsed));
  const double voltage_step_pu = get_max_magnitude(subtract_phasors(slope, voltage_trend_));
  const bool has_inception = voltage_step_pu > kMinVoltageStepPu || is_dead(baseline_);
  precedes_inception_ = precedes_inception_ || !has_inception;
  if (precedes_inception_ || has_remanence_) {
    const MismatchExplanations explanations = explain_last_tick(history, loads, false);
    early_reversals_ |= explanations.is_saturation ? TerminalSet{} : explanations.reversed_cts;
    // The phasors show the reversal of a load that is under the noise of a tick current.
    early_reversals_ |= has_inception ? TerminalSet{} : find_reversed_cts(sample);
  }
  if (elapsed <= 1ms) {
    return;
  }
  voltage_step_pu_ = voltage_step_pu;
  const auto explain_two_ticks = [&](Evidence& evidence, bool may_saturation_begin) {
    const MismatchExplanations explanations = explain_last_tick(history, loads, may_saturation_begin);
    return explanations | std::exchange(evidence.previous_tick, explanations);
  };
  const MismatchExplanations with_saturation = explain_two_ticks(conclusive_, true);
  const MismatchExplanations without_saturation = explain_two_ticks(tentative_, false);
  if (!has_inception) {
    is_ct_failure_ = !with_saturation.is_saturation && !with_saturation.is_empty();
    return;
  }
  // A mismatch that precedes the inception may be saturation from an earlier fault.
  if (follows_external_fault_ || (precedes_inception_ && has_remanence_)) {
    return;
  }
  const bool is_isolated = earlier_step_pu_ < 2 * kMinVoltageStepPu + kMaxEarlierStepRatio * voltage_step_pu_;
  if (is_isolated) {
    tentative_.explanations = tentative_.explanations & without_saturation;
  }
  follows_overcurrent_ = follows_overcurrent_ || has_new_overcurrent(history, loads);
  if (!follows_overcurrent_) {
    Evidence& evidence = is_isolated ? conclusive_ : tentative_;
    evidence.explanations = evidence.explanations & with_saturation;
  }
}

MismatchExplanations MismatchOnset::explain_last_tick(const SampleHistory& history, const LoadEstimator& loads,
                                                      bool may_saturation_begin) const {
  const BusSample& sample = history.get_sample(0);
  const TerminalSet closed_breakers = history.get_conducting_terminals();
  MismatchExplanations explanations = explain_mismatch(estimate_last_tick(history, loads, may_saturation_begin),
                                                       closed_breakers, Saturation::without_reversal);
  explanations.reversed_cts |= early_reversals_;
  if (may_saturation_begin && has_remanence_ && !explanations.is_saturation) {
    // In one tick of a waveform, a loss has no definite angle.
    explanations.reversed_cts |= sample.is_from_waveforms ? closed_breakers
                                                          : explain_mismatch(estimate_last_tick(history, loads, false),
                                                                             closed_breakers, Saturation::uniform)
                                                                .reversed_cts;
  }
  return explanations;
}

bool MismatchOnset::may_hide_second_failure(const MismatchExplanations& explanations, const BusSample& sample) const {
  const TerminalSet conducting_cts =
      find_matching_terminals(sample, find_dominant_phases(sample), [&](std::size_t index, std::size_t phase) {
        return std::min(get_magnitude(baseline_.currents[index][phase]), get_magnitude(sample.currents[index][phase])) >
               kMinRecoveredCurrentPu;
      });
  return ((explanations.open_cts & conducting_cts) | explanations.reversed_cts).any();
}

}  // namespace wabp
