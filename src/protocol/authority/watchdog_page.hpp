#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "protocol/authority/peer_grant.hpp"

namespace wabp {

/// A master issues commands only under epochs up to `epoch`, and only up to `until` on its clock.
struct WatchdogLease {
  Epoch epoch{};
  Timestamp until;
};

/// The memory that a master's decision thread shares with its watchdog. One atomic word decides between an extension
/// of the watchdog lease and its revocation, and another between an extension of the watchdog's grant and its
/// truncation, so neither side ever waits for the other.
class WatchdogPage {
 public:
  /// For the master. Returns false, and changes nothing, if the previous watchdog lease has been revoked.
  bool extend_watchdog_lease(const WatchdogLease& watchdog_lease, bool is_revocable);
  /// For the master, which must abstain as if its latest watchdog lease had been revoked.
  void clear_watchdog_lease() { word_ = 0; }
  /// For the master. It only guides the watchdog's choice, and has no effect on exclusion.
  void send_heartbeat(bool may_revoke_on_stall);
  /// For the master, before send_heartbeat(). It lets the watchdog date the start of a stall without polling often.
  void set_heartbeat_time(Timestamp time) { heartbeat_time_.store(time, std::memory_order_relaxed); }
  /// For the master. After a stall, the watchdog grants only `lead_time` ahead. It has no effect on exclusion.
  void set_grant_lead_time(Duration lead_time) { grant_lead_time_.store(lead_time, std::memory_order_relaxed); }
  /// For the master. The watchdog revokes no shorter stall. It has no effect on exclusion.
  void set_stall_threshold(Duration threshold) { stall_threshold_.store(threshold, std::memory_order_relaxed); }
  /// For the master. A decision may soon wait at `substation` for the watchdog's grant. It has no effect on exclusion.
  void mark_urgent(NodeId substation, Timestamp now) {
    urgent_times_[get_slot_index(substation)].store(now, std::memory_order_relaxed);
  }
  /// For the master, after a revocation. Forbids further extensions of the watchdog's grant, and returns its end.
  Timestamp truncate_grant();

  /// For the watchdog. Returns the master's last watchdog lease under that epoch, or nullopt if none was revocable.
  /// The grant for an earlier revocation must not be extended after this call.
  std::optional<WatchdogLease> revoke_watchdog_lease();
  /// For the watchdog, before it sends a grant that ends at `until`. Returns false after truncate_grant().
  bool extend_grant(Timestamp until);
  Duration get_grant_lead_time() const { return grant_lead_time_.load(std::memory_order_relaxed); }
  Duration get_stall_threshold() const { return stall_threshold_.load(std::memory_order_relaxed); }
  /// Returns the latest `now` of mark_urgent() for `substation`, or for another that shares its slot.
  Timestamp get_urgent_time(NodeId substation) const {
    return urgent_times_[get_slot_index(substation)].load(std::memory_order_relaxed);
  }
  bool is_revocable() const { return (word_ & kFlagMask) == kRevocableFlag; }
  std::uint64_t get_heartbeat_count() const { return heartbeat_count_.load(std::memory_order_relaxed); }
  Timestamp get_heartbeat_time() const { return heartbeat_time_.load(std::memory_order_relaxed); }
  bool may_revoke_on_stall() const { return may_revoke_on_stall_.load(std::memory_order_relaxed); }

  /// A time that is read from the page exceeds the written one by at most this.
  static constexpr Duration kMaxRounding{3};

 private:
  static constexpr std::uint64_t kRevocableFlag = 1;
  static constexpr std::uint64_t kRevokedFlag = 2;
  static constexpr std::uint64_t kTruncatedFlag = 1;
  static constexpr std::uint64_t kFlagMask = kRevocableFlag | kRevokedFlag;
  static constexpr std::size_t kSlotCount = 2048;

  static std::size_t get_slot_index(NodeId substation) { return to_underlying(substation) % kSlotCount; }
  /// Returns `time` in nanoseconds, rounded up to make room for the flags.
  static std::uint64_t encode_time(Timestamp time) {
    return (static_cast<std::uint64_t>(time.time_since_epoch().count()) + kFlagMask) & ~kFlagMask;
  }
  static Timestamp decode_time(std::uint64_t word) {
    return Timestamp{Duration{static_cast<std::int64_t>(word & ~kFlagMask)}};
  }

  /// WatchdogLease::until, kRevocableFlag and kRevokedFlag.
  std::atomic<std::uint64_t> word_{0};
  /// PeerGrant::until of the latest revocation, and kTruncatedFlag.
  std::atomic<std::uint64_t> grant_word_{0};
  std::atomic<Duration> grant_lead_time_{kPeerGrantLength};
  std::atomic<Duration> stall_threshold_{AuthoritySettings{}.grant_margin};
  std::atomic<Epoch> epoch_{};
  std::atomic<std::uint64_t> heartbeat_count_{0};
  std::atomic<Timestamp> heartbeat_time_{kNever};
  std::atomic<bool> may_revoke_on_stall_{false};
  std::array<std::atomic<Timestamp>, kSlotCount> urgent_times_{};
  static_assert(std::atomic<std::uint64_t>::is_always_lock_free);
};

}  // namespace wabp
