#include "platform/storage/stored_format.hpp"

#include <fmt/core.h>
#include <algorithm>

namespace wabp {
namespace {

struct EntryBlobHeader {
  std::array<std::uint8_t, 2> marker = kEntryMarker;
  std::uint16_t entry_size = 0;
  std::uint64_t entry_hash = 0;
};

constexpr std::size_t kEntryBlobHeaderSize = 12;

/// Calls `visitor` with each member of `state`, in stored order, except `highest_epochs`.
template <class State, class Visitor>
void for_each_state_field(State& state, Visitor visitor) {
  visitor(state.end);
  visitor(state.decision_count);
  visitor(state.conflict_count);
  visitor(state.saved_entry_count);
  visitor(state.saved_decision_count);
  visitor(state.is_history_complete);
  visitor(state.latest_decision_tick);
  visitor(state.merged_positions);
  visitor(state.coverage_ends);
}

template <class Field>
void write_state_field(ByteVector& blob, const Field& field) {
  if constexpr (requires { typename Field::mapped_type; }) {
    append_encoded(blob, static_cast<std::uint16_t>(field.size()));
    for (const auto& [key, value] : field) {
      append_encoded(blob, key, value);
    }
  } else {
    append_encoded(blob, field);
  }
}

template <class Field>
void read_state_field(Decoder& decoder, Field& field) {
  if constexpr (requires { typename Field::mapped_type; }) {
    for (auto count = decoder.read_value<std::uint16_t>(); count > 0; --count) {
      decoder.read(field[decoder.read_value<typename Field::key_type>()]);
    }
  } else {
    decoder.read(field);
  }
}

}  // namespace

void encode_entry_blob(const LogRecord& record, ByteVector& blob) {
  blob.clear();
  append_encoded(blob, EntryBlobHeader{.entry_size = static_cast<std::uint16_t>(record.entry_bytes.size()),
                                       .entry_hash = record.entry_hash});
  blob.insert(blob.end(), record.entry_bytes.begin(), record.entry_bytes.end());
}

std::optional<std::size_t> decode_entry_blob_size(ByteSpan bytes) {
  const auto header = Decoder(bytes).read_value<EntryBlobHeader>();
  return header.marker == kEntryMarker ? std::optional(kEntryBlobHeaderSize + header.entry_size) : std::nullopt;
}

bool decode_entry_blob(ByteSpan bytes, LogRecord& record) {
  const auto header = Decoder(bytes).read_value<EntryBlobHeader>();
  if (header.marker != kEntryMarker || kEntryBlobHeaderSize + header.entry_size > bytes.size()) {
    return false;
  }
  record.entry_hash = header.entry_hash;
  record.entry_bytes = bytes.subspan(kEntryBlobHeaderSize, header.entry_size);
  return true;
}

ByteVector encode_state_blob(const LogState& state, const std::optional<SummaryState>& summary) {
  ByteVector blob;
  append_encoded(blob, kLogFormatVersion);
  for_each_state_field(state, [&](const auto& field) { write_state_field(blob, field); });
  write_state_field(blob, state.highest_epochs);
  if (summary) {
    append_encoded(blob, *summary);
  }
  append_encoded(blob, compute_log_hash(blob));
  return blob;
}

LogState decode_state_blob(ByteSpan blob) {
  SummaryState summary;
  return decode_state_blob(blob, summary);
}

LogState decode_state_blob(ByteSpan blob, SummaryState& summary) {
  const ByteSpan body = blob.first(blob.size() - std::min(blob.size(), sizeof(std::uint64_t)));
  if (Decoder(blob.subspan(body.size())).read_value<std::uint64_t>() != compute_log_hash(body)) {
    throw CorruptionError("the log's state has a wrong checksum");
  }
  Decoder decoder(body);
  if (const auto version = decoder.read_value<std::uint16_t>(); version != kLogFormatVersion) {
    throw StoreError(
        fmt::format("the log has format version {}; this program reads version {}", version, kLogFormatVersion));
  }
  LogState state;
  for_each_state_field(state, [&](auto& field) { read_state_field(decoder, field); });
  // Releases up to 0.6.0 neither write nor read this field.
  if (!decoder.is_at_end()) {
    read_state_field(decoder, state.highest_epochs);
  }
  if (!decoder.is_valid()) {
    throw CorruptionError("the log's state is malformed");
  }
  decoder.read(summary);
  if (!decoder.is_valid() || summary.version != SummaryState::kVersion) {
    summary = {};
  }
  return state;
}

}  // namespace wabp
