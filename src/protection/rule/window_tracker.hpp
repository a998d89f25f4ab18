#pragma once

#include <bitset>
#include <optional>

#include "protection/rule/episode_tracker.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protection/rule/interruption_tracker.hpp"
#include "protection/rule/recent_tick_set.hpp"
#include "protection/rule/standing_differential.hpp"

namespace wabp {

/// Returns whether a refusal with `reason` can conflict with a later trip. A clearance proves that its fault has ended.
constexpr bool forbids_later_trip(RefusalReason reason) {
  return can_become_final(reason) && reason != RefusalReason::cleared_by_main;
}

/// What a master knows about the refusals and commands of other processes; see docs/internals/refusals.md.
class ConflictBounds {
 public:
  virtual ~ConflictBounds() = default;
  /// Returns an upper bound on the start of every refusal of `zone` that another process makes final before `deadline`.
  virtual Timestamp get_refusal_bound(const ZoneConfig& zone, Timestamp deadline) const = 0;
  /// Returns since when this master has held authority; kNever if it does not hold it.
  virtual Timestamp get_leader_term_start() const = 0;
  /// Returns an upper bound on the evidence tick of every decision of `zone` that another process has commanded.
  virtual Timestamp get_decision_bound(ZoneId /*zone*/) const { return get_leader_term_start(); }
  /// Returns whether this master's `refusal` would become final only get_zone_deferral_time() after its start.
  virtual bool defers_refusal(const Refusal& /*refusal*/) const { return get_leader_term_start() == kNever; }
  /// Returns false while a refusal of `window` must wait, because the peer may not yet allow for it.
  virtual bool may_refuse(const Window& window) const = 0;
};

/// Reduces one zone's stream of records to at most one decision for each fault, or else a refusal.
class WindowTracker {
 public:
  /// `zone`, `timing` and `horizon` must outlive the tracker. Windows that start before `started_at` are refused.
  WindowTracker(const ZoneConfig& zone, const TimingSettings& timing, Timestamp started_at,
                const ConflictBounds& horizon);

  /// Evaluates the records of `tick` that are known so far. Returns the window if they complete a new decision.
  /// `is_forwarded`: they are the evidence of the peer's decision, so the trip delay has run out.
  std::optional<Window> on_records(Tick tick, ZoneRecords records, Timestamp received_at, bool is_forwarded = false);

  /// Takes a branch's complete records at intervals, whether or not a terminal is picked up.
  void on_periodic_records(Tick tick, ZoneRecords records);

  /// Notes that the records between `previous_tick` and `tick` of the terminal of `record` have not arrived.
  void on_gap(Tick previous_tick, Tick tick, const TerminalRecord& record, Timestamp received_at);

  /// Notes that the zone may be faulted at `tick`. `refusal` is reported unless later records answer it.
  void add_candidate(const Refusal& refusal, Tick tick, Timestamp received_at);
  /// The same for a fault that the zone's own records do not show, so that they cannot answer it.
  void add_hidden_candidate(const Refusal& refusal, Tick tick, Timestamp received_at);

  /// Returns whether a trip or a refusal reports a fault that was present at `tick` or later.
  bool has_report_after(Tick tick) const;
  bool has_standing_differential() const { return standing_differential_.impairs_zone(); }
  /// Returns whether usable records have been unhealthy since the zone was last fault-free, and none has tripped.
  bool may_trip_soon() const {
    return first_unhealthy_tick_ != Tick::max() && last_fault_tick_ < first_unhealthy_tick_;
  }
  bool has_candidate() const { return candidate_.has_value(); }

  // These five require has_candidate().
  /// Returns, by index in ZoneConfig::terminals, the unverified CTs that a branch's fault may be behind.
  std::bitset<kMaxZoneTerminals> get_unverified_cts() const { return candidate_->unverified_cts; }
  const Window& get_candidate_window() const { return candidate_->refusal.window; }
  /// Returns the latest tick at which the zone may have been faulted.
  Tick get_candidate_last_tick() const { return candidate_->last_tick; }
  /// Returns when the candidate's window has closed and every record of it has had time to arrive.
  Timestamp get_refusal_time(bool is_clock_good) const;
  /// See ConflictBounds::defers_refusal() for when it becomes final.
  Refusal take_refusal(Timestamp now);

