#include "testbed/record/node_log.hpp"

#include <fmt/core.h>
#include <cstring>

#include "common/core/errors.hpp"
#include "common/wire/codec.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {
namespace {

/// Marks the one sample whose mantissas hold a hash. A first measured sample has an offset under kMaxTraceSamples.
constexpr std::uint8_t kHashSampleOffset = 255;

void append_encoding(const LogEntry& entry, std::vector<std::uint8_t>& bytes) {
  const std::size_t offset = bytes.size();
  bytes.resize(offset + get_encoded_size(entry));
  Encoder(std::span(bytes).subspan(offset)).write(entry);
}

}  // namespace

void NodeLog::append_entry(const LogEntry& entry) {
  const auto store_hash = [&](std::array<std::int16_t, 6>& mantissas) {
    const std::uint64_t hash = compute_log_hash(encode_entry(entry));
    std::memcpy(mantissas.data(), &hash, sizeof hash);
  };
  if (const auto* trace = std::get_if<TraceEntry>(&entry)) {
    TraceSample sample{.offset_ms = kHashSampleOffset};
    store_hash(sample.currents.mantissas);
    append_encoding(TraceEntry{trace->window, trace->terminal, trace->first_tick, {sample}}, encoded_entries);
  } else if (const auto* recording = std::get_if<RecordingEntry>(&entry)) {
    RecordedPoint point{.offset_ms = kHashSampleOffset};
    store_hash(point.sample.currents.mantissas);
    append_encoding(RecordingEntry{.terminal = recording->terminal, .time = recording->time, .points = {point}},
                    encoded_entries);
  } else {
    append_encoding(entry, encoded_entries);
  }
}

void NodeLog::append_encoded_entry(ByteSpan bytes) {
  if (!bytes.empty() && (bytes.front() == TraceEntry::kTypeCode || bytes.front() == RecordingEntry::kTypeCode)) {
    if (LogEntry entry; decode_entry(bytes, entry)) {
      append_entry(entry);
      return;
    }
  }
  encoded_entries.insert(encoded_entries.end(), bytes.begin(), bytes.end());
}

std::uint64_t compute_original_hash(const LogEntry& entry, ByteSpan bytes) {
  const auto load_hash = [](const std::array<std::int16_t, 6>& mantissas) {
    std::uint64_t hash = 0;
    std::memcpy(&hash, mantissas.data(), sizeof hash);
    return hash;
  };
  const auto has_hash = [](const auto& items) {
    return !items.empty() && items.front().offset_ms == kHashSampleOffset;
  };
  if (const auto* trace = std::get_if<TraceEntry>(&entry); trace != nullptr && has_hash(trace->samples)) {
    return load_hash(trace->samples.front().currents.mantissas);
  }
  if (const auto* recording = std::get_if<RecordingEntry>(&entry);
      recording != nullptr && has_hash(recording->points)) {
    return load_hash(recording->points.front().sample.currents.mantissas);
  }
  return compute_log_hash(bytes);
}

void NodeLog::for_each_entry(const std::function<void(const LogEntry&, ByteSpan)>& visitor) const {
  Decoder decoder(encoded_entries);
  LogEntry entry;
  for (std::size_t offset = 0; !decoder.is_at_end();) {
    decoder.read(entry);
    if (!decoder.is_valid()) {
      throw InputError(
          fmt::format("the recorded log of node {} has a malformed entry at byte {}", to_underlying(node), offset));
    }
    const ByteSpan bytes = ByteSpan(encoded_entries).subspan(offset, get_encoded_size(entry));
    visitor(entry, bytes);
    offset += bytes.size();
  }
}

NodeLog make_node_log(NodeId node, const LogContents& contents) {
  NodeLog log{.node = node, .saved_entry_count = contents.saved_entry_count, .is_corrupt = contents.is_corrupt};
  for (const LogEntry& entry : contents.entries) {
    log.append_entry(entry);
  }
  return log;
}

}  // namespace wabp
