#pragma once

#include <bitset>
#include <optional>

#include "protection/rule/trip_delay_timer.hpp"

namespace wabp {

/// A fault that has ended.
struct EpisodeReport {
  Tick start;
  /// The first tick that does not belong to it.
  Tick end;
  /// Other relays have interrupted it within the trip delay. That can be proven after a report without this flag.
  bool is_cleared = false;
  /// The zone has another fault from `end` on.
  bool is_followed = false;
};

/// Divides the differential current of a zone with a trip delay into episodes: faults that each have their own delay
/// and their own report. See docs/internals/fault-rule.md and journal/fault-episodes.md.
class EpisodeTracker {
 public:
  /// Takes usable records, and the rule's `result` for them. Ignores a tick that is not the newest.
  std::optional<EpisodeReport> add_records(const ZoneConfig& zone, Tick tick, const RecordSummary& summary,
                                           const RuleResult& result);

  const TripDelayTimer& get_timer() const { return timer_; }
  /// Returns the latest tick at which open poles proved that the earlier faults were over and no later one had begun.
  Tick get_last_interrupted_tick() const { return last_interrupted_tick_; }

 private:
  /// Finds when a differential current last doubled.
  struct RiseDetector {
    Tick last_rise_tick{};
    /// Since that tick.
    std::int64_t lowest_current = 0;

    void add_current(const ZoneSettings& settings, Tick tick, std::int64_t current);
  };

  /// Finds when a differential current that had fallen to half its peak began to rise again.
  struct ReturnDetector {
    Tick return_tick = Tick::max();
    /// The peak, or the lowest current while `is_falling`.
    std::int64_t extreme_current = 0;
    bool is_falling = false;

    void add_current(Tick tick, std::int64_t current);
  };

  struct Episode {
    Tick first_tick;
    /// Earlier than `first_tick` for a weak or a masked fault, or after a gap in the records. Tick{} if it is unknown.
    Tick onset;
    Tick last_tick;
    Tick first_operating_tick = Tick::max();
    Tick last_operating_tick{};
    RiseDetector rise{};
    ReturnDetector current_return{};
    /// Of the busbars that a double busbar's trip would omit: the last tick before their present mismatch, and the
    /// last with one.
    Tick last_balanced_tick{};
    Tick last_unbalanced_tick{};
    /// When the phasors of the phases that have ended reach 0. That is one cycle after the current's end.
    Timestamp decay_end{};
    /// The bit set of the phases that have operated.
    unsigned phases = 0;
    Tick last_opening_tick{};
    /// By index in ZoneConfig::terminals: those that have been closed, have opened since, had an overcurrent, and
    /// reported a breaker failure.
    std::bitset<kMaxZoneTerminals> closed_terminals{};
    std::bitset<kMaxZoneTerminals> opened_terminals{};
    std::bitset<kMaxZoneTerminals> overcurrent_terminals{};
    std::bitset<kMaxZoneTerminals> failed_terminals{};
    /// In current units, at `first_tick`. 0 once a phase whose fault has ended has gone on carrying it.
    std::int64_t load = 0;
    /// The zone has had an undervoltage or a residual current ever since the fault's current ended.
    bool may_be_masked = false;
    bool was_isolated = false;
    bool is_interrupted = false;
    /// The zone's current did not pause between the previous episode and this one.
    bool follows_episode = false;
    /// The same, although all breakers were open before `first_tick`.
    bool follows_isolation = false;

    Tick find_start() const;
    /// Returns the earliest tick at which the fault of an omitted busbar may have begun.
    Tick find_other_busbar_onset() const;
    /// The fault's current has left the phasors by `decayed_at`.
    bool has_ended_within_delay(const ZoneSettings& settings, Timestamp decayed_at) const;
    /// Returns whether `samples`, which end a pause of the current, may be of the same fault.
    bool may_return_in(const TripDelayTimer::PhaseSamples& samples) const;
    /// Returns whether the healthy `records` show an interrupted pole, and another fault cannot have taken the current.
    bool has_interrupted_pole(ZoneRecords records) const;
    /// Returns nullopt for a mismatch without a clearance that was too weak or too short for a fault.
    std::optional<EpisodeReport> make_report(Tick end, bool is_cleared, bool is_followed) const;
  };

  /// Starts an episode, unless the current returns after a short pause.
  void on_current_start(const ZoneConfig& zone, Tick previous_tick, std::int64_t previous_current,
                        const RecordSummary& summary, const RuleResult& result);
  /// Takes a tick without an active phase.
  void update_unseen_fault(const ZoneSettings& settings, Tick previous_tick, const RecordSummary& summary);
  bool has_fallen(Tick tick) const;
  /// Returns whether the rule has a later window, or the zone has reclosed, before the current has left the phasors.
  bool is_overlapped(Tick tick, const RecordSummary& summary, const RuleResult& result) const;
  std::optional<EpisodeReport> end_overlapped_episode(const ZoneConfig& zone, Tick tick);
  /// Ends the episode if the active phases began after the others had been interrupted.
  std::optional<EpisodeReport> end_interrupted_phases(const ZoneConfig& zone, Tick tick, ZoneRecords records);
  /// Takes a tick without an active phase.
  std::optional<EpisodeReport> update_pause(const ZoneConfig& zone, Tick tick, const RecordSummary& summary,
                                            const RuleResult& result, bool has_just_ended);
  void update_episode(const ZoneConfig& zone, Tick tick, const RecordSummary& summary);
  void update_omitted_busbars(Tick tick, const TerminalRecord& record);

  Tick last_tick_;
  TripDelayTimer::PhaseSamples samples_{};
  /// The present fault, or the latest.
  std::optional<Episode> episode_;
  TripDelayTimer timer_;
  Tick last_interrupted_tick_;
  /// Until then, a current may be the return of a fault that began in a gap of the records and has been masked since.
  Tick unseen_fault_until_;
};

}  // namespace wabp
