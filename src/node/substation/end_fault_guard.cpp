#include "node/substation/end_fault_guard.hpp"

#include "protection/rule/end_fault.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// Exceeds the time from a trip to its breaker-failure stage.
constexpr std::chrono::milliseconds kSeparationLifetime = 1s;

}  // namespace

EndFaultGuard::Records EndFaultGuard::find_newest_records(const ZoneConfig& zone, const Evidence& evidence,
                                                          Tick last_tick) const {
  const Tick oldest_tick = std::max(evidence.tick, last_tick - static_cast<int>(kMaxBlockTickCount) * 1ms);
  for (Tick tick = last_tick; tick > oldest_tick; tick -= 1ms) {
    const std::span<const TerminalRecord> local_records = history_.find_records(tick);
    Records records;
    for (const ZoneTerminal& member : zone.terminals) {
      const auto local = std::ranges::find(local_records, member.terminal, &TerminalRecord::terminal);
      records.push_back(local != local_records.end() ? &*local : far_ends_.find_record(member.terminal, tick));
    }
    if (std::ranges::all_of(as_span(records), [](const auto* record) { return record && record->is_usable(); })) {
      return records;
    }
  }
  return list_records(evidence);
}

bool EndFaultGuard::has_stayed_separated(std::size_t terminal_index, Tick last_tick) const {
  const std::span<const TerminalRecord> records = history_.find_records(last_tick);
  const Tick until = separated_until_[terminal_index];
  return until - kSeparationLifetime <= last_tick && last_tick < until && !records.empty() &&
         records[terminal_index].is_usable() &&
         (records[terminal_index].get_conduction() == Conduction::idle ||
          records[terminal_index].get_conduction() == Conduction::idle_without_position);
}

bool EndFaultGuard::try_withhold_trip(const ZoneConfig& zone, const ZoneSettings& settings, const Decision& decision,
                                      const Evidence& evidence, Tick last_tick) {
  StaticVector<std::size_t, kMaxZoneTerminals> indexes;
  for (const TerminalId breaker : decision.breakers) {
    if (const auto terminal = std::ranges::find(config_.terminals, breaker, &TerminalConfig::id);
        terminal != config_.terminals.end() && indexes.size() < indexes.capacity()) {
      indexes.push_back(terminal - config_.terminals.begin());
    }
  }
  if (zone.kind == ZoneKind::breaker_failure) {
    return !indexes.empty() && std::ranges::all_of(as_span(indexes), [&](std::size_t index) {
      return has_stayed_separated(index, last_tick);
    });
  }
  if (!is_branch_zone(zone) || indexes.empty()) {
    return false;
  }
  const Records records = find_newest_records(zone, evidence, last_tick);
  const bool is_separated = std::ranges::all_of(as_span(records), [&](const TerminalRecord* record) {
    return std::ranges::count(config_.terminals, record->terminal, &TerminalConfig::id) == 0 ||
           is_separated_from_fault(settings, as_span(records), *record);
  });
  for (const std::size_t index : indexes) {
    separated_until_[index] = is_separated ? last_tick + kSeparationLifetime : Tick{};
  }
  return is_separated;
}

}  // namespace wabp
