#pragma once

#include "common/core/config.hpp"
#include "common/wire/authenticator.hpp"

// The rules that the sender and the receivers of a PeerGrant share. spec/peer_grant.pml is their model.

namespace wabp {

/// Long enough for the grantee's claim to reach the witnesses, and for their grants to the granter to end.
inline constexpr Duration kPeerGrantLength = 40ms;

/// Returns a bound on the time from the sending of a peer grant to its end. The grant can start at the deadline of a
/// staged decision. An eighth is added for a clock that is being slewed.
inline Duration get_peer_grant_horizon(const AreaConfig& area) {
  return (area.timing.command_deadline + kPeerGrantLength) * 9 / 8 + 4 * area.authority.clock_error_bound;
}

/// The latest peer grant that a node has received from one master.
struct PeerLease {
  Epoch retired_epoch{};
  Timestamp from;
  Timestamp until;

  /// Returns false, and changes nothing, if `grant` is invalid or ends before this lease.
  bool accept_grant(const AreaConfig& area, const Envelope& envelope, const PeerGrant& grant);
  /// Returns whether the lease covers `now` on every clock within `clock_error_bound`.
  bool covers_instant(Timestamp now, Duration clock_error_bound) const {
    return from <= now - clock_error_bound && now + clock_error_bound < until;
  }
};

/// Returns whether the granter has started `started_epoch` since `grant`, which is then void.
bool is_superseded(const PeerGrant& grant, Epoch started_epoch);

/// Sends `grant` to the granter's peer, with a tag for each substation.
void send_tagged_peer_grant(const AreaConfig& area, PeerGrant grant, const TagAuthenticator& authenticator,
                            MessageSender& sender, Timestamp now);

/// Returns whether `grant` has the tag of a peer grant under which `epoch` can have started.
bool is_authentic_peer_grant(const AreaConfig& area, Epoch epoch, Duration epoch_lead, const TaggedGrant& grant,
                             const TagAuthenticator& authenticator);

}  // namespace wabp
