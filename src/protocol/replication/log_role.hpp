#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/core/config.hpp"
#include "protocol/replication/event_feed.hpp"
#include "protocol/replication/log_catalog.hpp"

namespace wabp {

inline constexpr double kDefaultReplicationMbitS = 96;

/// Parameters of the transfer of one node's log to one master.
struct TransferLimits {
  /// A batch ends once the records that it covers have this many bytes.
  std::size_t batch_size = 0;
  Duration max_retry_interval{};
};

struct LogSource {
  NodeId node{};
  TransferLimits limits;
};

struct LogSubscriber {
  NodeId node{};
  TransferLimits limits;
  /// Selects the entries that the subscriber receives.
  std::function<bool(const LogEntry&)> is_selected;
  /// If set, selects further entries among those that the log held when it was opened.
  std::function<bool(const LogEntry&)> is_selected_if_earlier;
};

/// The trips whose entries a node holds in memory while its disk is stalled or full.
inline constexpr std::size_t kMasterQueueTripCount = 15'000;
inline constexpr std::size_t kSubstationQueueTripCount = 2'000;

/// In bytes; see EntryQueue.
struct EntryQueueLimits {
  std::size_t backlog_capacity = 0;
  std::size_t overflow_capacity = 0;
  /// A backlog of this size admits no further recording or trace.
  std::size_t max_recording_backlog = 0;
};

/// Whose logs a node merges, and who merges its log.
struct LogRole {
  /// The log's own node. Set in a master only.
  std::optional<NodeId> master;
  /// Set in a master only.
  std::optional<NodeId> peer_master;
  std::vector<AreaId> areas;
  std::vector<LogSource> sources;
  std::vector<LogSubscriber> subscribers;
  /// In a master, the area's own substations and its witnesses; see AuditRecovery.
  std::vector<NodeId> substations;
  std::vector<NodeId> witnesses;
  /// In a master, the substations that each zone's decisions command.
  std::map<ZoneId, SubstationSet> zone_targets;
  /// Set in a master only; see list_replayed_sequences().
  std::vector<OperatorConfig> operators;
  EntryQueueLimits entry_queue;
  std::size_t message_queue_capacity = 0;
  double replication_mbit_s = kDefaultReplicationMbitS;
  LogCatalog catalog;
  /// If set, it must outlive the log service.
  EventFeed* event_feed = nullptr;
};

LogRole make_log_role(const MasterConfig& config, LogCatalog catalog = {});
LogRole make_log_role(const SubstationConfig& config, LogCatalog catalog = {});

}  // namespace wabp
