#pragma once

#include "protocol/authority/quorum.hpp"

namespace wabp {

/// The latest grant of each witness to one master.
class GrantTally {
 public:
  /// A leader term starts only on grants of witnesses that have granted no higher epoch; any grant can continue it.
  enum class Purpose : std::uint8_t { start_leader_term, continue_leader_term };

  /// `grant.witnesses.members` must have the size of AreaConfig::witnesses.
  void add_grant(NodeId witness, const Grant& grant);

  /// Returns how long a quorum has granted `epoch` from `instant` on; the result is at most `instant` if none has.
  Timestamp compute_granted_until(Epoch epoch, Timestamp instant, Purpose purpose) const;
  /// Returns the epoch whose leader term can start on grants that cover [from, until].
  std::optional<Epoch> find_granted_epoch(Timestamp from, Timestamp until) const;
  /// Returns the first time after `now` at which a grant has begun for `clock_error_bound`, or kNever.
  Timestamp find_next_start(Timestamp now, Duration clock_error_bound) const;

 private:
  struct Entry {
    NodeId witness{};
    Epoch epoch{};
    Timestamp from;
    Timestamp until;
    bool can_start_leader_term = false;
    WitnessSet witnesses;
  };

  StaticVector<Entry, kMaxJointWitnesses> entries_;
};

}  // namespace wabp
