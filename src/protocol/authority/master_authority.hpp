#pragma once

#include <optional>

#include "protocol/authority/epoch_lead.hpp"
#include "protocol/authority/leader_term.hpp"
#include "protocol/authority/membership.hpp"
#include "protocol/authority/peer_grant_store.hpp"
#include "protocol/authority/peer_granter.hpp"
#include "protocol/authority/proof_store.hpp"
#include "protocol/authority/stall_share_estimator.hpp"
#include "protocol/authority/tail_estimator.hpp"

namespace wabp {

struct WitnessStatus {
  NodeId node{};
  bool is_heard = false;
};

/// The values that a master requests, or the configured ones if they are longer.
struct LeaseStatus {
  Duration grant_margin{};
  Duration failure_timeout{};
  /// The peer is fit, and the grants would end in time for its decision if this master's host failed.
  bool is_host_loss_on_time = false;
};

struct MasterAuthorityStatus {
  bool holds_authority = false;
  /// The highest epoch that is known to have started.
  Epoch epoch{};
  bool is_healthy = false;
  bool is_peer_healthy = false;
  /// The masters exchange messages in both directions.
  bool is_peer_answering = false;
  StaticVector<WitnessStatus, kMaxWitnesses> witnesses;
  LeaseStatus lease;
};

/// A master's side of the authority protocol. `area`, `authenticator` and `sender` must outlive it.
class MasterAuthority {
 public:
  MasterAuthority(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender,
                  Timestamp start);
  MasterAuthority(const MasterAuthority&) = delete;

  /// Called for each authentic datagram, before its messages.
  void on_datagram(Timestamp received_at, Timestamp now);
  /// Takes messages from substations and from the peer master.
  void on_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now);
  /// Called once for each datagram of frames.
  void on_frame(const Envelope& envelope, Epoch reported_epoch);
  /// Takes a substation's heartbeat, the peer's EpochReport or this master's stored epoch, whatever the clocks read.
  void on_epoch_knowledge(NodeId sender, const EpochKnowledge& knowledge) { epoch_lead_.on_report(sender, knowledge); }
  void set_config_mismatch(NodeId substation, bool has_mismatch);
  /// Called once for each decision whose commands `substation` accepted, or received only after the deadline.
  void on_command_result(NodeId substation, bool is_late, Timestamp deadline);
  /// From then on, call renew_watchdog_lease() with each new clock reading, before any other use of that reading.
  /// `page` must outlive this object.
  void attach_watchdog(WatchdogPage& page) { granter_.attach_watchdog(page); }
  /// Keeps the watchdog from granting the next moments to the peer, or drops the epoch if it has already.
  /// A stall is a reason for that only if `is_area_disturbed`.
  void renew_watchdog_lease(Timestamp now, bool is_area_disturbed);
  /// Called for a frame that may lead to a decision. The watchdog's grant goes first to such senders.
  void on_urgent_frame(NodeId substation, Timestamp now) { granter_.mark_urgent(substation, now); }
  /// Called before a decision is first sent to `targets`. The watchdog then revokes a stall soon, even on a noisy host.
  void on_decision(std::span<const NodeId> targets, Timestamp now);
  /// Called before a StagedDecision is sent. Returns false, and drops the epoch, if the watchdog has revoked it.
  [[nodiscard]] bool commit_until(Timestamp deadline);
  /// Called after each StagedDecision sent to `target`. Until `deadline`, witnesses apply the short failure timeout.
  void on_decision_staged(NodeId target, Timestamp deadline, Timestamp now);
  /// Called after each Command sent. A handover would make it stale in flight, so none is planned before `deadline`.
  void on_command_sent(Epoch epoch, Timestamp deadline, Timestamp now);
  /// `is_healthy` means no backlog and a good clock.
  void on_timer(Timestamp now, bool is_healthy);
  /// Keeps authority exclusive under each error of this master's clock within `uncertainty`.
  void set_clock_uncertainty(const ClockUncertainty& uncertainty) {
    clock_uncertainty_ = uncertainty;
    leader_term_.set_clock_uncertainty(uncertainty);
  }
  /// Drops authority and every stored time.
  void on_clock_fault(Timestamp now);
  /// Hands over for an operator. Returns false if this master does not hold authority, if its peer is not fit, or if
  /// is_peer_worse(). The peer returns authority only once this master reaches more substations in time.
  bool request_handover(Timestamp now);

