#pragma once

#include <optional>
#include <vector>

#include "common/core/prefetch.hpp"
#include "protection/decision/terminal_table.hpp"

namespace wabp {

/// The recent records of every terminal of one area's zones, by dense terminal index.
class RecordStore {
 public:
  explicit RecordStore(const std::vector<ZoneConfig>& zones);

  std::size_t get_terminal_count() const { return terminals_.size(); }

  std::optional<std::uint32_t> find_index(TerminalId terminal, std::optional<NodeId> source = {}) const {
    return table_.find_index(terminal, source);
  }

  NodeId get_substation(std::uint32_t index) const { return table_.get_substation(index); }

  Tick get_newest_tick(std::uint32_t index) const { return terminals_[index].newest_tick; }

  /// Returns false for a duplicate. A record from its source replaces a forwarded one, never the reverse.
  bool add_record(std::uint32_t index, Tick tick, const TaggedRecord& record, bool is_forwarded, Timestamp received_at);

  /// Notes the arrival of records that are not stored. `age_mask` is as for prefetch_records().
  void add_skipped_records(std::uint32_t index, Tick tick, std::uint32_t age_mask, Timestamp received_at);
  /// Includes skipped records. Returns kNever if the record has not arrived.
  Timestamp find_first_receive_time(std::uint32_t index, Tick tick) const {
    return std::min(get_skipped_time(index, tick), find_record(index, tick) ? get_receive_time(index, tick) : kNever);
  }

  /// The store exceeds the processor's caches. Bit `age` of `age_mask` selects the tick `age` before `tick`.
  void prefetch_records(std::uint32_t index, Tick tick, std::uint32_t age_mask) const;

  /// Keeps get_newest_tick().
  void discard_records();
  /// Empties each terminal that has a record after `limit`.
  void discard_records_after(Tick limit);

  const TaggedRecord* find_record(std::uint32_t index, Tick tick) const {
    const Slot& slot = slots_[get_slot_index(index, tick)];
    return tick <= terminals_[index].newest_tick && slot.tick == tick ? &slot.record : nullptr;
  }

  /// Requires that find_record() finds the record.
  Timestamp get_receive_time(std::uint32_t index, Tick tick) const {
    return slots_[get_slot_index(index, tick)].received_at;
  }

  /// Returns whether the terminal's substation has stopped delivering its records.
  bool is_silent(std::uint32_t index, Timestamp now) const;
  /// Returns whether the terminal's last record had bad quality or a failed instrument.
  bool is_degraded(std::uint32_t index) const { return terminals_[index].is_degraded; }

 private:
  /// The records of one tick of a zone may arrive this many ticks apart.
  static constexpr std::size_t kTickCount = 64;

  struct Terminal {
    Timestamp last_received_at;
    /// Comparing with it avoids reading a slot that is not in the cache.
    Tick newest_tick;
    bool is_degraded = false;
  };

  /// Aligned so that one of its cache lines holds only the checkpoints of a long trip delay.
  struct alignas(kCacheLineSize) Slot {
    Tick tick = Tick::min();
    Timestamp received_at;
    bool is_forwarded = false;
    alignas(kCacheLineSize / 2) TaggedRecord record;
  };

  struct SkippedRecord {
    Tick tick = Tick::min();
    Timestamp received_at;
  };

  Timestamp get_skipped_time(std::uint32_t index, Tick tick) const {
    const SkippedRecord& skipped = skipped_records_[get_slot_index(index, tick)];
    return skipped.tick == tick ? skipped.received_at : kNever;
  }

  static std::size_t get_slot_index(std::uint32_t index, Tick tick) {
    return index * kTickCount + static_cast<std::size_t>(tick.time_since_epoch().count()) % kTickCount;
  }

  TerminalTable table_;
  std::vector<Terminal> terminals_;
  std::vector<Slot> slots_;
  std::vector<SkippedRecord> skipped_records_;
};

}  // namespace wabp
