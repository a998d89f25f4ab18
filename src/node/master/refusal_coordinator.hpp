#pragma once

#include <boost/circular_buffer.hpp>

#include "node/master/idle_record_history.hpp"
#include "node/master/substation_links.hpp"
#include "protection/decision/decision_engine.hpp"

namespace wabp {

/// Orders the refusals of every node with this master's decisions, so that no trip follows a final refusal of its
/// fault; see docs/internals/refusals.md.
class RefusalCoordinator final : public ConflictBounds {
 public:
  RefusalCoordinator(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender, LogService& log,
                     const ClockReading& start);

  /// Call it before any other member function in each event.
  void set_clock(const ClockReading& clock) { clock_ = clock; }
  void set_held_epoch(std::optional<Epoch> epoch);
  void on_clock_fault();
  void on_notice(const Envelope& envelope, const RefusalNotice& notice);
  AlarmSet get_peer_log_alarms() const;
  void on_decision(ZoneId zone, Tick evidence_tick) { logged_refusals_.add_decision(zone, evidence_tick); }

  Timestamp get_refusal_bound(const ZoneConfig& zone, Timestamp deadline) const override;
  Timestamp get_leader_term_start() const override { return is_holder_ ? leader_term_start_ : kNever; }
  Timestamp get_decision_bound(ZoneId zone) const override;
  bool defers_refusal(const Refusal& refusal) const override;
  bool may_refuse(const Window& window) const override;

  bool is_notice_due() const { return clock_.monotonic >= next_notice_at_; }
  void send_notice(const DecisionEngine& engine, bool is_clock_good);

  /// Makes `refusal` of `zone` final at once, unless it forbids a trip and defers_refusal() holds. The entry of a
  /// refusal for lack of frames waits for them even if it is final. `decided_start` is that of the zone's latest
  /// decision.
  void submit_refusal(const ZoneConfig& zone, const Refusal& refusal, Tick decided_start = {});
  /// Drops each unlogged refusal whose zone `history` has since proven healthy.
  void drop_disproven_refusals(const IdleRecordHistory& history);
  void log_due_refusals();
  /// Counts the logged refusals, except RefusalReason::cleared_by_main.
  std::uint64_t get_refusal_count() const { return refusal_count_; }
  /// Returns the earliest start of the candidates and deferred refusals; Tick::max() if there is none.
  Tick get_earliest_unlogged_start(const DecisionEngine& engine) const;

 private:
  struct SentNotice {
    RefusalNotice notice;
    /// On the monotonic clock, as is DeferredRefusal::due_at.
    Duration expires_at{};
  };

  struct DeferredRefusal {
    Refusal refusal;
    Duration due_at{};
    /// Present if only the log entry is deferred.
    std::optional<Timestamp> final_at;
    /// Not nullptr as long as late records can disprove the refusal.
    const ZoneConfig* zone = nullptr;
    /// At which `zone` has yet to be proven healthy.
    TickInterval unproven_ticks;
    /// See submit_refusal().
    Tick decided_start;
  };

  /// Returns whether every unexpired notice of this master allows a refusal of `window`.
  bool is_announced(const Window& window) const;
  Timestamp get_peer_bound(const ZoneConfig& zone, Timestamp deadline) const;
  void announce_final_refusal(const Refusal& refusal);
  /// Logs the final refusal that gives the row of `window` its id, so that the row's event has that id too.
  void log_preceding_refusal(const Window& window);
  void log_refusal(const DeferredRefusal& deferred);

  const MasterConfig& config_;
  const SubstationLinks& links_;
  MessageSender& sender_;
  LogService& log_;
  ClockReading clock_;

  bool is_holder_ = false;
  Epoch leader_term_epoch_{};
  Timestamp leader_term_start_;

  /// Bounds the starts that this master refused before its start or its latest clock fault.
  Tick earlier_refusal_bound_;
  /// The same for the ticks of its decisions.
  Tick earlier_decision_bound_;
  /// Also has the ticks of this master's decisions.
  RefusalNotice logged_refusals_;
  /// Both oldest first.
  boost::circular_buffer<SentNotice> sent_notices_;
  boost::circular_buffer<DeferredRefusal> deferred_refusals_;
  Duration next_notice_at_{};
  std::uint64_t refusal_count_ = 0;

  RefusalNotice peer_notice_;
  Timestamp peer_notice_expiry_;
  /// The first notice that the peer sent after its last command before this leader term. Later ones include the
  /// decisions that it has only staged.
  std::optional<RefusalNotice> handover_notice_;
};

}  // namespace wabp
