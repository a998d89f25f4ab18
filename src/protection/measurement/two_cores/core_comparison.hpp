#pragma once

#include <bitset>
#include <optional>

#include "protection/measurement/two_cores/core_monitor.hpp"

namespace wabp {

/// Compares the increments of a CT's two cores, which show a failure before the phasors have settled.
class CoreComparison {
 public:
  /// Takes every tick, after both cores have.
  void add_readings(const std::array<CoreMonitor, 2>& cores, const VoltageMonitor& voltage);

  /// Returns a core that has just failed under load: its waveform has changed for two ticks, while that of the other
  /// core and the voltage have not.
  std::optional<std::size_t> get_failed_core() const { return failed_core_; }
  /// Returns a core that has taken its own failure for an event behind the terminal. The other core measures an event
  /// in front, which is too large for a change of the load, and whose polarity this core has not contradicted. The
  /// other core has not been attenuated in any phase.
  std::optional<std::size_t> get_falsely_external_core() const { return falsely_external_core_; }

 private:
  void detect_failure(const std::array<CoreMonitor, 2>& cores, const VoltageMonitor& voltage);
  void compare_directions(const std::array<CoreMonitor, 2>& cores, Tick tick);

  /// The core that alone has changed in the latest tick.
  std::optional<std::size_t> changed_core_;
  std::optional<std::size_t> failed_core_;
  std::optional<std::size_t> falsely_external_core_;
  /// The cores that have measured less of the present disturbance than the other core, by more than the load explains.
  std::bitset<2> attenuated_cores_;
  /// The largest phase current before the present disturbance.
  double load_pu_ = 0;
  /// Before this tick, the disturbance is in its first cycle and the cores have shown no opposite polarities.
  Tick comparable_until_;
};

}  // namespace wabp
