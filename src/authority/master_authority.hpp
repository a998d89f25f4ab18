#pragma once

#include <optional>

#include "core/config.hpp"
#include "wire/message.hpp"

namespace wabp {

struct WitnessStatus {
  NodeId node{};
  bool is_heard = false;
};

struct MasterAuthorityStatus {
  bool holds_authority = false;
  /// The highest epoch that is known to have started.
  Epoch epoch{};
  bool is_fit = false;
  bool is_peer_fit = false;
  StaticVector<WitnessStatus, kMaxWitnesses> witnesses;
};

/// A master's side of the authority protocol. `area` and `sender` must outlive it.
class MasterAuthority {
 public:
  MasterAuthority(const AreaConfig& area, NodeId self, MessageSender& sender, Timestamp start);

  /// Takes messages from substations and from the peer master.
  void on_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now);
  /// Called once for each datagram of frames.
  void on_frame(const Envelope& envelope, Epoch reported_epoch);
  /// `is_fit` means no backlog and a good clock.
  void on_timer(Timestamp now, bool is_fit);
  /// Drops authority and every stored time.
  void on_clock_fault(Timestamp now);
  /// Returns false if this master does not hold authority or its peer is not fit.
  bool request_handover(Timestamp now);

  Timestamp get_next_deadline() const;
  std::optional<Epoch> get_held_epoch(Timestamp now) const;
  /// Returns the epoch for staged decisions, or Epoch{} while this master does not bid.
  Epoch get_bid_epoch() const;
  EpochProof get_proof(NodeId target, Timestamp now) const;
  MasterAuthorityStatus get_status(Timestamp now) const;
};

}  // namespace wabp
