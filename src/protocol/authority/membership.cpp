#include "protocol/authority/membership.hpp"

#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

/// How long a witness must have been unheard to be replaced.
constexpr Duration kReplacementTimeout = 75ms;
/// Below the delay at which a witness is replaced, so that jitter does not reinstate it.
constexpr Duration kMaxCandidateDelay = kMaxWitnessDelay + kDelayTolerance / 2;
/// Reviews are counted, not timed, so that a pause of this master replaces no witness. The primary acts first.
constexpr std::array<std::size_t, 2> kRequiredReviewCounts{20, 32};
/// In a smaller area, the further vote that a tie-break can cost the standby is too large a share.
constexpr std::size_t kMinTieBreakVoterCount = 7;

}  // namespace

Membership::Membership(const AreaConfig& area, NodeId self, ConnectivityTable& substations)
    : area_(area),
      master_index_(get_master_index(area, self)),
      substations_(substations),
      voter_(area),
      witnesses_(voter_.get_lease().witnesses),
      lease_ends_(substations.get_voters().size()) {}

void Membership::suspend_voting() {
  voter_.reset_times();
  peer_lease_ = {};
  appointed_until_ = {};
  peer_claim_ = {};
  resumed_at_ = kNever;
  review_count_ = 0;
}

void Membership::resume_at(Timestamp now) {
  resumed_at_ = now;
  if (const WitnessSet own_set = voter_.get_lease().witnesses; is_from_future(own_set.generation, area_, now)) {
    voter_.adopt_witnesses(make_serial<Generation>(now, master_index_), own_set.members, now);
  }
}

const WitnessLease& Membership::answer_membership_proposal(const MembershipProposal& membership_proposal,
                                                           Timestamp now) {
  is_peer_count_equal_ = membership_proposal.voter_count == lease_ends_.size();
  voter_.adopt_witnesses(membership_proposal.generation, membership_proposal.members, now);
  return voter_.extend_lease(membership_proposal.until, now);
}

void Membership::on_membership_lease(const Envelope& envelope, const MembershipLease& membership_lease, Timestamp now) {
  if (envelope.sent_at < resumed_at_) {
    return;
  }
  WitnessLease* lease = &peer_lease_;
  if (SubstationLink* link = substations_.find_link(envelope.sender)) {
    const bool is_first = envelope.received_at >= link->membership_lease_received_at + kWitnessLeaseLength;
    link->membership_lease_received_at = envelope.received_at;
    link->outbound_delay.add_sample(membership_lease.membership_proposal_delay, is_first);
    link->inbound_delay.add_sample(envelope.received_at - envelope.sent_at, is_first);
    link->peer_obstacle = membership_lease.peer_obstacle;
    link->process_id = membership_lease.sender_process;
    lease = &link->lease;
  } else if (!is_master(area_, envelope.sender)) {
    return;
  }
  if (membership_lease.lease.until >= lease->until || now >= lease->until) {
    *lease = membership_lease.lease;
  }
  if (membership_lease.is_peer_holding) {
    record_peer_claim(envelope.sender, get_claim_expiry(envelope));
  }
  const WitnessSet& witnesses = membership_lease.lease.witnesses;
  if (witnesses.generation > voter_.get_lease().witnesses.generation &&
      (is_master(area_, envelope.sender) || is_confirmed(witnesses, now))) {
    voter_.adopt_witnesses(witnesses.generation, witnesses.members, now);
  }
}

void Membership::record_peer_claim(NodeId reporter, Timestamp until) {
  if (is_master(area_, reporter)) {
    peer_claim_.confirmed_until = std::max(peer_claim_.confirmed_until, until);
  } else if (reporter != peer_claim_.last_reporter) {
    peer_claim_.confirmed_until = std::max(peer_claim_.confirmed_until, std::min(peer_claim_.reported_until, until));
  }
  if (until >= peer_claim_.reported_until) {
    peer_claim_.last_reporter = reporter;
    peer_claim_.reported_until = until;
  }
}

bool Membership::is_confirmed(const WitnessSet& witnesses, Timestamp now) const {
  // Where the other voters are too few to appoint this master's set, it needs the vote of even a single one.
  if (now >= appointed_until_ && now - resumed_at_ >= 2 * kWitnessLeaseLength) {
    return true;
  }
  return std::ranges::count_if(substations_.get_links(), [&](const SubstationLink& link) {
           return link.lease.witnesses.generation == witnesses.generation &&
                  link.lease.witnesses.members == witnesses.members;
         }) > 1;
}