  /// Returns the start of the oldest clearance by main protection that is not yet reported; Tick::max() if none.
  Tick get_clearance_start() const { return clearances_.empty() ? Tick::max() : clearances_.front().start; }
  /// Returns that clearance once its window has closed, so that no master can still trip its fault.
  std::optional<Refusal> take_due_clearance(Timestamp now, bool is_clock_good);

  /// Restarts the candidate's timeout, and limits the other readings of the local clock to `now`.
  void on_clock_fault(Timestamp now);

  /// Returns whether on_records() need not be called until a record is picked up or has undervoltage.
  bool is_idle() const { return !candidate_ && is_recoverable_; }
  /// Returns the latest tick at which the records showed a fault.
  Tick get_last_fault_tick() const { return std::max(last_fault_tick_, last_uncleared_tick_); }
  /// Returns the latest tick that tripped `window`, or nullopt once another window has tripped.
  std::optional<Tick> find_last_trip_tick(const Window& window) const {
    return window.start == last_trip_start_ ? std::optional(last_fault_tick_) : std::nullopt;
  }

 private:
  struct Candidate {
    Refusal refusal;
    Tick first_tick;
    Tick last_tick;
    Timestamp opened_at;
    std::bitset<kMaxZoneTerminals> unverified_cts{};
    /// The tick of a trip that could not be decided. It needs its own refusal if it follows this candidate's window.
    Tick undecided_trip_tick{};
    /// Another episode has followed the candidate's fault.
    bool is_followed = false;
  };
  struct Clearance {
    Tick start;
    Timestamp detected_at;
  };
  /// No breaker clears that many faults before the first one's window closes.
  static constexpr std::size_t kMaxClearanceCount = 8;

  /// Reports the episodes that end without a trip. Returns whether `result` is a trip whose delay has not run out.
  bool apply_trip_delay(Tick tick, const RecordSummary& summary, const RuleResult& result, Timestamp received_at);
  void on_episode_end(const EpisodeReport& report, Timestamp received_at);
  /// The records are usable.
  void track_fault_state(const RuleResult& result, Tick tick, const RecordSummary& summary);
  /// Takes each tick with usable evidence.
  void track_filled_gap(Tick tick);
  std::optional<Window> on_trip(const Window& window, Tick tick, const RecordSummary& summary, Timestamp received_at);
  /// Returns when the window from `start`, of something that this master has known since `opened_at`, has closed.
  Timestamp get_report_time(const Window& window, Timestamp opened_at, bool is_clock_good) const;
  /// Adds a candidate for records that give no decision although the zone may be faulted.
  void on_suspected_fault(const Window& window, RefusalReason reason, Tick tick, const RecordSummary& summary,
                          Timestamp received_at);
  /// Returns whether a refusal or a decision already covers a fault at `tick`.
  bool is_tick_reported(Tick tick) const;
  /// Returns whether a terminal reports that the candidate's fault was tripped.
  bool is_candidate_tripped(Tick tick, ZoneRecords records) const;
  /// Cancels the candidate. If this master did not decide the executed window, that window becomes the candidate,
  /// because the master's coverage claims that its log reports the fault. The history merges it with the decision.
  void on_candidate_tripped(Tick tick, ZoneRecords records);
  /// Returns whether the candidate's fault is over, so that a later trip concerns another one.
  bool has_candidate_ended() const;
  void track_reclose(Tick tick, const RecordSummary& summary, bool is_healthy);
  /// Returns whether a breaker has reclosed between the latest trip and `tick`.
  bool follows_reclose(Tick tick) const { return first_trip_tick_ < last_reclose_tick_ && last_reclose_tick_ <= tick; }
  /// Notes that `record` points towards the branch, whose records of `tick` are not usable.
  void on_unanswered_pickup(Tick tick, const TerminalRecord& record);
  /// Returns whether the candidate's fault may have ended and left the phasor filter before the records of `tick`.
  bool may_have_ended_unobserved(Tick tick) const;
  /// Notes that the complete records of `tick` call for neither a trip nor a refusal.
  void on_answer(Tick tick, bool may_be_cleared, Timestamp received_at);
  /// Cancels the candidate up to `tick`, unless its fault may have ended before that.
  void answer_candidate(Tick tick, bool may_be_cleared, Timestamp received_at);
  /// `is_executed`: a terminal has tripped `window`, so no master has commanded another.
  std::optional<RefusalReason> find_refusal_reason(const Window& window, Tick tick, ZoneRecords records,
                                                   Timestamp received_at, bool is_executed) const;
  /// Returns whether any node may make a refusal final before `deadline` of a fault that was absent at
  /// `inception_bound`.
  bool may_be_refused(Tick inception_bound, Timestamp deadline) const;
  /// Returns whether either master may have commanded another window than `window` for that fault.
  bool may_be_decided(Tick inception_bound, const Window& window, ZoneRecords records) const;
  SubstationSet find_deficient_substations(ZoneRecords records) const;

