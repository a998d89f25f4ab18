#pragma once

#include <optional>

#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// The phasors hold an interrupted current for one cycle.
inline constexpr Duration kPhasorDecayTime = 20ms;
/// A current that returns within this time, and that no pole has interrupted, is that of the same fault.
inline constexpr Duration kMaxFaultPause = 40ms;

/// Times the trip delay of each phase of one fault.
class TripDelayTimer {
 public:
  /// One phase at one tick. The currents are differential currents in thousandths of a pu.
  struct PhaseSample {
    std::int64_t current = 0;
    bool is_active = false;
    bool is_operating = false;
  };
  using PhaseSamples = std::array<PhaseSample, kPhaseCount>;

  /// `previous_tick` is that of the previous samples.
  void add_samples(Tick previous_tick, Tick tick, const PhaseSamples& samples);
  /// Counts the delay of the operating phases from `tick`, if they began to operate after it.
  void backdate_operation(Tick tick);
  /// Forgets the past of `phases`, a bit set.
  void reset_phases(unsigned phases);

  /// Returns the bit set of the phases that carry a differential current.
  unsigned get_active_phases() const;
  /// Returns the first tick of the active phases' current, and the first at which one operated; Tick::max() if none.
  Tick get_first_tick() const;
  Tick get_first_operating_tick() const;
  Tick get_last_fall_tick() const;

  /// Returns whether `records` of `tick`, which trip `window` by the rule, may be decided. The rule counts the delay
  /// from the window's start, which another disturbance can move ahead of the fault, and it trips on phasors that hold
  /// an interrupted current for a cycle.
  bool permits_trip(const ZoneConfig& zone, const Window& window, Tick tick, ZoneRecords records) const;

 private:
  struct Phase {
    Tick first_tick = Tick::max();
    Tick first_operating_tick = Tick::max();
    /// The last tick before that one whose records were evaluated.
    Tick last_restrained_tick{};
    /// The current at its latest peak or fall, and the tick of that fall or of the current's end.
    std::int64_t reference_current = 0;
    Tick last_fall_tick{};
    bool is_active = false;
    bool is_operating = false;
  };

  std::array<Phase, kPhaseCount> phases_;
};

}  // namespace wabp
