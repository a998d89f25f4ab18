#include "planning/planner/path_model.hpp"

#include <algorithm>

namespace wabp {

namespace {

double get_scale(const DelayRange& span, const DelayRange& range) {
  return (range.max_ms - range.min_ms) / std::max(1e-6, span.max_ms - span.min_ms);
}

}  // namespace

double map_onto_range(double delay_ms, const DelayRange& span, const DelayRange& range) {
  return std::min(range.max_ms, range.min_ms + get_scale(span, range) * std::max(0.0, delay_ms - span.min_ms));
}

PathModel::PathModel(const Plan& plan) : plan_(&plan), router_(plan.communication) {
  for (LinkIndex link = 0; link < plan.communication.links.size(); ++link) {
    for (const std::string& group : plan.communication.links[link].risk_groups) {
      risk_group_links_.emplace(group, link);
    }
  }
  if (!plan.delay_range) {
    return;
  }
  for (const AreaConfig& area : plan.areas) {
    const std::vector<SiteIndex> sites = get_sites(plan, get_served_substations(area));
    DelayRange span{kUnreachableMs, 0};
    for (const NodeId master : area.masters) {
      for (const double delay_ms : router_.compute_delays(get_node(plan, master).site, sites)) {
        span = {std::min(span.min_ms, delay_ms), std::max(span.max_ms, delay_ms == kUnreachableMs ? 0 : delay_ms)};
      }
    }
    area_spans_.push_back(span);
  }
}

std::optional<NodePath> PathModel::find_path(NodeId sender, NodeId receiver, std::span<const LinkIndex> cut_links) {
  // Searching from the higher identifier gives both directions one route, and a master's routes one tree.
  const SiteIndex root = get_node(*plan_, std::max(sender, receiver)).site;
  const SiteIndex leaf = get_node(*plan_, std::min(sender, receiver)).site;
  const std::optional<LinkRoute> intact = router_.find_route(root, leaf);
  const bool is_cut = intact && std::ranges::find_first_of(intact->links, cut_links) != intact->links.end();
  std::optional<LinkRoute> route = is_cut ? router_.find_route(root, leaf, cut_links) : intact;
  return route ? std::optional(make_path(sender, receiver, *intact, std::move(*route))) : std::nullopt;
}

std::optional<NodePath> PathModel::find_second_path(NodeId sender, NodeId receiver) {
  const SiteIndex root = get_node(*plan_, std::max(sender, receiver)).site;
  const SiteIndex leaf = get_node(*plan_, std::min(sender, receiver)).site;
  const std::optional<LinkRoute> first = router_.find_route(root, leaf);
  if (!first) {
    return std::nullopt;
  }
  std::vector<LinkIndex> avoided_links = first->links;
  for (const LinkIndex link : first->links) {
    for (const std::string& group : plan_->communication.links[link].risk_groups) {
      const auto [begin, end] = risk_group_links_.equal_range(group);
      std::transform(begin, end, std::back_inserter(avoided_links), [](const auto& entry) { return entry.second; });
    }
  }
  std::erase_if(avoided_links,
                [&](LinkIndex link) { return plan_->communication.links[link].medium == LinkMedium::lan; });
  return make_path(sender, receiver, *first, router_.find_avoiding_route(root, leaf, avoided_links).value());
}

NodePath PathModel::make_path(NodeId sender, NodeId receiver, const LinkRoute& first, LinkRoute route) const {
  if (sender < receiver) {
    std::ranges::reverse(route.links);
  }
  return {from_milliseconds(map_delay_ms(sender, receiver, first.delay_ms, route.delay_ms)), std::move(route.links)};
}

std::vector<double> PathModel::compute_delays_ms(NodeId sender, std::span<const NodeId> receivers,
                                                 std::span<const LinkIndex> cut_links) {
  const SiteIndex source = get_node(*plan_, sender).site;
  const std::vector<SiteIndex> sites = get_sites(*plan_, receivers);
  std::vector<double> delays_ms = router_.compute_delays(source, sites, cut_links);
  if (plan_->delay_range) {
    const std::vector<double> intact_ms = cut_links.empty() ? delays_ms : router_.compute_delays(source, sites);
    for (std::size_t index = 0; index < sites.size(); ++index) {
      delays_ms[index] = map_delay_ms(sender, receivers[index], intact_ms[index], delays_ms[index]);
    }
  }
  return delays_ms;
}

double PathModel::map_delay_ms(NodeId first, NodeId second, double intact_ms, double detour_ms) const {
  if (!plan_->delay_range || first == second || detour_ms == kUnreachableMs) {
    return detour_ms;
  }
  const DelayRange& range = *plan_->delay_range;
  // Masters have the highest identifiers, so a path to a master takes the scale of that master's area.
  const DelayRange& span = area_spans_[to_underlying(get_node(*plan_, std::max(first, second)).area)];
  return map_onto_range(intact_ms, span, range) + std::max(1.0, get_scale(span, range)) * (detour_ms - intact_ms);
}

}  // namespace wabp
