#pragma once

#include "testbed/record/run_record.hpp"
#include "testbed/record/traffic_changes.hpp"

namespace wabp {

enum class LogStage : std::uint8_t { running, archived, final };

/// A node's log, relative to the last `running` one of the same session.
struct LogChange {
  LogStage stage = LogStage::running;
  /// How many bytes of that log's entries precede those of `log`.
  std::uint64_t kept_size = 0;
  NodeLog log;
  /// See ArchivedLog.
  Timestamp archived_at;
};

/// An interval in which a host received no heartbeat of a peer. If it is its own peer, it did not run.
struct HostSilence {
  std::uint32_t peer_index = 0;
  Timestamp from;
  /// kNever while the silence lasts. A later item with the same `from` replaces this one.
  Timestamp until = kNever;
};

struct LateAction {
  NodeId node{};
  Timestamp due_at;
  Timestamp applied_at;
};

struct DaemonStart {
  Timestamp at;
  /// The files of the host's previous session, if it had one, were still there.
  bool has_kept_files = false;
};

/// What a chunk seldom holds.
struct ChunkEvents {
  std::optional<DaemonStart> daemon_start;
  std::vector<HostSilence> silences;
  std::vector<LateAction> late_actions;
  /// These three are as in RunRecord. `host` is present only in the last chunk of a session that ended normally.
  std::vector<std::string> invalid_reasons;
  std::vector<std::string> unexpected_exits;
  std::optional<HostRecord> host;
  /// Not zero in the last chunk of a session that ended because the host's clock was stepped.
  Duration clock_step{};
};

struct ChunkId {
  std::uint32_t host_index = 0;
  std::uint32_t session_index = 0;
  std::uint32_t sequence = 0;

  auto operator<=>(const ChunkId&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

/// What one host recorded in one kChunkInterval.
struct RecordChunk {
  ChunkId id;
  /// With its predecessors, the chunk holds every datagram and log entry of the session before this time.
  Timestamp observed_until;
  std::vector<TrafficChanges> traffic;
  std::vector<LogChange> logs;
  std::optional<ChunkEvents> events;
};

}  // namespace wabp
