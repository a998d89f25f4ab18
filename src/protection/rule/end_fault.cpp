#include "protection/rule/end_fault.hpp"

#include <algorithm>

#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/instant_currents.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

/// Above what the errors of two VTs and of a clock make of equal changes in a fault's second tick.
constexpr int kRefutingChangePercent = 150;
/// Above the noise of a phasor.
constexpr std::int64_t kMinMeasurableLoad = kCurrentUnitsPerPu / 50;

bool reads_closed(const TerminalRecord* record) { return record->has_flag(TerminalFlag::breaker_closed); }

std::int64_t compute_largest_current(const Checkpoint& checkpoint) {
  return std::max({compute_magnitude(decode_phase(checkpoint.currents, 0)),
                   compute_magnitude(decode_phase(checkpoint.currents, 1)),
                   compute_magnitude(decode_phase(checkpoint.currents, 2))});
}

bool has_new_current(const TerminalRecord& record) {
  const Conduction conduction = record.get_conduction();
  return conduction == Conduction::rising || conduction == Conduction::resumed ||
         conduction == Conduction::resumed_after_load;
}

std::int64_t get_idle_current_limit(const ZoneSettings& settings) {
  return std::int64_t{settings.pickup_milli_pu} * kCurrentUnitsPerPu / 1000;
}

bool is_checkpoint_usable(ZoneRecords records, std::size_t index) {
  return std::ranges::all_of(records, [index](const TerminalRecord* record) {
    return index < record->checkpoints.size() && record->checkpoints[index].is_usable();
  });
}

/// Returns whether the other CTs measured most of the current of `record` at that checkpoint, which therefore passed
/// its breaker. The load of a second breaker can restrain a checkpoint that holds an end fault's current.
bool has_through_current(ZoneRecords records, const TerminalRecord& record, std::size_t index) {
  return std::ranges::all_of(std::array{0, 1, 2}, [&](std::size_t phase) {
    IntegerPhasor sum;
    for (const TerminalRecord* terminal : records) {
      sum += decode_phase(terminal->checkpoints[index].currents, phase);
    }
    return 2 * compute_magnitude(sum) < compute_largest_current(record.checkpoints[index]);
  });
}

/// A through current without a pause proves that the breaker is closed, whatever its position reads.
bool is_proven_closed(const ZoneSettings& settings, ZoneRecords records, const TerminalRecord& record) {
  // Without a pause between the checkpoints, any load that the CTs can measure will do.
  const std::int64_t least_load =
      record.get_conduction() == Conduction::steady ? kMinMeasurableLoad : get_idle_current_limit(settings);
  bool has_load = false;
  for (std::size_t index = 0; index < record.checkpoints.size(); ++index) {
    const Checkpoint& checkpoint = record.checkpoints[index];
    if (checkpoint.is_usable() && compute_largest_current(checkpoint) < least_load) {
      return false;
    }
    has_load |= is_checkpoint_usable(records, index) && has_through_current(records, record, index);
  }
  return has_load && !has_new_current(record);
}

/// Returns whether another end that is closed and feeds nothing is less disturbed than `record`, and so is not
/// connected to it. An end that may be open proves nothing, because the element may be closing onto its own fault.
bool has_separate_live_end(ZoneRecords records, const TerminalRecord& record) {
  return std::ranges::any_of(records, [&](const TerminalRecord* other) {
    if (other == &record || (other->end.number != 0 && other->end.number == record.end.number) ||
        !reads_closed(other) || other->has_flag(TerminalFlag::instrument_failed) || other->end.is_isolated) {
      return false;
    }
    const Conduction conduction = other->get_conduction();
    const bool is_passive =
        conduction == Conduction::passive || conduction == Conduction::idle_and_closed ||
        (conduction == Conduction::steady && (other->direction == Direction::none || other->end.number != 0));
    // An end fault has the voltage of `record`, so a much larger change elsewhere refutes it from the first tick.
    const bool is_refuted = other->direction == Direction::weak_infeed &&
                            100 * other->end.voltage_change > kRefutingChangePercent * (record.end.voltage_change + 1);
    const bool is_undecided = record.get_conduction() == Conduction::rising && !is_refuted;
    return record.get_conduction() == Conduction::resumed_after_load ||
           (is_passive && (is_undecided || is_voltage_change_smaller(other->end, record.end)));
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

/// Returns whether `other` has lost its voltage, and much more of it than `record`, as the load of a radial line does.
/// A restrike of `record` then trips no live plant.
bool has_lost_voltage(const TerminalRecord& other, const TerminalRecord& record) {
  constexpr double kMinLostVoltagePu = 0.8;
  return other.end.voltage_change > kMinLostVoltagePu * EndState::kChangeUnitsPerPu &&
         100 * other.end.voltage_change > kRefutingChangePercent * record.end.voltage_change;
}

bool may_breaker_be_open(const ZoneSettings& settings, ZoneRecords records, const TerminalRecord& record) {
  if (record.direction == Direction::open || record.has_flag(TerminalFlag::tripped)) {
    return false;
  }
  if (record.get_conduction() == Conduction::resumed_while_open) {
    return std::ranges::any_of(records, [&](const TerminalRecord* other) {
      return other != &record && reads_closed(other) && !has_lost_voltage(*other, record);
    });
  }
  // Without a trip delay, the zone's own fault has already tripped it, so there is no restrike to trip.
  if (record.get_conduction() == Conduction::resumed_after_fault && get_trip_delay(settings) > 0ms) {
    if (reads_closed(&record)) {
      return has_separate_live_end(records, record) || has_independent_sibling(records, record);
    }
    return std::ranges::any_of(
        records, [&](const TerminalRecord* other) { return reads_closed(other) && !has_lost_voltage(*other, record); });
  }
  return (reads_closed(&record) ? has_independent_sibling(records, record) ||
                                      (has_new_current(record) && has_separate_live_end(records, record))
                                : std::ranges::any_of(records, reads_closed)) &&
         !is_proven_closed(settings, records, record);
}

/// Returns whether the sum of `others` may be the load that the breaker of `record` has just interrupted.
bool may_be_decaying_load(const ZoneSettings& settings, ZoneRecords others, const TerminalRecord& record) {
  std::int64_t load_current = 0;
  for (const Checkpoint& checkpoint : record.checkpoints) {
    load_current = std::max(load_current, checkpoint.is_usable() ? compute_largest_current(checkpoint) : 0);
  }
  return record.get_conduction() == Conduction::resumed_after_load &&
         std::ranges::all_of(std::array{0, 1, 2}, [&](std::size_t phase) {
           return compute_magnitude(sum_phase(others, phase)) < load_current + get_idle_current_limit(settings);
         });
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
  if (may_be_decaying_load(settings, as_span(others), record)) {
    return true;
  }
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

bool is_separated_from_fault(const ZoneSettings& settings, ZoneRecords records, const TerminalRecord& far) {
  return far.get_conduction() == Conduction::idle_without_position && !far.has_flag(TerminalFlag::instrument_failed) &&
         std::ranges::any_of(records, [&](const TerminalRecord* record) {
           return has_new_current(*record) && is_voltage_change_smaller(far.end, record->end) &&
                  is_fed_only_through(settings, records, *record);
         });
}

}  // namespace wabp
