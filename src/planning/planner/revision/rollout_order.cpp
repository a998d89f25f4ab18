#include "planning/planner/revision/rollout_order.hpp"

#include <algorithm>

namespace wabp {
namespace {

bool has_only_peer_moved(const RuntimeConfig& existing, const MasterDaemonConfig& revised) {
  const NodeId peer = get_peer_master(revised.master.area, revised.master.id);
  const auto find_peer_address = [peer](const RuntimeConfig& runtime) {
    const auto match = std::ranges::find(runtime.peers, peer, &PeerAddress::id);
    return match != runtime.peers.end() ? match->address : "";
  };
  return existing.listen_address == revised.runtime.listen_address &&
         find_peer_address(existing) != find_peer_address(revised.runtime);
}

}  // namespace

RolloutStage get_rollout_stage(const DaemonConfig* existing, const DaemonConfig& revised) {
  const auto* old_config = std::get_if<SubstationDaemonConfig>(existing);
  const auto* config = std::get_if<SubstationDaemonConfig>(&revised);
  if (config == nullptr) {
    return existing != nullptr && has_only_peer_moved(get_runtime(*existing), std::get<MasterDaemonConfig>(revised))
               ? RolloutStage::peers_of_moved_masters
               : RolloutStage::masters;
  }
  const auto is_lost = [&](const TerminalConfig& terminal) {
    return std::ranges::count(config->substation.terminals, terminal.id, &TerminalConfig::id) == 0;
  };
  return old_config != nullptr && std::ranges::any_of(old_config->substation.terminals, is_lost)
             ? RolloutStage::substations_losing_terminals
             : RolloutStage::other_substations;
}

}  // namespace wabp
