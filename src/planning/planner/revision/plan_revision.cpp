#include "planning/planner/revision/plan_revision.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "planning/planner/assessment/assessment.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/revision/derived_data.hpp"
#include "planning/planner/revision/layout_repair.hpp"
#include "planning/planner/revision/lineage.hpp"
#include "planning/planner/revision/numbered_names.hpp"
#include "planning/planner/revision/override_inheritance.hpp"
#include "planning/planner/revision/point_ids.hpp"
#include "planning/planner/revision/rename_check.hpp"
#include "planning/planner/zone_settings.hpp"

namespace wabp {
namespace {

/// Returns the permanent ids of `nodes`, in their order.
std::vector<NodeId> get_permanent_ids(const Plan& plan, std::vector<NodeId> nodes) {
  std::ranges::for_each(nodes, [&](NodeId& node) { node = plan.permanent_ids.get_id(node); });
  return nodes;
}

class PlanReviser {
 public:
  PlanReviser(const Plan& previous, GridInput input, const PlannerOptions& options, const Renames& renames)
      : previous_(previous),
        input_(std::move(input)),
        options_(options),
        matching_(match_elements(previous, input_.grid, renames)) {
    keep_derived_data(previous, matching_, input_);
  }

  /// Returns nullopt if an area cannot be kept.
  std::optional<Plan> keep_areas(std::size_t tolerated_count) const {
    const LayoutEditor editor(previous_, matching_, input_, options_.constraints);
    const std::optional<std::vector<AreaLayout>> layouts = editor.carry_over_layouts();
    if (!layouts) {
      return std::nullopt;
    }
    const PlanAssembler assemble = [&](const std::vector<AreaLayout>& edited) {
      Plan plan = assemble_revision(edited);
      for (AreaConfig& area : plan.areas) {
        copy_area_settings(get_area(previous_, area.id), area);
      }
      return plan;
    };
    return repair_plan(assemble(*layouts), editor, assemble, tolerated_count);
  }

  /// Each new area continues the previous one with which it shares the most substations, unless a larger share has
  /// taken that id, and has its settings in any case.
  Plan find_new_areas() const {
    const Plan best = find_best_plan(input_, options_);
    std::vector<AreaLayout> layouts = get_area_layouts(best);
    std::ranges::for_each(layouts, [](AreaLayout& layout) { layout.id.reset(); });
    std::vector<std::optional<AreaId>> predecessors(layouts.size());
    std::set<AreaId> continued_areas;
    for (const auto& [count, areas] : rank_overlaps(best)) {
      const auto [area, previous_area] = areas;
      std::optional<AreaId>& predecessor = predecessors[to_underlying(area)];
      predecessor = predecessor.value_or(previous_area);
      if (AreaLayout& layout = layouts[to_underlying(area)];
          !layout.id && continued_areas.insert(previous_area).second) {
        layout.id = previous_.permanent_ids.get_id(previous_area);
        predecessor = previous_area;
      }
    }
    Plan plan = assemble_revision(layouts);
    for (AreaConfig& area : plan.areas) {
      const AreaConfig& predecessor = get_area(previous_, predecessors[to_underlying(area.id)].value_or(AreaId{}));
      const AuthoritySettings& planned = get_area(best, area.id).authority;
      copy_area_settings(predecessor, area);
      area.authority.bid_interval = std::min(area.authority.bid_interval, planned.bid_interval);
      area.authority.failure_timeout = std::min(area.authority.failure_timeout, planned.failure_timeout);
    }
    return plan;
  }

 private:
  static void copy_area_settings(const AreaConfig& source, AreaConfig& target) {
    AreaConfig area = source;
    area.id = target.id;
    area.masters = target.masters;
    area.witnesses = std::move(target.witnesses);
    area.substations = std::move(target.substations);
    area.tie_substations = std::move(target.tie_substations);
    target = std::move(area);
  }

  /// Returns each pair of an area of `plan` and a previous area, by the number of substations that they share.
  std::multimap<std::size_t, std::pair<AreaId, AreaId>, std::greater<>> rank_overlaps(const Plan& plan) const {
    std::map<std::pair<AreaId, AreaId>, std::size_t> counts;
    for (SubstationIndex index = 0; index < matching_.substations.size(); ++index) {
      if (const std::optional<SubstationIndex> match = matching_.substations[index]) {
        ++counts[{plan.nodes[*match].area, previous_.nodes[index].area}];
      }
    }
    std::multimap<std::size_t, std::pair<AreaId, AreaId>, std::greater<>> ranking;
    for (const auto& [areas, count] : counts) {
      ranking.emplace(count, areas);
    }
    return ranking;
  }

  Plan assemble_revision(const std::vector<AreaLayout>& layouts) const {
    Plan plan = assemble_plan(input_, layouts, matching_.registry);
    plan.constraints = options_.constraints;
    plan.delay_range = previous_.delay_range;
    set_default_trip_delay(plan, previous_.default_trip_delay);
    set_dead_station_delay(plan,
                           options_.dead_station_delay ? options_.dead_station_delay : previous_.dead_station_delay);
    inherit_overrides(previous_, plan);
    set_default_trip_delay(plan, options_.default_trip_delay);
    return plan;
  }

