#include "planning/planner/revision/derived_data.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "planning/grid/coordinate_layout.hpp"
#include "planning/grid/link_design.hpp"
#include "planning/grid/node_groups.hpp"
#include "planning/planner/plan_assembly.hpp"

namespace wabp {
namespace {

void keep_positions(const Plan& previous, const ElementMatching& matching, GridModel& grid) {
  std::vector<std::optional<Position>> positions;
  for (const GridSubstation& substation : grid.substations) {
    positions.emplace_back(substation.position);
  }
  for (const SubstationIndex substation : std::exchange(grid.unlocated_substations, {})) {
    positions[substation].reset();
  }
  for (SubstationIndex index = 0; index < matching.substations.size(); ++index) {
    if (const std::optional<SubstationIndex> match = matching.substations[index]; match && !positions[*match]) {
      positions[*match] = previous.grid.substations[index].position;
    }
  }
  const std::vector<std::string> assumptions = grid.assumptions;
  assign_coordinates(grid, positions);
  grid.assumptions = assumptions;
}

void keep_links(const Plan& previous, const ElementMatching& matching, GridInput& input) {
  const CommunicationGraph old_graph = get_wide_area_graph(previous);
  std::vector<std::optional<SiteIndex>> sites = matching.substations;
  CommunicationGraph graph{static_cast<SiteIndex>(input.grid.substations.size()), old_graph.repeaters};
  while (sites.size() < old_graph.site_count) {
    sites.emplace_back(graph.site_count++);
  }
  for (CommunicationLink link : old_graph.links) {
    if (sites[link.sites[0]] && sites[link.sites[1]]) {
      link.sites = {*sites[link.sites[0]], *sites[link.sites[1]]};
      graph.links.push_back(std::move(link));
    }
  }
  const std::size_t kept_count = graph.links.size();
  const auto is_new = [&](SiteIndex site) { return std::ranges::count(sites, site) == 0; };
  std::ranges::copy_if(make_corridor_links(input.grid).links, std::back_inserter(graph.links),
                       [&](const CommunicationLink& link) { return std::ranges::any_of(link.sites, is_new); });
  if (graph.links.size() != kept_count || kept_count != old_graph.links.size()) {
    add_connecting_links(input.grid, graph);
    add_backup_links(input.grid, graph, list_single_cuts(graph));
  }
  std::erase_if(input.grid.assumptions,
                [](const std::string& assumption) { return assumption.starts_with(kNoLinksAssumption); });
  input.grid.assumptions.push_back(fmt::format(
      "{}: kept {} links of the existing plan, and derived {} more. The plan holds only if such links exist.",
      kNoLinksAssumption, kept_count, graph.links.size() - kept_count));
  input.communication = std::move(graph);
}

/// Sets Bus::sort_index so that the buses with a VT in `previous` come first, in their former order. A zone thus keeps
/// its main bus, and with it its ids and the directions of its couplers.
void keep_bus_order(const Plan& previous, const ElementMatching& matching, GridModel& grid) {
  const NodeGroups named_groups(grid);
  std::vector<std::optional<std::uint32_t>> indices(grid.buses.size());
  std::uint32_t max_count = 0;
  for (std::vector<BusId> buses : previous.substation_buses) {
    std::ranges::sort(buses, {}, [&](BusId bus) { return get_sort_key(previous.grid.buses[to_underlying(bus)]); });
    for (std::uint32_t index = 0; index < buses.size(); ++index) {
      if (const std::optional<BusIndex> match = matching.buses[to_underlying(buses[index])]) {
        indices[*match] = index;
      }
    }
    max_count = std::max<std::uint32_t>(max_count, buses.size());
  }
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    grid.buses[bus].sort_index = indices[bus].value_or(max_count);
  }
  const NodeGroups groups(grid);
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    const NodeGroup& group = groups.get_group(bus);
    if (group.main_bus == named_groups.get_group(bus).main_bus &&
        group.busbars == named_groups.get_group(bus).busbars) {
      grid.buses[bus].sort_index.reset();
    }
  }
}

void check_derived_bus_names(const GridModel& previous, const Renames& renames, const GridModel& grid) {
  const NameIndices old_buses = index_names(previous.buses);
  const NameIndices buses = index_names(grid.buses);
  for (const Bus& bus : previous.buses) {
    const std::string& short_name = previous.substations[bus.substation].name;
    const std::string long_name = fmt::format("{} {}kV", short_name, bus.base_kv);
    const std::string& other_name = bus.name == short_name ? long_name : short_name;
    if ((bus.name == short_name || bus.name == long_name) && !buses.contains(bus.name) && !renames.contains(bus.name) &&
        buses.contains(other_name) && !old_buses.contains(other_name)) {
      throw InputError(fmt::format(
          R"(bus "{0}" is now named "{1}", because its first row has gained or lost a kv. Pass --rename "{0}" "{1}", )"
          "and likewise for its unnamed branches",
          bus.name, other_name));
    }
  }
}

}  // namespace

void keep_derived_names(const GridModel& previous, const Renames& renames, GridModel& grid) {
  check_derived_bus_names(previous, renames, grid);
  NameIndices known_names = index_names(previous.substations);
  for (const auto& [old_name, new_name] : renames) {
    known_names.emplace(new_name, 0);
  }
  std::set<SubstationIndex> unmatched(grid.unnamed_substations.begin(), grid.unnamed_substations.end());
  std::erase_if(unmatched, [&](SubstationIndex index) { return known_names.contains(grid.substations[index].name); });
  NameIndices used_names = index_names(grid.substations);
  const NameIndices buses = index_names(grid.buses);
  for (const Bus& old_bus : previous.buses) {
    const std::string& name = previous.substations[old_bus.substation].name;
    const auto bus = buses.find(old_bus.name);
    if (bus != buses.end() && !renames.contains(name) && !used_names.contains(name)) {
      if (const SubstationIndex substation = grid.buses[bus->second].substation; unmatched.erase(substation) > 0) {
        grid.substations[substation].name = name;
        used_names.emplace(name, substation);
      }
    }
  }
}

void keep_derived_data(const Plan& previous, const ElementMatching& matching, GridInput& input) {
  if (std::ranges::none_of(matching.substations, [](const auto& match) { return match.has_value(); })) {
    return;
  }
  keep_positions(previous, matching, input.grid);
  keep_bus_order(previous, matching, input.grid);
  if (input.has_derived_links) {
    keep_links(previous, matching, input);
  }
}

}  // namespace wabp
