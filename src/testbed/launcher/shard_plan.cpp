#include "testbed/launcher/shard_plan.hpp"

namespace wabp {
namespace {

/// How the emulator treats one group of an area's nodes.
struct ShardClass {
  std::size_t max_source_count;
  Duration min_wake_interval;
};

constexpr ShardClass kMasterShards{1, 25us};
/// At a handover each witness sends a grant to every substation at once.
constexpr ShardClass kWitnessShards{1, 25us};
constexpr ShardClass kSubstationShards{15, 100us};
// Without ample capacity, the cost of wake-ups matters more than lateness.
constexpr ShardClass kModerateAuthorityShards{7, 250us};
constexpr ShardClass kModerateSubstationShards{60, 500us};
constexpr ShardClass kScarceAuthorityShards{7, 500us};
constexpr ShardClass kScarceSubstationShards{60, 1ms};

/// A wake-up costs as much as five datagrams, so a thread with more sources than this wakes less often.
constexpr std::size_t kMaxSourcesAtFullRate = 35;
constexpr Duration kLoadedThreadWakeInterval = 200us;

constexpr std::size_t kMinThreadsForTwoCommandThreads = 9;

/// The primary thread and two backups, which deliver a master's commands while the hypervisor withholds its core.
constexpr std::size_t kRedundantThreadCount = 3;

/// Spreads the shards of the witnesses over the threads.
constexpr std::size_t kShardOverheadInSources = 10;

const ShardClass& select_shard_class(const Plan& plan, NodeId node, HostCapacity capacity) {
  const bool handles_authority = find_authority_area(plan, node).has_value();
  if (capacity == HostCapacity::scarce) {
    return handles_authority ? kScarceAuthorityShards : kScarceSubstationShards;
  }
  if (capacity == HostCapacity::moderate) {
    return handles_authority ? kModerateAuthorityShards : kModerateSubstationShards;
  }
  if (get_node(plan, node).is_master) {
    return kMasterShards;
  }
  return handles_authority ? kWitnessShards : kSubstationShards;
}

/// The first threads deliver the commands, so they get no shard with the frames of ordinary substations.
void assign_primary_threads(const Plan& plan, PoolPlan& pool) {
  std::vector<std::size_t> source_counts(pool.threads.size());
  const std::size_t command_thread_count = source_counts.size() >= kMinThreadsForTwoCommandThreads ? 2 : 1;
  const std::size_t first_frame_thread = std::min(command_thread_count, source_counts.size() - 1);
  const auto frame_threads = std::span(source_counts).subspan(first_frame_thread);
  std::size_t master_count = 0;
  std::ranges::stable_sort(pool.shards, std::greater<>(), [](const auto& shard) { return shard.sources.size(); });
  for (ShardSettings& shard : pool.shards) {
    if (get_node(plan, shard.sources.front()).is_master) {
      shard.thread_index = master_count++ % command_thread_count;
    } else {
      std::size_t& source_count = *std::ranges::min_element(frame_threads);
      source_count += shard.sources.size() + kShardOverheadInSources;
      shard.thread_index = &source_count - source_counts.data();
      // Frames never come in broadcasts, and each backup thread costs the primary one cache misses.
      if (!find_authority_area(plan, shard.sources.front()) && frame_threads.size() > 1) {
        shard.backup_thread_index =
            first_frame_thread + (shard.thread_index + 1 - first_frame_thread) % frame_threads.size();
      }
    }
  }
}

void limit_wake_rate(PoolPlan& pool) {
  std::vector<std::size_t> source_counts(pool.threads.size());
  for (const ShardSettings& shard : pool.shards) {
    source_counts[shard.thread_index] += shard.sources.size();
  }
  for (ShardSettings& shard : pool.shards) {
    if (source_counts[shard.thread_index] > kMaxSourcesAtFullRate) {
      shard.min_wake_interval = kLoadedThreadWakeInterval;
    }
  }
}

}  // namespace

std::vector<PoolPlan> plan_pools(const Plan& plan, const std::vector<NodeId>& nodes, HostScheduler& scheduler) {
  std::map<std::tuple<bool, AreaId, const ShardClass*>, std::vector<ShardSettings>> groups;
  for (const NodeId node : nodes) {
    const bool is_dedicated = scheduler.is_dedicated(node);
    const ShardClass& shard_class =
        select_shard_class(plan, node, is_dedicated ? HostCapacity::ample : scheduler.get_capacity());
    auto& shards = groups[{is_dedicated, get_node(plan, node).area, &shard_class}];
    if (shards.empty() || shards.back().sources.size() == shard_class.max_source_count) {
      shards.push_back({.min_wake_interval = shard_class.min_wake_interval});
    }
    shards.back().sources.push_back(node);
  }
  std::vector<PoolPlan> pools;
  PoolPlan dedicated_pool{.threads = scheduler.get_emulator_threads()};
  for (const auto& [key, shards] : groups) {
    for (const ShardSettings& shard : shards) {
      if (std::get<bool>(key)) {
        dedicated_pool.shards.push_back(shard);
      } else {
        const NodeId source = shard.sources.front();
        const bool is_redundant = get_node(plan, source).is_master && scheduler.has_spare_cores();
        pools.push_back({{shard},
                         std::vector(is_redundant ? kRedundantThreadCount : 1,
                                     scheduler.assign_process(kEmulatorProcess, find_authority_area(plan, source)))});
      }
    }
  }
  if (!dedicated_pool.shards.empty()) {
    assign_primary_threads(plan, dedicated_pool);
    limit_wake_rate(dedicated_pool);
    pools.push_back(std::move(dedicated_pool));
  }
  return pools;
}

PoolPlan merge_pools(const std::vector<PoolPlan>& pools) {
  PoolPlan merged;
  for (const PoolPlan& pool : pools) {
    for (ShardSettings shard : pool.shards) {
      shard.thread_index += merged.threads.size();
      if (shard.backup_thread_index) {
        *shard.backup_thread_index += merged.threads.size();
      } else if (pool.threads.size() == 1) {
        shard.backup_thread_index = shard.thread_index;
      }
      merged.shards.push_back(std::move(shard));
    }
    merged.threads.insert(merged.threads.end(), pool.threads.begin(), pool.threads.end());
  }
  return merged;
}

}  // namespace wabp
