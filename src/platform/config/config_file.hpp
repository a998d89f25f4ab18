#pragma once

#include <filesystem>
#include <variant>

#include "common/core/keys.hpp"
#include "platform/config/daemon_config.hpp"
#include "protocol/orders/order_signature.hpp"

// Configuration and key files; see examples/configuration. Every function throws InputError on failure.

namespace wabp {

/// Validates the configuration and resolves its relative paths against the directory of `file`.
MasterDaemonConfig read_master_config(const std::filesystem::path& file);
SubstationDaemonConfig read_substation_config(const std::filesystem::path& file);

using DaemonConfig = std::variant<MasterDaemonConfig, SubstationDaemonConfig>;

const RuntimeConfig& get_runtime(const DaemonConfig& config);

/// Returns a text that is equal for equal configurations.
std::string format_config(const DaemonConfig& config);

/// Reads either kind of configuration without validating it. Relative paths stay relative.
DaemonConfig read_config_as_written(const std::filesystem::path& file);

/// As read_master_config(), but accepts any `authority` timers. A client does not use them, and must reach a master
/// that runs with values which only an earlier release allowed.
MasterDaemonConfig read_master_config_for_client(const std::filesystem::path& file);

/// As read_master_config_for_client(), but faster because it may omit the zones other than `zone`.
MasterDaemonConfig read_master_config_for_zone(const std::filesystem::path& file, ZoneId zone);

/// Paths are written as given.
void write_config_file(const std::filesystem::path& file, const MasterDaemonConfig& config);
void write_config_file(const std::filesystem::path& file, const SubstationDaemonConfig& config);

/// Rejects a file that users other than its owner and group can access.
KeyRing read_key_file(const std::filesystem::path& file);

/// Reads `runtime.key_file` and checks that it has a key for each of `runtime.peers`.
KeyRing read_peer_keys(const RuntimeConfig& runtime);

/// Reads AdminConfig::token_file, to which the access rule of key files applies. Returns "" if it is not set.
std::string read_access_token(const AdminConfig& admin);

/// Creates `file` with mode 0600.
void write_key_file(const std::filesystem::path& file, const KeyRing& keys);

/// The access rules of key files apply.
OperatorKey read_operator_key(const std::filesystem::path& file);
void write_operator_key(const std::filesystem::path& file, const OperatorKey& key);

}  // namespace wabp
