#pragma once

#include <optional>

#include "common/core/refusal.hpp"
#include "protection/rule/differential.hpp"

// Whether the clocks of a branch's ends agree, from its own voltages and currents; see docs/internals/clocks.md. The
// functions are pure, in integer arithmetic, and defined for any values in `records`. No record may be missing.

namespace wabp {

/// The differential elements must be secure for this time difference between the ends' records.
inline constexpr std::chrono::microseconds kMaxMisalignment = 600us;

/// Returns whether a checkpoint shows a healthy branch whose ends are more than kMaxMisalignment apart, or an end
/// has no proof that they are under a cycle apart.
bool is_misaligned(ZoneRecords records);

/// Returns how far two ends' clocks can be from whole cycles apart, if their angles show under a quarter of one.
std::optional<std::chrono::microseconds> bound_phase_offset(VoltageAngle local, VoltageAngle remote);

/// Returns whether two ends' known angles are over a quarter of a cycle apart, as with a reversed VT.
bool are_angles_opposed(VoltageAngle local, VoltageAngle remote);

/// Returns the largest TerminalRecord::unit_skew.
std::chrono::microseconds bound_unit_skew(ZoneRecords records);

/// Returns false if the ends are in different substations, and no checkpoint shows that their VTs have the same
/// polarity.
bool are_polarities_verified(ZoneRecords records);

/// Returns whether a rotation that the checkpoints do not rule out makes the ends' currents sum to zero.
bool is_mismatch_a_rotation(Tick tick, ZoneRecords records);

/// Returns why the branch must not trip, if clock errors may be the cause of its differential current.
std::optional<RefusalReason> find_alignment_defect(const ZoneSettings& settings, Tick tick, ZoneRecords records);

}  // namespace wabp
