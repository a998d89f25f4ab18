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
constexpr ShardClass kSubstationShards{30, 50us};
// Without ample capacity, the cost of wake-ups matters more than lateness.
constexpr ShardClass kModerateAuthorityShards{7, 250us};
constexpr ShardClass kModerateSubstationShards{60, 500us};
constexpr ShardClass kScarceAuthorityShards{7, 500us};
constexpr ShardClass kScarceSubstationShards{60, 1ms};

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

}  // namespace

std::vector<ShardSettings> plan_shards(const Plan& plan, const std::vector<NodeId>& nodes, HostCapacity capacity) {
  std::vector<ShardSettings> shards;
  std::map<std::pair<AreaId, const ShardClass*>, std::size_t> latest_shard_indices;
  for (const NodeId node : nodes) {
    const ShardClass& shard_class = select_shard_class(plan, node, capacity);
    const auto [latest, is_first] = latest_shard_indices.try_emplace({get_node(plan, node).area, &shard_class});
    if (is_first || shards[latest->second].sources.size() == shard_class.max_source_count) {
      latest->second = shards.size();
      shards.push_back({.min_wake_interval = shard_class.min_wake_interval});
    }
    shards[latest->second].sources.push_back(node);
  }
  return shards;
}

}  // namespace wabp
