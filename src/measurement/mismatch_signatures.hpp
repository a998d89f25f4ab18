#pragma once

#include "measurement/bus_sample.hpp"

// Stateless tests of what can explain a bus section's mismatch. `baseline` is the last balanced sample.

namespace wabp {

/// Shorter than the phasor filter, so a single step is still a straight ramp after this time.
inline constexpr Duration kRampTestTime = 12ms;
inline constexpr double kVoltageErrorPu = 0.005;
inline constexpr double kCollapsedVoltagePu = 0.3;

double get_mismatch_pickup(const BusSample& sample);

/// Returns the component of `phasors` in the unbalanced phases, with the mismatch as the angle reference.
Phasor project_on_mismatch(const ThreePhase& phasors, const BusSample& sample);

/// Returns the terminals whose CT may have failed unnoticed before `baseline`, for lack of load, and fits the mismatch.
TerminalSet find_unverified_cts(const BusSample& sample, const BusSample& baseline);

/// Returns the terminals whose CT, if open or reversed, would cause this mismatch in a steady state.
/// `has_voltage_collapsed`: the voltage fell steeply as the mismatch began.
TerminalSet find_suspect_cts(const BusSample& sample, const BusSample& baseline, bool has_voltage_collapsed);

/// Returns the terminals whose CT may have failed just after `baseline`, whatever else happened then.
TerminalSet find_failing_cts(const BusSample& sample, const BusSample& baseline);

/// Returns whether the mismatch, kRampTestTime after `baseline`, is one terminal's load current lost or reversed.
bool is_load_mismatch(const BusSample& sample, const BusSample& baseline);

/// Returns whether a terminal carries fault current out of the bus, as a saturated CT still shows in an external fault.
bool has_outflow(const BusSample& sample);

/// Returns whether the mismatch is in phase with the bus voltage, or that voltage is zero, as in a fault.
bool is_resistive_mismatch(const BusSample& sample, double max_reactance_ratio);

}  // namespace wabp
