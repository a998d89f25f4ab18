#include "planning/planner/assessment/link_advice.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "planning/grid/link_design.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/storm_traffic.hpp"

namespace wabp {
namespace {

std::vector<ConstraintViolation> check_with_links(const Plan& plan, const CommunicationGraph& graph) {
  const Plan trial = replace_links(plan, graph);
  return check_constraints(trial, CutAnalysis(trial.communication));
}

/// Replaces the route's one link whose replacement by fiber saves most, if that is enough, or else adds a direct fiber.
void shorten_path(const GridModel& grid, CommunicationGraph& graph, Router& router, std::array<SiteIndex, 2> sites,
                  double max_delay_ms) {
  const std::optional<LinkRoute> route = router.find_route(sites[0], sites[1]);
  if (!route || route->links.empty() || route->delay_ms <= max_delay_ms) {
    return;
  }
  const auto make_fiber = [&](std::array<SiteIndex, 2> ends) {
    return make_typical_link(grid, graph, ends, LinkMedium::fiber);
  };
  const auto get_saving_ms = [&](LinkIndex link) {
    return graph.links[link].delay_ms - make_fiber(graph.links[link].sites).delay_ms;
  };
  const LinkIndex slowest = std::ranges::max(route->links, {}, get_saving_ms);
  if (route->delay_ms - get_saving_ms(slowest) <= max_delay_ms) {
    graph.links[slowest].delay_ms -= get_saving_ms(slowest);
    graph.links[slowest].medium = LinkMedium::fiber;
    router = Router(graph);
  } else if (const CommunicationLink direct = make_fiber(sites); direct.delay_ms <= max_delay_ms) {
    router.add_link(graph.links.emplace_back(direct));
  }
}

void repair_paths(const Plan& plan, CommunicationGraph& graph) {
  Router router(graph);
  for (const ConstraintViolation& violation : check_with_links(plan, graph)) {
    if (!violation.path) {
      continue;
    }
    const std::array sites{get_node(plan, (*violation.path)[0]).substation,
                           get_node(plan, (*violation.path)[1]).substation};
    if (!router.find_route(sites[0], sites[1])) {
      add_connecting_links(plan.grid, graph);
      router = Router(graph);
    }
    shorten_path(plan.grid, graph, router, sites, plan.constraints.max_path_delay_ms - kLanDelaysMs[0]);
  }
}

void repair_cuts(const Plan& plan, CommunicationGraph& graph) {
  std::vector<LinkCut> cuts;
  for (const ConstraintViolation& violation : check_with_links(plan, graph)) {
    if (violation.cut) {
      cuts.push_back(*violation.cut);
    }
  }
  add_backup_links(plan.grid, graph, cuts);
}

void repair_loads(const Plan& plan, CommunicationGraph& graph) {
  const std::vector<double> loads_percent = compute_link_loads_percent(replace_links(plan, graph));
  for (LinkIndex link = 0; link < graph.links.size(); ++link) {
    const double overload = loads_percent[link] / plan.constraints.max_link_load_percent;
    if (overload > 1) {
      graph.links[link].bandwidth_mbit_s = std::ceil(graph.links[link].bandwidth_mbit_s * overload);
    }
  }
}

std::string describe_link(const GridModel& grid, const CommunicationGraph& graph, const CommunicationLink& link) {
  return fmt::format("between {} and {}: {}, at most {:.2f} ms, at least {} Mbit/s",
                     get_site(grid, graph, link.sites[0]).name, get_site(grid, graph, link.sites[1]).name,
                     get_name(link.medium), link.delay_ms, link.bandwidth_mbit_s);
}

std::string get_general_advice(PlanConstraint constraint) {
  switch (constraint) {
    case PlanConstraint::area_size:
      return "No link repairs an area's size: change --areas, --min-area-size or --max-area-size.";
    case PlanConstraint::master_distance:
      return "No link repairs the distance between masters: add a more distant substation to house the standby, or "
             "lower --min-master-distance-km.";
    case PlanConstraint::path_delay:
      return "Some paths are too long even for a direct fiber: use more areas, or raise --max-path-delay-ms.";
    case PlanConstraint::link_load:
      return "A master's LAN is overloaded: use more areas.";
    default:
      return "List five of the area's substations as witnesses.";
  }
}

}  // namespace

Plan replace_links(const Plan& plan, CommunicationGraph graph) {
  Plan result = assemble_plan({plan.grid, std::move(graph)}, get_area_layouts(plan), plan.registry);
  result.constraints = plan.constraints;
  set_dead_station_delay(result, plan.dead_station_delay);
  result.zones = plan.zones;
  return result;
}

CommunicationGraph propose_links(const Plan& plan) {
  // In this order, no repair undoes an earlier one.
  CommunicationGraph graph = get_wide_area_graph(plan);
  repair_paths(plan, graph);
  repair_cuts(plan, graph);
  repair_loads(plan, graph);
  return graph;
}

std::vector<std::string> make_advice(const Plan& plan, const std::vector<ConstraintViolation>& violations) {
  std::vector<std::string> advice;
  if (violations.empty()) {
    return advice;
  }
  const std::vector<CommunicationLink> existing = get_wide_area_graph(plan).links;
  const CommunicationGraph graph = propose_links(plan);
  for (LinkIndex index = 0; index < graph.links.size(); ++index) {
    const CommunicationLink& link = graph.links[index];
    if (index >= existing.size()) {
      advice.push_back(fmt::format("Add a link {}.", describe_link(plan.grid, graph, link)));
    } else if (link.delay_ms != existing[index].delay_ms || link.bandwidth_mbit_s != existing[index].bandwidth_mbit_s) {
      advice.push_back(fmt::format("Upgrade link \"{}\" ({} ms, {} Mbit/s) {}.", link.name, existing[index].delay_ms,
                                   existing[index].bandwidth_mbit_s, describe_link(plan.grid, graph, link)));
    }
  }
  std::set<PlanConstraint> remaining;
  for (const ConstraintViolation& violation : check_with_links(plan, graph)) {
    remaining.insert(violation.constraint);
  }
  std::ranges::transform(remaining, std::back_inserter(advice), get_general_advice);
  return advice;
}

}  // namespace wabp
