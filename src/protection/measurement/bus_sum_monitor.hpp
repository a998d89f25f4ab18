#pragma once

#include <span>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// Returns the settings of the bus zone of `terminals`; kDefaultBusSettings if `config` has none. The pickup and the
/// slope are the lower of its two settings, because the rule applies those of the masters to the bus's currents again.
ZoneSettings find_bus_settings(std::span<const TerminalConfig> terminals, const SubstationConfig& config);

/// Compares the current sum of each core of a bus section with the reporting threshold, without any restraint.
class BusSumMonitor {
 public:
  explicit BusSumMonitor(const ZoneSettings& settings) : settings_(settings) {}

  /// Returns TerminalRecord::has_bus_mismatch. `readings` are valid, and omit each core that is known to have failed.
  bool add_readings(Tick tick, std::span<const TerminalMeasurement* const> readings);

 private:
  ZoneSettings settings_;
  Tick mismatch_start_ = Tick::max();
  Tick hold_until_;
};

}  // namespace wabp
