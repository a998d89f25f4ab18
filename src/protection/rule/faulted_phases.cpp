#include "protection/rule/faulted_phases.hpp"

#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// A phase whose voltage is near a zero at the inception draws little current until after the trip.
bool may_be_faulted(const ZoneSettings& settings, ZoneRecords records, const DifferentialValues& values) {
  std::int64_t charging_bound = 0;
  for (const TerminalRecord* record : records) {
    const unsigned through_phases = record->get_reverse_fault_phases() & record->currents.overcurrent_phases;
    if ((through_phases >> to_underlying(values.element) & 1U) != 0 &&
        values.operate_milli_pu <= values.restraint_milli_pu) {
      return false;
    }
    charging_bound += std::abs(record->currents.charging_bound * get_scale(record->currents));
  }
  return values.operate_milli_pu >
         std::max(settings.pickup_milli_pu / 2 + charging_bound * 1000 / kCurrentUnitsPerPu,
                  values.restraint_milli_pu * make_reporting_settings(settings).slope1_percent / 100);
}

}  // namespace

std::int64_t find_largest_phase_current(std::span<const DifferentialValues> values) {
  return std::max({values[0].operate_milli_pu, values[1].operate_milli_pu, values[2].operate_milli_pu});
}

unsigned find_dominant_phases(std::span<const DifferentialValues> values) {
  const std::int64_t largest_milli_pu = find_largest_phase_current(values);
  unsigned phases = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if (values[phase].operate_milli_pu > std::min(values[phase].threshold_milli_pu, largest_milli_pu / 2)) {
      phases |= 1U << phase;
    }
  }
  return phases;
}

unsigned find_open_phases(ZoneRecords records) {
  unsigned phases = kAllPhases;
  for (const TerminalRecord* record : records) {
    phases &= find_currentless_phases(record->currents);
  }
  return phases;
}

unsigned find_faulted_phases(const ZoneConfig& zone, const Evidence& evidence) {
  if (zone.kind != ZoneKind::line && zone.kind != ZoneKind::bus) {
    return 0;
  }
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const TaggedRecord& tagged : evidence.records) {
    records.push_back(&tagged.record);
  }
  const auto values = compute_differential(zone.settings, as_span(records));
  // The zone trips as soon as the first of a fault's phases reaches its threshold.
  unsigned phases = find_dominant_phases(values);
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if ((phases >> phase & 1U) == 0 && may_be_faulted(zone.settings, as_span(records), values[phase])) {
      phases |= 1U << (kPhaseCount + phase);
    }
  }
  return phases;
}

}  // namespace wabp
