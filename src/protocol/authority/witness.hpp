#pragma once

#include <vector>

#include "common/wire/authenticator.hpp"
#include "protocol/authority/bid_arbiter.hpp"

namespace wabp {

/// Grants each instant to at most one master.
class Witness {
 public:
  Witness(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender);

  /// Forgets all bids and grants, and grants nothing until resume_at().
  void suspend_granting();
  /// Starts granting once any forgotten grant has ended. `now` must come from a good clock.
  void resume_at(Timestamp now);
  /// See EpochLead. A lower lead takes full effect at the next resume_at().
  void set_epoch_lead(Duration lead);
  void on_bid(const Envelope& envelope, const Bid& bid);
  void on_probe(const Envelope& envelope);
  void on_disturbance(Timestamp now) { arbiter_.record_disturbance(now); }
  void on_epoch_adopted(Epoch epoch);
  void on_timer(Timestamp now, Timestamp drained_until);

  Timestamp get_next_deadline() const { return std::min({failure_deadline_, next_repeat_at_, next_broadcast_at_}); }
  const Grant& get_latest_grant() const { return run_.grant; }
  /// Returns the latest grant. Its `highest_epoch` omits higher epochs that are known not to have started.
  Grant make_substation_grant() const;
  /// Also recognizes the grants from before a restart.
  bool has_issued_grant(Epoch epoch, const TaggedGrant& grant) const;

 private:
  /// Returns whether the holder's latest bid needs no answer, because that would extend its grant by little.
  bool is_answer_redundant(const Bid& bid) const;
  void update_grant(Timestamp now, Timestamp drained_until);
  /// Checks the invariants of the step from `previous` to the latest grant.
  void check_grant(const Grant& previous, Timestamp now) const;
  void extend_run(const Bid& bid, Timestamp now);
  void start_run(const BidArbiter::Selection& selection, Timestamp now);
  Timestamp compute_release_horizon(const Bid& bid, Timestamp from, Timestamp now) const;
  void send_to_substations(std::span<const NodeId> substations, Timestamp now);
  void send_to_staged_targets(std::size_t master_index, Timestamp now);
  void repeat_first_grant(Timestamp now);
  void send_answer(std::size_t master_index, Timestamp now, Timestamp drained_until);
  Tag compute_grant_tag(NodeId verifier, Epoch epoch, Timestamp from, Timestamp until) const;
  void send_tags(Timestamp now);
  void continue_broadcast(Timestamp now);

  const AreaConfig& area_;
  NodeId self_;
  const TagAuthenticator& authenticator_;
  MessageSender& sender_;
  std::vector<NodeId> substations_;
  BidArbiter arbiter_;
  GrantRun run_;
  bool has_adopted_epoch_ = false;
  std::array<bool, 2> is_answer_due_{};
  /// The send time of each master's oldest message that awaits its answer.
  std::array<std::optional<Timestamp>, 2> requested_at_;
  std::array<Timestamp, 2> answered_at_;
  Duration epoch_lead_{};
  Timestamp quarantined_until_ = kNever;
  Timestamp failure_deadline_ = kNever;
  Timestamp next_tags_at_;
  /// When a grant last reached its master after the end of the previous one.
  Timestamp lapse_ended_at_;
  Timestamp next_repeat_at_ = kNever;
  int repeat_count_ = 0;
  Timestamp next_broadcast_at_ = kNever;
  std::size_t broadcast_index_ = 0;
};

}  // namespace wabp
