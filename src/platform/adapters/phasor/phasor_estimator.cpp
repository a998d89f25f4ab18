#include "platform/adapters/phasor/phasor_estimator.hpp"

#include <algorithm>
#include <numbers>

#include "common/core/phasor_math.hpp"
#include "common/core/prefetch.hpp"

namespace wabp {
namespace {

using Seconds = std::chrono::duration<double>;

/// An offset with this time constant is removed exactly; see journal/phasor-estimator.md for others.
constexpr Seconds kOffsetTimeConstant = 30ms;
/// A larger value would cost the running integrals their precision.
constexpr double kMaxSampleMagnitude = 1e6;
/// Under a tick, so that at 4,000 samples a second or more it takes nothing from the previous tick's last sample.
constexpr Duration kTickWindow = 750us;
constexpr double kTickDecay = kTickWindow / kOffsetTimeConstant;

PhaseSamples subtract_samples(const PhaseSamples& left, const PhaseSamples& right) {
  return {left[0] - right[0], left[1] - right[1], left[2] - right[2]};
}

}  // namespace

PhasorEstimate subtract_estimates(const PhasorEstimate& left, const PhasorEstimate& right) {
  return {subtract_phasors(left.fundamental, right.fundamental),
          subtract_phasors(left.second_harmonic, right.second_harmonic),
          subtract_phasors(left.last_tick, right.last_tick),
          subtract_phasors(left.third_harmonic, right.third_harmonic),
          subtract_samples(left.increment, right.increment),
          subtract_phasors(left.fifth_harmonic, right.fifth_harmonic),
          subtract_samples(left.samples, right.samples),
          subtract_samples(left.dc_offset, right.dc_offset),
          left.impulse_error + right.impulse_error};
}

CoreMeasurement make_core_measurement(const std::optional<PhasorEstimate>& estimate) {
  if (!estimate) {
    return {};
  }
  CoreMeasurement core{.current = estimate->fundamental,
                       .is_valid = true,
                       .second_harmonic_pu = get_max_magnitude(estimate->second_harmonic),
                       .tick_current = estimate->last_tick,
                       .increment = estimate->increment,
                       .fifth_harmonic_pu = get_max_magnitude(estimate->fifth_harmonic),
                       .samples = estimate->samples,
                       .impulse_error_pu = estimate->impulse_error,
                       .dc_offset = estimate->dc_offset,
                       .has_samples = true};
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
        mean_per_change * decay_rate / Phasor(decay_rate, 2 * std::numbers::pi * kHarmonicOrders[harmonic]);
  }
  const Phasor midpoint_rotation =
      std::polar(1.0, std::numbers::pi * settings.frequency_hz * Seconds(kTickWindow).count());
  tick_factor_ = std::numbers::sqrt2 * midpoint_rotation /
                 Phasor(kTickDecay * midpoint_rotation.real(), 2 * midpoint_rotation.imag());
}

PhasorEstimator::HarmonicFactors PhasorEstimator::compute_rotations(Timestamp time) const {
  const Phasor rotation = compute_reference_rotation(settings_.frequency_hz, time);
  const Phasor second_rotation = multiply_phasor(rotation, rotation);
  const Phasor third_rotation = multiply_phasor(second_rotation, rotation);
  return {1, rotation, second_rotation, third_rotation, multiply_phasor(third_rotation, second_rotation)};
}

