#pragma once

#include "common/core/log_entry.hpp"
#include "common/wire/authority_messages.hpp"

namespace wabp {

// Type codes 96 to 127.

inline constexpr std::size_t kMaxPageOrders = 4;

struct VersionedOrder {
  /// The version of the sender's table that added the order.
  std::uint32_t version = 0;
  SignedOrder signed_order;
  /// From a master: it has seen a substation hold the order too.
  bool is_replicated = false;
};

/// The orders that the sender's table added next after `previous_version`, and still holds.
struct OrderPage {
  std::uint32_t previous_version = 0;
  StaticVector<VersionedOrder, kMaxPageOrders> orders;
};

/// How far one node has come in the order table of another's process.
struct OrderMergeProgress {
  std::uint64_t process_id = 0;
  /// The highest OrderSyncState::sequence that has arrived from that process.
  std::uint64_t sequence = 0;
  /// Every order up to these versions has been merged, and has been synced to disk.
  std::uint32_t merged_version = 0;
  std::uint32_t stored_version = 0;
  /// The latest of them that failed verification, or 0.
  std::uint32_t rejected_version = 0;
};

using AreaList = StaticVector<AreaId, 32>;

/// Appends those of `areas` that `list` lacks, up to its capacity.
void add_areas(std::span<const AreaId> areas, AreaList& list);

struct OrderSyncState {
  std::uint64_t process_id = 0;
  std::uint64_t sequence = 0;
  std::uint64_t digest = 0;
  std::uint32_t version = 0;
  bool has_read_log = false;
  bool has_recovered = false;
  /// From a master: `version` includes a read quorum's orders from after the start of `receiver.process_id`.
  bool has_read_quorum = false;
  /// The sender's progress in the receiver's table.
  OrderMergeProgress receiver;
  /// From a substation: every area whose commands it executes.
  AreaList areas;
  /// Like `digest`, for the orders with sets_ownership() alone.
  std::uint64_t ownership_digest = 0;
};

/// Between a master and its peer or a substation, after a start and after a new order.
struct OrderSync {
  static constexpr std::uint8_t kTypeCode = 96;
  OrderSyncState state;
  bool expects_answer = false;
  /// Asks for the pages after `state.receiver.merged_version`.
  bool requests_orders = false;
  OrderPage page;
};

/// From a master to a substation, on the path of a command.
struct TripTest {
  static constexpr std::uint8_t kTypeCode = 97;
  SignedOrder signed_order;
  /// The sender's value of SubstationHeartbeat::zone_digests for the receiver.
  std::uint64_t zone_digest = 0;
  /// Epoch{} unless the sender is the holder.
  Epoch epoch{};
  EpochProof proof;
};

struct TripTestResult {
  static constexpr std::uint8_t kTypeCode = 98;
  Timestamp order_issued_at;
  /// Verdict::executed if the test passed.
  Verdict verdict = Verdict::executed;
  Duration latency{};
};

/// Between substations: asks which of `orders` the receiver holds for `area`, or answers with those.
struct OrderQuery {
  static constexpr std::uint8_t kTypeCode = 101;
  AreaId area{};
  bool is_answer = false;
  StaticVector<SignedOrder, kMaxPageOrders> orders;
};

/// A trip test, a handover or a rejection.
using AuditEntry = std::variant<OrderEntry, RejectedOrderEntry>;

/// From a master to its peer and to a few substations, which log the entry.
struct AuditCopy {
  static constexpr std::uint8_t kTypeCode = 102;
  std::uint64_t copy_id = 0;
  AuditEntry entry;
};

/// The sender has synced the entry of that AuditCopy.
struct AuditReceipt {
  static constexpr std::uint8_t kTypeCode = 110;
  std::uint64_t copy_id = 0;
};

/// Periodic, from each master to its peer: what a command for each zone would meet, as far as the sender's own frames
/// and the verdicts that it hears show. It affects only the status.
struct ZoneHealthReport {
  static constexpr std::uint8_t kTypeCode = 120;
  /// Of the ids of MasterConfig::zones, in whose order the pages and their `verdicts` are.
  std::uint64_t zone_list_digest = 0;
  std::uint16_t page_index = 0;
  StaticVector<Verdict, 256> verdicts;
};

using ControlMessage =
    std::variant<OrderSync, TripTest, TripTestResult, OrderQuery, AuditCopy, AuditReceipt, ZoneHealthReport>;

}  // namespace wabp
