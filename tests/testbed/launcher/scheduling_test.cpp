#include <gmock/gmock.h>
#include <numeric>

#include "testbed/launcher/placement.hpp"
#include "testbed/launcher/shard_plan.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

class SchedulingTest : public testing::Test {
 protected:
  HostScheduler make_scheduler(std::size_t core_count) const {
    std::vector<int> cpu_indices(core_count);
    std::iota(cpu_indices.begin(), cpu_indices.end(), 0);
    return {plan, nodes, cpu_indices, plan_dedicated_cores(plan, {AreaId{1}}, core_count, {})};
  }

  Plan plan = make_plan(Scenario{.grid = {.substation_count = 120, .area_count = 3}});
  std::vector<NodeId> nodes = place_on_one_machine(plan, kDefaultBasePort).get_host_nodes(0);
};

TEST_F(SchedulingTest, AssignsEachNodeToOneShardWithAThread) {
  for (std::size_t core_count = 1; core_count <= 32; ++core_count) {
    HostScheduler scheduler = make_scheduler(core_count);
    std::vector<NodeId> sources;
    for (const PoolPlan& pool : plan_pools(plan, nodes, scheduler)) {
      EXPECT_FALSE(pool.threads.empty());
      for (const ShardSettings& shard : pool.shards) {
        sources.insert(sources.end(), shard.sources.begin(), shard.sources.end());
      }
    }
    EXPECT_THAT(sources, testing::UnorderedElementsAreArray(nodes));
  }
}

TEST_F(SchedulingTest, DedicatesCoresToAllAreasOrToTheActiveOnesOrToNone) {
  const auto get_dedicated_flags = [&](std::size_t core_count) {
    const HostScheduler scheduler = make_scheduler(core_count);
    return std::pair(scheduler.is_dedicated(plan.areas[0].masters[0]),
                     scheduler.is_dedicated(plan.areas[1].masters[0]));
  };
  EXPECT_EQ(get_dedicated_flags(32), std::pair(true, true));
  EXPECT_EQ(get_dedicated_flags(16), std::pair(false, true));
  EXPECT_EQ(get_dedicated_flags(8), std::pair(false, false));
}

TEST_F(SchedulingTest, GivesBackupThreadsToTheShardOfAMasterWithSpareCores) {
  const auto count_threads = [&](const std::vector<NodeId>& host_nodes, std::size_t core_count) {
    std::vector<int> cpu_indices(core_count);
    std::iota(cpu_indices.begin(), cpu_indices.end(), 0);
    HostScheduler scheduler(plan, host_nodes, cpu_indices);
    scheduler.disable_realtime();
    scheduler.claim_spare_cores(host_nodes.size());
    const PoolPlan pool = plan_pools(plan, host_nodes, scheduler).front();
    EXPECT_EQ(pool.shards.front().backup_thread_index, std::nullopt);
    return pool.threads.size();
  };
  const auto [primary, standby] = plan.areas[0].masters;
  EXPECT_EQ(count_threads({primary}, 6), 3);
  EXPECT_EQ(count_threads({primary}, 4), 1);
  EXPECT_EQ(count_threads({primary, standby}, 8), 1);
  EXPECT_EQ(count_threads({plan.areas[0].substations.front()}, 8), 1);
}

TEST_F(SchedulingTest, SharesTheCoreOfAMasterOrAnEmulatorThreadWithNothing) {
  HostScheduler scheduler = make_scheduler(32);
  std::vector<int> used_indices = scheduler.get_shared_cpu_indices();
  std::vector<int> exclusive_indices;
  for (const ThreadScheduling& thread : scheduler.get_emulator_threads()) {
    exclusive_indices.push_back(thread.cpu_index.value());
  }
  for (const NodeId node : nodes) {
    (get_node(plan, node).is_master ? exclusive_indices : used_indices)
        .push_back(scheduler.assign_node(plan, node).cpu_index.value());
  }
  for (const int cpu_index : exclusive_indices) {
    EXPECT_EQ(std::ranges::count(exclusive_indices, cpu_index) + std::ranges::count(used_indices, cpu_index), 1);
  }
}

}  // namespace
}  // namespace wabp
