#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "planning/planner/plan.hpp"
#include "platform/config/config_file.hpp"

namespace wabp {

inline constexpr std::string_view kConfigFileName = "config.toml";
inline constexpr std::string_view kKeyFileName = "keys.toml";
inline constexpr std::string_view kDataDirectoryName = "data";
inline constexpr std::string_view kOperatorKeyFileName = "operator.key";
/// While a revision's moves are not committed, this subdirectory has the nodes' earlier files. Once the rollout has
/// begun, it also has the state file.
inline constexpr std::string_view kRunningDirectoryName = "running";
inline constexpr std::string_view kRolloutStateFileName = "rollout.state";

/// The functions may be called from several threads at once. A NodeId parameter is an index into Plan::nodes.
struct DeploymentOptions {
  /// Returns the "host:port" on which `node` listens.
  std::function<std::string(NodeId node)> get_listen_address;
  /// Returns the "host:port" to which `node` sends datagrams for `peer`. Default: the peer's listen address.
  std::function<std::string(NodeId node, NodeId peer)> get_peer_address;
  /// The same for the second network. They return "" for a node that is not on it. Default: no node is.
  std::function<std::string(NodeId node)> get_listen_address_b;
  std::function<std::string(NodeId node, NodeId peer)> get_peer_address_b;
  /// Selects the nodes whose files are written. Default: all.
  std::function<bool(NodeId node)> is_included;
  /// The operator of each area that lists none.
  std::optional<OperatorConfig> default_operator;
  /// Optional last changes to a configuration before it is written, such as equipment and polling.
  std::function<void(MasterDaemonConfig&)> customize_master;
  std::function<void(SubstationDaemonConfig&)> customize_substation;
};

/// Returns `directory`/nodes/<name>, which holds config.toml, keys.toml and the node's data directory, data/.
std::filesystem::path get_node_directory(const std::filesystem::path& directory, const PlanNode& node);

std::filesystem::path get_node_config_path(const std::filesystem::path& directory, const PlanNode& node);

std::filesystem::path get_node_key_path(const std::filesystem::path& directory, const PlanNode& node);

/// Removes the running directory atomically, if there is one. Throws std::system_error.
void remove_running_files(const std::filesystem::path& directory);

/// Reads `directory`/operator.key or, if it is missing, derives a key from `key_rings`, so that all machines of a run
/// get the same one.
OperatorKey make_default_operator_key(const std::filesystem::path& directory, const std::vector<KeyRing>& key_rings);

/// Each returns the content of a node's configuration file, which has permanent ids.
MasterDaemonConfig make_master_daemon_config(const Plan& plan, NodeId master, const DeploymentOptions& options);
SubstationDaemonConfig make_substation_daemon_config(const Plan& plan, NodeId substation,
                                                     const DeploymentOptions& options);
DaemonConfig make_daemon_config(const Plan& plan, const PlanNode& node, const DeploymentOptions& options);

/// Writes a configuration file and a private key file for each node. `key_rings` comes from make_key_rings. An
/// area without operators accepts `directory`/operator.key, which is created if it is missing.
void write_deployment(const Plan& plan, const std::vector<KeyRing>& key_rings, const std::filesystem::path& directory,
                      DeploymentOptions options);

}  // namespace wabp
