#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/coverage.hpp"
#include "common/core/measurement.hpp"
#include "protection/measurement/alignment_monitor.hpp"
#include "protection/measurement/bus_monitor.hpp"
#include "protection/measurement/busbar_monitor.hpp"
#include "protection/measurement/end_monitor.hpp"
#include "protection/measurement/position_monitor.hpp"

namespace wabp {

/// Turns one substation's measurements into terminal records. Holds all the history that the fault rule depends on.
class StationMonitor {
 public:
  /// No other member function allocates.
  explicit StationMonitor(const SubstationConfig& config);

  /// Returns one record for each of SubstationConfig::terminals, in that order, valid until the next call. Ticks must
  /// increase and may have gaps.
  std::span<const TerminalRecord> process_measurement(const Measurement& readings, bool is_clock_good);

  /// `measurement` must be the latest. Returns it with the corrected positions, the readings of the opposite
  /// terminals, and the VT of each bay of a double busbar.
  const Measurement& get_completed(const Measurement& measurement) const {
    return busbars_.empty() ? opposites_.get_completed(positions_.get_corrected(measurement)) : with_selected_voltages_;
  }

  /// Starts loading the state that process_measurement() reads into the cache.
  void prefetch_state() const;

  /// Discards all history.
  void reset_state();
  /// Clears MonitorState::is_starting, for a process that continues the measurements of its predecessor.
  void skip_startup() { remaining_startup_time_ = {}; }

  /// Returns the breakers of the bays that BusbarMonitor suspects of an unreported transfer. Allocates.
  std::vector<TerminalId> list_suspect_bays() const;
  /// Call it after the predecessor's measurements, which may not reach back to the transfer.
  void restore_suspect_bays(std::span<const TerminalId> breakers);

  /// Starts the breaker-failure timer of `breaker`, which was tripped for `window` at `time`. `phases` is
  /// empty if they are unknown. `is_partial`: the decision omitted some of the zone's breakers. Returns
  /// false if the breaker has interrupted the fault since an `external` trip.
  bool on_trip(TerminalId breaker, const Window& window, Timestamp time, TripPhases phases = {},
               bool is_partial = false, const std::optional<ExternalTrip>& external = std::nullopt);
  /// Stops every breaker-failure timer.
  void discard_trips();
  /// Call it before the predecessor's measurements from `first_tick`, in which a standing mismatch looks like a fault.
  /// `records` are the predecessor's latest. A bus section that is balanced is unaffected.
  void restore_failed_cts(Tick first_tick, std::span<const TerminalRecord> records);

  /// Returns the index of the core of SubstationConfig::terminals[`terminal_index`] that has failed, if one has.
  std::optional<std::size_t> find_failed_core(std::size_t terminal_index) const;
  /// Returns the terminal's monitor in each bus section that compares its two cores. Allocates.
  std::vector<CtMonitor*> list_cts(std::size_t terminal_index);
  /// See CtMonitor::find_rejected_core().
  std::optional<std::size_t> find_rejected_core(std::size_t terminal_index) const;
  /// Returns the monitor that updates the terminal's record; see Measurement::get_terminal_bus().
  const BusMonitor& get_terminal_bus(const Measurement& measurement, std::size_t terminal_index,
                                     std::size_t bus_index) const;
  /// Returns whether the substation must send every tick.
  bool is_picked_up() const;
  /// Returns whether a record reports a bus fault or a breaker failure.
  bool has_breaker_digest() const;
  /// Returns whether any terminal has bad quality or a failed instrument.
  bool has_bad_quality() const;
  /// Returns whether unknown positions of a double busbar's selectors can prevent a trip of `zone`.
  bool lacks_positions(ZoneId zone) const;
  /// Like has_bad_quality(), but ignores a suspected instrument failure until it has outlasted any fault.
  bool has_measurement_alarm() const;

 private:
  struct ZoneDigests {
    std::optional<BreakerDigest> bus;
    std::optional<BreakerDigest> breaker_failure;
  };

  void select_voltages(const Measurement& measurement);
  void update_bus_records(const Measurement& measurement, bool is_clock_good);
  void update_breaker_digests();

  /// One for each of SubstationConfig::buses, then one for each further busbar of each of `busbars_`.
  std::vector<BusMonitor> buses_;
  std::vector<BusMonitor> initial_buses_;
  std::vector<BusbarMonitor> busbars_;
  std::vector<BusbarMonitor> initial_busbars_ = busbars_;
  Measurement with_selected_voltages_;
  std::size_t bus_count_;
  PositionMonitor positions_;
  OppositeTerminals opposites_;
  EndMonitor end_monitor_;
  AlignmentMonitor alignment_monitor_;
  std::vector<TapTracker> tap_trackers_;
  std::vector<TerminalRecord> records_;
  /// For each of `records_`.
  std::vector<TapCorrection> taps_;
  std::vector<ZoneDigests> zone_digests_;
  /// For each of `records_`, the zones that require it.
  std::vector<std::vector<ZoneId>> terminal_zones_;
  Tick last_tick_;
  Tick last_good_tick_;
  Duration remaining_startup_time_ = kMaxBridgedGap;
};

}  // namespace wabp
