#include "node/substation/trip_preconditions.hpp"

namespace wabp {

std::optional<Verdict> find_command_error(const LocalZone& zone, ConfigHash config_hash, Timestamp deadline,
                                          const StationServices& station, Timestamp now) {
  if (zone.find_settings(config_hash) == nullptr) {
    return Verdict::config_mismatch;
  }
  if (!station.clock_monitor.is_good()) {
    return Verdict::bad_clock;
  }
  if (now > deadline) {
    return Verdict::past_deadline;
  }
  return std::nullopt;
}

std::optional<Verdict> find_readiness_error(const ZoneConfig& zone, const OrderReceiver& order_receiver) {
  if (!order_receiver.knows_orders(zone)) {
    return Verdict::orders_unknown;
  }
  return std::nullopt;
}

std::optional<Verdict> find_tag_error(const RecordBlock& block, Tick tick, NodeId source,
                                      const StationServices& station) {
  const auto has_valid_tag = [&](TagDomain domain) {
    return station.authenticator.verify_block_tag(domain, source, tick, block);
  };
  if (has_valid_tag(TagDomain::terminal_record)) {
    const bool may_precede_step = station.clock_monitor.get_step_overlap().contains_tick(tick);
    return may_precede_step ? std::optional(Verdict::bad_clock) : std::nullopt;
  }
  return has_valid_tag(TagDomain::record_after_step) ? std::nullopt : std::optional(Verdict::forged_evidence);
}

}  // namespace wabp
