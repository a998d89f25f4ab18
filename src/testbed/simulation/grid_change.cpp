#include "testbed/simulation/grid_change.hpp"

#include <fmt/core.h>

#include "common/core/random.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/revision/plan_revision.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kGridChangeStream = 0x6368'6700;

void remove_substation(GridModel& grid, SubstationIndex substation) {
  std::vector<std::optional<BusIndex>> new_indices;
  for (Bus bus : std::exchange(grid.buses, {})) {
    new_indices.emplace_back();
    if (bus.substation != substation) {
      bus.substation -= bus.substation > substation ? 1 : 0;
      new_indices.back() = grid.buses.size();
      grid.buses.push_back(std::move(bus));
    }
  }
  const auto is_removed = [&](BusIndex bus) { return !new_indices[bus]; };
  std::erase_if(grid.branches, [&](const Branch& branch) { return std::ranges::any_of(branch.buses, is_removed); });
  std::erase_if(grid.sources, [&](const Source& source) { return is_removed(source.bus); });
  for (Branch& branch : grid.branches) {
    std::ranges::for_each(branch.buses, [&](BusIndex& bus) { bus = *new_indices[bus]; });
  }
  std::ranges::for_each(grid.sources, [&](Source& source) { source.bus = *new_indices[source.bus]; });
  grid.substations.erase(grid.substations.begin() + substation);
}

/// No constraint binds, so nothing is moved to meet one.
Plan revise_freely(const Plan& plan, const GridInput& input, const Renames& renames) {
  constexpr double kNoLimit = 1e9;
  const PlannerOptions options{.constraints = {2, kMaxAreaCount * kMaxAreaCount, 0, kNoLimit, kNoLimit, false, false}};
  return revise_plan(plan, input, options, {renames});
}

/// Returns whether each node and zone of `revised` has its role in `plan`, which the checker judges against.
bool keeps_roles(const Plan& plan, const Plan& revised) {
  const PermanentIds& ids = revised.permanent_ids;
  const auto is_unchanged = [&](const ZoneConfig& zone) {
    const std::size_t id = to_underlying(ids.get_id(zone.id));
    return id >= plan.zones.size() || plan.zones[id].area == zone.area;
  };
  return std::ranges::all_of(revised.zones, is_unchanged) &&
         std::ranges::all_of(revised.nodes, [&](const PlanNode& node) {
           const PlanNode& original = get_node(plan, ids.get_id(node.id));
           return original.area == node.area &&
                  ids.nodes[node.substation] == static_cast<NodeId>(original.substation) &&
                  std::ranges::count(get_area(plan, node.area).witnesses, original.id) ==
                      std::ranges::count(get_area(revised, node.area).witnesses, node.id);
         });
}

bool has_role(const Plan& plan, SubstationIndex substation) {
  const AreaConfig& area = get_area(plan, plan.nodes[substation].area);
  return std::ranges::count(area.witnesses, plan.nodes[substation].id) > 0 ||
         std::ranges::any_of(area.masters,
                             [&](NodeId master) { return get_node(plan, master).substation == substation; });
}

std::optional<GridChangePlans> plan_removal(const Plan& plan, GridChangeElement element, std::uint32_t index) {
  GridInput input{plan.grid, {}, /*has_derived_links=*/true};
  if (element == GridChangeElement::substation) {
    remove_substation(input.grid, index);
  } else {
    input.grid.branches.erase(input.grid.branches.begin() + index);
  }
  if (input.grid.branches.empty()) {
    return std::nullopt;
  }
  const std::string old_name = input.grid.branches.front().name;
  const std::string new_name = input.grid.branches.front().name += " (renamed)";
  GridChangePlans plans{revise_freely(plan, input, {{old_name, new_name}})};
  plans.restored = revise_freely(plans.reduced, {plan.grid, get_wide_area_graph(plan)}, {{new_name, old_name}});
  if (!keeps_roles(plan, plans.reduced) || !keeps_roles(plan, plans.restored)) {
    return std::nullopt;
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    if (terminal.branch && std::ranges::count(plans.reduced.permanent_ids.terminals, terminal.config.id) == 0) {
      plans.terminals.push_back(terminal.config.id);
    }
  }
  return plans;
}

}  // namespace

GridChangePlans plan_grid_change(const GridChangeSpecification& change, const Plan& plan, std::uint64_t seed) {
  std::vector<std::pair<GridChangeElement, std::uint32_t>> candidates;
  const auto add_candidates = [&](GridChangeElement element, std::size_t count) {
    if (change.element == element || change.element == GridChangeElement::any) {
      for (std::uint32_t index = 0; index < count; ++index) {
        candidates.emplace_back(element, index);
      }
    }
  };
  add_candidates(GridChangeElement::line, plan.grid.branches.size());
  add_candidates(GridChangeElement::substation, plan.grid.substations.size());
  std::shuffle(candidates.begin(), candidates.end(), Random(seed, kGridChangeStream).get_engine());
  for (const auto& [element, index] : candidates) {
    const bool is_eligible =
        element == GridChangeElement::substation
            ? plan.nodes[index].area == change.area && !has_role(plan, index)
            : get_branch_zone(plan, index).area == change.area && plan.grid.branches[index].kind == BranchKind::line;
    if (std::optional<GridChangePlans> plans = is_eligible ? plan_removal(plan, element, index) : std::nullopt) {
      return std::move(*plans);
    }
  }
  throw InputError(
      fmt::format("grid_change: area {} has nothing that can be removed without other changes (element = \"{}\")",
                  to_underlying(change.area), get_name(change.element)));
}

}  // namespace wabp
