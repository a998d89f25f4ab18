#include "planning/grid/node_groups.hpp"

#include <fmt/core.h>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <span>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

[[noreturn]] void throw_group_error(const GridModel& grid, BusIndex bus, std::string_view problem) {
  throw InputError(fmt::format(R"(substation "{}": {})", grid.substations[grid.buses[bus].substation].name, problem));
}

[[noreturn]] void throw_moving_boundary_error(const GridModel& grid, const Switch& disconnector) {
  throw_group_error(
      grid, disconnector.buses[0],
      fmt::format(R"(the position of disconnector "{}" decides which breakers bound a zone. )"
                  "wabp supports a disconnector only in series with one line, transformer, breaker or feeder, or "
                  "between a busbar and a bay with one breaker or feeder",
                  disconnector.name));
}

/// The disconnectors of a grid, which form a forest. A port of a bus is a breaker or a feeder at it.
class DisconnectorForest {
 public:
  DisconnectorForest(const GridModel& grid, const std::vector<bool>& has_feeder)
      : grid_(grid), has_feeder_(has_feeder), nodes_(grid.buses.size()) {
    for (SwitchIndex index = 0; index < grid.switches.size(); ++index) {
      for (const BusIndex bus : grid.switches[index].buses) {
        if (grid.switches[index].kind == SwitchKind::breaker) {
          ++nodes_[bus].breaker_count;
        } else {
          nodes_[bus].disconnectors.push_back(index);
        }
      }
    }
  }

  /// Sets the main bus and the line disconnectors of `group`, whose `main_bus` is any of its buses.
  void resolve_group(NodeGroup& group) const {
    const std::optional<BranchEndIndex> end = group.branch_end;
    const std::vector<Subtree> subtrees =
        list_subtrees(end ? grid_.branches[end->branch].buses[end->end_index] : group.main_bus);
    const std::size_t port_count = subtrees[0].port_count;
    group.main_bus = subtrees[0].root;
    for (const Subtree& subtree : std::span(subtrees).subspan(1)) {
      const std::size_t other_port_count = port_count - subtree.port_count;
      if (end && other_port_count == 0) {
        group.line_disconnectors.push_back(subtree.disconnector);
        group.main_bus = subtree.root;
      } else if (subtree.port_count > 1 && (end || other_port_count > 1)) {
        throw_moving_boundary_error(grid_, grid_.switches[subtree.disconnector]);
      } else if (!end && get_busbar_rank(subtree.root) > get_busbar_rank(group.main_bus)) {
        group.main_bus = subtree.root;
      }
    }
  }

 private:
  struct Node {
    std::vector<SwitchIndex> disconnectors;
    std::size_t breaker_count = 0;
  };

  struct Subtree {
    BusIndex root = 0;
    std::size_t parent_index = 0;
    /// Between `root` and its parent.
    SwitchIndex disconnector = 0;
    std::size_t port_count = 0;
  };

  /// Returns the subtrees in breadth-first order from `root`.
  [[nodiscard]] std::vector<Subtree> list_subtrees(BusIndex root) const {
    std::vector<Subtree> subtrees{{root}};
    for (std::size_t index = 0; index < subtrees.size(); ++index) {
      const BusIndex bus = subtrees[index].root;
      subtrees[index].port_count = nodes_[bus].breaker_count + (has_feeder_[bus] ? 1 : 0);
      for (const SwitchIndex disconnector : nodes_[bus].disconnectors) {
        if (index == 0 || disconnector != subtrees[index].disconnector) {
          const auto [from, to] = grid_.switches[disconnector].buses;
          subtrees.push_back({from == bus ? to : from, index, disconnector});
        }
      }
    }
    for (std::size_t index = subtrees.size() - 1; index > 0; --index) {
      subtrees[subtrees[index].parent_index].port_count += subtrees[index].port_count;
    }
    return subtrees;
  }

  /// A node between a breaker and its isolator ranks lowest. The rank does not depend on the order of rows.
  [[nodiscard]] std::tuple<bool, std::size_t, std::int64_t, std::string_view> get_busbar_rank(BusIndex bus) const {
    const Node& node = nodes_[bus];
    return {node.disconnectors.size() != 1 || node.breaker_count != 1 || has_feeder_[bus],
            node.disconnectors.size() + node.breaker_count, -std::int64_t{grid_.buses[bus].sort_index.value_or(0)},
            grid_.buses[bus].name};
  }

  const GridModel& grid_;
  const std::vector<bool>& has_feeder_;
  std::vector<Node> nodes_;
};

}  // namespace

