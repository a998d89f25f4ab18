#pragma once

#include "protection/rule/differential.hpp"

namespace wabp {

/// Returns whether a transformer's ends are in two substations, of which neither can follow its tap, and a ratio or
/// an angle other than the planned one explains its differential current. No record may be missing.
bool may_be_remote_tap_error(const ZoneSettings& settings, ZoneRecords records);

}  // namespace wabp
