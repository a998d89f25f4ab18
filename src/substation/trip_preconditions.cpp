#include "substation/trip_preconditions.hpp"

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

std::optional<Verdict> find_readiness_error(const ZoneConfig& /*zone*/, const OrderReceiver& order_receiver) {
  if (!order_receiver.has_recovered()) {
    return Verdict::orders_unknown;
  }
  return std::nullopt;
}

bool has_valid_tag(const TaggedRecord& tagged, Tick tick, NodeId source, const TagAuthenticator& authenticator) {
  return std::ranges::any_of(as_span(tagged.tags), [&](const Tag& tag) {
    return authenticator.verify_tag(tag, TagDomain::terminal_record, source, tick, tagged.record);
  });
}

}  // namespace wabp