  Timestamp get_next_deadline() const { return std::min(next_bid_at_, leader_term_.get_next_deadline()); }
  std::optional<Epoch> get_held_epoch(Timestamp now) const;
  /// Returns the epoch for staged decisions, or Epoch{} while this master has none.
  Epoch get_bid_epoch() const { return leader_term_.get_epoch(); }
  /// Returns the highest epoch that this master knows to have started, even before a step of its clock or a restart.
  Epoch get_highest_epoch() const { return std::max(started_epoch_, epoch_lead_.get_highest_epoch(self_)); }
  /// Returns MasterHeartbeat::epoch_lead.
  std::optional<Duration> get_epoch_lead() const;
  EpochProof get_proof(NodeId target, Timestamp now) const;
  SubstationProcessId get_process_id(NodeId substation) const;
  /// Returns the witnesses that can relay a command to `target`; none while the detour through the peer is timely.
  WitnessList list_relay_witnesses(NodeId target, Timestamp now) const;
  /// Returns whether the witnesses hear the peer although a path between the masters has failed.
  bool is_cut_from_peer(Timestamp now) const { return now >= timers_.peer_answering_until && is_peer_healthy(now); }
  MasterAuthorityStatus get_status(Timestamp now) const;

 private:
  struct StagedTarget {
    NodeId node{};
    Timestamp deadline;
  };

