#pragma once

#include "planning/grid/router.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// 2 * LinkIndex for the direction from the link's sites[0], plus 1 for the opposite direction.
using LinkDirection = std::uint32_t;

struct DirectedLoad {
  LinkDirection direction = 0;
  double load_mbit_s = 0;
};

/// Returns the direction in which each of `links`, a route from `sender`, is taken.
std::vector<LinkDirection> get_link_directions(const Plan& plan, NodeId sender, std::span<const LinkIndex> links);

/// Returns compute_storm_rate_mbit_s() for each of get_served_substations(area).
std::vector<double> compute_storm_rates_mbit_s(const Plan& plan, const AreaConfig& area);

/// Returns the loads, in order of direction, when each of `sites` sends its rate to the site `root`.
std::vector<DirectedLoad> route_traffic(const CommunicationGraph& graph, Router& router, SiteIndex root,
                                        std::span<const SiteIndex> sites, std::span<const double> rates_mbit_s);

/// Returns the load of each LinkDirection with all areas in a storm at once and, if the dead-station stage is enabled,
/// a disturbance beside one silent station.
std::vector<double> compute_storm_loads_mbit_s(const Plan& plan);

/// Returns the storm load of each link's busier direction, as a percentage of its bandwidth.
std::vector<double> compute_link_loads_percent(const Plan& plan);
/// The same for `loads_mbit_s`, which is indexed by LinkDirection.
std::vector<double> convert_to_link_percent(const Plan& plan, std::span<const double> loads_mbit_s);

bool is_overloaded(const Plan& plan, double load_percent);
/// Names `link`, and the bandwidth that it needs.
std::string describe_overload(const Plan& plan, LinkIndex link, double load_percent);

}  // namespace wabp
