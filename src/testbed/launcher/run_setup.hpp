#pragma once

#include "testbed/launcher/host_scheduler.hpp"
#include "testbed/launcher/placement.hpp"
#include "testbed/process_bus/virtual_links.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

struct ProgramPaths {
  std::filesystem::path master;
  std::filesystem::path substation;
  std::filesystem::path injection_library;
  std::filesystem::path clock_supervisor;
};

/// Finds the files relative to the running executable. Throws std::runtime_error if one is missing.
ProgramPaths find_programs();

/// What every process of one host knows about the run.
struct RunSetup {
  Scenario scenario;
  Plan plan;
  Topology topology;
  Placement placement;
  std::size_t host_index = 0;
  std::filesystem::path output_directory;
  SchedulingOptions scheduling;
  bool has_process_bus = false;
  std::optional<std::uint16_t> outstation_port;
  DelayMode delay_mode = DelayMode::added;
  Duration join_timeout{};
  /// The output directory holds the files of this host's earlier session of the same run.
  bool has_kept_files = false;
  /// Holds the switchyards' interfaces in a run on several machines.
  std::unique_ptr<NetworkNamespace> yard_namespace;
  ProgramPaths programs;
  HostScheduler scheduler;
  ThreadScheduling coordinator_scheduling;

  const Host& get_host() const { return placement.hosts[host_index]; }
  const Host& get_coordinator() const { return placement.hosts[placement.grid_service.host_index]; }
  bool is_coordinator() const { return host_index == placement.grid_service.host_index; }
  bool is_distributed() const { return placement.hosts.size() > 1; }
  bool is_busy_polling(NodeId node) const;

  /// Returns a hash that differs between hosts whose scenarios, plans, placements or delay modes differ.
  std::uint64_t compute_fingerprint() const;

  /// Raises each area's clock bounds so that they cover its element of `clock_errors`.
  void apply_clock_errors(const std::vector<Duration>& clock_errors);
};

}  // namespace wabp
