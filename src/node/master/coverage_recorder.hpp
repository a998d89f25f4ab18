#pragma once

#include "node/master/substation_links.hpp"
#include "protocol/authority/master_authority.hpp"
#include "protocol/timing/forward_step_tracker.hpp"

namespace wabp {

/// Logs, for each substation, the intervals in which this master's log reports every fault that the substation saw; see
/// docs/internals/refusals.md.
class CoverageRecorder {
 public:
  CoverageRecorder(const MasterConfig& config, const SubstationLinks& links, LogService& log);

  /// The substation of link `link_index` measured throughout `interval` and had nothing to report.
  void on_quiet_interval(std::size_t link_index, TickInterval interval) { add_interval(links_[link_index], interval); }
  void on_peer_confirmation(Incarnation incarnation, Timestamp received_at) {
    peer_confirmation_ = {incarnation, to_tick(received_at)};
  }
  /// Every window that starts before `reported_until` has been appended to the log, if it is to be reported.
  void on_timer(const ClockReading& clock, Tick reported_until, Tick last_disturbance_tick, bool is_clock_good,
                const MasterAuthority& authority);
  void on_clock_step(const ClockMonitor& clock_monitor);
  /// Logs the settled intervals now, instead of with the next periodic entry.
  void flush_intervals();

  /// Returns until when this master's synced entries hold, although they name an earlier end; Tick{} if it has none.
  Tick get_covered_until() const { return covered_until_; }
  /// Returns the end that those entries name.
  Tick get_extended_entry_end() const { return extended_entry_end_; }

 private:
  struct Interval {
    TickInterval ticks;
    bool is_logged = false;
  };

  struct Link {
    /// Disjoint and ascending.
    StaticVector<Interval, 8> intervals;
    /// This substation's CoveredSubstation::from in the latest entries, if they name it.
    std::optional<Tick> logged_from;
    /// The end of this substation's latest entry from log_delegated_intervals().
    Tick delegated_until;
  };

  struct PeerConfirmation {
    Incarnation incarnation{};
    Tick received_tick;
  };

  /// A time in which this master follows one incarnation of its peer's log, and so has the peer's orders.
  struct FollowedInterval {
    TickInterval ticks;
    Incarnation incarnation{};
    Duration extended_monotonic{};
  };

  void add_interval(Link& link, TickInterval added) const;
  void update_own_orders_start(const LogStatus& log_status, bool has_lost_entries, Tick trusted_tick);
  void update_followed_interval(const ClockReading& clock, bool can_follow_peer);
  Tick get_followed_start() const { return followed_ ? followed_->ticks.from : Tick::max(); }
  /// Returns the start of the interval of `link` that reaches `settled_until_`.
  std::optional<Tick> find_open_start(const Link& link) const;
  bool is_closed_and_unlogged(const Interval& interval) const;
  bool has_unlogged_change() const;
  CoverageEntry make_entry(Tick until) const;
  void log_intervals();
  /// Logs the open interval of each substation that may leave a pickup at `settled_until_` to this master's log.
  void log_delegated_intervals(Tick last_disturbance_tick);
  void discard_intervals();

  const MasterConfig& config_;
  const SubstationLinks& substation_links_;
  LogService& log_;
  std::vector<Link> links_;
  Duration next_update_monotonic_{};
  std::uint64_t log_loss_count_ = 0;
  /// The reports of earlier frames may be missing from the log.
  Tick intact_from_;
  /// The good clock had passed the earlier ticks before its latest step. To cover them now would hide their gaps.
  Tick repeated_until_;
  /// The start of the interval of kMasterServiceId.
  std::optional<Tick> service_from_;
  /// The start of the interval of kSynchronizedId.
  std::optional<Tick> synchronized_from_;
  ForwardStepTracker forward_steps_;
  /// From the latest reading of the good clock.
  std::uint32_t boot_id_ = 0;
  Tick boot_time_;
  /// The start of the interval of kOwnOrdersId, or Tick::max().
  Tick own_orders_from_ = Tick::max();
  std::optional<FollowedInterval> followed_;
  /// The latest one since the previous update.
  std::optional<PeerConfirmation> peer_confirmation_;
  /// `own_orders_from_` and get_followed_start() in the latest entries.
  std::pair<Tick, Tick> logged_order_starts_;
  /// LogStatus::appended_count after the latest entries.
  std::uint64_t logged_entry_count_ = 0;
  /// The same for log_delegated_intervals().
  std::uint64_t delegated_entry_count_ = 0;
  Tick settled_until_;
  Tick logged_until_;
  Tick covered_until_;
  Tick extended_entry_end_;
  /// The latest disturbance, or the latest change of the covered set of substations.
  Tick last_change_tick_;
};

}  // namespace wabp
