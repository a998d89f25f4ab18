#pragma once

#include <span>

#include "measurement/bus_current_check.hpp"
#include "measurement/one_core/sample_history.hpp"

namespace wabp {

/// One bus section's readings at one tick.
struct BusReadings {
  const BusMeasurement& bus;
  std::span<const TerminalMeasurement* const> terminals;
  /// See BusConditions::is_voltage_disturbed.
  bool is_voltage_disturbed = false;
};

/// Proves a bus fault without relying on any one CT core; see docs/one-core.md.
class BusFaultProof {
 public:
  /// Takes each valid tick, which is the newest of `history`. With `has_forward_terminal`, an external fault explains
  /// the voltage, and a core's spurious current could explain the mismatch.
  void on_sample(const SampleHistory& history, const BusReadings& readings, bool has_forward_terminal);

  bool is_complete() const { return is_complete_; }

 private:
  BusCurrentCheck current_check_;
  /// For how many consecutive ticks the currents and the voltage have shown a bus fault.
  int tick_count_ = 0;
  /// For how many consecutive ticks the voltage has been disturbed without a mismatch.
  int external_tick_count_ = 0;
  Tick stressed_until_;
  bool is_complete_ = false;
};

}  // namespace wabp
