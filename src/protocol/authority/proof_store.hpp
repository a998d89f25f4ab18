#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/authority/quorum.hpp"

namespace wabp {

/// The holder renews its proofs, so that they follow key rotations and a deposed master's proofs expire.
inline constexpr Duration kProofRenewalInterval = 1s;
inline constexpr Duration kMaxProofAge = 3 * kProofRenewalInterval;

/// A master's proof of one epoch for each substation.
class ProofStore {
 public:
  explicit ProofStore(const AreaConfig& area);

  void clear_proofs();
  void add_tags(NodeId witness, const GrantTags& message);
  /// Called while the epoch is held. Periodically makes `now` the instant that each witness's tags must cover.
  void renew_proofs(Timestamp now);

  bool needs_tags(NodeId witness) const;
  EpochProof get_proof(NodeId substation) const;

 private:
  struct Transfer {
    NodeId witness{};
    Timestamp until;
    std::size_t received_part_count = 0;
    /// The end of the latest interval for which every part has arrived.
    Timestamp complete_until;
  };

  boost::unordered_flat_map<NodeId, EpochProof> proofs_;
  StaticVector<Transfer, kMaxJointWitnesses> transfers_;
  Timestamp proven_instant_;
};

}  // namespace wabp
