#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

/// Adds to the records of branches between substations what the fault rule needs to bound their clock errors.
/// Compares the voltages of a branch within the substation itself.
class AlignmentMonitor {
 public:
  /// No other member function allocates.
  explicit AlignmentMonitor(const SubstationConfig& config);

  /// Sets TerminalRecord::current_step, ::rising_current, Checkpoint::voltage_angle and CoreFlag::unpolarized. All
  /// other fields of `records` must be final.
  void update_records(const Measurement& measurement, bool is_clock_good, std::span<TerminalRecord> records);
  void reset_state();

 private:
  struct History {
    Tick tick;
    ThreePhase current{};
    double peak_step_pu = 0;
    /// Until this tick, the phasor filter holds a time in which the breaker may have been open.
    Tick closed_from;
    /// The latest tick at which the terminal carried at most the charging current.
    Tick last_idle_tick;
    /// The latest tick at which the clock of the terminal's currents may have stepped, and the same for the host's.
    Tick last_gap_tick;
    Tick last_host_step_tick;
    /// The checkpoints' angles as they were measured, in a ring buffer.
    std::array<VoltageAngle, kMaxCheckpoints> angles{};
    /// The largest phase of the current at the latest ticks, newest first.
    std::array<double, RisingCurrent::kMinAge.count() + RisingCurrent{}.magnitudes.size()> magnitudes_pu{};
  };

  struct Terminal {
    /// In SubstationConfig::terminals and ::buses.
    std::size_t index = 0;
    std::size_t bus_index = 0;
    /// Refers the bus voltage to the series branch.
    Phasor voltage_gain;
    /// Between the terminal and the midpoint or junction.
    std::optional<Phasor> impedance_pu;
    bool is_line = false;
    double noise_pu = 0;
    /// See find_end_terminals().
    std::vector<std::size_t> end_terminals{};
    History history{};
  };

  /// A branch whose ends are all in this substation.
  struct LocalBranch {
    std::vector<Terminal> ends;
    /// The ends' voltages had the same polarity when they were last all energized.
    bool is_polarity_verified = false;
    /// The branch can stay in service while a terminal is open and its bus dead.
    bool has_spare_terminals = false;
  };

  static Terminal make_terminal(const SubstationConfig& config, std::size_t index);
  static void verify_polarity(LocalBranch& branch, const Measurement& measurement, std::span<TerminalRecord> records);
  /// Clears TerminalRecord::unit_skew where one unit samples both the current and what it is compared with.
  void discard_common_skews(const Measurement& measurement, std::span<TerminalRecord> records) const;
  /// Must precede the update of History::tick.
  static void track_gap(const Measurement& measurement, bool is_clock_good, bool is_record_usable, Terminal& terminal);
  void store_angles(Tick tick, std::span<const TerminalRecord> records);
  void update_angles_before_gap(const Measurement& measurement, const History& history, TerminalRecord& record) const;
  static std::optional<RisingCurrent> track_rising_current(const TerminalRecord& record, History& history);
  VoltageAngle measure_angle(const Terminal& terminal, const Measurement& measurement,
                             std::span<const TerminalRecord> records) const;
  void share_angles(std::span<TerminalRecord> records) const;

  std::vector<Terminal> terminals_;
  std::vector<LocalBranch> local_branches_;
  bool is_60_hz_;
};

}  // namespace wabp
