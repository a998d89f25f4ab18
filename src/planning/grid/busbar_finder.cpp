#include "planning/grid/busbar_finder.hpp"

#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <utility>

namespace wabp {
namespace {

/// The graph of the disconnectors. A port of a bus is a breaker or a feeder at it.
class BusbarFinder {
 public:
  explicit BusbarFinder(const GridModel& grid) : grid_(grid), nodes_(grid.buses.size()), links_(grid.buses.size()) {
    boost::disjoint_sets_with_storage<> sets(grid.buses.size());
    for (SwitchIndex index = 0; index < grid.switches.size(); ++index) {
      if (const auto [from, to] = grid.switches[index].buses; grid.switches[index].kind == SwitchKind::disconnector) {
        sets.union_set(from, to);
        nodes_[from].neighbors[index] = to;
        nodes_[to].neighbors[index] = from;
      }
    }
    const std::vector<bool> has_feeder = find_feeder_buses(grid);
    for (BusIndex bus = 0; bus < nodes_.size(); ++bus) {
      nodes_[bus].port_count = has_feeder[bus] ? 1 : 0;
      nodes_[bus].members = {bus};
    }
    for (const Switch& device : grid.switches) {
      for (const BusIndex bus : device.buses) {
        if (device.kind == SwitchKind::breaker) {
          ++nodes_[bus].port_count;
          nodes_[bus].has_coupler |= sets.find_set(device.buses[0]) == sets.find_set(device.buses[1]);
        }
      }
    }
    for (const Branch& branch : grid.branches) {
      for (const BusIndex bus : branch.buses) {
        nodes_[bus].has_branch = true;
      }
    }
  }

  std::vector<std::vector<BusbarLink>> find_links() && {
    for (BusIndex bus = 0; bus < nodes_.size(); ++bus) {
      remove_isolators(bus);
    }
    for (BusIndex bus = 0; bus < nodes_.size(); ++bus) {
      if (!nodes_[bus].neighbors.empty() && !nodes_[bus].side) {
        link_component(bus);
      }
    }
    return std::move(links_);
  }

 private:
  struct Node {
    std::map<SwitchIndex, BusIndex> neighbors;
    /// The bus, and those that were merged into it.
    std::vector<BusIndex> members;
    std::size_t port_count = 0;
    bool has_coupler = false;
    bool has_branch = false;
    std::optional<std::size_t> side;
  };

  /// Merges a leaf with at most one port into its neighbor, and continues there.
  void remove_isolators(BusIndex bus) {
    while (nodes_[bus].neighbors.size() == 1 && nodes_[bus].port_count <= 1) {
      const Node leaf = std::exchange(nodes_[bus], {});
      bus = leaf.neighbors.begin()->second;
      Node& parent = nodes_[bus];
      parent.neighbors.erase(leaf.neighbors.begin()->first);
      parent.members.insert(parent.members.end(), leaf.members.begin(), leaf.members.end());
      parent.port_count += leaf.port_count;
      parent.has_coupler |= leaf.has_coupler;
      parent.has_branch |= leaf.has_branch;
    }
  }

  /// Returns the two sides of the component of `root`, or nothing unless each disconnector joins one to the other.
  std::optional<std::array<std::vector<BusIndex>, 2>> divide_component(BusIndex root) {
    std::array<std::vector<BusIndex>, 2> sides;
    bool is_valid = true;
    nodes_[root].side = 0;
    for (std::vector<BusIndex> stack{root}; !stack.empty();) {
      const Node& node = nodes_[stack.back()];
      sides[*node.side].push_back(stack.back());
      stack.pop_back();
      std::set<BusIndex> neighbors;
      for (const auto& [disconnector, neighbor] : node.neighbors) {
        is_valid &= !node.has_branch && nodes_[neighbor].side != node.side && neighbors.insert(neighbor).second;
        if (!nodes_[neighbor].side) {
          nodes_[neighbor].side = 1 - *node.side;
          stack.push_back(neighbor);
        }
      }
    }
    return is_valid ? std::optional(sides) : std::nullopt;
  }

  /// One side must be the bays, each with one port that is no coupler. If both can be, it is the larger.
  void link_component(BusIndex root) {
    const auto sides = divide_component(root);
    const auto count_bays = [&](std::size_t side) {
      const auto is_bay = [&](BusIndex bus) { return nodes_[bus].port_count == 1 && !nodes_[bus].has_coupler; };
      return sides && std::ranges::all_of((*sides)[side], is_bay) ? (*sides)[side].size() : 0;
    };
    if (count_bays(0) == count_bays(1)) {
      return;
    }
    const std::size_t bay_side = count_bays(0) > count_bays(1) ? 0 : 1;
    for (const BusIndex busbar : (*sides)[1 - bay_side]) {
      for (const BusIndex member : nodes_[busbar].members) {
        links_[member] = {{busbar}};
      }
    }
    for (const BusIndex bay : (*sides)[bay_side]) {
      std::vector<BusbarLink> links;
      for (const auto& [disconnector, busbar] : nodes_[bay].neighbors) {
        links.push_back({busbar, disconnector});
      }
      std::ranges::sort(links, {}, [&](const BusbarLink& link) { return get_sort_key(grid_.buses[link.busbar]); });
      for (const BusIndex member : nodes_[bay].members) {
        links_[member] = links;
      }
    }
  }

  const GridModel& grid_;
  std::vector<Node> nodes_;
  std::vector<std::vector<BusbarLink>> links_;
};

}  // namespace

std::vector<std::vector<BusbarLink>> find_busbar_links(const GridModel& grid) {
  return BusbarFinder(grid).find_links();
}

}  // namespace wabp
