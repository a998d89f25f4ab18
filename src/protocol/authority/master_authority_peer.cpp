// The part of MasterAuthority that decides when to request, give and use a peer grant.

#include "protocol/authority/master_authority.hpp"

namespace wabp {
namespace {

/// A master that has been unfit for this time grants even to a peer with the lower priority.
constexpr Duration kUnhealthyTimeout = 100ms;
constexpr Duration kPeerProbeInterval = 2ms;
/// Allows for one lost probe. A needless timeout only leaves a handover to the witnesses.
constexpr Duration kPeerProbeTimeout = 5250us;
/// A watchdog's grant outlasts the longest recent delay by this time, so that its extensions overlap.
constexpr Duration kGrantLeadMargin = 2ms;
/// By then each target has been sent several copies of a decision.
constexpr Duration kDecisionSendTime = 1ms;

/// Returns whether the sender of `request`, with the index `sender_index`, should hold authority rather than the
/// master that would send `own_request`.
bool has_priority(const PeerGrantRequest& request, std::size_t sender_index, const PeerGrantRequest& own_request) {
  return request.reaches_majority == own_request.reaches_majority
             ? get_master_index(std::max(request.started_epoch, own_request.started_epoch)) == sender_index
             : request.reaches_majority;
}

}  // namespace

void MasterAuthority::on_datagram(Timestamp received_at, Timestamp now) {
  if (!granter_.record_reception(std::min(received_at, now))) {
    retire_epoch();
  }
}

void MasterAuthority::renew_watchdog_lease(Timestamp now, bool is_area_disturbed) {
  is_area_disturbed_ = is_area_disturbed;
  is_deciding_ = now < timers_.deciding_until;
  granter_.start_stall_timer(now, get_stall_threshold());
  // With this length, the claims of successive bids overlap.
  const Timestamp until = now + std::min(2 * get_bid_interval(), Duration{area_.timing.command_deadline});
  std::ignore = commit_until(until + clock_uncertainty_.behind);
}

void MasterAuthority::on_decision(std::span<const NodeId> targets, Timestamp now) {
  bool is_any_target_lost = false;
  for (const NodeId target : targets) {
    granter_.mark_urgent(target, now);
    const SubstationLink* link = substations_.find_link(target);
    is_any_target_lost |= link != nullptr && is_lost_by_revocation(*link, now);
  }
  timers_.deciding_until = is_any_target_lost ? Timestamp{} : now + kDecisionSendTime;
  renew_watchdog_lease(now, /*is_area_disturbed=*/true);
}

bool MasterAuthority::commit_until(Timestamp deadline) {
  if (granter_.extend_watchdog_lease({get_bid_epoch(), deadline}, is_latest_holder(), may_revoke_on_stall(),
                                     clock_uncertainty_)) {
    return true;
  }
  retire_epoch();
  return false;
}

bool MasterAuthority::may_revoke_on_stall() const {
  return is_area_disturbed_ && !is_peer_silent_ && (is_deciding_ ? is_peer_available_ : can_peer_take_over_);
}

void MasterAuthority::retire_epoch() {
  abandon_epoch();
  is_bidding_ = false;
}

void MasterAuthority::send_peer_probe(Timestamp now) {
  if (is_bidding_ && now >= timers_.next_peer_probe_at) {
    timers_.next_peer_probe_at = now + kPeerProbeInterval;
    sender_.send_message(get_peer_master(area_, self_), Probe{area_.id}, now);
  }
}

void MasterAuthority::detect_peer_silence(Timestamp drained_until) {
  is_peer_silent_ = drained_until > timers_.peer_probe_received_at + kPeerProbeTimeout + requested_timeout_;
  if (is_peer_silent_) {
    granter_.truncate_watchdog_grant(drained_until, clock_uncertainty_);
  }
}

bool MasterAuthority::is_lost_by_revocation(const SubstationLink& link, Timestamp now) const {
  return link.peer_obstacle != CommandObstacle::none &&
         link.find_obstacle(area_.timing, now) == CommandObstacle::none && link.has_margin(area_.timing, now);
}

void MasterAuthority::review_watchdog_policy(Timestamp now) {
  is_peer_available_ = now < timers_.peer_answering_until && is_peer_healthy(now);
  can_peer_take_over_ = is_peer_available_ && !is_peer_worse(now) &&
                        std::ranges::none_of(substations_.get_links(), [&](const SubstationLink& link) {
                          return is_lost_by_revocation(link, now);
                        });
  const auto get_peer_delay = [&](Duration Connectivity::*delay) {
    return witness_links_.compute_max_value(
        now, [&](const WitnessLink& link) { return link.answer.peer_bid.value_or(PeerBid{}).connectivity.*delay; });
  };
  peer_extra_delay_ = std::max(get_peer_delay(&Connectivity::mean_delay) - connectivity_.mean_delay, Duration{});
  // Most substations get only the grant's first step. It must cover each staged decision that the peer's own command,
  // sent once the grant has reached the peer, would deliver too late.
  const Duration peer_path = get_peer_delay(&Connectivity::max_delay);
  const Duration last_staging_delay = peer_outbound_delay_.get_delay() + peer_path - area_.timing.command_deadline;
  Duration max_delay = std::max(peer_outbound_delay_.get_max_sample(), last_staging_delay + peer_path);
  for (const SubstationLink& link : substations_.get_links()) {
    max_delay = std::max(max_delay, link.outbound_delay.get_max_sample());
  }
  granter_.set_grant_lead_time(std::min(max_delay, kMaxWitnessDelay) + kGrantLeadMargin);
}

bool MasterAuthority::is_quorum_silent(Timestamp now, int bid_count) const {
  const Duration timeout =
      bid_count * get_idle_bid_interval(area_.authority) + get_failure_timeout(area_.authority, requested_timeout_);
  return !witness_links_.has_quorum(membership_.get_witnesses(), now,
                                    [&](const WitnessLink& link) { return now < link.answer_received_at + timeout; });
}

PeerGrantRequest MasterAuthority::make_peer_grant_request() const {
  return {area_.id, started_epoch_, majority_delay_.has_value()};
}

void MasterAuthority::request_peer_grant(Timestamp now) {
  // In an area that is starting, the witnesses trust their clocks later than the masters.
  const bool is_starting = started_epoch_ == Epoch{} && now < timers_.voting_since + kWitnessLeaseLength;
  if (is_healthy_ && !is_starting && !granter_.is_bidding_suspended(now) && is_quorum_silent(now, 1)) {
    sender_.send_message(get_peer_master(area_, self_), make_peer_grant_request(), now);
  }
  if (const Timestamp start = peer_grants_.get_lease().from + area_.authority.clock_error_bound; start > now) {
    next_bid_at_ = std::min(next_bid_at_, start);
  }
}

void MasterAuthority::on_peer_grant_request(const Envelope& envelope, const PeerGrantRequest& request, Timestamp now) {
  const Timestamp received_at = envelope.received_at;
  const bool was_paused = received_at < timers_.grace_period_end ||
                          received_at > timers_.bid_sent_at + 2 * get_idle_bid_interval(area_.authority);
  // A master that hears the witnesses can take over, and its peer may have lost the substations too.
  if (is_holding(now) || was_paused || now > envelope.sent_at + kPeerGrantLength || !is_quorum_silent(received_at, 2)) {
    return;
  }
  if (now >= timers_.fit_at + kUnhealthyTimeout ||
      has_priority(request, get_master_index(area_, envelope.sender), make_peer_grant_request())) {
    retire_epoch();
    granter_.send_grant(now, clock_uncertainty_);
  }
}

void MasterAuthority::on_peer_grant(const Envelope& envelope, const PeerGrant& grant, Timestamp now) {
  if (is_superseded(grant, started_epoch_)) {
    return;
  }
  if (!is_holding(now)) {
    next_bid_at_ = now;
  }
  peer_grants_.add_grant(envelope, grant);
  leader_term_.add_peer_lease(peer_grants_.get_lease(), now);
}

bool MasterAuthority::has_peer_grant(Timestamp now) const {
  return peer_grants_.get_lease().covers_instant(now, area_.authority.clock_error_bound);
}

bool MasterAuthority::needs_epoch_for_peer_grant(Timestamp now) const {
  return !is_holding(now) && has_peer_grant(now) && get_bid_epoch() <= peer_grants_.get_lease().retired_epoch;
}

}  // namespace wabp