void PhasorEstimator::add_sample(Timestamp time, const PhaseSamples& values) {
  const Duration interval = time - get_last_sample_time();
  if (interval <= Duration::zero() ||
      !std::ranges::all_of(values, [](double value) { return std::abs(value) < kMaxSampleMagnitude; })) {
    return;
  }
  const bool is_continuous = !history_.empty() && interval <= settings_.max_sample_interval;
  if (is_continuous && history_.full() && to_tick(time - interval - 1ns) != to_tick(time - 1ns)) {
    prefetch_history();
  }
  static constexpr Entry kEmptyEntry;
  const Entry& previous = is_continuous ? history_.back() : kEmptyEntry;
  if (history_.full()) {
    // This makes the oldest entry the last one without copying any.
    history_.rotate(history_.begin() + 1);
  } else {
    history_.push_back();
  }
  Entry& entry = history_.back();
  entry.time = time;
  entry.continuous_since = is_continuous ? previous.continuous_since : time;
  entry.values = values;
  if (is_continuous && std::exchange(last_interval_, interval) != interval) {
    area_weight_ = std::tan(to_angle(interval) / 2);
  }
  const double trapezoid_weight = is_continuous ? Seconds(interval) / cycle_ / 2 : 0;
  const HarmonicFactors rotations = compute_rotations(time);
#pragma GCC unroll 3
  for (std::size_t phase = 0; phase < values.size(); ++phase) {
    entry.areas[phase] = previous.areas[phase] + area_weight_ * (previous.values[phase] + values[phase]);
#pragma GCC unroll 5
    for (std::size_t harmonic = 0; harmonic < rotations.size(); ++harmonic) {
      const Phasor product = values[phase] * rotations[harmonic];
      entry.integrals[harmonic][phase] =
          previous.integrals[harmonic][phase] + trapezoid_weight * (product + last_products_[harmonic][phase]);
      last_products_[harmonic][phase] = product;
    }
  }
}

void PhasorEstimator::prefetch_history() const {
  const auto count_samples = [this](Duration duration) { return static_cast<std::size_t>(duration / last_interval_); };
  const auto prefetch_entries = [this](std::size_t first_age, std::size_t count, std::size_t size) {
    for (std::size_t age = first_age; age < std::min(first_age + count, history_.size()); ++age) {
      prefetch_bytes(&history_[history_.size() - 1 - age], size);
    }
  };
  const std::size_t tick_count = count_samples(1ms);
  prefetch_entries(history_.size() - tick_count, tick_count, sizeof(Entry));
  prefetch_entries(count_samples(cycle_ - 1ms), 2, sizeof(Entry));
  prefetch_entries(count_samples(cycle_ - 1ms) + 2, tick_count, offsetof(Entry, integrals));
  for (const Duration age : {get_window_length(), slope_interval_}) {
    prefetch_entries(count_samples(age - 1ms), 2, offsetof(Entry, integrals) + sizeof(ThreePhase));
  }
}

double PhasorEstimator::to_angle(Duration duration) const {
  return 2 * std::numbers::pi * (Seconds(duration) / cycle_);
}

/// Starts where a constant sample rate puts `time`, because each probe of a binary search would miss the cache.
PhasorEstimator::Interval PhasorEstimator::find_interval(Timestamp time) const {
  const std::size_t last_index = history_.size() - 1;
  const auto age = static_cast<std::size_t>(Seconds(history_.back().time - time) / last_interval_);
  std::size_t index = last_index - std::min(age, last_index - 1);
  while (history_[index].time < time) {
    ++index;
  }
  while (index > 1 && history_[index - 1].time >= time) {
    --index;
  }
  const Entry& before = history_[index - 1];
  const Entry& after = history_[index];
  return {before, after, Seconds(time - before.time) / (after.time - before.time)};
}

ThreePhase PhasorEstimator::Interval::interpolate_integrals(std::size_t harmonic) const {
  const ThreePhase& from = before.integrals[harmonic];
  const ThreePhase change = subtract_phasors(after.integrals[harmonic], from);
  return {from[0] + fraction * change[0], from[1] + fraction * change[1], from[2] + fraction * change[2]};
}

PhaseSamples PhasorEstimator::Interval::interpolate_values() const {
  const PhaseSamples& from = before.values;
  const PhaseSamples change = subtract_samples(after.values, from);
  return {from[0] + fraction * change[0], from[1] + fraction * change[1], from[2] + fraction * change[2]};
}

