#pragma once

#include "protection/measurement/bus_sample.hpp"

// Stateless tests of what can explain a bus section's mismatch. `baseline` is the last balanced sample.

namespace wabp {

/// An open CT reads less than this.
inline constexpr double kNoiseCurrentPu = 0.012;
/// Five standard deviations.
inline constexpr double kCtNoisePu = 0.01;
/// The share of BusSample::offset_bounds_pu that remains in a phasor, if the offset's time constant is 20 to 65 ms.
inline constexpr double kOffsetLeakage = 0.02;
inline constexpr double kCtAccuracyRatio = 0.01;
inline constexpr double kVoltageErrorPu = 0.005;
inline constexpr double kCollapsedVoltagePu = 0.3;

inline bool is_noise_current(Phasor current) { return std::norm(current) < kNoiseCurrentPu * kNoiseCurrentPu; }

/// Returns whether a terminal's CT reads no more than an open one can.
bool reads_zero(const BusSample& sample, std::size_t index, std::size_t phase);

/// Returns whether the bus has neither voltage nor current.
bool is_dead(const BusSample& sample);

double get_mismatch_pickup(const BusSample& sample);
double get_mismatch_noise(const BusSample& sample);
PhaseSet find_unbalanced_phases(const BusSample& sample);
/// Returns the phases whose mismatch is comparable to the largest.
PhaseSet find_dominant_phases(const BusSample& sample);

/// Returns the closed terminals that satisfy `predicate(terminal_index, phase)` in each of `phases`.
template <class Predicate>
TerminalSet find_matching_terminals(const BusSample& sample, PhaseSet phases, Predicate predicate) {
  TerminalSet matches = sample.closed_breakers;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    for (std::size_t index = 0; phases[phase] && index < sample.currents.size(); ++index) {
      matches[index] = matches[index] && predicate(index, phase);
    }
  }
  return matches;
}

/// Returns the largest mismatch that healthy CTs can cause, which is at most the pickup.
double compute_accuracy_limit(const BusSample& sample, std::size_t phase);
/// Returns the phases whose mismatch exceeds that limit.
PhaseSet find_inaccurate_phases(const BusSample& sample);
bool exceeds_ct_accuracy(const BusSample& sample);

/// Returns the component of `phasors` in the unbalanced phases, with the mismatch as the angle reference.
Phasor project_on_mismatch(const ThreePhase& phasors, const BusSample& sample);

/// Returns the terminals whose CT may have failed unnoticed before `baseline`, for lack of load, and fits the mismatch.
TerminalSet find_unloaded_cts(const BusSample& sample, const BusSample& baseline);

/// Returns the terminals that read no current in the unbalanced phases.
TerminalSet find_open_cts(const BusSample& sample);

/// Returns the terminals whose reading has changed since `baseline` by at least half as much as the mismatch.
TerminalSet find_changed_cts(const BusSample& sample, const BusSample& baseline);

/// One failure reverses one phase of a terminal, or all three.
inline PhaseSet get_reversible_phases(PhaseSet unbalanced_phases) {
  return unbalanced_phases.count() > 1 ? ~PhaseSet{} : unbalanced_phases;
}

/// Returns the terminals whose CT, if reversed, would cause this mismatch in a steady state, within the CTs' accuracy.
TerminalSet find_reversed_cts(const BusSample& sample);

}  // namespace wabp