  const ZoneConfig& zone_;
  const TimingSettings& timing_;
  const ConflictBounds& horizon_;
  Timestamp started_at_;
  /// The present fault, if there is one, began after this tick or just before it; see find_fault_free_tick().
  Tick fault_free_tick_;
  /// The zone is fault-free, and the checkpoints of later records will show until when it stayed so.
  bool is_recoverable_;
  /// The first tick after `fault_free_tick_` whose usable records were not healthy.
  Tick first_unhealthy_tick_ = Tick::max();
  /// The last tick of the latest gap in the records, and of the latest that was long enough to hide a fault's current.
  Tick last_gap_tick_;
  Tick last_long_gap_tick_;
  /// The first tick of the latest long gap that late records have not filled, and the end of the long gap before it.
  Tick first_unfilled_tick_;
  Tick earlier_long_gap_tick_;
  /// The latest tick at which a record had bad quality, or was missing and may have differed from the next one.
  Tick last_unobserved_tick_;
  /// The latest tick of on_unanswered_pickup().
  Tick last_forward_tick_;
  /// The largest overcurrent of those records since all were last answered, and the latest tick with half of it.
  std::int64_t peak_unanswered_current_ = 0;
  Tick last_peak_tick_;
  Tick last_answered_tick_;
  RecentTickSet answered_ticks_;
  RecentTickSet usable_ticks_;
  /// The latest tick that tripped, and the latest at which that fault's current still flowed.
  Tick last_fault_tick_;
  Tick last_uncleared_tick_;
  /// The latest healthy tick that followed those by over a cycle.
  Tick last_interruption_tick_;
  /// The start of the latest window that the fault rule tripped, whether it was decided or refused.
  Tick last_trip_start_;
  Tick last_decided_start_;
  /// Of the latest trip of a double busbar.
  OmittedBreakers last_omitted_breakers_;
  /// The tick that first tripped the window of `last_trip_start_`.
  Tick first_trip_tick_;
  /// The latest tick whose usable records showed a differential current that must be reported.
  Tick last_confirmed_tick_;
  /// The latest tick at which every breaker was open, and the latest at which a breaker ended that state.
  Tick last_isolated_tick_;
  Tick last_reclose_tick_;
  /// The number of closed breakers at the latest complete tick, and of those among them that report no trip.
  std::size_t closed_count_ = 0;
  std::ptrdiff_t untripped_count_ = 0;
  Tick closed_count_tick_;
  Tick last_final_refusal_start_;
  Tick last_deferred_refusal_start_;
  /// The end of the latest refused window.
  Tick refused_until_;
  std::optional<Candidate> candidate_;
  InterruptionTracker interruption_;
  StandingDifferential standing_differential_;
  /// Oldest first.
  StaticVector<Clearance, kMaxClearanceCount> clearances_;
  EpisodeTracker episodes_;
};

}  // namespace wabp
