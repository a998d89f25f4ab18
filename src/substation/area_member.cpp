#include "substation/area_member.hpp"

namespace wabp {

AreaMember::AreaMember(StationServices& station, std::size_t area_index, Timestamp started_at)
    : station_(station),
      area_index_(area_index),
      area_(station.config.areas[area_index]),
      zones_(make_local_zones(station.config, area_.id)),
      authority_(area_, station.config.id, station.authenticator, station.endpoint, started_at),
      executor_(station, area_, zones_, authority_, started_at),
      refusal_reporter_(station, area_, zones_, executor_),
      frame_sender_(station, area_, zones_) {}

void AreaMember::on_master_message(const Envelope& envelope, const Command& command, Timestamp now) {
  executor_.on_command(envelope, command, now);
}

void AreaMember::on_master_message(const Envelope& envelope, const StagedDecision& staged, Timestamp now) {
  executor_.on_staged_decision(envelope.sender, staged.content, now);
}

void AreaMember::on_master_message(const Envelope& envelope, const MasterHeartbeat& heartbeat, Timestamp now) {
  station_.clock_monitor.on_peer_report(get_clock_peer_index(envelope.sender),
                                        heartbeat.is_clock_good ? heartbeat.inbound_delay : std::nullopt);
  frame_sender_.extend_streaming(std::min(heartbeat.stream_until, to_tick(now + area_.timing.stream_hold)));
  refusal_reporter_.on_heartbeat(envelope, heartbeat);
}

void AreaMember::on_authority_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now) {
  authority_.on_message(envelope, message, now);
  executor_.process_staged_decisions(now);
}

void AreaMember::on_records(Tick tick, std::span<const TerminalRecord> records, Timestamp now) {
  frame_sender_.on_tick(tick, authority_.get_current_epoch(), now);
  if (station_.monitor.is_picked_up() && refusal_reporter_.on_records(tick, records)) {
    authority_.on_trip_expected(now);
  }
}

void AreaMember::on_timer(Timestamp now, Timestamp drained_until) {
  frame_sender_.flush_frames(now);
  authority_.on_timer(now, drained_until, station_.clock_monitor.is_good());
  executor_.process_staged_decisions(now);
  refusal_reporter_.on_timer(now, drained_until);
}

void AreaMember::send_heartbeats(AlarmSet alarms, Timestamp now) {
  SubstationHeartbeat heartbeat{.alarms = alarms};
  for (const LocalZone& zone : zones_) {
    heartbeat.zone_digests[0] ^= to_underlying(zone.hash);
    heartbeat.zone_digests[1] ^= to_underlying(zone.alternate_hash);
  }
  for (const NodeId master : area_.masters) {
    heartbeat.inbound_delay = station_.clock_monitor.get_inbound_delay(get_clock_peer_index(master));
    station_.endpoint.send_message(master, heartbeat, now);
  }
}

void AreaMember::add_status(SubstationStatus& status) const {
  executor_.add_status(status);
  if (area_index_ == 0) {
    status.alarms.raise_if(Alarm::no_holder, refusal_reporter_.is_holder_silent(status.time));
    status.epoch = authority_.get_current_epoch();
    status.is_witness = authority_.is_witness();
  }
}

}  // namespace wabp
