#include "testbed/zone_moves/move_revisions.hpp"

#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/revision/zone_ownership.hpp"

namespace wabp {
namespace {

std::size_t find_layout_index(const std::vector<AreaLayout>& layouts, SubstationIndex substation) {
  return std::ranges::find_if(
             layouts,
             [&](const AreaLayout& layout) { return std::ranges::count(layout.substations, substation) > 0; }) -
         layouts.begin();
}

/// Gives each tie line to its owner in `plan` if that still has an end of it, unless it is `moved_line`.
void assign_tie_lines(const Plan& plan, std::optional<BranchIndex> moved_line, std::vector<AreaLayout>& layouts) {
  std::ranges::for_each(layouts, [](AreaLayout& layout) { layout.tie_lines.clear(); });
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    const ZoneConfig& zone = get_branch_zone(plan, branch);
    const std::size_t first = find_layout_index(layouts, to_underlying(zone.terminals.front().substation));
    const std::size_t last = find_layout_index(layouts, to_underlying(zone.terminals.back().substation));
    if (first != last) {
      layouts[(first == to_underlying(zone.area)) != (branch == moved_line) ? first : last].tie_lines.push_back(branch);
    }
  }
}

/// Does nothing if `end` is a witness or houses a master.
bool move_substation(SubstationIndex end, SubstationIndex far_end, std::vector<AreaLayout>& layouts) {
  AreaLayout& former = layouts[find_layout_index(layouts, end)];
  if (std::ranges::count(former.witnesses, end) + std::ranges::count(former.master_hosts, end) > 0) {
    return false;
  }
  layouts[find_layout_index(layouts, far_end)].substations.push_back(end);
  std::erase(former.substations, end);
  return true;
}

Plan revise_layouts(const Plan& previous, const std::vector<AreaLayout>& layouts, std::uint32_t ownership_id) {
  Plan plan = assemble_plan({previous.grid, get_wide_area_graph(previous)}, layouts, previous.registry);
  for (AreaConfig& area : plan.areas) {
    area.operators = previous.areas.front().operators;
    area.timing = previous.areas.front().timing;
    area.authority = previous.areas.front().authority;
  }
  for (ZoneConfig& zone : plan.zones) {
    zone.settings = previous.zones[to_underlying(zone.id)].settings;
  }
  const std::vector<MasterConfig> running = make_area_masters(previous);
  assign_ownership_ids(running, running, ownership_id, plan);
  return plan;
}

}  // namespace

std::vector<Plan> draw_move_revisions(const Plan& plan, Random& random) {
  std::vector<AreaLayout> layouts = get_area_layouts(plan);
  std::vector<BranchIndex> tie_lines;
  for (const AreaLayout& layout : layouts) {
    std::ranges::copy(layout.tie_lines, std::back_inserter(tie_lines));
  }
  std::ranges::shuffle(tie_lines, random.get_engine());
  const auto move_end = [&](BranchIndex line) {
    const std::vector<ZoneTerminal>& ends = get_branch_zone(plan, line).terminals;
    const SubstationIndex first = to_underlying(ends.front().substation);
    const SubstationIndex last = to_underlying(ends.back().substation);
    return move_substation(first, last, layouts) || move_substation(last, first, layouts);
  };
  std::optional<BranchIndex> moved_line;
  if (random.draw_bernoulli(1.0 / 3)) {
    std::ranges::copy(layouts.back().substations, std::back_inserter(layouts.front().substations));
    layouts.pop_back();
  } else if (random.draw_bernoulli(0.4) || std::ranges::none_of(tie_lines, move_end)) {
    moved_line = tie_lines.at(0);
  }
  assign_tie_lines(plan, moved_line, layouts);
  std::vector<Plan> revisions{plan};
  revisions.push_back(revise_layouts(plan, layouts, 1));
  revisions.push_back(revise_layouts(revisions.back(), get_area_layouts(plan), 2));
  return revisions;
}

}  // namespace wabp
