#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "planning/grid/router.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

struct NodePath {
  /// One way; the same in both directions.
  Duration delay{};
  /// Indices into Plan::communication.links, in order from the sender. Never empty between distinct nodes.
  std::vector<LinkIndex> links;
};

/// Maps `delay_ms` linearly from `span` onto `range`, and limits it to `range`.
double map_onto_range(double delay_ms, const DelayRange& span, const DelayRange& range);

/// Path delays between nodes, for the network model and the latency predictions.
///
/// Without Plan::delay_range, a path's delay is the sum over its links. With it, that sum is mapped linearly so that
/// each area's substation-to-master delays span the range exactly, and longer paths are limited to its maximum. A
/// detour adds its extra delay to the intact path's, and may exceed the range.
class PathModel {
 public:
  /// `plan` must outlive the model.
  explicit PathModel(const Plan& plan);

  /// Returns the least-delay path that avoids `cut_links`, if there is one. Each call is a search of some tens of
  /// microseconds, so callers cache the result. Not thread-safe.
  std::optional<NodePath> find_path(NodeId sender, NodeId receiver, std::span<const LinkIndex> cut_links = {});

  /// Returns the path on the second network. It shares as few links and risk groups with the intact path as it can, and
  /// its delay is scaled like a detour's. A master has a LAN link on each network.
  std::optional<NodePath> find_second_path(NodeId sender, NodeId receiver);

  /// Returns the delay from `sender` to each of `receivers`, or kUnreachableMs.
  std::vector<double> compute_delays_ms(NodeId sender, std::span<const NodeId> receivers,
                                        std::span<const LinkIndex> cut_links = {});

 private:
  /// `first` and `route` start at the site of the higher identifier.
  NodePath make_path(NodeId sender, NodeId receiver, const LinkRoute& first, LinkRoute route) const;
  [[nodiscard]] double map_delay_ms(NodeId first, NodeId second, double intact_ms, double detour_ms) const;

  const Plan* plan_;
  Router router_;
  std::multimap<std::string_view, LinkIndex> risk_group_links_;
  /// For each area, the range of the sums of link delays between its substations and its masters.
  std::vector<DelayRange> area_spans_;
};

}  // namespace wabp
