#pragma once

#include <span>

#include "planning/grid/communication_graph.hpp"
#include "planning/grid/link_cuts.hpp"

namespace wabp {

/// Returns the name and position of a substation or repeater.
const GridSubstation& get_site(const GridModel& grid, const CommunicationGraph& graph, SiteIndex site);

/// Returns a link with the typical bandwidth of `medium` and its delay over `length_km`, or else over the distance
/// between the sites.
CommunicationLink make_typical_link(const GridModel& grid, const CommunicationGraph& graph,
                                    std::array<SiteIndex, 2> sites, LinkMedium medium,
                                    std::optional<double> length_km = std::nullopt);

/// Appends short fiber links until `graph` is connected.
void add_connecting_links(const GridModel& grid, CommunicationGraph& graph);

/// Appends short links until none of `cuts` splits `graph`.
void add_backup_links(const GridModel& grid, CommunicationGraph& graph, std::span<const LinkCut> cuts);

/// Returns a connected graph with a fiber link along each corridor.
CommunicationGraph make_corridor_links(const GridModel& grid);

/// How the assumption of derive_links() begins.
inline constexpr std::string_view kNoLinksAssumption = "The input has no communication links";

/// Returns the links for a grid whose input has none, and records the derivation in GridModel::assumptions.
CommunicationGraph derive_links(GridModel& grid);

}  // namespace wabp
