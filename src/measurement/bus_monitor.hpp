#pragma once

#include <functional>
#include <span>
#include <vector>

#include "measurement/ct_supervisor.hpp"
#include "measurement/mismatch_classifier.hpp"
#include "measurement/reference_history.hpp"
#include "measurement/terminal_monitor.hpp"
#include "measurement/waveform_errors.hpp"

namespace wabp {

/// Supervises the instruments of one bus section and updates the records of its terminals.
class BusMonitor {
 public:
  /// Throws InputError if the bus section has more than kMaxZoneTerminals terminals.
  BusMonitor(const SubstationConfig& config, std::size_t bus_index);

  /// `records` holds the substation's records of the previous call.
  void update_records(const Measurement& measurement, bool is_clock_good, std::span<TerminalRecord> records);
  /// Has no effect if SubstationConfig::terminals[`terminal_index`] is on another bus section.
  void on_trip(std::size_t terminal_index, const Window& window, Timestamp time);

 private:
  struct Terminal {
    /// In SubstationConfig::terminals.
    std::size_t index = 0;
    TerminalMonitor monitor;
  };

  using TerminalPredicate = std::function<bool(const TerminalConfig&)>;

  static std::vector<Terminal> make_terminals(const SubstationConfig& config, const BusConfig& bus);
  static std::size_t get_history_length(const std::vector<Terminal>& terminals);

  TerminalSet find_terminals(const SubstationConfig& config, const TerminalPredicate& predicate) const;
  std::vector<TerminalSet> find_parallel_circuits(const SubstationConfig& config) const;
  bool read_sample(const Measurement& measurement);
  void advance_checkpoints(Tick tick, std::span<TerminalRecord> records);
  BusConditions assess_conditions(const Reference& reference);
  double estimate_ct_error();
  bool is_voltage_loss_unexplained(const Reference& reference) const;
  std::uint8_t compute_flags(const BusConditions& conditions, bool is_clock_good);

  std::size_t bus_index_;
  std::vector<Terminal> terminals_;
  ReferenceHistory references_;
  SampleHistory history_;
  CtSupervisor ct_supervisor_;
  MismatchClassifier classifier_;
  WaveformErrorTracker waveform_errors_;
  BusSample sample_;
  ThreePhase previous_voltage_{};
  ThreePhase peak_mismatch_{};
  Tick newest_checkpoint_tick_;
  /// The records have a usable checkpoint before this tick.
  Tick reference_expiry_;
  Tick bus_window_start_;
  bool has_reference_ = false;
  bool has_failed_vt_ = false;
};

}  // namespace wabp
