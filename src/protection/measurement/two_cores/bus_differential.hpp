#pragma once

#include <span>

#include "common/core/protection_settings.hpp"
#include "protection/measurement/two_cores/ct_monitor.hpp"

namespace wabp {

/// The differential of one bus section on the first or the second core of each of its CTs.
class BusDifferential {
 public:
  BusDifferential(const ZoneSettings& settings, std::size_t core_index);

  /// `is_skewed_onset`: the tick is SkewEvidence::skewed_onset.
  void add_sample(std::span<const CtMonitor> cts, const VoltageMonitor& voltage, bool is_skewed_onset = false);

  /// Returns whether the currents sum to zero within the accuracy of the CTs.
  bool is_balanced() const { return std::ranges::max(last_unbalanced_ticks_) < tick_; }
  /// Returns whether is_balanced() has held at any tick.
  bool has_been_balanced() const { return has_been_balanced_; }
  /// Returns whether the mismatch is that of a fault which must be reported.
  bool exceeds_documented_pickup() const;
  /// Returns whether the currents would not sum to zero if `ct` contributed its other core.
  bool is_unbalanced_by_other_core(const CtMonitor& ct) const;
  /// Returns the current that a fault would have to draw from the bus section.
  ThreePhase get_fault_current() const { return {-sums_[0].mismatch, -sums_[1].mismatch, -sums_[2].mismatch}; }
  /// Returns the phases whose currents would sum to zero with the other core of some CTs whose cores disagree, or
  /// with the opposite sign of a CT's only remaining core.
  PhaseSet find_balanceable_phases(std::span<const CtMonitor> cts) const;
  /// Returns the phases that have been balanced for a cycle.
  PhaseSet find_verified_phases() const;
  /// Returns whether each phase of `core` reads enough to unbalance the bus section if it were reversed.
  bool would_reveal_failure(const CoreMonitor& core) const;
  /// Returns the largest mismatch of `phases`.
  double get_mismatch(PhaseSet phases) const;
  /// Returns whether the bus section has passed the current of an external event, which may saturate its CTs.
  bool may_be_external() const { return tick_ < external_until_; }
  /// The same, unless only a mixture with the other set's cores was balanced. One open core gives that in a bus fault.
  bool has_measured_through_current() const { return may_be_external() && is_external_by_own_cores_; }
  /// Returns the phases that are faulted, unless one of these cores has failed.
  PhaseSet get_operating_phases() const { return operating_phases_; }

 private:
  /// Of one phase.
  struct Sums {
    Phasor mismatch{};
    double largest_pu = 0;
    double largest_offset_pu = 0;
    double offset_pu = 0;
    double offset_restraint_pu = 0;
    double restraint_pu = 0;
    double step_pu = 0;
    /// The largest mismatch that counts as balanced.
    double tolerance_pu = 0;
    double increment_pu = 0;
    double increment_restraint_pu = 0;
  };

  void update_external_latch(std::span<const CtMonitor> cts, const VoltageMonitor& voltage);
  /// Updates `overload_pu_`. Returns true once for each mismatch that began under an overload and has lasted.
  bool update_overload(std::span<const CtMonitor> cts);
  PhaseSet update_incremental_element(const std::array<Sums, 3>& previous_sums);
  bool update_phasor_element(std::span<const CtMonitor> cts, std::size_t phase);

  double pickup_pu_;
  double slope_;
  std::size_t core_index_;
  Tick tick_;
  std::array<Sums, 3> sums_{};
  OnsetDetector onsets_;
  Tick external_until_;
  bool is_external_by_own_cores_ = false;
  bool has_been_balanced_ = false;
  std::array<Tick, 3> last_unbalanced_ticks_{};
  /// The last tick at which every CT had been linear for a cycle, and carried no more than its load.
  Tick last_linear_tick_;
  /// The last tick at which every phase had been balanced for a cycle.
  Tick last_verified_tick_;
  /// The through current at that tick if it was recent and a CT was overloaded, and otherwise 0.
  double overload_pu_ = 0;
  /// The decaying peak of the increments that passed through the bus section.
  std::array<double, 3> through_peaks_pu_{};
  /// The same for the sum of their magnitudes, with a decay within a few ticks.
  std::array<double, 3> recent_through_restraints_pu_{};
  std::array<OffsetLossBound, 3> offset_losses_;
  double peak_restraint_pu_ = 0;
  /// The last tick at which `peak_restraint_pu_` exceeded a mismatch that had picked up.
  Tick last_sudden_tick_;
  /// For how many consecutive ticks each element has picked up.
  int incremental_count_ = 0;
  std::array<int, 3> phasor_counts_{};
  PhaseSet operating_phases_;
};

}  // namespace wabp
