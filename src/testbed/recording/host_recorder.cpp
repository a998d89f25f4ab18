#include "testbed/recording/host_recorder.hpp"

namespace wabp {
namespace {

constexpr int kLocalCompressionLevel = 3;
/// More frequent syncs would compete with those of the nodes' logs. The collector has the chunks in between.
constexpr std::uint32_t kChunksPerSync = 10;

}  // namespace

HostRecorder::HostRecorder(const RecorderSettings& settings)
    : shard_count_(settings.shard_count),
      writer_(settings.stream_files.at(settings.session_index), settings.run_id, kLocalCompressionLevel),
      chunk_{.id = {settings.host_index, settings.session_index}} {
  for (const auto& [node, directory] : settings.data_directories) {
    followers_.try_emplace(node, node, directory);
  }
  if (!settings.collector) {
    return;
  }
  sender_.emplace(*settings.collector, settings.run_id);
  for (const std::filesystem::path& file : std::span(settings.stream_files).first(settings.session_index)) {
    if (std::filesystem::exists(file)) {
      read_stream_file(file, [this](ByteSpan chunk) { sender_->send_chunk(chunk); });
    }
  }
}

void HostRecorder::add_request(const RecorderRequest& request) {
  if (!has_ended_) {
    std::visit([this](const auto& item) { this->add_item(item); }, request);
  }
}

void HostRecorder::add_item(const TrafficReport& report) {
  ShardState& shard = shards_[report.changes.first_source];
  shard.early_reports[report.sequence] = report;
  for (; auto entry = shard.early_reports.extract(shard.next_sequence); ++shard.next_sequence) {
    shard.reported_until = entry.mapped().until;
    if (!entry.mapped().changes.encoded_items.empty()) {
      chunk_.traffic.push_back(std::move(entry.mapped().changes));
    }
  }
}

void HostRecorder::add_item(const SessionResult& result) {
  for (const ArchivedLog& archive : result.record.archived_logs) {
    add_item(archive);
  }
  for (const NodeLog& log : result.record.final_logs) {
    add_log({.stage = LogStage::final, .log = log});
  }
  ChunkEvents& events = get_events();
  std::ranges::copy(result.record.unexpected_exits, std::back_inserter(events.unexpected_exits));
  events.invalid_reasons = result.record.invalid_reasons;
  events.host = result.record.hosts.at(0);
  for (const auto& [source, shard] : shards_) {
    chunk_.observed_until = std::max(chunk_.observed_until, shard.reported_until);
  }
  has_ended_ = true;
  emit_chunk();
}

void HostRecorder::add_log(LogChange change) {
  followers_.at(change.log.node).remove_known_entries(change);
  chunk_.logs.push_back(std::move(change));
}

void HostRecorder::write_chunk(Timestamp now) {
  bool is_observed = shards_.size() == shard_count_;
  for (auto& [node, follower] : followers_) {
    is_observed &= follower.collect_changes(chunk_.logs);
  }
  for (const auto& [source, shard] : shards_) {
    now = std::min(now, shard.reported_until);
  }
  if (is_observed) {
    // Equal times on all hosts compress well.
    chunk_.observed_until = now - now.time_since_epoch() % kChunkInterval;
  }
  emit_chunk();
}

void HostRecorder::write_clock_step(Duration step) {
  chunk_ = {.id = chunk_.id, .observed_until = chunk_.observed_until, .events = ChunkEvents{.clock_step = step}};
  has_ended_ = true;
  emit_chunk();
}

void HostRecorder::emit_chunk() {
  std::vector<std::uint8_t> bytes;
  encode_record_value(chunk_, bytes);
  chunk_ = {.id = chunk_.id, .observed_until = chunk_.observed_until};
  if (sender_) {
    sender_->send_chunk(bytes);
  }
  writer_.append_chunk(bytes);
  if (++chunk_.id.sequence % kChunksPerSync == 0 || has_ended_) {
    writer_.sync_chunks();
  } else {
    writer_.flush_chunks();
  }
}

}  // namespace wabp
