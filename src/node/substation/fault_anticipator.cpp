#include "node/substation/fault_anticipator.hpp"

#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// Bridges the time from a branch's last urgent record until the far end's records show its differential.
constexpr Duration kMaxSuspicionGap = 10ms;
/// An abrupt change at an older pickup is mostly the clearing of its fault.
constexpr int kMaxNewPickupAgeMs = 6;

}  // namespace

bool FaultAnticipator::is_suspected(const LocalZone& zone, Tick tick, std::span<const TerminalRecord> records,
                                    bool is_running) const {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> zone_records;
  for (const std::optional<std::size_t>& index : zone.terminal_indices) {
    if (index) {
      zone_records.push_back(&records[*index]);
    }
  }
  if (zone_records.size() < zone.terminal_indices.size()) {
    const auto is_end_suspected = [&](const std::optional<std::size_t>& index) {
      if (!index || records[*index].has_flag(TerminalFlag::tripped)) {
        return false;
      }
      const bool is_new = !records[*index].is_picked_up() || records[*index].since_age_ms < kMaxNewPickupAgeMs;
      return (is_new && station_.urgency_detector.get_urgency(*index) == Urgency::critical) ||
             (is_running && station_.far_ends.is_requested(*index, tick));
    };
    return is_branch_zone(*zone.config) && std::ranges::any_of(zone.terminal_indices, is_end_suspected);
  }
  if (std::ranges::none_of(as_span(zone_records), &TerminalRecord::is_picked_up)) {
    return false;
  }
  const ZoneConfig& config = *zone.config;
  const RuleResult result = evaluate_zone(config.id, config.kind, config.settings, tick, as_span(zone_records));
  return result.is_trip || result.delayed_start;
}

StaticVector<NodeId, kMaxStagedTargets> FaultAnticipator::find_due_targets(Tick tick,
                                                                           std::span<const TerminalRecord> records) {
  StaticVector<NodeId, kMaxStagedTargets> targets;
  for (std::size_t index = 0; index < zones_.size(); ++index) {
    Suspicion& suspicion = suspicions_[index];
    const bool is_running = std::chrono::abs(tick - suspicion.last_tick) <= kMaxSuspicionGap;
    if (!is_suspected(zones_[index], tick, records, is_running)) {
      continue;
    }
    const ZoneConfig& zone = *zones_[index].config;
    suspicion.last_tick = tick;
    if (!is_running) {
      suspicion.decision_tick = tick + (zone.kind == ZoneKind::breaker_failure ? 0ms : get_trip_delay(zone.settings));
    }
    if (tick < suspicion.decision_tick) {
      continue;
    }
    suspicion.decision_tick = Tick::max();
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (targets.size() < targets.capacity() && std::ranges::count(as_span(targets), breaker.substation) == 0) {
        targets.push_back(breaker.substation);
      }
    }
  }
  return targets;
}

}  // namespace wabp
