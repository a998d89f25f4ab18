#pragma once

#include <array>
#include <functional>
#include <optional>

#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Logs rejected orders at a bounded rate. Each OrderResult has its own limit, so a flood of unsigned orders cannot
/// displace an operator's. Beyond the limit, only the latest rejection is logged, with the number of the others.
/// A RejectedOrderEntry::kDeferralMarker precedes each such deferral, which lasts at most kSustainedInterval.
class RejectionLimiter {
 public:
  static constexpr int kBurstSize = 20;
  static constexpr Duration kSustainedInterval = 1min;

  using CopyFunction = std::function<void(const RejectedOrderEntry&)>;

  /// `copy_entry`, if set, is called with each entry that is logged.
  explicit RejectionLimiter(LogService& log, CopyFunction copy_entry = {})
      : log_(log), copy_entry_(std::move(copy_entry)) {}

  /// Returns whether `entry` was logged at once.
  bool add_rejection(RejectedOrderEntry entry);
  /// Logs the deferred rejections that the limit allows at `now`; with kNever, all of them.
  void log_deferred_rejections(Timestamp now);
  Timestamp get_next_deadline() const;

 private:
  struct TokenBucket {
    Timestamp next_token_at;
    std::optional<RejectedOrderEntry> deferred_entry;
  };

  void log_entry(const RejectedOrderEntry& entry);

  LogService& log_;
  CopyFunction copy_entry_;
  std::array<TokenBucket, kEnumeratorCount<OrderResult>> buckets_;
};

}  // namespace wabp
