#include "measurement/mismatch_onset.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr double kMinFirstImpedanceRatio = 0.3;
/// In each tick.
constexpr double kMinVoltageDropPu = 0.0006;
constexpr double kFilterLengthTolerance = 0.03;
/// The shorter span shows a recent step in full, and the longer one a step that noise hides in one tick.
constexpr std::array<std::size_t, 2> kSlopeSpans{1, 4};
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

/// Bounds the unfiltered values of the cycle before the baseline: a step moves the filtered value, which
/// `get_value(sample)` returns, by 1 / `cycle_ms` of its height in each tick.
template <class Getter>
CurrentEstimate estimate_earlier_reading(const SampleHistory& history, double cycle_ms, double noise_pu,
                                         Getter get_value) {
  // The baseline may hold the first fraction of a fault.
  constexpr std::size_t kNewestAge = 2;
  double slope_pu = 0;
  for (const std::size_t span : kSlopeSpans) {
    for (std::size_t age = kNewestAge; age + span <= SampleHistory::kMaxAge; ++age) {
      const Phasor change = get_value(history.get_sample(age)) - get_value(history.get_sample(age + span));
      slope_pu = std::max(slope_pu, (get_magnitude(change) - noise_pu) / static_cast<double>(span));
    }
  }
  const Phasor reading = get_value(history.get_sample(kNewestAge));
  return {reading, cycle_ms * slope_pu + kFilterLengthTolerance * get_magnitude(reading)};
}

}  // namespace

MismatchOnset::MismatchOnset(std::size_t terminal_count, double frequency_hz)
    : cycle_ms_(1000 / frequency_hz),
      baseline_{.currents = std::vector<ThreePhase>(terminal_count)},
      previous_sample_(baseline_),
      first_unexplained_sample_(baseline_) {}

void MismatchOnset::start_analysis(const SampleHistory& history) {
  baseline_ = history.get_sample(1);
  previous_sample_ = history.get_sample(2);
  explanations_ = previous_tick_explanations_ = {};
  synchronous_loads_.reset();
  unsaturated_mismatch_ = {};
  distortion_pu_ = voltage_drop_pu_ = 0;
  for (std::size_t phase = 0; phase < earlier_readings_.size(); ++phase) {
    PhaseEstimate& readings = earlier_readings_[phase];
    readings.mismatch = estimate_earlier_reading(history, cycle_ms_, get_mismatch_noise(baseline_),
                                                 [&](const BusSample& sample) { return sample.mismatch[phase]; });
    readings.terminals.clear();
    for (std::size_t index = 0; index < baseline_.currents.size(); ++index) {
      readings.terminals.push_back(estimate_earlier_reading(
          history, cycle_ms_, kCtNoisePu, [&](const BusSample& sample) { return sample.currents[index][phase]; }));
    }
  }
}

void MismatchOnset::on_sample(const SampleHistory& history, const LoadEstimator& loads) {
  const BusSample& sample = history.get_sample(0);
  const Duration elapsed = sample.tick - baseline_.tick;
  if (elapsed + (has_voltage_trend() ? 1ms : 0ms) <= kMinTimeToSaturate) {
    measure_voltage_drop(history);
    rule_out_explanations(history, loads);
  } else if (elapsed == 1ms * kLoadTestAge) {
    for (std::size_t index = 0; index < sample.currents.size(); ++index) {
      synchronous_loads_[index] = is_dead(baseline_) || has_followed_voltage(history, index);
    }
  } else if (has_settled(sample)) {
    measure_distortion(sample);
  }
}

bool MismatchOnset::is_inception() const { return voltage_drop_pu_ > kMinVoltageDropPu || is_dead(baseline_); }

bool MismatchOnset::has_settled(const BusSample& sample) const {
  return sample.tick - baseline_.tick > 1ms * SampleHistory::kMaxAge;
}

