#pragma once

#include "common/core/config.hpp"
#include "common/core/decision.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {

/// Returns the bit set of the phases in which the complete `evidence` of a trip of `zone` shows fault current. It is 0
/// if the zone's differential does not identify the breakers' poles: for a transformer or a breaker-failure stage.
/// Bits 3 to 5 are the phases with a smaller differential current, which a fault that spreads or an error can cause.
unsigned find_faulted_phases(const ZoneConfig& zone, const Evidence& evidence);

/// `values` are those of Differential::get_values().
std::int64_t find_largest_phase_current(std::span<const DifferentialValues> values);
/// Returns the bit set of the phases that exceed their threshold, or half of the largest differential current.
unsigned find_dominant_phases(std::span<const DifferentialValues> values);

/// The lowest CurrentThresholds::detector.
inline constexpr std::int64_t kMaxOpenPoleCurrent = kCurrentUnitsPerPu / 20;

/// Returns the bit set of the phases in which `currents` are those of an open pole.
template <class Mantissa>
unsigned find_currentless_phases(const BlockCurrents<Mantissa>& currents) {
  const std::int64_t limit = kMaxOpenPoleCurrent + std::abs(currents.charging_bound * get_scale(currents));
  unsigned phases = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    phases |= compute_magnitude(decode_phase(currents, phase)) < limit ? 1U << phase : 0U;
  }
  return phases;
}

/// Returns the bit set of the phases without current at any terminal. No record may be missing.
unsigned find_open_phases(ZoneRecords records);

}  // namespace wabp
