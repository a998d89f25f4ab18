#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

enum class Urgency : std::uint8_t {
  /// The frame may wait to be packed.
  none,
  urgent,
  /// One of the first frames of a nearby fault. It is repeated, because a holder that loses several of them decides
  /// so long after the standby that a handover misses the standby's deadline.
  critical,
};

/// Finds the ticks whose frames may complete a decision and so must not wait to be packed with later ones.
///
/// A zone's evidence becomes sufficient while a fault's current builds up through the phasor filter, or when a flag or
/// a timer changes. A strong fault moves every phasor of an area for a cycle, but is decided in its first ticks. Later
/// ticks are urgent only near a fault, or if the fault is resistive and so may build up slowly.
class UrgencyDetector {
 public:
  explicit UrgencyDetector(const SubstationConfig& config);

  /// Takes every tick in order.
  Urgency detect_urgency(const Measurement& measurement, std::span<const TerminalRecord> records);
  /// Returns whether a strong fault has just begun on or near the branch of SubstationConfig::terminals[`index`]. Other
  /// terminals decide only weak or overlapping faults.
  bool is_facing_fault(std::size_t index) const { return terminals_[index].remaining_facing_tick_count > 0; }
  /// Returns whether the latest measurement follows an abrupt change, such as a fault makes and a power swing does not.
  bool is_onset() const;

 private:
  /// Three phasors, and their change in the latest tick.
  struct Trend {
    ThreePhase value{};
    ThreePhase step{};
    /// The step minus the previous one.
    ThreePhase slope_change{};
    /// The largest increase and decrease of a phase's magnitude.
    double rise_pu = 0;
    double fall_pu = 0;
    /// The largest phase of `slope_change`.
    double slope_change_pu = 0;

    void add_sample(const ThreePhase& sample);
  };

  struct Terminal {
    bool is_branch = false;
    bool has_trip_delay = false;
    std::size_t bus_index = 0;
    /// The branch's voltage drop in a phase for that phase's current, and for the sum of the three.
    Phasor impedance;
    Phasor residual_impedance;
    Trend current;
    int remaining_facing_tick_count = 0;
    // The state at the previous tick.
    std::uint8_t flags = 0;
    Direction direction = Direction::none;
  };

  Urgency update_bus(Trend& voltage, const ThreePhase& sample);
  Urgency update_terminal(Terminal& terminal, const ThreePhase& sample, const TerminalRecord& record);
  void track_facing_fault(Terminal& terminal) const;

  std::vector<Terminal> terminals_;
  std::vector<Trend> voltages_;
  std::int64_t ticks_since_slope_change_ = 0;
  /// Consecutive ticks that changed as fast as near a fault.
  std::int64_t steep_tick_count_ = 0;
};

}  // namespace wabp
