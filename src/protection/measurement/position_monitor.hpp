#pragma once

#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// Keeps each breaker closed from an open position until its CT shows an interruption. An auxiliary contact follows the
/// mechanism, and so reads open beside a stuck pole, or a fault between the breaker and its CT.
class PositionMonitor {
 public:
  /// No other member function allocates.
  explicit PositionMonitor(const SubstationConfig& config);

  void add_measurement(const Measurement& measurement);
  /// `measurement` must be the latest. Returns it with the corrected TerminalMeasurement::is_breaker_closed.
  const Measurement& get_corrected(const Measurement& measurement) const {
    return contradiction_start_ == Tick::max() ? measurement : corrected_;
  }
  /// Returns since when a current has contradicted an open position, or Tick::max().
  Tick get_contradiction_start() const { return contradiction_start_; }
  void reset_state();

 private:
  struct Breaker {
    /// In SubstationConfig::terminals.
    std::size_t terminal_index = 0;
    /// See CurrentThresholds::detector.
    double detector_pu = 0;
    /// The first tick at which the latest pause of the current counts as an interruption.
    Tick interruption_tick;
    bool is_closed = false;
  };

  std::vector<Breaker> breakers_;
  Measurement corrected_;
  Tick contradiction_start_ = Tick::max();
};

}  // namespace wabp
