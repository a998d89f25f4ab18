#include "planning/planner/plan.hpp"

#include <algorithm>

#include "planning/grid/sort_unique.hpp"

namespace wabp {
namespace {

/// Returns the branches that join `substation` to other substations.
std::vector<BranchIndex> find_outgoing_branches(const Plan& plan, SubstationIndex substation) {
  std::vector<BranchIndex> branches;
  for (const TerminalId id : plan.substation_terminals[substation]) {
    const PlanTerminal& terminal = get_terminal(plan, id);
    if (terminal.element &&
        get_branch_substations(plan.grid, plan.grid.branches[terminal.element->branch]).size() > 1) {
      branches.push_back(terminal.element->branch);
    }
  }
  sort_unique(branches);
  return branches;
}

}  // namespace

CurrentTransformer get_current_transformer(const GridModel& grid, const PlanTerminal& terminal) {
  if (terminal.switch_index) {
    return grid.switches[*terminal.switch_index].ct;
  }
  if (!terminal.branch) {
    return grid.buses[terminal.node].feeder_ct;
  }
  const std::vector<BranchEnd>& ends = grid.branches[*terminal.branch].ends;
  return ends.empty() ? CurrentTransformer{} : ends[terminal.end_index].ct;
}

std::optional<NodeId> find_node(const Plan& plan, std::string_view name) {
  const auto node = std::ranges::find(plan.nodes, name, &PlanNode::name);
  return node == plan.nodes.end() ? std::nullopt : std::optional(node->id);
}

std::vector<NodeId> get_served_substations(const AreaConfig& area) {
  std::vector<NodeId> substations = area.substations;
  substations.insert(substations.end(), area.tie_substations.begin(), area.tie_substations.end());
  return substations;
}

std::vector<SiteIndex> get_sites(const Plan& plan, std::span<const NodeId> nodes) {
  std::vector<SiteIndex> sites(nodes.size());
  std::ranges::transform(nodes, sites.begin(), [&](NodeId node) { return get_node(plan, node).site; });
  return sites;
}

bool is_tie_line(const Plan& plan, BranchIndex branch) {
  const ZoneConfig& zone = get_branch_zone(plan, branch);
  return std::ranges::any_of(zone.terminals, [&](const ZoneTerminal& terminal) {
    return get_node(plan, terminal.substation).area != zone.area;
  });
}

std::vector<BranchIndex> find_parallel_lines(const Plan& plan, BranchIndex branch) {
  const std::vector<Branch>& branches = plan.grid.branches;
  const std::vector<SubstationIndex> substations = get_branch_substations(plan.grid, branches[branch]);
  std::vector<BranchIndex> lines = find_outgoing_branches(plan, substations[0]);
  std::erase_if(lines, [&](BranchIndex other) {
    return other == branch || branches[other].kind != BranchKind::line ||
           get_branch_substations(plan.grid, branches[other]) != substations;
  });
  return lines;
}

bool is_radial_line(const Plan& plan, BranchIndex branch) {
  const Branch& line = plan.grid.branches[branch];
  return line.kind == BranchKind::line &&
         std::ranges::any_of(get_branch_substations(plan.grid, line), [&](SubstationIndex substation) {
           return find_outgoing_branches(plan, substation) == std::vector{branch};
         });
}

}  // namespace wabp
