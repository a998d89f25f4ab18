#pragma once

#include <vector>

#include "platform/adapters/phasor/tick_estimator.hpp"
#include "platform/adapters/simulated/simulated_source.hpp"

namespace wabp {

/// Estimates one substation's measurements from the samples of its source, as on a process bus.
class FourierFilter {
 public:
  FourierFilter(std::size_t channel_count, double frequency_hz);
  explicit FourierFilter(const SimulatedSourceConfig& config)
      : FourierFilter(config.bus_count + config.terminal_count, config.frequency_hz) {}

  /// Takes the measurement that `source` has just returned. Those of the first window stay unchanged.
  Measurement filter_measurement(const SimulatedSource& source, Measurement measurement);

 private:
  std::optional<PhasorEstimate> estimate_tick(const SimulatedSource& source, Tick tick, std::size_t channel_index,
                                              std::size_t core_index);

  /// By channel, then by core.
  std::vector<TickEstimator> estimators_;
};

/// Passes the measurements of a sampled source through a FourierFilter.
class FourierSource final : public MeasurementSource {
 public:
  FourierSource(SimulatedSource& source, std::size_t channel_count, double frequency_hz)
      : source_(source), filter_(channel_count, frequency_hz) {}

  const Measurement* read_measurement(Timestamp now) override {
    const Measurement* measurement = source_.read_measurement(now);
    return measurement == nullptr ? nullptr : &(measurement_ = filter_.filter_measurement(source_, *measurement));
  }
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }

 private:
  SimulatedSource& source_;
  FourierFilter filter_;
  Measurement measurement_;
};

}  // namespace wabp
