#include "testbed/checker/plant_history.hpp"

#include <algorithm>

namespace wabp {

PlantHistory::PlantHistory(const NodeBreakerModel& model, const GridRecord& grid) : graph_(model) {
  if (!has_model() || !grid.disturbances) {
    return;
  }
  for (const GridDisturbance& movement : *grid.disturbances) {
    if (movement.breaker) {
      movements_[graph_.get_breaker_index(*movement.breaker)].push_back(movement.from);
    } else if (movement.disconnector) {
      movements_[*movement.disconnector].push_back(movement.from);
    }
  }
}

bool PlantHistory::is_closed(ConnectionIndex connection, Timestamp time) const {
  const auto entry = movements_.find(connection);
  return entry == movements_.end() || (std::ranges::upper_bound(entry->second, time) - entry->second.begin()) % 2 == 0;
}

ConnectionPredicate PlantHistory::make_predicate(std::optional<Timestamp> time) const {
  return [this, time](ConnectionIndex connection) { return !time || is_closed(connection, *time); };
}

Region PlantHistory::find_region(VertexIndex element, std::optional<Timestamp> time) const {
  return graph_.find_region(element, make_predicate(time));
}

Region PlantHistory::find_failure_region(TerminalId breaker, std::optional<Timestamp> time) const {
  return graph_.find_failure_region(breaker, make_predicate(time));
}

bool PlantHistory::is_out_of_service(TerminalId breaker, Timestamp time) const {
  const auto is_bare_conductor = [&](VertexIndex side) {
    const Region region = find_region(side, time);
    return region.breakers.size() <= 1 && std::ranges::max(region.vertices) < graph_.get_model().node_count;
  };
  return !is_breaker_closed(breaker, time) ||
         std::ranges::any_of(graph_.get_connection(graph_.get_breaker_index(breaker)).vertices, is_bare_conductor);
}

}  // namespace wabp
