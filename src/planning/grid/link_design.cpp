#include "planning/grid/link_design.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "planning/grid/corridor.hpp"
#include "planning/grid/typical_equipment.hpp"

namespace wabp {
namespace {

constexpr double kMicrowaveHopKm = 50;
/// A microwave backup link serves at most this many sites.
constexpr std::size_t kMaxMicrowaveSiteCount = 8;
constexpr double kBackboneKv = 200;
constexpr double kBackboneBandwidthMbitS = 10'000;

struct MediumProperties {
  double route_factor;
  double delay_ms_per_km;
  double hop_delay_ms;
  double bandwidth_mbit_s;
};

MediumProperties get_medium_properties(LinkMedium medium) {
  switch (medium) {
    case LinkMedium::microwave:
      return {1, 0.00334, 0.4, 300};
    case LinkMedium::leased:
      return {1.5, 0.005, 1, 100};
    default:
      return {kRouteFactor, 0.005, 0.15, 1000};
  }
}

double get_site_distance_km(const GridModel& grid, const CommunicationGraph& graph, std::array<SiteIndex, 2> sites) {
  return compute_distance_km(get_site(grid, graph, sites[0]).position, get_site(grid, graph, sites[1]).position);
}

/// Returns the closest pair of a site in `component` and one outside it, if possible not the ends of `avoided_links`.
std::array<SiteIndex, 2> find_closest_pair(const GridModel& grid, const CommunicationGraph& graph,
                                           const std::vector<SiteIndex>& component,
                                           std::span<const LinkIndex> avoided_links) {
  std::vector<bool> is_inside(graph.site_count);
  for (const SiteIndex site : component) {
    is_inside[site] = true;
  }
  std::array<SiteIndex, 2> best_pair{};
  std::pair best_rank(true, kUnreachableMs);
  for (const SiteIndex inside : component) {
    for (SiteIndex outside = 0; outside < graph.site_count; ++outside) {
      const std::array pair{inside, outside};
      std::pair rank(false, get_site_distance_km(grid, graph, pair));
      if (is_inside[outside] || rank >= best_rank) {
        continue;
      }
      rank.first = std::ranges::any_of(
          avoided_links, [&](LinkIndex link) { return std::ranges::is_permutation(graph.links[link].sites, pair); });
      if (rank < best_rank) {
        best_rank = rank;
        best_pair = pair;
      }
    }
  }
  return best_pair;
}

}  // namespace

const GridSubstation& get_site(const GridModel& grid, const CommunicationGraph& graph, SiteIndex site) {
  return site < grid.substations.size() ? grid.substations[site] : graph.repeaters[site - grid.substations.size()];
}

CommunicationLink make_typical_link(const GridModel& grid, const CommunicationGraph& graph,
                                    std::array<SiteIndex, 2> sites, LinkMedium medium,
                                    std::optional<double> length_km) {
  const MediumProperties properties = get_medium_properties(medium);
  const double route_km = length_km.value_or(properties.route_factor * get_site_distance_km(grid, graph, sites));
  const double hop_count = medium == LinkMedium::microwave ? std::max(1.0, std::ceil(route_km / kMicrowaveHopKm)) : 1;
  const double delay_ms = hop_count * properties.hop_delay_ms + route_km * properties.delay_ms_per_km;
  return {.name = fmt::format("{} - {} {}", get_site(grid, graph, sites[0]).name, get_site(grid, graph, sites[1]).name,
                              get_name(medium)),
          .sites = sites,
          .medium = medium,
          .delay_ms = std::round(delay_ms * 1000) / 1000,
          .bandwidth_mbit_s = properties.bandwidth_mbit_s};
}

void add_connecting_links(const GridModel& grid, CommunicationGraph& graph) {
  Router router(graph);
  for (auto components = router.find_components(); components.size() > 1; components = router.find_components()) {
    std::ranges::stable_sort(components, {}, [](const auto& component) { return component.size(); });
    components.pop_back();
    for (const std::vector<SiteIndex>& component : components) {
      const std::array<SiteIndex, 2> sites = find_closest_pair(grid, graph, component, {});
      if (!router.find_route(sites[0], sites[1])) {
        router.add_link(graph.links.emplace_back(make_typical_link(grid, graph, sites, LinkMedium::fiber)));
      }
    }
  }
}

void add_backup_links(const GridModel& grid, CommunicationGraph& graph, std::span<const LinkCut> cuts) {
  Router router(graph);
  for (const LinkCut& cut : cuts) {
    for (auto components = find_detached_components(graph, router, cut); !components.empty();
         components = find_detached_components(graph, router, cut)) {
      const std::vector<SiteIndex>& component = components[0];
      const std::array<SiteIndex, 2> sites = find_closest_pair(grid, graph, component, cut.links);
      const bool is_microwave =
          std::min(component.size(), graph.site_count - component.size()) <= kMaxMicrowaveSiteCount &&
          get_site_distance_km(grid, graph, sites) <= 2 * kMicrowaveHopKm;
      const LinkMedium medium = is_microwave ? LinkMedium::microwave : LinkMedium::fiber;
      router.add_link(graph.links.emplace_back(make_typical_link(grid, graph, sites, medium)));
    }
  }
}

CommunicationGraph make_corridor_links(const GridModel& grid) {
  CommunicationGraph graph{.site_count = static_cast<SiteIndex>(grid.substations.size())};
  const auto is_backbone = [&](BranchIndex branch) {
    return grid.buses[grid.branches[branch].buses[0]].base_kv >= kBackboneKv;
  };
  for (const Corridor& corridor : find_corridors(grid)) {
    for (std::size_t end = 1; end < corridor.substations.size(); ++end) {
      CommunicationLink link = make_typical_link(grid, graph, {corridor.substations[0], corridor.substations[end]},
                                                 LinkMedium::fiber, corridor.length_km);
      if (std::ranges::any_of(corridor.branches, is_backbone)) {
        link.bandwidth_mbit_s = kBackboneBandwidthMbitS;
      }
      if (corridor.substations.size() > 2) {
        link.risk_groups.push_back("towers of " + grid.branches[corridor.branches[0]].name);
      }
      graph.links.push_back(std::move(link));
    }
  }
  add_connecting_links(grid, graph);
  return graph;
}

CommunicationGraph derive_links(GridModel& grid) {
  CommunicationGraph graph = make_corridor_links(grid);
  const std::size_t fiber_count = graph.links.size();
  add_backup_links(grid, graph, list_single_cuts(graph));
  grid.assumptions.push_back(fmt::format(
      "{}: derived {} fiber links along the lines and between islands (1 Gbit/s; "
      "10 Gbit/s from 200 kV), and {} backup links where one cut would isolate a substation. The plan holds only if "
      "such links exist.",
      kNoLinksAssumption, fiber_count, graph.links.size() - fiber_count));
  return graph;
}

}  // namespace wabp
