#include "testbed/record/chunk_assembler.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "testbed/record/outage_analysis.hpp"
#include "testbed/record/record_codec.hpp"

namespace wabp {
namespace {

/// Keeps the sums and differences of a chunk's times in range.
void check_chunk_times(std::initializer_list<Timestamp> times) {
  if (std::min(times) < Timestamp{} || std::max(times) > Timestamp{Duration::max() / 2}) {
    throw std::length_error("a time is out of range");
  }
}

/// Applies the chunks of one session in their order.
class SessionReader {
 public:
  SessionReader(const HostSession& session, std::size_t host_count, RunRecord& record)
      : record_(record),
        host_count_(host_count),
        observation_{.start = {.at = session.started_at}, .observed_until = session.started_at} {}

  /// Throws std::length_error if the chunk is malformed.
  void read_chunk(ByteSpan encoded_chunk) {
    RecordChunk chunk;
    decode_record_value(encoded_chunk, chunk);
    check_chunk_times({chunk.observed_until});
    observation_.observed_until = std::max(observation_.observed_until, chunk.observed_until);
    for (const TrafficChanges& changes : chunk.traffic) {
      apply_traffic_changes(changes.encoded_items, shard_traffic_[changes.first_source]);
    }
    for (LogChange& change : chunk.logs) {
      apply_log_change(change);
    }
    if (chunk.events) {
      apply_events(*chunk.events);
    }
  }

  /// Throws as read_chunk() does.
  SessionObservation finish_session() {
    const Timestamp end = observation_.is_complete ? kNever : observation_.observed_until;
    for (auto& [source, traffic] : shard_traffic_) {
      // A later bid may have withdrawn the rest of a claim.
      for (AuthorityClaim& claim : traffic.claims) {
        if (end != kNever && claim.last_sent_at > end - kChunkInterval) {
          check_chunk_times({claim.from, claim.first_sent_at, claim.last_sent_at});
          claim.until = std::min(claim.until, claim.from + (claim.last_sent_at - claim.first_sent_at));
        }
      }
      merge_traffic_record(record_.traffic, std::move(traffic));
    }
    if (!observation_.is_complete) {
      for (auto& [node, log] : running_logs_) {
        record_.archived_logs.push_back({end, std::move(log)});
      }
    }
    for (const auto& [key, until] : silence_ends_) {
      observation_.silences.push_back({key.first, key.second, std::max(std::min(until, end), key.second)});
    }
    return std::move(observation_);
  }

 private:
  void apply_log_change(LogChange& change) {
    NodeLog& running_log = running_logs_[change.log.node];
    running_log.node = change.log.node;
    check_remaining_size(running_log.encoded_entries, change.kept_size);
    std::vector<std::uint8_t>& new_entries = change.log.encoded_entries;
    if (change.stage == LogStage::running) {
      running_log.encoded_entries.resize(change.kept_size);
      running_log.encoded_entries.insert(running_log.encoded_entries.end(), new_entries.begin(), new_entries.end());
      running_log.saved_entry_count = change.log.saved_entry_count;
      return;
    }
    const ByteSpan kept_entries = ByteSpan(running_log.encoded_entries).first(change.kept_size);
    new_entries.insert(new_entries.begin(), kept_entries.begin(), kept_entries.end());
    if (change.stage == LogStage::archived) {
      record_.archived_logs.push_back({change.archived_at, std::move(change.log)});
    } else {
      record_.final_logs.push_back(std::move(change.log));
    }
  }

  void apply_events(ChunkEvents& events) {
    observation_.start = events.daemon_start.value_or(observation_.start);
    observation_.clock_step = events.clock_step;
    check_chunk_times({observation_.start.at});
    for (const HostSilence& silence : events.silences) {
      if (silence.peer_index >= host_count_) {
        throw std::length_error("a silence names an unknown host");
      }
      check_chunk_times({silence.from, silence.until == kNever ? silence.from : silence.until});
      silence_ends_[{silence.peer_index, silence.from}] = silence.until;
    }
    std::ranges::copy(events.late_actions, std::back_inserter(observation_.late_actions));
    std::ranges::move(events.invalid_reasons, std::back_inserter(record_.invalid_reasons));
    std::ranges::move(events.unexpected_exits, std::back_inserter(record_.unexpected_exits));
    if (events.host) {
      observation_.is_complete = true;
      record_.hosts.push_back(std::move(*events.host));
    }
  }

  RunRecord& record_;
  std::size_t host_count_;
  SessionObservation observation_;
  std::map<NodeId, TrafficRecord> shard_traffic_;
  std::map<NodeId, NodeLog> running_logs_;
  /// By peer and start.
  std::map<std::pair<std::uint32_t, Timestamp>, Timestamp> silence_ends_;
};

}  // namespace

void ChunkAssembler::add_chunk(ByteSpan encoded_chunk) try {
  ChunkId id;
  ByteSpan input = encoded_chunk;
  decode_record_value(input, id);
  chunks_.try_emplace(id, encoded_chunk.begin(), encoded_chunk.end());
} catch (const std::length_error&) {
  throw InputError(fmt::format("a chunk has only {} bytes", encoded_chunk.size()));
}

void ChunkAssembler::complete_record(RunRecord& record) const {
  const std::vector<HostEntry>& hosts = record.failures.hosts;
  std::vector<std::vector<SessionObservation>> observations(hosts.size());
  std::vector<std::string> incomplete_names;
  for (std::uint32_t host_index = 0; host_index < hosts.size(); ++host_index) {
    const HostEntry& host = hosts[host_index];
    const std::size_t earlier_host_count = record.hosts.size();
    for (std::uint32_t session_index = 0; session_index < host.sessions.size(); ++session_index) {
      SessionReader reader(host.sessions[session_index], hosts.size(), record);
      ChunkId id{host_index, session_index};
      try {
        for (; chunks_.contains(id); ++id.sequence) {
          reader.read_chunk(chunks_.at(id));
        }
        observations[host_index].push_back(reader.finish_session());
      } catch (const std::length_error& error) {
        throw InputError(fmt::format("chunk {} of host \"{}\": {}", id.sequence, host.name, error.what()));
      }
      if (!observations[host_index].back().is_complete && host.sessions[session_index].has_finished) {
        incomplete_names.push_back(host.name);
      }
    }
    if (record.hosts.size() == earlier_host_count) {
      record.hosts.push_back({.name = host.name, .nodes = host.nodes, .clock_error = host.clock_error});
    }
  }
  if (!incomplete_names.empty()) {
    record.invalid_reasons.push_back(
        fmt::format("the records of {} hosts that finished the run are missing or incomplete, the first of them "
                    "\"{}\"; add the record directory of that host or of its collector",
                    incomplete_names.size(), incomplete_names.front()));
  }
  record.failures.outages = find_outages(*record.description, hosts, observations);
}

}  // namespace wabp
