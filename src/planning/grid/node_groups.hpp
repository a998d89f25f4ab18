#pragma once

#include "planning/grid/busbar_finder.hpp"

namespace wabp {

/// The buses that only disconnectors separate. No CT lies between them, so they are in one zone.
struct NodeGroup {
  /// The bus that has the group's VT and names it: the busbar, or the node between a bay's breakers.
  BusIndex main_bus = 0;
  /// The line or transformer that ends here without a breaker of its own, which makes the group a junction.
  std::optional<BranchEndIndex> branch_end;
  /// The breakers of GridModel::switches that bound the group. Couplers do not.
  std::vector<SwitchIndex> breakers;
  /// The buses of the group that have a feeder.
  std::vector<BusIndex> feeder_buses;
  /// The disconnectors in series from `branch_end` to `main_bus`.
  std::vector<SwitchIndex> line_disconnectors;
  /// Of a double busbar, in the order of get_sort_key(), so `main_bus` is first. Sections that breakers join are in one
  /// group, and those breakers are couplers.
  std::vector<BusIndex> busbars;
};

/// The partition of a grid's buses into groups. A bus that is a node of no disconnector is a group by itself.
class NodeGroups {
 public:
  /// Throws InputError, which names the substation and the switchgear, for a layout that has no fixed zones.
  explicit NodeGroups(const GridModel& grid);

  [[nodiscard]] const NodeGroup& get_group(BusIndex bus) const { return groups_[group_indices_[bus]]; }
  /// See find_busbar_links().
  [[nodiscard]] const std::vector<BusbarLink>& get_busbar_links(BusIndex bus) const { return busbar_links_[bus]; }
  /// See find_switched_buses().
  [[nodiscard]] bool is_switched(BusIndex bus) const { return is_switched_[bus]; }

 private:
  void add_branch_ends(const GridModel& grid);
  void add_breakers(const GridModel& grid);
  void check_coupler(const GridModel& grid, const Switch& breaker) const;

  std::vector<NodeGroup> groups_;
  std::vector<std::size_t> group_indices_;
  std::vector<bool> is_switched_;
  std::vector<std::vector<BusbarLink>> busbar_links_;
};

}  // namespace wabp
