#include "testbed/launcher/node_deployment.hpp"

#include "planner/deployment.hpp"
#include "planner/node_config.hpp"
#include "testbed/launcher/scheduling_policy.hpp"

namespace wabp {

void write_node_files(const RunSetup& setup, const std::map<NodeId, SocketAddress>& shard_addresses,
                      std::optional<std::uint64_t> key_seed, bool is_realtime_permitted) {
  const Placement& placement = setup.placement;
  const auto set_scheduling = [&](RuntimeConfig& runtime, Priority priority) {
    runtime.polling = PollingMode::sleep;
    runtime.realtime_priority = is_realtime_permitted ? to_underlying(priority) : 0;
  };
  DeploymentOptions options;
  options.is_included = [&](NodeId node) { return shard_addresses.contains(node); };
  options.get_listen_address = [&](NodeId node) {
    return to_string(placement.get_bind_address(placement.get_location(node).address));
  };
  options.get_peer_address = [&](NodeId node, NodeId /*peer*/) { return to_string(shard_addresses.at(node)); };
  options.customize_master = [&](MasterDaemonConfig& config) { set_scheduling(config.runtime, Priority::master); };
  options.customize_substation = [&](SubstationDaemonConfig& config) {
    const AreaConfig& area = config.substation.areas.front();
    const bool is_witness = std::ranges::count(area.witnesses, config.substation.id) > 0;
    set_scheduling(config.runtime, is_witness ? Priority::witness : Priority::substation);
    config.equipment.simulated = {
        .distributor_address = to_string(placement.distributors[to_underlying(area.id)].address),
        .seed = static_cast<std::int64_t>(setup.scenario.seed)};
  };
  write_deployment(setup.plan, make_key_rings(setup.plan, key_seed), setup.output_directory, options);
}

}  // namespace wabp
