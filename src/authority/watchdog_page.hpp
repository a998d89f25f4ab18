#pragma once

#include <atomic>
#include <optional>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace wabp {

/// A master issues commands only under epochs up to `epoch`, and only up to `until` on its clock.
struct Commitment {
  Epoch epoch{};
  Timestamp until;
};

/// The memory that a master's decision thread shares with its watchdog. One atomic word decides between an extension
/// of the commitment and its revocation, so neither side ever waits for the other.
class WatchdogPage {
 public:
  /// For the master. Returns false, and changes nothing, if the previous commitment has been revoked.
  bool extend_commitment(const Commitment& commitment, bool is_revocable);
  /// For the master, which must abstain as if its latest commitment had been revoked.
  void clear_commitment() { word_ = 0; }
  /// For the master. It only guides the watchdog's choice, and has no effect on exclusion.
  void send_heartbeat(bool may_revoke_on_stall);

  /// For the watchdog. Returns the master's last commitment under that epoch, or nullopt if none was revocable.
  std::optional<Commitment> revoke_commitment();
  bool is_revocable() const { return (word_ & kFlagMask) == kRevocableFlag; }
  std::uint64_t get_heartbeat_count() const { return heartbeat_count_.load(std::memory_order_relaxed); }
  bool may_revoke_on_stall() const { return may_revoke_on_stall_.load(std::memory_order_relaxed); }

  /// Commitment::until of a revocation exceeds the master's value by at most this.
  static constexpr Duration kMaxRounding{3};

 private:
  static constexpr std::uint64_t kRevocableFlag = 1;
  static constexpr std::uint64_t kRevokedFlag = 2;
  static constexpr std::uint64_t kFlagMask = kRevocableFlag | kRevokedFlag;

  /// Commitment::until in nanoseconds, rounded up to make room for the flags.
  std::atomic<std::uint64_t> word_{0};
  std::atomic<Epoch> epoch_{};
  std::atomic<std::uint64_t> heartbeat_count_{0};
  std::atomic<bool> may_revoke_on_stall_{false};
  static_assert(std::atomic<std::uint64_t>::is_always_lock_free);
};

}  // namespace wabp
