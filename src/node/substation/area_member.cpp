#include "node/substation/area_member.hpp"

namespace wabp {

AreaMember::AreaMember(StationServices& station, std::size_t area_index, Timestamp started_at)
    : station_(station),
      area_index_(area_index),
      area_(station.config.areas[area_index]),
      zones_(make_local_zones(station.config, area_.id)),
      authority_(area_, station.config.id, station.authenticator, station.endpoint, started_at),
      order_receiver_(station, area_, zones_, started_at),
      executor_(station, area_, zones_, authority_, order_receiver_, failure_initiator_, started_at),
      coverage_reporter_(station, area_.id),
      refusal_reporter_(station, area_, zones_, executor_, coverage_reporter_),
      frame_sender_(station, area_, zones_) {}

void AreaMember::on_master_message(const Envelope& envelope, const Command& command, Timestamp now) {
  executor_.on_command(envelope, command, now);
}

void AreaMember::on_master_message(const Envelope& envelope, const StagedDecision& staged, Timestamp now) {
  if (authority_.is_for_this_process(staged.receiver_process, staged.content.epoch)) {
    executor_.on_staged_decision(envelope.sender, staged.content, now);
  }
}

void AreaMember::on_master_message(const Envelope& envelope, const MasterHeartbeat& heartbeat, Timestamp now) {
  station_.clock_monitor.on_peer_report(get_clock_peer_index(envelope.sender),
                                        heartbeat.is_clock_good ? heartbeat.inbound_delay : std::nullopt,
                                        heartbeat.holdover_error_us * 1us);
  frame_sender_.extend_streaming(std::min(heartbeat.stream_until, to_tick(now + area_.timing.stream_hold)));
  frame_sender_.on_heartbeat(get_master_index(area_, envelope.sender), heartbeat);
  refusal_reporter_.on_heartbeat(envelope, heartbeat);
  if (heartbeat.epoch_lead) {
    authority_.on_epoch_lead(*heartbeat.epoch_lead, now);
  }
  dry_run_executor_.on_heartbeat(envelope.sender, heartbeat);
  for (const Window& window : heartbeat.recording_requests) {
    station_.recorder.request_recording(window);
  }
}

void AreaMember::on_master_message(const Envelope& envelope, const OrderSync& message, Timestamp now) {
  order_receiver_.on_message(envelope.sender, message, now);
}

void AreaMember::on_master_message(const Envelope& envelope, const TripTest& test, Timestamp now) {
  std::optional<Verdict> epoch_error;
  if (test.epoch != Epoch{}) {
    epoch_error = executor_.find_epoch_error(envelope, test.epoch, test.proof, now);
  } else if (refusal_reporter_.is_holder_silent()) {
    // A standby proves no epoch, so its path passes only while its peer holds one.
    epoch_error = Verdict::unproven_epoch;
  }
  order_receiver_.on_trip_test(envelope, test, epoch_error, now);
}

void AreaMember::on_master_message(const Envelope& envelope, const AuditCopy& copy, Timestamp now) {
  audit_copy_receiver_.on_copy(envelope.sender, copy, now);
}

void AreaMember::on_authority_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now) {
  authority_.on_message(envelope, message, now);
  executor_.process_staged_decisions(now);
}

void AreaMember::on_dropped_datagram(ByteSpan datagram, DropCause cause, Timestamp received_at) {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if (!header || !is_master(area_, header->sender)) {
    return;
  }
  if (cause == DropCause::forged) {
    dry_run_executor_.on_key_mismatch(received_at);
  } else if (cause == DropCause::stale) {
    // A stale datagram is authentic.
    station_.endpoint.dispatch_messages(datagram, [&]<class T>(const T& message) {
      if constexpr (std::is_same_v<T, MasterHeartbeat>) {
        if (message.is_clock_good) {
          station_.clock_monitor.on_stale_heartbeat(received_at - header->sent_at);
        }
      }
      return true;
    });
  }
}

void AreaMember::on_records(Tick tick, std::span<const TerminalRecord> records, Timestamp now) {
  frame_sender_.on_tick(tick, authority_.get_current_epoch(), now);
  if (std::ranges::none_of(records, &TerminalRecord::is_unmeasured)) {
    coverage_reporter_.on_measurement(tick);
  }
  refusal_reporter_.on_records(tick, records);
  failure_initiator_.on_tick(tick, now);
}

void AreaMember::on_timer(Timestamp now, Timestamp drained_until) {
  executor_.process_waiting_commands(now);
  frame_sender_.send_due_frames(now);
  authority_.set_holdover_error(station_.clock_monitor.get_holdover_error());
  authority_.on_timer(now, drained_until, station_.clock_monitor.is_good());
  executor_.process_staged_decisions(now);
  refusal_reporter_.on_timer(now, drained_until);
  coverage_reporter_.on_timer(refusal_reporter_.get_first_pending_start());
  order_receiver_.on_timer(now);
  authority_.on_stored_epoch(station_.log.store_epoch(area_.id, authority_.get_highest_epoch()));
}

