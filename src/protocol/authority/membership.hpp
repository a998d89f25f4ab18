#pragma once

#include "protocol/authority/connectivity_table.hpp"
#include "protocol/authority/voter.hpp"
#include "protocol/authority/witness_links.hpp"

namespace wabp {

/// A master's view of the witness set. A set is appointed by both masters, or by one and a quorum of the substations.
class Membership {
 public:
  Membership(const AreaConfig& area, NodeId self, ConnectivityTable& substations);

  /// Forgets every lease, and accepts none until resume_at().
  void suspend_voting();
  void resume_at(Timestamp now);
  /// Returns this master's lease for its peer.
  const WitnessLease& answer_membership_proposal(const MembershipProposal& membership_proposal, Timestamp now);
  void on_membership_lease(const Envelope& envelope, const MembershipLease& membership_lease, Timestamp now);
  /// Recomputes get_witnesses() and get_appointed_until().
  void count_membership_leases(Timestamp now);
  /// Called periodically. Replaces silent witnesses, and with `may_reinstate` restores planned ones that return.
  void review_witnesses(const WitnessLinks& links, bool holds_authority, bool may_reinstate, Timestamp now);

  bool is_voting() const { return resumed_at_ != kNever; }
  const WitnessSet& get_witnesses() const { return witnesses_; }
  Timestamp get_appointed_until() const { return appointed_until_; }

 private:
  void record_peer_claim(NodeId reporter, Timestamp until);
  /// Returns whether to follow a substation that votes for `witnesses`. One faulty substation must not change the set.
  bool is_confirmed(const WitnessSet& witnesses, Timestamp now) const;
  /// Returns the size of the substations' quorum; see spec/tie_break.pml.
  std::size_t count_required_votes() const;
  Timestamp compute_appointed_until(const WitnessSet& witnesses, Timestamp now);
  WitnessList select_members(const WitnessLinks& links, bool may_reinstate, Timestamp now) const;

  const AreaConfig& area_;
  std::size_t master_index_;
  ConnectivityTable& substations_;
  Voter voter_;
  WitnessLease peer_lease_;
  /// The latest proposal of the peer that this process has received had this master's count of voters.
  bool is_peer_count_equal_ = false;
  WitnessSet witnesses_;
  Timestamp appointed_until_;
  Timestamp resumed_at_ = kNever;
  /// Reports that the peer holds authority. They count if they come from the peer, or from two substations.
  struct PeerClaim {
    NodeId last_reporter{};
    Timestamp reported_until;
    Timestamp confirmed_until;
  } peer_claim_;
  /// Consecutive reviews that found better members.
  std::size_t review_count_ = 0;
  /// Scratch space, one element for each voter.
  std::vector<Timestamp> lease_ends_;
};

}  // namespace wabp
