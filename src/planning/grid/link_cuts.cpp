#include "planning/grid/link_cuts.hpp"

#include <map>
#include <set>

namespace wabp {
namespace {

/// Searches from both sites with a doubling limit. Returns the component of one of them, starting with that site, or
/// nothing if they are connected.
std::vector<SiteIndex> find_smaller_component(Router& router, std::array<SiteIndex, 2> sites, const LinkCut& cut) {
  std::vector<SiteIndex> component;
  for (std::size_t limit = 32;; limit *= 2) {
    component.clear();
    router.visit_sites(sites[0], cut.links, [&](SiteIndex site, double /*delay_ms*/) {
      component.push_back(site);
      return site != sites[1] && component.size() < limit;
    });
    if (component.back() == sites[1]) {
      return {};
    }
    if (component.size() < limit) {
      return component;
    }
    std::swap(sites[0], sites[1]);
  }
}

}  // namespace

std::vector<LinkCut> list_single_cuts(const CommunicationGraph& graph) {
  std::vector<LinkCut> cuts;
  std::map<std::string, std::vector<LinkIndex>> groups;
  for (LinkIndex link = 0; link < graph.links.size(); ++link) {
    cuts.push_back({"link " + graph.links[link].name, {link}});
    for (const std::string& group : graph.links[link].risk_groups) {
      groups[group].push_back(link);
    }
  }
  for (const auto& [name, links] : groups) {
    if (links.size() > 1) {
      cuts.push_back({"risk group " + name, links});
    }
  }
  return cuts;
}

std::vector<std::vector<SiteIndex>> find_detached_components(const CommunicationGraph& graph, Router& router,
                                                             const LinkCut& cut) {
  std::vector<std::vector<SiteIndex>> components;
  std::set<SiteIndex> detached_sites;
  SiteIndex attached_site = graph.links[cut.links[0]].sites[0];
  for (const LinkIndex link : cut.links) {
    for (const SiteIndex site : graph.links[link].sites) {
      if (detached_sites.contains(site)) {
        continue;
      }
      std::vector<SiteIndex> component = find_smaller_component(router, {site, attached_site}, cut);
      if (component.empty()) {
        continue;
      }
      if (component[0] == attached_site) {
        attached_site = site;
      }
      detached_sites.insert(component.begin(), component.end());
      components.push_back(std::move(component));
    }
  }
  return components;
}

}  // namespace wabp
