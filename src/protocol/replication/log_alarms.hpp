#pragma once

#include "common/core/alarm.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

inline AlarmSet get_log_alarms(const LogStatus& status) {
  AlarmSet alarms;
  alarms.raise_if(Alarm::disk_stalled, status.is_disk_stalled);
  alarms.raise_if(Alarm::disk_failed, status.is_disk_failed || status.dropped_count > 0);
  alarms.raise_if(Alarm::disk_low, status.is_disk_low);
  alarms.raise_if(Alarm::decision_conflict, status.conflict_count > 0);
  return alarms;
}

}  // namespace wabp
