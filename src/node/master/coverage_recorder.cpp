#include "node/master/coverage_recorder.hpp"

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

/// Shorter than any break of a run of frames, so that the end of each run is seen.
constexpr Duration kUpdateInterval = 25ms;
/// Lets the frames of a window arrive, and a heartbeat bridge a loss of frames.
constexpr auto kSettlingTime = 250ms;
/// Between the entries of a substation whose own coverage pauses, because only this master's log has a report of it.
constexpr auto kDelegatedEntryInterval = 100ms;
/// The peer's log sends a confirmation every 100 ms.
constexpr Duration kPeerLogTimeout = 500ms;
/// An AuditCopy that the peer sent this long before a confirmation has arrived, or has been repeated three times.
constexpr auto kAuditCopyTime = 100ms;
/// The start of an empty interval. It is constant, so that entries with it supersede each other.
constexpr Tick kEmptyIntervalStart = to_tick(Timestamp{kMaxEncodedTime}) - 1ms;

}  // namespace

CoverageRecorder::CoverageRecorder(const MasterConfig& config, const SubstationLinks& links, LogService& log)
    : config_(config), substation_links_(links), log_(log), links_(links.get_link_count()) {}

void CoverageRecorder::add_interval(Link& link, TickInterval added) const {
  added.from = std::max(added.from, repeated_until_);
  if (added.is_empty()) {
    return;
  }
  auto& intervals = link.intervals;
  const auto first =
      std::ranges::find_if(intervals, [&](const Interval& old) { return old.ticks.until >= added.from; });
  const auto end =
      std::find_if(first, intervals.end(), [&](const Interval& old) { return old.ticks.from > added.until; });
  if (first != end) {
    const TickInterval merged{std::min(added.from, first->ticks.from),
                              std::max(added.until, std::prev(end)->ticks.until)};
    *first = {merged, first->is_logged && merged == first->ticks};
    intervals.erase(std::next(first), end);
  } else if (intervals.size() < intervals.capacity()) {
    intervals.insert(first, {added});
  } else if (first != intervals.begin()) {
    *std::shift_left(intervals.begin(), first, 1) = {added};
  }
}

void CoverageRecorder::on_timer(const ClockReading& clock, Tick reported_until, Tick last_disturbance_tick,
                                bool is_clock_good, const MasterAuthority& authority) {
  if (clock.monotonic < next_update_monotonic_) {
    return;
  }
  next_update_monotonic_ = clock.monotonic + kUpdateInterval;
  const LogStatus log_status = log_.get_status();
  const bool has_lost_entries =
      std::exchange(log_loss_count_, log_status.get_loss_count()) != log_status.get_loss_count();
  if (has_lost_entries) {
    discard_intervals();
    followed_.reset();
    intact_from_ = to_tick(clock.time);
  }
  service_from_ = service_from_.value_or(to_tick(clock.time));
  forward_steps_.on_reading(clock);
  if (!synchronized_from_ && clock.max_error <= kGapAccuracy) {
    synchronized_from_ = to_tick(clock.time);
  }
  update_followed_interval(clock,
                           is_clock_good && log_status.is_history_complete && !authority.is_cut_from_peer(clock.time));
  update_own_orders_start(log_status, has_lost_entries, is_clock_good ? to_tick(clock.time) : Tick::max());
  for (std::size_t index = 0; index < links_.size(); ++index) {
    // The first checkpoint after a substation's start gives its direction elements their reference.
    const TickInterval run = substation_links_.get_frame_run(index);
    const bool had_reference = std::ranges::any_of(links_[index].intervals, [&](const Interval& interval) {
      return interval.ticks.from <= run.from && run.from <= interval.ticks.until;
    });
    const Tick from = had_reference ? run.from : run.from + kCheckpointInterval;
    add_interval(links_[index], {std::max(from, intact_from_), run.until});
  }
  if (!is_clock_good) {
    return;
  }
  if (const std::optional<TickInterval> skipped = forward_steps_.take_skipped_ticks()) {
    CoverageEntry entry = make_entry(skipped->from);
    entry.substations.push_back({kSkippedTimeId, skipped->until});
    log_.append_entry(entry);
  }
  // The members identify a series of entries, so the jitter of a reading must not change them.
  if (const Tick boot_time = std::max(to_tick(clock.get_boot_time()), Tick{});
      boot_id_ != clock.boot_id || std::chrono::abs(boot_time - boot_time_) > kMaxBridgedStep) {
    boot_id_ = clock.boot_id;
    boot_time_ = boot_time;
  }
  const Tick followed_until = followed_ ? followed_->ticks.until : Tick::max();
  settled_until_ = std::max(settled_until_, std::min(reported_until - kSettlingTime, followed_until));
  last_change_tick_ = std::max(last_change_tick_, std::min(last_disturbance_tick, settled_until_));
  if (has_unlogged_change()) {
    last_change_tick_ = settled_until_;
  } else if (logged_until_ != Tick{} && log_status.synced_count < logged_entry_count_) {
    // Entries that only supersede each other must not fill the queue of a stalled disk.
    return;
  } else if (logged_until_ != Tick{}) {
    covered_until_ = settled_until_;
    extended_entry_end_ = logged_until_;
  }
  if (settled_until_ - logged_until_ >= get_coverage_entry_interval(logged_until_ - last_change_tick_)) {
    log_intervals();
  } else if (log_status.synced_count >= delegated_entry_count_) {
    log_delegated_intervals(last_disturbance_tick);
  }
}

