#include "planning/planner/deployment.hpp"

#include <sodium.h>

#include "planning/planner/deployed_config.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/partition/parallel_shards.hpp"
#include "platform/config/config_file.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

constexpr int kRealtimePriority = 50;

std::optional<std::string> to_optional(std::string address) {
  return address.empty() ? std::nullopt : std::optional(std::move(address));
}

RuntimeConfig make_runtime_config(const Plan& plan, NodeId node, const DeploymentOptions& options) {
  RuntimeConfig runtime;
  runtime.listen_address = options.get_listen_address ? options.get_listen_address(node) : "";
  runtime.listen_address_b = to_optional(options.get_listen_address_b ? options.get_listen_address_b(node) : "");
  runtime.data_directory = kDataDirectoryName;
  runtime.key_file = kKeyFileName;
  runtime.realtime_priority = kRealtimePriority;
  runtime.plan_id = plan.registry.plan_id;
  for (const NodeId peer : get_peers(plan, node)) {
    runtime.peers.push_back({plan.permanent_ids.get_id(peer), get_node(plan, peer).name,
                             options.get_peer_address     ? options.get_peer_address(node, peer)
                             : options.get_listen_address ? options.get_listen_address(peer)
                                                          : ""});
    if (runtime.listen_address_b) {
      runtime.peers.back().address_b = to_optional(options.get_peer_address_b(node, peer));
    }
  }
  std::ranges::sort(runtime.peers, {}, &PeerAddress::id);
  return runtime;
}

void add_default_operator(AreaConfig& area, const DeploymentOptions& options) {
  if (area.operators.empty() && options.default_operator) {
    area.operators.push_back(*options.default_operator);
  }
}

}  // namespace

std::filesystem::path get_node_directory(const std::filesystem::path& directory, const PlanNode& node) {
  return directory / "nodes" / node.name;
}

std::filesystem::path get_node_config_path(const std::filesystem::path& directory, const PlanNode& node) {
  return get_node_directory(directory, node) / kConfigFileName;
}

std::filesystem::path get_node_key_path(const std::filesystem::path& directory, const PlanNode& node) {
  return get_node_directory(directory, node) / kKeyFileName;
}

void remove_running_files(const std::filesystem::path& directory) {
  const std::filesystem::path discarded_directory = directory / ".running.discarded";
  std::filesystem::remove_all(discarded_directory);
  if (std::filesystem::exists(directory / kRunningDirectoryName)) {
    std::filesystem::rename(directory / kRunningDirectoryName, discarded_directory);
    sync_parent_directory(discarded_directory);
    std::filesystem::remove_all(discarded_directory);
  }
}

OperatorKey make_default_operator_key(const std::filesystem::path& directory, const std::vector<KeyRing>& key_rings) {
  if (std::filesystem::exists(directory / kOperatorKeyFileName)) {
    return read_operator_key(directory / kOperatorKeyFileName);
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
  return key;
}

MasterDaemonConfig make_master_daemon_config(const Plan& plan, NodeId master, const DeploymentOptions& options) {
  MasterDaemonConfig config{apply_permanent_ids(plan, make_master_config(plan, master)),
                            make_runtime_config(plan, master, options)};
  add_default_operator(config.master.area, options);
  if (options.customize_master) {
    options.customize_master(config);
  }
  return config;
}

SubstationDaemonConfig make_substation_daemon_config(const Plan& plan, NodeId substation,
                                                     const DeploymentOptions& options) {
  SubstationDaemonConfig config{apply_permanent_ids(plan, make_substation_config(plan, substation)),
                                make_runtime_config(plan, substation, options)};
  for (AreaConfig& area : config.substation.areas) {
    add_default_operator(area, options);
  }
  if (options.customize_substation) {
    options.customize_substation(config);
  }
  return config;
}

DaemonConfig make_daemon_config(const Plan& plan, const PlanNode& node, const DeploymentOptions& options) {
  if (node.is_master) {
    return make_master_daemon_config(plan, node.id, options);
  }
  return make_substation_daemon_config(plan, node.id, options);
}

void write_deployment(const Plan& plan, const std::vector<KeyRing>& key_rings, const std::filesystem::path& directory,
                      DeploymentOptions options) {
  std::filesystem::create_directories(get_node_directory(directory, {}));
  const OperatorKey operator_key = make_default_operator_key(directory, key_rings);
  if (!std::filesystem::exists(directory / kOperatorKeyFileName)) {
    write_operator_key(directory / kOperatorKeyFileName, operator_key);
  }
  options.default_operator = make_operator_config(operator_key);
  process_in_shards(plan.nodes.size(), [&](std::size_t begin, std::size_t end) {
    for (const PlanNode& node : std::span(plan.nodes).subspan(begin, end - begin)) {
      if (options.is_included && !options.is_included(node.id)) {
        continue;
      }
      std::filesystem::create_directories(get_node_directory(directory, node) / kDataDirectoryName);
      write_key_file(get_node_key_path(directory, node), apply_permanent_ids(plan, key_rings[to_underlying(node.id)]));
      std::visit([&](const auto& config) { write_config_file(get_node_config_path(directory, node), config); },
                 make_daemon_config(plan, node, options));
    }
  });
}

}  // namespace wabp
