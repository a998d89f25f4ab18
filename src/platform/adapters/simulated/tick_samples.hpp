#pragma once

#include "platform/adapters/phasor/phasor_estimator.hpp"

namespace wabp {

inline constexpr Duration kSimulatedSampleInterval = 250us;
/// The last sample is at the tick itself.
using TickSamples = std::array<PhaseSamples, 1ms / kSimulatedSampleInterval>;

constexpr Timestamp get_sample_time(Timestamp tick_time, std::size_t sample_index) {
  return tick_time - 1ms + static_cast<int>(sample_index + 1) * kSimulatedSampleInterval;
}

/// Returns the settings of an estimator that holds one window of TickSamples.
inline EstimatorSettings make_estimator_settings(double frequency_hz) {
  const Duration retention = from_milliseconds(1250 / frequency_hz);
  return {frequency_hz, 1ms, static_cast<std::size_t>(retention / kSimulatedSampleInterval)};
}

template <class Estimator>
void add_tick_samples(Estimator& estimator, Tick tick, const TickSamples& samples) {
  for (std::size_t index = 0; index < samples.size(); ++index) {
    estimator.add_sample(get_sample_time(tick, index), samples[index]);
  }
}

}  // namespace wabp
