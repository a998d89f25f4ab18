#include "platform/adapters/simulated/fourier_filter.hpp"

namespace wabp {

FourierFilter::FourierFilter(std::size_t channel_count, double frequency_hz)
    : estimators_(kMaxCoreCount * channel_count, TickEstimator(make_estimator_settings(frequency_hz), 1ms)) {}

std::optional<PhasorEstimate> FourierFilter::estimate_tick(const SimulatedSource& source, Tick tick,
                                                           std::size_t channel_index, std::size_t core_index) {
  TickEstimator& estimator = estimators_[kMaxCoreCount * channel_index + core_index];
  add_tick_samples(estimator, tick, source.get_samples(channel_index, core_index));
  return estimator.find_estimate(tick);
}

Measurement FourierFilter::filter_measurement(const SimulatedSource& source, Measurement measurement) {
  std::size_t channel_index = 0;
  for (BusMeasurement& bus : measurement.buses) {
    if (const auto estimate = estimate_tick(source, measurement.tick, channel_index++, 0)) {
      bus.voltage = estimate->fundamental;
      bus.increment = estimate->increment;
      bus.samples = estimate->samples;
    }
  }
  const auto filter_core = [&](CoreMeasurement& core, std::size_t core_index) {
    if (const auto estimate = estimate_tick(source, measurement.tick, channel_index, core_index)) {
      core = make_core_measurement(estimate);
    }
  };
  for (TerminalMeasurement& terminal : measurement.terminals) {
    filter_core(terminal, 0);
    if (terminal.second_core) {
      filter_core(*terminal.second_core, 1);
    }
    ++channel_index;
  }
  return measurement;
}

}  // namespace wabp
