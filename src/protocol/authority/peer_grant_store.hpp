#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/authority/peer_grant.hpp"

namespace wabp {

/// The latest grant that a master has from its peer, and the peer's tag for each substation.
class PeerGrantStore {
 public:
  explicit PeerGrantStore(const AreaConfig& area);

  void add_grant(const Envelope& envelope, const PeerGrant& grant);
  void clear_grants();

  const PeerLease& get_lease() const { return lease_; }
  /// Adds the tag for `substation` to `proof`, unless its grant ended so long ago that the witnesses' tags suffice.
  void append_tag(NodeId substation, Timestamp now, EpochProof& proof) const;

 private:
  const AreaConfig& area_;
  PeerLease lease_;
  boost::unordered_flat_map<NodeId, TaggedGrant> tags_;
};

}  // namespace wabp
