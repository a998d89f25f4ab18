#pragma once

#include "protocol/authority/grant_tally.hpp"
#include "protocol/authority/peer_grant.hpp"
#include "protocol/authority/voter.hpp"
#include "protocol/authority/witness.hpp"

namespace wabp {

/// A substation's side of one area's authority protocol. `area`, `authenticator` and `sender` must outlive it.
class SubstationAuthority {
 public:
  SubstationAuthority(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender,
                      Timestamp start);

  /// Takes messages from the area's masters and from other substations.
  void on_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now);
  void on_timer(Timestamp now, Timestamp drained_until, bool is_clock_good);
  /// A grant then releases a decision only at instants that it covers under this further clock error, either way.
  void set_holdover_error(Duration error) { error_bound_ = area_.authority.clock_error_bound + error; }
  /// Drops every stored time.
  void on_clock_fault(Timestamp now);
  /// Call it at a backward step of the clock. The next epoch may be lower, if no master learns of the current one.
  void discard_epoch() { current_epoch_ = {}; }
  /// Takes MasterHeartbeat::epoch_lead.
  void on_epoch_lead(Duration lead, Timestamp now);
  /// See BidArbiter::record_disturbance().
  void on_disturbance(Timestamp now) { witness_.on_disturbance(now); }
  /// Returns true if `epoch` is the current epoch, or a higher one that `proof` shows to have started, and adopts it.
  bool verify_proof(Epoch epoch, const EpochProof& proof, Timestamp issued_at, Timestamp now);
  /// Returns false for a message that may be from before the start of this process and a backward step of the clocks:
  /// it is for another process, and no master that knows this one has named its `epoch`.
  bool is_for_this_process(SubstationProcessId receiver_process, Epoch epoch) const;
  /// Adopts `epoch` and returns true if is_epoch_held().
  bool adopt_held_epoch(Epoch epoch, Timestamp now);
  /// `epoch` must be known to have started.
  void adopt_epoch(Epoch epoch);
  /// Takes the current epoch of the process that this one replaces.
  void restore_epoch(Epoch epoch);
  /// Reports `epoch` to the masters from now on. It does not become current, because the clock may have stepped since.
  void on_stored_epoch(Epoch epoch) { stored_epoch_ = epoch; }

  Timestamp get_next_deadline() const;
  Epoch get_current_epoch() const { return current_epoch_; }
  /// Returns the highest epoch that this process has adopted.
  Epoch get_highest_epoch() const { return highest_epoch_; }
  EpochKnowledge get_epoch_knowledge() const { return {std::max(highest_epoch_, stored_epoch_), epoch_lead_}; }
  /// False for an epoch below the current one.
  bool is_epoch_held(Epoch epoch, Timestamp now) const;
  bool is_witness() const;

 private:
  void on_membership_proposal(const Envelope& envelope, const MembershipProposal& membership_proposal, Timestamp now);
  void on_grant(NodeId witness, const Grant& grant, Timestamp now);
  void resume_at(Timestamp now);
  /// Adopts the first epoch, and schedules a timer for the start of a grant, which may release a staged decision.
  void review_grants(Timestamp now);
  std::optional<Epoch> find_granted_epoch(const GrantTally& tally, Timestamp now) const;
  bool is_authentic(Epoch epoch, const TaggedGrant& grant) const;

  const AreaConfig& area_;
  NodeId self_;
  SubstationProcessId process_id_;
  const TagAuthenticator& authenticator_;
  MessageSender& sender_;
  Voter voter_;
  Witness witness_;
  /// Of this substation's clock.
  Duration error_bound_ = area_.authority.clock_error_bound;
  /// Grants alone set only the first, so that a previous holder's commands in flight stay valid; see spec/adoption.pml.
  Epoch current_epoch_{};
  /// Unlike `current_epoch_`, it is never discarded.
  Epoch highest_epoch_{};
  Epoch stored_epoch_{};
  /// The masters' EpochLead, and when one of them last stated it.
  Duration epoch_lead_{};
  Timestamp lead_confirmed_at_;
  bool is_clock_good_ = true;
  /// The leases that this substation issued before its restart or clock fault have ended by this time.
  Timestamp voting_from_;
  Timestamp next_grant_start_ = kNever;
  Timestamp own_grant_until_;
  // Indexed like AreaConfig::masters.
  std::array<GrantTally, 2> tallies_;
  /// The grant of the other master's watchdog.
  std::array<PeerLease, 2> peer_leases_;
  std::array<Timestamp, 2> claimed_until_;
  /// MembershipProposal::started_epoch of the latest proposal for this process.
  std::array<Epoch, 2> confirmed_epochs_{};
  /// From each master's latest membership proposal.
  struct MasterReport {
    bool reaches_majority = false;
    CommandObstacle obstacle = CommandObstacle::no_timely_path;
    Timestamp valid_until;
  };
  std::array<MasterReport, 2> master_reports_{};
};

}  // namespace wabp
