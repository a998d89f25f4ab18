#include "testbed/launcher/dedicated_cores.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// For the grid simulator, the distributors, the agent, every log thread and the device interrupts.
constexpr std::size_t kMinSharedCoreCount = 4;
/// The nodes of areas without faults that one further shared core carries.
constexpr std::size_t kIdleNodesPerCore = 80;
/// The substations of one core wake on the same tick, and each delays the next by 15 to 30 us.
constexpr std::size_t kPreferredSubstationsPerCore = 10;
constexpr std::size_t kMaxSubstationsPerCore = 22;
/// The broadcasts of a handover occupy two threads.
constexpr std::size_t kMinEmulatorCoreCount = 3;
constexpr std::size_t kSubstationsPerEmulatorCore = 60;

std::optional<DedicatedCores> fit_areas(const Plan& plan, const std::set<AreaId>& areas, std::size_t core_count,
                                        const SchedulingOptions& options) {
  DedicatedCores cores{.master_core_count = 2 * areas.size()};
  std::size_t witness_count = 0;
  for (const AreaId area : areas) {
    witness_count += get_area(plan, area).witnesses.size();
    std::ranges::copy(get_area(plan, area).masters, std::inserter(cores.nodes, cores.nodes.end()));
    std::ranges::copy(get_served_substations(get_area(plan, area)), std::inserter(cores.nodes, cores.nodes.end()));
  }
  const std::size_t substation_count = cores.nodes.size() - cores.master_core_count;
  const auto count_cores = [&](std::size_t per_core) {
    return options.substation_core_count.value_or((substation_count + per_core - 1) / per_core);
  };
  const bool has_all_nodes = cores.nodes.size() == plan.nodes.size();
  const std::size_t frame_core_count = substation_count / kSubstationsPerEmulatorCore;
  cores.emulator_core_count = options.emulator_core_count.value_or(
      has_all_nodes ? kMinEmulatorCoreCount + frame_core_count : std::max(kMinEmulatorCoreCount, 1 + frame_core_count));
  const std::size_t used_count =
      cores.get_core_count() + kMinSharedCoreCount + (plan.nodes.size() - cores.nodes.size()) / kIdleNodesPerCore;
  if (areas.empty() || used_count + count_cores(kMaxSubstationsPerCore) > core_count) {
    return std::nullopt;
  }
  if (has_all_nodes) {
    // Witnesses have a higher priority, so several on one core can starve its other substations.
    const std::size_t preferred_count =
        options.substation_core_count.value_or(std::max(count_cores(kPreferredSubstationsPerCore), witness_count));
    cores.substation_core_count = std::min(preferred_count, core_count - used_count);
  }
  return cores;
}

}  // namespace

DedicatedCores plan_dedicated_cores(const Plan& plan, const std::set<AreaId>& active_areas, std::size_t core_count,
                                    const SchedulingOptions& options) {
  std::set<AreaId> all_areas;
  for (const AreaConfig& area : plan.areas) {
    all_areas.insert(area.id);
  }
  for (const std::set<AreaId>& areas : {all_areas, active_areas}) {
    if (std::optional<DedicatedCores> cores = fit_areas(plan, areas, core_count, options)) {
      return std::move(*cores);
    }
  }
  return {};
}

}  // namespace wabp
