#pragma once

#include "testbed/checker/checker.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

struct LaunchOptions {
  std::filesystem::path output_directory;
  /// Both are empty for a run on one machine.
  std::filesystem::path hosts_file;
  std::string host_name;
  /// How long the coordinator waits for the other hosts before it starts without them, and they for it.
  std::chrono::seconds join_timeout{300};
  SchedulingOptions scheduling;
  /// Puts the Sampled Values and GOOSE adapters on every fault's path. Off by default, because it needs a network
  /// namespace and more cores; turn it on to test those adapters under load. See journal/process-bus-storm.md.
  bool has_process_bus = false;
  /// Each master serves IEC 60870-5-104 to this machine, at this port plus its index among the masters.
  std::optional<std::uint16_t> outstation_port;
  DelayMode delay_mode = DelayMode::added;
  CheckOptions check;
};

/// Runs `scenario`, or this host's share of it, on real processes. A run on one machine is then judged and reported.
/// Returns the exit status. The calling process must have one thread; SIGINT and SIGTERM end it with all its children.
int launch_scenario(Scenario scenario, const LaunchOptions& options);

}  // namespace wabp
