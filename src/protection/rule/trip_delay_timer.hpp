#pragma once

#include <bitset>
#include <optional>

#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// Times the trip delay of one zone's fault, and recognizes that other relays have cleared the fault within it.
class TripDelayTimer {
 public:
  /// Takes usable records, and the rule's `result` for them. At the tick that proves such a clearance, returns the
  /// fault's first tick.
  std::optional<Tick> add_records(const ZoneSettings& settings, Tick tick, const RecordSummary& summary,
                                  const RuleResult& result);

  /// Returns whether `records` of `tick`, which trip `window` by the rule, may be decided. The rule counts the delay
  /// from the window's start, which another disturbance can move ahead of the fault, and it trips on phasors that hold
  /// an interrupted current for a cycle.
  bool permits_trip(const ZoneConfig& zone, const Window& window, Tick tick, ZoneRecords records) const;
  /// Returns whether the records have been healthy from the latest clearance until `tick`.
  bool is_healthy_until(Tick tick) const { return tick <= last_tick_ && tick < return_tick_; }

 private:
  struct Fault {
    Tick first_tick;
    /// Earlier than `first_tick` if that follows a gap in the records, as after a restart. Tick{} if it is unknown.
    Tick onset;
    Tick last_tick;
    Tick first_operating_tick = Tick::max();
    /// The last tick before that one whose records were evaluated.
    Tick last_restrained_tick{};
    /// By index in ZoneConfig::terminals: those that have been closed, had an overcurrent, and reported a breaker
    /// failure.
    std::bitset<kMaxZoneTerminals> closed_terminals{};
    std::bitset<kMaxZoneTerminals> overcurrent_terminals{};
    std::bitset<kMaxZoneTerminals> failed_terminals{};
  };

  void detect_fall(Tick tick, std::int64_t current);
  /// Returns when the differential, which has fallen to `current` at `tick`, reaches 0. That is one cycle after the
  /// fault's end, whereas a weak fault reads healthy sooner.
  Timestamp extrapolate_decay(Tick tick, std::int64_t current) const;
  Tick find_fault_start() const;
  void update_fault(Tick tick, ZoneRecords records, bool is_operating);
  /// Returns whether the healthy `records` show an interrupted pole, and another fault cannot have taken the current.
  bool is_fault_interrupted(ZoneRecords records) const;

  Tick last_tick_;
  Fault fault_;
  /// The differential current at its latest peak or fall, and the tick of that fall.
  std::int64_t reference_current_ = 0;
  Tick last_fall_tick_;
  /// The differential current of the latest records that were not healthy, and their tick.
  std::int64_t last_current_ = 0;
  Tick last_current_tick_;
  /// When that current last doubled, and its lowest value since.
  Tick last_rise_tick_;
  std::int64_t lowest_current_ = 0;
  /// The result of extrapolate_decay() for the first healthy records after those.
  Timestamp decay_end_;
  /// The tick of the latest clearance, and the first after its phasors had settled whose records were not healthy.
  Tick cleared_tick_;
  Tick return_tick_;
};

}  // namespace wabp
