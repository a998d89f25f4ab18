#pragma once

#include <limits>
#include <vector>

#include "common/core/log_entry.hpp"
#include "common/wire/codec.hpp"
#include "common/wire/replication_messages.hpp"

namespace wabp {

using ByteVector = std::vector<std::uint8_t>;

inline constexpr std::size_t kMaxEntrySize = std::numeric_limits<std::uint16_t>::max();
inline constexpr ZoneId kNoZone{std::numeric_limits<std::uint32_t>::max()};

/// What a log is indexed by: an entry's window, or its time and kNoZone.
struct IndexKey {
  Tick tick;
  ZoneId zone = kNoZone;

  auto operator<=>(const IndexKey&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

/// The key of every replayed entry.
inline constexpr IndexKey kReplayKey{Tick{-1ms}};

/// The key of every CatalogEntry and CatalogUseEntry.
inline constexpr IndexKey kCatalogKey{Tick{-16ms}};

/// A rejected order's key has its Unix time in seconds as the tick, so that these entries form one range of the index.
inline constexpr Tick kLastRejectedOrderTick{kMaxEncodedTime / 1s * 1ms};

/// The key of a coverage entry has a tick in this range, which it shares only with the entries that it supersedes or
/// that supersede it. The key's zone is the entry's end in Unix seconds.
inline constexpr Tick kLastCoverageTick{-(std::int64_t{1} << 44) * 1ms};
inline constexpr Tick kFirstCoverageTick = kLastCoverageTick - (std::int64_t{1} << 60) * 1ms;

struct IndexRow {
  /// The entry's number in its log, from 1.
  std::uint64_t sequence = 0;
  std::uint64_t entry_hash = 0;
  /// Hash of get_decision(), or 0 if the entry has none.
  std::uint64_t decision_hash = 0;

  bool operator==(const IndexRow&) const = default;
};

/// One entry as it is stored.
struct LogRecord {
  /// The prefix that ends with this entry, and the number of distinct decisions in it.
  LogPosition position;
  std::uint64_t decision_count = 0;
  IndexKey key;
  std::uint64_t entry_hash = 0;
  std::uint64_t decision_hash = 0;
  ByteSpan entry_bytes;

  IndexRow get_index_row() const { return {position.entry_count, entry_hash, decision_hash}; }
};

constexpr LogPosition advance_position(LogPosition position, std::uint64_t entry_hash) {
  return {position.entry_count + 1, position.digest + entry_hash};
}

/// The checksum and identity of entries and batches.
std::uint64_t compute_log_hash(ByteSpan bytes);

/// Appends the encoding of `values` to `bytes`.
template <class... Values>
void append_encoded(ByteVector& bytes, const Values&... values) {
  const std::size_t offset = bytes.size();
  const std::size_t size = (get_encoded_size(values) + ...);
  bytes.resize(offset + size);
  Encoder encoder({bytes.data() + offset, size});
  (encoder.write(values), ...);
}

template <class... Values>
ByteVector encode_values(const Values&... values) {
  ByteVector bytes;
  append_encoded(bytes, values...);
  return bytes;
}

ByteVector encode_entry(const LogEntry& entry);

/// Returns false unless `bytes` is exactly one valid entry.
bool decode_entry(ByteSpan bytes, LogEntry& entry);

/// Returns nullptr if `entry` concerns no window.
const Window* get_window(const LogEntry& entry);

/// Returns the decision of a DecisionEntry or of an executed or inhibited CommandEntry, and otherwise nullptr.
const Decision* get_decision(const LogEntry& entry);

IndexKey get_index_key(const LogEntry& entry);

/// True unless the entry's type declares `kIsLocal`. The masters' logs converge to one set of replicated entries.
bool is_replicated(const LogEntry& entry);

/// True if the entry's type declares `kIsReplayed`; see LogService::read_replayed_entry().
bool is_replayed(const LogEntry& entry);

}  // namespace wabp
