#include "testbed/launcher/dedicated_cores.hpp"

#include <algorithm>

#include "common/core/integer_division.hpp"

namespace wabp {
namespace {

/// For the grid simulator, the distributors, the agent, every log thread and the device interrupts.
constexpr std::size_t kMinSharedCoreCount = 2;
constexpr std::size_t kPreferredSharedCoreCount = 4;
/// The nodes of areas without faults that one further shared core carries.
constexpr std::size_t kIdleNodesPerCore = 80;
/// The substations of one core wake on the same tick, and each delays the next by 15 to 30 us.
constexpr std::size_t kPreferredSubstationsPerCore = 7;
constexpr std::size_t kMaxSubstationsPerCore = 23;
constexpr std::size_t kWitnessLoadInSubstations = 4;
/// The broadcasts of a handover occupy two threads.
constexpr std::size_t kMinEmulatorCoreCount = 3;
constexpr std::size_t kSubstationsPerEmulatorCore = 45;

struct CoreDemand {
  /// Starts at the minimum.
  std::size_t count = 0;
  std::size_t preferred_count = 0;
};

CoreDemand make_demand(std::optional<std::size_t> requested_count, std::size_t min_count, std::size_t preferred_count) {
  return {requested_count.value_or(min_count), requested_count.value_or(preferred_count)};
}

/// Gives one core to each of `demands` in turn.
void distribute_spare_cores(std::size_t spare_count, std::initializer_list<CoreDemand*> demands) {
  for (std::size_t round_count = spare_count; round_count > 0; --round_count) {
    for (CoreDemand* demand : demands) {
      if (spare_count > 0 && demand->count < demand->preferred_count) {
        ++demand->count;
        --spare_count;
      }
    }
  }
}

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
  const std::size_t idle_node_count = plan.nodes.size() - cores.nodes.size();
  const std::size_t frame_core_count = substation_count / kSubstationsPerEmulatorCore;
  CoreDemand emulator = make_demand(options.emulator_core_count, std::max(kMinEmulatorCoreCount, 1 + frame_core_count),
                                    kMinEmulatorCoreCount + frame_core_count);
  // Witnesses have a higher priority, so several on one core can starve its other substations.
  CoreDemand substations = make_demand(
      options.substation_core_count,
      divide_rounding_up(substation_count + kWitnessLoadInSubstations * witness_count, kMaxSubstationsPerCore),
      std::max(divide_rounding_up(substation_count, kPreferredSubstationsPerCore), witness_count));
  CoreDemand shared{
      idle_node_count == 0 ? kMinSharedCoreCount : kPreferredSharedCoreCount + idle_node_count / kIdleNodesPerCore,
      kPreferredSharedCoreCount};
  const std::size_t min_count = cores.master_core_count + emulator.count + substations.count + shared.count;
  if (areas.empty() || min_count > core_count) {
    return std::nullopt;
  }
  if (idle_node_count == 0) {
    distribute_spare_cores(core_count - min_count, {&substations, &emulator, &shared, &substations});
    cores.substation_core_count = substations.count;
  }
  cores.emulator_core_count = emulator.count;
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
