#include "protocol/authority/peer_granter.hpp"

#include <utility>

#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

constexpr Duration kMinRenewalInterval = 3ms;
/// A master's address stays with one process for at least this time, so a shorter silence is no move.
constexpr Duration kMinAddressMoveInterval = 2s;

}  // namespace

PeerGranter::PeerGranter(const AreaConfig& area, NodeId self, const TagAuthenticator& authenticator,
                         MessageSender& sender, Timestamp start)
    : area_(area), master_index_(get_master_index(area, self)), authenticator_(authenticator), sender_(sender) {
  start_quarantine(start);
}

void PeerGranter::start_quarantine(Timestamp now) {
  committed_until_ = revoked_until_ = {};
  bidding_suspended_until_ = now + get_peer_grant_horizon(area_);
  renewable_grant_.reset();
  if (watchdog_page_ != nullptr) {
    watchdog_page_->clear_watchdog_lease();
  }
}

bool PeerGranter::record_reception(Timestamp received_at) {
  if (received_at - std::exchange(last_received_at_, received_at) < kMinAddressMoveInterval) {
    return true;
  }
  bidding_suspended_until_ = std::max(bidding_suspended_until_, received_at + get_peer_grant_horizon(area_));
  renewable_grant_.reset();
  return false;
}

bool PeerGranter::extend_watchdog_lease(const WatchdogLease& watchdog_lease, bool is_holder, bool may_revoke_on_stall,
                                        const ClockUncertainty& uncertainty) {
  const Timestamp until = std::max(committed_until_, watchdog_lease.until);
  if (watchdog_page_ != nullptr) {
    watchdog_page_->send_heartbeat(may_revoke_on_stall);
    if (!watchdog_page_->extend_watchdog_lease({watchdog_lease.epoch, until}, is_holder && can_grant_from(until))) {
      revoked_until_ = committed_until_ + WatchdogPage::kMaxRounding + kPeerGrantLength +
                       2 * area_.authority.clock_error_bound + uncertainty.ahead;
      renewable_grant_.reset();
      watchdog_page_->clear_watchdog_lease();
      return false;
    }
  }
  committed_until_ = until;
  return true;
}

void PeerGranter::set_grant_lead_time(Duration lead_time) {
  if (watchdog_page_ != nullptr) {
    watchdog_page_->set_grant_lead_time(lead_time);
  }
}

void PeerGranter::start_stall_timer(Timestamp now, Duration threshold) {
  if (watchdog_page_ != nullptr) {
    watchdog_page_->set_stall_threshold(threshold);
    watchdog_page_->set_heartbeat_time(now);
  }
}

void PeerGranter::mark_urgent(NodeId substation, Timestamp now) {
  if (watchdog_page_ != nullptr) {
    watchdog_page_->mark_urgent(substation, now);
  }
}

void PeerGranter::truncate_watchdog_grant(Timestamp now, const ClockUncertainty& uncertainty) {
  if (now < revoked_until_) {
    const Timestamp grant_end = watchdog_page_->truncate_grant();
    revoked_until_ = std::min(revoked_until_, grant_end + area_.authority.clock_error_bound + uncertainty.ahead);
  }
}

void PeerGranter::send_grant(Timestamp now, const ClockUncertainty& uncertainty) {
  const Duration error_bound = area_.authority.clock_error_bound;
  const Timestamp start = std::max(committed_until_, now + uncertainty.behind);
  if (!can_grant_from(start)) {
    return;
  }
  if (!is_bidding_suspended(now)) {
    // Epochs follow the clock, so this one also exceeds those from before a restart.
    renewable_grant_ = PeerGrant{.area = area_.id,
                                 .retired_epoch = make_serial<Epoch>(now + epoch_lead_, master_index_),
                                 .from = start + error_bound};
  } else if (!renewable_grant_ || now < next_renewal_at_) {
    return;
  }
  renewable_grant_->until = std::max(renewable_grant_->from, now) + kPeerGrantLength;
  bidding_suspended_until_ = renewable_grant_->until + error_bound + uncertainty.ahead;
  next_renewal_at_ = now + kMinRenewalInterval;
  send_tagged_peer_grant(area_, *renewable_grant_, authenticator_, sender_, now);
}

}  // namespace wabp
