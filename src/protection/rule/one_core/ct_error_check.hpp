#pragma once

#include "protection/rule/differential.hpp"

namespace wabp {

/// Returns whether a branch's differential current may be the error of one end's CT that the record's error bound does
/// not cover; see docs/internals/one-core.md. No record may be missing.
bool may_be_ct_error(ZoneRecords records, unsigned operating_phases);

/// Returns whether `record` holds the uncompensated currents of a faulted bus section, so that its branch cannot be
/// judged until that fault has been cleared.
inline bool is_branch_suspended(const TerminalRecord* record) {
  return record->has_flag(TerminalFlag::bus_faulted) && !record->cores;
}

SaturationEvidence collect_saturation_evidence(ZoneRecords records);

}  // namespace wabp
