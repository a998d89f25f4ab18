#include "testbed/scenario/network_controller.hpp"

#include <fmt/core.h>

namespace wabp {

NetworkChange make_network_change(const ResolvedAction& resolved, Timestamp from) {
  const NodeAction& action = *resolved.action;
  return {.kind = parse_enum<NetworkChangeKind>(get_name(action.kind)).value(),
          .from = from,
          .duration = action.duration,
          .targets = resolved.targets,
          .peers = resolved.peers,
          .is_one_way = action.is_one_way,
          .extra_delay = action.extra_delay,
          .loss_percent = action.loss_percent,
          .network = action.network};
}

void NetworkController::start_action(const ResolvedAction& resolved, Timestamp now, std::optional<Timestamp> until) {
  NetworkChange change = make_network_change(resolved, now);
  if (!until) {
    change.duration.reset();
  }
  if (change.kind == NetworkChangeKind::cut_link) {
    change.links = select_links(resolved, now);
  }
  for (const LinkIndex link : change.links) {
    link_repair_times_[link] = std::max(link_repair_times_[link], until.value_or(kNever));
  }
  testbed_.change_network(change);
}

/// Returns the first link of each target's present route to the holder; for the holder, of its route to the standby.
std::vector<LinkIndex> NetworkController::select_links(const ResolvedAction& resolved, Timestamp now) {
  std::vector<LinkIndex> cut_links;
  for (const auto& [link, repaired_at] : link_repair_times_) {
    if (repaired_at > now) {
      cut_links.push_back(link);
    }
  }
  const NodeId holder = resolver_.get_holder(resolved.area);
  const NodeId standby = get_peer_master(get_area(plan_, resolved.area), holder);
  std::vector<LinkIndex> links;
  for (const NodeId target : resolved.targets) {
    if (const auto route = path_model_.find_path(target, target == holder ? standby : holder, cut_links)) {
      links.push_back(route->links.front());
    }
  }
  if (links.empty()) {
    throw PlacementError(fmt::format("{} has no route to the holder", get_node(plan_, resolved.targets.front()).name));
  }
  return links;
}

}  // namespace wabp
