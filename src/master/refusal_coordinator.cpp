#include "master/refusal_coordinator.hpp"

namespace wabp {
namespace {

constexpr Duration kNoticeInterval = 5ms;

/// A zone has at most one refusal for each window length. The margin covers a backlog of records.
std::size_t get_deferred_capacity(const MasterConfig& config) {
  return config.zones.size() * (kUnannouncedRefusalDelay / config.area.timing.window_length + 3) + 1;
}

}  // namespace

RefusalCoordinator::RefusalCoordinator(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender,
                                       LogService& log, const ClockReading& start)
    : config_(config),
      links_(links),
      sender_(sender),
      log_(log),
      clock_(start),
      sent_notices_(kNoticeRetention / kNoticeInterval + 2),
      deferred_refusals_(get_deferred_capacity(config)) {
  on_clock_fault();
  // The peer may still rely on a notice of this master's previous process.
  sent_notices_.push_back({Tick{}, start.monotonic + kNoticeRetention});
}

void RefusalCoordinator::set_held_epoch(std::optional<Epoch> epoch) {
  is_holder_ = epoch.has_value();
  if (epoch && std::exchange(tenure_epoch_, *epoch) != *epoch) {
    tenure_start_ = clock_.time;
  }
}

void RefusalCoordinator::on_clock_fault() {
  earlier_refusal_bound_ = latest_logged_start_ = to_tick(clock_.time - config_.area.timing.window_length);
  peer_latest_start_ = earlier_refusal_bound_;
  peer_notice_expiry_ = {};
  is_holder_ = false;
}

void RefusalCoordinator::on_notice(const Envelope& envelope, const RefusalNotice& notice) {
  const Timestamp expiry = std::min(envelope.sent_at, envelope.received_at) + kRefusalNoticeLifetime;
  if (expiry > peer_notice_expiry_) {
    peer_notice_expiry_ = expiry;
    peer_latest_start_ = notice.latest_start;
  }
}

Timestamp RefusalCoordinator::get_peer_bound(Timestamp deadline) const {
  const Duration window_length = config_.area.timing.window_length;
  Timestamp bound = peer_latest_start_;
  if (deadline > peer_notice_expiry_) {
    bound = std::max(bound, deadline - kUnannouncedRefusalDelay);
  }
  if (const Timestamp peer_held_until = std::min(get_tenure_start(), deadline); peer_held_until > peer_notice_expiry_) {
    bound = std::max(bound, peer_held_until - window_length);
  }
  return std::min(bound, deadline - window_length);
}

Timestamp RefusalCoordinator::get_refusal_bound(const ZoneConfig& zone, Timestamp deadline) const {
  Timestamp bound = std::max<Timestamp>(earlier_refusal_bound_, get_peer_bound(deadline));
  for (const NodeId substation : get_substations(zone.terminals)) {
    bound = std::max(bound, links_.get_refusal_bound(substation, deadline));
  }
  return bound;
}

void RefusalCoordinator::send_notice(Tick candidate_start, bool is_clock_good) {
  next_notice_at_ = clock_.monotonic + kNoticeInterval;
  if (!is_clock_good) {
    return;
  }
  const Duration expires_at = clock_.monotonic + kNoticeRetention;
  Tick latest_start = std::max(latest_logged_start_, is_holder_ ? candidate_start : Tick{});
  for (const DeferredRefusal& deferred : deferred_refusals_) {
    if (deferred.due_at > expires_at) {
      break;
    }
    latest_start = std::max(latest_start, deferred.refusal.window.start);
  }
  sent_notices_.push_back({latest_start, expires_at});
  sender_.send_message(get_peer_master(config_.area, config_.id), RefusalNotice{latest_start}, clock_.time);
}

Tick RefusalCoordinator::get_announced_start() const {
  Tick start = Tick::max();
  for (const SentNotice& notice : sent_notices_) {
    if (notice.expires_at > clock_.monotonic) {
      start = std::min(start, notice.latest_start);
    }
  }
  return start;
}

std::optional<Tick> RefusalCoordinator::find_refusable_start() const {
  if (!is_holder_) {
    return std::nullopt;
  }
  // The previous holder's commands may execute until their deadline.
  return clock_.time > tenure_start_ + config_.area.timing.command_deadline ? get_announced_start() : Tick::min();
}

void RefusalCoordinator::submit_refusal(const Refusal& refusal) {
  if (is_holder_) {
    log_refusal(refusal);
    return;
  }
  if (deferred_refusals_.full()) {
    log_refusal(deferred_refusals_.front().refusal);
  }
  // The window started at least a window length ago.
  deferred_refusals_.push_back(
      {refusal, clock_.monotonic + kUnannouncedRefusalDelay - config_.area.timing.window_length});
}

void RefusalCoordinator::log_due_refusals() {
  while (!deferred_refusals_.empty() && deferred_refusals_.front().due_at <= clock_.monotonic &&
         deferred_refusals_.front().refusal.window.start <= get_announced_start()) {
    log_refusal(deferred_refusals_.front().refusal);
    deferred_refusals_.pop_front();
  }
}

Tick RefusalCoordinator::get_earliest_deferred_start() const {
  Tick start = Tick::max();
  for (const DeferredRefusal& deferred : deferred_refusals_) {
    start = std::min(start, deferred.refusal.window.start);
  }
  return start;
}

void RefusalCoordinator::log_refusal(const Refusal& refusal) {
  latest_logged_start_ = std::max(latest_logged_start_, refusal.window.start);
  log_.append_entry(RefusalEntry{.reporter = config_.id, .refusal = refusal, .time = clock_.time});
}

}  // namespace wabp