void AreaMember::on_clock_fault(Timestamp now) {
  authority_.on_clock_fault(now);
  executor_.reject_waiting_commands(now);
  failure_initiator_.discard_trips();
  refusal_reporter_.on_clock_fault();
  coverage_reporter_.on_clock_fault();
}

void AreaMember::on_backward_step() {
  authority_.discard_epoch();
  frame_sender_.discard_frames();
  executor_.discard_staged_decisions();
}

void AreaMember::send_heartbeats(AlarmSet alarms, Timestamp now) {
  const std::optional<NodeId> duplicate = station_.endpoint.find_duplicate_peer(now);
  const SubstationHeartbeat heartbeat{
      .alarms = alarms,
      .zone_digests = compute_zone_digests(zones_),
      .quiet_interval = coverage_reporter_.get_quiet_interval(),
      .cores = station_.core_reporter.make_report(area_index_, station_),
      .duplicate_master = duplicate && is_master(area_, *duplicate) ? duplicate : std::nullopt,
      .alternate_hashes = take_next_page<AlternateHashList>(alternate_hashes_, next_alternate_index_),
      .dry_run = dry_run_executor_.take_result_page(),
      .deadlines = find_nondefault_deadlines(area_.timing),
      .key_ring_digest = station_.authenticator.get_key_ring_digest(),
      .epoch_knowledge = authority_.get_epoch_knowledge(),
      .holdover_error_us = station_.clock_monitor.get_holdover_error_us(),
      .has_recent_refusal = refusal_reporter_.has_recent_refusal()};
  std::array heartbeats{heartbeat, heartbeat};
  for (const NodeId master : area_.masters) {
    const std::size_t master_index = get_master_index(area_, master);
    networks_.raise_alarms(master, now, heartbeats[master_index].alarms);
    heartbeats[master_index].inbound_delay = station_.clock_monitor.get_inbound_delay(get_clock_peer_index(master));
    heartbeats[master_index].unshared_quiet_interval = refusal_reporter_.find_unshared_quiet_interval(master_index);
  }
  frame_sender_.queue_heartbeats(heartbeats, now);
}

bool AreaMember::has_execution_within(Duration duration, Timestamp now) const {
  for (std::size_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    // An execution is dated on the shared time scale, so it lies ahead after a backward step.
    if (std::chrono::abs(now - executor_.get_last_execution(zone_index).result.time) <= duration) {
      return true;
    }
  }
  return false;
}

void AreaMember::add_to_snapshot(SubstationSnapshot& snapshot) {
  snapshot.areas.push_back({area_.id, executor_.get_current_epoch(), order_receiver_.has_recovered(),
                            coverage_reporter_.close_interval(refusal_reporter_.get_first_pending_start())});
  order_receiver_.get_orders().append_orders(snapshot.orders);
}

void AreaMember::restore_snapshot(const SubstationSnapshot& snapshot) {
  heartbeat_expected_by_ = station_.clock_monitor.get_monotonic_time() + 5 * kHeartbeatInterval;
  coverage_reporter_.on_replacement();
  for (const SignedOrder& order : snapshot.orders) {
    if (order.order.area == area_.id) {
      order_receiver_.get_orders().restore_order(order, false);
    }
  }
  for (const SubstationSnapshot::AreaState& state : snapshot.areas) {
    if (state.area == area_.id) {
      authority_.restore_epoch(state.epoch);
      executor_.resume_execution();
      order_receiver_.set_recovered(state.has_all_orders);
      if (state.covered_until && station_.measurements->get_warm_up_tick()) {
        coverage_reporter_.resume_interval(*state.covered_until);
      }
    }
  }
}

void AreaMember::add_status(SubstationStatus& status) const {
  executor_.add_status(status);
  for (const NodeId master : area_.masters) {
    networks_.raise_alarms(master, status.time, status.alarms);
  }
  order_receiver_.get_orders().raise_alarms(status.alarms);
  status.alarms.raise_if(Alarm::orders_unknown, !order_receiver_.has_recovered());
  if (area_index_ == 0) {
    status.alarms.raise_if(Alarm::no_holder, station_.clock_monitor.get_monotonic_time() >= heartbeat_expected_by_ &&
                                                 refusal_reporter_.is_holder_silent());
    status.epoch = authority_.get_current_epoch();
    status.is_witness = authority_.is_witness();
  }
}

}  // namespace wabp
