#include "testbed/power/circuit.hpp"

#include <algorithm>

namespace wabp {

NodeBreakerModel make_node_breaker_model(const Plan& plan) {
  const GridModel& grid = plan.grid;
  NodeBreakerModel model{static_cast<std::uint32_t>(grid.buses.size()),
                         static_cast<std::uint32_t>(grid.buses.size() + grid.branches.size())};
  for (const Switch& device : grid.switches) {
    model.connections.push_back({device.buses});
  }
  std::vector<std::size_t> first_end_indices;
  for (BranchIndex branch = 0; branch < grid.branches.size(); ++branch) {
    first_end_indices.push_back(model.connections.size());
    for (const BusIndex bus : grid.branches[branch].buses) {
      model.connections.push_back({{bus, get_branch_vertex(grid, branch)}});
    }
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    if (terminal.switch_index) {
      model.connections[*terminal.switch_index].breaker = terminal.config.get_breaker();
    } else if (terminal.branch) {
      model.connections[first_end_indices[*terminal.branch] + terminal.end_index].breaker = terminal.config.id;
    } else {
      model.connections.push_back({{terminal.node, model.vertex_count++}, terminal.config.id});
    }
  }
  return model;
}

std::optional<TerminalId> find_breaker(const Plan& plan, std::string_view name) {
  const auto terminal =
      std::ranges::find_if(plan.terminals, [&](const PlanTerminal& other) { return other.config.name == name; });
  return terminal == plan.terminals.end() ? std::nullopt : std::optional(terminal->config.get_breaker());
}

std::optional<SwitchIndex> find_disconnector(const GridModel& grid, std::string_view name) {
  const auto device = std::ranges::find(grid.switches, name, &Switch::name);
  return device == grid.switches.end() || device->kind != SwitchKind::disconnector
             ? std::nullopt
             : std::optional<SwitchIndex>(device - grid.switches.begin());
}

Circuit::Circuit(const Plan& plan)
    : ConnectivityGraph(make_node_breaker_model(plan)), is_switched_open_(get_model().connections.size()) {
  for (SwitchIndex index = 0; index < plan.grid.switches.size(); ++index) {
    is_switched_open_[index] = plan.grid.switches[index].is_normally_open;
  }
}

ConnectionPredicate Circuit::make_position_predicate() const {
  return [this](ConnectionIndex connection) { return !is_switched_open(connection); };
}

Region Circuit::find_present_region(VertexIndex vertex) const { return find_region(vertex, make_position_predicate()); }

std::vector<TerminalId> Circuit::find_backup_breakers(TerminalId failed_breaker) const {
  return find_failure_region(failed_breaker, make_position_predicate()).breakers;
}

}  // namespace wabp
