#pragma once

#include "planning/planner/output/wiring_matcher.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

/// Copies from a node's `existing` configuration what does not follow from a plan: [admin], [outstation], and [runtime]
/// without its addresses and key file.
void copy_site_settings(const MasterDaemonConfig& existing, MasterDaemonConfig& config);

/// Also copies [substation.measurement] and [equipment], in which each input and output stays with its device. Throws
/// InputError if a CT with an input has an unknown direction.
void copy_site_settings(const SubstationDaemonConfig& existing, const WiringChanges& wiring,
                        SubstationDaemonConfig& config);

}  // namespace wabp
