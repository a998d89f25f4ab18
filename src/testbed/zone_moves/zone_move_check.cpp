#include "testbed/zone_moves/zone_move_check.hpp"

#include <fmt/core.h>

#include "operations/admin/status_json.hpp"
#include "protocol/orders/order_table.hpp"

namespace wabp {
namespace {

/// One master confirms an order, and its peer may hold authority.
constexpr Duration kPeerSyncTime = 200ms;

std::string describe_inhibition(const RacingOperator& racer) {
  const OperatorOrder& order = racer.get_inhibition();
  return fmt::format("the {} of {} {}", get_name(order.action), get_name(order.scope),
                     order.scope == OrderScope::area ? to_underlying(order.area) : order.target);
}

}  // namespace

bool ZoneMoveCheck::is_moved(ZoneId zone) const {
  return std::ranges::any_of(directory_.moved_zones, [&](const MovedZone& moved) { return moved.planned.id == zone; });
}

std::optional<NodeId> ZoneMoveCheck::find_holder(const AreaConfig& area) {
  for (const NodeId master : area.masters) {
    if (const MasterStatus* status = deployment_.find_master_status(master);
        status != nullptr && status->authority.holds_authority) {
      return master;
    }
  }
  return std::nullopt;
}

bool ZoneMoveCheck::has_operator(const OperatorOrder& setting) const {
  return std::ranges::any_of(
      operators_, [&](const RacingOperator& racer) { return have_same_setting(racer.get_inhibition(), setting); });
}

bool ZoneMoveCheck::forbids_trip(const RacingOperator& racer, ZoneId zone, TerminalId breaker, Timestamp time) const {
  // The unblock of a zone also ends what the zone has kept of an area's block.
  const bool may_be_lifted = have_same_setting(racer.get_inhibition(), {.scope = OrderScope::area}) &&
                             has_operator({.scope = OrderScope::zone, .target = to_underlying(zone)});
  return racer.forbids_trip(zone, breaker, time) && !may_be_lifted;
}

std::optional<std::string> ZoneMoveCheck::find_trip_problem(ZoneId zone, TerminalId breaker, Timestamp time) const {
  for (const RacingOperator& racer : operators_) {
    if (forbids_trip(racer, zone, breaker, time)) {
      return fmt::format("P7: zone {} tripped breaker {} despite {}", to_underlying(zone), to_underlying(breaker),
                         describe_inhibition(racer));
    }
  }
  return std::nullopt;
}

std::optional<std::string> ZoneMoveCheck::find_zone_problem(const RacingOperator& racer, const ZoneConfig& zone,
                                                            const std::vector<OperatorOrder>& active_orders) const {
  const OperatorOrder& inhibition = racer.get_inhibition();
  const Timestamp time = deployment_.read_time() - kPeerSyncTime;
  const bool is_in_force = std::ranges::any_of(active_orders, [&](const OperatorOrder& order) {
    return inhibition.scope == OrderScope::area ? order.action == inhibition.action && covers_zone(order, zone)
                                                : have_same_setting(order, inhibition);
  });
  const bool is_promised = std::ranges::any_of(
      zone.breakers, [&](const ZoneTerminal& breaker) { return forbids_trip(racer, zone.id, breaker.terminal, time); });
  // An area's order leaves orders on the zones that move, and its reversal does not end those.
  const bool must_be_lifted = racer.is_reversed(time) && covers_zone(inhibition, zone) &&
                              (inhibition.scope == OrderScope::breaker ||
                               (inhibition.scope == OrderScope::zone && !has_operator({.scope = OrderScope::area})));
  if (is_in_force ? must_be_lifted : is_promised) {
    return fmt::format("P7: zone {} has {} {}", to_underlying(zone.id), is_in_force ? "regained" : "lost",
                       describe_inhibition(racer));
  }
  return std::nullopt;
}

std::optional<std::string> ZoneMoveCheck::find_block_problem() {
  for (const AreaConfig& area : plan_.areas) {
    const std::optional<NodeId> holder = find_holder(area);
    if (!holder) {
      continue;  // A merge has removed the area.
    }
    const std::vector<OperatorOrder> active_orders = deployment_.find_master_status(*holder)->active_orders;
    for (const ZoneConfig& zone : deployment_.find_master_config(*holder)->zones) {
      for (const RacingOperator& racer : operators_) {
        if (std::optional<std::string> problem = find_zone_problem(racer, zone, active_orders)) {
          return problem;
        }
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> ZoneMoveCheck::find_status_problem(const std::vector<MasterConfig>& areas,
                                                              std::optional<Alarm> pending_alarm) {
  for (const MasterConfig& config : areas) {
    const std::optional<NodeId> holder = find_holder(config.area);
    if (!holder) {
      return fmt::format("area {} has no holder", to_underlying(config.area.id));
    }
    const MasterStatus& status = *deployment_.find_master_status(*holder);
    std::ptrdiff_t pending_count = 0;
    for (const UnprotectedZone& row : find_unprotected_zones(config, status)) {
      const bool is_pending = pending_alarm && row.inhibition == pending_alarm && is_moved(row.zone->id);
      pending_count += is_pending && status.alarms.contains(*pending_alarm) ? 1 : 0;
      if (row.health != kHealthy ||
          (!is_pending && row.inhibition != Alarm::operator_block && row.inhibition != Alarm::shadow_mode)) {
        return fmt::format(R"(zone "{}" reads {} and {})", row.zone->name, row.get_reason(), row.health);
      }
    }
    const auto is_moved_zone = [&](const ZoneConfig& zone) { return is_moved(zone.id); };
    if (pending_alarm && pending_count != std::ranges::count_if(config.zones, is_moved_zone)) {
      return fmt::format("a moved zone of area {} lacks the alarm {}", to_underlying(config.area.id),
                         get_name(*pending_alarm));
    }
  }
  return std::nullopt;
}

}  // namespace wabp
