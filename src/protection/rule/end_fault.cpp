#include "protection/rule/end_fault.hpp"

#include <algorithm>

#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

bool reads_closed(const TerminalRecord* record) { return record->has_flag(TerminalFlag::breaker_closed); }

/// A current before the fault proves that the breaker is closed, whatever its position reads.
bool has_idle_checkpoint(const ZoneSettings& settings, const TerminalRecord& record) {
  return std::ranges::any_of(record.checkpoints, [&](const Checkpoint& checkpoint) {
    return checkpoint.is_usable() && std::ranges::all_of(std::array{0, 1, 2}, [&](std::size_t phase) {
             return 1000 * compute_magnitude(decode_phase(checkpoint.currents, phase)) <
                    settings.pickup_milli_pu * kCurrentUnitsPerPu;
           });
  });
}

/// Returns whether a second closed breaker at the end of `record` may keep the element in service without it: that
/// breaker passes a current, or has another voltage.
bool has_independent_sibling(ZoneRecords records, const TerminalRecord& record) {
  return record.end.number != 0 && std::ranges::any_of(records, [&](const TerminalRecord* sibling) {
           return sibling != &record && sibling->end.number == record.end.number && reads_closed(sibling) &&
                  (has_current_change(sibling->direction) || record.since_age_ms < kPersistenceTickCount ||
                   is_voltage_change_smaller({.voltage_change = sibling->end.voltage_change}, record.end));
         });
}

bool may_breaker_be_open(const ZoneSettings& settings, ZoneRecords records, const TerminalRecord& record) {
  if (record.direction == Direction::open || record.has_flag(TerminalFlag::tripped)) {
    return false;
  }
  return (reads_closed(&record) ? has_independent_sibling(records, record)
                                : std::ranges::any_of(records, reads_closed)) &&
         has_idle_checkpoint(settings, record);
}

/// An open position is overruled only by a differential of the other CTs that operates, and a closed one only if they
/// are balanced.
bool is_fed_only_through(const ZoneSettings& settings, ZoneRecords records, const TerminalRecord& record) {
  // The terminal keeps its bound on the charging current, which the other ends supply if it is open.
  TerminalRecord idle = record;
  idle.currents = {.exponent = record.currents.exponent, .charging_bound = record.currents.charging_bound};
  if (idle.cores) {
    idle.cores = CoreEvidence{};
  }
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> others(records.begin(), records.end());
  std::ranges::replace(others, &record, &idle);
  if (reads_closed(&record)) {
    return is_part_balanced(settings, as_span(others));
  }
  return !make_differential(settings, as_span(others)).exceeds_threshold(100) ||
         (count_two_core_ends(records) > 0 && !operates_with_every_core(settings, as_span(others)));
}

}  // namespace

bool may_be_end_fault(const ZoneSettings& settings, ZoneRecords records) {
  return std::ranges::any_of(records, [&](const TerminalRecord* record) {
    return may_breaker_be_open(settings, records, *record) && is_fed_only_through(settings, records, *record);
  });
}

}  // namespace wabp
