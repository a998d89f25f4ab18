#pragma once

#include "protocol/authority/peer_grant.hpp"
#include "protocol/authority/watchdog_page.hpp"

namespace wabp {

/// Revokes the authority of a master that has ended or stalls, and grants it to the peer. It runs on the master's host,
/// and receives no message. The references must outlive it.
class Watchdog {
 public:
  Watchdog(const AreaConfig& area, WatchdogPage& page, const TagAuthenticator& authenticator, MessageSender& sender)
      : area_(area), page_(page), authenticator_(authenticator), sender_(sender) {}

  /// Called after each get_poll_interval(). Returns false once `has_master_ended` and nothing remains to be sent.
  bool poll_master(const ClockReading& clock, bool has_master_ended);
  Duration get_poll_interval() const;
  /// Replaces get_poll_interval() for a caller that the end of the master wakes. A stall is revoked no later.
  Duration get_max_sleep() const;
  bool has_unsent_copies() const { return remaining_copy_count_ > 0; }

 private:
  bool detect_stall(const ClockReading& clock);
  void revoke_watchdog_lease(const ClockReading& clock);
  /// Returns whether `grant_` is to be sent now.
  bool update_grant(Duration monotonic_now, bool has_master_ended);
  /// Only the peer and the urgent substations get each copy and extension: a burst to all would delay theirs.
  void send_grant(Timestamp now);
  Timestamp send_to_substations(Timestamp now, bool is_urgent);

  const AreaConfig& area_;
  WatchdogPage& page_;
  const TagAuthenticator& authenticator_;
  MessageSender& sender_;
  std::uint64_t heartbeat_count_ = 0;
  /// The heartbeat count changed before the latest poll.
  bool has_progressed_ = false;
  Duration stall_duration_{};
  // Monotonic times.
  Duration polled_at_{};
  Duration next_stall_revocation_at_ = Duration::min();
  Duration revoked_at_{};
  Duration next_extension_at_{};
  /// The later of the revocation and the start of `grant_`.
  Timestamp granted_since_;
  PeerGrant grant_;
  /// Every substation has been sent `grant_` or an earlier step of it.
  bool is_grant_broadcast_ = false;
  /// Counts the copies of the grant that has its full length.
  int remaining_copy_count_ = 0;
};

}  // namespace wabp
