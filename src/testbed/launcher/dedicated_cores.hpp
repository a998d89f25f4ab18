#pragma once

#include <set>

#include "planning/planner/plan.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

/// journal/emulator-stalls.md has the measurements behind each default.
struct SchedulingOptions {
  /// Polling halves a master's median latency, but a polling master has no real-time priority. `automatic` selects it
  /// for a master with a dedicated core on an otherwise idle machine.
  PollingMode master_polling = PollingMode::automatic;
  bool uses_dedicated_cores = true;
  /// Of the dedicated cores; absent to derive them from the number of substations.
  std::optional<std::size_t> emulator_core_count;
  std::optional<std::size_t> substation_core_count;
  /// Keeps the dedicated cores from halting, which gains 0.03 ms of mean latency. Off because a busy host then stalls
  /// them for longer; turn it on where the cores are not shared with other virtual machines.
  bool is_idle_polling = false;
};

/// The nodes whose decision threads, and the emulator threads that serve them, run on cores that nothing else of the
/// run uses.
struct DedicatedCores {
  std::set<NodeId> nodes;
  std::size_t master_core_count = 0;
  std::size_t emulator_core_count = 0;
  /// With 0, the substations run on the shared cores, at a priority above the processes of the other areas.
  std::size_t substation_core_count = 0;
};

/// Selects all nodes if `core_count` suffices, otherwise those that serve `active_areas`, otherwise none.
DedicatedCores plan_dedicated_cores(const Plan& plan, const std::set<AreaId>& active_areas, std::size_t core_count,
                                    const SchedulingOptions& options);

}  // namespace wabp
