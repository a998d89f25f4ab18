#include "operations/monitor/key_rotation.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "common/wire/key_ring_digest.hpp"
#include "operations/monitor/deployed_keys.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/config/config_file.hpp"

namespace wabp {
namespace {

PeerKey rotate_key(PeerKey entry, const Key& new_key, RotationRound round, const std::filesystem::path& file) {
  if (entry.alternate_key.has_value() == (round == RotationRound::add)) {
    throw InputError(fmt::format("{}: the peer with id = {} {} alternate_key; the rounds are add, swap, remove",
                                 file.string(), to_underlying(entry.peer),
                                 entry.alternate_key ? "already has an" : "has no"));
  }
  if (!entry.alternate_key) {
    entry.alternate_key = new_key;
  } else if (round == RotationRound::swap) {
    std::swap(entry.key, *entry.alternate_key);
  } else {
    entry.alternate_key.reset();
  }
  return entry;
}

}  // namespace

std::size_t rotate_keys(const std::filesystem::path& directory, RotationRound round, bool checks_deployment,
                        DirectoryTransaction& transaction) {
  const Plan plan = read_plan_file(directory);
  const auto get_file = [&](NodeId node) { return get_node_key_path(directory, get_node(plan, node)); };
  std::map<std::pair<NodeId, NodeId>, PeerKey> entries;
  KeyRingDigests accepted_digests;
  for (const PlanNode& node : plan.nodes) {
    const KeyRing keys = read_key_file(get_file(node.id));
    accepted_digests[node.name].insert(compute_key_ring_digest(keys));
    for (const PeerKey& entry : keys) {
      entries[{node.id, entry.peer}] = entry;
    }
  }
  std::vector<KeyRing> key_rings = make_key_rings(plan);
  for (const PlanNode& node : plan.nodes) {
    for (PeerKey& entry : key_rings[to_underlying(node.id)]) {
      const auto own = entries.find({node.id, plan.permanent_ids.get_id(entry.peer)});
      const auto other = entries.find({entry.peer, plan.permanent_ids.get_id(node.id)});
      if (own == entries.end() || other == entries.end() || own->second.key != other->second.key ||
          own->second.alternate_key != other->second.alternate_key) {
        throw InputError(fmt::format("{} and {} have different keys for each other", get_file(node.id).string(),
                                     get_file(entry.peer).string()));
      }
      entry = rotate_key(own->second, entry.key, round, get_file(node.id));
    }
  }
  // The rotated entries have permanent ids.
  for (const PlanNode& node : plan.nodes) {
    std::ranges::sort(key_rings[to_underlying(node.id)], {}, &PeerKey::peer);
    // A node already has its new keys if this round undoes one that has not reached it.
    accepted_digests[node.name].insert(compute_key_ring_digest(key_rings[to_underlying(node.id)]));
  }
  // After `add`, each node still sends with the same key, and accepts every key that a node of the last round sends.
  if (checks_deployment && round != RotationRound::add) {
    check_deployed_keys(find_masters(directory), accepted_digests);
  }
  for (const PlanNode& node : plan.nodes) {
    write_key_file(transaction.stage_path(get_file(node.id)), key_rings[to_underlying(node.id)]);
  }
  return plan.nodes.size();
}

}  // namespace wabp
