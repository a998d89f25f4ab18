#pragma once

#include "protection/differential.hpp"

namespace wabp {

/// Returns whether a branch's differential current may be the error of one end's CT that the record's error bound does
/// not cover; see docs/fault-rule.md. No record may be missing.
bool may_be_ct_error(ZoneRecords records);

/// Returns whether every bus sum and the voltages agree that no saturated CT causes a branch's differential current.
bool excludes_saturation(ZoneRecords records);

}  // namespace wabp
