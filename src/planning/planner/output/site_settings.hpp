#pragma once

#include "platform/config/daemon_config.hpp"

namespace wabp {

/// Each copies from a node's `existing` configuration what does not follow from a plan: [admin], [runtime] without its
/// addresses and key file, and a substation's [equipment] and [substation.measurement]. The equipment follows the new
/// names of buses, terminals and disconnectors, and keeps the order of its GOOSE trip data set.
void copy_site_settings(const MasterDaemonConfig& existing, MasterDaemonConfig& config);
void copy_site_settings(const SubstationDaemonConfig& existing, SubstationDaemonConfig& config);

}  // namespace wabp
