#include "protocol/orders/rejection_limiter.hpp"

#include <algorithm>

namespace wabp {

void RejectionLimiter::log_entry(const RejectedOrderEntry& entry) {
  log_.append_entry(entry);
  if (copy_entry_) {
    copy_entry_(entry);
  }
}

bool RejectionLimiter::add_rejection(RejectedOrderEntry entry) {
  TokenBucket& bucket = buckets_[to_underlying(entry.result)];
  // The upper bound applies after a backward clock step.
  bucket.next_token_at = std::clamp(bucket.next_token_at, entry.time - (kBurstSize - 1) * kSustainedInterval,
                                    entry.time + kSustainedInterval);
  if (!bucket.deferred_entry && bucket.next_token_at > entry.time) {
    entry.omitted_count = RejectedOrderEntry::kDeferralMarker;
    log_entry(entry);
  }
  entry.omitted_count = bucket.deferred_entry ? bucket.deferred_entry->omitted_count + 1 : 0;
  bucket.deferred_entry = entry;
  log_deferred_rejections(entry.time);
  return !bucket.deferred_entry;
}

void RejectionLimiter::log_deferred_rejections(Timestamp now) {
  for (TokenBucket& bucket : buckets_) {
    if (bucket.deferred_entry && bucket.next_token_at <= now) {
      log_entry(*bucket.deferred_entry);
      bucket.deferred_entry.reset();
      bucket.next_token_at += kSustainedInterval;
    }
  }
}

Timestamp RejectionLimiter::get_next_deadline() const {
  Timestamp deadline = kNever;
  for (const TokenBucket& bucket : buckets_) {
    deadline = bucket.deferred_entry ? std::min(deadline, bucket.next_token_at) : deadline;
  }
  return deadline;
}

}  // namespace wabp
