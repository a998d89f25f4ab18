#include "testbed/record/node_breaker_model.hpp"

#include <algorithm>
#include <map>

namespace wabp {

ConnectivityGraph::ConnectivityGraph(NodeBreakerModel model)
    : model_(std::move(model)), connections_(model_.vertex_count) {
  for (ConnectionIndex index = 0; index < model_.connections.size(); ++index) {
    const Connection& connection = model_.connections[index];
    for (const VertexIndex vertex : connection.vertices) {
      connections_.at(vertex).push_back(index);
    }
    if (connection.breaker) {
      breaker_indices_.emplace(*connection.breaker, index);
    }
  }
}

Region ConnectivityGraph::find_region(VertexIndex vertex, const ConnectionPredicate& is_closed) const {
  return expand_region({vertex}, is_closed);
}

Region ConnectivityGraph::find_failure_region(TerminalId breaker, const ConnectionPredicate& is_closed) const {
  const auto [first, second] = get_connection(get_breaker_index(breaker)).vertices;
  return expand_region({first, second}, is_closed);
}

Region ConnectivityGraph::expand_region(std::vector<VertexIndex> vertices, const ConnectionPredicate& is_closed) const {
  Region region{std::move(vertices)};
  std::map<TerminalId, int> side_counts;
  for (std::size_t position = 0; position < region.vertices.size(); ++position) {
    const VertexIndex vertex = region.vertices[position];
    for (const ConnectionIndex index : get_connections(vertex)) {
      const Connection& connection = model_.connections[index];
      const VertexIndex other = connection.get_other_vertex(vertex);
      if (connection.breaker) {
        ++side_counts[*connection.breaker];
      } else if (is_closed(index) && std::ranges::count(region.vertices, other) == 0) {
        region.vertices.push_back(other);
      }
    }
  }
  for (const auto& [breaker, side_count] : side_counts) {
    (side_count == 1 ? region.breakers : region.inner_breakers).push_back(breaker);
  }
  return region;
}

}  // namespace wabp
