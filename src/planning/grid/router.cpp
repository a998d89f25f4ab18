#include "planning/grid/router.hpp"

#include <algorithm>
#include <cmath>
#include <queue>

namespace wabp {

Router::Router(const CommunicationGraph& graph)
    : edges_(graph.site_count), labels_(graph.site_count), is_target_(graph.site_count) {
  for (const CommunicationLink& link : graph.links) {
    add_link(link);
  }
}

void Router::add_link(const CommunicationLink& link) {
  edges_[link.sites[0]].push_back({link.sites[1], link_count_, link.delay_ms});
  edges_[link.sites[1]].push_back({link.sites[0], link_count_, link.delay_ms});
  ++link_count_;
}

std::vector<std::vector<SiteIndex>> Router::find_components() {
  std::vector<std::vector<SiteIndex>> components;
  std::vector<bool> is_visited(edges_.size());
  for (SiteIndex root = 0; root < edges_.size(); ++root) {
    if (is_visited[root]) {
      continue;
    }
    components.emplace_back();
    visit_sites(root, {}, [&](SiteIndex site, double /*delay_ms*/) {
      is_visited[site] = true;
      components.back().push_back(site);
      return true;
    });
  }
  return components;
}

void Router::visit_sites(SiteIndex source, std::span<const LinkIndex> cut_links, const Visitor& visitor) {
  for (const SiteIndex site : labeled_sites_) {
    labels_[site].delay_ms = kUnreachableMs;
  }
  labeled_sites_.assign(1, source);
  labels_[source] = {.delay_ms = 0, .parent = source};

  using Entry = std::pair<double, SiteIndex>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  queue.emplace(0.0, source);
  while (!queue.empty()) {
    const auto [delay_ms, site] = queue.top();
    queue.pop();
    if (delay_ms > labels_[site].delay_ms) {
      continue;
    }
    if (!visitor(site, delay_ms)) {
      return;
    }
    for (const Edge& edge : edges_[site]) {
      double target_delay_ms = delay_ms + edge.delay_ms;
      if (target_delay_ms >= labels_[edge.target].delay_ms) {
        continue;
      }
      for (const LinkIndex link : cut_links) {
        target_delay_ms += link == edge.link ? cut_penalty_ms_ : 0;
      }
      if (target_delay_ms < labels_[edge.target].delay_ms) {
        labels_[edge.target] = {target_delay_ms, site, edge.link};
        labeled_sites_.push_back(edge.target);
        queue.emplace(target_delay_ms, edge.target);
      }
    }
  }
}

std::vector<double> Router::compute_delays(SiteIndex source, std::span<const SiteIndex> targets,
                                           std::span<const LinkIndex> cut_links) {
  std::size_t remaining_count = 0;
  for (const SiteIndex target : targets) {
    remaining_count += is_target_[target] ? 0 : 1;
    is_target_[target] = true;
  }
  visit_sites(source, cut_links, [&](SiteIndex site, double /*delay_ms*/) {
    remaining_count -= is_target_[site] ? 1 : 0;
    return remaining_count > 0;
  });
  std::vector<double> delays_ms;
  delays_ms.reserve(targets.size());
  for (const SiteIndex target : targets) {
    is_target_[target] = false;
    delays_ms.push_back(labels_[target].delay_ms);
  }
  return delays_ms;
}

std::optional<LinkRoute> Router::find_route(SiteIndex source, SiteIndex target, std::span<const LinkIndex> cut_links) {
  const double delay_ms = compute_delays(source, {&target, 1}, cut_links).front();
  if (delay_ms == kUnreachableMs) {
    return std::nullopt;
  }
  return LinkRoute{delay_ms, get_route_links(target)};
}

std::optional<LinkRoute> Router::find_avoiding_route(SiteIndex source, SiteIndex target,
                                                     std::span<const LinkIndex> avoided_links) {
  // Longer than any route.
  constexpr double kPenaltyMs = 1e6;
  cut_penalty_ms_ = kPenaltyMs;
  std::optional<LinkRoute> route = find_route(source, target, avoided_links);
  cut_penalty_ms_ = kUnreachableMs;
  if (route) {
    route->delay_ms = std::fmod(route->delay_ms, kPenaltyMs);
  }
  return route;
}

std::vector<LinkIndex> Router::get_route_links(SiteIndex site) const {
  std::vector<LinkIndex> links;
  for (; labels_[site].parent != site; site = labels_[site].parent) {
    links.push_back(labels_[site].link);
  }
  std::reverse(links.begin(), links.end());
  return links;
}

}  // namespace wabp
