#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "common/core/prefetch.hpp"
#include "common/core/terminal_record.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// A substation's own records of the latest ticks.
class RecordHistory {
 public:
  static constexpr std::size_t kTickCount = 128;

  explicit RecordHistory(std::size_t terminal_count)
      : terminal_count_(terminal_count), records_(kTickCount * terminal_count) {
    discard_records();
  }

  void discard_records() { ticks_.fill(Tick::min()); }

  void prefetch_slot(Tick tick) const {
    prefetch_items(std::span(records_).subspan(get_slot(tick) * terminal_count_, terminal_count_));
  }

  void store_records(Tick tick, std::span<const TerminalRecord> records) {
    ticks_[get_slot(tick)] = tick;
    std::ranges::copy(records, records_.data() + get_slot(tick) * terminal_count_);
  }

  /// Returns one record for each terminal, or none if `tick` is not stored.
  std::span<const TerminalRecord> find_records(Tick tick) const {
    const std::size_t slot = get_slot(tick);
    return {records_.data() + slot * terminal_count_, ticks_[slot] == tick ? terminal_count_ : 0};
  }

 private:
  static std::size_t get_slot(Tick tick) {
    return static_cast<std::size_t>(tick.time_since_epoch().count()) % kTickCount;
  }

  std::size_t terminal_count_;
  std::array<Tick, kTickCount> ticks_;
  std::vector<TerminalRecord> records_;
};

}  // namespace wabp
