#pragma once

#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

/// The exit statuses of run_host_agent(), which equal those of `wabp run`.
enum class AgentStatus : int { finished = 0, bad_input = 2, failed = 3 };

/// Joins the run, starts this host's nodes, emulator shards and distributors, applies the coordinator's scenario
/// actions to them, and writes this host's record. The calling process must have one thread.
AgentStatus run_host_agent(RunSetup& setup, ControlChannel& coordinator);

}  // namespace wabp
