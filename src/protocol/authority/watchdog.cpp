#include "protocol/authority/watchdog.hpp"

#include <boost/range/adaptor/reversed.hpp>
#include <boost/range/join.hpp>

namespace wabp {
namespace {

constexpr Duration kPollInterval = 250us;
/// While the master sends heartbeats. It must be under kMaxPollGap.
constexpr Duration kProgressPollInterval = 1ms;
constexpr Duration kStandbyPollInterval = 5ms;
/// A longer time between two polls shows a stall of the host, which says nothing about the master.
constexpr Duration kMaxPollGap = 6 * kPollInterval;
/// After each revocation the area has no standby for kPeerGrantLength.
constexpr Duration kMinStallRevocationInterval = 5 * kPeerGrantLength;
/// Against a burst of loss.
constexpr int kGrantCopyCount = 4;
constexpr Duration kExtensionInterval = 1ms;

}  // namespace

bool Watchdog::poll_master(const ClockReading& clock, bool has_master_ended) {
  if ((detect_stall(clock) || has_master_ended) && page_.is_revocable()) {
    revoke_watchdog_lease(clock);
  }
  if (has_unsent_copies() && update_grant(clock.monotonic, has_master_ended)) {
    send_grant(clock.time);
  }
  return !has_master_ended || has_unsent_copies();
}

void Watchdog::revoke_watchdog_lease(const ClockReading& clock) {
  remaining_copy_count_ = 0;
  if (const std::optional<WatchdogLease> watchdog_lease = page_.revoke_watchdog_lease()) {
    const Timestamp from = watchdog_lease->until + area_.authority.clock_error_bound;
    grant_ = {area_.id, watchdog_lease->epoch, from, from, HandoverCause::holder_silent};
    granted_since_ = std::max(from, clock.time);
    remaining_copy_count_ = kGrantCopyCount;
    is_grant_broadcast_ = false;
    revoked_at_ = next_extension_at_ = clock.monotonic;
    next_stall_revocation_at_ = clock.monotonic + kMinStallRevocationInterval;
  }
}

bool Watchdog::update_grant(Duration monotonic_now, bool has_master_ended) {
  // The limit depends on no clock reading, so the master knows it however late this process runs.
  const Timestamp limit = grant_.from + kPeerGrantLength;
  if (grant_.until < limit) {
    if (monotonic_now < next_extension_at_) {
      return false;
    }
    const Duration elapsed = monotonic_now - revoked_at_;
    grant_.until = has_master_ended
                       ? limit
                       : std::clamp(granted_since_ + elapsed + page_.get_grant_lead_time(), grant_.until, limit);
    if (!page_.extend_grant(grant_.until)) {
      remaining_copy_count_ = 0;
      return false;
    }
    next_extension_at_ = monotonic_now + (elapsed < (kGrantCopyCount - 1) * kPollInterval ? 0ms : kExtensionInterval);
  }
  remaining_copy_count_ -= grant_.until == limit ? 1 : 0;
  return true;
}

Duration Watchdog::get_poll_interval() const {
  return page_.is_revocable() || has_unsent_copies() ? kPollInterval : kStandbyPollInterval;
}

Duration Watchdog::get_max_sleep() const {
  const Duration progress_interval = std::min(kProgressPollInterval, page_.get_stall_threshold() - stall_duration_);
  return std::max(get_poll_interval(), has_progressed_ && !has_unsent_copies() ? progress_interval : Duration{});
}

bool Watchdog::detect_stall(const ClockReading& clock) {
  const Duration poll_gap = clock.monotonic - std::exchange(polled_at_, clock.monotonic);
  const std::uint64_t previous_count = std::exchange(heartbeat_count_, page_.get_heartbeat_count());
  has_progressed_ = heartbeat_count_ != previous_count;
  if (poll_gap > kMaxPollGap) {
    stall_duration_ = {};
  } else if (has_progressed_) {
    // The stall counts from when a poll at kPollInterval would have seen the last heartbeat.
    const Duration heartbeat_age = std::min(clock.time - page_.get_heartbeat_time(), poll_gap);
    stall_duration_ = std::max(heartbeat_age, kPollInterval) - kPollInterval;
  } else {
    stall_duration_ += poll_gap;
  }
  return stall_duration_ >= page_.get_stall_threshold() && page_.may_revoke_on_stall() &&
         clock.monotonic >= next_stall_revocation_at_;
}

void Watchdog::send_grant(Timestamp now) {
  now = send_to_substations(now, /*is_urgent=*/true);
  send_tagged_peer_grant(area_, grant_, authenticator_, sender_, now);
  if (!std::exchange(is_grant_broadcast_, true)) {
    send_to_substations(now, /*is_urgent=*/false);
  }
}

Timestamp Watchdog::send_to_substations(Timestamp now, bool is_urgent) {
  // The grant can start one deadline after the master's last event.
  const Timestamp urgent_since = grant_.from - 2 * area_.timing.command_deadline;
  // The last substations are the farthest from the masters, and have the least slack.
  const auto substations = boost::join(area_.substations, area_.tie_substations);
  for (const NodeId substation : boost::adaptors::reverse(substations)) {
    if ((page_.get_urgent_time(substation) >= urgent_since) == is_urgent) {
      now = sender_.send_message(substation, grant_, now);
    }
  }
  return now;
}

}  // namespace wabp
