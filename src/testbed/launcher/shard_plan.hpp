#pragma once

#include "testbed/emulator/emulator_shard.hpp"
#include "testbed/launcher/host_scheduler.hpp"

namespace wabp {

/// One process of the link emulator.
struct PoolPlan {
  std::vector<ShardSettings> shards;
  std::vector<ThreadScheduling> threads;
};

/// Divides the nodes of one host among emulator shards and processes.
std::vector<PoolPlan> plan_pools(const Plan& plan, const std::vector<NodeId>& nodes, HostScheduler& scheduler);

/// Returns one process with the shards and threads of all `pools`.
PoolPlan merge_pools(const std::vector<PoolPlan>& pools);

}  // namespace wabp
