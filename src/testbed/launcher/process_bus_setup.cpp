#include "testbed/launcher/process_bus_setup.hpp"

#include <fmt/core.h>

#include "core/errors.hpp"
#include "planner/node_config.hpp"
#include "testbed/process_bus/switchyard.hpp"

namespace wabp {
namespace {

constexpr ProcessClass kSwitchyardProcess{35, 6};
/// A tick's last frame leaves about 17 us later for each further switchyard of a process.
constexpr std::size_t kSwitchyardsPerProcess = 12;

}  // namespace

SimulatedEquipmentConfig make_feed_config(const RunSetup& setup, AreaId area) {
  return {.distributor_address = to_string(setup.placement.distributors[to_underlying(area)].address),
          .seed = static_cast<std::int64_t>(setup.scenario.seed),
          .one_core_percent = setup.scenario.one_core_percent};
}

void create_process_bus(const RunSetup& setup) {
  if (!enter_network_namespace()) {
    throw InputError(fmt::format("--process-bus: cannot create a network namespace: {}", std::strerror(errno)));
  }
  std::vector<VirtualLink> links;
  for (const AreaConfig& area : setup.plan.areas) {
    std::ranges::transform(area.substations, std::back_inserter(links), get_process_bus_link);
  }
  create_virtual_links(links, setup.output_directory / "record");
}

std::vector<ChildProcess> start_switchyards(RunSetup& setup) {
  std::vector<ChildProcess> processes;
  for (const AreaConfig& area : setup.plan.areas) {
    std::vector<SubstationConfig> substations;
    for (const NodeId substation : area.substations) {
      substations.push_back(make_substation_config(setup.plan, substation));
      if (substations.size() < kSwitchyardsPerProcess && substation != area.substations.back()) {
        continue;
      }
      const ThreadScheduling scheduling = setup.scheduler.assign_process(kSwitchyardProcess);
      processes.push_back(ChildProcess::fork_function("wabp-switchyard", [&]() -> int {
        apply_scheduling(scheduling);
        run_switchyards(substations, make_feed_config(setup, area.id));
      }));
      substations.clear();
    }
  }
  return processes;
}

}  // namespace wabp
