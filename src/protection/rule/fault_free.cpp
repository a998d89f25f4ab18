#include "protection/rule/fault_free.hpp"

#include <algorithm>

namespace wabp {
namespace {

bool is_conclusive(const TerminalRecord& record, std::size_t index, bool allows_undervoltage) {
  if (index >= record.checkpoints.size() || !record.checkpoints[index].is_usable()) {
    return false;
  }
  const CheckpointCondition condition = record.checkpoints[index].get_condition();
  return condition != CheckpointCondition::inconclusive &&
         (allows_undervoltage || condition != CheckpointCondition::undervoltage);
}

bool is_bus_fault_free(ZoneRecords records, std::size_t index, bool allows_undervoltage) {
  bool has_checkpoints = false;
  for (const TerminalRecord* record : records) {
    if (record->checkpoints.empty()) {
      continue;
    }
    if (!is_conclusive(*record, index, allows_undervoltage) ||
        record->checkpoints[index].get_condition() == CheckpointCondition::bus_unbalanced) {
      return false;
    }
    has_checkpoints = true;
  }
  return has_checkpoints;
}

bool exceeds_dropout(const ZoneSettings& settings, ZoneRecords records, std::size_t index) {
  return make_checkpoint_differential(settings, records, index).exceeds_characteristic(kDropoutPercent);
}

bool is_branch_fault_free(ZoneSettings settings, ZoneRecords records, std::size_t index, bool allows_undervoltage) {
  for (const TerminalRecord* record : records) {
    if (!is_conclusive(*record, index, allows_undervoltage)) {
      return false;
    }
    // The restraint of a through fault would mask a weak fault.
    if (record->checkpoints[index].has_overcurrent()) {
      settings.slope1_percent = 0;
    }
  }
  return !exceeds_dropout(settings, records, index) &&
         !exceeds_dropout(make_reporting_settings(settings), records, index);
}

[[gnu::noinline]] Tick find_fault_free_checkpoint(const ZoneConfig& zone, Tick tick, ZoneRecords records,
                                                  Tick known_tick, bool allows_undervoltage) {
  Tick checkpoint_tick = get_checkpoint_tick(tick);
  for (std::size_t index = 0; index < get_checkpoint_count(zone.settings) && checkpoint_tick > known_tick; ++index) {
    if (zone.kind == ZoneKind::bus ? is_bus_fault_free(records, index, allows_undervoltage)
                                   : is_branch_fault_free(zone.settings, records, index, allows_undervoltage)) {
      return checkpoint_tick;
    }
    checkpoint_tick -= kCheckpointInterval;
  }
  return known_tick;
}

}  // namespace

Tick find_fault_free_tick(const ZoneConfig& zone, Tick tick, const RecordSummary& summary, const RuleResult& result,
                          Tick known_tick) {
  const ZoneRecords records = summary.get_records();
  const bool is_bus = zone.kind == ZoneKind::bus;
  if (result.is_healthy && !summary.has_undervoltage() && (is_bus || !exceeds_pickup(zone.settings, records, 100))) {
    return std::max(tick, known_tick);
  }
  return find_fault_free_checkpoint(zone, tick, records, known_tick, false);
}

Tick find_inception_bound(const ZoneConfig& zone, Tick tick, ZoneRecords records, Tick known_tick) {
  return find_fault_free_checkpoint(zone, tick, records, known_tick, true);
}

}  // namespace wabp
