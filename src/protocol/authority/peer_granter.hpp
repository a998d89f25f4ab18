#pragma once

#include "common/core/clock_limits.hpp"
#include "protocol/authority/peer_grant.hpp"
#include "protocol/authority/watchdog_page.hpp"

namespace wabp {

/// Makes and keeps a master's promises not to command, which also bind its other processes; see
/// spec/replaced_process.pml. The references must outlive it.
class PeerGranter {
 public:
  PeerGranter(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator, MessageSender& sender,
              Timestamp start);

  /// Forgets every stored time, and abstains until any grant from before `now` has ended.
  void start_quarantine(Timestamp now);
  /// Records that the master's address delivered to this process at `received_at`. Returns false if another process
  /// may have had the address before; the caller must then abandon its epoch.
  [[nodiscard]] bool record_reception(Timestamp received_at);
  /// See EpochLead.
  void set_epoch_lead(Duration lead) { epoch_lead_ = lead; }
  void attach_watchdog(WatchdogPage& page) { watchdog_page_ = &page; }
  /// No later grant starts before `commitment.until`. Returns false if the watchdog has granted already; the caller
  /// must then abandon its epoch. The watchdog grants only for a master that `is_holder`.
  [[nodiscard]] bool extend_watchdog_lease(const WatchdogLease& watchdog_lease, bool is_holder,
                                           bool may_revoke_on_stall, const ClockUncertainty& uncertainty);
  /// See WatchdogPage::set_grant_lead_time().
  void set_grant_lead_time(Duration lead_time);
  /// See WatchdogPage::set_stall_threshold() and WatchdogPage::set_heartbeat_time().
  void start_stall_timer(Timestamp now, Duration threshold);
  /// See WatchdogPage::mark_urgent().
  void mark_urgent(NodeId substation, Timestamp now);
  /// If the watchdog's grant is running, limits it, and the abstention, to what the watchdog has granted so far.
  void truncate_watchdog_grant(Timestamp now, const ClockUncertainty& uncertainty);
  /// Starts or renews a grant, except in the quarantine. The caller must have abandoned its epoch.
  void send_grant(Timestamp now, const ClockUncertainty& uncertainty = {});

  /// While this is true, the master must have no epoch.
  bool is_bidding_suspended(Timestamp now) const { return now < std::max(bidding_suspended_until_, revoked_until_); }
  /// Returns the time from which the watchdog can have granted authority to the peer, or kNever.
  Timestamp get_earliest_revocation() const { return watchdog_page_ != nullptr ? committed_until_ : kNever; }

 private:
  /// Returns whether a grant from `start` ends before any other process of this master can leave its quarantine.
  bool can_grant_from(Timestamp start) const { return start <= last_received_at_ + area_.timing.command_deadline; }

  const AreaConfig& area_;
  std::size_t master_index_;
  const TagAuthenticator& authenticator_;
  MessageSender& sender_;
  WatchdogPage* watchdog_page_ = nullptr;
  Duration epoch_lead_{};
  Timestamp last_received_at_;
  /// On a clock within the error bound.
  Timestamp committed_until_;
  Timestamp bidding_suspended_until_;
  /// The end of the abstention for the watchdog's grant.
  Timestamp revoked_until_;
  /// The grant that ends with `bidding_suspended_until_`, if this object sent it.
  std::optional<PeerGrant> renewable_grant_;
  Timestamp next_renewal_at_;
};

}  // namespace wabp
