#include "protocol/authority/master_authority.hpp"

#include <boost/range/join.hpp>

#include "common/core/capacity.hpp"
#include "common/core/invariant.hpp"
#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

/// A master with no frame from any substation for this time is unfit.
constexpr Duration kAllFramesTimeout = 100ms;
constexpr Duration kReviewInterval = 5ms;
/// Each substation is considered for a membership proposal once in this time.
constexpr Duration kMembershipProposalRoundLength = 25ms;
constexpr std::size_t kMaxMembershipProposalBatchSize = 16;
/// The holder hands over to a peer that has reached more substations for this time.
constexpr Duration kHandoverHoldTime = 50ms;
/// Any other advantage, and one that undoes an operator's order, must last until the peer has measured its paths again.
constexpr Duration kConfirmedHandoverHoldTime = 150ms;
/// In a dense storm, commands are always in flight.
constexpr Duration kMaxHandoverHoldTime = 200ms;
/// Long enough for a bid to be granted. Bounds how often, and how long, a minority of witnesses can affect an epoch.
constexpr Duration kContestedEpochTimeout = 100ms;
/// The grant for an older bid can end with the bid, before it arrives. Such bids would only keep the peer out.
constexpr Duration kMaxBidDelay = 2 * kMaxWitnessDelay;
constexpr Duration kEpochReportInterval = 25ms;
/// Two masters that both trust their clocks differ by less, so a fresh epoch of the peer raises no lead.
constexpr Duration kMaxMasterClockOffset = 10ms;
/// A master whose Connectivity::stall_percent exceeds twice its peer's by this value is the noisier one.
constexpr int kMinStallPercentExcess = 4;

/// A path without margin counts for the holder alone, so that jitter cannot move authority back and forth.
int count_gained_substations(const Connectivity& successor, const Connectivity& holder) {
  return successor.count_with_margin - holder.substation_count;
}

bool is_better_connected(const PeerBid& peer, const Connectivity& own) {
  // A rolling change orders a handover to a master whose settings some substations do not have yet.
  const auto get_rejection_gain = [&](std::uint16_t Connectivity::*count) {
    const int gain = own.*count - peer.connectivity.*count;
    return peer.has_stepped_down ? std::min(gain, 0) : gain;
  };
  const int present_gain =
      count_gained_substations(peer.connectivity, own) + get_rejection_gain(&Connectivity::mismatch_count);
  // A late command may be a minute old, so it outweighs a present failure only if most substations have one.
  const int late_gain = get_rejection_gain(&Connectivity::late_count);
  const bool do_late_commands_count = present_gain == 0 || 2 * std::abs(late_gain) > own.substation_count;
  const int gained_count = present_gain + (do_late_commands_count ? late_gain : 0);
  const Duration extra_round_trip =
      peer.connectivity.mean_delay + peer.connectivity.mean_outbound_delay - own.mean_delay - own.mean_outbound_delay;
  const bool is_faster = extra_round_trip <= -2 * kMinDelayAdvantage;
  // A peer that is clearly slower would return authority.
  const bool is_quieter = extra_round_trip < kMinDelayAdvantage &&
                          own.stall_percent >= 2 * peer.connectivity.stall_percent + kMinStallPercentExcess;
  return gained_count == 0 ? !peer.has_stepped_down && (is_faster || is_quieter) : gained_count > 0;
}

}  // namespace

MasterAuthority::MasterAuthority(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator,
                                 MessageSender& sender, Timestamp start)
    : area_(area),
      self_(self),
      sender_(sender),
      substations_(area),
      membership_(area, self, substations_),
      epoch_lead_(area),
      proofs_(area),
      granter_(area, self, authenticator, sender, start),
      peer_grants_(area),
      next_bid_at_(start) {}

