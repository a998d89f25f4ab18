#pragma once

#include "testbed/feed/grid_feed.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {

/// Starts the sequencer and the reference replica on threads of the calling process. `setup` must outlive the result.
GridFeed start_grid_feed(const RunSetup& setup);

/// Forks the replica of each area whose distributor is on this host. A replica may be killed and started again.
std::vector<ChildProcess> start_grid_replicas(RunSetup& setup);

}  // namespace wabp
