#include "planner/deployment.hpp"

#include <sodium.h>

#include "config/config_file.hpp"
#include "control/order_signature.hpp"
#include "planner/node_config.hpp"
#include "planner/partition/parallel_shards.hpp"

namespace wabp {
namespace {

constexpr std::string_view kKeyFileName = "keys.toml";
constexpr int kRealtimePriority = 50;

RuntimeConfig make_runtime_config(const Plan& plan, NodeId node, const DeploymentOptions& options) {
  RuntimeConfig runtime;
  runtime.listen_address = options.get_listen_address(node);
  runtime.data_directory = kDataDirectoryName;
  runtime.key_file = kKeyFileName;
  runtime.realtime_priority = kRealtimePriority;
  for (const NodeId peer : get_peers(plan, node)) {
    runtime.peers.push_back(
        {peer, get_node(plan, peer).name,
         options.get_peer_address ? options.get_peer_address(node, peer) : options.get_listen_address(peer)});
  }
  return runtime;
}

/// Reads the operator's key at `path`, or creates it from `key_rings`, so that all machines of a run get the same one.
OperatorKey read_or_create_operator_key(const std::filesystem::path& path, const std::vector<KeyRing>& key_rings) {
  if (std::filesystem::exists(path)) {
    return read_operator_key(path);
  }
  OperatorKey key{.name = "operator"};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, key.seed.size());
  for (const KeyRing& key_ring : key_rings) {
    for (const PeerKey& peer_key : key_ring) {
      crypto_generichash_update(&state, peer_key.key.data(), peer_key.key.size());
    }
  }
  crypto_generichash_final(&state, key.seed.data(), key.seed.size());
  write_operator_key(path, key);
  return key;
}

void write_node_config(const Plan& plan, const PlanNode& node, const std::filesystem::path& path,
                       const DeploymentOptions& options, const OperatorConfig& default_operator) {
  const auto add_operator = [&](AreaConfig& area) {
    if (area.operators.empty()) {
      area.operators.push_back(default_operator);
    }
  };
  const auto write_config = [&](auto& config, const auto& customize_config) {
    if (customize_config) {
      customize_config(config);
    }
    write_config_file(path, config);
  };
  const RuntimeConfig runtime = make_runtime_config(plan, node.id, options);
  if (node.is_master) {
    MasterDaemonConfig config{make_master_config(plan, node.id), runtime};
    add_operator(config.master.area);
    write_config(config, options.customize_master);
  } else {
    SubstationDaemonConfig config{make_substation_config(plan, node.id), runtime};
    std::ranges::for_each(config.substation.areas, add_operator);
    write_config(config, options.customize_substation);
  }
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
  std::filesystem::create_directories(get_node_directory(directory, {}));
  const OperatorConfig default_operator =
      make_operator_config(read_or_create_operator_key(directory / "operator.key", key_rings));
  process_in_shards(plan.nodes.size(), [&](std::size_t begin, std::size_t end) {
    for (const PlanNode& node : std::span(plan.nodes).subspan(begin, end - begin)) {
      if (!options.is_included || options.is_included(node.id)) {
        std::filesystem::create_directories(get_node_directory(directory, node) / kDataDirectoryName);
        write_key_file(get_node_key_path(directory, node), key_rings[to_underlying(node.id)]);
        write_node_config(plan, node, get_node_config_path(directory, node), options, default_operator);
      }
    }
  });
}

}  // namespace wabp
