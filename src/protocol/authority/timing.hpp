#pragma once

#include <algorithm>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"

namespace wabp {

/// Longest one-way delay over which a master can hold authority.
inline constexpr Duration kMaxWitnessDelay = 20ms;
/// A path of exactly kMaxWitnessDelay still works with this much jitter and processing time.
inline constexpr Duration kDelayTolerance = 2ms;
/// The part of the command deadline that a dependable path leaves for processing and jitter.
inline constexpr Duration kDeadlineMargin = 1250us;
inline constexpr Duration kWitnessLeaseLength = 300ms;
/// A master renews each membership lease after this time.
inline constexpr Duration kMembershipProposalInterval = 70ms;
/// A witness announces a new epoch in batches, last substation first. At 5 us a send, one batch takes 0.1 ms.
inline constexpr std::size_t kBroadcastBatchSize = 20;
inline constexpr Duration kBroadcastBatchInterval = 400us;
/// A difference of the masters' mean delays up to this value leaves no slack for substations near the standby.
inline constexpr Duration kSiteDelaySpread = 3ms;
/// A master whose mean delay is shorter by this value counts as the faster one.
inline constexpr Duration kMinDelayAdvantage = 2ms;

inline Duration get_max_grant_length(const AreaConfig& area) {
  return kMaxWitnessDelay + area.timing.command_deadline + area.authority.grant_margin;
}

/// By this much the grant margin exceeds a Bid::requested_timeout, as it exceeds the failure timeout by default.
inline constexpr Duration kMarginAboveTimeout = AuthoritySettings{}.grant_margin - AuthoritySettings{}.failure_timeout;

inline Duration get_failure_timeout(const AuthoritySettings& settings, Duration requested_timeout) {
  return std::max(settings.failure_timeout, requested_timeout);
}

inline Duration get_grant_margin(const AuthoritySettings& settings, Duration requested_timeout) {
  return std::max(settings.grant_margin,
                  requested_timeout > settings.failure_timeout ? requested_timeout + kMarginAboveTimeout : Duration{});
}

/// Returns the time that a witness allows for its answer to a bid that took `bid_delay` and reported `return_delay`.
/// The bid's own delay shows a longer route one round trip before the master can report it.
inline Duration estimate_answer_delay(Duration return_delay, Duration bid_delay) {
  // A bid that is slower than the return path by up to this value indicates jitter, not a longer route.
  constexpr Duration kJitterAllowance = 1ms;
  return std::max(return_delay, bid_delay - kJitterAllowance);
}

inline Duration get_idle_bid_interval(const AuthoritySettings& settings) { return 4 * settings.bid_interval; }

/// Returns until when a message counts as a report that a master holds authority. A slow path does not extend it.
inline Timestamp get_claim_expiry(const Envelope& envelope) {
  return std::min(envelope.received_at, envelope.sent_at + kMaxWitnessDelay) + 2 * kMembershipProposalInterval;
}

/// Returns the longest time from a frame to its command. A quarter of the window is left for the fault rule to pick up.
inline Duration get_max_round_trip(const TimingSettings& timing) { return timing.window_length * 3 / 4; }

/// Returns whether a first hop, followed by the longest path of `connectivity`, meets the command deadline.
inline bool is_detour_timely(const AreaConfig& area, Duration first_hop_delay, const Connectivity& connectivity) {
  return first_hop_delay + connectivity.max_delay + kDeadlineMargin <= area.timing.command_deadline;
}

/// A grant should end this long before a staged decision's deadline, so that the successor's grant can release it.
inline Duration get_release_allowance(const AuthoritySettings& settings) {
  return 2 * settings.clock_error_bound + 800us;
}

/// Tracks the lower envelope of a path's one-way delay, so that one late datagram has little effect.
class DelayEstimator {
 public:
  void add_sample(const Envelope& envelope) {
    delay_ = std::clamp(envelope.received_at - envelope.sent_at, Duration{}, delay_ + kMaxRisePerSample);
  }

  Duration get_delay() const { return delay_; }

 private:
  static constexpr Duration kMaxRisePerSample = 500us;
  Duration delay_ = kMaxWitnessDelay;
};

}  // namespace wabp
