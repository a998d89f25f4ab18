#pragma once

#include "platform/config/equipment_config.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {

/// Returns how a substation of `area`, or its switchyard, reaches the grid simulator.
SimulatedEquipmentConfig make_feed_config(const RunSetup& setup, AreaId area);

/// Creates a veth pair for each substation of this host, in a new network namespace. On one machine the calling process
/// moves there; on several, it and the station interfaces stay in the host's. Throws InputError if the run cannot have
/// a process bus.
void create_process_bus(RunSetup& setup);

std::vector<ChildProcess> start_switchyards(RunSetup& setup);

}  // namespace wabp