NodeGroups::NodeGroups(const GridModel& grid)
    : is_switched_(find_switched_buses(grid)), busbar_links_(find_busbar_links(grid)) {
  boost::disjoint_sets_with_storage<> sets(grid.buses.size());
  for (const Switch& device : grid.switches) {
    if (!busbar_links_[device.buses[0]].empty() && !busbar_links_[device.buses[1]].empty()) {
      sets.union_set(device.buses[0], device.buses[1]);
    } else if (device.kind == SwitchKind::disconnector) {
      if (sets.find_set(device.buses[0]) == sets.find_set(device.buses[1])) {
        throw_moving_boundary_error(grid, device);
      }
      sets.union_set(device.buses[0], device.buses[1]);
    }
  }
  const std::vector<bool> has_feeder = find_feeder_buses(grid);
  std::map<std::size_t, std::size_t> indices_by_set;
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    const auto [entry, is_new] = indices_by_set.emplace(sets.find_set(bus), groups_.size());
    if (is_new) {
      groups_.push_back({bus});
    }
    group_indices_.push_back(entry->second);
    if (!busbar_links_[bus].empty() && busbar_links_[bus][0].busbar == bus) {
      groups_[entry->second].busbars.push_back(bus);
    }
    if (has_feeder[bus]) {
      groups_[entry->second].feeder_buses.push_back(bus);
    }
  }
  add_branch_ends(grid);
  add_breakers(grid);
  const DisconnectorForest forest(grid, has_feeder);
  for (NodeGroup& group : groups_) {
    if (group.branch_end && group.breakers.empty() && group.feeder_buses.empty()) {
      throw_group_error(grid, group.main_bus,
                        fmt::format(R"("{}" has no breaker at bus "{}"; a branch that ends at a node of breakers.csv )"
                                    "needs its breakers listed there",
                                    grid.branches[group.branch_end->branch].name, grid.buses[group.main_bus].name));
    }
    if (group.busbars.empty()) {
      forest.resolve_group(group);
    } else {
      std::ranges::sort(group.busbars, {}, [&](BusIndex bus) { return get_sort_key(grid.buses[bus]); });
      group.main_bus = group.busbars[0];
    }
  }
}

void NodeGroups::add_branch_ends(const GridModel& grid) {
  for (BranchIndex branch = 0; branch < grid.branches.size(); ++branch) {
    for (std::uint32_t end_index = 0; end_index < grid.branches[branch].buses.size(); ++end_index) {
      const BusIndex bus = grid.branches[branch].buses[end_index];
      if (!is_switched_[bus]) {
        continue;
      }
      std::optional<BranchEndIndex>& end = groups_[group_indices_[bus]].branch_end;
      if (end) {
        throw_group_error(
            grid, bus,
            fmt::format(R"(no breaker separates "{}" from "{}" at bus "{}". A branch that ends at a node of )"
                        "breakers.csv has no breaker of its own there: give each a node of its own in buses.csv, and "
                        "list the breakers between the nodes",
                        grid.branches[end->branch].name, grid.branches[branch].name, grid.buses[bus].name));
      }
      end = {branch, end_index};
    }
  }
}

void NodeGroups::check_coupler(const GridModel& grid, const Switch& breaker) const {
  const BusbarLink& from = busbar_links_[breaker.buses[0]][0];
  const BusbarLink& to = busbar_links_[breaker.buses[1]][0];
  if (from.selector || to.selector || from.busbar == to.busbar) {
    throw_group_error(
        grid, breaker.buses[0],
        fmt::format(R"(coupler "{}" must join two fixed busbars, without selector disconnectors)", breaker.name));
  }
}

void NodeGroups::add_breakers(const GridModel& grid) {
  for (SwitchIndex index = 0; index < grid.switches.size(); ++index) {
    const Switch& breaker = grid.switches[index];
    if (breaker.kind != SwitchKind::breaker) {
      continue;
    }
    NodeGroup& from = groups_[group_indices_[breaker.buses[0]]];
    NodeGroup& to = groups_[group_indices_[breaker.buses[1]]];
    if (&from == &to && !from.busbars.empty()) {
      check_coupler(grid, breaker);
      continue;
    }
    if (&from == &to || (from.branch_end && to.branch_end && from.branch_end->branch == to.branch_end->branch)) {
      throw_group_error(grid, breaker.buses[0],
                        fmt::format(R"(breaker "{}" is bypassed by a disconnector or a branch without a breaker, so )"
                                    "it separates no zones",
                                    breaker.name));
    }
    from.breakers.push_back(index);
    to.breakers.push_back(index);
  }
}

}  // namespace wabp