void MasterAuthority::on_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now) {
  if (const auto* report = std::get_if<EpochReport>(&message)) {
    on_epoch_knowledge(envelope.sender, report->knowledge);
    return;
  }
  if (!membership_.is_voting()) {
    return;
  }
  if (const auto* membership_lease = std::get_if<MembershipLease>(&message)) {
    membership_.on_membership_lease(envelope, *membership_lease, now);
    if (is_master(area_, envelope.sender)) {
      const bool is_first = now >= timers_.peer_answering_until;
      peer_outbound_delay_.add_sample(membership_lease->membership_proposal_delay, is_first);
      timers_.peer_answering_until = envelope.received_at + kWitnessLeaseLength;
    }
  } else if (is_master(area_, envelope.sender)) {
    if (const auto* membership_proposal = std::get_if<MembershipProposal>(&message)) {
      timers_.peer_heard_until = envelope.received_at + 2 * kMembershipProposalRoundLength;
      peer_delay_ = envelope.received_at - envelope.sent_at;
      peer_majority_delay_ = membership_proposal->majority_delay;
      const WitnessLease& lease = membership_.answer_membership_proposal(*membership_proposal, now);
      const bool selects_witnesses =
          is_holding(now) && !membership_proposal->overrides_holder(majority_delay_.has_value());
      sender_.send_message(envelope.sender, MembershipLease{area_.id, lease, selects_witnesses, peer_delay_}, now);
    } else if (const auto* request = std::get_if<PeerGrantRequest>(&message)) {
      on_peer_grant_request(envelope, *request, now);
    } else if (const auto* grant = std::get_if<PeerGrant>(&message)) {
      on_peer_grant(envelope, *grant, now);
    } else if (std::holds_alternative<Probe>(message)) {
      timers_.peer_probe_received_at = envelope.received_at;
    }
  } else if (has_witness(membership_.get_witnesses(), envelope.sender)) {
    on_witness_message(envelope, message, now);
  }
}

void MasterAuthority::on_frame(const Envelope& envelope, Epoch reported_epoch) {
  SubstationLink* link = substations_.find_link(envelope.sender);
  if (link == nullptr || !membership_.is_voting()) {
    return;
  }
  link->delay.add_sample(envelope);
  link->reported_epoch = reported_epoch;
  link->frame_received_at = envelope.received_at;
  timers_.frames_arriving_until = envelope.received_at + kAllFramesTimeout;
  detect_peer_silence(envelope.received_at);
  // One faulty substation must not end a leader term, so an epoch counts only once a quorum may have granted it.
  const auto may_have_granted = [&](const WitnessLink& other) { return other.answer.highest_epoch >= reported_epoch; };
  if (reported_epoch > started_epoch_ &&
      witness_links_.has_quorum(membership_.get_witnesses(), envelope.received_at, may_have_granted)) {
    started_epoch_ = reported_epoch;
    update_epoch(envelope.received_at);
  }
}

void MasterAuthority::set_config_mismatch(NodeId substation, bool has_mismatch) {
  if (SubstationLink* link = substations_.find_link(substation)) {
    link->has_config_mismatch = has_mismatch;
  }
}

void MasterAuthority::on_command_result(NodeId substation, bool is_late, Timestamp deadline) {
  if (SubstationLink* link = substations_.find_link(substation)) {
    link->late_command_times =
        is_late ? std::array{deadline, link->late_command_times.front()} : SubstationLink{}.late_command_times;
  }
}

void MasterAuthority::on_decision_staged(NodeId target, Timestamp deadline, Timestamp now) {
  const auto entry = std::find_if(staged_targets_.begin(), staged_targets_.end(),
                                  [&](const StagedTarget& other) { return other.node == target; });
  if (entry != staged_targets_.end()) {
    entry->deadline = std::max(entry->deadline, deadline);
  } else if (now < deadline && check_capacity(staged_targets_, Capacity::staged_targets)) {
    staged_targets_.push_back({target, deadline});
    next_bid_at_ = now;
  }
}

void MasterAuthority::on_command_sent(Epoch epoch, Timestamp deadline, Timestamp now) {
  check_invariant(epoch == get_bid_epoch() && get_epoch_master(area_, epoch) == self_ && epoch >= started_epoch_,
                  "a command has epoch {}, but this master bids epoch {} and epoch {} has started",
                  to_underlying(epoch), to_underlying(get_bid_epoch()), to_underlying(started_epoch_));
  check_invariant(now < std::min(leader_term_.get_granted_until(), granter_.get_earliest_revocation()) &&
                      !granter_.is_bidding_suspended(now),
                  "a command of epoch {} was sent outside its grants or during a peer grant", to_underlying(epoch));
  timers_.commanding_until = std::max(timers_.commanding_until, deadline);
}

