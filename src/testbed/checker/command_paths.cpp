#include "testbed/checker/command_paths.hpp"

#include <algorithm>

namespace wabp {

Duration CommandPaths::compute_missed_path_delay(const Demand& demand, const IndexedWindow& window, NodeId master,
                                                 NodeId substation, Timestamp evidence_at) const {
  std::optional<Duration> shortest_delay;
  for (const CommandTraffic* command : window.second.commands) {
    if (command->substation == substation && feasibility_.find_master_failure(command->master, demand).empty()) {
      const Duration delay = compute_command_path_delay(demand, command->master, substation, {evidence_at, kNever});
      shortest_delay = std::min(shortest_delay.value_or(delay), delay);
    }
  }
  const NodeId sender = window.second.find_first_delivering_master(substation).value_or(master);
  return shortest_delay.value_or(compute_command_path_delay(demand, sender, substation, {evidence_at, kNever}));
}

Duration CommandPaths::compute_command_path_delay(const Demand& demand, NodeId master, NodeId substation,
                                                  TimeSpan span) const {
  const AreaConfig& area = analysis_.get_area(demand.zone);
  const InjectedConditions direct = analysis_.get_conditions(master, substation, span.from);
  if (!direct.is_cut && span.from + direct.delay <= span.until) {
    return direct.delay;
  }
  std::optional<Duration> detour_delay;
  const auto add_detour = [&](NodeId relay) {
    const InjectedConditions first_hop = analysis_.get_conditions(master, relay, span.from);
    const InjectedConditions second_hop = analysis_.get_conditions(relay, substation, span.from + first_hop.delay);
    const Duration delay = first_hop.delay + second_hop.delay;
    if (!first_hop.is_cut && !second_hop.is_cut && span.from + delay <= span.until) {
      detour_delay = std::min(detour_delay.value_or(delay), delay);
    }
  };
  add_detour(get_peer_master(area, master));
  if (!detour_delay && span.until != kNever) {
    std::ranges::for_each(feasibility_.get_witnesses(area, span.from), add_detour);
  }
  return detour_delay.value_or(direct.delay);
}

}  // namespace wabp
