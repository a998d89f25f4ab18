#include "testbed/scenario/target_resolver.hpp"

#include <fmt/core.h>
#include <algorithm>

namespace wabp {

bool is_network_action(InjectedAction action) {
  return action == InjectedAction::cut || action == InjectedAction::impair || action == InjectedAction::cut_link ||
         action == InjectedAction::cut_network;
}

std::vector<NodeId> TargetResolver::resolve_selector(const NodeSelector& selector, InjectedAction action, AreaId area,
                                                     Duration at) {
  const AreaConfig& config = get_area(plan_, area);
  switch (selector.kind) {
    case NodeSelector::Kind::all:
      return {};
    case NodeSelector::Kind::holder:
      return {get_holder(area)};
    case NodeSelector::Kind::standby:
      return {get_peer_master(config, get_holder(area))};
    case NodeSelector::Kind::masters:
      return select_from_group({config.masters.begin(), config.masters.end()}, action, 0);
    case NodeSelector::Kind::killed:
      return {get_last_killed(area)};
    case NodeSelector::Kind::terminal:
      return {get_terminal(plan_, get_fault_terminal(selector.name, at)).substation};
    case NodeSelector::Kind::node:
      return {find_node(plan_, selector.name).value()};
    default:
      return select_substations(selector, action, config);
  }
}

NodeId TargetResolver::get_holder(AreaId area) {
  const std::optional<NodeId> holder = testbed_.find_holder(area);
  if (!holder) {
    throw PlacementError(fmt::format("area {} has had no holder", to_underlying(area)));
  }
  return *holder;
}

std::vector<NodeId> TargetResolver::select_substations(const NodeSelector& selector, InjectedAction action,
                                                       const AreaConfig& area) {
  std::vector<NodeId> group = selector.kind == NodeSelector::Kind::witnesses ? area.witnesses : area.substations;
  if (selector.kind == NodeSelector::Kind::substations && is_network_action(action)) {
    group.insert(group.end(), area.tie_substations.begin(), area.tie_substations.end());
  }
  return select_from_group(std::move(group), action, selector.count);
}

/// A `count` of 0 selects every eligible node. A restart prefers the nodes that are down; the other node actions prefer
/// those that are up.
std::vector<NodeId> TargetResolver::select_from_group(std::vector<NodeId> group, InjectedAction action,
                                                      std::size_t count) {
  if (count > group.size()) {
    throw PlacementError(fmt::format("{} nodes are requested from a group of {}", count, group.size()));
  }
  std::shuffle(group.begin(), group.end(), random_.get_engine());
  const auto preferred_end = std::stable_partition(group.begin(), group.end(), [&](NodeId node) {
    return is_network_action(action) || nodes_.is_down(node) == (action == InjectedAction::restart);
  });
  if (count > 0) {
    group.resize(count);
  } else if (preferred_end != group.begin()) {
    group.erase(preferred_end, group.end());
  }
  std::sort(group.begin(), group.end());
  return group;
}

NodeId TargetResolver::get_last_killed(AreaId area) const {
  const auto& killed_nodes = nodes_.get_killed_nodes();
  const auto found = std::find_if(killed_nodes.rbegin(), killed_nodes.rend(), [&](const auto& killed) {
    return killed.event_area == area || get_node(plan_, killed.node).area == area;
  });
  if (found == killed_nodes.rend()) {
    throw PlacementError(fmt::format("no node of area {} is down", to_underlying(area)));
  }
  return found->node;
}

TerminalId TargetResolver::get_fault_terminal(const std::string& fault_name, Duration at) {
  const std::optional<TerminalId> terminal = testbed_.find_fault_terminal(fault_name, at);
  if (!terminal) {
    throw PlacementError(fmt::format("the fault \"{}\" has no element", fault_name));
  }
  return *terminal;
}

}  // namespace wabp
