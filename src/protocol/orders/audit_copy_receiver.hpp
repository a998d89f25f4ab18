#pragma once

#include <array>

#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Logs the audit entries that the masters of one area copy to this node; see AuditCopySender.
class AuditCopyReceiver {
 public:
  AuditCopyReceiver(AreaId area, LogService& log, MessageSender& sender) : area_(area), log_(log), sender_(sender) {}

  /// Appends the entry once, and answers each repetition of `copy` with a receipt as soon as the entry is synced.
  void on_copy(NodeId master, const AuditCopy& copy, Timestamp now);

 private:
  struct AppendedCopy {
    NodeId master{};
    std::uint64_t copy_id = 0;
    /// LogStatus::appended_count after the entry was appended, and LogStatus::get_loss_count() before.
    std::uint64_t entry_count = 0;
    std::uint64_t loss_count = 0;
  };

  bool is_acceptable(NodeId master, const AuditEntry& entry) const;

  AreaId area_;
  LogService& log_;
  MessageSender& sender_;
  /// A ring of the latest copies, so that repetitions do not fill the queue to a stalled disk.
  std::array<AppendedCopy, 64> copies_;
  std::size_t copy_count_ = 0;
};

}  // namespace wabp
