#pragma once

#include <vector>

#include "protection/measurement/bus_current_check.hpp"
#include "protection/measurement/skew_monitor.hpp"
#include "protection/measurement/terminal_monitor.hpp"
#include "protection/measurement/two_cores/bus_differential.hpp"
#include "protection/measurement/two_cores/swing_filter.hpp"

namespace wabp {

/// Protects a bus section whose CTs all have two cores, and tells the fault rule how far each reading can be trusted.
/// A `position` counts the terminals of the bus section.
class TwoCoreSupervisor {
 public:
  /// `terminals` are those of the bus section. See BusConfig::is_junction.
  TwoCoreSupervisor(std::span<const TerminalConfig> terminals, const SubstationConfig& config, bool is_junction);

  /// See VoltageMonitor::add_sample(). Each of `measurements` must have a second core. Returns false if a CT has no
  /// usable core, unless it is among get_unmeasured_terminals().
  bool add_measurements(Tick tick, const BusMeasurement& bus, double superimposed_pu, bool has_failed_vt,
                        std::span<const TerminalMeasurement* const> measurements);

  /// Applies to the next call of add_measurements().
  void set_skew_evidence(const SkewEvidence& evidence) { skew_ = evidence; }

  /// In a double busbar, those that are on another busbar than the VT's. They carry load while that one is isolated.
  void set_foreign_terminals(TerminalSet terminals) { foreign_terminals_ = terminals; }

  /// Takes a mismatch that is present at `first_tick`, the next one, for that of a failed CT.
  void assume_failed_ct(Tick first_tick) {
    verdict_ = {BusState::ct_failed, first_tick};
    last_unbalanced_tick_ = first_tick;
  }

  void prefetch_state() const;
  BusVerdict get_verdict() const { return verdict_; }
  /// Returns those that have long had no usable core. The bus section then has no sum, as beside an unmetered feeder.
  TerminalSet get_unmeasured_terminals() const { return unmeasured_terminals_; }
  /// Returns the measurement with the reading of the preferred core. It has a second core while the two disagree.
  const TerminalMeasurement& get_reading(std::size_t position) const { return terminals_[position].reading; }
  std::optional<std::size_t> find_failed_core(std::size_t position) const;
  CtMonitor& get_ct(std::size_t position) { return cts_[position]; }
  std::optional<std::size_t> find_rejected_core(std::size_t position) const;
  /// Completes `input`.
  void update_record(std::size_t position, TerminalInput& input, TerminalMonitor& monitor, TerminalRecord& record);

 private:
  struct Terminal {
    /// 0 unless the terminal is a transformer's.
    double max_inrush_pu = 0;
    TerminalMeasurement reading;
    bool has_overcurrent = false;
    /// The CT's only remaining core may have failed too, and has not balanced the bus section since.
    bool is_ct_suspect = false;
    Tick last_open_tick;
    /// Consecutive ticks without a usable core, up to the count from which the terminal is unmeasured.
    int unusable_tick_count = 0;
    /// The last tick at which each phase may have been saturated.
    std::array<Tick, 3> last_saturated_ticks{};
  };

  bool update_cts(std::span<const TerminalMeasurement* const> measurements);
  bool add_currents(const BusMeasurement& bus, std::span<const TerminalMeasurement* const> measurements);
  void update_connected_differentials(bool is_skewed_onset);
  void select_cores(std::optional<std::size_t> balanced_core);
  bool are_cores_settled() const;
  bool are_breakers_open() const;
  bool carries_current() const;
  bool has_disagreement_outlasted_fault() const;
  bool may_core_hide_fault() const;
  void supervise_single_cores();
  void update_verdict(PhaseSet fault_current_phases);
  PhaseSet find_linear_phases(const CtMonitor& ct) const;
  double bound_ct_error(const CtMonitor& ct) const;
  double bound_single_core_error(const CtMonitor& ct, const ThreePhase& reference_current) const;
  double bound_blocked_current(const CtMonitor& ct, const Terminal& terminal) const;

  SwingFilter swing_filter_;
  VoltageMonitor voltage_;
  std::vector<CtMonitor> cts_;
  std::vector<Terminal> terminals_;
  std::array<BusDifferential, kCoreCount> differentials_;
  /// The same without the CTs of BusCurrentCheck::get_unproven_breakers(), while there are any. The current of an end
  /// fault unbalances the onset in `differentials_`, although it may pass through the other CTs and saturate them.
  std::optional<std::array<BusDifferential, kCoreCount>> connected_differentials_;
  /// Their input. Only the first elements are in use.
  std::vector<CtMonitor> connected_cts_;
  BusCurrentCheck current_check_;
  SkewEvidence skew_;
  TerminalSet foreign_terminals_;
  TerminalSet unmeasured_terminals_;
  /// The last tick at which each phase was not in SkewEvidence::explained_phases.
  std::array<Tick, 3> last_unexplained_ticks_{};
  bool is_junction_;
  bool is_metered_ = true;
  BusVerdict verdict_;
  Tick last_balanced_tick_;
  Tick last_unbalanced_tick_;
  Tick last_faulted_tick_;
  /// The last tick at which both sets were balanced.
  Tick last_agreement_tick_;
  /// Since when one set has had the mismatch of a bus fault that a failed core may hide from the other set.
  Tick ambiguous_since_ = Tick::max();
  /// The voltage has been disturbed during the present mismatch.
  bool may_be_faulted_ = false;
};

}  // namespace wabp