void CoverageRecorder::log_delegated_intervals(Tick last_disturbance_tick) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    const Tick previous_until = std::max(link.delegated_until, logged_until_);
    const Tick last_pickup_tick = std::min(last_disturbance_tick, substation_links_.get_no_report_from(index));
    if (previous_until >= last_pickup_tick + config_.area.timing.window_length ||
        settled_until_ - previous_until < kDelegatedEntryInterval) {
      continue;
    }
    if (const std::optional<Tick> from = find_open_start(link)) {
      CoverageEntry entry = make_entry(settled_until_);
      entry.substations.push_back({substation_links_.get_substation(index), *from});
      log_.append_entry(entry);
      link.delegated_until = settled_until_;
      delegated_entry_count_ = log_.get_status().appended_count;
    }
  }
}

void CoverageRecorder::update_own_orders_start(const LogStatus& log_status, bool has_lost_entries, Tick trusted_tick) {
  if (log_loss_count_ == 0) {
    own_orders_from_ = std::min(*service_from_, log_status.previous_coverage_end);
  } else if (has_lost_entries || own_orders_from_ == Tick::max()) {
    own_orders_from_ = trusted_tick;
  }
}

void CoverageRecorder::update_followed_interval(const ClockReading& clock, bool can_follow_peer) {
  const std::optional<PeerConfirmation> confirmation = std::exchange(peer_confirmation_, std::nullopt);
  if (followed_ && (clock.monotonic - followed_->extended_monotonic > kPeerLogTimeout ||
                    (confirmation && confirmation->incarnation != followed_->incarnation))) {
    flush_intervals();
    followed_.reset();
  }
  if (confirmation && can_follow_peer) {
    const Tick from = followed_ ? followed_->ticks.from : std::max(to_tick(clock.time), repeated_until_);
    followed_ = {{from, confirmation->received_tick - kAuditCopyTime}, confirmation->incarnation, clock.monotonic};
  }
}

void CoverageRecorder::flush_intervals() {
  if (settled_until_ > logged_until_ && log_.get_status().get_loss_count() == log_loss_count_) {
    log_intervals();
  }
}

