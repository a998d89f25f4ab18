#include <map>

#include "planning/planner/node_config.hpp"
#include "planning/planner/path_model.hpp"
#include "testbed/power/circuit.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

/// Keyed by the link and the site from which it sends.
using DirectedLinks = std::map<std::pair<LinkIndex, SiteIndex>, DirectedLink>;

void add_route(const Plan& plan, NodeId source, NodeId destination, const NodePath& route, DirectedLinks& links) {
  SiteIndex site = get_node(plan, source).site;
  for (const LinkIndex link_index : route.links) {
    const CommunicationLink& link = plan.communication.links[link_index];
    if (link.medium != LinkMedium::lan) {
      const auto entry = links.try_emplace({link_index, site}, DirectedLink{link.name, link.bandwidth_mbit_s}).first;
      entry->second.paths.push_back({source, destination});
    }
    site = link.sites[0] == site ? link.sites[1] : link.sites[0];
  }
}

DirectedLinks collect_master_links(const Plan& plan) {
  PathModel path_model(plan);
  DirectedLinks links;
  for (const PlanNode& source : plan.nodes) {
    for (const NodeId destination : get_peers(plan, source.id)) {
      if (source.is_master || get_node(plan, destination).is_master) {
        add_route(plan, source.id, destination, path_model.find_path(source.id, destination).value_or(NodePath{}),
                  links);
      }
    }
  }
  return links;
}

}  // namespace

Topology make_topology(const Plan& plan) {
  Topology topology{.areas = plan.areas, .zones = plan.zones, .plant = make_node_breaker_model(plan)};
  for (const PlanNode& node : plan.nodes) {
    topology.node_names.push_back(node.name);
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    topology.terminal_names.push_back(terminal.config.name);
    topology.terminal_breakers.push_back(terminal.config.get_breaker());
  }
  for (auto& [key, link] : collect_master_links(plan)) {
    topology.links.push_back(std::move(link));
  }
  for (const ZoneConfig& zone : plan.zones) {
    if (zone.dead_station) {
      topology.dead_stations.push_back({zone.id, zone.dead_station->substation, zone.dead_station->delay});
    }
  }
  return topology;
}

}  // namespace wabp
