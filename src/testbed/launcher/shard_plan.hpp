#pragma once

#include "testbed/emulator/emulator_shard.hpp"
#include "testbed/launcher/host_scheduler.hpp"

namespace wabp {

/// Divides the nodes of one host among emulator shards. Leaves ShardSettings::node_addresses empty.
std::vector<ShardSettings> plan_shards(const Plan& plan, const std::vector<NodeId>& nodes, HostCapacity capacity);

}  // namespace wabp
