#include "testbed/launcher/process_bus_setup.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "planning/planner/node_config.hpp"
#include "testbed/process_bus/switchyard.hpp"

namespace wabp {
namespace {

constexpr ProcessClass kSwitchyardProcess{35, 6};
/// A tick's last frame leaves about 17 us later for each further switchyard of a process.
constexpr std::size_t kSwitchyardsPerProcess = 12;

std::vector<NodeId> list_host_substations(const RunSetup& setup, const AreaConfig& area) {
  std::vector<NodeId> substations = area.substations;
  std::erase_if(substations,
                [&](NodeId node) { return setup.placement.get_location(node).host_index != setup.host_index; });
  return substations;
}

}  // namespace

SimulatedEquipmentConfig make_feed_config(const RunSetup& setup, AreaId area) {
  return {.distributor_address = to_string(setup.placement.distributors[to_underlying(area)].address),
          .seed = static_cast<std::int64_t>(setup.scenario.seed),
          .one_core_percent = setup.scenario.one_core_percent};
}

void create_process_bus(RunSetup& setup) {
  if (setup.is_distributed() && ::geteuid() != 0) {
    throw InputError("--process-bus with --hosts needs root, to add interfaces to the host's network namespace");
  }
  const NetworkNamespace host_namespace;
  if (!enter_network_namespace()) {
    throw InputError(fmt::format("--process-bus: cannot create a network namespace: {}", std::strerror(errno)));
  }
  std::vector<VirtualLink> links;
  for (const AreaConfig& area : setup.plan.areas) {
    std::ranges::transform(list_host_substations(setup, area), std::back_inserter(links), get_process_bus_link);
  }
  create_virtual_links(links, setup.output_directory / "record", setup.is_distributed() ? &host_namespace : nullptr);
  if (setup.is_distributed()) {
    setup.yard_namespace = std::make_unique<NetworkNamespace>();
    host_namespace.enter_namespace();
  }
}

std::vector<ChildProcess> start_switchyards(RunSetup& setup) {
  std::vector<ChildProcess> processes;
  for (const AreaConfig& area : setup.plan.areas) {
    std::vector<SubstationConfig> substations;
    const std::vector<NodeId> host_substations = list_host_substations(setup, area);
    for (const NodeId substation : host_substations) {
      substations.push_back(make_substation_config(setup.plan, substation));
      if (substations.size() < kSwitchyardsPerProcess && substation != host_substations.back()) {
        continue;
      }
      const ThreadScheduling scheduling = setup.scheduler.assign_process(kSwitchyardProcess);
      processes.push_back(ChildProcess::fork_function("wabp-switchyard", [&]() -> int {
        apply_scheduling(scheduling);
        run_switchyards(substations, make_feed_config(setup, area.id), setup.yard_namespace.get());
      }));
      substations.clear();
    }
  }
  return processes;
}

}  // namespace wabp
