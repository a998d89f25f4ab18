#pragma once

#include <map>

#include "testbed/launcher/run_setup.hpp"

namespace wabp {

/// Writes the configuration and key files of the nodes in `shard_addresses`, which maps each to its emulator shard.
void write_node_files(RunSetup& setup, const std::map<NodeId, SocketAddress>& shard_addresses,
                      std::optional<std::uint64_t> key_seed);

}  // namespace wabp
