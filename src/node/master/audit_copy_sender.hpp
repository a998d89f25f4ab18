#pragma once

#include <bitset>

#include "node/master/substation_links.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Copies the audit entries that no order table replicates (trip tests, handovers and rejections) to other nodes' logs.
/// An entry is stored once the peer or a majority of the witnesses has synced it. The peer covers the audit alone only
/// while it follows this master's log, when it also receives these copies.
class AuditCopySender {
 public:
  AuditCopySender(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender);

  /// Sends `entry` now, and repeats it until it is stored. Returns its AuditCopy::copy_id.
  std::uint64_t add_entry(const AuditEntry& entry, Timestamp now);
  /// Returns false also for a copy that later ones have displaced.
  bool is_stored(std::uint64_t copy_id) const;
  void on_receipt(NodeId sender, const AuditReceipt& receipt);
  void on_timer(Timestamp now);

 private:
  struct TrackedCopy {
    AuditCopy message;
    /// In the order of AreaConfig::witnesses.
    std::bitset<kMaxWitnesses> witness_receipts;
    bool is_stored = false;
  };

  void send_copy(const TrackedCopy& copy, Timestamp now);

  const AreaConfig& area_;
  NodeId peer_;
  const SubstationLinks& links_;
  MessageSender& sender_;
  /// A ring in which a copy's index is its id modulo the size.
  std::vector<TrackedCopy> copies_;
  /// The ids from `first_pending_id_` until `next_id_` include every copy that is still repeated.
  std::uint64_t first_pending_id_ = 0;
  std::uint64_t next_id_ = 0;
  Timestamp repeated_at_;
  Duration retry_interval_{};
};

}  // namespace wabp
