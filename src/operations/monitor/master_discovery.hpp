#pragma once

#include "operations/monitor/master_client.hpp"

namespace wabp {

/// Reads the masters among the node directories in `nodes_directory`. `zone` is as for find_masters().
MasterClients read_master_configs(const std::filesystem::path& nodes_directory, std::optional<ZoneId> zone);

/// `path` is a master's configuration file or directory, or the output directory of `wabp plan`, `run` or `simulate`.
/// With `zone`, the catalogs may lack the other zones. Throws InputError.
MasterClients find_masters(const std::filesystem::path& path, std::optional<ZoneId> zone = std::nullopt);

/// Returns a value that changes whenever one of the files that find_masters() may read for `path` does.
std::size_t hash_deployment_files(const std::filesystem::path& path);

}  // namespace wabp
