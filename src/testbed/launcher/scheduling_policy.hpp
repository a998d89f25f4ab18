#pragma once

#include "planner/plan.hpp"
#include "testbed/emulator/emulator_shard.hpp"

namespace wabp {

/// SCHED_FIFO priorities. Every process that has one sleeps when it has no work; see journal/link-emulation.md.
enum class Priority : int { substation = 10, witness = 20, grid = 25, master = 30, emulator = 40, agent = 45 };

/// Returns false if the kernel refuses, in which case the calling thread keeps the default scheduler.
bool apply_priority(Priority priority);
/// Precedes batch work, which must not delay another run.
void restore_default_priority();

/// Divides the nodes of one host among emulator shards. Leaves ShardSettings::node_addresses empty.
std::vector<ShardSettings> plan_shards(const Plan& plan, const std::vector<NodeId>& nodes, int core_count);

}  // namespace wabp
