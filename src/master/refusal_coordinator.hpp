#pragma once

#include <boost/circular_buffer.hpp>

#include "master/substation_links.hpp"
#include "protection/window_tracker.hpp"

namespace wabp {

/// Orders the refusals of every node with this master's decisions, so that no trip follows a final refusal of its
/// fault; see docs/refusals.md.
class RefusalCoordinator final : public ConflictHorizon {
 public:
  RefusalCoordinator(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender, LogService& log,
                     const ClockReading& start);

  /// Call it before any other member function in each event.
  void set_clock(const ClockReading& clock) { clock_ = clock; }
  void set_held_epoch(std::optional<Epoch> epoch);
  void on_clock_fault();
  void on_notice(const Envelope& envelope, const RefusalNotice& notice);

  Timestamp get_refusal_bound(const ZoneConfig& zone, Timestamp deadline) const override;
  Timestamp get_tenure_start() const override { return is_holder_ ? tenure_start_ : kNever; }

  bool is_notice_due() const { return clock_.monotonic >= next_notice_at_; }
  /// `candidate_start` is the latest start of the candidates that close within kNoticeRetention.
  void send_notice(Tick candidate_start, bool is_clock_good);

  /// Returns the latest start that the holder may refuse now, or nullopt if this master's refusals are deferred.
  std::optional<Tick> find_refusable_start() const;
  /// Logs `refusal`: at once if this master holds authority, and otherwise kUnannouncedRefusalDelay after its start.
  void submit_refusal(const Refusal& refusal);
  void log_due_refusals();
  /// Returns the earliest start of the deferred refusals; Tick::max() if there is none.
  Tick get_earliest_deferred_start() const;

  /// How long the sender of a notice keeps its promise. The margin covers an undetected clock error.
  static constexpr Duration kNoticeRetention = kRefusalNoticeLifetime + 5ms;

 private:
  struct SentNotice {
    Tick latest_start;
    /// On the monotonic clock, as is DeferredRefusal::due_at.
    Duration expires_at{};
  };

  struct DeferredRefusal {
    Refusal refusal;
    Duration due_at{};
  };

  /// Returns the latest start that every unexpired notice of this master allows.
  Tick get_announced_start() const;
  Timestamp get_peer_bound(Timestamp deadline) const;
  void log_refusal(const Refusal& refusal);

  const MasterConfig& config_;
  const SubstationLinks& links_;
  MessageSender& sender_;
  LogService& log_;
  ClockReading clock_;

  bool is_holder_ = false;
  Epoch tenure_epoch_{};
  Timestamp tenure_start_;

  /// Bounds the starts that this master refused before its start or its latest clock fault.
  Tick earlier_refusal_bound_;
  Tick latest_logged_start_;
  /// Both oldest first.
  boost::circular_buffer<SentNotice> sent_notices_;
  boost::circular_buffer<DeferredRefusal> deferred_refusals_;
  Duration next_notice_at_{};

  Tick peer_latest_start_;
  Timestamp peer_notice_expiry_;
};

}  // namespace wabp
