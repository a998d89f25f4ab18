#include "protocol/authority/substation_authority.hpp"

#include "protocol/authority/epoch_lead.hpp"
#include "protocol/authority/proof_store.hpp"
#include "protocol/authority/serial.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

/// A master that hears this substation has adopted its lead by then, or never will.
constexpr Duration kEpochLeadTimeout = 1s;

}  // namespace

SubstationAuthority::SubstationAuthority(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator,
                                         MessageSender& sender, Timestamp start)
    : area_(area),
      self_(self),
      // Two processes do not start at one reading of the clock's nanoseconds.
      process_id_(std::max(static_cast<SubstationProcessId>(start.time_since_epoch().count()), SubstationProcessId{1})),
      authenticator_(authenticator),
      sender_(sender),
      voter_(area),
      witness_(area, self, authenticator, sender) {
  resume_at(start);
}

void SubstationAuthority::on_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now) {
  if (!is_clock_good_) {
    return;
  }
  if (!is_master(area_, envelope.sender)) {
    if (const auto* grant = std::get_if<Grant>(&message)) {
      on_grant(envelope.sender, *grant, now);
    }
  } else if (const auto* membership_proposal = std::get_if<MembershipProposal>(&message)) {
    on_membership_proposal(envelope, *membership_proposal, now);
  } else if (const auto* peer_grant = std::get_if<PeerGrant>(&message)) {
    if (!is_superseded(*peer_grant, current_epoch_)) {
      peer_leases_[1 - get_master_index(area_, envelope.sender)].accept_grant(area_, envelope, *peer_grant);
      review_grants(now);
    }
  } else if (has_witness(voter_.get_lease().witnesses, self_)) {
    if (const auto* bid = std::get_if<Bid>(&message)) {
      witness_.on_bid(envelope, *bid);
    } else if (std::holds_alternative<Probe>(message)) {
      witness_.on_probe(envelope);
    }
  }
}

void SubstationAuthority::on_timer(Timestamp now, Timestamp drained_until, bool is_clock_good) {
  if (!is_clock_good) {
    on_clock_fault(now);
    return;
  }
  if (!is_clock_good_) {
    resume_at(now);
  }
  witness_.on_timer(now, drained_until);
  if (const Grant& grant = witness_.get_latest_grant(); std::exchange(own_grant_until_, grant.until) < grant.until) {
    on_grant(self_, witness_.make_substation_grant(), now);
  }
  if (now >= next_grant_start_) {
    review_grants(now);
  }
}

void SubstationAuthority::on_clock_fault(Timestamp /*now*/) {
  is_clock_good_ = false;
  witness_.suspend_granting();
  voter_.reset_times();
  next_grant_start_ = kNever;
  tallies_ = {};
  peer_leases_ = {};
  claimed_until_ = {};
  master_reports_ = {};
}

void SubstationAuthority::on_epoch_lead(Duration lead, Timestamp now) {
  if (lead < Duration{} || lead > kMaxEpochLead) {
    return;
  }
  if (lead < epoch_lead_) {
    if (std::chrono::abs(now - lead_confirmed_at_) < kEpochLeadTimeout) {
      return;
    }
    discard_epoch();
    on_clock_fault(now);
  }
  epoch_lead_ = lead;
  lead_confirmed_at_ = now;
  witness_.set_epoch_lead(lead);
}

bool SubstationAuthority::is_for_this_process(SubstationProcessId receiver_process, Epoch epoch) const {
  // A master that is cut off from this substation knows an earlier process or none, and commands through its peer.
  return receiver_process == process_id_ || receiver_process == 0 || any_of_equal(confirmed_epochs_, epoch);
}

bool SubstationAuthority::verify_proof(Epoch epoch, const EpochProof& proof, Timestamp issued_at, Timestamp now) {
  if (!is_for_this_process(proof.receiver_process, epoch)) {
    return false;
  }
  if (epoch <= current_epoch_) {
    return epoch == current_epoch_ && epoch != Epoch{};
  }
  StaticVector<TaggedGrant, kMaxWitnesses> grants;
  for (const TaggedGrant& grant : proof.grants) {
    if (grant.until + kMaxProofAge > now && is_authentic(epoch, grant)) {
      find_or_replace_entry(grants, grant.witness) = grant;
    }
  }
  const Timestamp latest_start = std::min(issued_at, now + area_.authority.clock_error_bound);
  const auto completes_majority = [&](const TaggedGrant& last) {
    const auto covering_count = std::count_if(grants.begin(), grants.end(), [&](const TaggedGrant& grant) {
      return grant.from <= last.from && last.from < grant.until;
    });
    return last.from <= latest_start && 2 * covering_count > std::ssize(area_.witnesses);
  };
  const auto is_from_peer = [&](const TaggedGrant& grant) {
    return grant.from <= latest_start && grant.until + kMaxProofAge > now &&
           !is_from_future(epoch, area_, now + epoch_lead_) &&
           is_authentic_peer_grant(area_, epoch, epoch_lead_, grant, authenticator_);
  };
  const bool has_started = std::any_of(grants.begin(), grants.end(), completes_majority) ||
                           std::any_of(proof.grants.begin(), proof.grants.end(), is_from_peer);
  if (has_started) {
    adopt_epoch(epoch);
  }
  return has_started;
}

