#include "adapters/phasor/phasor_estimator.hpp"

#include <algorithm>
#include <numbers>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

using Seconds = std::chrono::duration<double>;

/// An offset with this time constant is removed exactly; see journal/phasor-estimator.md for others.
constexpr Seconds kOffsetTimeConstant = 30ms;
/// A larger value would cost the running integrals their precision.
constexpr double kMaxSampleMagnitude = 1e6;
/// Under a tick, so that at 4,000 samples a second or more it takes nothing from the previous tick's last sample.
constexpr Duration kTickWindow = 750us;

PhaseSamples subtract_samples(const PhaseSamples& left, const PhaseSamples& right) {
  return {left[0] - right[0], left[1] - right[1], left[2] - right[2]};
}

}  // namespace

PhasorEstimate subtract_estimates(const PhasorEstimate& left, const PhasorEstimate& right) {
  return {
      subtract_phasors(left.fundamental, right.fundamental),
      subtract_phasors(left.second_harmonic, right.second_harmonic), subtract_phasors(left.last_tick, right.last_tick),
      subtract_phasors(left.third_harmonic, right.third_harmonic), subtract_samples(left.increment, right.increment)};
}

CoreMeasurement make_core_measurement(const std::optional<PhasorEstimate>& estimate) {
  if (!estimate) {
    return {};
  }
  CoreMeasurement core{.current = estimate->fundamental,
                       .is_valid = true,
                       .second_harmonic_pu = get_max_magnitude(estimate->second_harmonic),
                       .tick_current = estimate->last_tick,
                       .increment = estimate->increment};
  for (std::size_t phase = 0; phase < core.distortion_pu.size(); ++phase) {
    core.distortion_pu[phase] =
        std::sqrt(std::norm(estimate->second_harmonic[phase]) + std::norm(estimate->third_harmonic[phase]));
  }
  return core;
}

PhasorEstimator::PhasorEstimator(const EstimatorSettings& settings)
    : settings_(settings),
      cycle_(std::chrono::round<Duration>(Seconds(1 / settings.frequency_hz))),
      slope_interval_(std::max<Duration>(cycle_ / 8, 1ms)),
      history_(settings.history_sample_count) {
  // An offset that decays at the rate r a cycle, and has the mean m in the window, leaks m r / (r + j 2 pi h).
  const double decay_rate = cycle_ / kOffsetTimeConstant;
  const double mean_per_change = -1 / std::expm1(slope_interval_ / kOffsetTimeConstant);
  for (std::size_t harmonic = 0; harmonic < leakage_factors_.size(); ++harmonic) {
    leakage_factors_[harmonic] =
        mean_per_change * decay_rate / Phasor(decay_rate, 2 * std::numbers::pi * static_cast<double>(harmonic));
  }
}

PhasorEstimator::HarmonicFactors PhasorEstimator::compute_rotations(Timestamp time) const {
  // Thirty seconds hold whole cycles of every nominal frequency, including 16.7 Hz.
  const Seconds phase_time = time.time_since_epoch() % 30s;
  const Phasor rotation = std::polar(1.0, -2 * std::numbers::pi * settings_.frequency_hz * phase_time.count());
  return {1, rotation, rotation * rotation, rotation * rotation * rotation};
}

void PhasorEstimator::add_sample(Timestamp time, const PhaseSamples& values) {
  const Duration interval = time - get_last_sample_time();
  if (interval <= Duration::zero() ||
      !std::ranges::all_of(values, [](double value) { return std::abs(value) < kMaxSampleMagnitude; })) {
    return;
  }
  const bool is_continuous = !history_.empty() && interval <= settings_.max_sample_interval;
  Entry entry = is_continuous ? history_.back() : Entry{.continuous_since = time};
  entry.time = time;
  entry.values = values;
  const double trapezoid_weight = is_continuous ? Seconds(interval) / cycle_ / 2 : 0;
  const HarmonicFactors rotations = compute_rotations(time);
  for (std::size_t harmonic = 0; harmonic < rotations.size(); ++harmonic) {
    for (std::size_t phase = 0; phase < values.size(); ++phase) {
      const Phasor product = values[phase] * rotations[harmonic];
      entry.integrals[harmonic][phase] += trapezoid_weight * (product + last_products_[harmonic][phase]);
      last_products_[harmonic][phase] = product;
    }
  }
  history_.push_back(entry);
}

