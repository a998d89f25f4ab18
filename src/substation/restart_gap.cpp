#include "substation/restart_gap.hpp"

#include <utility>

namespace wabp {
namespace {

/// The longest time from a pickup until a substation writes its refusal.
constexpr auto kMaxRefusalDelay = 2500ms;
/// Allows for three lost heartbeats of the substation or of a master.
constexpr Duration kNoticeTimeout = 5 * kHeartbeatInterval;

}  // namespace

void RestartGap::read_start(const LogService& log, Tick started_at, Duration uptime) {
  if (is_start_read_) {
    return;
  }
  const LogStatus status = log.get_status();
  is_start_read_ = status.is_replay_complete;
  if (is_start_read_ && status.history_tick != Tick{}) {
    last_entry_tick_ = std::min(status.history_tick, started_at);
    refusal_uptime_ = uptime + kNoticeTimeout;
  }
}

void RestartGap::on_coverage_notice(const CoverageNotice& notice, Tick started_at, Duration uptime) {
  if (!last_entry_tick_ || notice.from > *last_entry_tick_) {
    return;
  }
  refusal_uptime_ = uptime + kNoticeTimeout;
  if (notice.until > started_at) {
    close_gap();
  }
}

Tick RestartGap::take_start() {
  const std::optional<Tick> tick = std::exchange(last_entry_tick_, std::nullopt);
  return tick ? *tick - kMaxRefusalDelay : Tick::max();
}

void RestartGap::close_gap() {
  is_start_read_ = true;
  last_entry_tick_.reset();
}

}  // namespace wabp
