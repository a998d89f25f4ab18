#pragma once

#include <optional>

#include "protection/fault_rule.hpp"

namespace wabp {

/// Reduces one zone's stream of records to at most one decision for each fault, or else a refusal.
class WindowTracker {
 public:
  /// `zone` and `timing` must outlive the tracker. Windows that start before `started_at` are refused.
  WindowTracker(const ZoneConfig& zone, const TimingSettings& timing, Timestamp started_at);

  /// Evaluates the records of `tick` that are known so far. Returns the window if they complete a new decision.
  /// `is_forwarded`: the latest of them came from the peer master.
  std::optional<Window> on_records(Tick tick, ZoneRecords records, Timestamp received_at, bool is_forwarded = false);

  /// Notes that the zone may be faulted at `tick`. `refusal` is reported unless later records answer it.
  void add_candidate(const Refusal& refusal, Tick tick, Timestamp received_at);

  /// Returns the pending refusal once its window has closed.
  std::optional<Refusal> take_refusal(Timestamp now, bool is_clock_good);

  /// Refuses every window until the zone is seen healthy, or local relays have cleared any fault that it has at `now`.
  void lock_zone(Timestamp now);

  /// Restarts the pending refusal's timeout, and limits the other readings of the local clock to `now`.
  void on_clock_fault(Timestamp now);

  bool has_candidate() const { return candidate_.has_value(); }
  /// Returns whether on_records() has no effect unless one of the records is picked up.
  bool is_idle(Timestamp now) const { return !candidate_ && now >= locked_until_; }
  /// Returns the latest tick at which the records showed a fault.
  Tick get_last_fault_tick() const { return last_fault_tick_; }

 private:
  struct Candidate {
    Refusal refusal;
    Tick first_tick;
    Tick last_tick;
    Timestamp opened_at;
    /// The first tick at which usable records of a line or transformer operated its differential.
    Tick first_operate_tick = Tick::max();
  };

  /// Notes when the differential of a line or transformer operated. `records` are usable.
  void track_differential(const RuleResult& result, Tick tick, ZoneRecords records);
  void update_lock(const RuleResult& result, Tick tick, ZoneRecords records, bool is_forwarded);
  std::optional<Window> on_trip(const Window& window, Tick tick, ZoneRecords records, Timestamp received_at);
  /// Notes that the complete records of `tick` call for neither a trip nor a refusal.
  void on_answer(Tick tick, bool may_be_cleared, Timestamp received_at);
  std::optional<RefusalReason> find_trip_obstacle(const Window& window, ZoneRecords records,
                                                  Timestamp received_at) const;
  /// Returns whether the fault is so much older than `window` that the peer may refuse it before a command executes.
  bool may_follow_peer_refusal(const Window& window, ZoneRecords records, Timestamp received_at) const;
  Timestamp get_refusal_time(const Candidate& candidate, bool is_clock_good) const;
  SubstationSet find_deficient_substations(ZoneRecords records) const;

  const ZoneConfig& zone_;
  const TimingSettings& timing_;
  Timestamp started_at_;
  /// Until then, or until the zone is seen isolated or healthy under voltage, fault current belongs to the last fault.
  Timestamp locked_until_;
  /// No usable evidence caused the lock, and none has arrived since.
  bool is_lock_provisional_ = true;
  Tick last_answered_tick_;
  Tick last_restrained_tick_;
  Tick last_fault_tick_;
  Tick last_refusal_tick_;
  /// The start of the latest window that the fault rule tripped, whether it was decided or refused.
  Tick last_trip_start_;
  std::optional<Candidate> candidate_;
};

}  // namespace wabp
