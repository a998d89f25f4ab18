#include "planning/planner/storm_traffic.hpp"

#include <fmt/core.h>
#include <boost/container/flat_map.hpp>
#include <cmath>

#include "planning/planner/substation_traffic.hpp"

namespace wabp {
namespace {

/// Returns, for each LinkDirection, the largest load of the reports about any one silent station.
std::vector<double> compute_report_loads_mbit_s(const Plan& plan, Router& router) {
  std::vector<double> peak_loads_mbit_s(2 * plan.communication.links.size());
  for (const ZoneConfig& zone : plan.zones) {
    if (!zone.dead_station) {
      continue;
    }
    const SubstationSet far_ends = get_far_substations(*zone.dead_station);
    std::vector<double> rates_mbit_s;
    for (const NodeId far_end : far_ends) {
      rates_mbit_s.push_back(compute_report_rate_mbit_s(*zone.dead_station, far_end));
    }
    const std::vector<SiteIndex> senders = get_sites(plan, as_span(far_ends));
    std::vector<SiteIndex> receivers = get_sites(plan, get_area(plan, zone.area).masters);
    receivers.insert(receivers.end(), senders.begin(), senders.end());
    boost::container::flat_map<LinkDirection, double> totals_mbit_s;
    for (const SiteIndex receiver : receivers) {
      for (const DirectedLoad& load : route_traffic(plan.communication, router, receiver, senders, rates_mbit_s)) {
        double& peak_mbit_s = peak_loads_mbit_s[load.direction];
        peak_mbit_s = std::max(peak_mbit_s, totals_mbit_s[load.direction] += load.load_mbit_s);
      }
    }
  }
  return peak_loads_mbit_s;
}

}  // namespace

std::vector<LinkDirection> get_link_directions(const Plan& plan, NodeId sender, std::span<const LinkIndex> links) {
  std::vector<LinkDirection> directions;
  SiteIndex site = get_node(plan, sender).site;
  for (const LinkIndex link : links) {
    const std::array<SiteIndex, 2>& ends = plan.communication.links[link].sites;
    const std::uint32_t sender_end = ends[0] == site ? 0 : 1;
    directions.push_back(2 * link + sender_end);
    site = ends[1 - sender_end];
  }
  return directions;
}

std::vector<double> compute_storm_rates_mbit_s(const Plan& plan, const AreaConfig& area) {
  std::vector<double> rates_mbit_s;
  for (const NodeId substation : get_served_substations(area)) {
    rates_mbit_s.push_back(compute_storm_rate_mbit_s(plan, get_node(plan, substation), area));
  }
  return rates_mbit_s;
}

std::vector<DirectedLoad> route_traffic(const CommunicationGraph& graph, Router& router, SiteIndex root,
                                        std::span<const SiteIndex> sites, std::span<const double> rates_mbit_s) {
  const std::vector<double> delays_ms = router.compute_delays(root, sites);
  boost::container::flat_map<LinkDirection, double> totals_mbit_s;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    if (delays_ms[index] == kUnreachableMs) {
      continue;
    }
    SiteIndex receiver = root;
    for (const LinkIndex link : router.get_route_links(sites[index])) {
      const std::uint32_t sender_end = graph.links[link].sites[0] == receiver ? 1 : 0;
      totals_mbit_s[2 * link + sender_end] += rates_mbit_s[index];
      receiver = graph.links[link].sites[sender_end];
    }
  }
  std::vector<DirectedLoad> loads;
  for (const auto& [direction, load_mbit_s] : totals_mbit_s) {
    loads.push_back({direction, load_mbit_s});
  }
  return loads;
}

std::vector<double> compute_storm_loads_mbit_s(const Plan& plan) {
  Router router(plan.communication);
  std::vector<double> loads_mbit_s = compute_report_loads_mbit_s(plan, router);
  for (const AreaConfig& area : plan.areas) {
    const std::vector<SiteIndex> sites = get_sites(plan, get_served_substations(area));
    const std::vector<double> rates_mbit_s = compute_storm_rates_mbit_s(plan, area);
    for (const SiteIndex master : get_sites(plan, area.masters)) {
      for (const DirectedLoad& load : route_traffic(plan.communication, router, master, sites, rates_mbit_s)) {
        loads_mbit_s[load.direction] += load.load_mbit_s;
      }
    }
  }
  return loads_mbit_s;
}

std::vector<double> compute_link_loads_percent(const Plan& plan) {
  return convert_to_link_percent(plan, compute_storm_loads_mbit_s(plan));
}

std::vector<double> convert_to_link_percent(const Plan& plan, std::span<const double> loads_mbit_s) {
  std::vector<double> loads_percent(plan.communication.links.size());
  for (std::size_t link = 0; link < loads_percent.size(); ++link) {
    loads_percent[link] = 100 * std::max(loads_mbit_s[2 * link], loads_mbit_s[2 * link + 1]) /
                          plan.communication.links[link].bandwidth_mbit_s;
  }
  return loads_percent;
}

bool is_overloaded(const Plan& plan, double load_percent) {
  constexpr double kRoundingTolerancePercent = 1e-9;
  return load_percent > plan.constraints.max_link_load_percent + kRoundingTolerancePercent;
}

std::string describe_overload(const Plan& plan, LinkIndex link, double load_percent) {
  const CommunicationLink& properties = plan.communication.links[link];
  const double limit_percent = plan.constraints.max_link_load_percent;
  return fmt::format("storm traffic takes {:.1f}% of link {} ({} Mbit/s); the limit is {}%, so it needs {} Mbit/s",
                     load_percent, properties.name, properties.bandwidth_mbit_s, limit_percent,
                     std::ceil(properties.bandwidth_mbit_s * load_percent / limit_percent));
}

}  // namespace wabp
