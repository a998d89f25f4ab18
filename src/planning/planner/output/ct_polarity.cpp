#include "planning/planner/output/ct_polarity.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// Returns whether the bus with the permanent id `bus` is in the zone in front of the listed breaker `terminal`.
bool is_in_front(const Plan& plan, const PlanTerminal& terminal, BusId bus) {
  const std::vector<BusId>& ids = plan.permanent_ids.buses;
  const std::size_t index = std::ranges::find(ids, bus) - ids.begin();
  const BusIndex front = plan.grid.switches[*terminal.switch_index].buses[1 - terminal.end_index];
  return index < ids.size() && plan.bus_zones[index] == plan.bus_zones[front];
}

template <class Source>
void negate_scales(const std::string& terminal_name, std::optional<Source>& source) {
  if (!source) {
    return;
  }
  for (InstrumentInput& input : source->inputs) {
    if (input.terminal == terminal_name) {
      input.scale = -input.scale;
      input.second_scale = input.second_scale ? std::optional(-*input.second_scale) : std::nullopt;
    }
  }
}

}  // namespace

std::vector<MovedCt> list_moved_cts(const Plan& plan, const SubstationConfig& existing,
                                    const SubstationConfig& config) {
  const std::vector<NodeId>& nodes = plan.permanent_ids.nodes;
  std::vector<MovedCt> moved_cts;
  for (const TerminalId id : plan.substation_terminals[std::ranges::find(nodes, config.id) - nodes.begin()]) {
    const PlanTerminal& terminal = get_terminal(plan, id);
    const auto old_terminal = std::ranges::find(existing.terminals, terminal.config.name, &TerminalConfig::name);
    if (terminal.switch_index && !terminal.config.opposite_of && old_terminal != existing.terminals.end() &&
        old_terminal->bus != plan.permanent_ids.get_id(terminal.config.bus)) {
      moved_cts.push_back({terminal.config.name, is_in_front(plan, terminal, old_terminal->bus)});
    }
  }
  return moved_cts;
}

void keep_ct_polarities(const Plan& plan, const SubstationConfig& existing, SubstationDaemonConfig& config) {
  for (const MovedCt& ct : list_moved_cts(plan, existing, config.substation)) {
    if (ct.is_reversed) {
      negate_scales(ct.name, config.equipment.sampled_values);
      negate_scales(ct.name, config.equipment.comtrade);
    }
  }
}

}  // namespace wabp
