#pragma once

#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "planning/grid/communication_graph.hpp"

namespace wabp {

inline constexpr double kUnreachableMs = std::numeric_limits<double>::infinity();

struct LinkRoute {
  double delay_ms = 0;
  /// In order from the source.
  std::vector<LinkIndex> links;
};

/// Least-delay routing. A search costs time in proportion to the sites that it visits, not to the size of the graph.
/// Not thread-safe: copy it for each thread.
class Router {
 public:
  /// Receives each site in order of ascending delay from the source; returns false to end the search.
  using Visitor = std::function<bool(SiteIndex site, double delay_ms)>;

  explicit Router(const CommunicationGraph& graph);

  /// Adds a link, which takes the next LinkIndex.
  void add_link(const CommunicationLink& link);

  /// Returns the sites of each connected component.
  std::vector<std::vector<SiteIndex>> find_components();

  void visit_sites(SiteIndex source, std::span<const LinkIndex> cut_links, const Visitor& visitor);

  /// Returns the delay from `source` to each of `targets`, or kUnreachableMs.
  std::vector<double> compute_delays(SiteIndex source, std::span<const SiteIndex> targets,
                                     std::span<const LinkIndex> cut_links = {});

  std::optional<LinkRoute> find_route(SiteIndex source, SiteIndex target, std::span<const LinkIndex> cut_links = {});

  /// Like find_route(), but takes as few of `avoided_links` as it can. A link that is listed twice counts twice.
  std::optional<LinkRoute> find_avoiding_route(SiteIndex source, SiteIndex target,
                                               std::span<const LinkIndex> avoided_links);

  /// Returns the links from the source of the latest search to `site`, which that search must have visited.
  [[nodiscard]] std::vector<LinkIndex> get_route_links(SiteIndex site) const;

 private:
  struct Edge {
    SiteIndex target;
    LinkIndex link;
    double delay_ms;
  };
  struct Label {
    double delay_ms = kUnreachableMs;
    SiteIndex parent = 0;
    LinkIndex link = 0;
  };

  std::vector<std::vector<Edge>> edges_;
  std::vector<Label> labels_;
  std::vector<SiteIndex> labeled_sites_;
  std::vector<bool> is_target_;
  LinkIndex link_count_ = 0;
  /// What each entry of `cut_links` adds to its link's delay.
  double cut_penalty_ms_ = kUnreachableMs;
};

}  // namespace wabp
