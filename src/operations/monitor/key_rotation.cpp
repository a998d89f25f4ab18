#include "operations/monitor/key_rotation.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "common/wire/key_ring_digest.hpp"
#include "operations/monitor/deployed_keys.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/config/config_file.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

/// Says which keys the nodes send with during a rotation. The key files do not show which of two keys is the newer.
constexpr std::string_view kRotationFileName = "rotation.state";
constexpr std::string_view kSendsOldKeys = "sending with the old keys\n";
constexpr std::string_view kSendsNewKeys = "sending with the new keys\n";

/// Stages the state after `round`, and returns the keys in use then.
KeysInUse stage_rotation_state(const std::filesystem::path& directory, RotationRound round,
                               DirectoryTransaction& transaction) {
  const std::filesystem::path file = directory / kRotationFileName;
  if (round != RotationRound::add && !std::filesystem::exists(file)) {
    return KeysInUse::unknown;
  }
  const bool sends_new_keys =
      round != RotationRound::add && (read_input_file(file) == kSendsNewKeys) != (round == RotationRound::swap);
  if (round == RotationRound::remove) {
    transaction.remove_file(file);
  } else {
    write_file_atomically(transaction.stage_path(file), std::string(sends_new_keys ? kSendsNewKeys : kSendsOldKeys));
  }
  return sends_new_keys ? KeysInUse::new_keys : KeysInUse::old_keys;
}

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

RotationResult rotate_keys(const std::filesystem::path& directory, RotationRound round, bool checks_deployment,
                           DirectoryTransaction& transaction) {
  // The running files would keep their keys, and an abort needs them.
  if (std::filesystem::exists(directory / kRunningDirectoryName)) {
    throw InputError(fmt::format(
        "{0}: zones await a move to another area. Run `wabp rollout commit {0}`, or undo the move in the plan, first",
        directory.string()));
  }
  const Plan plan = read_plan_file(directory);
  const auto get_file = [&](NodeId node) { return get_node_key_path(directory, get_node(plan, node)); };
  std::map<std::pair<NodeId, NodeId>, PeerKey> entries;
  std::set<std::pair<NodeId, NodeId>> unplanned_pairs;
  KeyRingDigests accepted_digests;
  for (const PlanNode& node : plan.nodes) {
    const KeyRing keys = read_key_file(get_file(node.id));
    accepted_digests[node.name].insert(compute_key_ring_digest(keys));
    for (const PeerKey& entry : keys) {
      entries[{node.id, entry.peer}] = entry;
      unplanned_pairs.emplace(node.id, entry.peer);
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
      unplanned_pairs.erase(own->first);
    }
  }
  if (!unplanned_pairs.empty()) {
    const auto [node, peer] = *unplanned_pairs.begin();
    throw InputError(fmt::format(
        "{} has a key for the peer with id = {}, which plan.json does not give that node. Restore the plan.json from "
        "which the node files were written, or write them again",
        get_file(node).string(), to_underlying(peer)));
  }
  // The rotated entries have permanent ids.
  for (const PlanNode& node : plan.nodes) {
    std::ranges::sort(key_rings[to_underlying(node.id)], {}, &PeerKey::peer);
    // A node already has its new keys if this round undoes one that has not reached it.
    accepted_digests[node.name].insert(compute_key_ring_digest(key_rings[to_underlying(node.id)]));
  }
  if (checks_deployment) {
    // `add` is safe for any node that sends with these files' keys, so only a node that is known to have others stops
    // it.
    check_deployed_keys(find_masters(directory), accepted_digests, /*needs_every_node=*/round != RotationRound::add);
  }
  for (const PlanNode& node : plan.nodes) {
    write_key_file(transaction.stage_path(get_file(node.id)), key_rings[to_underlying(node.id)]);
  }
  return {plan.nodes.size(), stage_rotation_state(directory, round, transaction)};
}

}  // namespace wabp