  void on_witness_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now);
  void send_epoch_report(Timestamp now);
  void review_epoch_lead(Timestamp now, Duration tolerance);
  void review_membership(Timestamp now);
  void review_handover(Timestamp now);
  void update_majority_delay(Timestamp now);
  void plan_handover(Timestamp now);
  void update_epoch(Timestamp now);
  void abandon_epoch();
  void send_bids(Timestamp now);
  void send_membership_proposals(Timestamp now);
  Bid make_bid(Timestamp now) const;
  MembershipProposal make_membership_proposal(Timestamp now) const;
  Timestamp get_held_until() const {
    return std::min(leader_term_.get_held_until(), granter_.get_earliest_revocation() - clock_uncertainty_.behind);
  }
  bool is_holding(Timestamp now) const { return now < get_held_until(); }
  /// Also true during a lapse.
  bool is_latest_holder() const { return started_epoch_ != Epoch{} && started_epoch_ == get_bid_epoch(); }
  bool is_peer_healthy(Timestamp now) const;
  /// Returns whether the peer reaches fewer substations within the deadline, so that it would return authority.
  bool is_peer_worse(Timestamp now) const;
  bool is_granted_by_any(Timestamp now) const;
  /// Returns whether a witness would start no leader term of the bid epoch, which this master does not hold.
  bool is_epoch_contested(Timestamp now) const;
  bool is_epoch_obsolete(Timestamp now) const;

  // Defined in master_authority_lease.cpp.
  void record_round_trip(Timestamp received_at);
  /// Called when the next bid is due.
  void record_stall(Timestamp now);
  void review_lease(Timestamp now);
  Duration get_delay_tail() const { return std::max(round_trip_tail_.get_tail(), stall_tail_.get_tail()); }
  /// Grows with the requested timeout, up to the idle interval.
  Duration get_bid_interval() const;
  Duration compute_quorum_round_trip() const;
  /// Returns whether grants with this failure timeout end in time for the peer's decision.
  bool is_handover_timely(Duration timeout) const;
  /// See WatchdogPage::set_stall_threshold().
  Duration get_stall_threshold() const;
  LeaseStatus get_lease_status(Timestamp now) const;

  // Defined in master_authority_peer.cpp.
  /// Abandons the epoch, and selects no other until on_timer() finds that this master no longer abstains.
  void retire_epoch();
  /// Tells the peer that this master could use a grant of the peer's watchdog.
  void send_peer_probe(Timestamp now);
  /// `drained_until` is the receive time of a substation's datagram, so a stall or cut of this master does not count.
  void detect_peer_silence(Timestamp drained_until);
  void review_watchdog_policy(Timestamp now);
  /// Returns whether this master reaches `link` in time, and its peer does not.
  bool is_lost_by_revocation(const SubstationLink& link, Timestamp now) const;
  bool may_revoke_on_stall() const;
  /// Returns whether no quorum has answered for `bid_count` idle bid intervals plus the failure timeout.
  bool is_quorum_silent(Timestamp now, int bid_count) const;
  PeerGrantRequest make_peer_grant_request() const;
  void request_peer_grant(Timestamp now);
  void on_peer_grant_request(const Envelope& envelope, const PeerGrantRequest& request, Timestamp now);
  void on_peer_grant(const Envelope& envelope, const PeerGrant& grant, Timestamp now);
  bool has_peer_grant(Timestamp now) const;
  /// Returns whether only a fresh epoch would give this master authority under its peer's grant.
  bool needs_epoch_for_peer_grant(Timestamp now) const;

  const AreaConfig& area_;
  NodeId self_;
  MessageSender& sender_;
  ConnectivityTable substations_;
  WitnessLinks witness_links_;
  Membership membership_;
  EpochLead epoch_lead_;
  LeaderTerm leader_term_;
  ProofStore proofs_;
  PeerGranter granter_;
  PeerGrantStore peer_grants_;
  /// Of the rises of the round trip to a quorum, and of this master's lateness in sending its bids.
  TailEstimator round_trip_tail_;
  TailEstimator stall_tail_;
  StallShareEstimator stall_share_;
  Duration requested_timeout_{};
  Connectivity connectivity_;
  ClockUncertainty clock_uncertainty_;
  StaticVector<StagedTarget, kMaxStagedTargets> staged_targets_;
  Epoch started_epoch_{};
  /// The epoch that an operator's order ended, until this master holds another.
  std::optional<Epoch> stepped_down_epoch_;
  /// See MembershipProposal::majority_delay.
  std::optional<Duration> majority_delay_;
  std::optional<Duration> peer_majority_delay_;
  RecentDelay peer_outbound_delay_;
  bool is_healthy_ = false;
  bool is_bidding_ = false;
  bool is_peer_available_ = false;
  /// The peer is available, and reaches each substation that this master reaches.
  bool can_peer_take_over_ = false;
  /// The latest event was within Timers::deciding_until.
  bool is_deciding_ = false;
  /// At its latest bid, this master was the holder and its peer could have taken over.
  bool was_replaceable_holder_ = false;
  bool is_peer_silent_ = true;
  bool is_area_disturbed_ = false;
  std::size_t membership_proposal_index_ = 0;
  Timestamp next_bid_at_;
  Timestamp epoch_reported_at_;
  Duration peer_delay_{};
  /// By how much the peer's mean delay to the substations exceeds this master's.
  Duration peer_extra_delay_{};

  struct Timers {
    Timestamp frames_arriving_until;
    Timestamp voting_since;
    Timestamp fit_at;
    Timestamp bid_sent_at;
    /// Set only by a decision that the peer can deliver in this master's place.
    Timestamp deciding_until;
    Timestamp commanding_until;
    Timestamp peer_heard_until;
    Timestamp peer_answering_until;
    Timestamp peer_probe_received_at;
    Timestamp next_peer_probe_at;
    /// Up to this time, missing answers are explained by a pause of this master.
    Timestamp grace_period_end;
    Timestamp next_review_at;
    Timestamp next_membership_proposal_at;
    Timestamp next_peer_membership_proposal_at;
    Timestamp peer_better_since = kNever;
    Timestamp epoch_selected_at;
    /// Since this time the bid epoch has been both contested and granted by some witness.
    Timestamp pending_since = kNever;
  } timers_;
};

}  // namespace wabp
