#pragma once

#include "protection/rule/one_core/branch_sums.hpp"

// Checks a CT's reading against the voltages at a branch's ends and the state of its poles.
namespace wabp {

/// Returns whether the voltages show that no error of the end's CT explains the differential current.
bool is_cleared_by_voltages(const BranchSums& branch, const TerminalRecord& end, std::int64_t impedance_error_per_mille,
                            std::int64_t margin = 0);

/// Without a bus sum, any reading may be a spurious current, unless the voltages are not those of a healthy branch.
/// The residual's direction is not tested: only a second failure, that of a VT, could falsify it too.
bool may_be_spurious(const BranchSums& branch, const TerminalRecord& end);

/// A position that reads open may be late or wrong, and the CT may have opened unnoticed while it carried no current.
/// The end's bus then has the voltage that the other ends give for a healthy branch.
bool may_conduct_unmeasured(const BranchSums& branch, const TerminalRecord& end);

/// A pole that has just opened changes the voltage by at most the share by which it changes the current. A larger
/// share than that of a settled current is left to may_have_open_pole().
std::int64_t bound_opening_residual(const BranchSums& branch, const TerminalRecord& end, std::size_t phase);

/// Returns whether the other ends' current in an operating phase may have ended, or begun, since a checkpoint.
bool may_have_open_pole(const BranchSums& branch, const TerminalRecord& end);

/// Returns whether a phase of a loaded branch has no current at the other ends, now or at a checkpoint. A pole is
/// then open or has just closed, unless a bolted fault has taken the current of an end without a source.
bool has_interrupted_phase(const BranchSums& branch, const TerminalRecord& end);

}  // namespace wabp
