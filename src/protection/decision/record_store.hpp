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
  bool add_record(std::uint32_t index, Tick tick, const TerminalRecord& record, bool is_forwarded,
                  Timestamp received_at);

  /// Notes the arrival of records that are not stored. `age_mask` is as for prefetch_records().
  void add_skipped_records(std::uint32_t index, Tick tick, std::uint32_t age_mask, Timestamp received_at);
  /// Returns the first arrival of the record, even if it was skipped; kNever if it has not arrived.
  Timestamp get_receive_time(std::uint32_t index, Tick tick) const {
    const Header& header = headers_[get_slot_index(index, tick)];
    return header.tick == tick ? header.received_at : kNever;
  }

  /// The store exceeds the processor's caches. Bit `age` of `age_mask` selects the tick `age` before `tick`.
  void prefetch_records(std::uint32_t index, Tick tick, std::uint32_t age_mask) const;

  /// Keeps get_newest_tick().
  void discard_records();
  /// Empties each terminal that has a record after `limit`.
  void discard_records_after(Tick limit);

  const TerminalRecord* find_record(std::uint32_t index, Tick tick) const {
    const std::size_t slot = get_slot_index(index, tick);
    return headers_[slot].tick == tick && headers_[slot].state != State::skipped ? &slots_[slot].record : nullptr;
  }

  /// Returns whether the terminal's substation has stopped delivering its records.
  bool is_silent(std::uint32_t index, Timestamp now) const;
  /// Returns whether the terminal's last record had bad quality or a failed instrument.
  bool is_degraded(std::uint32_t index) const { return terminals_[index].is_degraded; }
  /// Returns the latest tick whose record was TerminalRecord::is_unmeasured().
  Tick get_last_unmeasured_tick(std::uint32_t index) const { return terminals_[index].last_unmeasured_tick; }

 private:
  /// The records of one tick of a zone may arrive this many ticks apart.
  static constexpr std::size_t kTickCount = 64;

  struct Terminal {
    Timestamp last_received_at;
    Tick newest_tick;
    Tick last_unmeasured_tick;
    bool is_degraded = false;
  };

  /// A later state replaces an earlier one.
  enum class State : std::uint8_t { skipped, forwarded, from_source };

  /// Apart from its slot, so that a search for ticks reads no records.
  struct Header {
    Tick tick = Tick::min();
    Timestamp received_at;
    State state = State::skipped;
  };

  struct alignas(kCacheLineSize) Slot {
    TerminalRecord record;
  };

  /// Returns false if the tick has that state or a later one already.
  bool update_header(std::uint32_t index, Tick tick, State state, Timestamp received_at);

  static std::size_t get_slot_index(std::uint32_t index, Tick tick) {
    return index * kTickCount + static_cast<std::size_t>(tick.time_since_epoch().count()) % kTickCount;
  }

  TerminalTable table_;
  std::vector<Terminal> terminals_;
  std::vector<Slot> slots_;
  std::vector<Header> headers_;
};

}  // namespace wabp
