#include "protocol/authority/leader_term.hpp"

namespace wabp {

void LeaderTerm::add_grant(NodeId witness, const Grant& grant, Timestamp now) {
  if (grant.epoch == epoch_ && epoch_ != Epoch{}) {
    tally_.add_grant(witness, grant);
    count_grants(now);
  }
}

void LeaderTerm::add_peer_lease(const PeerLease& lease, Timestamp now) {
  if (epoch_ > lease.retired_epoch && lease.until > std::max(peer_lease_.until, now)) {
    peer_lease_ = lease;
    count_grants(now);
  }
}

void LeaderTerm::count_grants(Timestamp now) {
  const Duration start_margin = clock_error_bound_ + uncertainty_.ahead;
  const Timestamp peer_lease_start = peer_lease_.from + start_margin;
  if (now >= peer_lease_start) {
    granted_until_ = std::max(granted_until_, peer_lease_.until);
  }
  Timestamp until = std::max(
      granted_until_, tally_.compute_granted_until(epoch_, now - start_margin, GrantTally::Purpose::start_leader_term));
  do {
    granted_until_ = until;
    until = tally_.compute_granted_until(epoch_, granted_until_, GrantTally::Purpose::continue_leader_term);
  } while (until > granted_until_);
  next_grant_start_ =
      std::min(tally_.find_next_start(now, start_margin), now < peer_lease_start ? peer_lease_start : kNever);
}

}  // namespace wabp
