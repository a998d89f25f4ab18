#include "node/master/cache_warmer.hpp"

#include "common/wire/datagram.hpp"

namespace wabp {
namespace {

constexpr Duration kWarmingInterval = 1ms;
/// With an older unread datagram, the master has no time to spare.
constexpr Duration kMaxIdleBacklog = 2us;

}  // namespace

void CacheWarmer::on_decision(const ZoneConfig& zone, const Evidence& evidence) {
  if (zone.kind == ZoneKind::line) {
    zone_ = &zone;
    evidence_ = evidence;
  }
}

void CacheWarmer::on_timer(const ClockReading& clock, Timestamp drained_until) {
  if (zone_ == nullptr || clock.monotonic < next_run_at_ || clock.time - drained_until > kMaxIdleBacklog) {
    return;
  }
  next_run_at_ = clock.monotonic + kWarmingInterval;
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const TaggedRecord& tagged : evidence_.records) {
    records.push_back(&tagged.record);
  }
  WindowTracker(*zone_, timing_, Timestamp{}, horizon_).on_records(evidence_.tick, as_span(records), evidence_.tick);

  const Command command{{.remote_blocks = {RecordBlock{}}},
                        authority_.get_proof(zone_->terminals.front().substation, clock.time)};
  std::array<std::uint8_t, kMaxPayloadSize> buffer;
  Encoder encoder(buffer);
  encode_message(encoder, command);
}

}  // namespace wabp
