#include "planning/planner/revision/layout_editor.hpp"

#include <algorithm>

#include "planning/grid/router.hpp"
#include "planning/planner/witness_selection.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxRankedAreaCount = 3;

}  // namespace

LayoutEditor::LayoutEditor(const Plan& previous, const ElementMatching& matching, const GridInput& input,
                           const PlanConstraints& constraints)
    : previous_(previous),
      matching_(matching),
      input_(input),
      constraints_(constraints),
      is_new_(input.grid.substations.size(), true),
      neighbors_(input.grid.substations.size()),
      previous_owners_(input.grid.branches.size()) {
  for (const AreaConfig& area : previous.areas) {
    for (const SubstationIndex substation : get_sites(previous, get_served_substations(area))) {
      if (const std::optional<SubstationIndex> match = matching.substations[substation]) {
        is_new_[*match] = false;
        previously_served_.emplace(to_underlying(area.id), *match);
      }
    }
  }
  for (const RemovedZone& removed : get_removed_zones(matching.registry)) {
    const auto identity = std::ranges::find(matching.registry.branches, removed.zone, &BranchIdentity::zone);
    const auto owner = std::ranges::find(previous.permanent_ids.areas, removed.area);
    if (identity == matching.registry.branches.end() || owner == previous.permanent_ids.areas.end()) {
      continue;
    }
    if (const auto branch = std::ranges::find(input.grid.branches, identity->name, &Branch::name);
        branch != input.grid.branches.end()) {
      previous_owners_[branch - input.grid.branches.begin()] = owner - previous.permanent_ids.areas.begin();
    }
  }
  for (BranchIndex branch = 0; branch < matching.branches.size(); ++branch) {
    if (const std::optional<BranchIndex> match = matching.branches[branch]) {
      previous_owners_[*match] = to_underlying(get_branch_zone(previous, branch).area);
    }
  }
  for (const Branch& branch : input.grid.branches) {
    const std::vector<SubstationIndex> ends = get_branch_substations(input.grid, branch);
    for (const SubstationIndex end : ends) {
      std::ranges::remove_copy(ends, std::back_inserter(neighbors_[end]), end);
    }
  }
}

std::optional<std::vector<AreaLayout>> LayoutEditor::carry_over_layouts() const {
  std::vector<AreaLayout> layouts = get_area_layouts(previous_);
  for (AreaLayout& layout : layouts) {
    const std::size_t witness_count = layout.witnesses.size();
    for (std::vector<SubstationIndex>* substations : {&layout.substations, &layout.witnesses}) {
      std::erase_if(*substations, [&](SubstationIndex substation) { return !matching_.substations[substation]; });
      std::ranges::for_each(*substations, [&](SubstationIndex& index) { index = *matching_.substations[index]; });
    }
    if (layout.substations.size() < 2) {
      return std::nullopt;
    }
    layout.late_substations.clear();
    complete_roles(layout,
                   {matching_.substations[layout.master_hosts[0]], matching_.substations[layout.master_hosts[1]]},
                   witness_count);
  }
  for (SubstationIndex substation = 0; substation < is_new_.size(); ++substation) {
    if (is_new_[substation]) {
      layouts[rank_areas(layouts, substation).front()].substations.push_back(substation);
    }
  }
  assign_tie_lines(layouts);
  return layouts;
}

void LayoutEditor::complete_roles(AreaLayout& layout, const std::array<std::optional<SubstationIndex>, 2>& hosts,
                                  std::size_t witness_count) {
  witness_count = std::min(witness_count, get_witness_count(layout.substations.size()));
  for (const SubstationIndex candidate : layout.substations) {
    if (layout.witnesses.size() < witness_count && std::ranges::count(layout.witnesses, candidate) == 0) {
      layout.witnesses.push_back(candidate);
    }
  }
  layout.witnesses.resize(witness_count);
  for (const std::size_t index : {0, 1}) {
    const bool is_taken = hosts[1 - index] == layout.substations[index];
    layout.master_hosts[index] = hosts[index].value_or(layout.substations[is_taken ? 1 - index : index]);
  }
}

std::vector<std::size_t> LayoutEditor::rank_areas(const std::vector<AreaLayout>& layouts,
                                                  SubstationIndex substation) const {
  const std::vector<std::optional<std::size_t>> areas = index_areas(layouts);
  std::vector<SiteIndex> hosts;
  for (const AreaLayout& layout : layouts) {
    hosts.insert(hosts.end(), layout.master_hosts.begin(), layout.master_hosts.end());
  }
  const std::vector<double> delays_ms = Router(input_.communication).compute_delays(substation, hosts);
  std::vector<std::size_t> ranking;
  for (std::size_t index = 0; index < layouts.size(); ++index) {
    if (index != areas[substation]) {
      ranking.push_back(index);
    }
  }
  std::ranges::stable_sort(ranking, {}, [&](std::size_t index) {
    const double delay_ms = std::max(delays_ms[2 * index], delays_ms[2 * index + 1]);
    const auto line_count =
        std::ranges::count_if(neighbors_[substation], [&](SubstationIndex end) { return areas[end] == index; });
    return std::tuple(delay_ms > constraints_.max_path_delay_ms,
                      layouts[index].substations.size() >= constraints_.max_area_size, -line_count, delay_ms);
  });
  ranking.resize(std::min(ranking.size(), kMaxRankedAreaCount));
  return ranking;
}

std::vector<AreaLayout> LayoutEditor::move_substation(std::vector<AreaLayout> layouts, SubstationIndex substation,
                                                      std::size_t area_index) const {
  for (AreaLayout& layout : layouts) {
    std::erase(layout.substations, substation);
  }
  layouts[area_index].substations.push_back(substation);
  assign_tie_lines(layouts);
  return layouts;
}

void LayoutEditor::assign_tie_lines(std::vector<AreaLayout>& layouts) const {
  const std::vector<std::optional<std::size_t>> areas = index_areas(layouts);
  std::ranges::for_each(layouts, [](AreaLayout& layout) { layout.tie_lines.clear(); });
  for (BranchIndex branch = 0; branch < input_.grid.branches.size(); ++branch) {
    const std::vector<SubstationIndex> ends = get_branch_substations(input_.grid, input_.grid.branches[branch]);
    const SubstationIndex owner = std::ranges::max(ends, {}, [&](SubstationIndex candidate) {
      const std::size_t area = *areas[candidate];
      const auto served_count = std::ranges::count_if(ends, [&](SubstationIndex end) {
        return areas[end] == area || previously_served_.contains({area, end});
      });
      return std::tuple(previous_owners_[branch] == area, served_count, is_new(candidate));
    });
    if (std::ranges::any_of(ends, [&](SubstationIndex end) { return areas[end] != areas[owner]; })) {
      layouts[*areas[owner]].tie_lines.push_back(branch);
    }
  }
}

std::vector<std::optional<std::size_t>> LayoutEditor::index_areas(const std::vector<AreaLayout>& layouts) const {
  std::vector<std::optional<std::size_t>> areas(is_new_.size());
  for (std::size_t index = 0; index < layouts.size(); ++index) {
    for (const SubstationIndex substation : layouts[index].substations) {
      areas[substation] = index;
    }
  }
  return areas;
}

}  // namespace wabp