void MasterAuthority::on_timer(Timestamp now, bool is_healthy) {
  if (is_healthy && !membership_.is_voting()) {
    review_epoch_lead(now, Duration{});
    membership_.resume_at(now);
    timers_.voting_since = now;
    started_epoch_ = is_from_future(started_epoch_, area_, now + epoch_lead_.get_lead()) ? Epoch{} : started_epoch_;
  }
  send_epoch_report(now);
  if (now >= leader_term_.get_next_deadline()) {
    leader_term_.count_grants(now);
  }
  const bool was_healthy = std::exchange(is_healthy_, is_healthy && now < timers_.frames_arriving_until);
  timers_.fit_at = is_healthy_ ? now : timers_.fit_at;
  send_peer_probe(now);
  if (now < next_bid_at_ && (is_bidding_ || was_healthy || !is_healthy_)) {
    return;
  }
  if (!membership_.is_voting()) {
    next_bid_at_ = now + kReviewInterval;
    return;
  }
  record_stall(now);
  if (now >= timers_.next_review_at) {
    timers_.next_review_at = now + kReviewInterval;
    review_epoch_lead(now, kMaxMasterClockOffset);
    review_membership(now);
    review_handover(now);
    update_majority_delay(now);
    review_watchdog_policy(now);
    review_lease(now);
  }
  if (now > timers_.bid_sent_at + 2 * get_idle_bid_interval(area_.authority) && is_bidding_) {
    timers_.grace_period_end = now + 2 * kMaxWitnessDelay;
  }
  const bool is_quorum_heard =
      now < timers_.grace_period_end ||
      witness_links_.has_quorum(membership_.get_witnesses(), now, [&](const WitnessLink& link) {
        return substations_.get_outbound_delay(link.witness) <= kMaxBidDelay;
      });
  is_bidding_ = is_healthy_ && !granter_.is_bidding_suspended(now) &&
                ((is_quorum_heard && now < membership_.get_appointed_until()) || has_peer_grant(now));
  update_epoch(now);
  send_bids(now);
  request_peer_grant(now);
  send_membership_proposals(now);
}

void MasterAuthority::on_clock_fault(Timestamp now) {
  abandon_epoch();
  granter_.start_quarantine(now);
  peer_grants_.clear_grants();
  membership_.suspend_voting();
  substations_.reset_links();
  witness_links_ = {};
  staged_targets_.clear();
  is_healthy_ = is_bidding_ = false;
  next_bid_at_ = now;
  timers_ = {};
}

bool MasterAuthority::request_handover(Timestamp now) {
  if (!is_holding(now) || !is_peer_healthy(now) || is_peer_worse(now)) {
    return false;
  }
  stepped_down_epoch_ = get_bid_epoch();
  plan_handover(now);
  return true;
}

void MasterAuthority::plan_handover(Timestamp now) {
  // By the agreed instant, the grants for bids in flight have ended and the peer has received its own.
  const Duration notice_delay = witness_links_.compute_max_value(now, [&](const WitnessLink& link) {
    const Duration bid_delay = std::min(substations_.get_outbound_delay(link.witness), kMaxWitnessDelay);
    const Duration peer_delay = std::min(link.answer.peer_bid.value_or(PeerBid{}).witness_delay, kMaxWitnessDelay);
    return link.delay.get_delay() + std::max({link.delay.get_delay(), bid_delay, peer_delay});
  });
  leader_term_.plan_end(std::max(now + area_.authority.grant_margin, leader_term_.get_granted_until()) + notice_delay);
  next_bid_at_ = now;
}

std::optional<Epoch> MasterAuthority::get_held_epoch(Timestamp now) const {
  return is_holding(now) ? std::optional(get_bid_epoch()) : std::nullopt;
}

EpochProof MasterAuthority::get_proof(NodeId target, Timestamp now) const {
  if (!is_holding(now)) {
    return {};
  }
  EpochProof proof = proofs_.get_proof(target);
  peer_grants_.append_tag(target, now, proof);
  proof.receiver_process = get_process_id(target);
  return proof;
}

SubstationProcessId MasterAuthority::get_process_id(NodeId substation) const {
  const SubstationLink* link = substations_.find_link(substation);
  return link == nullptr ? 0 : link->process_id;
}

WitnessList MasterAuthority::list_relay_witnesses(NodeId target, Timestamp now) const {
  const WitnessSet& witnesses = membership_.get_witnesses();
  const bool is_peer_detour_timely =
      now < std::min(timers_.peer_heard_until, timers_.peer_answering_until) &&
      witness_links_.has_quorum(witnesses, now, [&](const WitnessLink& link) {
        return link.answer.peer_bid && is_detour_timely(area_, std::max(peer_delay_, peer_outbound_delay_.get_delay()),
                                                        link.answer.peer_bid->connectivity);
      });
  WitnessList relays;
  for (const NodeId witness : witnesses.members) {
    if (!is_peer_detour_timely && witness != target && witness_links_.find_heard_link(witness, now) != nullptr) {
      relays.push_back(witness);
    }
  }
  return relays;
}

