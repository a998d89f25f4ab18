#include "platform/adapters/phasor/tick_estimator.hpp"

#include "common/core/phasor_math.hpp"

namespace wabp {

TickEstimator::TickEstimator(const EstimatorSettings& settings, Duration max_backlog)
    : estimator_(settings),
      impulse_detectors_(PhaseSamples{}.size(), {settings.frequency_hz, get_window_length()}),
      max_sample_interval_(settings.max_sample_interval),
      entries_(max_backlog / 1ms) {}

double TickEstimator::detect_impulses(Duration sample_interval) {
  const PhaseSamples increment = estimator_.compute_last_increment().value_or(PhaseSamples{});
  double error = 0;
  for (std::size_t phase = 0; phase < increment.size(); ++phase) {
    impulse_detectors_[phase].add_increment(get_last_sample_time(), sample_interval, increment[phase]);
    error = std::max(error, impulse_detectors_[phase].get_phasor_error());
  }
  return error;
}

void TickEstimator::add_sample(Timestamp time, const PhaseSamples& values) {
  const Timestamp previous_time = std::max(get_last_sample_time(), time - max_sample_interval_);
  estimator_.add_sample(time, values);
  if (get_last_sample_time() <= previous_time) {
    return;
  }
  const double impulse_error = detect_impulses(time - previous_time);
  for (Tick tick = to_tick(previous_time) + 1ms; tick <= get_last_sample_time(); tick += 1ms) {
    if (const std::optional<PhasorEstimate> estimate = estimator_.estimate_phasors(tick)) {
      entries_[get_slot(tick)] = {tick,
                                  convert_precision<float>(estimate->fundamental),
                                  convert_precision<float>(estimate->second_harmonic),
                                  convert_precision<float>(estimate->last_tick),
                                  convert_precision<float>(estimate->third_harmonic),
                                  estimate->increment,
                                  convert_precision<float>(estimate->fifth_harmonic),
                                  estimate->samples,
                                  estimate->dc_offset,
                                  impulse_error};
    }
  }
}

void TickEstimator::clear_samples() {
  estimator_.clear_samples();
  std::ranges::for_each(impulse_detectors_, &ImpulseDetector::clear_samples);
  std::ranges::fill(entries_, Entry{});
}

std::optional<PhasorEstimate> TickEstimator::find_estimate(Tick tick) const {
  const Entry& entry = entries_[get_slot(tick)];
  if (entry.tick != tick) {
    return std::nullopt;
  }
  return PhasorEstimate{convert_precision<double>(entry.fundamental),
                        convert_precision<double>(entry.second_harmonic),
                        convert_precision<double>(entry.last_tick),
                        convert_precision<double>(entry.third_harmonic),
                        entry.increment,
                        convert_precision<double>(entry.fifth_harmonic),
                        entry.samples,
                        entry.dc_offset,
                        entry.impulse_error};
}

}  // namespace wabp
