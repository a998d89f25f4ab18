#include "protocol/timing/clock_monitor.hpp"

#include <algorithm>
#include <utility>

namespace wabp {
namespace {

constexpr Duration kMinimumPeriod = 50ms;
constexpr Duration kComparisonInterval = 10ms;
/// Whatever the configured error bound, a larger step must not reach the measurements unnoticed.
constexpr Duration kMaxUnnoticedStep = 50us;
/// After this time no delay minimum or report from before a step remains.
constexpr Duration kSettlingTime = 700ms;
/// Asymmetry can make a correction look like an error, and a time daemon undoes a wrong step or slew within this time.
constexpr Duration kWrongStepTimeout = 60s;
/// Lets a replacement hear every peer, despite lost heartbeats, before the first few can outvote its predecessor.
constexpr Duration kFirstReportsTimeout = 200ms;
/// An older datagram shows a wrong clock, not a slow path.
constexpr Duration kMaxQueueDelay = 5s;
/// A peer drops the datagrams of such a clock too, so it reports no delay.
constexpr Duration kTypicalPathDelay = 5ms;
constexpr Duration kOffsetAlarmDelay = 1s;
constexpr std::size_t kMaxRequiredReports = 3;
/// The kernel raises its error by this much each second, until the time daemon's next update.
constexpr Duration kErrorGrowthPerSecond = 500us;
constexpr std::chrono::seconds kMaxUpdateInterval = 64s;
/// A time daemon lengthens its interval and discards samples, so it counts as dead only after this many intervals.
constexpr int kMissedUpdateCount = 8;
/// Applies until the first update. By default, chrony and ntpd poll a server at least every 1,024 s.
constexpr std::chrono::seconds kFirstUpdateTimeout = 2048s;
constexpr Duration kMaxHoldoverDuration = 60s;
/// Bounds the drift of an oscillator that keeps the time daemon's last frequency correction.
constexpr int kHoldoverDriftPpm = 15;
/// A time daemon slews a clock at least this many times faster than that drift.
constexpr int kCorrectionRateFactor = 10;

std::size_t get_required_count(std::size_t count) { return std::min(kMaxRequiredReports, (count + 1) / 2); }

}  // namespace

ClockMonitor::ClockMonitor(const AreaConfig& area, std::size_t peer_count, const ClockReading& start, ClockRole role)
    : error_bound_(area.authority.clock_error_bound),
      offset_tolerance_(area.timing.clock_offset_tolerance),
      role_(role),
      peers_(peer_count),
      last_reading_(start),
      updated_error_(start.max_error),
      starting_until_(start.monotonic + kWrongStepTimeout),
      last_agreement_(start.monotonic),
      last_synchronization_(start.monotonic) {
  offsets_.reserve(peer_count);
}

bool ClockMonitor::detect_fault(const ClockReading& clock) {
  const ClockReading previous = std::exchange(last_reading_, clock);
  const Duration step = last_step_ = (clock.time - previous.time) - (clock.monotonic - previous.monotonic);
  const bool has_stepped =
      std::chrono::abs(step) > std::clamp(error_bound_ / 2, kMaxClockReadDuration, kMaxUnnoticedStep);
  const bool was_good = is_good_;
  if (is_approximately_right()) {
    last_trusted_tick_ = to_tick(previous.time);
    trusted_until_ = std::max(trusted_until_, last_trusted_tick_);
  }
  if (std::chrono::abs(step) > kMaxBridgedStep) {
    on_large_step(to_tick(clock.time));
  }
  if (has_stepped && start_error_) {
    *start_error_ += step;
  }
  update_synchronization(previous);
  if (!update_holdover(clock.monotonic - previous.monotonic) || has_stepped) {
    net_step_ += has_stepped ? step : Duration{};
    is_good_ = is_approximately_right_ = false;
    earliest_recovery_ = clock.monotonic + kSettlingTime;
  }
  if (clock.max_error <= error_bound_ + kErrorGrowthPerSecond) {
    last_synchronization_ = clock.monotonic;
  }
  if (clock.monotonic >= next_comparison_) {
    next_comparison_ = clock.monotonic + kComparisonInterval;
    rotate_minima();
    majority_offset_ = find_majority_offset(&PeerClock::get_offset);
    update_state(majority_offset_);
    update_uncertainty(majority_offset_);
  }
  return has_stepped || (was_good && !is_good_);
}

void ClockMonitor::update_synchronization(const ClockReading& previous) {
  if (last_reading_.max_error < previous.max_error) {
    updated_error_ = last_reading_.max_error;
    // The error of an unsynchronized kernel is unbounded, and shows no interval.
    if (previous.max_error != Duration::max()) {
      largest_error_growth_ = std::max(largest_error_growth_.value_or(Duration{}), previous.max_error - updated_error_);
    }
  }
  const Duration growth_limit = largest_error_growth_
                                    ? std::max(kErrorGrowthPerSecond * (kMaxUpdateInterval.count() + 1),
                                               kMissedUpdateCount * *largest_error_growth_)
                                    : kErrorGrowthPerSecond * kFirstUpdateTimeout.count();
  // A clock that was not accurate at its last update relies on its peers, like one that was never synchronized.
  const bool have_updates_ended =
      updated_error_ <= error_bound_ + kErrorGrowthPerSecond && last_reading_.max_error - updated_error_ > growth_limit;
  is_synchronized_ = last_reading_.is_synchronized && !have_updates_ended;
}

bool ClockMonitor::update_holdover(Duration elapsed) {
  const Duration change = is_synchronized_ ? -kCorrectionRateFactor * elapsed : elapsed;
  holdover_duration_ = std::clamp(holdover_duration_ + change, Duration{}, kMaxHoldoverDuration);
  return is_synchronized_ || (is_good_ && holdover_duration_ < kMaxHoldoverDuration);
}

Duration ClockMonitor::get_holdover_error() const { return holdover_duration_ * kHoldoverDriftPpm / 1'000'000; }

bool ClockMonitor::is_behind_peers() const {
  const Duration start_error = trusted_until_ == Tick{} ? estimate_error() : Duration{};
  return !is_approximately_right() && std::min(majority_offset_, start_error) < -kMaxBridgedStep;
}

void ClockMonitor::trust_clock() {
  is_good_ = true;
  next_comparison_ = last_reading_.monotonic + kFirstReportsTimeout;
}

void ClockMonitor::on_large_step(Tick tick) {
  step_overlap_ = {last_trusted_tick_, tick};
  const TickInterval skipped = std::exchange(skipped_ticks_, {});
  revoked_ticks_ = {};
  if (skipped.from <= tick && tick < skipped.until) {
    revoked_ticks_ = {skipped.until, std::exchange(trusted_until_, skipped.from)};
  } else if (last_step_ > Duration{} && trusted_until_ != Tick{}) {
    skipped_ticks_ = {trusted_until_, tick};
  }
}

void ClockMonitor::raise_alarms(AlarmSet& alarms) const {
  const Duration now = last_reading_.monotonic;
  alarms.raise_if(Alarm::clock_fault, !is_good_);
  alarms.raise_if(Alarm::clock_holdover, is_good_ && !is_synchronized_);
  alarms.raise_if(Alarm::clock_offset, is_good_ && now - last_agreement_ > kOffsetAlarmDelay);
  alarms.raise_if(
      Alarm::clock_unsynchronized,
      now - last_synchronization_ > kMaxUpdateInterval + 1s ||
          last_reading_.max_error > error_bound_ + kErrorGrowthPerSecond * (kMaxUpdateInterval.count() + 1));
}

void ClockMonitor::rotate_minima() {
  if (last_reading_.monotonic >= next_rotation_) {
    next_rotation_ = last_reading_.monotonic + kMinimumPeriod;
    std::ranges::for_each(peers_, &PeerClock::rotate_minima);
  }
}

void ClockMonitor::on_stale_heartbeat(Duration age) {
  if (age < Duration{} || age > kMaxQueueDelay) {
    start_error_ = age - kTypicalPathDelay;
  }
}

void ClockMonitor::on_peer_report(std::size_t peer_index, std::optional<Duration> outbound_delay,
                                  Duration holdover_error) {
  PeerClock& peer = peers_[peer_index];
  peer.on_report(outbound_delay, get_holdover_error() + holdover_error, last_reading_.monotonic);
  if (is_good_) {
    peer.update_baseline(offset_tolerance_);
  } else if (net_step_ == Duration{} && last_reading_.monotonic >= earliest_recovery_) {
    peer.lower_baseline(offset_tolerance_);
  }
}

template <class Predicate>
std::size_t ClockMonitor::count_reports(Predicate predicate) const {
  return std::ranges::count_if(
      peers_, [&](const PeerClock& peer) { return peer.has_report(last_reading_.monotonic) && predicate(peer); });
}

Duration ClockMonitor::find_majority_offset(Duration (PeerClock::*get_offset)() const) {
  offsets_.clear();
  for (const PeerClock& peer : peers_) {
    if (peer.has_report(last_reading_.monotonic)) {
      offsets_.push_back((peer.*get_offset)());
    }
  }
  if (offsets_.empty()) {
    return {};
  }
  const auto select_offset = [this](std::size_t rank) {
    std::ranges::nth_element(offsets_, offsets_.begin() + static_cast<std::ptrdiff_t>(rank));
    return offsets_[rank];
  };
  const Duration lower_median = select_offset((offsets_.size() - 1) / 2);
  return std::clamp(Duration{}, lower_median, select_offset(offsets_.size() / 2));
}

/// An offset past a peer's limit proves that one of the two clocks is wrong. It is this one if the offset from most
/// peers is past that limit too.
bool ClockMonitor::is_contradicted(Duration majority_offset, std::size_t report_count) const {
  const int sign = majority_offset > Duration{} ? 1 : -1;
  const std::size_t proof_count = count_reports([&](const PeerClock& peer) {
    return std::min(sign * peer.get_offset(), sign * majority_offset) > peer.get_offset_limit(error_bound_, is_good_);
  });
  return proof_count > 0 && proof_count >= get_required_count(report_count);
}

void ClockMonitor::update_state(Duration majority_offset) {
  const Duration now = last_reading_.monotonic;
  const std::size_t report_count = offsets_.size();
  if (std::chrono::abs(majority_offset) <= offset_tolerance_) {
    last_agreement_ = now;
  }
  // A master reports only while its area confirms its clock, so one is enough for a substation.
  if (report_count <
      std::min(get_required_count(peers_.size()), role_ == ClockRole::master ? kMaxRequiredReports : 1)) {
    return;
  }
  if (is_contradicted(majority_offset, report_count)) {
    is_good_ = is_approximately_right_ = false;
    return;
  }
  if (now < earliest_recovery_) {
    return;
  }
  is_approximately_right_ = std::chrono::abs(net_step_) <= kMaxBridgedStep;
  if (std::chrono::abs(net_step_) > 2 * kMaxUnnoticedStep && !accept_steps(report_count)) {
    return;
  }
  net_step_ = {};
  is_good_ = role_ != ClockRole::master || accept_drift(report_count);
}

bool ClockMonitor::accept_steps(std::size_t report_count) {
  const Duration now = last_reading_.monotonic;
  const auto is_corrected = [this](const PeerClock& peer) { return peer.is_correction(net_step_); };
  if (2 * count_reports(is_corrected) < report_count && now < earliest_recovery_ + kWrongStepTimeout) {
    const auto was_in_agreement = [this](const PeerClock& peer) {
      return std::chrono::abs(peer.get_offset() - net_step_) <= 2 * error_bound_;
    };
    const bool may_correct_start = now < starting_until_ && 2 * count_reports(was_in_agreement) < report_count;
    if (!may_correct_start && !is_holder_missing_) {
      return false;
    }
    add_unconfirmed_change(net_step_);
  }
  reset_drifted_baselines();
  return true;
}

bool ClockMonitor::accept_drift(std::size_t report_count) {
  const Duration now = last_reading_.monotonic;
  if (2 * count_reports([this](const PeerClock& peer) { return peer.has_drifted(offset_tolerance_); }) > report_count) {
    // The baselines may be those of a wrong clock, which the drift has corrected.
    if (!is_holder_missing_ && now < last_drift_acceptance_ + kWrongStepTimeout) {
      return false;
    }
    add_unconfirmed_change(find_majority_offset(&PeerClock::get_drift));
    reset_drifted_baselines();
  }
  last_drift_acceptance_ = now;
  return true;
}

void ClockMonitor::add_unconfirmed_change(Duration change) {
  unconfirmed_change_ = std::clamp(unconfirmed_change_ + change, -kMaxRouteAsymmetry, kMaxRouteAsymmetry);
  unconfirmed_until_ = last_reading_.monotonic + kWrongStepTimeout;
}

void ClockMonitor::reset_drifted_baselines() {
  for (PeerClock& peer : peers_) {
    if (peer.has_report(last_reading_.monotonic) && peer.has_drifted(offset_tolerance_)) {
      peer.reset_baseline();
    }
  }
}

void ClockMonitor::update_uncertainty(Duration majority_offset) {
  if (last_reading_.monotonic >= unconfirmed_until_) {
    unconfirmed_change_ = {};
  }
  // Two clocks within their bounds explain a smaller offset, and a trusted clock's larger one is due to a queue.
  const Duration offset = std::chrono::abs(majority_offset) > 2 * error_bound_
                              ? std::clamp(majority_offset, -kMaxRouteAsymmetry / 2, kMaxRouteAsymmetry / 2)
                              : Duration{};
  uncertainty_ = {.ahead = get_holdover_error() + std::max({Duration{}, offset, unconfirmed_change_}),
                  .behind = get_holdover_error() - std::min({Duration{}, offset, unconfirmed_change_})};
}

}  // namespace wabp