/// A CT can fail, or recover, at any instant. It was failed in each tick that saturation does not explain, so the test
/// covers the interval between two such ticks. The last may hold a recovery, so the next tick must confirm it.
void MismatchOnset::rule_out_explanations(const SampleHistory& history, const LoadEstimator& loads) {
  const BusSample& sample = history.get_sample(0);
  const TerminalSet closed_breakers = baseline_.closed_breakers | sample.closed_breakers;
  MismatchExplanations explanations =
      explain_mismatch(estimate_interval(history.get_sample(1), history, loads), closed_breakers, true);
  if (!explanations.is_saturation && first_unexplained_sample_.tick <= baseline_.tick) {
    first_unexplained_sample_ = sample;
    explanations = {};
  }
  // Without a voltage drop, the onset may be the saturation that an earlier fault causes.
  if (!explanations.is_saturation && is_inception() && !has_new_overcurrent(history, loads)) {
    const BusEstimate estimate = estimate_interval(first_unexplained_sample_, history, loads);
    explanations = explain_mismatch(estimate, closed_breakers, false);
    std::ranges::transform(estimate, unsaturated_mismatch_.begin(),
                           [](const PhaseEstimate& phase) { return phase.mismatch.current; });
  }
  explanations_ = explanations_ & (explanations | previous_tick_explanations_);
  previous_tick_explanations_ = explanations;
}

/// Undoes the phasor filter to get the average readings since `start`.
BusEstimate MismatchOnset::estimate_interval(const BusSample& start, const SampleHistory& history,
                                             const LoadEstimator& loads) const {
  BusEstimate estimate = estimate_last_cycle(history, loads);
  const double gain = cycle_ms_ / to_milliseconds(history.get_sample(0).tick - start.tick);
  const auto undo_filter = [gain](CurrentEstimate& value, Phasor start_value, const CurrentEstimate& earlier) {
    value.current = earlier.current + gain * (value.current - start_value);
    value.uncertainty_pu = earlier.uncertainty_pu;
  };
  for (std::size_t phase = 0; phase < estimate.size(); ++phase) {
    estimate[phase].noise_gain = gain;
    undo_filter(estimate[phase].mismatch, start.mismatch[phase], earlier_readings_[phase].mismatch);
    for (std::size_t index = 0; index < start.currents.size(); ++index) {
      undo_filter(estimate[phase].terminals[index], start.currents[index][phase],
                  earlier_readings_[phase].terminals[index]);
    }
  }
  return estimate;
}

void MismatchOnset::measure_voltage_drop(const SampleHistory& history) {
  const BusSample& sample = history.get_sample(0);
  const double tick_count = to_milliseconds(sample.tick - baseline_.tick);
  const double mismatch_step_pu = get_max_magnitude(subtract_phasors(sample.mismatch, baseline_.mismatch)) / tick_count;
  // A source is inductive, so a fault's current lowers the voltage in quadrature with itself.
  const Phasor drop = project_on_mismatch(
      subtract_phasors(scale_phasors(subtract_phasors(baseline_.voltage, previous_sample_.voltage), tick_count),
                       subtract_phasors(sample.voltage, baseline_.voltage)),
      sample);
  const double source_impedance_pu = drop.imag() / tick_count / std::max(mismatch_step_pu, kNoiseCurrentPu);
  if (history.get_sample(1).tick == baseline_.tick) {
    first_source_impedance_pu_ = has_earlier_mismatch() ? 0 : source_impedance_pu;
  }
  const bool is_immediate = first_source_impedance_pu_ > kMinFirstImpedanceRatio * source_impedance_pu;
  voltage_drop_pu_ = is_immediate && drop.real() > -kVoltageErrorPu ? drop.imag() / tick_count : 0;
}

void MismatchOnset::measure_distortion(const BusSample& sample) {
  const double ratio = std::clamp(sample.mismatch_pu / std::max(get_max_magnitude(unsaturated_mismatch_), kCtNoisePu),
                                  1 - kFilterLengthTolerance, 1 + kFilterLengthTolerance);
  const ThreePhase change = subtract_phasors(sample.mismatch, scale_phasors(unsaturated_mismatch_, ratio));
  distortion_pu_ = std::max(distortion_pu_, get_magnitude(project_on_mismatch(change, sample)));
}

/// The baseline may hold the first fraction of a fault, which moves the voltage.
bool MismatchOnset::has_voltage_trend() const {
  return get_max_magnitude(subtract_phasors(baseline_.voltage, previous_sample_.voltage)) > kMinVoltageDropPu;
}

bool MismatchOnset::has_earlier_mismatch() const {
  return exceeds_ct_accuracy(baseline_) && (exceeds_ct_accuracy(previous_sample_) || !has_voltage_trend());
}

}  // namespace wabp
