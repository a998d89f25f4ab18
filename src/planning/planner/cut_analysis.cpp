#include "planning/planner/cut_analysis.hpp"

#include <algorithm>
#include <map>

#include "planning/grid/sort_unique.hpp"

namespace wabp {

std::vector<SiteIndex> SplittingCut::find_isolated_sites(std::span<const SiteIndex> sites,
                                                         std::span<const SiteIndex> masters) const {
  const std::array master_components{get_component(masters[0]), get_component(masters[1])};
  std::vector<SiteIndex> isolated_sites;
  std::ranges::copy_if(sites, std::back_inserter(isolated_sites),
                       [&](SiteIndex site) { return std::ranges::count(master_components, get_component(site)) == 0; });
  return isolated_sites;
}

CutAnalysis::CutAnalysis(const CommunicationGraph& graph)
    : cuts_(list_single_cuts(graph)), link_cuts_(graph.links.size()), site_splits_(graph.site_count) {
  Router router(graph);
  for (CutIndex cut = 0; cut < cuts_.size(); ++cut) {
    for (const LinkIndex link : cuts_[cut].links) {
      link_cuts_[link].push_back(cut);
    }
    SplittingCut split{cut, {}};
    const auto components = find_detached_components(graph, router, cuts_[cut]);
    for (std::size_t index = 0; index < components.size(); ++index) {
      for (const SiteIndex site : components[index]) {
        split.components[site] = index + 1;
        site_splits_[site].push_back(splitting_cuts_.size());
      }
    }
    if (!components.empty()) {
      splitting_cuts_.push_back(std::move(split));
    }
  }
}

std::vector<CutIndex> CutAnalysis::find_path_cuts(PathModel& paths, NodeId first, NodeId second) const {
  return find_link_cuts(paths.find_path(first, second).value_or(NodePath{}).links);
}

std::vector<CutIndex> CutAnalysis::find_link_cuts(std::span<const LinkIndex> links) const {
  std::vector<CutIndex> cuts;
  for (const LinkIndex link : links) {
    std::ranges::copy(link_cuts_[link], std::back_inserter(cuts));
  }
  sort_unique(cuts);
  return cuts;
}

WitnessCuts CutAnalysis::find_witness_cuts(PathModel& paths, const AreaConfig& area, NodeId witness) const {
  return {find_path_cuts(paths, area.masters[0], witness), find_path_cuts(paths, area.masters[1], witness)};
}

std::vector<const SplittingCut*> CutAnalysis::find_splitting_cuts(std::span<const SiteIndex> sites) const {
  std::vector<const SplittingCut*> splits;
  for (const SiteIndex site : sites) {
    for (const std::size_t index : site_splits_[site]) {
      splits.push_back(&splitting_cuts_[index]);
    }
  }
  sort_unique(splits);
  std::erase_if(splits, [&](const SplittingCut* split) {
    return std::ranges::all_of(sites,
                               [&](auto site) { return split->get_component(site) == split->get_component(sites[0]); });
  });
  return splits;
}

std::vector<CutIndex> find_majority_cuts(std::span<const WitnessCuts> witnesses) {
  std::map<CutIndex, std::array<std::size_t, 2>> route_counts;
  for (const WitnessCuts& witness : witnesses) {
    for (const std::size_t master : {0, 1}) {
      for (const CutIndex cut : witness[master]) {
        ++route_counts[cut][master];
      }
    }
  }
  std::vector<CutIndex> cuts;
  for (const auto& [cut, counts] : route_counts) {
    if (2 * std::min(counts[0], counts[1]) >= witnesses.size()) {
      cuts.push_back(cut);
    }
  }
  return cuts;
}

}  // namespace wabp
