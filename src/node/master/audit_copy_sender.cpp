#include "node/master/audit_copy_sender.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// Holds the tracked trip tests and a burst of rejections of each cause.
constexpr std::size_t kTrackedCopyCount = 512;
/// If fewer witnesses are reachable, other substations receive the remaining copies.
constexpr std::size_t kReachableRecipientCount = 5;
constexpr std::size_t kMaxCopiesPerRetry = 16;
constexpr Duration kMinCopyRetryInterval = 10ms;
constexpr Duration kMaxCopyRetryInterval = 500ms;

}  // namespace

AuditCopySender::AuditCopySender(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender)
    : area_(config.area),
      peer_(get_peer_master(config.area, config.id)),
      links_(links),
      sender_(sender),
      copies_(kTrackedCopyCount) {}

std::uint64_t AuditCopySender::add_entry(const AuditEntry& entry, Timestamp now) {
  if (next_id_ == 0) {
    // The receivers remember the ids of this master's earlier processes.
    first_pending_id_ = next_id_ = static_cast<std::uint64_t>(now.time_since_epoch().count());
  }
  if (first_pending_id_ == next_id_) {
    repeated_at_ = now;
  } else if (next_id_ - first_pending_id_ == copies_.size()) {
    ++first_pending_id_;
  }
  retry_interval_ = kMinCopyRetryInterval;
  TrackedCopy& copy = copies_[next_id_ % copies_.size()];
  copy = {.message = {next_id_, entry}};
  send_copy(copy, now);
  return next_id_++;
}

bool AuditCopySender::is_stored(std::uint64_t copy_id) const {
  const TrackedCopy& copy = copies_[copy_id % copies_.size()];
  return copy.message.copy_id == copy_id && copy.is_stored;
}

void AuditCopySender::on_receipt(NodeId sender, const AuditReceipt& receipt) {
  TrackedCopy& copy = copies_[receipt.copy_id % copies_.size()];
  if (copy.message.copy_id != receipt.copy_id || copy.is_stored) {
    return;
  }
  if (const auto witness = std::ranges::find(area_.witnesses, sender); witness != area_.witnesses.end()) {
    copy.witness_receipts.set(static_cast<std::size_t>(witness - area_.witnesses.begin()));
  }
  if (sender == peer_ || 2 * copy.witness_receipts.count() > area_.witnesses.size()) {
    copy.is_stored = true;
    retry_interval_ = kMinCopyRetryInterval;
  }
  while (first_pending_id_ != next_id_ && is_stored(first_pending_id_)) {
    ++first_pending_id_;
  }
}

void AuditCopySender::on_timer(Timestamp now) {
  if (first_pending_id_ == next_id_ || std::chrono::abs(now - repeated_at_) < retry_interval_) {
    return;
  }
  repeated_at_ = now;
  retry_interval_ = std::min(2 * retry_interval_, kMaxCopyRetryInterval);
  std::size_t sent_count = 0;
  for (std::uint64_t id = first_pending_id_; id != next_id_ && sent_count < kMaxCopiesPerRetry; ++id) {
    if (!is_stored(id)) {
      send_copy(copies_[id % copies_.size()], now);
      ++sent_count;
    }
  }
}

void AuditCopySender::send_copy(const TrackedCopy& copy, Timestamp now) {
  sender_.send_message(peer_, copy.message, now);
  std::size_t reachable_count = 0;
  for (std::size_t index = 0; index < area_.witnesses.size(); ++index) {
    reachable_count += links_.find_path_delay(area_.witnesses[index], now) ? 1 : 0;
    if (!copy.witness_receipts.test(index)) {
      sender_.send_message(area_.witnesses[index], copy.message, now);
    }
  }
  for (const NodeId substation : area_.substations) {
    if (reachable_count < kReachableRecipientCount && std::ranges::count(area_.witnesses, substation) == 0 &&
        links_.find_path_delay(substation, now)) {
      sender_.send_message(substation, copy.message, now);
      ++reachable_count;
    }
  }
}

}  // namespace wabp
