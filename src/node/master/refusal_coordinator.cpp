#include "node/master/refusal_coordinator.hpp"

#include "common/core/capacity.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protocol/replication/log_alarms.hpp"

namespace wabp {
namespace {

constexpr Duration kNoticeInterval = 5ms;
/// Records that are in flight cause younger candidates all the time.
constexpr Duration kMinAnnouncedAge = 30ms;
constexpr Duration kMaxUndetectedClockError = 5ms;
/// Includes the last idle tick before a window.
constexpr auto kHealthProofLeadTime = 17ms;
/// A refusal also reports a fault that begins at the end of its window. That shows at an idle tick within this time.
constexpr auto kHealthProofLagTime = 34ms;

/// Returns how long the sender of a notice keeps to it.
Duration get_notice_retention(const MasterConfig& config) {
  return kRefusalNoticeLifetime + config.area.timing.command_deadline + kMaxUndetectedClockError;
}

/// A zone has at most one refusal for each window length. The margin covers a backlog of records.
std::size_t get_deferred_capacity(const MasterConfig& config) {
  return config.zones.size() * (get_deferral_time(config.area.timing) / config.area.timing.window_length + 3) + 1;
}

}  // namespace

RefusalCoordinator::RefusalCoordinator(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender,
                                       LogService& log, const ClockReading& start)
    : config_(config),
      links_(links),
      sender_(sender),
      log_(log),
      clock_(start),
      sent_notices_(get_notice_retention(config_) / kNoticeInterval + 2),
      deferred_refusals_(get_deferred_capacity(config)) {
  on_clock_fault();
  // The peer may still rely on a notice of this master's previous process.
  sent_notices_.push_back({RefusalNotice{}, start.monotonic + get_notice_retention(config_)});
}

void RefusalCoordinator::set_held_epoch(std::optional<Epoch> epoch) {
  is_holder_ = epoch.has_value();
  if (epoch && std::exchange(leader_term_epoch_, *epoch) != *epoch) {
    leader_term_start_ = clock_.time;
    handover_notice_.reset();
  }
}

void RefusalCoordinator::on_clock_fault() {
  earlier_refusal_bound_ = to_tick(clock_.time - config_.area.timing.window_length);
  logged_refusals_.latest_starts.fill(earlier_refusal_bound_);
  earlier_decision_bound_ = to_tick(clock_.time + kMaxUndetectedClockError);
  logged_refusals_.latest_decision_ticks.fill(earlier_decision_bound_);
  handover_notice_.reset();
  peer_notice_ = logged_refusals_;
  peer_notice_expiry_ = {};
  is_holder_ = false;
  // The ticks of their windows may repeat.
  for (DeferredRefusal& deferred : deferred_refusals_) {
    deferred.zone = nullptr;
  }
}

void RefusalCoordinator::on_notice(const Envelope& envelope, const RefusalNotice& notice) {
  const Timestamp expiry =
      std::min(envelope.sent_at, envelope.received_at) + kRefusalNoticeLifetime + config_.area.timing.command_deadline;
  if (expiry > peer_notice_expiry_) {
    peer_notice_expiry_ = expiry;
    peer_notice_ = notice;
  }
  if (!handover_notice_ && std::min(envelope.sent_at, envelope.received_at) > get_leader_term_start()) {
    handover_notice_ = notice;
  }
}

Timestamp RefusalCoordinator::get_decision_bound(ZoneId zone) const {
  if (!is_holder_ || !handover_notice_) {
    return get_leader_term_start();
  }
  return std::min<Timestamp>(leader_term_start_,
                             std::max(earlier_decision_bound_, handover_notice_->get_latest_decision_tick(zone)));
}

AlarmSet RefusalCoordinator::get_peer_log_alarms() const {
  constexpr Duration kMaxReportAge = 1s;
  return clock_.time < peer_notice_expiry_ + kMaxReportAge ? peer_notice_.log_alarms : AlarmSet{};
}

Timestamp RefusalCoordinator::get_peer_bound(const ZoneConfig& zone, Timestamp deadline) const {
  const Duration window_length = config_.area.timing.window_length;
  Timestamp bound = peer_notice_.get_latest_start(zone.id);
  for (const Window& candidate : peer_notice_.candidates) {
    if (candidate.zone == zone.id && candidate.start + window_length <= deadline) {
      bound = std::max<Timestamp>(bound, candidate.start);
    }
  }
  const Timestamp standby_bound = deadline - get_zone_deferral_time(zone.settings, config_.area.timing);
  if (deadline > peer_notice_expiry_) {
    bound = std::max(bound, standby_bound);
  }
  const Timestamp peer_held_until = std::min(get_leader_term_start(), deadline);
  if (peer_held_until > peer_notice_expiry_) {
    bound = std::max(bound, peer_held_until - window_length);
  }
  // A peer that has just started claims the refusals of a holder, which it has not been in this master's leader term.
  return std::min(bound, std::max(standby_bound, peer_held_until - window_length));
}

Timestamp RefusalCoordinator::get_refusal_bound(const ZoneConfig& zone, Timestamp deadline) const {
  Timestamp bound = std::max<Timestamp>(earlier_refusal_bound_, get_peer_bound(zone, deadline));
  const Timestamp deferral_bound = deadline - get_zone_deferral_time(zone.settings, config_.area.timing);
  for (const NodeId substation : get_substations(zone.terminals)) {
    bound = std::max(bound, std::min(deferral_bound, links_.get_refusal_bound(substation, deadline)));
  }
  return bound;
}

void RefusalCoordinator::send_notice(const DecisionEngine& engine, bool is_clock_good) {
  next_notice_at_ = clock_.monotonic + kNoticeInterval;
  if (!is_clock_good) {
    return;
  }
  const Duration expires_at = clock_.monotonic + get_notice_retention(config_);
  RefusalNotice notice = logged_refusals_;
  notice.log_alarms = get_log_alarms(log_.get_status());
  engine.for_each_candidate([&](const Window& window, Timestamp due_at) {
    if (clock_.time < window.start + kMinAnnouncedAge) {
      return;
    }
    notice.suspected_zones |= RefusalNotice::get_zone_bit(window.zone);
    if (!is_holder_ || due_at > clock_.time + get_notice_retention(config_)) {
      return;
    }
    if (notice.candidates.size() < notice.candidates.capacity()) {
      notice.candidates.push_back(window);
    } else {
      notice.add_window(window);
    }
  });
  for (const DeferredRefusal& deferred : deferred_refusals_) {
    if (deferred.final_at) {
      continue;
    }
    notice.suspected_zones |= RefusalNotice::get_zone_bit(deferred.refusal.window.zone);
    if (deferred.due_at <= expires_at) {
      notice.add_window(deferred.refusal.window);
    }
  }
  sent_notices_.push_back({notice, expires_at});
  sender_.send_message(get_peer_master(config_.area, config_.id), notice, clock_.time);
}

bool RefusalCoordinator::is_announced(const Window& window) const {
  return std::all_of(sent_notices_.begin(), sent_notices_.end(), [&](const SentNotice& sent) {
    return sent.expires_at <= clock_.monotonic || sent.notice.covers_window(window);
  });
}

bool RefusalCoordinator::defers_refusal(const Refusal& refusal) const {
  // The peer has the frames that this master lacks, and may yet forward a fault of that zone.
  const bool is_seen_by_peer = clock_.time < peer_notice_expiry_ &&
                               (peer_notice_.suspected_zones & RefusalNotice::get_zone_bit(refusal.window.zone)) == 0;
  return !is_holder_ ||
         (refusal.reason == RefusalReason::missing_frames && refusal.window.stage == 1 && is_seen_by_peer);
}

bool RefusalCoordinator::may_refuse(const Window& window) const {
  // The previous holder's commands may execute until their deadline.
  return !is_holder_ ||
         (clock_.time > leader_term_start_ + config_.area.timing.command_deadline && is_announced(window));
}

void RefusalCoordinator::submit_refusal(const ZoneConfig& zone, const Refusal& refusal, Tick decided_start) {
  const TimingSettings& timing = config_.area.timing;
  // The window started at least a window length and its zone's trip delay ago.
  DeferredRefusal deferred{refusal, clock_.monotonic + get_deferral_time(timing) - timing.window_length};
  if (refusal.reason == RefusalReason::missing_frames && refusal.window.stage == 1) {
    deferred.zone = &zone;
    deferred.decided_start = decided_start;
    deferred.unproven_ticks = {
        refusal.window.start - kHealthProofLeadTime,
        to_tick(get_window_close_time(refusal.window, zone.settings, timing)) + kHealthProofLagTime};
  }
  if (!defers_refusal(refusal) || !forbids_later_trip(refusal.reason)) {
    announce_final_refusal(refusal);
    deferred.final_at = clock_.time;
  }
  if (deferred.final_at && deferred.zone == nullptr) {
    log_preceding_refusal(refusal.window);
    log_refusal(deferred);
    return;
  }
  if (!check_capacity(deferred_refusals_, Capacity::deferred_refusals)) {
    log_refusal(deferred_refusals_.front());
  }
  deferred_refusals_.push_back(deferred);
}

void RefusalCoordinator::log_preceding_refusal(const Window& window) {
  const auto preceding = std::ranges::find_if(deferred_refusals_, [&](const DeferredRefusal& deferred) {
    const Window& other = deferred.refusal.window;
    return deferred.final_at && other.zone == window.zone && other.start < window.start &&
           window.start <= other.start + config_.area.timing.window_length;
  });
  if (preceding != deferred_refusals_.end()) {
    log_refusal(*preceding);
    deferred_refusals_.erase(preceding);
  }
}

void RefusalCoordinator::drop_disproven_refusals(const IdleRecordHistory& history) {
  auto kept_end = deferred_refusals_.begin();
  for (DeferredRefusal& deferred : deferred_refusals_) {
    const ZoneHealth health = deferred.zone != nullptr ? history.evaluate_ticks(*deferred.zone, deferred.decided_start,
                                                                                deferred.unproven_ticks)
                                                       : ZoneHealth::unproven;
    deferred.zone = health == ZoneHealth::unproven ? nullptr : deferred.zone;
    if (health == ZoneHealth::unproven && deferred.final_at) {
      log_refusal(deferred);
    } else if (health != ZoneHealth::healthy) {
      *kept_end++ = deferred;
    }
  }
  deferred_refusals_.erase(kept_end, deferred_refusals_.end());
}

void RefusalCoordinator::log_due_refusals() {
  while (!deferred_refusals_.empty() && deferred_refusals_.front().due_at <= clock_.monotonic &&
         (deferred_refusals_.front().final_at || is_announced(deferred_refusals_.front().refusal.window))) {
    log_refusal(deferred_refusals_.front());
    deferred_refusals_.pop_front();
  }
}

Tick RefusalCoordinator::get_earliest_unlogged_start(const DecisionEngine& engine) const {
  Tick start = engine.get_earliest_pending_start();
  for (const DeferredRefusal& deferred : deferred_refusals_) {
    start = std::min(start, deferred.refusal.window.start);
  }
  return start;
}

void RefusalCoordinator::announce_final_refusal(const Refusal& refusal) {
  // A window from before a backward clock step would otherwise bound the peer's trips until the clock reaches it.
  Window window = refusal.window;
  window.start = std::min(window.start, to_tick(clock_.time));
  if (forbids_later_trip(refusal.reason)) {
    logged_refusals_.add_window(window);
  }
}

void RefusalCoordinator::log_refusal(const DeferredRefusal& deferred) {
  if (!deferred.final_at) {
    announce_final_refusal(deferred.refusal);
  }
  refusal_count_ += deferred.refusal.reason == RefusalReason::cleared_by_main ? 0 : 1;
  log_.append_entry(RefusalEntry{
      .reporter = config_.id, .refusal = deferred.refusal, .time = deferred.final_at.value_or(clock_.time)});
}

}  // namespace wabp
