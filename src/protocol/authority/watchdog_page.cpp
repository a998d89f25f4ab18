#include "protocol/authority/watchdog_page.hpp"

namespace wabp {

bool WatchdogPage::extend_watchdog_lease(const WatchdogLease& watchdog_lease, bool is_revocable) {
  std::uint64_t old_word = word_;
  if ((old_word & kRevokedFlag) != 0) {
    return false;
  }
  const std::uint64_t word = encode_time(watchdog_lease.until) | (is_revocable ? kRevocableFlag : 0);
  if (watchdog_lease.epoch != Epoch{} && watchdog_lease.epoch != epoch_) {
    epoch_ = watchdog_lease.epoch;
  }
  return word_.compare_exchange_strong(old_word, word);
}

void WatchdogPage::send_heartbeat(bool may_revoke_on_stall) {
  may_revoke_on_stall_.store(may_revoke_on_stall, std::memory_order_relaxed);
  heartbeat_count_.store(get_heartbeat_count() + 1, std::memory_order_relaxed);
}

std::optional<WatchdogLease> WatchdogPage::revoke_watchdog_lease() {
  std::uint64_t word = word_;
  const Epoch epoch = epoch_;
  if ((word & kFlagMask) != kRevocableFlag) {
    return std::nullopt;
  }
  grant_word_ = word & ~kFlagMask;
  if (!word_.compare_exchange_strong(word, word | kRevokedFlag)) {
    return std::nullopt;
  }
  // A master that has selected another epoch meanwhile may have used it before the revocation.
  if (epoch_ != epoch) {
    return std::nullopt;
  }
  return WatchdogLease{epoch, decode_time(word)};
}

bool WatchdogPage::extend_grant(Timestamp until) {
  std::uint64_t word = grant_word_;
  return (word & kTruncatedFlag) == 0 && grant_word_.compare_exchange_strong(word, std::max(word, encode_time(until)));
}

Timestamp WatchdogPage::truncate_grant() { return decode_time(grant_word_.fetch_or(kTruncatedFlag)); }

}  // namespace wabp
