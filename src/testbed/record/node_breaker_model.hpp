#pragma once

#include <array>
#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "common/core/identifiers.hpp"

namespace wabp {

/// A connectivity node, a line or transformer, or the plant behind a feeder's breaker.
using VertexIndex = std::uint32_t;
using ConnectionIndex = std::uint32_t;

/// A breaker, a disconnector, or the conductor from a node to a line or transformer.
struct Connection {
  std::array<VertexIndex, 2> vertices{};
  std::optional<TerminalId> breaker;

  VertexIndex get_other_vertex(VertexIndex vertex) const { return vertices[vertices[0] == vertex ? 1 : 0]; }
};

/// The primary plant of a grid as a graph. It knows nothing of zones.
struct NodeBreakerModel {
  /// The vertices below this index are the connectivity nodes.
  std::uint32_t node_count = 0;
  std::uint32_t vertex_count = 0;
  std::vector<Connection> connections;
};

/// Plant that no breaker can separate.
struct Region {
  std::vector<VertexIndex> vertices;
  /// In ascending order, open or closed: the breakers with one side in the region.
  std::vector<TerminalId> breakers;
  /// Those with both sides in it.
  std::vector<TerminalId> inner_breakers;
};

/// Says whether a connection without a breaker conducts.
using ConnectionPredicate = std::function<bool(ConnectionIndex)>;

/// Answers which breakers isolate a piece of plant.
class ConnectivityGraph {
 public:
  /// Throws std::out_of_range if a connection has a vertex beyond `model.vertex_count`.
  explicit ConnectivityGraph(NodeBreakerModel model);

  const NodeBreakerModel& get_model() const { return model_; }
  const Connection& get_connection(ConnectionIndex index) const { return model_.connections.at(index); }
  /// In ascending order.
  const std::vector<ConnectionIndex>& get_connections(VertexIndex vertex) const { return connections_.at(vertex); }
  ConnectionIndex get_breaker_index(TerminalId breaker) const { return breaker_indices_.at(breaker); }
  bool has_breaker(TerminalId breaker) const { return breaker_indices_.contains(breaker); }

  Region find_region(VertexIndex vertex, const ConnectionPredicate& is_closed) const;
  /// Returns the plant on both sides of `breaker`, which must be isolated if it fails to open.
  Region find_failure_region(TerminalId breaker, const ConnectionPredicate& is_closed) const;

 private:
  Region expand_region(std::vector<VertexIndex> vertices, const ConnectionPredicate& is_closed) const;

  NodeBreakerModel model_;
  std::vector<std::vector<ConnectionIndex>> connections_;
  std::unordered_map<TerminalId, ConnectionIndex> breaker_indices_;
};

}  // namespace wabp
