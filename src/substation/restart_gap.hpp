#pragma once

#include "replication/log_service.hpp"

namespace wabp {

/// The time from a substation's last log entry until its restart, in which its predecessor may have lost a report. The
/// gap is open until a master that ran throughout has reported on it, or the substation has refused it.
class RestartGap {
 public:
  /// Reads the gap's start from `log`, once the log is open. `uptime` is the monotonic time since `started_at`.
  void read_start(const LogService& log, Tick started_at, Duration uptime);
  void on_coverage_notice(const CoverageNotice& notice, Tick started_at, Duration uptime);
  /// Returns the start of the first window that may be unreported; Tick::max() if the gap is closed or not yet known.
  Tick take_start();
  void close_gap();

  bool is_open() const { return !is_start_read_ || last_entry_tick_; }
  bool is_refusal_due(Duration uptime) const { return last_entry_tick_ && uptime >= refusal_uptime_; }

 private:
  bool is_start_read_ = false;
  std::optional<Tick> last_entry_tick_;
  Duration refusal_uptime_{};
};

}  // namespace wabp
