#pragma once

#include "monitor/master_client.hpp"

namespace wabp {

/// `path` is a master's configuration file or directory, or the output directory of `wabp plan`, `run` or `simulate`.
/// With `zone`, the catalogs may lack the other zones. Throws InputError.
MasterClients find_masters(const std::filesystem::path& path, std::optional<ZoneId> zone = std::nullopt);

/// Returns a value that changes whenever one of the files that find_masters() may read for `path` does.
std::size_t hash_deployment_files(const std::filesystem::path& path);

}  // namespace wabp