Timestamp SubstationAuthority::get_next_deadline() const {
  return std::min(next_grant_start_, witness_.get_next_deadline());
}

bool SubstationAuthority::is_epoch_held(Epoch epoch, Timestamp now) const {
  const PeerLease& lease = peer_leases_[get_master_index(epoch)];
  const bool is_peer_granted = lease.covers_instant(now, error_bound_) && epoch > lease.retired_epoch &&
                               !is_from_future(epoch, area_, now + epoch_lead_);
  return epoch >= current_epoch_ &&
         (is_peer_granted || find_granted_epoch(tallies_[get_master_index(epoch)], now) == epoch);
}

bool SubstationAuthority::adopt_held_epoch(Epoch epoch, Timestamp now) {
  const bool is_held = is_epoch_held(epoch, now);
  if (is_held) {
    adopt_epoch(epoch);
  }
  return is_held;
}

bool SubstationAuthority::is_witness() const { return any_of_equal(voter_.get_lease().witnesses.members, self_); }

void SubstationAuthority::on_membership_proposal(const Envelope& envelope,
                                                 const MembershipProposal& membership_proposal, Timestamp now) {
  const std::size_t master_index = get_master_index(area_, envelope.sender);
  if (membership_proposal.proof.receiver_process == process_id_) {
    confirmed_epochs_[master_index] = membership_proposal.started_epoch;
  }
  const bool is_holding =
      get_master_index(membership_proposal.held_epoch) == master_index &&
      verify_proof(membership_proposal.held_epoch, membership_proposal.proof, envelope.sent_at, now);
  claimed_until_[master_index] = is_holding ? get_claim_expiry(envelope) : Timestamp{};
  master_reports_[master_index] = {membership_proposal.majority_delay.has_value(), membership_proposal.obstacle,
                                   envelope.received_at + kWitnessLeaseLength};
  const MasterReport& peer_report = master_reports_[1 - master_index];
  const bool is_peer_holding = !is_holding && now < claimed_until_[1 - master_index] &&
                               !membership_proposal.overrides_holder(peer_report.reaches_majority);
  if (!is_peer_holding) {
    voter_.adopt_witnesses(membership_proposal.generation, membership_proposal.members, now);
  }
  const WitnessLease& lease = voter_.extend_lease(now >= voting_from_ ? membership_proposal.until : Timestamp{}, now);
  const CommandObstacle peer_obstacle =
      now < peer_report.valid_until ? peer_report.obstacle : CommandObstacle::no_timely_path;
  sender_.send_message(envelope.sender,
                       MembershipLease{area_.id, lease, is_peer_holding, envelope.received_at - envelope.sent_at,
                                       peer_obstacle, process_id_},
                       now);
}

void SubstationAuthority::on_grant(NodeId witness, const Grant& grant, Timestamp now) {
  if (has_witness(voter_.get_lease().witnesses, witness) && grant.epoch >= current_epoch_ &&
      !is_from_future(grant.epoch, area_, now + epoch_lead_) && voter_.are_valid_members(grant.witnesses.members)) {
    tallies_[get_master_index(grant.epoch)].add_grant(witness, grant);
    review_grants(now);
  }
}

void SubstationAuthority::resume_at(Timestamp now) {
  is_clock_good_ = true;
  witness_.resume_at(now);
  // Such an epoch would make every command stale until its time.
  if (is_from_future(current_epoch_, area_, now + epoch_lead_)) {
    current_epoch_ = {};
  }
  voting_from_ = now + kWitnessLeaseLength + 2 * error_bound_;
}

void SubstationAuthority::review_grants(Timestamp now) {
  next_grant_start_ = kNever;
  for (const GrantTally& tally : tallies_) {
    // Without an epoch, this substation would accept a command of any past one whose proof is still valid.
    if (const std::optional<Epoch> epoch = find_granted_epoch(tally, now); epoch && current_epoch_ == Epoch{}) {
      adopt_epoch(*epoch);
    }
    next_grant_start_ = std::min(next_grant_start_, tally.find_next_start(now, error_bound_));
  }
  for (const PeerLease& lease : peer_leases_) {
    if (const Timestamp start = lease.from + error_bound_; start > now) {
      next_grant_start_ = std::min(next_grant_start_, start);
    }
  }
}

void SubstationAuthority::adopt_epoch(Epoch epoch) {
  current_epoch_ = std::max(current_epoch_, epoch);
  highest_epoch_ = std::max(highest_epoch_, epoch);
  witness_.on_epoch_adopted(epoch);
}

void SubstationAuthority::restore_epoch(Epoch epoch) {
  adopt_epoch(epoch);
  confirmed_epochs_.fill(epoch);
}

std::optional<Epoch> SubstationAuthority::find_granted_epoch(const GrantTally& tally, Timestamp now) const {
  return tally.find_granted_epoch(now - error_bound_, now + error_bound_);
}

bool SubstationAuthority::is_authentic(Epoch epoch, const TaggedGrant& grant) const {
  if (grant.witness == self_) {
    return witness_.has_issued_grant(epoch, grant);
  }
  return any_of_equal(area_.substations, grant.witness) &&
         authenticator_.verify_tag(grant.tag, TagDomain::grant, grant.witness, area_.id, epoch, grant.from,
                                   grant.until);
}

}  // namespace wabp
