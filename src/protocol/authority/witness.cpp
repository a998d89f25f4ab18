#include "protocol/authority/witness.hpp"

#include <bit>

#include "common/core/invariant.hpp"
#include "protocol/authority/quorum.hpp"
#include "protocol/authority/serial.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

constexpr Duration kMinTagsInterval = 4ms;
/// The first grant to the targets of staged decisions is repeated against a burst of loss.
constexpr int kGrantRepeatCount = 3;
constexpr Duration kGrantRepeatInterval = 100us;
/// An answer is due once it extends the grant by this part of the margin: by default, for every second bid.
constexpr int kMarginToExtensionRatio = 4;

bool has_valid_delays(const AreaConfig& area, const Bid& bid) {
  const auto delays = {bid.witness_delay, bid.connectivity.mean_delay, bid.connectivity.mean_outbound_delay,
                       bid.connectivity.max_delay};
  return std::min(delays) >= Duration{} && std::max(delays) <= kMaxWitnessDelay &&
         bid.requested_timeout >= Duration{} && bid.requested_timeout <= get_max_grant_length(area);
}

}  // namespace

Witness::Witness(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender)
    : area_(area),
      self_(self),
      authenticator_(authenticator),
      sender_(sender),
      substations_(area.substations),
      arbiter_(area) {
  substations_.insert(substations_.end(), area.tie_substations.begin(), area.tie_substations.end());
  // The worst witness candidates are the farthest from the masters, and have the least slack.
  std::reverse(substations_.begin(), substations_.end());
}

void Witness::suspend_granting() {
  run_ = {};
  arbiter_.clear_bids();
  quarantined_until_ = failure_deadline_ = next_repeat_at_ = next_broadcast_at_ = kNever;
  next_tags_at_ = lapse_ended_at_ = {};
  requested_at_ = {};
  answered_at_ = {};
}

void Witness::resume_at(Timestamp now) {
  quarantined_until_ = now + get_max_grant_length(area_) + 2 * area_.authority.clock_error_bound;
  run_.grant.area = area_.id;
  // Epochs follow the clock, so this one exceeds every forgotten epoch.
  run_.grant.highest_epoch = make_serial<Epoch>(quarantined_until_ + epoch_lead_, 0);
}

void Witness::set_epoch_lead(Duration lead) {
  if (std::exchange(epoch_lead_, lead) < lead && quarantined_until_ != kNever) {
    run_.grant.highest_epoch = std::max(run_.grant.highest_epoch, make_serial<Epoch>(quarantined_until_ + lead, 0));
  }
}

void Witness::on_bid(const Envelope& envelope, const Bid& bid) {
  if (get_epoch_master(area_, bid.epoch) == envelope.sender && has_valid_delays(area_, bid) &&
      !is_from_future(bid.epoch, area_, envelope.received_at + epoch_lead_)) {
    arbiter_.record_bid(envelope, bid);
    if (!is_answer_redundant(bid)) {
      on_probe(envelope);
    }
  }
}

void Witness::on_probe(const Envelope& envelope) {
  const std::size_t master_index = get_master_index(area_, envelope.sender);
  is_answer_due_[master_index] = true;
  requested_at_[master_index] = requested_at_[master_index].value_or(envelope.sent_at);
}

bool Witness::is_answer_redundant(const Bid& bid) const {
  const std::size_t master_index = get_master_index(bid.epoch);
  const BidArbiter::Bidder& bidder = arbiter_.get_bidder(master_index);
  const AuthoritySettings& settings = area_.authority;
  const bool is_steady = bid.epoch == run_.grant.epoch && bid.witnesses == run_.grant.witnesses && run_.is_confirmed &&
                         bid.holds_authority && !bid.is_final && !bid.needs_tags &&
                         bidder.received_at >= lapse_ended_at_ + area_.timing.command_deadline;
  if (!is_steady ||
      bidder.received_at + settings.bid_interval / 2 >= answered_at_[master_index] + get_idle_bid_interval(settings)) {
    return false;
  }
  const Timestamp end = arbiter_.compute_grant_end(master_index);
  return end - run_.grant.until < (end - arbiter_.get_answer_arrival(bidder)) / kMarginToExtensionRatio;
}

void Witness::on_epoch_adopted(Epoch epoch) {
  has_adopted_epoch_ = true;
  run_.grant.highest_epoch = std::max(run_.grant.highest_epoch, epoch);
}

void Witness::on_timer(Timestamp now, Timestamp drained_until) {
  if (now < quarantined_until_) {
    return;
  }
  if (is_answer_due_[0] || is_answer_due_[1] || now >= failure_deadline_) {
    const Grant previous_grant = run_.grant;
    update_grant(now, drained_until);
    check_grant(previous_grant, now);
    const std::size_t grantee_index = get_master_index(run_.grant.epoch);
    send_answer(grantee_index, now, drained_until);
    send_answer(1 - grantee_index, now, drained_until);
    const Timestamp deadline = arbiter_.get_failure_deadline(run_);
    failure_deadline_ = deadline > drained_until ? deadline : kNever;
  }
  if (now >= next_repeat_at_) {
    repeat_first_grant(now);
  }
  if (now >= next_broadcast_at_) {
    continue_broadcast(now);
  }
}

