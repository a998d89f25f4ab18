#pragma once

#include <vector>

#include "adapters/phasor/phasor_estimator.hpp"
#include "adapters/simulated/simulated_source.hpp"

namespace wabp {

/// Estimates one substation's measurements from the samples of its source, as on a process bus.
class FourierFilter {
 public:
  explicit FourierFilter(const SimulatedSourceConfig& config);

  /// Takes the measurement that `source` has just returned. Those of the first window stay unchanged.
  Measurement filter_measurement(const SimulatedSource& source, Measurement measurement);

 private:
  std::optional<PhasorEstimate> estimate_tick(const SimulatedSource& source, Tick tick, std::size_t channel_index,
                                              std::size_t core_index);

  /// By channel, then by core.
  std::vector<PhasorEstimator> estimators_;
};

}  // namespace wabp
