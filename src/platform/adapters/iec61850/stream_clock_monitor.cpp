#include "platform/adapters/iec61850/stream_clock_monitor.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// Half of what kMaxMisalignment leaves beside two clocks that are within 0.1 ms.
constexpr Duration kMaxUnnoticedStep = 200us;
/// Under half a cycle, so that a line's alignment shows the error of a stream that is accepted.
constexpr Duration kMaxPromptDelay = 8ms;
/// The base delay follows a clock that drifts by up to one part in this many.
constexpr int kMaxDriftDivisor = 100;
constexpr Duration kDelayPeriod = 1s;
/// A queue can hide the lower delay after a step for this long.
constexpr Duration kObservationTime = 200ms;

}  // namespace

bool StreamClockMonitor::verify_sample(Timestamp time, Timestamp received_at) {
  const bool has_host_stepped_back = received_at + kMaxPromptDelay < newest_time_;
  if (has_host_stepped_back) {
    *this = StreamClockMonitor(sample_rate_);
  }
  const Duration delay = received_at - time;
  const bool is_skip = newest_time_ != Timestamp{} && has_missing_sample_between(newest_time_, time);
  if (is_skip) {
    skip_ = {newest_time_, time, suspicion_};
    skip_state_ = SkipState::opened;
    suspicion_.observed_until = time + kObservationTime;
    suspicion_.delay_before_skip = std::ranges::min(least_delays_);
    suspicion_.base_delay_before_skip = base_delay_;
  } else {
    skip_state_ = skip_ ? SkipState::open : SkipState::none;
    fill_skip(time);
  }
  if (time < suspicion_.observed_until && delay < suspicion_.delay_before_skip - kMaxUnnoticedStep) {
    suspicion_.distrusted_until = time + kObservationTime;
  }
  base_delay_ = std::min(delay, base_delay_ + std::max(time - newest_time_, Duration{}) / kMaxDriftDivisor);
  may_be_behind_ = (may_be_behind_ || is_skip || time <= newest_time_) && delay > kMaxPromptDelay;
  if (time > newest_time_) {
    track_continuity(time, delay);
    add_delay(time, delay);
  }
  return !may_be_behind_ && base_delay_ <= kMaxPromptDelay && time >= suspicion_.distrusted_until;
}

bool StreamClockMonitor::has_missing_sample_between(Timestamp first, Timestamp second) const {
  return second - first > Duration{1500ms} / sample_rate_;
}

void StreamClockMonitor::fill_skip(Timestamp time) {
  if (!skip_ || time <= skip_->after || time >= skip_->before || has_missing_sample_between(skip_->after, time)) {
    return;
  }
  skip_->after = time;
  if (!has_missing_sample_between(time, skip_->before)) {
    suspicion_ = skip_->previous_suspicion;
    skip_.reset();
    skip_state_ = SkipState::filled;
  }
}

/// `least_delays_` keeps the delay from before a backward step for kDelayPeriod, which outlasts every checkpoint.
void StreamClockMonitor::track_continuity(Timestamp time, Duration delay) {
  const Duration least_delay = std::ranges::min(least_delays_);
  const Duration expected_delay =
      time < suspicion_.observed_until ? std::max(least_delay, suspicion_.base_delay_before_skip) : least_delay;
  if (delay + kMaxUnnoticedStep < expected_delay) {
    continuous_since_ = time;
  } else if (delay - kMaxUnnoticedStep <= least_delay) {
    last_unchanged_delay_time_ = time;
  }
}

void StreamClockMonitor::add_delay(Timestamp time, Duration delay) {
  if (time >= period_end_) {
    period_end_ = time + kDelayPeriod;
    least_delays_ = {delay, least_delays_.front()};
  }
  least_delays_.front() = std::min(least_delays_.front(), delay);
  newest_time_ = time;
}

}  // namespace wabp
