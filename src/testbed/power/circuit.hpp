#pragma once

#include <string_view>

#include "planning/planner/plan.hpp"
#include "testbed/record/node_breaker_model.hpp"

namespace wabp {

/// Its vertices are the buses, the branches and then the feeders. The index of a switch's connection is its own.
NodeBreakerModel make_node_breaker_model(const Plan& plan);

inline VertexIndex get_branch_vertex(const GridModel& grid, BranchIndex branch) {
  return static_cast<VertexIndex>(grid.buses.size() + branch);
}

inline bool is_feeder(const PlanTerminal& terminal) { return !terminal.branch && !terminal.switch_index; }

/// Finds a breaker of `breakers.csv`, or of a branch's end or a feeder.
std::optional<TerminalId> find_breaker(const Plan& plan, std::string_view name);
std::optional<SwitchIndex> find_disconnector(const GridModel& grid, std::string_view name);

/// A grid's plant, and the switches that are open on purpose: normally, or by a scenario's `switch`.
class Circuit : public ConnectivityGraph {
 public:
  explicit Circuit(const Plan& plan);

  bool is_switched_open(ConnectionIndex connection) const { return is_switched_open_[connection]; }
  bool is_switched_open(TerminalId breaker) const { return is_switched_open(get_breaker_index(breaker)); }
  void set_switched_open(ConnectionIndex connection, bool is_open) { is_switched_open_[connection] = is_open; }

  /// Both use the present positions of the disconnectors.
  Region find_present_region(VertexIndex vertex) const;
  std::vector<TerminalId> find_backup_breakers(TerminalId failed_breaker) const;

 private:
  ConnectionPredicate make_position_predicate() const;

  std::vector<bool> is_switched_open_;
};

}  // namespace wabp