MasterAuthorityStatus MasterAuthority::get_status(Timestamp now) const {
  MasterAuthorityStatus status{is_holding(now), get_held_epoch(now).value_or(started_epoch_), is_bidding_,
                               is_peer_healthy(now), now < timers_.peer_answering_until};
  for (const NodeId witness : membership_.get_witnesses().members) {
    status.witnesses.push_back({witness, witness_links_.find_heard_link(witness, now) != nullptr});
  }
  status.lease = get_lease_status(now);
  return status;
}

void MasterAuthority::on_witness_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now) {
  if (const auto* grant = std::get_if<Grant>(&message)) {
    witness_links_.record_answer(envelope, *grant);
    record_round_trip(envelope.received_at);
    detect_peer_silence(envelope.received_at);
    if (grant->witnesses.members.size() == area_.witnesses.size()) {
      leader_term_.add_grant(envelope.sender, *grant, now);
    }
  } else if (const auto* tags = std::get_if<GrantTags>(&message); tags != nullptr && tags->epoch == get_bid_epoch()) {
    proofs_.add_tags(envelope.sender, *tags);
  }
}

std::optional<Duration> MasterAuthority::get_epoch_lead() const {
  return membership_.is_voting() ? std::optional(epoch_lead_.get_lead()) : std::nullopt;
}

void MasterAuthority::send_epoch_report(Timestamp now) {
  if (std::chrono::abs(now - epoch_reported_at_) >= kEpochReportInterval) {
    epoch_reported_at_ = now;
    sender_.send_message(get_peer_master(area_, self_),
                         EpochReport{area_.id, {get_highest_epoch(), epoch_lead_.get_lead()}}, now);
  }
}

void MasterAuthority::review_epoch_lead(Timestamp now, Duration tolerance) {
  epoch_lead_.on_report(self_, {started_epoch_});
  if (epoch_lead_.update_lead(now, tolerance)) {
    granter_.set_epoch_lead(epoch_lead_.get_lead());
    // The nodes that raised the lead may have adopted a higher epoch than this master's.
    abandon_epoch();
  }
}

void MasterAuthority::review_membership(Timestamp now) {
  const WitnessSet old_witnesses = membership_.get_witnesses();
  const bool was_appointed = now < membership_.get_appointed_until();
  membership_.count_membership_leases(now - clock_uncertainty_.ahead);
  // Witnesses order only the epochs that were bid under their own membership lease; a fresh epoch exceeds all others.
  if (!is_holding(now) && (!was_appointed || membership_.get_witnesses() != old_witnesses)) {
    abandon_epoch();
  }
  if (is_healthy_) {
    // A master that cannot protect the area must not undo the replacements that its peer needs to take over.
    membership_.review_witnesses(witness_links_, is_holding(now), majority_delay_.has_value(), now);
  }
}

void MasterAuthority::review_handover(Timestamp now) {
  connectivity_ = substations_.compute_connectivity(now);
  connectivity_.stall_percent = stall_share_.get_percent();
  const bool is_peer_better = witness_links_.has_quorum(membership_.get_witnesses(), now, [&](const WitnessLink& link) {
    return link.answer.peer_bid && is_better_connected(*link.answer.peer_bid, connectivity_);
  });
  timers_.peer_better_since = is_peer_better && is_holding(now) ? std::min(timers_.peer_better_since, now) : kNever;
  const bool is_urgent = witness_links_.has_quorum(membership_.get_witnesses(), now, [&](const WitnessLink& link) {
    const std::optional<PeerBid>& peer = link.answer.peer_bid;
    return peer && !peer->has_stepped_down && count_gained_substations(peer->connectivity, connectivity_) > 0;
  });
  const Duration idle_hold_time = is_urgent ? kHandoverHoldTime : kConfirmedHandoverHoldTime;
  const Duration hold_time = now < timers_.commanding_until ? kMaxHandoverHoldTime : idle_hold_time;
  if (now - hold_time >= timers_.peer_better_since) {
    plan_handover(now);
  }
}

