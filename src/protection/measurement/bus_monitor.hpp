#pragma once

#include <span>
#include <vector>

#include "protection/measurement/bus_sum_monitor.hpp"
#include "protection/measurement/one_core/one_core_supervisor.hpp"
#include "protection/measurement/reference_history.hpp"
#include "protection/measurement/skew_monitor.hpp"
#include "protection/measurement/two_cores/two_core_supervisor.hpp"

namespace wabp {

/// Supervises the instruments of one bus section and updates the records of its terminals.
class BusMonitor {
 public:
  /// Throws InputError if the bus section has more than kMaxZoneTerminals terminals.
  BusMonitor(const SubstationConfig& config, std::size_t bus_index);

  /// Makes the monitor read the VT of another busbar of its double busbar.
  void set_voltage_bus(std::size_t bus_index) { bus_index_ = bus_index; }
  /// See BusConditions::is_coupled_zone_unbalanced.
  void set_coupled_zone_unbalanced(bool is_unbalanced) { is_coupled_zone_unbalanced_ = is_unbalanced; }
  std::size_t get_voltage_bus() const { return bus_index_; }

  /// `records` holds the substation's records of the previous call, and `taps` an element for each.
  void update_records(const Measurement& measurement, bool is_clock_good, std::span<const TapCorrection> taps,
                      std::span<TerminalRecord> records);
  /// Has no effect if SubstationConfig::terminals[`terminal_index`] is on another bus section.
  bool on_trip(std::size_t terminal_index, const Window& window, Timestamp time, TripPhases phases,
               const std::optional<ExternalTrip>& external);
  void discard_trips();
  /// See StationMonitor::restore_failed_cts().
  void restore_failed_ct(Tick first_tick, std::span<const TerminalRecord> records);
  void prefetch_state() const;
  /// Returns nothing for a terminal of another bus section.
  std::optional<std::size_t> find_failed_core(std::size_t terminal_index) const;
  /// Returns nullptr for a terminal of another bus section, and in one with single cores.
  CtMonitor* find_ct(std::size_t terminal_index);
  /// See CtMonitor::find_rejected_core().
  std::optional<std::size_t> find_rejected_core(std::size_t terminal_index) const;
  /// Returns the reading of that terminal's core in use. `measurement` must be the latest, and valid for the section.
  const CoreMeasurement& get_used_core(const Measurement& measurement, std::size_t terminal_index) const;

 private:
  struct Terminal {
    /// In SubstationConfig::terminals.
    std::size_t index = 0;
    TerminalMonitor monitor;
  };

  static std::vector<Terminal> make_terminals(const SubstationConfig& config, const BusConfig& bus);
  static std::size_t get_history_length(const std::vector<Terminal>& terminals);

  const TerminalMeasurement& get_reading(const Measurement& measurement, std::size_t position) const;
  void update_terminal_record(std::size_t position, TerminalInput& input, TerminalRecord& record);
  static void invalidate_record(const Measurement& measurement, Terminal& terminal, TerminalRecord& record);
  bool read_cores(const Measurement& measurement);
  bool read_sample(const Measurement& measurement);
  void advance_checkpoints(Tick tick, std::span<TerminalRecord> records);
  BusConditions assess_conditions(const BusMeasurement& bus, const Reference& reference);
  bool is_voltage_loss_unexplained(const Reference& reference) const;
  bool has_load_without_voltage() const;
  bool may_have_unmeasured_fault(const BusConditions& conditions) const;
  std::uint8_t compute_flags(const BusConditions& conditions, bool is_clock_good);
  std::uint16_t update_bus_age(std::uint8_t flags);

  std::size_t bus_index_;
  /// See BusConfig::is_junction.
  bool is_junction_;
  std::vector<Terminal> terminals_;
  ReferenceHistory references_;
  OneCoreSupervisor one_core_;
  TwoCoreSupervisor two_cores_;
  SkewMonitor skew_monitor_;
  BusSumMonitor sum_monitor_;
  /// Valid only during update_records(). After read_sample(), they are those of get_reading().
  std::vector<const TerminalMeasurement*> readings_;
  BusSample sample_;
  ThreePhase previous_voltage_{};
  Tick newest_checkpoint_tick_;
  /// The records have a usable checkpoint before this tick.
  Tick reference_expiry_;
  Tick bus_window_start_;
  Tick last_valid_tick_;
  /// Every later tick has been measured, and has shown a balanced bus section with sound instruments.
  Tick balanced_after_;
  /// Every terminal has a second core, so `two_cores_` is in use instead of `one_core_`.
  bool has_two_cores_ = false;
  bool has_reference_ = false;
  /// The bus section's mismatch has not been seen to flow since its quality was last bad.
  bool is_mismatch_unconfirmed_ = false;
  bool has_failed_vt_ = false;
  bool has_had_healthy_voltage_ = false;
  /// Until then: consecutive ticks with has_load_without_voltage().
  int load_without_voltage_count_ = 0;
  /// The bays of a double busbar that are on another busbar than the VT.
  TerminalSet foreign_terminals_;
  /// TwoCoreSupervisor::get_unmeasured_terminals() of the last valid sample.
  TerminalSet unmeasured_terminals_;
  bool is_coupled_zone_unbalanced_ = false;
};

}  // namespace wabp