void Membership::count_membership_leases(Timestamp now) {
  const WitnessSet& joint_set = voter_.extend_lease(kNever, now).witnesses;
  witnesses_ = WitnessSet{joint_set.generation, joint_set.members};
  appointed_until_ = compute_appointed_until(witnesses_, now);
  if (appointed_until_ < now + kMembershipProposalInterval && !joint_set.previous_members.empty()) {
    if (const Timestamp until = compute_appointed_until(joint_set, now); until > appointed_until_) {
      witnesses_ = joint_set;
      appointed_until_ = until;
    }
  }
}

void Membership::review_witnesses(const WitnessLinks& links, bool holds_authority, bool may_reinstate, Timestamp now) {
  const WitnessList members = select_members(links, may_reinstate, now);
  review_count_ = members == witnesses_.members ? 0 : review_count_ + 1;
  if (review_count_ >= kRequiredReviewCounts[holds_authority ? 0 : master_index_] &&
      (holds_authority || now >= peer_claim_.confirmed_until)) {
    voter_.adopt_witnesses(make_serial<Generation>(now, master_index_), members, now);
    review_count_ = 0;
  }
}

std::size_t Membership::count_required_votes() const {
  const std::size_t count = lease_ends_.size();
  const std::size_t majority = count / 2 + 1;
  if (count < kMinTieBreakVoterCount) {
    return majority;
  }
  // Half is enough for the primary. The other half is a majority if the standby's files have one voter more or fewer.
  if (master_index_ == 0) {
    return count % 2 == 0 && is_peer_count_equal_ ? majority - 1 : majority;
  }
  return count % 2 == 1 && !is_peer_count_equal_ ? majority + 1 : majority;
}

Timestamp Membership::compute_appointed_until(const WitnessSet& witnesses, Timestamp now) {
  const Duration error_bound = area_.authority.clock_error_bound;
  const auto get_end = [&](const WitnessLease& lease) {
    return get_supported_until(lease, witnesses, now - error_bound);
  };
  Timestamp until = get_end(peer_lease_);
  // The peer may still rely on a lease that this master issued before its restart.
  if (now - resumed_at_ >= kWitnessLeaseLength + 2 * error_bound) {
    const auto voters = substations_.get_voters();
    std::transform(voters.begin(), voters.end(), lease_ends_.begin(),
                   [&](const SubstationLink& link) { return get_end(link.lease); });
    const auto last_vote = lease_ends_.begin() + static_cast<std::ptrdiff_t>(count_required_votes() - 1);
    std::ranges::nth_element(lease_ends_, last_vote, std::greater<>());
    until = std::max(until, *last_vote);
  }
  return std::min(until, get_end(voter_.get_lease()));
}

WitnessList Membership::select_members(const WitnessLinks& links, bool may_reinstate, Timestamp now) const {
  WitnessList members = witnesses_.members;
  if (now >= appointed_until_ || !witnesses_.previous_members.empty()) {
    return members;
  }
  const auto replace_member = [&](NodeId& member, std::span<const SubstationLink> candidates) {
    const auto candidate = std::find_if(candidates.begin(), candidates.end(), [&](const SubstationLink& link) {
      // A candidate that fell silent together with the witnesses shows a failure of this master's own links.
      return link.is_connected(now) && now < link.membership_lease_received_at + 2 * kMembershipProposalInterval &&
             now < link.lease.until && link.get_longer_delay() <= kMaxCandidateDelay &&
             !any_of_equal(members, link.node) && !any_of_equal(witnesses_.members, link.node);
    });
    member = candidate == candidates.end() ? member : candidate->node;
  };
  for (NodeId& member : members) {
    if (links.find_heard_link(member, now - kReplacementTimeout) == nullptr ||
        substations_.get_outbound_delay(member) > kMaxWitnessDelay + kDelayTolerance) {
      replace_member(member, substations_.get_voters());
    }
  }
  // Working members change one at a time, so that the others remain a quorum and authority has no gap.
  for (NodeId& member : members) {
    if (may_reinstate && members == witnesses_.members && !any_of_equal(area_.witnesses, member)) {
      replace_member(member, substations_.get_voters().first(members.size()));
    }
  }
  return members;
}

}  // namespace wabp
