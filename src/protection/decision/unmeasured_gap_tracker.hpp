#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/core/terminal_record.hpp"

namespace wabp {

/// Returns whether a phase of `record` exceeds the lowest CurrentThresholds::detector.
bool has_breaker_current(const TerminalRecord& record);

/// Finds the zones that were switched off while none of their terminals had valid readings. Other relays may have
/// cleared a fault in that time, and the coverage bridges it.
class UnmeasuredGapTracker {
 public:
  /// Terminals have the indexes of a RecordStore. No other member function allocates.
  explicit UnmeasuredGapTracker(std::size_t terminal_count) : open_gaps_(terminal_count), gaps_(terminal_count) {}

  /// Returns whether the terminal's newest record was TerminalRecord::is_unmeasured().
  bool has_open_gap(std::uint32_t index) const { return open_gaps_[index]; }
  /// `previous` is the last measured record, of `previous_tick`, or nullptr if it is no longer stored.
  void open_gap(std::uint32_t index, Tick previous_tick, const TerminalRecord* previous);
  /// `record` is the first measured record, of `tick`.
  void close_gap(std::uint32_t index, Tick tick, const TerminalRecord& record);

  /// Returns the start of the latest gap that all terminals in `indexes` had in common, if it could hide a fault and
  /// the zone's currents ended in it.
  std::optional<Tick> find_hidden_clearance(std::span<const std::uint32_t> indexes) const;

 private:
  struct Gap {
    /// The first unmeasured tick, and the first measured one after it.
    Tick start;
    Tick end;
    bool was_closed = false;
    bool had_current = false;
    bool is_conducting = false;
    /// Unless `is_conducting`: the breaker opened, or the current ceased.
    bool has_interrupted = false;
  };

  /// Apart from `gaps_`, because each record reads it.
  std::vector<bool> open_gaps_;
  /// The latest of each terminal.
  std::vector<Gap> gaps_;
};

}  // namespace wabp