void Witness::update_grant(Timestamp now, Timestamp drained_until) {
  const BidArbiter::Selection selection = arbiter_.select_master(run_, drained_until);
  if (!arbiter_.is_bidding(selection.master_index, drained_until)) {
    return;
  }
  const BidArbiter::Bidder& bidder = arbiter_.get_bidder(selection.master_index);
  if (bidder.bid.epoch != run_.grant.epoch) {
    start_run(selection, now);
  } else if (is_answer_due_[selection.master_index]) {
    if (const Timestamp arrival = arbiter_.get_answer_arrival(bidder); arrival > run_.grant.until) {
      lapse_ended_at_ = arrival;
    }
    run_.is_confirmed |=
        bidder.bid.holds_authority && bidder.sent_at > run_.grant.from + 2 * area_.authority.clock_error_bound;
    extend_run(bidder.bid, now);
    // A master stages its decisions during a lapse, and its peer may name their targets sooner than it does.
    if (now < lapse_ended_at_ + area_.timing.command_deadline) {
      send_to_staged_targets(1 - selection.master_index, now);
    }
  }
}

void Witness::check_grant(const Grant& previous, Timestamp now) const {
  const Grant& grant = run_.grant;
  const auto epoch = to_underlying(grant.epoch);
  if (grant.epoch == previous.epoch) {
    check_invariant(grant.from == previous.from && grant.until >= previous.until,
                    "the grant for epoch {} was shortened or moved", epoch);
  } else {
    check_invariant(grant.from >= std::max(previous.until, quarantined_until_),
                    "the grant for epoch {} overlaps the quarantine or the grant for epoch {}", epoch,
                    to_underlying(previous.epoch));
    check_invariant(
        grant.epoch >= previous.highest_epoch || arbiter_.get_bidder(get_master_index(grant.epoch)).bid.holds_authority,
        "the unclaimed epoch {} was granted after epoch {}", epoch, to_underlying(previous.highest_epoch));
  }
  check_invariant(grant.highest_epoch >= std::max(previous.highest_epoch, grant.epoch),
                  "the grant for epoch {} understates the highest epoch as {}", epoch,
                  to_underlying(grant.highest_epoch));
  check_invariant(grant.until == previous.until || grant.until <= now + get_max_grant_length(area_),
                  "the grant for epoch {} outlasts the quarantine of a restart", epoch);
}

void Witness::extend_run(const Bid& bid, Timestamp now) {
  Timestamp until = arbiter_.compute_grant_end(get_master_index(bid.epoch));
  if (!bid.staged_targets.empty()) {
    // A grant beyond the staged decisions' deadlines would only delay a successor.
    const Timestamp last_release =
        std::min(bid.staged_until, now + area_.timing.command_deadline) + 2 * area_.authority.clock_error_bound;
    until = std::max(until, std::min(compute_release_horizon(bid, run_.grant.from, now), last_release));
  }
  const Timestamp limit = std::min(bid.until, now + get_max_grant_length(area_));
  if (limit >= run_.grant.until) {
    run_.grant.until = bid.is_final ? limit : std::clamp(until, run_.grant.until, limit);
    run_.grant.witnesses = bid.witnesses;
  }
  run_.is_claimed |= bid.holds_authority;
  send_to_substations(as_span(bid.staged_targets), now);
  if (bid.needs_tags && now >= next_tags_at_) {
    send_tags(now);
  }
}

void Witness::start_run(const BidArbiter::Selection& selection, Timestamp now) {
  const Bid& bid = arbiter_.get_bidder(selection.master_index).bid;
  const Timestamp from = std::max(run_.grant.until, now);
  const Timestamp horizon = bid.holds_authority
                                ? now + bid.witness_delay + get_grant_margin(area_.authority, bid.requested_timeout)
                                : compute_release_horizon(bid, from, now);
  const Timestamp until = std::min({horizon, bid.until, now + get_max_grant_length(area_)});
  if (until <= from || (bid.epoch < run_.grant.highest_epoch && !bid.holds_authority)) {
    return;
  }
  HandoverCause cause = selection.cause;
  if (run_.grant.epoch == Epoch{}) {
    cause = has_adopted_epoch_ ? HandoverCause::no_holder : HandoverCause::startup;
  }
  const Epoch highest_epoch = std::max(run_.grant.highest_epoch, bid.epoch);
  if (cause != HandoverCause::lease_lapsed) {
    run_.switched_at = now;
    run_.is_claimed = bid.holds_authority;
  }
  run_.grant = {area_.id, bid.witnesses, bid.epoch, from, until, cause, highest_epoch};
  run_.is_confirmed = false;
  is_answer_due_[selection.master_index] = true;
  next_broadcast_at_ = bid.holds_authority ? kNever : now;
  broadcast_index_ = 0;
  if (!bid.holds_authority) {
    send_to_substations(as_span(bid.staged_targets), now);
    send_tags(now);
    repeat_count_ = 0;
    next_repeat_at_ = now + kGrantRepeatInterval;
  }
}

