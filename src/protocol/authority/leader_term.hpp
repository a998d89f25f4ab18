#pragma once

#include "common/core/clock_limits.hpp"
#include "protocol/authority/grant_tally.hpp"
#include "protocol/authority/peer_grant.hpp"

namespace wabp {

/// The time for which a master holds one epoch.
class LeaderTerm {
 public:
  LeaderTerm() = default;
  LeaderTerm(Epoch epoch, Duration clock_error_bound) : epoch_(epoch), clock_error_bound_(clock_error_bound) {}

  /// The leader term covers only the instants that are granted under each error within `uncertainty`.
  void set_clock_uncertainty(const ClockUncertainty& uncertainty) { uncertainty_ = uncertainty; }
  void add_grant(NodeId witness, const Grant& grant, Timestamp now);
  /// Ignores a lease that excludes the epoch.
  void add_peer_lease(const PeerLease& lease, Timestamp now);
  void count_grants(Timestamp now);
  /// Ends the leader term at `instant` at the latest.
  void plan_end(Timestamp instant) { planned_end_ = std::min(planned_end_, std::max(instant, granted_until_)); }

  Epoch get_epoch() const { return epoch_; }
  /// The end of the unbroken interval that quorums or the peer have granted; zero before the leader term starts.
  Timestamp get_granted_until() const { return granted_until_; }
  /// The end of authority on this master's clock.
  Timestamp get_held_until() const {
    return std::min(granted_until_, planned_end_) - clock_error_bound_ - uncertainty_.behind;
  }
  Timestamp get_planned_end() const { return planned_end_; }
  /// Returns when count_grants() is next due.
  Timestamp get_next_deadline() const { return next_grant_start_; }

 private:
  Epoch epoch_{};
  Duration clock_error_bound_{};
  ClockUncertainty uncertainty_;
  GrantTally tally_;
  PeerLease peer_lease_;
  Timestamp granted_until_;
  Timestamp planned_end_ = kNever;
  Timestamp next_grant_start_ = kNever;
};

}  // namespace wabp
