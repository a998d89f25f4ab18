#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "common/core/alarm.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/clock.hpp"
#include "protocol/replication/event_feed.hpp"

namespace wabp {

/// Writes a substation's commands, refusals, orders and alarms to the text log. Its thread polls, so that the decision
/// thread makes no system call for it.
class SubstationEventLog {
 public:
  static constexpr Duration kPollInterval = 500ms;

  /// `config` must outlive the object, whose destructor logs the remaining events.
  explicit SubstationEventLog(const SubstationDaemonConfig& config);

  EventFeed& get_feed() { return feed_; }

  /// Decision thread.
  void set_alarms(AlarmSet alarms) {
    if (alarms != queued_alarms_ && alarm_changes_.push({alarms, read_system_time()})) {
      queued_alarms_ = alarms;
    }
  }

 private:
  void run_thread(const std::stop_token& stop_token);
  void log_entry(const LogEntry& entry);
  void log_command(const CommandEntry& entry);
  void log_order(const OperatorOrder& order) const;
  std::string get_zone_name(ZoneId zone) const;

  const SubstationDaemonConfig& config_;
  EventFeed feed_;
  AlarmSet queued_alarms_;
  boost::lockfree::spsc_queue<std::pair<AlarmSet, Timestamp>, boost::lockfree::capacity<32>> alarm_changes_;
  /// Each copy of a rejected command has an entry.
  boost::circular_buffer<std::pair<Window, Verdict>> logged_verdicts_{32};
  /// From the entries that precede the CommandEntry of a partial execution.
  std::vector<TerminalId> signaled_breakers_;
  std::jthread thread_;
};

}  // namespace wabp
