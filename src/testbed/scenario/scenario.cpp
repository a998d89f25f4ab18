#include "testbed/scenario/scenario.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/zone_settings.hpp"
#include "testbed/power/element_index.hpp"
#include "testbed/power/end_fault_site.hpp"

namespace wabp {
namespace {

void check_node_name(const Plan& plan, const ScenarioEvent& event, std::string_view key, const NodeSelector& selector) {
  if (selector.kind == NodeSelector::Kind::node && !find_node(plan, selector.name)) {
    throw InputError(
        fmt::format(R"({}: {} = "{}": expected holder, standby, masters, killed, substations, )"
                    R"(random_substations:N, witnesses:N, terminal:NAME or a node's name such as "{}" or "{}")",
                    event.location, key, selector.name, plan.nodes.front().name, plan.nodes.back().name));
  }
}

bool is_substation_name(const Plan& plan, const std::string& name) {
  const std::optional<NodeId> node = find_node(plan, name);
  return node && !get_node(plan, *node).is_master;
}

void check_terminal_name(const Plan& plan, const ScenarioEvent& event, const std::string& target) {
  if (!target.empty() && !target.starts_with(kFaultTerminalPrefix) && !is_substation_name(plan, target) &&
      !find_breaker(plan, target)) {
    throw InputError(
        fmt::format(R"({}: target = "{}": no terminal or substation has this name)", event.location, target));
  }
}

void check_order_target(const Plan& plan, const ScenarioEvent& event, const OrderEvent& order) {
  if (order.target.kind == NodeSelector::Kind::node && find_named_zone(plan, order) == nullptr &&
      !find_breaker(plan, order.target.name)) {
    throw InputError(fmt::format(R"({}: target = "{}": no {}terminal has this name)", event.location, order.target.name,
                                 order.scope == BlockScope::zone ? "zone or " : ""));
  }
}

void check_plant_names(const Plan& plan, const ScenarioEvent& event, const FaultAction& fault) {
  if (!fault.element_name.empty() && find_named_elements(plan.grid, fault.element_name).empty()) {
    throw InputError(
        fmt::format(R"({}: element_name = "{}": expected the name of a line, transformer or bus, such as "{}")",
                    event.location, fault.element_name, plan.zones.front().name));
  }
  if (!fault.stuck_breaker_name.empty() && !find_breaker(plan, fault.stuck_breaker_name)) {
    throw InputError(fmt::format(R"({}: stuck_breaker_name = "{}": expected the name of a breaker, such as "{}")",
                                 event.location, fault.stuck_breaker_name, plan.terminals.front().config.name));
  }
  if (!fault.end_fault_breaker_name.empty() && !find_end_fault_site(plan, fault)) {
    throw InputError(fmt::format(
        R"({}: end_fault_breaker_name = "{}": expected a breaker that joins element_name = "{}" to a bus or branch)",
        event.location, fault.end_fault_breaker_name, fault.element_name));
  }
}

void check_instrument_name(const Plan& plan, const ScenarioEvent& event, const InstrumentFailureAction& failure) {
  if (!is_position_failure(failure.kind)) {
    check_terminal_name(plan, event, failure.target);
  } else if (!find_disconnector(plan.grid, failure.target) && !find_breaker(plan, failure.target) &&
             !is_substation_name(plan, failure.target)) {
    throw InputError(fmt::format(R"({}: target = "{}": {} expects the name of a switch or a substation)",
                                 event.location, failure.target, get_name(failure.kind)));
  }
}

void check_switch_name(const Plan& plan, const ScenarioEvent& event, const SwitchAction& action) {
  if (!find_disconnector(plan.grid, action.name) && !find_breaker(plan, action.name)) {
    throw InputError(
        fmt::format(R"({}: name = "{}": no breaker or disconnector has this name)", event.location, action.name));
  }
}

void check_event(const Plan& plan, const ScenarioEvent& event) {
  if (to_underlying(event.area) >= plan.areas.size()) {
    throw InputError(fmt::format("{}: area = {}: expected an integer from 0 to {}", event.location,
                                 to_underlying(event.area), plan.areas.size() - 1));
  }
  const auto* grid_action = std::get_if<GridAction>(&event.action);
  if (const auto* node_action = std::get_if<NodeAction>(&event.action)) {
    check_node_name(plan, event, "target", node_action->target);
    check_node_name(plan, event, "peer", node_action->peer);
  } else if (const auto* order = std::get_if<OrderEvent>(&event.action)) {
    check_order_target(plan, event, *order);
  } else if (const auto* fault = std::get_if<FaultAction>(grid_action)) {
    check_plant_names(plan, event, *fault);
  } else if (const auto* failure = std::get_if<InstrumentFailureAction>(grid_action)) {
    check_instrument_name(plan, event, *failure);
  } else if (const auto* switching = std::get_if<SwitchAction>(grid_action)) {
    check_switch_name(plan, event, *switching);
  } else if (const auto* loss = std::get_if<DcLossAction>(grid_action)) {
    if (!loss->target.starts_with(kFaultTerminalPrefix) && !is_substation_name(plan, loss->target)) {
      throw InputError(fmt::format(R"({}: target = "{}": expected terminal:NAME or a substation's name such as "{}")",
                                   event.location, loss->target, plan.nodes.front().name));
    }
  } else if (const auto* open_end = std::get_if<OpenEndAction>(grid_action)) {
    check_terminal_name(plan, event, open_end->target);
  }
}

}  // namespace

std::size_t ScenarioEvent::count_occurrences_until(Duration end) const {
  if (at > end) {
    return 0;
  }
  return repeat_interval == 0ms ? repeat_count
                                : std::min(repeat_count, static_cast<std::size_t>((end - at) / repeat_interval) + 1);
}

Plan make_plan(const Scenario& scenario) {
  Plan plan = make_scenario_plan(scenario.grid, scenario.seed, scenario.delay_range);
  set_default_trip_delay(plan, scenario.default_trip_delay);
  set_dead_station_delay(plan, scenario.dead_station_delay);
  for (AreaConfig& area : plan.areas) {
    area.timing = scenario.timing.value_or(area.timing);
    area.authority = scenario.authority.value_or(area.authority);
    // The testbed signs with a key of its own, which only an area without operators accepts.
    if (has_orders(scenario)) {
      area.operators.clear();
    }
  }
  for (const ScenarioEvent& event : scenario.events) {
    check_event(plan, event);
  }
  return plan;
}

std::vector<GridEvent> make_grid_events(const Scenario& scenario) {
  std::vector<GridEvent> grid_events;
  for (std::size_t event_index = 0; event_index < scenario.events.size(); ++event_index) {
    const ScenarioEvent& event = scenario.events[event_index];
    if (const auto* action = std::get_if<GridAction>(&event.action)) {
      for (std::size_t index = 0; index < event.count_occurrences_until(scenario.duration); ++index) {
        grid_events.push_back({event_index, event.get_occurrence_time(index), event.area, *action});
      }
    }
  }
  std::stable_sort(grid_events.begin(), grid_events.end(),
                   [](const GridEvent& first, const GridEvent& second) { return first.at < second.at; });
  return grid_events;
}

bool has_orders(const Scenario& scenario) {
  return std::ranges::any_of(
      scenario.events, [](const ScenarioEvent& event) { return std::holds_alternative<OrderEvent>(event.action); });
}

const ZoneConfig* find_named_zone(const Plan& plan, const OrderEvent& event) {
  const auto zone = std::ranges::find(plan.zones, event.target.name, &ZoneConfig::name);
  const bool names_zone = event.scope == BlockScope::zone && event.target.kind == NodeSelector::Kind::node;
  return names_zone && zone != plan.zones.end() ? &*zone : nullptr;
}

bool uses_old_disk(const Scenario& scenario) {
  return std::any_of(scenario.events.begin(), scenario.events.end(), [](const ScenarioEvent& event) {
    const auto* action = std::get_if<NodeAction>(&event.action);
    return action != nullptr && action->disk == DiskMode::old;
  });
}

}  // namespace wabp
