#pragma once

#include <optional>

#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/two_cores/core_comparison.hpp"

namespace wabp {

inline constexpr std::size_t kCoreCount = 2;
/// Local relays clear any fault within this time, so a longer disagreement or mismatch is a failure.
inline constexpr std::chrono::milliseconds kMaxFaultDuration = 1s;

/// Returns the phases whose last error has left the phasor filter at `tick`.
inline PhaseSet find_recovered_phases(Tick tick, const std::array<Tick, 3>& last_error_ticks) {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = tick > last_error_ticks[phase] + kErrorHoldTime;
  }
  return phases;
}

/// Compares the two cores of one CT, and keeps the one out of use that has failed.
class CtMonitor {
 public:
  explicit CtMonitor(const CurrentThresholds& thresholds_pu)
      : cores_{CoreMonitor(thresholds_pu), CoreMonitor(thresholds_pu)}, noise_pu_(thresholds_pu.pickup) {}

  /// `measurement` must have a second core. Returns false if neither core is usable.
  bool add_measurement(const TerminalMeasurement& measurement, const VoltageMonitor& voltage, TerminalState state);
  /// `balanced_core` is the only core with which the bus section's currents sum to zero, if there is one.
  /// `is_conclusive`: no bus fault can have caused the other core's mismatch.
  /// `is_ambiguous`: a bus fault whose infeed `balanced_core` misses gives the same readings, however long they last.
  void select_core(std::optional<std::size_t> balanced_core, bool is_conclusive, bool is_ambiguous = false);
  /// Returns whether `balanced_core` reads no more than the other core, as it would if it had failed at the infeed of a
  /// bus fault. Without `has_onset`, the mismatch is as old as the measurements, and only a reading of 0 counts.
  bool may_hide_infeed(std::size_t balanced_core, bool has_onset) const;

  /// Returns that core, or the other if it is out of use.
  const CoreMonitor& get_core(std::size_t index) const { return cores_[index == excluded_core_ ? 1 - index : index]; }
  const CoreMonitor& get_preferred_core() const { return get_core(preferred_core_); }
  const CoreMonitor& get_other_core() const { return get_core(1 - preferred_core_); }
  /// Returns whether both cores are in use and differ by more than their accuracy.
  bool has_disagreement() const { return has_disagreement_ && !excluded_core_; }
  /// Returns whether one core is out of use, so that nothing in the CT supervises the other.
  bool has_single_core() const { return excluded_core_.has_value(); }
  /// Returns how far the cores differ if that is within their accuracy, and otherwise 0.
  double get_tolerated_difference() const { return has_disagreement_ || excluded_core_ ? 0 : difference_pu_; }
  /// Returns a core that is out of use, that has long disagreed with the preferred one, or that has missed a current.
  std::optional<std::size_t> find_failed_core() const;
  /// Returns the core that is not preferred in the present disagreement, or else the failed one.
  std::optional<std::size_t> find_rejected_core() const;
  /// These two pass on the core that has missed a current, which a replacement's measurements may not show.
  std::optional<std::size_t> get_suspected_open_core() const { return suspected_open_core_; }
  void suspect_open_core(std::size_t index) {
    suspected_open_core_ = index;
    failed_phases_.set();
  }

  /// Returns the phases in which both cores have read the same current for a cycle, apart from its sign.
  PhaseSet find_matching_phases() const;
  PhaseSet find_undistorted_phases() const;

 private:
  std::optional<std::size_t> find_open_core(std::optional<std::size_t> balanced_core) const;
  std::optional<std::size_t> find_changed_core() const;
  bool may_be_in_fault() const;
  void withdraw_refutation();
  void detect_missed_current();
  void compare_increments(const VoltageMonitor& voltage);
  void compare_cores(const VoltageMonitor& voltage);

  std::array<CoreMonitor, kCoreCount> cores_;
  CoreComparison comparison_;
  double noise_pu_;
  Tick tick_;
  std::size_t preferred_core_ = 0;
  /// The core that the bus sum has shown to be wrong.
  std::optional<std::size_t> failed_core_;
  /// `failed_core_`, or a core without a valid reading.
  std::optional<std::size_t> unusable_core_;
  /// The core whose reading in the present disagreement cannot be true, and for how many ticks that has been evident.
  std::optional<std::size_t> refuted_core_;
  int refutation_count_ = 0;
  /// After a refutation has been withdrawn, the tick until which a DC offset may keep its core saturated.
  Tick refutable_from_;
  /// `unusable_core_`, or else `refuted_core_` once that is confirmed.
  std::optional<std::size_t> excluded_core_;
  /// A core that has read nothing of a large current, until both agree under load. It only raises the alarm, because
  /// a line without load cannot show a repair.
  std::optional<std::size_t> suspected_open_core_;
  int missed_current_count_ = 0;
  double difference_pu_ = 0;
  bool has_disagreement_ = false;
  /// The present disagreement: its first and last tick, and whether a fault may have accompanied it.
  Tick disagreement_start_;
  Tick last_disagreement_tick_;
  bool was_voltage_disturbed_ = false;
  /// find_changed_core() at the last tick before the cores disagreed or the voltage changed.
  std::optional<std::size_t> first_changed_core_;
  bool is_bus_dead_ = false;
  bool is_voltage_disturbed_ = false;
  /// Since when the bus sum has favored the preferred core, with no sign of a fault.
  Tick favored_since_ = Tick::max();
  /// Each phase's ticks of agreement under current since its last disagreement.
  std::array<int, 3> agreement_counts_{};
  PhaseSet failed_phases_;
  std::array<Tick, 3> last_unequal_ticks_{};
};

}  // namespace wabp
