// The part of MasterAuthority that adapts the lease, the timeouts and the watchdog's threshold to the delays' tails.

#include "protocol/authority/master_authority.hpp"

namespace wabp {
namespace {

/// A tail above this value shows a noisy host or network.
constexpr Duration kNoisyTail = 2ms;
/// Bids more frequent than this only load a host that is already slow.
constexpr int kBidsPerRequestedTimeout = 6;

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
  const Duration timeout = compute_timeout(get_delay_tail());
  // Unlike jitter, bursts outlast a multiple of their tail. A loss of the host during a decision is late either way.
  const bool has_bursts = std::max(round_trip_tail_.get_peak(), stall_tail_.get_peak()) > 2 * get_delay_tail();
  const bool needs_longest_lease = get_delay_tail() > kNoisyTail && has_bursts && !is_handover_timely(timeout);
  requested_timeout_ = std::max(needs_longest_lease ? max_timeout : std::min(timeout, max_timeout), Duration{});
  // The next bid's claim must cover the bid interval, which may have grown.
  renew_watchdog_lease(now, is_area_disturbed_);
}

Duration MasterAuthority::get_bid_interval() const {
  return std::clamp(requested_timeout_ / kBidsPerRequestedTimeout, area_.authority.bid_interval,
                    get_idle_bid_interval(area_.authority));
}

Duration MasterAuthority::compute_quorum_round_trip() const {
  return -compute_quorum_value(membership_.get_witnesses(), [&](NodeId witness) {
    const Duration return_delay = witness_links_.get_delay(witness);
    const Duration bid_delay = std::min(substations_.get_outbound_delay(witness), kMaxWitnessDelay);
    return -(bid_delay + estimate_answer_delay(return_delay, bid_delay));
  });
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
  // The grants are longer by this master's uncertainty, and its peer, with the same time source, uses them later.
  const Duration clock_delay = clock_uncertainty_.behind + clock_uncertainty_.ahead;
  return {get_grant_margin(settings, requested_timeout_), timeout,
          is_peer_healthy(now) && is_handover_timely(timeout + clock_delay)};
}

}  // namespace wabp
