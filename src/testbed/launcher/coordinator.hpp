#pragma once

#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/worker_process.hpp"

namespace wabp {

/// Runs the scenario against the agents of all hosts, and writes the coordinator's part of the record. Returns once
/// every host has written its own or is lost. Throws std::runtime_error if the testbed's own processes fail.
/// Takes the channel of `local_agent`, which must lead a process group. The calling process must have one thread.
/// The result is empty in a run on several machines.
std::vector<CommandDelivery> run_coordinator(RunSetup& setup, WorkerProcess& local_agent);

}  // namespace wabp
