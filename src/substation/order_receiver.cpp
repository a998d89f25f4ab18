#include "substation/order_receiver.hpp"

#include "control/order_signature.hpp"

namespace wabp {
namespace {

/// Ends the catch-up if the local log is unreadable or the digests cannot become equal, so that protection resumes.
constexpr int kMaxCatchUpHeartbeats = 40;

}  // namespace

OrderReceiver::OrderReceiver(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones)
    : station_(station), area_(area), zones_(zones), orders_(area, station.config.zones, station.log) {}

void OrderReceiver::on_heartbeat(NodeId master, const MasterHeartbeat& heartbeat, Timestamp now) {
  const NodeId self = station_.config.id;
  const bool is_current = heartbeat.order_digest == orders_.get_digest(self);
  if (!is_current) {
    orders_.send_orders(self, master, order_cursors_[get_master_index(area_, master)], station_.endpoint, now);
  }
  // A master verifies its clock through the same heartbeats by which it learns the orders.
  if (!has_caught_up_ && heartbeat.is_clock_good) {
    const LogStatus log = station_.log.get_status();
    const bool is_log_read = log.is_replay_complete || log.is_disk_failed || log.is_disk_stalled;
    has_caught_up_ = (is_current && is_log_read) || ++heartbeat_count_ >= kMaxCatchUpHeartbeats;
  }
}

bool OrderReceiver::is_blocked(ZoneId zone, TerminalId breaker) const {
  return !has_caught_up_ || orders_.is_blocked(zone, breaker);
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
  return std::nullopt;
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
  const Verdict verdict = epoch_error ? *epoch_error : find_test_error(test, latency, now).value_or(Verdict::executed);
  if (verdict == Verdict::executed) {
    test_breakers(order, now);
  }
  station_.endpoint.send_message(envelope.sender, TripTestResult{order.issued_at, verdict, latency}, now);
}

}  // namespace wabp
