// The part of MasterAuthority that adapts the lease, the timeouts and the watchdog's threshold to the delays' tails.

#include "protocol/authority/master_authority.hpp"

namespace wabp {
namespace {

/// A tail above this value shows a noisy host or network.
constexpr Duration kNoisyTail = 2ms;
/// Bids more frequent than this only load a host that is already slow.
constexpr int kBidsPerRequestedTimeout = 6;
/// Under speculation no deadline depends on the timeouts, so they are long enough for most stalls.
constexpr Duration kMinSpeculativeTimeout = 12ms;

/// A small tail is jitter, which is bounded. Stalls and queues are often over twice as long as their tail.
Duration compute_timeout(Duration tail) { return std::max(2 * tail, 3 * tail - kNoisyTail); }

}  // namespace

void MasterAuthority::record_round_trip(Timestamp received_at) {
  // A bid that this master sent amid its own stall says nothing about the path.
  if (received_at >= timers_.grace_period_end) {
    round_trip_tail_.add_sample(witness_links_.compute_round_trip_rise(membership_.get_witnesses(), received_at),
                                received_at);
  }
}

void MasterAuthority::record_stall(Timestamp now) {
  const Duration stall = now - timers_.bid_sent_at - get_idle_bid_interval(area_.authority);
  stall_share_.add_sample(timers_.bid_sent_at == Timestamp{} ? Duration{} : stall, now);
  // A quiet standby serves the holder's stalls in time, but only under a short lease.
  if (is_bidding_ && (!was_replaceable_holder_ || get_delay_tail() > kNoisyTail)) {
    stall_tail_.add_sample(stall, now);
  }
}

void MasterAuthority::review_lease(Timestamp now) {
  round_trip_tail_.expire_tail(now);
  stall_tail_.expire_tail(now);
  // After a crash, the witnesses' grants must end before the watchdog's does.
  const Duration max_timeout = get_max_grant_length(area_) - kMarginAboveTimeout - compute_quorum_round_trip();
  requests_speculation_ = get_delay_tail() > kNoisyTail && can_speculate(now);
  const Duration min_timeout = requests_speculation_ ? kMinSpeculativeTimeout : Duration{};
  requested_timeout_ = std::max(std::min(std::max(compute_timeout(get_delay_tail()), min_timeout), max_timeout), 0ns);
  // The next bid's claim must cover the bid interval, which may have grown.
  renew_watchdog_lease(now, is_area_disturbed_);
}

bool MasterAuthority::can_speculate(Timestamp now) const {
  const Duration deadline = area_.timing.command_deadline;
  const Duration peer_delay = witness_links_.compute_max_value(
      now, [](const WitnessLink& link) { return link.answer.peer_bid.value_or(PeerBid{}).connectivity.mean_delay; });
  // Longer settings ask for fewer handovers, and longer paths would leave the grants no margin.
  return 3 * std::max(area_.authority.grant_margin, area_.authority.failure_timeout) <= deadline &&
         3 * std::min(connectivity_.mean_delay, peer_delay) <= 2 * deadline;
}

Duration MasterAuthority::get_bid_interval() const {
  if (requests_speculation_) {
    return get_speculative_bid_interval(area_);
  }
  return std::clamp(requested_timeout_ / kBidsPerRequestedTimeout, area_.authority.bid_interval,
                    get_idle_bid_interval(area_.authority));
}

Duration MasterAuthority::compute_quorum_round_trip() const {
  return -2 * compute_quorum_value(membership_.get_witnesses(),
                                   [&](NodeId witness) { return -witness_links_.get_delay(witness); });
}

bool MasterAuthority::is_handover_timely(Duration timeout) const {
  return compute_quorum_round_trip() + timeout + get_release_allowance(area_.authority) <=
         area_.timing.command_deadline;
}

Duration MasterAuthority::get_stall_threshold() const {
  const AuthoritySettings& settings = area_.authority;
  const Duration threshold = std::max(settings.grant_margin, settings.failure_timeout);
  if (!is_deciding_) {
    return std::max(threshold, std::min(compute_timeout(stall_tail_.get_tail()), get_max_grant_length(area_)));
  }
  // The deadline of a nearer peer's decision is already running. That of a slower peer starts later.
  const Duration timeout = std::max(settings.failure_timeout, settings.grant_margin - kMarginAboveTimeout);
  return can_peer_take_over_ ? std::min(timeout + peer_extra_delay_, threshold) : threshold;
}

LeaseStatus MasterAuthority::get_lease_status(Timestamp now) const {
  const AuthoritySettings& settings = area_.authority;
  const Duration timeout = get_failure_timeout(settings, requested_timeout_);
  const Duration handover_time = compute_quorum_round_trip() + timeout + get_release_allowance(settings);
  const Duration margin = get_grant_margin(settings, requested_timeout_);
  if (requests_speculation_ && is_peer_healthy(now)) {
    const Duration speculative_margin = get_speculative_grant_length(area_) - compute_quorum_round_trip() / 2;
    return {std::clamp(speculative_margin, settings.grant_margin, margin), timeout, true};
  }
  return {margin, timeout, is_peer_healthy(now) && handover_time <= area_.timing.command_deadline};
}

}  // namespace wabp