void Witness::send_to_staged_targets(std::size_t master_index, Timestamp now) {
  if (const Bid& bid = arbiter_.get_bidder(master_index).bid; now < bid.staged_until) {
    send_to_substations(as_span(bid.staged_targets), now);
  }
}

void Witness::repeat_first_grant(Timestamp now) {
  send_to_staged_targets(get_master_index(run_.grant.epoch), now);
  next_repeat_at_ = ++repeat_count_ < kGrantRepeatCount ? now + kGrantRepeatInterval : kNever;
}

/// Substations need a valid grant until the master has learned of it and its own commands arrive. An unanswered
/// last bid moves `from` one bid interval ahead.
Timestamp Witness::compute_release_horizon(const Bid& bid, Timestamp from, Timestamp now) const {
  return std::max(from, now + bid.witness_delay) + std::min(bid.connectivity.max_delay, area_.timing.command_deadline) +
         area_.authority.grant_margin + area_.authority.bid_interval;
}

Grant Witness::make_substation_grant() const {
  Grant grant = run_.grant;
  if (run_.is_confirmed) {
    grant.highest_epoch = grant.epoch;
  }
  return grant;
}

void Witness::send_to_substations(std::span<const NodeId> substations, Timestamp now) {
  for (const NodeId substation : substations) {
    if (substation != self_) {
      now = sender_.send_message(substation, make_substation_grant(), now);
    }
  }
}

void Witness::send_answer(std::size_t master_index, Timestamp now, Timestamp drained_until) {
  if (!std::exchange(is_answer_due_[master_index], false)) {
    return;
  }
  Grant answer = run_.grant;
  if (const std::optional<Timestamp> requested_at = std::exchange(requested_at_[master_index], std::nullopt)) {
    answer.request_age = now - *requested_at;
  }
  answered_at_[master_index] = now;
  if (arbiter_.is_bidding(1 - master_index, drained_until)) {
    const Bid& bid = arbiter_.get_bidder(1 - master_index).bid;
    answer.peer_bid = PeerBid{bid.witness_delay, bid.connectivity, bid.has_stepped_down};
  }
  sender_.send_message(area_.masters[master_index], answer, now);
}

Tag Witness::compute_grant_tag(NodeId verifier, Epoch epoch, Timestamp from, Timestamp until) const {
  // A node has no key with itself, so it uses its key with the substation that is least likely to be a witness.
  const auto other =
      std::find_if(area_.substations.rbegin(), area_.substations.rend(), [&](NodeId node) { return node != self_; });
  const NodeId key_peer = verifier == self_ && other != area_.substations.rend() ? *other : verifier;
  return authenticator_.compute_tag(TagDomain::grant, key_peer, area_.id, epoch, from, until);
}

bool Witness::has_issued_grant(Epoch epoch, const TaggedGrant& grant) const {
  if (run_.grant.epoch == epoch && run_.grant.from <= grant.from && grant.until <= run_.grant.until) {
    return true;
  }
  // The tag is zero without a key. Comparing one word takes constant time.
  const auto expected_tag = std::bit_cast<std::uint64_t>(compute_grant_tag(self_, epoch, grant.from, grant.until));
  return expected_tag != 0 && expected_tag == std::bit_cast<std::uint64_t>(grant.tag);
}

void Witness::send_tags(Timestamp now) {
  const Grant& grant = run_.grant;
  const auto part_count = static_cast<std::uint16_t>((substations_.size() - 1) / kMaxTagsPerMessage + 1);
  GrantTags message{area_.id, grant.epoch, grant.from, grant.until, part_count};
  for (const NodeId verifier : substations_) {
    message.tags.push_back({verifier, compute_grant_tag(verifier, grant.epoch, grant.from, grant.until)});
    if (message.tags.size() == kMaxTagsPerMessage || verifier == substations_.back()) {
      sender_.send_message(get_epoch_master(area_, grant.epoch), message, now);
      message.tags.clear();
    }
  }
  next_tags_at_ = now + kMinTagsInterval;
}

void Witness::continue_broadcast(Timestamp now) {
  const std::size_t count = std::min(kBroadcastBatchSize, substations_.size() - broadcast_index_);
  send_to_substations(std::span(substations_).subspan(broadcast_index_, count), now);
  broadcast_index_ += count;
  next_broadcast_at_ = broadcast_index_ < substations_.size() ? now + kBroadcastBatchInterval : kNever;
}

}  // namespace wabp
