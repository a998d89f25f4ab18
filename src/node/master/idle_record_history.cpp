#include "node/master/idle_record_history.hpp"

#include "common/core/idle_ticks.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protection/rule/unexplained_differential.hpp"

namespace wabp {
namespace {

/// TerminalRecord::has_bus_mismatch is held for 50 ms, and outlasts a fault's last idle tick by less than this.
constexpr std::chrono::milliseconds kMaxMismatchLag = 68ms;

/// Returns whether neither the fault rule nor the reporter of last resort has anything to report for `records`.
bool is_proven_healthy(const ZoneConfig& zone, Tick tick, ZoneRecords records) {
  const RecordSummary summary(records);
  return summary.has_usable_evidence() && evaluate_zone(zone.id, zone.kind, zone.settings, tick, summary).is_healthy &&
         !has_unexplained_differential(zone, tick, records, kDropoutPercent / 100.0);
}

}  // namespace

IdleRecordHistory::IdleRecordHistory(const std::vector<ZoneConfig>& zones)
    : terminals_(zones), slots_(terminals_.size() * kSlotsPerTerminal) {}

std::size_t IdleRecordHistory::get_slot_index(std::uint32_t terminal_index, Tick tick) {
  const std::int64_t frame_number = tick.time_since_epoch().count() * kIdleFramesPerSecond / kTicksPerSecond;
  return terminal_index * kSlotsPerTerminal + static_cast<std::size_t>(frame_number) % kSlotsPerTerminal;
}

void IdleRecordHistory::add_records(NodeId source, Tick tick, std::span<const TaggedRecord> records) {
  if (get_next_idle_tick(tick - 1ms) != tick) {
    return;
  }
  for (const TaggedRecord& tagged : records) {
    if (const std::optional<std::uint32_t> index = terminals_.find_index(tagged.record.terminal, source)) {
      Slot& slot = slots_[get_slot_index(*index, tick)];
      slot.tick = tick;
      slot.record = tagged.record;
    }
  }
}

void IdleRecordHistory::discard_records() {
  for (Slot& slot : slots_) {
    slot.tick = Tick::min();
  }
}

StaticVector<const TerminalRecord*, kMaxZoneTerminals> IdleRecordHistory::find_zone_records(const ZoneConfig& zone,
                                                                                            Tick tick) const {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const ZoneTerminal& member : zone.terminals) {
    const Slot& slot = slots_[get_slot_index(*terminals_.find_index(member.terminal), tick)];
    if (slot.tick != tick) {
      return {};
    }
    records.push_back(&slot.record);
  }
  return records;
}

std::optional<Window> IdleRecordHistory::find_fault_window(const ZoneConfig& zone, Tick tick) const {
  const auto records = find_zone_records(zone, tick);
  const RecordSummary summary(as_span(records));
  if (!summary.has_usable_evidence()) {
    return std::nullopt;
  }
  const RuleResult result = evaluate_zone(zone.id, zone.kind, zone.settings, tick, summary);
  if (result.delayed_start) {
    return Window{zone.id, 1, *result.delayed_start};
  }
  return has_reportable_mismatch(zone.settings, as_span(records)) ? result.window : std::nullopt;
}

/// The substation gives a later fault another start.
bool IdleRecordHistory::shows_decided_bus_fault(const ZoneConfig& zone, Tick tick, Tick decided_start) const {
  const auto evaluate_tick = [&](Tick idle_tick) {
    const auto records = find_zone_records(zone, idle_tick);
    const RecordSummary summary(as_span(records));
    return summary.has_usable_evidence() ? evaluate_zone(zone.id, zone.kind, zone.settings, idle_tick, summary)
                                         : RuleResult{};
  };
  if (zone.kind != ZoneKind::bus) {
    return false;
  }
  const Window window{zone.id, 1, decided_start};
  if (const RuleResult result = evaluate_tick(tick); !result.is_healthy) {
    return result.window == window;
  }
  for (Tick earlier = get_next_idle_tick(tick - kMaxMismatchLag); earlier < tick;
       earlier = get_next_idle_tick(earlier)) {
    if (evaluate_tick(earlier).window == window) {
      return true;
    }
  }
  return false;
}

ZoneHealth IdleRecordHistory::evaluate_ticks(const ZoneConfig& zone, Tick decided_start, TickInterval& ticks) const {
  for (Tick tick = get_next_idle_tick(ticks.from - 1ms); tick < ticks.until; tick = get_next_idle_tick(tick)) {
    const auto records = find_zone_records(zone, tick);
    if (records.empty()) {
      return ZoneHealth::awaiting_records;
    }
    if (!is_proven_healthy(zone, tick, as_span(records)) && !shows_decided_bus_fault(zone, tick, decided_start)) {
      return ZoneHealth::unproven;
    }
    ticks.from = tick + 1ms;
  }
  return ZoneHealth::healthy;
}

}  // namespace wabp
