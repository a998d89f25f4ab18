#include "node/substation/order_receiver.hpp"

#include "protocol/orders/order_signature.hpp"

namespace wabp {
namespace {

std::vector<TerminalId> list_inner_breakers(const SubstationConfig& config, const AreaConfig& area) {
  const AreaId own_area = config.areas.front().id;
  std::vector<TerminalId> breakers;
  for (const TerminalConfig& terminal : config.terminals) {
    const auto is_tie_line = [&](const ZoneConfig& zone) {
      return is_branch_kind(zone.kind) && std::ranges::count(zone.breakers, terminal.id, &ZoneTerminal::terminal) > 0 &&
             (zone.area != own_area || std::ranges::find_first_of(zone.terminals, area.substations, {},
                                                                  &ZoneTerminal::substation) != zone.terminals.end());
    };
    if (area.id != own_area && std::ranges::none_of(config.zones, is_tie_line)) {
      breakers.push_back(terminal.id);
    }
  }
  return breakers;
}

}  // namespace

OrderReceiver::OrderReceiver(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                             Timestamp started_at)
    : station_(station),
      area_(area),
      zones_(zones),
      inner_breakers_(list_inner_breakers(station.config, area)),
      replica_(area, station.config.zones, OrderRole::substation, station.log, started_at),
      links_{OrderLink(replica_, area.masters[0], 0, station.endpoint),
             OrderLink(replica_, area.masters[1], 1, station.endpoint)} {
  station.order_replicas.push_back(&replica_);
  for (const AreaConfig& served_area : station.config.areas) {
    add_areas(std::array{served_area.id}, replica_.areas);
  }
}

bool OrderReceiver::knows_orders(const ZoneConfig& zone) const {
  return has_recovered() && (get_own_replica().has_recovered ||
                             std::ranges::find_first_of(zone.breakers, inner_breakers_, {}, &ZoneTerminal::terminal) ==
                                 zone.breakers.end());
}

bool OrderReceiver::is_withheld_by_own_area(TerminalId breaker) const {
  return std::ranges::count(inner_breakers_, breaker) > 0 &&
         (is_own_area_in_shadow_mode() || get_own_replica().table.has_block(OrderScope::area, 0));
}

bool OrderReceiver::is_blocked_by_other_area(TerminalId breaker) const {
  const std::uint32_t id = to_underlying(breaker);
  const auto is_latest_block = [&](const OperatorOrder& block) {
    // The reversal of a predecessor's block counts only in this area, where `wabp unblock` has left a copy for each
    // other successor.
    const SignedOrder* own_order = replica_.table.find_setting_order(block);
    return (own_order == nullptr || own_order->order.issued_at <= block.issued_at) &&
           std::ranges::none_of(station_.order_replicas, [&](const OrderReplica* other) {
             return other->table.has_later_block_order(breaker, block.issued_at) &&
                    !other->table.has_block(OrderScope::breaker, id);
           });
  };
  return !replica_.table.has_block(OrderScope::breaker, id) &&
         std::ranges::any_of(station_.order_replicas, [&](const OrderReplica* replica) {
           return replica->table.has_block(OrderScope::breaker, id, is_latest_block);
         });
}

bool OrderReceiver::is_blocked(ZoneId zone, TerminalId breaker) const {
  return replica_.table.is_blocked(zone, breaker) || is_withheld_by_own_area(breaker) ||
         is_blocked_by_other_area(breaker);
}

bool OrderReceiver::awaits_own_area() const {
  const OrderReplica* own_replica = station_.order_replicas.front();
  return own_replica != &replica_ && !own_replica->has_recovered &&
         std::ranges::any_of(zones_, [](const LocalZone& zone) { return zone.config->has_gained_breaker == true; });
}

void OrderReceiver::replay_order(const SignedOrder& signed_order) {
  // The log does not say to which area's table release 0.6.0 added another area's order. The masters supply those.
  if (signed_order.order.area == area_.id) {
    replica_.replay_order(signed_order);
  }
}

void OrderReceiver::on_message(NodeId master, const OrderSync& message, Timestamp now) {
  OrderLink& link = links_[get_master_index(area_, master)];
  link.on_message(message);
  update_recovery();
  // Until a query is answered, a pull would bring the same pages again.
  link.answer_message(message, replica_.list_queried_orders(get_master_index(area_, master)).empty(), now);
}

bool OrderReceiver::on_query(NodeId sender, const OrderQuery& query, Timestamp now) {
  if (query.area != area_.id ||
      std::ranges::count(area_.substations, sender) + std::ranges::count(area_.tie_substations, sender) == 0) {
    return false;
  }
  if (query.is_answer) {
    for (const SignedOrder& order : query.orders) {
      if (replica_.is_queried(order) && replica_.merge_order(order, OrderReplica::kSubstationsHolderIndex)) {
        queried_at_ = {};
        std::ranges::for_each(links_, &OrderLink::reset_backoff);
      }
    }
    return true;
  }
  OrderQuery answer{.area = area_.id, .is_answer = true};
  for (const SignedOrder& order : query.orders) {
    if (replica_.table.find_version(order)) {
      answer.orders.push_back(order);
    }
  }
  if (!answer.orders.empty()) {
    station_.endpoint.send_message(sender, answer, now);
  }
  return true;
}

void OrderReceiver::send_queries(Timestamp now) {
  if (has_recovered() || std::chrono::abs(now - queried_at_) < OrderLink::kRetryInterval) {
    return;
  }
  // Every substation knows the witnesses. The others are asked in turn.
  const NodeId other = area_.substations[query_count_ % area_.substations.size()];
  for (std::size_t master_index = 0; master_index < links_.size(); ++master_index) {
    const OrderQuery query{.area = area_.id, .orders = replica_.list_queried_orders(master_index)};
    if (query.orders.empty()) {
      continue;
    }
    query_count_ += std::exchange(queried_at_, now) != now ? 1 : 0;
    for (const NodeId substation : area_.substations) {
      if (substation != station_.config.id &&
          (substation == other || std::ranges::count(area_.witnesses, substation) > 0)) {
        station_.endpoint.send_message(substation, query, now);
      }
    }
  }
}

void OrderReceiver::update_recovery() {
  replica_.has_recovered |=
      replica_.has_awaited_log && !awaits_own_area() && std::ranges::any_of(links_, [](const OrderLink& link) {
        return link.get_state().has_read_quorum && link.has_merged_state();
      });
}

void OrderReceiver::on_timer(Timestamp now) {
  replica_.on_timer(now);
  update_recovery();
  for (OrderLink& link : links_) {
    if (replica_.has_recovered && link.has_merged_state() &&
        link.get_state().receiver.merged_version >= replica_.table.get_version()) {
      link.reset_backoff();
    } else if (link.is_request_due(!replica_.has_recovered, now)) {
      link.send_request(true, now);
    }
  }
  send_queries(now);
}

std::optional<Verdict> OrderReceiver::find_test_error(const TripTest& test, Duration latency, Timestamp now) const {
  const OperatorOrder& order = test.signed_order.order;
  if (!station_.clock_monitor.is_good()) {
    return Verdict::bad_clock;
  }
  if (latency > area_.timing.command_deadline || now > order.issued_at + kOrderLifetime) {
    return Verdict::past_deadline;
  }
  if (std::ranges::count(compute_zone_digests(zones_), test.zone_digest) == 0 || order.area != area_.id ||
      order.action != OrderAction::trip_test || !verify_order(test.signed_order, area_.operators)) {
    return Verdict::config_mismatch;
  }
  return has_recovered() ? std::nullopt : std::optional(Verdict::orders_unknown);
}

void OrderReceiver::test_breakers(const OperatorOrder& order, Timestamp now) {
  for (const TerminalConfig& terminal : station_.config.terminals) {
    const auto includes_breaker = [&](const LocalZone& zone) {
      return covers_breaker(order, *zone.config, terminal.id) &&
             std::ranges::count(zone.config->breakers, terminal.id, &ZoneTerminal::terminal) > 0;
    };
    if (std::ranges::any_of(zones_, includes_breaker)) {
      station_.breaker_driver.test_breaker(terminal.id, now);
    }
  }
}

void OrderReceiver::on_trip_test(const Envelope& envelope, const TripTest& test, std::optional<Verdict> epoch_error,
                                 Timestamp now) {
  const OperatorOrder& order = test.signed_order.order;
  const Duration latency = now - envelope.sent_at;
  Verdict verdict = epoch_error ? *epoch_error : find_test_error(test, latency, now).value_or(Verdict::executed);
  if (verdict == Verdict::executed) {
    test_breakers(order, now);
    verdict = station_.breaker_driver.has_failed_output() ? Verdict::trip_output_failed : verdict;
  }
  station_.endpoint.send_message(envelope.sender, TripTestResult{order.issued_at, verdict, latency}, now);
}

}  // namespace wabp
