#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"

namespace wabp {

enum class Urgency : std::uint8_t {
  /// The record may wait for its periodic frame.
  none,
  /// A flag may complete a decision.
  possible,
  /// A fault is building up on or near the terminal's branch.
  urgent,
  /// One of the first records of a strong fault. It is repeated, because a holder that loses several of them decides
  /// so long after the standby that a handover misses the standby's deadline.
  critical,
};

/// Finds the records of branches between substations that may complete a decision, and so must not wait for a periodic
/// frame. A fault moves every phasor of an area for a cycle, so each end of a branch has an incremental distance
/// element. See journal/urgent-records.md.
class UrgencyDetector {
 public:
  /// No other member function allocates.
  explicit UrgencyDetector(const SubstationConfig& config);

  /// Takes every tick in order.
  void add_tick(const Measurement& measurement, std::span<const TerminalRecord> records);
  /// Of the latest record of SubstationConfig::terminals[`terminal_index`].
  Urgency get_urgency(std::size_t terminal_index) const { return urgencies_[terminal_index]; }
  /// Returns whether the latest measurement follows an abrupt change, such as a fault makes and a power swing does not.
  bool is_onset() const;

 private:
  /// The distance element compares phasors that are this many ticks apart.
  static constexpr std::size_t kSpanTickCount = 3;

  /// Three phasors at the latest ticks, newest first.
  struct History {
    std::array<ThreePhase, kSpanTickCount + 1> values{};

    void add_value(const ThreePhase& value);
    ThreePhase compute_change() const;
    /// Returns the largest phase of the second difference.
    double compute_slope_change() const;
  };

  struct Terminal {
    /// In SubstationConfig::terminals and ::buses.
    std::size_t index = 0;
    std::size_t bus_index = 0;
    /// At the previous tick.
    std::uint8_t flags = 0;
    /// The terminal's voltage minus the drop that its end's current would make along the branch.
    History far_voltage{};
    OnsetDetector far_onsets{};
  };

  /// The terminals of one branch in this substation.
  struct End {
    std::vector<Terminal> terminals;
    bool is_remote = false;
    /// The branch's voltage drop in a phase for that phase's current, and for the sum of the three.
    Phasor impedance;
    Phasor residual_impedance;
    /// The sum over `terminals`.
    History current;
    /// The element holds its output for this many more ticks.
    int remaining_tick_count = 0;
    /// The consecutive ticks with that output, since the latest onset.
    int urgent_tick_count = 0;
  };

  static bool is_fault_building_up(const History& far_voltage, const History& voltage);
  Urgency update_end(End& end, const Measurement& measurement, std::span<const TerminalRecord> records) const;

  std::vector<End> ends_;
  std::vector<History> voltages_;
  std::vector<Urgency> urgencies_;
  std::int64_t ticks_since_slope_change_ = 0;
};

}  // namespace wabp
