#pragma once

#include <span>

#include "common/core/refusal.hpp"
#include "common/core/terminal_record.hpp"
#include "protection/decision/terminal_table.hpp"

namespace wabp {

enum class ZoneHealth : std::uint8_t { awaiting_records, healthy, unproven };

/// Keeps each terminal's records of the last second's idle ticks, which every substation sends. Unlike the RecordStore,
/// it can therefore pair the records of a substation that has stalled with those of a zone's other ends.
class IdleRecordHistory {
 public:
  explicit IdleRecordHistory(const std::vector<ZoneConfig>& zones);

  /// Ignores the records of any other tick.
  void add_records(NodeId source, Tick tick, std::span<const TaggedRecord> records);
  void discard_records();

  /// Evaluates `zone` at the idle ticks of `ticks`, and advances `ticks.from` past those that are healthy, or
  /// that show only the bus fault whose window from `decided_start` has been decided.
  ZoneHealth evaluate_ticks(const ZoneConfig& zone, Tick decided_start, TickInterval& ticks) const;
  /// Returns the window of the fault that the records of `tick` show in the branch `zone`, if they are complete.
  std::optional<Window> find_fault_window(const ZoneConfig& zone, Tick tick) const;

 private:
  /// Exceeds the idle ticks of a window with kMaxTripDelay and of its refusal's deferral.
  static constexpr std::size_t kSlotsPerTerminal = 64;

  struct Slot {
    Tick tick = Tick::min();
    TerminalRecord record;
  };

  static std::size_t get_slot_index(std::uint32_t terminal_index, Tick tick);
  /// The result is empty unless the records are complete.
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> find_zone_records(const ZoneConfig& zone, Tick tick) const;

  /// Returns whether the records of `tick` show the fault whose window begins at `decided_start`, or only its hold
  /// time.
  bool shows_decided_bus_fault(const ZoneConfig& zone, Tick tick, Tick decided_start) const;

  TerminalTable terminals_;
  std::vector<Slot> slots_;
};

}  // namespace wabp