void CoverageRecorder::on_clock_step(const ClockMonitor& clock_monitor) {
  flush_intervals();
  forward_steps_.on_step(clock_monitor);
  followed_.reset();
  peer_confirmation_.reset();
  discard_intervals();
  intact_from_ = {};
  repeated_until_ = clock_monitor.get_trusted_until();
  if (repeated_until_ == Tick{} && service_from_) {
    // The start was dated by a clock that has never been trusted.
    service_from_ = to_tick(*service_from_ + clock_monitor.get_last_step());
    if (synchronized_from_) {
      synchronized_from_ = to_tick(*synchronized_from_ + clock_monitor.get_last_step());
    }
  }
  if (const TickInterval revoked = clock_monitor.get_revoked_ticks(); !revoked.is_empty()) {
    log_.append_entry(
        CoverageEntry{kRevokedCoverageId, config_.area.id, revoked.until, {{kRevokedCoverageId, revoked.from}}});
  }
}

std::optional<Tick> CoverageRecorder::find_open_start(const Link& link) const {
  const auto open = std::ranges::find_if(link.intervals, [&](const Interval& interval) {
    return interval.ticks.from < settled_until_ && settled_until_ <= interval.ticks.until;
  });
  return open == link.intervals.end() ? std::nullopt : std::optional(open->ticks.from);
}

bool CoverageRecorder::is_closed_and_unlogged(const Interval& interval) const {
  return !interval.is_logged && interval.ticks.until < settled_until_;
}

bool CoverageRecorder::has_unlogged_change() const {
  return std::pair(own_orders_from_, get_followed_start()) != logged_order_starts_ ||
         std::ranges::any_of(links_, [this](const Link& link) {
           return find_open_start(link) != link.logged_from ||
                  std::ranges::any_of(link.intervals,
                                      [this](const Interval& item) { return is_closed_and_unlogged(item); });
         });
}

CoverageEntry CoverageRecorder::make_entry(Tick until) const {
  CoverageEntry entry{config_.id, config_.area.id, until, {{kMasterServiceId, service_from_.value_or(until)}}};
  entry.substations.push_back({kMasterServiceId, std::min(get_followed_start(), kEmptyIntervalStart)});
  entry.substations.push_back({kOwnOrdersId, std::min(own_orders_from_, kEmptyIntervalStart)});
  entry.substations.push_back({kDelayedFaultsId, service_from_.value_or(until)});
  if (boot_id_ != 0) {
    entry.substations.push_back({kHostBootId, Tick{boot_id_ * 1ms}});
    entry.substations.push_back({kHostBootTimeId, boot_time_});
    if (synchronized_from_) {
      entry.substations.push_back({kSynchronizedId, *synchronized_from_});
    }
  }
  return entry;
}

void CoverageRecorder::log_intervals() {
  CoverageEntry open_entry = make_entry(settled_until_);
  for (std::size_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    const NodeId substation = substation_links_.get_substation(index);
    for (Interval& interval : link.intervals) {
      if (is_closed_and_unlogged(interval)) {
        interval.is_logged = true;
        CoverageEntry closed_entry = make_entry(interval.ticks.until);
        closed_entry.substations.push_back({substation, interval.ticks.from});
        log_.append_entry(closed_entry);
      }
    }
    link.logged_from = find_open_start(link);
    if (!link.logged_from) {
      continue;
    }
    if (open_entry.substations.size() == open_entry.substations.capacity()) {
      log_.append_entry(open_entry);
      open_entry = make_entry(settled_until_);
    }
    open_entry.substations.push_back({substation, *link.logged_from});
  }
  // Even without a substation, the entry shows that the area was in service.
  log_.append_entry(open_entry);
  logged_until_ = settled_until_;
  logged_order_starts_ = {own_orders_from_, get_followed_start()};
  logged_entry_count_ = log_.get_status().appended_count;
}

void CoverageRecorder::discard_intervals() {
  std::ranges::fill(links_, Link{});
  settled_until_ = logged_until_ = covered_until_ = last_change_tick_ = {};
}

}  // namespace wabp
