#pragma once

#include "protection/rule/differential.hpp"

namespace wabp {

/// One tick's records of a zone, with the flags and directions of those that are present gathered in one pass.
class RecordSummary {
 public:
  explicit RecordSummary(ZoneRecords records) : records_(records), is_complete_(!records.empty()) {
    for (const TerminalRecord* record : records) {
      is_complete_ &= record != nullptr;
      if (record != nullptr) {
        const bool is_closed = record->has_flag(TerminalFlag::breaker_closed);
        flags_ |= record->flags;
        directions_ |= get_direction_bit(record->direction);
        closed_count_ += is_closed ? 1 : 0;
        has_undervoltage_ |= is_closed && record->has_flag(TerminalFlag::undervoltage);
        has_disturbed_terminal_ |= is_disturbed(record->direction);
      }
    }
  }

  ZoneRecords get_records() const { return records_; }
  bool is_complete() const { return is_complete_; }
  bool has_usable_evidence() const { return is_complete_ && !has_flag(TerminalFlag::bad_quality); }
  bool has_flag(TerminalFlag flag) const { return (flags_ & to_underlying(flag)) != 0; }
  bool has_direction(Direction direction) const { return (directions_ & get_direction_bit(direction)) != 0; }
  bool has_disturbed_terminal() const { return has_disturbed_terminal_; }
  /// Returns whether a closed terminal has so little voltage that a fault of the zone may carry no current.
  bool has_undervoltage() const { return has_undervoltage_; }
  std::size_t get_closed_count() const { return closed_count_; }

 private:
  static unsigned get_direction_bit(Direction direction) { return 1U << (to_underlying(direction) % 8U); }

  ZoneRecords records_;
  unsigned flags_ = 0;
  unsigned directions_ = 0;
  std::size_t closed_count_ = 0;
  bool is_complete_;
  bool has_undervoltage_ = false;
  bool has_disturbed_terminal_ = false;
};

}  // namespace wabp
