#pragma once

#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

/// How long after the first host the last one may be started.
inline constexpr std::chrono::seconds kJoinTimeout{300};

/// Runs the grid simulator and the scenario against the agents of all hosts, and writes their part of the record.
/// Returns once every host has written its own. Throws std::runtime_error if a host fails or never joins.
/// The result is empty in a run on several machines.
std::vector<CommandDelivery> run_coordinator(RunSetup& setup, ControlChannel local_agent);

}  // namespace wabp
