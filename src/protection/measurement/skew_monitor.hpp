#pragma once

#include <span>
#include <vector>

#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"

namespace wabp {

/// What the clock error of one merging unit can explain.
struct SkewEvidence {
  /// The phases whose currents sum to zero if those of one unit are shifted within its bound.
  PhaseSet explained_phases;
  /// The latest tick at which a new current passed through the bus section, but reached one unit's samples at another
  /// time. Saturation can then add to a mismatch that looks internal from its start.
  Tick skewed_onset;
};

/// Bounds the clock error of each merging unit of a bus section against the others, and tells whether the error of one
/// can have caused the section's mismatch; see docs/internals/clocks.md. A `position` counts the terminals of the bus
/// section.
class SkewMonitor {
 public:
  /// No other member function allocates.
  /// `has_current_sum`: the terminals enclose the node.
  SkewMonitor(std::size_t terminal_count, double frequency_hz, bool has_current_sum = true);

  /// `max_skew` is Measurement::max_skew.
  void add_measurements(Tick tick, Duration max_skew, std::span<const TerminalMeasurement* const> measurements);

  /// Returns 0 for a terminal that depends on no single merging unit.
  Duration get_skew_bound(std::size_t position) const { return skew_bounds_[position]; }
  const SkewEvidence& get_evidence() const { return evidence_; }

 private:
  /// Exceeds the largest Measurement::max_skew by two ticks.
  static constexpr std::size_t kHistoryLength = 14;

  struct Sum {
    ThreePhase current{};
    PhaseSamples increment{};
  };
  /// The currents of one unit, and those of the bus section's other terminals.
  using Sides = std::array<Sum, 2>;

  /// One unit, according to the first or the second core of each CT.
  struct Comparison {
    /// Newest first.
    std::array<Sides, kHistoryLength> history{};
    std::size_t steady_tick_count = 0;
    OnsetDetector onsets;
    double bound_ms = kHistoryLength;
    /// The angle, in radians, that an unnoticed load can have hidden; and `bound_ms` with it.
    double load_angle = 0;
    double max_shift_ms = 0;
  };

  static Sides sum_sides(std::span<const TerminalMeasurement* const> measurements, UnitIndex unit,
                         std::size_t core_index);
  static void add_sides(Comparison& comparison, const Sides& sides, bool follows_gap);
  void update_bound(Comparison& comparison, double max_skew_ms) const;
  /// Returns the latest sides with the unit delayed by `shift_ms` or, if that is negative, the other terminals.
  Sides shift_sides(const Comparison& comparison, double shift_ms) const;
  PhaseSet find_explained_phases(const Comparison& comparison) const;
  bool detect_skewed_onset(Comparison& comparison) const;

  double radians_per_ms_;
  bool has_current_sum_;
  /// At the position of each unit's first terminal.
  std::vector<std::array<Comparison, 2>> comparisons_;
  std::vector<Duration> skew_bounds_;
  /// The last tick that was compared.
  Tick tick_;
  SkewEvidence evidence_;
};

}  // namespace wabp
