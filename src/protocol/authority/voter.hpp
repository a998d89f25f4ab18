#pragma once

#include "common/core/config.hpp"
#include "common/wire/authority_messages.hpp"

namespace wabp {

/// One node's vote on the witness set. Any two of its leases that cover one instant require a common member list there.
class Voter {
 public:
  explicit Voter(const AreaConfig& area);

  /// Ignores an old or future `generation`, invalid `members`, and a change before the previous set's leases have
  /// ended.
  void adopt_witnesses(Generation generation, const WitnessList& members, Timestamp now);
  const WitnessLease& extend_lease(Timestamp requested_until, Timestamp now);
  /// Forgets when the issued leases end. The caller must wait them out.
  void reset_times();

  const WitnessLease& get_lease() const { return lease_; }
  /// Returns whether `members` are as many distinct substations of the area as it has witnesses.
  bool are_valid_members(const WitnessList& members) const;

 private:
  const AreaConfig& area_;
  WitnessLease lease_;
};

/// Returns until when `lease` supports authority that a quorum of `witnesses` grants from `instant` on.
Timestamp get_supported_until(const WitnessLease& lease, const WitnessSet& witnesses, Timestamp instant);

}  // namespace wabp
