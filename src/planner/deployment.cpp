#include "planner/deployment.hpp"

#include "config/config_file.hpp"
#include "planner/node_config.hpp"

namespace wabp {
namespace {

constexpr std::string_view kKeyFileName = "keys.toml";

RuntimeConfig make_runtime_config(const Plan& plan, NodeId node, const DeploymentOptions& options) {
  RuntimeConfig runtime;
  runtime.listen_address = options.get_listen_address(node);
  runtime.data_directory = "data";
  runtime.key_file = kKeyFileName;
  for (const NodeId peer : get_peers(plan, node)) {
    runtime.peers.push_back(
        {peer, get_node(plan, peer).name,
         options.get_peer_address ? options.get_peer_address(node, peer) : options.get_listen_address(peer)});
  }
  return runtime;
}

template <class Config>
void write_customized_config(const std::filesystem::path& path, Config config,
                             const std::function<void(Config&)>& customize_config) {
  if (customize_config) {
    customize_config(config);
  }
  write_config_file(path, config);
}

}  // namespace

std::filesystem::path get_node_directory(const std::filesystem::path& directory, const PlanNode& node) {
  return directory / "nodes" / node.name;
}

std::filesystem::path get_node_config_path(const std::filesystem::path& directory, const PlanNode& node) {
  return get_node_directory(directory, node) / "config.toml";
}

std::filesystem::path get_node_key_path(const std::filesystem::path& directory, const PlanNode& node) {
  return get_node_directory(directory, node) / kKeyFileName;
}

void write_deployment(const Plan& plan, const std::vector<KeyRing>& key_rings, const std::filesystem::path& directory,
                      const DeploymentOptions& options) {
  for (const PlanNode& node : plan.nodes) {
    if (options.is_included && !options.is_included(node.id)) {
      continue;
    }
    const RuntimeConfig runtime = make_runtime_config(plan, node.id, options);
    const std::filesystem::path node_directory = get_node_directory(directory, node);
    std::filesystem::create_directories(node_directory / runtime.data_directory);
    write_key_file(node_directory / runtime.key_file, key_rings[to_underlying(node.id)]);
    const std::filesystem::path path = get_node_config_path(directory, node);
    if (node.is_master) {
      write_customized_config(path, MasterDaemonConfig{make_master_config(plan, node.id), runtime},
                              options.customize_master);
    } else {
      write_customized_config(path, SubstationDaemonConfig{make_substation_config(plan, node.id), runtime},
                              options.customize_substation);
    }
  }
}

}  // namespace wabp
