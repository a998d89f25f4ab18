#pragma once

#include <string>
#include <vector>

#include "planning/grid/router.hpp"

namespace wabp {

/// A single failure: one link, or all links of one shared-risk group.
struct LinkCut {
  /// "link <name>" or "risk group <name>".
  std::string name;
  std::vector<LinkIndex> links;
};

/// Returns the cut of each link, in the order of the links, then the cut of each group of several links.
std::vector<LinkCut> list_single_cuts(const CommunicationGraph& graph);

/// Returns the sites of each component into which `cut` splits the graph, but for one large component that is left
/// out. Empty if the cut splits nothing. The time is proportional to the result's size or the detour's length.
std::vector<std::vector<SiteIndex>> find_detached_components(const CommunicationGraph& graph, Router& router,
                                                             const LinkCut& cut);

}  // namespace wabp
