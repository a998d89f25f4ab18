#pragma once

#include "core/config.hpp"
#include "wire/authenticator.hpp"
#include "wire/message.hpp"

namespace wabp {

/// A substation's side of one area's authority protocol. `area`, `authenticator` and `sender` must outlive it.
class SubstationAuthority {
 public:
  SubstationAuthority(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender,
                      Timestamp start);

  /// Takes messages from the area's masters and from other substations.
  void on_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now);
  void on_timer(Timestamp now, Timestamp drained_until, bool is_clock_good);
  /// Drops every stored time.
  void on_clock_fault(Timestamp now);
  /// Called on each tick at which a local terminal points into a zone, and while a staged decision waits.
  void on_trip_expected(Timestamp now);
  /// Adopts `epoch` on success.
  bool verify_proof(Epoch epoch, const EpochProof& proof, Timestamp issued_at, Timestamp now);

  Timestamp get_next_deadline() const;
  Epoch get_current_epoch() const;
  /// True only for the current epoch.
  bool is_epoch_held(Epoch epoch, Timestamp now) const;
  bool is_witness() const;
};

}  // namespace wabp