std::tuple<const PhasorEstimator::Entry&, const PhasorEstimator::Entry&, double> PhasorEstimator::find_interval(
    Timestamp time) const {
  const auto after = std::ranges::lower_bound(std::next(history_.begin()), history_.end(), time, {}, &Entry::time);
  const Entry& before = *std::prev(after);
  return {before, *after, Seconds(time - before.time) / (after->time - before.time)};
}

PhasorEstimator::Spectrum PhasorEstimator::interpolate_integrals(Timestamp time) const {
  const auto [before, after, fraction] = find_interval(time);
  Spectrum integrals = before.integrals;
  for (std::size_t harmonic = 0; harmonic < integrals.size(); ++harmonic) {
    for (std::size_t phase = 0; phase < integrals[harmonic].size(); ++phase) {
      integrals[harmonic][phase] += fraction * (after.integrals[harmonic][phase] - integrals[harmonic][phase]);
    }
  }
  return integrals;
}

/// A mimic filter: the slope plus the value over kOffsetTimeConstant is 0 for the DC offset.
ThreePhase PhasorEstimator::estimate_last_tick(Timestamp time) const {
  constexpr double kDecay = kTickWindow / kOffsetTimeConstant;
  const double half_angle = std::numbers::pi * settings_.frequency_hz * Seconds(kTickWindow).count();
  const Phasor gain(kDecay * std::cos(half_angle), 2 * std::sin(half_angle));
  ThreePhase filtered{};
  for (const auto& [age, weight] : {std::pair(Duration{}, kDecay / 2 + 1), {kTickWindow, kDecay / 2 - 1}}) {
    const auto [before, after, fraction] = find_interval(time - age);
    for (std::size_t phase = 0; phase < filtered.size(); ++phase) {
      filtered[phase] += weight * std::lerp(before.values[phase], after.values[phase], fraction);
    }
  }
  return scale_phasors(filtered, std::numbers::sqrt2 * compute_rotations(time - kTickWindow / 2)[1] / gain);
}

/// Integrates the nominal-frequency sinusoid through each two consecutive samples. Unlike a straight line, it gives a
/// steady waveform the same mean in every cycle, wherever the samples lie.
PhaseSamples PhasorEstimator::compute_tick_mean(Timestamp end) const {
  const auto to_angle = [&](Seconds duration) { return 2 * std::numbers::pi * (duration / cycle_); };
  const Timestamp start = end - 1ms;
  PhaseSamples mean{};
  for (auto after = std::ranges::upper_bound(history_, start, {}, &Entry::time); std::prev(after)->time < end;
       ++after) {
    const Entry& before = *std::prev(after);
    const Timestamp from = std::max(start, before.time);
    const Seconds half_length = Seconds(std::min(end, after->time) - from) / 2;
    const double gain =
        2 * std::sin(to_angle(half_length)) / (std::sin(to_angle(after->time - before.time)) * to_angle(1ms));
    const double before_weight = gain * std::sin(to_angle(after->time - from - half_length));
    const double after_weight = gain * std::sin(to_angle(from - before.time + half_length));
    for (std::size_t phase = 0; phase < mean.size(); ++phase) {
      mean[phase] += before_weight * before.values[phase] + after_weight * after->values[phase];
    }
  }
  return mean;
}

std::optional<PhasorEstimate> PhasorEstimator::estimate_phasors(Timestamp time) const {
  const auto last = std::ranges::lower_bound(history_, time, {}, &Entry::time);
  const Timestamp window_start = time - get_window_length();
  if (last == history_.end() || window_start < std::max(last->continuous_since, history_.front().time)) {
    return std::nullopt;
  }
  const Spectrum end = interpolate_integrals(time);
  const Spectrum start = interpolate_integrals(time - cycle_);
  const ThreePhase earlier_end = interpolate_integrals(time - slope_interval_)[0];
  const ThreePhase earlier_start = interpolate_integrals(window_start)[0];
  const HarmonicFactors rotations = compute_rotations(time);

  const auto compute_harmonic = [&](std::size_t harmonic) {
    ThreePhase phasors;
    for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
      const Phasor mean_change = end[0][phase] - start[0][phase] - (earlier_end[phase] - earlier_start[phase]);
      const Phasor leakage = mean_change * leakage_factors_[harmonic] * rotations[harmonic];
      phasors[phase] = std::numbers::sqrt2 * (end[harmonic][phase] - start[harmonic][phase] - leakage);
    }
    return phasors;
  };
  return PhasorEstimate{compute_harmonic(1), compute_harmonic(2), estimate_last_tick(time), compute_harmonic(3),
                        subtract_samples(compute_tick_mean(time), compute_tick_mean(time - cycle_))};
}

}  // namespace wabp
