#include "testbed/scenario/order_controller.hpp"

#include <fmt/core.h>
#include <set>

namespace wabp {
namespace {

const NodeSelector kBothMasters{.kind = NodeSelector::Kind::masters};

/// Returns one order for `zone`, and one for the other direction if it is the failure of a breaker that has two.
std::vector<OperatorOrder> make_zone_orders(const Plan& plan, const ZoneConfig& zone) {
  const auto make_order = [](const ZoneConfig& target) {
    return OperatorOrder{.area = target.area, .scope = OrderScope::zone, .target = to_underlying(target.id)};
  };
  std::vector orders{make_order(zone)};
  if (zone.kind == ZoneKind::breaker_failure) {
    const TerminalConfig& own = get_terminal(plan, zone.terminals.front().terminal).config;
    for (const PlanTerminal& other : plan.terminals) {
      if (other.config.id != own.id && other.config.get_breaker() == own.get_breaker()) {
        orders.push_back(make_order(get_breaker_failure_zone(plan, other.config.id)));
      }
    }
  }
  return orders;
}

/// Returns one order for each area that can trip `breaker`.
std::vector<OperatorOrder> make_breaker_orders(const Plan& plan, TerminalId breaker) {
  std::set<AreaId> areas;
  for (const ZoneConfig& zone : plan.zones) {
    if (std::ranges::count(zone.breakers, breaker, &ZoneTerminal::terminal) > 0) {
      areas.insert(zone.area);
    }
  }
  std::vector<OperatorOrder> orders;
  std::ranges::transform(areas, std::back_inserter(orders), [&](AreaId area) {
    return OperatorOrder{.area = area, .scope = OrderScope::breaker, .target = to_underlying(breaker)};
  });
  return orders;
}

const ZoneConfig& find_terminal_zone(const Plan& plan, TerminalId terminal, BlockScope scope) {
  const auto is_in_scope = [&](const ZoneConfig& zone) {
    const bool has_kind = scope == BlockScope::zone ||
                          zone.kind == (scope == BlockScope::bus ? ZoneKind::bus : ZoneKind::breaker_failure);
    return has_kind && std::ranges::count(zone.terminals, terminal, &ZoneTerminal::terminal) > 0;
  };
  // The zones of branches precede those of buses.
  const auto zone = std::ranges::find_if(plan.zones, is_in_scope);
  if (zone == plan.zones.end()) {
    throw PlacementError(fmt::format("terminal \"{}\" has no zone for scope = \"{}\"",
                                     get_terminal(plan, terminal).config.name, get_name(scope)));
  }
  return *zone;
}

}  // namespace

TerminalId OrderController::resolve_terminal(const OrderEvent& event, AreaId area, Duration at) {
  if (event.target.kind == NodeSelector::Kind::terminal) {
    return resolver_.get_fault_terminal(event.target.name, at);
  }
  std::vector<TerminalId> candidates;
  for (const PlanTerminal& terminal : plan_.terminals) {
    if (event.target.name.empty() ? get_node(plan_, terminal.substation).area == area
                                  : terminal.config.name == event.target.name) {
      candidates.push_back(terminal.config.id);
    }
  }
  return candidates.at(random_.draw_index(candidates.size()));
}

std::vector<OperatorOrder> OrderController::resolve_target(const OrderEvent& event, AreaId area, Duration at) {
  if (event.is_for_all_blocks) {
    return std::exchange(blocks_[area], {});
  }
  if (event.scope == BlockScope::area) {
    return {{.area = area}};
  }
  if (const ZoneConfig* zone = find_named_zone(plan_, event)) {
    return make_zone_orders(plan_, *zone);
  }
  const TerminalId terminal = resolve_terminal(event, area, at);
  return event.scope == BlockScope::breaker ? make_breaker_orders(plan_, terminal)
                                            : make_zone_orders(plan_, find_terminal_zone(plan_, terminal, event.scope));
}

std::vector<OperatorOrder> OrderController::start_action(std::size_t event_index, const OrderEvent& event, AreaId area,
                                                         Duration at, Timestamp now) {
  std::vector<OperatorOrder> orders = resolve_target(event, area, at);
  for (OperatorOrder& order : orders) {
    order.action = event.action;
    if (order.action == OrderAction::block && std::ranges::count(blocks_[area], order) == 0) {
      blocks_[area].push_back(order);
    }
    send_order(event_index, order, event.masters, now);
  }
  return orders;
}

void OrderController::reverse_orders(std::size_t event_index, std::vector<OperatorOrder> orders, Timestamp now) {
  for (OperatorOrder& order : orders) {
    order.action = get_reversal(order.action);
    send_order(event_index, order, kBothMasters, now);
  }
}

void OrderController::send_order(std::size_t event_index, OperatorOrder order, const NodeSelector& masters,
                                 Timestamp now) {
  order.issued_at = last_issued_at_ = std::max(now, last_issued_at_ + 1ns);
  OrderRecord record{.event_index = event_index, .order = order};
  // As for a network action, the selector includes a master that is down.
  for (const NodeId master : resolver_.resolve_selector(masters, InjectedAction::cut, order.area, {})) {
    record.answers.push_back({master});
  }
  testbed_.send_order(std::move(record));
}

}  // namespace wabp
