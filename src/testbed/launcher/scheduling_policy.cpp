#include "testbed/launcher/scheduling_policy.hpp"

#include <sched.h>

#include "runtime/scheduling.hpp"

namespace wabp {
namespace {

/// With fewer cores, each area has one shard that batches its deliveries coarsely.
constexpr int kMinCoresForFineSharding = 8;
constexpr std::size_t kMaxSourcesPerShard = 30;

enum class ShardKind : std::uint8_t { masters, witnesses, substations, whole_area };

ShardKind get_shard_kind(const AreaConfig& area, NodeId node) {
  if (is_master(area, node)) {
    return ShardKind::masters;
  }
  return std::ranges::count(area.witnesses, node) > 0 ? ShardKind::witnesses : ShardKind::substations;
}

Duration get_min_wake_interval(ShardKind kind) {
  switch (kind) {
    case ShardKind::whole_area:
      return 200us;
    case ShardKind::substations:
      return 50us;
    default:
      return 25us;
  }
}

}  // namespace

bool apply_priority(Priority priority) {
  minimize_timer_slack();
  return set_realtime_priority(to_underlying(priority));
}

void restore_default_priority() {
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
}

std::vector<ShardSettings> plan_shards(const Plan& plan, const std::vector<NodeId>& nodes, int core_count) {
  std::vector<ShardSettings> shards;
  std::map<std::pair<AreaId, ShardKind>, std::size_t> latest_shard_indices;
  for (const NodeId node : nodes) {
    const AreaConfig& area = get_area(plan, get_node(plan, node).area);
    const ShardKind kind = core_count >= kMinCoresForFineSharding ? get_shard_kind(area, node) : ShardKind::whole_area;
    const auto [latest, is_first] = latest_shard_indices.try_emplace({area.id, kind});
    if (is_first || (kind == ShardKind::substations && shards[latest->second].sources.size() == kMaxSourcesPerShard)) {
      latest->second = shards.size();
      shards.push_back({.min_wake_interval = get_min_wake_interval(kind)});
    }
    shards[latest->second].sources.push_back(node);
  }
  return shards;
}

}  // namespace wabp