std::optional<PhaseSamples> PhasorEstimator::compute_last_increment() const {
  const Timestamp earlier = get_last_sample_time() - cycle_;
  if (history_.empty() || earlier < std::max(history_.front().time, history_.back().continuous_since)) {
    return std::nullopt;
  }
  return subtract_samples(history_.back().values, find_interval(earlier).interpolate_values());
}

/// A mimic filter: the slope plus the value over kOffsetTimeConstant is 0 for the DC offset.
ThreePhase PhasorEstimator::estimate_last_tick(Timestamp time, Phasor rotation) const {
  ThreePhase filtered{};
  for (const auto& [age, weight] : {std::pair(Duration{}, kTickDecay / 2 + 1), {kTickWindow, kTickDecay / 2 - 1}}) {
    const PhaseSamples values = find_interval(time - age).interpolate_values();
    for (std::size_t phase = 0; phase < filtered.size(); ++phase) {
      filtered[phase] += weight * values[phase];
    }
  }
  return scale_phasors(filtered, multiply_phasor(rotation, tick_factor_));
}

/// Integrates the nominal-frequency sinusoid through each two consecutive samples. Unlike a straight line, it gives a
/// steady waveform the same mean in every cycle, wherever the samples lie.
PhaseSamples PhasorEstimator::interpolate_areas(const Interval& interval) const {
  const auto& [before, after, fraction] = interval;
  if (fraction == 1) {
    return after.areas;
  }
  const double angle = to_angle(after.time - before.time);
  const Phasor whole = compute_cached_rotation(angle);
  const Phasor part = compute_cached_rotation(fraction * angle);
  const double before_weight = (project_phasor(whole, part) - whole.real()) / whole.imag();
  const double after_weight = (1 - part.real()) / whole.imag();
  PhaseSamples areas = before.areas;
  for (std::size_t phase = 0; phase < areas.size(); ++phase) {
    areas[phase] += before_weight * before.values[phase] + after_weight * after.values[phase];
  }
  return areas;
}

PhaseSamples PhasorEstimator::compute_tick_mean(Timestamp end) const {
  const PhaseSamples areas =
      subtract_samples(interpolate_areas(find_interval(end)), interpolate_areas(find_interval(end - 1ms)));
  const double scale = 1 / to_angle(1ms);
  return {scale * areas[0], scale * areas[1], scale * areas[2]};
}

std::optional<PhasorEstimate> PhasorEstimator::estimate_phasors(Timestamp time) const {
  const Timestamp window_start = time - get_window_length();
  if (history_.empty() || time > history_.back().time || window_start < history_.front().time) {
    return std::nullopt;
  }
  const Interval end = find_interval(time);
  if (window_start < end.after.continuous_since) {
    return std::nullopt;
  }
  const Interval start = find_interval(time - cycle_);
  const auto integrate_cycle = [](const Interval& from, const Interval& until, std::size_t harmonic) {
    return subtract_phasors(until.interpolate_integrals(harmonic), from.interpolate_integrals(harmonic));
  };
  const ThreePhase mean = integrate_cycle(start, end, 0);
  const ThreePhase mean_change =
      subtract_phasors(mean, integrate_cycle(find_interval(window_start), find_interval(time - slope_interval_), 0));
  const HarmonicFactors rotations = compute_rotations(time);

  const auto compute_harmonic = [&](std::size_t harmonic) {
    const ThreePhase leakage =
        scale_phasors(mean_change, multiply_phasor(leakage_factors_[harmonic], rotations[harmonic]));
    return scale_phasors(subtract_phasors(integrate_cycle(start, end, harmonic), leakage), std::numbers::sqrt2);
  };
  return PhasorEstimate{compute_harmonic(1),
                        compute_harmonic(2),
                        estimate_last_tick(time, rotations[1]),
                        compute_harmonic(3),
                        subtract_samples(compute_tick_mean(time), compute_tick_mean(time - cycle_)),
                        compute_harmonic(kHarmonicOrders.size() - 1),
                        end.interpolate_values(),
                        {mean[0].real(), mean[1].real(), mean[2].real()}};
}

}  // namespace wabp
