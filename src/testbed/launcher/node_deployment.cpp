#include "testbed/launcher/node_deployment.hpp"

#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "testbed/emulator/emulator_shard.hpp"
#include "testbed/launcher/process_bus_setup.hpp"
#include "testbed/process_bus/switchyard.hpp"

namespace wabp {
namespace {

std::map<NodeId, ThreadScheduling> assign_nodes(RunSetup& setup) {
  std::map<NodeId, ThreadScheduling> schedulings;
  std::vector<NodeId> nodes = setup.placement.get_host_nodes(setup.host_index);
  std::ranges::stable_sort(nodes, std::greater<>(),
                           [&](NodeId node) { return estimate_load_weight(setup.plan, node); });
  for (const NodeId node : nodes) {
    schedulings[node] = setup.scheduler.assign_node(setup.plan, node);
  }
  return schedulings;
}

}  // namespace

void write_node_files(RunSetup& setup, const std::map<NodeId, SocketAddress>& shard_addresses,
                      std::optional<std::uint64_t> key_seed) {
  const Placement& placement = setup.placement;
  const std::map<NodeId, ThreadScheduling> schedulings = assign_nodes(setup);
  const auto set_scheduling = [&](RuntimeConfig& runtime, NodeId node) {
    const bool is_busy_polling = setup.is_busy_polling(node);
    runtime.polling = is_busy_polling ? PollingMode::busy : PollingMode::sleep;
    runtime.realtime_priority = is_busy_polling ? 0 : schedulings.at(node).realtime_priority;
    runtime.cpu_index = schedulings.at(node).cpu_index;
  };
  DeploymentOptions options;
  options.is_included = [&](NodeId node) { return shard_addresses.contains(node); };
  options.get_listen_address = [&](NodeId node) {
    return to_string(placement.get_bind_address(placement.get_location(node).address));
  };
  options.get_peer_address = [&](NodeId node, NodeId /*peer*/) { return to_string(shard_addresses.at(node)); };
  const auto has_second_address = [&](NodeId node) {
    return is_on_second_network(setup.scenario.network, setup.scenario.seed, node);
  };
  options.get_listen_address_b = [&](NodeId node) {
    return has_second_address(node) ? to_string(to_network_address(placement.get_location(node).address, 1)) : "";
  };
  options.get_peer_address_b = [&](NodeId node, NodeId peer) {
    return has_second_address(peer) ? options.get_peer_address(node, peer) : "";
  };
  options.customize_master = [&](MasterDaemonConfig& config) {
    set_scheduling(config.runtime, config.master.id);
    if (const std::optional<std::uint16_t> first_port = setup.outstation_port) {
      const std::size_t index = std::size_t{2} * to_underlying(config.master.area.id) +
                                get_master_index(config.master.area, config.master.id);
      config.outstation = {"127.0.0.1:" + std::to_string(*first_port + index), {"127.0.0.1"}};
    }
  };
  options.customize_substation = [&](SubstationDaemonConfig& config) {
    const AreaConfig& area = config.substation.areas.front();
    set_scheduling(config.runtime, config.substation.id);
    const SimulatedEquipmentConfig feed = make_feed_config(setup, area.id);
    config.equipment =
        setup.has_process_bus ? make_process_bus_config(config.substation, feed) : EquipmentConfig{.simulated = feed};
  };
  write_deployment(setup.plan, make_key_rings(setup.plan, key_seed), setup.output_directory, options);
}

}  // namespace wabp
