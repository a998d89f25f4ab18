#pragma once

#include "common/core/station_layout.hpp"

// The values that follow from a terminal's plant data, and the defaults for data that its configuration lacks.

namespace wabp {

/// RMS currents in the primary of one CT.
struct CurrentThresholds {
  double rating = 0;
  /// The largest phasor that the CT and its converter read while no current flows.
  double noise = 0;
  /// A smaller current, or change of current, is not measurable.
  double pickup = 0;
  /// A breaker pole that carries more is certainly closed.
  double detector = 0;
};

/// Returns the current of 1 pu.
double get_base_current_a(double base_kv);

/// Returns amperes. `base_kv` is that of the terminal's bus, and must be positive.
CurrentThresholds derive_thresholds_a(const TerminalConfig& terminal, double base_kv);
/// The same in per unit. A `base_kv` of 0 gives the thresholds of a CT without noise.
CurrentThresholds derive_thresholds_pu(const TerminalConfig& terminal, double base_kv);

/// Returns the largest total charging susceptance of an overhead line with that series reactance.
double estimate_max_charging_pu(double reactance_pu, double base_kv);

/// Returns the magnitude of TerminalConfig::impedance, or a bound if that is not configured.
double bound_series_impedance(const TerminalConfig& terminal);

/// Returns TerminalConfig::unknown_charging_pu or its default.
double get_unknown_charging_pu(const TerminalConfig& terminal, double base_kv);

}  // namespace wabp
