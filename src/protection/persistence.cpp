#include "protection/persistence.hpp"

namespace wabp {
namespace {

constexpr auto kMinFlowingCurrent = static_cast<std::int64_t>(kMinActiveCurrentPu * kCurrentUnitsPerPu);
/// A flowing differential exceeds these shares of its phasor, and of the largest end's change.
constexpr std::int64_t kMinPhasorPercent = 20;
constexpr std::int64_t kMinLargestEndPercent = 25;

using Instant = std::array<std::int8_t, kPhaseCount> CurrentSamples::*;

/// Returns the differential of `phase` at `instant`, or 0 if it may be the error of a through current.
std::int64_t sum_samples(ZoneRecords records, Instant instant, std::size_t phase) {
  std::int64_t sum = 0;
  std::int64_t largest = 0;
  for (const TerminalRecord* record : records) {
    const std::int64_t value = record->samples ? (*record->samples.*instant)[phase] * record->samples->get_scale() : 0;
    sum += value;
    largest = std::max(largest, std::abs(value));
  }
  return 100 * std::abs(sum) > kMinLargestEndPercent * largest ? std::abs(sum) : 0;
}

/// Returns whether the differential of one phase flows at the tick of `records`, and did at `other_instant`.
bool is_flowing(ZoneRecords records, Instant other_instant) {
  std::int64_t phasor_magnitude = 0;
  std::int64_t flowing_current = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    IntegerPhasor phasor;
    for (const TerminalRecord* record : records) {
      phasor += decode_phase(record->currents, phase);
    }
    phasor_magnitude = std::max(phasor_magnitude, compute_magnitude(phasor));
    flowing_current = std::max(flowing_current, std::min(sum_samples(records, &CurrentSamples::present, phase),
                                                         sum_samples(records, other_instant, phase)));
  }
  return flowing_current > std::max(kMinFlowingCurrent, kMinPhasorPercent * phasor_magnitude / 100);
}

/// False for the records that releases up to 0.6.0 logged, and for a source without instantaneous values.
bool has_all_samples(ZoneRecords records) {
  return std::ranges::all_of(
      records, [](const TerminalRecord* record) { return record->samples || !has_current_change(record->direction); });
}

bool has_other_event(const TerminalRecord* record) {
  return record->samples ? record->samples->has_other_event
                         : record->direction == Direction::weak_infeed && record->since_age_ms >= kPersistenceTickCount;
}

}  // namespace

bool is_differential_persistent(const Evidence& evidence) {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const TaggedRecord& tagged : evidence.records) {
    records.push_back(&tagged.record);
  }
  return has_all_samples(as_span(records)) && is_flowing(as_span(records), &CurrentSamples::earlier);
}

bool may_be_pulse(ZoneRecords records) {
  const bool needs_persistence = std::ranges::any_of(records, has_other_event);
  return has_all_samples(records) &&
         !is_flowing(records, needs_persistence ? &CurrentSamples::earlier : &CurrentSamples::present);
}

}  // namespace wabp