void MasterAuthority::update_majority_delay(Timestamp now) {
  majority_delay_ = substations_.find_majority_delay(now);
  if (!majority_delay_ && is_holding(now) && peer_majority_delay_ && now < timers_.peer_answering_until &&
      is_detour_timely(area_, peer_outbound_delay_.get_delay(), {.max_delay = *peer_majority_delay_})) {
    majority_delay_ = peer_outbound_delay_.get_delay() + *peer_majority_delay_;
  }
}

void MasterAuthority::update_epoch(Timestamp now) {
  const bool is_pending = is_epoch_contested(now) && is_granted_by_any(now);
  timers_.pending_since = is_pending ? std::min(timers_.pending_since, now) : kNever;
  if (get_bid_epoch() != Epoch{} && (is_epoch_obsolete(now) || needs_epoch_for_peer_grant(now))) {
    abandon_epoch();
  }
  if (get_bid_epoch() == Epoch{} && is_bidding_) {
    const Timestamp epoch_time = now + epoch_lead_.get_lead();
    leader_term_ =
        LeaderTerm(make_serial<Epoch>(epoch_time, get_master_index(area_, self_)), area_.authority.clock_error_bound);
    leader_term_.set_clock_uncertainty(clock_uncertainty_);
    timers_.epoch_selected_at = now;
    timers_.pending_since = kNever;
    renew_watchdog_lease(now, is_area_disturbed_);
  }
  leader_term_.add_peer_lease(peer_grants_.get_lease(), now);
  if (is_holding(now)) {
    started_epoch_ = get_bid_epoch();
    if (stepped_down_epoch_ != started_epoch_) {
      stepped_down_epoch_.reset();
    }
    proofs_.renew_proofs(now);
  }
}

void MasterAuthority::abandon_epoch() {
  leader_term_ = {};
  proofs_.clear_proofs();
}

void MasterAuthority::send_bids(Timestamp now) {
  staged_targets_.erase(std::remove_if(staged_targets_.begin(), staged_targets_.end(),
                                       [&](const StagedTarget& target) { return target.deadline <= now; }),
                        staged_targets_.end());
  Message message = is_bidding_ ? Message(make_bid(now)) : Message(Probe{area_.id});
  const WitnessSet& witnesses = membership_.get_witnesses();
  StaticVector<NodeId, kMaxJointWitnesses> receivers;
  for (const NodeId witness : boost::join(witnesses.members, witnesses.previous_members)) {
    if (any_of_equal(receivers, witness)) {
      continue;
    }
    receivers.push_back(witness);
    if (auto* bid = std::get_if<Bid>(&message)) {
      // A clock that is behind measures too short a delay, and ends the leader term early.
      const Duration extension =
          bid->holds_authority || is_granted_by_any(now) ? clock_uncertainty_.behind : Duration{};
      bid->witness_delay = std::min(witness_links_.get_delay(witness) + extension, kMaxWitnessDelay);
      bid->needs_tags = proofs_.needs_tags(witness);
    }
    sender_.send_message(witness, message, now);
  }
  timers_.bid_sent_at = now;
  was_replaceable_holder_ = is_latest_holder() && can_peer_take_over_;
  const bool is_urgent = !staged_targets_.empty() || is_holding(now) || is_granted_by_any(now);
  next_bid_at_ = now + (is_urgent ? get_bid_interval() : get_idle_bid_interval(area_.authority));
}

void MasterAuthority::send_membership_proposals(Timestamp now) {
  if (now >= timers_.next_peer_membership_proposal_at) {
    timers_.next_peer_membership_proposal_at = now + kMembershipProposalRoundLength;
    sender_.send_message(get_peer_master(area_, self_), make_membership_proposal(now), now);
  }
  const auto links = substations_.get_links();
  timers_.next_membership_proposal_at =
      std::max(timers_.next_membership_proposal_at, now - kMembershipProposalRoundLength / 2);
  for (std::size_t sent_count = 0;
       timers_.next_membership_proposal_at <= now && sent_count < kMaxMembershipProposalBatchSize;) {
    timers_.next_membership_proposal_at += kMembershipProposalRoundLength / std::ssize(links);
    const SubstationLink& link = links[membership_proposal_index_++ % links.size()];
    MembershipProposal membership_proposal = make_membership_proposal(now);
    membership_proposal.proof.receiver_process = link.process_id;
    membership_proposal.obstacle = link.find_obstacle(area_.timing, now);
    if (link.reported_epoch < membership_proposal.held_epoch) {
      membership_proposal.proof = get_proof(link.node, now);
    }
    // A late path is measured in each round, so that the start and the end of its delay show soon.
    const bool was_late = link.outbound_delay.get_last_sample() > area_.timing.command_deadline;
    if (now >= link.membership_lease_received_at + kMembershipProposalInterval || was_late ||
        !membership_proposal.proof.grants.empty() || link.lease.witnesses.generation < membership_proposal.generation) {
      sender_.send_message(link.node, membership_proposal, now);
      ++sent_count;
    }
  }
}

