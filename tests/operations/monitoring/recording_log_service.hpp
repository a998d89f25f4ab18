#pragma once

#include <atomic>
#include <vector>

#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Keeps the appended entries in memory.
struct RecordingLogService final : LogService {
  void append_entry(const LogEntry& entry) override { entries.push_back(entry); }
  void on_message(NodeId /*sender*/, const ReplicationMessage& /*message*/) override {}
  void on_timer(Timestamp /*now*/, MessageSender& /*sender*/) override {}
  LogStatus get_status() const override {
    return {.appended_count = entries.size(), .synced_count = is_syncing ? entries.size() : 0};
  }

  std::vector<LogEntry> entries;
  std::atomic<bool> is_syncing = false;
};

}  // namespace wabp
