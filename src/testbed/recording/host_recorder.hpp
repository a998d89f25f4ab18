#pragma once

#include <map>

#include "testbed/record/stream_file.hpp"
#include "testbed/recording/chunk_sender.hpp"
#include "testbed/recording/log_follower.hpp"

namespace wabp {

struct UnexpectedExit {
  std::string message;
};

/// Ends the session. It holds the host's HostRecord, the final logs, and whatever was not sent before.
struct SessionResult {
  RunRecord record;
};

using RecorderRequest =
    std::variant<TrafficReport, DaemonStart, HostSilence, LateAction, ArchivedLog, UnexpectedExit, SessionResult>;

struct RecorderSettings {
  std::uint64_t run_id = 0;
  std::uint32_t host_index = 0;
  std::uint32_t session_index = 0;
  /// Of each session of the host up to this one. The earlier ones that exist are sent again.
  std::vector<std::filesystem::path> stream_files;
  /// Absent if the host is its own collector.
  std::optional<SocketAddress> collector;
  std::size_t shard_count = 0;
  std::map<NodeId, std::filesystem::path> data_directories;
};

/// Turns what one session of a host observes into chunks, and writes each to the disk and to the collector.
class HostRecorder {
 public:
  /// Throws std::system_error, as do the functions that write a chunk.
  explicit HostRecorder(const RecorderSettings& settings);

  void add_request(const RecorderRequest& request);
  /// Ends the pending chunk, after reading the nodes' logs at `now`.
  void write_chunk(Timestamp now);
  /// Ends the session and discards the pending chunk, whose times may be from either side of `step`.
  void write_clock_step(Duration step);
  bool has_ended() const { return has_ended_; }

  /// Returns nullptr if there is no collector.
  ChunkSender* get_sender() { return sender_ ? &*sender_ : nullptr; }

 private:
  struct ShardState {
    std::uint32_t next_sequence = 0;
    Timestamp reported_until;
    std::map<std::uint32_t, TrafficReport> early_reports;
  };

  void add_item(const TrafficReport& report);
  void add_item(const DaemonStart& start) { get_events().daemon_start = start; }
  void add_item(const HostSilence& silence) { get_events().silences.push_back(silence); }
  void add_item(const LateAction& action) { get_events().late_actions.push_back(action); }
  void add_item(const ArchivedLog& archive) { add_log({LogStage::archived, 0, archive.log, archive.at}); }
  void add_item(const UnexpectedExit& exit) { get_events().unexpected_exits.push_back(exit.message); }
  void add_item(const SessionResult& result);
  void add_log(LogChange change);
  ChunkEvents& get_events() { return chunk_.events ? *chunk_.events : chunk_.events.emplace(); }
  void emit_chunk();

  std::size_t shard_count_;
  StreamFileWriter writer_;
  std::optional<ChunkSender> sender_;
  std::map<NodeId, LogFollower> followers_;
  /// By TrafficChanges::first_source.
  std::map<NodeId, ShardState> shards_;
  RecordChunk chunk_;
  bool has_ended_ = false;
};

}  // namespace wabp
