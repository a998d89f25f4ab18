#include "protection/measurement/position_monitor.hpp"

#include <algorithm>
#include <utility>

#include "common/core/terminal_ratings.hpp"
#include "protection/measurement/conduction_tracker.hpp"

namespace wabp {
PositionMonitor::PositionMonitor(const SubstationConfig& config) {
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (const TerminalConfig& terminal = config.terminals[index]; !terminal.opposite_of) {
      breakers_.push_back({index, derive_thresholds_pu(terminal, get_base_kv(config, terminal)).detector});
    }
  }
  corrected_.buses.reserve(config.buses.size());
  corrected_.terminals.reserve(config.terminals.size());
}

void PositionMonitor::add_measurement(const Measurement& measurement) {
  bool has_contradiction = false;
  for (Breaker& breaker : breakers_) {
    if (breaker.terminal_index >= measurement.terminals.size()) {
      continue;
    }
    const TerminalMeasurement& reading = measurement.terminals[breaker.terminal_index];
    breaker.interruption_tick =
        std::max(breaker.interruption_tick, measurement.tick + compute_conduction_time(reading, breaker.detector_pu));
    // A current that begins after the interruption may be induced in an earthed line, so it closes no breaker.
    breaker.is_closed =
        reading.is_breaker_closed || (breaker.is_closed && measurement.tick < breaker.interruption_tick);
    if (breaker.is_closed && !reading.is_breaker_closed) {
      if (!std::exchange(has_contradiction, true)) {
        corrected_ = measurement;
      }
      corrected_.terminals[breaker.terminal_index].is_breaker_closed = true;
    }
  }
  contradiction_start_ = has_contradiction ? std::min(contradiction_start_, measurement.tick) : Tick::max();
}

void PositionMonitor::reset_state() {
  for (Breaker& breaker : breakers_) {
    breaker = {breaker.terminal_index, breaker.detector_pu};
  }
  contradiction_start_ = Tick::max();
}

}  // namespace wabp
