#include "protocol/orders/audit_copy_receiver.hpp"

#include <algorithm>

namespace wabp {

bool AuditCopyReceiver::is_acceptable(NodeId master, const AuditEntry& entry) const {
  if (const auto* rejection = std::get_if<RejectedOrderEntry>(&entry)) {
    return rejection->master == master;
  }
  // A logged setting would be applied by the log's replay, without a check of its signature.
  const OperatorOrder& order = std::get<OrderEntry>(entry).signed_order.order;
  return order.area == area_ && !is_setting(order.action);
}

void AuditCopyReceiver::on_copy(NodeId master, const AuditCopy& copy, Timestamp now) {
  if (!is_acceptable(master, copy.entry)) {
    return;
  }
  const LogStatus status = log_.get_status();
  const auto appended = std::ranges::find_if(copies_, [&](const AppendedCopy& item) {
    return item.entry_count > 0 && item.master == master && item.copy_id == copy.copy_id &&
           item.loss_count == status.get_loss_count();
  });
  if (appended == copies_.end()) {
    std::visit([&](const auto& entry) { log_.append_entry(entry); }, copy.entry);
    const std::uint64_t entry_count = log_.get_status().appended_count;
    copies_[copy_count_++ % copies_.size()] = {master, copy.copy_id, entry_count, status.get_loss_count()};
  } else if (status.synced_count >= appended->entry_count) {
    sender_.send_message(master, AuditReceipt{copy.copy_id}, now);
  }
}

}  // namespace wabp
