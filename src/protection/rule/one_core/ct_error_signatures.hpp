#pragma once

#include "protection/rule/one_core/branch_sums.hpp"

// Checks whether the currents at a branch's ends fit an open, reversed, scaled or saturated CT.
namespace wabp {

/// For evidence that the substation derives from a straight ramp.
bool has_ramp_evidence(const BranchSums& branch, const TerminalRecord& end, unsigned bits);

/// No failed or saturated CT reads more than the other ends' current.
bool reads_most(const BranchSums& branch, const TerminalRecord& end);

/// A closure at the end's bus points to a fault behind it only if the branch was already energized.
bool may_have_external_fault(const BranchSums& branch, const TerminalRecord& end);

/// Returns whether the end reads the other ends' current like a saturated CT whose loss cancels in its bus sum. The
/// DC offset of a closure can cause that without any fault.
bool may_hide_saturation(const BranchSums& branch, const TerminalRecord& end);

bool resembles_open_ct(const BranchSums& branch, const TerminalRecord& end, std::int64_t tolerance);

/// Returns whether the end reads the settled current that the other ends measure, with a gain within the limits.
bool resembles_scaled_ct(const BranchSums& branch, const TerminalRecord& end, std::int64_t min_gain_per_mille,
                         std::int64_t max_gain_per_mille, std::int64_t tolerance);

/// Saturation of either end's CT rotates a gain error out of resembles_scaled_ct(). In an overcurrent, only unequal
/// infeeds exclude that, if the smaller does not lead the larger as a saturated CT's reading does.
bool resembles_gain_error_with_saturation(const BranchSums& branch, const TerminalRecord& end);

/// Returns whether the end's settled reading is too large for any gain error of the other ends' current. The gain
/// also multiplies the charging current, of which a gain of 2 leaves one multiple uncompensated, and a reversal two.
bool exceeds_max_ct_gain(const BranchSums& branch, const TerminalRecord& end);

bool may_be_reversed(const BranchSums& branch, const TerminalRecord& end);

/// A reversed CT reads half of the differential current, apart from the compensation of its charging current.
bool resembles_reversed_ct(const BranchSums& branch, const TerminalRecord& end, std::int64_t tolerance);

/// Like resembles_reversed_ct(), within the accuracy of the instruments. A clock error mostly rotates the ends'
/// currents, so the tolerance is smaller in the direction of the differential current than across it.
bool equals_reversed_ct(const BranchSums& branch, const TerminalRecord& end);

/// If a disturbance preceded the ramp of the differential current, no checkpoint need hold the current that a
/// reversal leaves in the phasor filter. The reversed CT's step still equals that of the other ends,
/// unless it has reversed the waveform of a through fault.
bool has_reversed_ramp(const BranchSums& branch, const TerminalRecord& end);

/// For a CT that has shown no distortion, and reads part of the other ends' current leaving the branch.
bool excludes_saturation_by_angle(const BranchSums& branch, const TerminalRecord& end);

}  // namespace wabp
