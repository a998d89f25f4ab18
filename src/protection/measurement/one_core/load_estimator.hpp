#pragma once

#include <vector>

#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// Averages each terminal's current over about 250 ms, relative to the bus voltage so that the frequency has no effect.
class LoadEstimator {
 public:
  static constexpr double kMinVoltagePu = 0.85;

  explicit LoadEstimator(std::size_t terminal_count) : admittances_(terminal_count) {}

  void on_sample(const BusSample& sample, TerminalSet unverified_cts);

  /// Returns the terminal's load current at the voltage of `sample`.
  Phasor get_load_current(const BusSample& sample, std::size_t index, std::size_t phase) const;
  /// Returns the least current, in pu, that may saturate the terminal's CT.
  double get_saturation_current(std::size_t index) const;

 private:
  std::vector<ThreePhase> admittances_;
  int sample_count_ = 0;
};

}  // namespace wabp