  const Plan& previous_;
  GridInput input_;
  const PlannerOptions& options_;
  ElementMatching matching_;
};

/// Keeps the area's newcomers out of its other nodes' files, unless those change anyway.
void mark_late_substations(const Plan& previous, const AreaConfig& previous_area, Plan& plan, const AreaConfig& area) {
  const auto get_established_ids = [](const Plan& owner, std::vector<NodeId> nodes, const std::vector<NodeId>& late) {
    std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(late, node) > 0; });
    return get_permanent_ids(owner, nodes);
  };
  const std::vector<NodeId>& previous_late = previous.late_substations[to_underlying(previous_area.id)];
  const std::vector<NodeId> established =
      get_established_ids(previous, get_served_substations(previous_area), previous_late);
  std::vector<NodeId> late = get_served_substations(area);
  std::erase_if(late,
                [&](NodeId node) { return std::ranges::count(established, plan.permanent_ids.get_id(node)) > 0; });
  if (established.size() + late.size() == get_served_substations(area).size() &&
      get_permanent_ids(previous, previous_area.witnesses) == get_permanent_ids(plan, area.witnesses) &&
      get_established_ids(previous, previous_area.substations, previous_late) ==
          get_established_ids(plan, area.substations, late)) {
    plan.late_substations[to_underlying(area.id)] = late;
  }
}

void check_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames) {
  const auto zones = index_permanent_zones(plan);
  for (const ZoneId id : find_renumbered_circuits(previous, plan, renames)) {
    const ZoneConfig& zone = previous.zones[to_underlying(id)];
    const Branch& branch = plan.grid.branches[to_underlying(zones.at(previous.permanent_ids.get_id(id))->id)];
    if (has_override(previous, zone) || !has_same_plant_data(branch, previous.grid.branches[to_underlying(id)])) {
      throw InputError(
          describe_renumbered_circuit(zone.name, has_override(previous, zone) ? "an override" : "other data"));
    }
  }
}

Plan make_revision(const Plan& previous, const GridInput& input, const PlannerOptions& options,
                   const RevisionOptions& revision) {
  const PlanReviser reviser(previous, input, options, revision.renames);
  const std::size_t tolerated_count = count_violations(previous);
  std::optional<Plan> plan;
  if (!revision.repartitions && options.area_count.value_or(previous.areas.size()) == previous.areas.size()) {
    options.report_progress("revising the existing plan");
    plan = reviser.keep_areas(tolerated_count);
  }
  if (!plan || count_violations(*plan) > tolerated_count) {
    // New areas disturb every node, which only a full remedy justifies.
    if (Plan repartitioned = reviser.find_new_areas(); !plan || count_violations(repartitioned) <= tolerated_count) {
      plan = std::move(repartitioned);
    }
  }
  for (const AreaConfig& previous_area : previous.areas) {
    const auto id = std::ranges::find(plan->permanent_ids.areas, previous.permanent_ids.get_id(previous_area.id));
    if (id != plan->permanent_ids.areas.end()) {
      mark_late_substations(previous, previous_area, *plan, plan->areas[id - plan->permanent_ids.areas.begin()]);
    }
  }
  return std::move(*plan);
}

/// Gives each traced circuit of `grid` its former name, unless another branch keeps that. Returns the new names of
/// those.
Renames restore_circuit_names(const Plan& previous, const Plan& plan, const CircuitMatches& matches, GridModel& grid) {
  const auto zones = index_permanent_zones(plan);
  std::map<BranchIndex, std::string> former_names;
  for (const auto& [old_index, index] : matches) {
    // The branch that took the id has the name with those of renamed substations.
    const auto zone = zones.find(previous.permanent_ids.zones[old_index]);
    former_names[index] = zone != zones.end() ? zone->second->name : previous.grid.branches[old_index].name;
  }
  const NameIndices indices = index_names(plan.grid.branches);
  const auto is_taken = [&](const auto& entry) {
    return indices.contains(entry.second) && !former_names.contains(indices.at(entry.second));
  };
  while (std::erase_if(former_names, is_taken) > 0) {
  }
  Renames renames;
  for (const auto& [old_index, index] : matches) {
    if (former_names.contains(index)) {
      if (std::exchange(grid.branches[index].name, former_names.at(index)) != former_names.at(index)) {
        grid.branches[index].has_restored_name = true;
      }
    } else {
      renames[previous.grid.branches[old_index].name] = plan.grid.branches[index].name;
    }
  }
  return renames;
}

}  // namespace

Plan revise_plan(const Plan& previous, GridInput input, const PlannerOptions& options, RevisionOptions revision) {
  const Renames declared_renames = revision.renames;
  keep_derived_names(previous.grid, declared_renames, input.grid);
  Plan plan = make_revision(previous, input, options, revision);
  revision.renames.merge(
      restore_circuit_names(previous, plan, trace_renumbered_circuits(previous, plan, declared_renames), input.grid));
  if (revision.renames != declared_renames ||
      !std::ranges::equal(input.grid.branches, plan.grid.branches, {}, &Branch::name, &Branch::name)) {
    plan = make_revision(previous, input, options, revision);
  }
  check_numbered_names(previous, plan, revision.renames);
  check_override_successors(previous, plan);
  check_renumbered_circuits(previous, plan, declared_renames);
  check_renames(previous, plan, revision.renames);
  if (!declared_renames.empty()) {
    plan.registry.last_renames.emplace();
    for (const auto& [old_name, new_name] : declared_renames) {
      plan.registry.last_renames->push_back({old_name, new_name});
    }
  }
  record_predecessors(previous, plan);
  inherit_point_ids(previous, plan);
  return plan;
}

}  // namespace wabp
