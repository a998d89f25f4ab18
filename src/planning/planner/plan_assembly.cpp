#include "planning/planner/plan_assembly.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "planning/grid/sort_unique.hpp"
#include "planning/planner/id_assignment.hpp"
#include "planning/planner/zone_builder.hpp"

namespace wabp {
namespace {

constexpr double kLanBandwidthMbitS = 10'000;
constexpr AreaId kNoArea{0xFFFF};

void add_substations(Plan& plan, AreaConfig& area, const AreaLayout& layout) {
  for (const SubstationIndex substation : layout.substations) {
    PlanNode& node = plan.nodes[substation];
    if (node.area != kNoArea) {
      throw LayoutError(fmt::format("substation \"{}\" is listed in area {} and again in area {}",
                                    plan.grid.substations[substation].name, to_underlying(node.area),
                                    to_underlying(area.id)));
    }
    node.area = area.id;
    area.substations.push_back(node.id);
  }
  for (const SubstationIndex witness : layout.witnesses) {
    if (plan.nodes[witness].area != area.id || std::ranges::count(layout.witnesses, witness) > 1) {
      throw LayoutError(fmt::format("witness \"{}\" of area {} is listed twice or is not among the area's substations",
                                    plan.grid.substations[witness].name, to_underlying(area.id)));
    }
    area.witnesses.push_back(plan.nodes[witness].id);
  }
}

NodeId add_master(Plan& plan, AreaId area, const std::string& name, SubstationIndex host) {
  const SiteIndex site = plan.communication.site_count++;
  for (std::size_t index = 0; index < kLanDelaysMs.size(); ++index) {
    plan.communication.links.push_back({fmt::format("{} LAN {}", name, index + 1),
                                        {site, host},
                                        LinkMedium::lan,
                                        kLanDelaysMs[index],
                                        kLanBandwidthMbitS});
  }
  plan.nodes.push_back({static_cast<NodeId>(plan.nodes.size()), name, true, area, host, site});
  return plan.nodes.back().id;
}

void add_nodes(Plan& plan, const std::vector<AreaLayout>& layouts) {
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    plan.nodes.push_back({static_cast<NodeId>(substation), "", false, kNoArea, substation, substation});
  }
  for (const AreaLayout& layout : layouts) {
    AreaConfig area{.id = static_cast<AreaId>(plan.areas.size())};
    add_substations(plan, area, layout);
    for (const std::size_t index : {0, 1}) {
      const std::string name = fmt::format("area{}-{}", layout.id ? to_underlying(*layout.id) : plan.areas.size(),
                                           index == 0 ? "primary" : "standby");
      area.masters[index] = add_master(plan, area.id, name, layout.master_hosts[index]);
    }
    plan.areas.push_back(std::move(area));
  }
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    const std::string& name = plan.grid.substations[substation].name;
    if (plan.nodes[substation].area == kNoArea) {
      throw LayoutError(fmt::format("substation \"{}\" is in no area, so its zones have no owner", name));
    }
  }
}

/// Returns the area that owns each branch.
std::vector<AreaId> find_branch_owners(const Plan& plan, const std::vector<AreaLayout>& layouts) {
  std::vector<std::set<AreaId>> claims(plan.grid.branches.size());
  for (const AreaConfig& area : plan.areas) {
    for (const BranchIndex branch : layouts[to_underlying(area.id)].tie_lines) {
      claims[branch].insert(area.id);
    }
  }
  std::vector<AreaId> owners;
  for (const Branch& branch : plan.grid.branches) {
    std::set<AreaId> end_areas;
    for (const BusIndex bus : branch.buses) {
      end_areas.insert(plan.nodes[plan.grid.buses[bus].substation].area);
    }
    std::set<AreaId>& claimants = claims[owners.size()];
    if (end_areas.size() == 1) {
      claimants.insert(*end_areas.begin());
    }
    if (claimants.size() != 1 || !end_areas.contains(*claimants.begin())) {
      throw LayoutError(fmt::format(
          "zone \"{}\" has ends in areas {} and {} and has {} owners; expected one of those areas, and no other, to "
          "list it in tie_lines",
          branch.name, to_underlying(*end_areas.begin()), to_underlying(*end_areas.rbegin()), claimants.size()));
    }
    owners.push_back(*claimants.begin());
  }
  return owners;
}

void add_tie_substations(Plan& plan) {
  for (SubstationIndex substation = 0; substation < plan.substation_zones.size(); ++substation) {
    for (const ZoneId zone : plan.substation_zones[substation]) {
      if (const AreaId area = plan.zones[to_underlying(zone)].area; plan.nodes[substation].area != area) {
        plan.areas[to_underlying(area)].tie_substations.push_back(plan.nodes[substation].id);
      }
    }
  }
  for (AreaConfig& area : plan.areas) {
    sort_unique(area.tie_substations);
  }
}

void add_late_substations(Plan& plan, const AreaLayout& layout) {
  std::vector<NodeId>& late_substations = plan.late_substations.emplace_back();
  for (const SubstationIndex substation : layout.late_substations) {
    if (std::ranges::count(layout.witnesses, substation) > 0) {
      throw LayoutError(fmt::format("witness \"{}\" is in late_substations; empty that list to let it vote",
                                    plan.grid.substations[substation].name));
    }
    late_substations.push_back(plan.nodes[substation].id);
  }
}

}  // namespace

Plan assemble_plan(GridInput input, const std::vector<AreaLayout>& layouts, IdRegistry registry) {
  Plan plan{
      .grid = std::move(input.grid), .communication = std::move(input.communication), .registry = std::move(registry)};
  add_nodes(plan, layouts);
  add_terminals_and_zones(plan, find_branch_owners(plan, layouts));
  add_tie_substations(plan);
  std::vector<std::optional<AreaId>> area_ids;
  for (const AreaLayout& layout : layouts) {
    add_late_substations(plan, layout);
    area_ids.push_back(layout.id);
  }
  assign_permanent_ids(plan, area_ids);
  return plan;
}

std::vector<AreaLayout> get_area_layouts(const Plan& plan) {
  std::vector<AreaLayout> layouts;
  for (const AreaConfig& area : plan.areas) {
    layouts.push_back({{get_node(plan, area.masters[0]).substation, get_node(plan, area.masters[1]).substation},
                       get_sites(plan, area.witnesses),
                       get_sites(plan, area.substations),
                       {},
                       get_sites(plan, plan.late_substations[to_underlying(area.id)]),
                       plan.permanent_ids.get_id(area.id)});
  }
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    if (is_tie_line(plan, branch)) {
      layouts[to_underlying(get_branch_zone(plan, branch).area)].tie_lines.push_back(branch);
    }
  }
  return layouts;
}

CommunicationGraph get_wide_area_graph(const Plan& plan) {
  CommunicationGraph graph = plan.communication;
  const std::size_t master_count = 2 * plan.areas.size();
  graph.site_count -= master_count;
  graph.links.resize(graph.links.size() - master_count * kLanDelaysMs.size());
  return graph;
}

void set_master_host(Plan& plan, NodeId master, SubstationIndex host) {
  PlanNode& node = plan.nodes[to_underlying(master)];
  node.substation = host;
  for (CommunicationLink& link : plan.communication.links) {
    if (link.sites[0] == node.site) {
      link.sites[1] = host;
    }
  }
}

}  // namespace wabp
