#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "config/daemon_config.hpp"
#include "planner/plan.hpp"

namespace wabp {

inline constexpr std::string_view kDataDirectoryName = "data";

/// The functions may be called from several threads at once.
struct DeploymentOptions {
  /// Returns the "host:port" on which `node` listens.
  std::function<std::string(NodeId node)> get_listen_address;
  /// Returns the "host:port" to which `node` sends datagrams for `peer`. Default: the peer's listen address.
  std::function<std::string(NodeId node, NodeId peer)> get_peer_address;
  /// Selects the nodes whose files are written. Default: all.
  std::function<bool(NodeId node)> is_included;
  /// Optional last changes to a configuration before it is written, such as equipment and polling.
  std::function<void(MasterDaemonConfig&)> customize_master;
  std::function<void(SubstationDaemonConfig&)> customize_substation;
};

/// Returns `directory`/nodes/<name>, which holds config.toml, keys.toml and the node's data directory, data/.
std::filesystem::path get_node_directory(const std::filesystem::path& directory, const PlanNode& node);

std::filesystem::path get_node_config_path(const std::filesystem::path& directory, const PlanNode& node);

std::filesystem::path get_node_key_path(const std::filesystem::path& directory, const PlanNode& node);

/// Writes a configuration file and a private key file for each node. `key_rings` comes from make_key_rings. An
/// area without operators accepts `directory`/operator.key, which is created if it is missing.
void write_deployment(const Plan& plan, const std::vector<KeyRing>& key_rings, const std::filesystem::path& directory,
                      const DeploymentOptions& options);

}  // namespace wabp
