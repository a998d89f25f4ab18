#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/terminal_record.hpp"
#include "protection/measurement/busbar_selection.hpp"

namespace wabp {

/// Follows the selector disconnectors of one double busbar, which is one bus zone whatever their positions. Each busbar
/// has a BusMonitor of all bays with its own VT, and a bay's record comes from the monitor of the busbar that it is on.
class BusbarMonitor {
 public:
  /// `main_index` counts SubstationConfig::buses. No other member function allocates. Throws InputError.
  BusbarMonitor(const SubstationConfig& config, std::size_t main_index);

  /// Returns the index in SubstationConfig::buses of each busbar. The main one is first.
  std::span<const std::size_t> get_bus_indices() const { return bus_indices_; }

  /// Replaces the positions of the selectors in `measurement` with TerminalMeasurement::voltage_bus_index.
  void select_voltages(Measurement& measurement, std::span<const TerminalRecord> records);
  /// Exchanges the records of the bays that are not on `busbar` with spare ones. Call it before and after that
  /// busbar's BusMonitor updates `records`.
  void swap_foreign_records(std::size_t busbar, std::span<TerminalRecord> records);
  /// Gives all bays one verdict, and sets TerminalRecord::omitted_breakers. A fault or a breaker failure whose busbar
  /// is unknown is not flagged as proven, so it is refused.
  void update_records(const Measurement& measurement, std::span<TerminalRecord> records);

  /// Returns whether the currents of all bays do not sum to zero. `records` must be those of update_records().
  bool is_zone_unbalanced(std::span<const TerminalRecord> records) const {
    return find_leading_record(records) != nullptr;
  }
  /// Returns since when the load currents have contradicted the position inputs, or have left an unloaded bay's in
  /// doubt; otherwise Tick::max().
  Tick get_mismatch_start() const { return std::min(mismatch_start_, unreported_switching_start_); }
  /// Returns whether `zone` may not trip for lack of proven positions: those of two bays are unknown, or one that may
  /// tie two busbars, or the CTs cannot confirm them.
  bool lacks_positions(ZoneId zone) const;

  /// See StationMonitor::list_suspect_bays().
  void append_suspect_bays(std::vector<TerminalId>& breakers) const;
  void restore_suspect_bays(std::span<const TerminalId> breakers);

 private:
  struct Bay {
    std::size_t terminal_index = 0;
    TerminalId breaker{};
    /// Without selectors.
    BusbarSet fixed_busbars;
    /// For each busbar, the bit of its selector in TerminalMeasurement::open_disconnectors.
    std::array<std::uint8_t, kMaxBusbars> selector_masks{};
    /// The latest reading in which no selector was unknown.
    BusbarSet known_busbars;
    /// The busbar whose VT it uses.
    std::size_t voltage_busbar = 0;
    std::array<TerminalRecord, kMaxBusbars> spare_records{};
    /// Of a coupler: the last tick without current.
    Tick last_idle_tick;
  };

  struct FailureZone {
    std::size_t terminal_index = 0;
    std::size_t bay = 0;
    /// The bay of each of ZoneConfig::busbar_breakers.
    std::vector<std::size_t> listed_bays;
    /// Of the present failure, which must be the same at each of its ticks.
    std::optional<OmittedBreakers> omitted;
  };

  /// Two samples of the currents. The older one precedes whatever ended the sampling.
  struct References {
    BayCurrents older{};
    BayCurrents newer{};
    Tick tick;

    /// Returns false, and changes nothing, if the newer sample is too recent.
    bool add_sample(Tick sample_tick, const BayCurrents& currents);
  };

  struct Fault {
    BusbarSelection selection;
    /// That of the BusMonitor.
    Tick onset;
    Tick window_start;
    Tick last_tick;
  };

  void add_bay(const SubstationConfig& config, std::size_t terminal_index);
  void add_zones(const SubstationConfig& config);
  void read_selectors(Tick tick, std::size_t bay_index, TerminalMeasurement& reading);
  void store_readings(std::size_t bay_index, std::array<const CoreMeasurement*, 2> cores);
  void read_currents(const Measurement& measurement, std::span<const TerminalRecord> records);
  void update_couplers(Tick tick, std::span<const TerminalRecord> records);
  void compare_voltages(const Measurement& measurement);
  /// Returns whether a sample of `references` or a later one may have an unverified coupler current.
  bool has_unverified_coupler(const References& references) const;
  BusbarEvidence make_evidence(const References& references, bool is_settled) const;
  const TerminalRecord* find_leading_record(std::span<const TerminalRecord> records) const;
  void detect_unreported_switching(Tick tick);
  void update_reference(Tick tick, bool is_picked_up);
  bool is_fed_by_all_bays() const;
  bool update_fault(Tick tick, const TerminalRecord& leading);
  void update_failure(Tick tick, FailureZone& zone, TerminalRecord& record) const;

  std::vector<std::size_t> bus_indices_;
  BusbarLayout layout_;
  /// In the order of BusbarLayout::bays.
  std::vector<Bay> bays_;
  /// The bay of each of ZoneConfig::busbar_breakers of the bus zone.
  std::vector<std::size_t> listed_bays_;
  std::vector<FailureZone> failure_zones_;
  /// The bus zone and the breaker-failure zones.
  std::vector<ZoneId> zone_ids_;
  ZoneId bus_zone_id_{};
  BayConnections read_connections_{};
  /// See BusbarEvidence.
  BaySet unknown_bays_;
  /// `read_connections_`, unless the currents have identified a bay whose inputs are wrong.
  BayConnections connections_{};
  BayCurrents currents_{};
  /// See TieOnsetDetector::add_increments().
  BayCurrents increments_{};
  TieOnsetDetector tie_onsets_;
  bool are_cts_linear_ = true;
  /// See BusbarEvidence.
  std::array<CtLinearity, kMaxBusbarBays> linearities_{};
  BaySet open_bays_;
  BaySet open_couplers_;
  BaySet settled_couplers_;
  /// The last tick at which a coupler did not read open, and its CT had one core or no valid one.
  Tick last_unverified_coupler_tick_;
  /// At the latest tick, the CT of a closed coupler or those of two closed bays had no valid core.
  bool has_unknown_current_ = false;
  std::array<BusbarSet, kMaxBusbars> separate_busbars_{};
  /// The latest of a balanced zone, for a bus fault.
  References recent_references_;
  /// From before the present disturbance, for a breaker failure.
  References quiet_references_;
  Tick position_change_tick_;
  /// Consecutive samples of `recent_references_` that contradicted the position inputs.
  int mismatch_sample_count_ = 0;
  /// The unloaded bays whose transfer may have been such a contradiction, which has ended without a change of an input.
  BaySet suspect_bays_;
  /// Since when an unloaded bay may be on another busbar than its inputs show, or Tick::max().
  Tick unreported_switching_start_ = Tick::max();
  Tick mismatch_start_ = Tick::max();
  std::optional<BusbarSelection> candidate_;
  int candidate_tick_count_ = 0;
  /// Until then `candidate_` holds, although saturated CTs fit no selection.
  Tick candidate_expiry_;
  std::optional<Fault> fault_;
};

/// Returns a monitor for each bus that another names as its BusConfig::main_busbar.
std::vector<BusbarMonitor> make_busbar_monitors(const SubstationConfig& config);

}  // namespace wabp
