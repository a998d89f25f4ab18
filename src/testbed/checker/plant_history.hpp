#pragma once

#include <map>

#include "testbed/record/run_record.hpp"

namespace wabp {

/// The node-breaker model of a run, and the state of each switch at each instant. It uses no zone of the plan.
class PlantHistory {
 public:
  PlantHistory(const NodeBreakerModel& model, const GridRecord& grid);

  /// False for a record of release 0.6.0 or earlier. The other functions then must not be called.
  bool has_model() const { return graph_.get_model().vertex_count > 0; }
  bool is_breaker_closed(TerminalId breaker, Timestamp time) const {
    return is_closed(graph_.get_breaker_index(breaker), time);
  }
  /// Both use the disconnectors' states at `time`, or without it take all as closed.
  Region find_region(VertexIndex element, std::optional<Timestamp> time) const;
  Region find_failure_region(TerminalId breaker, std::optional<Timestamp> time) const;
  /// Returns whether opening `breaker` at `time` would change nothing: it is open, or one side is a bare conductor.
  bool is_out_of_service(TerminalId breaker, Timestamp time) const;

 private:
  bool is_closed(ConnectionIndex connection, Timestamp time) const;
  ConnectionPredicate make_predicate(std::optional<Timestamp> time) const;

  ConnectivityGraph graph_;
  /// In ascending order. Each reverses the state.
  std::map<ConnectionIndex, std::vector<Timestamp>> movements_;
};

}  // namespace wabp
