#pragma once

#include "authority/peer_grant.hpp"
#include "core/clock_limits.hpp"

namespace wabp {

/// Makes and keeps a master's promises not to command. The references must outlive it.
class PeerGranter {
 public:
  PeerGranter(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender,
              Timestamp start);

  /// Forgets every stored time, and abstains until any grant from before `now` has ended.
  void start_quarantine(Timestamp now);
  /// Called before a decision is staged. No later grant starts before `deadline`.
  void commit_until(Timestamp deadline) { committed_until_ = std::max(committed_until_, deadline); }
  /// Starts or renews a grant, except in the quarantine. The caller must have abandoned its epoch.
  void send_grant(Timestamp now, const ClockUncertainty& uncertainty = {});

  /// While this is true, the master must have no epoch.
  bool is_abstaining(Timestamp now) const { return now < abstaining_until_; }

 private:
  const AreaConfig& area_;
  std::size_t master_index_;
  const TagAuthenticator& authenticator_;
  MessageSender& sender_;
  Timestamp committed_until_;
  Timestamp abstaining_until_;
  /// The grant that ends with `abstaining_until_`, if this object sent it.
  std::optional<PeerGrant> renewable_grant_;
  Timestamp next_renewal_at_;
};

}  // namespace wabp