Bid MasterAuthority::make_bid(Timestamp now) const {
  const Timestamp until = std::min({now + 2 * kMaxWitnessDelay + get_max_grant_length(area_),
                                    membership_.get_appointed_until(), leader_term_.get_planned_end()});
  Bid bid{.area = area_.id,
          .epoch = get_bid_epoch(),
          .until = until,
          .holds_authority = is_holding(now),
          .is_final = until == leader_term_.get_planned_end(),
          .has_stepped_down = stepped_down_epoch_.has_value(),
          .connectivity = connectivity_,
          .witnesses = membership_.get_witnesses(),
          .requested_timeout = requested_timeout_};
  if (bid.holds_authority) {
    bid.held_until = get_held_until();
  } else {
    for (const StagedTarget& target : staged_targets_) {
      bid.staged_targets.push_back(target.node);
      bid.staged_until = std::max(bid.staged_until, target.deadline);
    }
  }
  return bid;
}

MembershipProposal MasterAuthority::make_membership_proposal(Timestamp now) const {
  const WitnessSet& witnesses = membership_.get_witnesses();
  return {.area = area_.id,
          .generation = witnesses.generation,
          .members = witnesses.members,
          .until = now + kWitnessLeaseLength,
          .held_epoch = get_held_epoch(now).value_or(Epoch{}),
          .majority_delay = majority_delay_,
          .started_epoch = started_epoch_,
          .voter_count = static_cast<std::uint16_t>(substations_.get_voters().size())};
}

bool MasterAuthority::is_peer_healthy(Timestamp now) const {
  return witness_links_.has_quorum(membership_.get_witnesses(), now,
                                   [](const WitnessLink& link) { return link.answer.peer_bid.has_value(); });
}

bool MasterAuthority::is_peer_worse(Timestamp now) const {
  return witness_links_.has_quorum(membership_.get_witnesses(), now, [&](const WitnessLink& link) {
    return link.answer.peer_bid && count_gained_substations(connectivity_, link.answer.peer_bid->connectivity) > 0;
  });
}

bool MasterAuthority::is_granted_by_any(Timestamp now) const {
  return get_bid_epoch() != Epoch{} && witness_links_.compute_max_value(now, [&](const WitnessLink& link) {
    return link.answer.epoch == get_bid_epoch();
  });
}

bool MasterAuthority::is_epoch_contested(Timestamp now) const {
  return !is_holding(now) && witness_links_.compute_max_value(now, [&](const WitnessLink& link) {
    return link.answer.highest_epoch > get_bid_epoch();
  });
}

bool MasterAuthority::is_epoch_obsolete(Timestamp now) const {
  const Epoch epoch = get_bid_epoch();
  if (started_epoch_ > epoch || now >= leader_term_.get_planned_end()) {
    return true;
  }
  if (!is_epoch_contested(now)) {
    return false;
  }
  const WitnessSet& witnesses = membership_.get_witnesses();
  const bool can_start = witness_links_.has_quorum(
      witnesses, now, [&](const WitnessLink& link) { return link.answer.highest_epoch <= epoch; });
  const bool can_continue = witness_links_.has_quorum(witnesses, now, [&](const WitnessLink& link) {
    return link.answer.epoch == epoch && link.answer.from <= leader_term_.get_granted_until();
  });
  if (!can_start && !can_continue) {
    return true;
  }
  // A fresh epoch regains the minority, but invalidates staged decisions and pending grants. A faulty witness may
  // contest every epoch, or complete a quorum that it never grants.
  if (is_granted_by_any(now)) {
    return now - kContestedEpochTimeout >= timers_.pending_since;
  }
  return staged_targets_.empty() && now - kContestedEpochTimeout >= timers_.epoch_selected_at;
}

}  // namespace wabp
