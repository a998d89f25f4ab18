#include "substation/order_receiver.hpp"

#include "control/order_signature.hpp"
#include "substation/block_transfer.hpp"

namespace wabp {

OrderReceiver::OrderReceiver(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                             Timestamp started_at)
    : station_(station),
      area_(area),
      zones_(zones),
      replica_(area, station.config.zones, OrderRole::substation, station.log, started_at),
      links_{OrderLink(replica_, area.masters[0], 0, station.endpoint),
             OrderLink(replica_, area.masters[1], 1, station.endpoint)} {
  station.order_tables.push_back(&replica_.table);
  for (const AreaConfig& served_area : station.config.areas) {
    if (replica_.areas.size() < replica_.areas.capacity()) {
      replica_.areas.push_back(served_area.id);
    }
  }
}

bool OrderReceiver::is_blocked(ZoneId zone, TerminalId breaker) const {
  return replica_.table.is_blocked(zone, breaker) || is_latest_order_block(OrderScope::zone, to_underlying(zone)) ||
         is_latest_order_block(OrderScope::breaker, to_underlying(breaker));
}

bool OrderReceiver::is_latest_order_block(OrderScope scope, std::uint32_t target) const {
  const SignedOrder* latest = find_latest_order(station_.order_tables, scope, target);
  return latest != nullptr && is_inhibiting(latest->order.action);
}

void OrderReceiver::replay_order(const SignedOrder& signed_order) {
  // The log does not say into which area's table an order was transferred. The masters supply those.
  if (signed_order.order.area == area_.id) {
    replica_.replay_order(signed_order);
  }
}

void OrderReceiver::adopt_blocks() {
  if (!has_recovered()) {
    return;
  }
  for (const LocalZone& zone : zones_) {
    transfer_blocks(station_.order_tables, *zone.config, replica_.table);
  }
}

void OrderReceiver::on_message(NodeId master, const OrderSync& message, Timestamp now) {
  OrderLink& link = links_[get_master_index(area_, master)];
  link.on_message(message);
  update_recovery();
  link.answer_message(message, true, now);
}

void OrderReceiver::update_recovery() {
  replica_.has_recovered |= replica_.has_awaited_log && std::ranges::any_of(links_, [](const OrderLink& link) {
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
      return covers_breaker(order, zone.config->id, terminal.id) &&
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
