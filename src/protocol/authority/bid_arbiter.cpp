#include "protocol/authority/bid_arbiter.hpp"

#include "protocol/authority/quorum.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

/// With no claim for this time plus a round trip, every witness grants the primary, which ends a split vote.
constexpr Duration kVacancyTimeout = 40ms;
/// From a fault's inception until the notice of its staged decision arrives: the pickup and two paths.
constexpr Duration kMaxNoticeDelay = 30ms;

Duration get_extra_delay(const BidArbiter::Bidder& standby, const BidArbiter::Bidder& holder) {
  return standby.bid.connectivity.mean_delay - holder.bid.connectivity.mean_delay;
}

}  // namespace

void BidArbiter::record_bid(const Envelope& envelope, const Bid& bid) {
  const std::size_t master_index = get_master_index(bid.epoch);
  Bidder& bidder = bidders_[master_index];
  if (envelope.sent_at < bidder.sent_at && is_bidding(master_index, envelope.received_at)) {
    return;
  }
  bidder.bid = bid;
  bidder.sent_at = envelope.sent_at;
  bidder.received_at = envelope.received_at;
  bidder.claimed_at = bid.holds_authority ? envelope.received_at : bidder.claimed_at;
  ++bidder.unopposed_bid_count;
  Bidder& peer = bidders_[1 - master_index];
  peer.unopposed_bid_count = 0;
  if (bidder.first_staged_until < get_answer_arrival(peer) + get_timeout(peer)) {
    bidder.first_staged_until = bid.staged_until;
  }
}

void BidArbiter::record_disturbance(Timestamp now) { disturbed_at_ = now; }

void BidArbiter::clear_bids() {
  disturbed_at_ = {};
  bidders_ = {};
}

Timestamp BidArbiter::get_answer_arrival(const Bidder& bidder) const {
  return bidder.received_at + estimate_answer_delay(bidder.bid.witness_delay, bidder.received_at - bidder.sent_at);
}

Timestamp BidArbiter::compute_grant_end(std::size_t master_index) const {
  const Bidder& holder = bidders_[master_index];
  const Bidder& standby = bidders_[1 - master_index];
  const AuthoritySettings& settings = area_.authority;
  const Timestamp arrival = get_answer_arrival(holder);
  const Timestamp earliest_end = arrival + get_timeout(holder);
  Timestamp end = std::max(earliest_end, arrival + get_grant_margin(settings, holder.bid.requested_timeout));
  if (!is_bidding(1 - master_index, holder.received_at)) {
    return end;
  }
  // The age of the oldest decision that the standby has not yet announced and that the holder may not have commanded.
  const Duration max_decision_age = std::min(
      standby.bid.witness_delay, holder.bid.witness_delay + kSiteDelaySpread - get_extra_delay(standby, holder));
  const Timestamp unannounced_deadline = holder.received_at - max_decision_age + area_.timing.command_deadline;
  for (const Timestamp deadline : {standby.first_staged_until, standby.bid.staged_until, unannounced_deadline}) {
    if (deadline > earliest_end) {
      end = std::min(end, std::max(earliest_end, deadline - get_release_allowance(settings)));
    }
  }
  return end;
}

Duration BidArbiter::get_timeout(const Bidder& bidder) const {
  return get_failure_timeout(area_.authority, bidder.bid.requested_timeout);
}

bool BidArbiter::is_bidding(std::size_t master_index, Timestamp drained_until) const {
  const Bidder& bidder = bidders_[master_index];
  const AuthoritySettings& settings = area_.authority;
  const Duration timeout = std::max({settings.idle_failure_timeout, settings.failure_timeout,
                                     2 * get_idle_bid_interval(settings), 2 * bidder.bid.requested_timeout});
  return bidder.bid.epoch != Epoch{} && drained_until < bidder.received_at + timeout;
}

BidArbiter::Selection BidArbiter::select_master(const GrantRun& run, Timestamp drained_until) const {
  const std::size_t grantee_index = get_master_index(run.grant.epoch);
  const std::size_t standby_index = 1 - grantee_index;
  const Bidder& grantee = bidders_[grantee_index];
  const Bidder& standby = bidders_[standby_index];
  if (!is_bidding(standby_index, drained_until)) {
    return {grantee_index};
  }
  if (grantee.bid.is_final && grantee.bid.until <= run.grant.until) {
    return {standby_index, HandoverCause::planned};
  }
  const bool has_standby_quorum = standby.bid.holds_authority && standby.sent_at > run.grant.from &&
                                  standby.claimed_at > grantee.claimed_at &&
                                  drained_until < standby.claimed_at + get_timeout(standby);
  if (has_standby_quorum || drained_until >= get_failure_deadline(run) ||
      has_idle_timeout_expired(run, drained_until)) {
    return {standby_index, HandoverCause::holder_silent};
  }
  const Timestamp vacant_since = std::max({grantee.claimed_at, standby.claimed_at, run.switched_at});
  if (standby_index == 0 && drained_until >= vacant_since + kVacancyTimeout + 2 * grantee.bid.witness_delay) {
    return {standby_index, HandoverCause::no_holder};
  }
  return {grantee_index};
}

Timestamp BidArbiter::get_failure_deadline(const GrantRun& run) const {
  const Bidder& holder = bidders_[get_master_index(run.grant.epoch)];
  const Bidder& standby = bidders_[1 - get_master_index(run.grant.epoch)];
  const Duration timeout = get_timeout(holder);
  // Silence of both masters indicates a failure of this witness's own links.
  if (!run.is_claimed || standby.received_at < holder.claimed_at + timeout / 2) {
    return kNever;
  }
  const Duration extra_delay = get_extra_delay(standby, holder);
  const Duration slack = std::max(extra_delay - kSiteDelaySpread, Duration{});
  // A switch cannot serve a decision that expires before the current grant, and would make the holder's commands stale.
  if (standby.bid.staged_until > run.grant.until) {
    return holder.claimed_at + timeout + slack;
  }
  if (is_detour_timely(area_, standby.bid.witness_delay, standby.bid.connectivity)) {
    return kNever;
  }
  // The standby's notice of a staged decision may come too late for its release.
  if (holder.claimed_at < disturbed_at_ + kMaxNoticeDelay) {
    return holder.claimed_at + timeout + slack;
  }
  return extra_delay >= kMinDelayAdvantage ? holder.claimed_at + timeout + std::max(slack, kMinDelayAdvantage) : kNever;
}

bool BidArbiter::has_idle_timeout_expired(const GrantRun& run, Timestamp drained_until) const {
  // Counting the standby's bids excludes time in which neither master was heard. At startup it favors the primary.
  const Duration unopposed_time =
      run.grant.epoch == Epoch{} ? kVacancyTimeout : area_.authority.idle_failure_timeout / 2;
  const std::size_t grantee_index = get_master_index(run.grant.epoch);
  return !is_bidding(grantee_index, drained_until) &&
         bidders_[1 - grantee_index].unopposed_bid_count * get_idle_bid_interval(area_.authority) >= unopposed_time;
}

}  // namespace wabp
