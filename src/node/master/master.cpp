#include "node/master/master.hpp"

#include "common/core/invariant.hpp"
#include "common/core/overloaded.hpp"
#include "protocol/replication/log_alarms.hpp"

namespace wabp {
namespace {

/// A master whose oldest unread datagram is older than this stops bidding.
constexpr Duration kMaxBacklog = 3ms;
/// With an older one, it reads its socket before it evaluates deferred frames.
constexpr Duration kMaxBacklogForDeferredFrames = 400us;
/// Longest time for which a heartbeat's confirmation waits for the disk.
constexpr Duration kMaxSyncWait = 1s;
/// The engine still has the other ends' records of a younger tick, even if their clocks are 30 ms ahead.
constexpr Duration kMinUnpairedAge = 32ms;
/// Few sends at a time keep the decision thread free for frames.
constexpr int kHeartbeatsPerCall = 2;

}  // namespace

Master::Master(const MasterConfig& config, const KeyRing& keys, Transport& transport, LogService& log,
               const ClockReading& start)
    : config_(config),
      peer_(get_peer_master(config.area, config.id)),
      transport_(transport),
      log_(log),
      endpoint_(config.id, keys, transport, start.time),
      authenticator_(config.id, keys),
      load_shedder_(config.area.timing),
      clock_monitor_(config.area, config.area.substations.size() + config.area.tie_substations.size(), start,
                     ClockRole::master),
      authority_(config.area, config.id, authenticator_, endpoint_, start.time),
      detours_(peer_, endpoint_, authority_),
      links_(config, endpoint_, clock_monitor_),
      orders_(config, links_, endpoint_, detours_, log, start.time),
      refusals_(config, links_, notice_sender_, log, start),
      coverage_(config, links_, log),
      frame_scheduler_(config.area.substations.size() + config.area.tie_substations.size(), *this),
      engine_(config, start.time, *this, refusals_),
      trace_recorder_(config_.zones, config_.area.timing, log),
      dispatcher_(config, endpoint_, authority_, links_, engine_, blocks_, orders_, detours_, log, clock_monitor_),
      order_dispatcher_(config, orders_, links_, authority_, endpoint_, log, clock_monitor_),
      now_(start.time) {}

void Master::update_clock(const ClockReading& clock) {
  now_ = clock.time;
  refusals_.set_clock(clock);
  if (clock_monitor_.detect_fault(clock)) {
    endpoint_.on_clock_step(clock_monitor_.get_last_step());
    authority_.on_clock_fault(now_);
    dispatcher_.on_clock_fault();
    engine_.on_clock_fault(now_);
    links_.on_clock_fault();
    refusals_.on_clock_fault();
    dead_stations_.on_clock_fault();
    if (std::chrono::abs(clock_monitor_.get_last_step()) > kMaxBridgedStep) {
      discard_records();
      links_.end_frame_runs();
      coverage_.on_clock_step(clock_monitor_);
      reported_until_ = checkpoint_time_ = durable_until_ = {};
    }
  }
  authority_.set_clock_uncertainty(clock_monitor_.get_uncertainty());
  const Tick last_disturbance = std::max(engine_.get_last_disturbance_tick(), engine_.get_last_fault_tick());
  authority_.renew_watchdog_lease(now_, to_tick(now_ - config_.area.timing.window_length) < last_disturbance);
}

void Master::on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& clock, NetworkIndex network) {
  const OverflowMonitor::Scope scope(overflows_);
  update_clock(clock);
  // The socket's queue can hold datagrams from before a backward step, which this one then follows. A stall
  // between the reads of two sockets reorders their datagrams too, but dates none ahead of the clock.
  const bool follows_future_datagram = now_ + kMaxBridgedStep < std::exchange(last_received_at_, received_at);
  if (received_at + kMaxBridgedStep < std::exchange(last_receive_times_[network], received_at) ||
      (follows_future_datagram && received_at <= now_)) {
    discard_records();
  }
  if (load_shedder_.should_shed(datagram, received_at, clock)) {
    endpoint_.reject_datagram(DropCause::overload, received_at);
    return;
  }
  const std::optional<Envelope> envelope = endpoint_.accept_datagram(datagram, received_at);
  if (envelope || endpoint_.get_last_drop_cause() == DropCause::second_copy) {
    networks_.on_datagram(datagram, network, received_at);
  }
  if (!envelope) {
    on_dropped_datagram(datagram, received_at);
    return;
  }
  authority_.on_datagram(received_at, now_);
  if (const std::optional<std::size_t> link_index = links_.find_index(envelope->sender)) {
    clock_monitor_.on_datagram(*link_index, *envelope);
    dispatch_substation_messages(datagram, *envelope, *link_index);
  } else if (envelope->sender == peer_) {
    dispatch_peer_messages(datagram, *envelope);
  } else {
    endpoint_.count_drop(DropCause::foreign);
  }
}

template <class T>
bool Master::on_common_message(const Envelope& envelope, const T& message) {
  if constexpr (AlternativeOf<T, AuthorityMessage>) {
    if (message.area == config_.area.id) {
      authority_.on_message(envelope, message, now_);
      return true;
    }
  } else if constexpr (AlternativeOf<T, ReplicationMessage>) {
    log_.on_message(envelope.sender, message);
    if constexpr (std::is_same_v<T, LogConfirmation>) {
      if (envelope.sender == peer_) {
        coverage_.on_peer_confirmation(message.incarnation, envelope.received_at);
      }
    }
    return true;
  } else if constexpr (std::is_same_v<T, AuditCopy>) {
    if (envelope.sender == peer_) {
      order_dispatcher_.on_audit_copy(peer_, message, now_);
      return true;
    }
  } else if constexpr (std::is_same_v<T, AuditReceipt>) {
    order_dispatcher_.on_audit_receipt(envelope.sender, message);
    return true;
  } else if constexpr (std::is_same_v<T, DeadStationReport>) {
    return dead_stations_.on_report(envelope, message, now_);
  } else if constexpr (std::is_same_v<T, StationHeard>) {
    return envelope.sender == peer_ && dead_stations_.on_peer_message(message, now_);
  } else if constexpr (std::is_same_v<T, OrderSync>) {
    orders_.on_message(envelope.sender, message, now_);
    return true;
  }
  return false;
}

void Master::on_dropped_datagram(ByteSpan datagram, Timestamp received_at) {
  // A stale datagram is authentic.
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if (!header || endpoint_.get_last_drop_cause() != DropCause::stale) {
    return;
  }
  if (header->sender != peer_) {
    clock_monitor_.on_stale_heartbeat(received_at - header->sent_at);
    return;
  }
  // A peer whose clock has yet to step may know the highest epoch.
  endpoint_.dispatch_messages(datagram, [&]<class T>(const T& message) {
    if constexpr (std::is_same_v<T, EpochReport>) {
      return on_common_message({.sender = peer_}, message);
    }
    return true;
  });
}

void Master::dispatch_substation_messages(ByteSpan datagram, const Envelope& envelope, std::size_t link_index) {
  std::optional<Epoch> reported_epoch;
  const auto on_frame_message = [&](const Frame& frame) {
    const bool is_urgent = detect_urgency(envelope.sender, frame);
    if (is_urgent) {
      authority_.on_urgent_frame(envelope.sender, now_);
    }
    frame_scheduler_.submit_frame(link_index, frame, envelope.received_at, is_urgent);
    gap_detector_.on_frame(envelope, frame, now_);
    reported_epoch = frame.epoch;
    return true;
  };
  const auto on_heartbeat = [&](const SubstationHeartbeat& heartbeat) {
    links_.on_heartbeat(link_index, heartbeat, envelope);
    authority_.on_epoch_knowledge(envelope.sender, heartbeat.epoch_knowledge);
    dry_runs_.on_result(link_index, heartbeat.dry_run, envelope);
    authority_.set_config_mismatch(envelope.sender, links_.has_config_mismatch(link_index));
    if (!heartbeat.alarms.contains(Alarm::clock_fault)) {
      coverage_.on_quiet_interval(link_index, heartbeat.quiet_interval);
    }
    // After a start, masters and substations all distrust their clocks.
    const bool is_reference = !heartbeat.alarms.contains(Alarm::clock_fault) || !clock_monitor_.is_good();
    clock_monitor_.on_peer_report(link_index, is_reference ? heartbeat.inbound_delay : std::nullopt,
                                  heartbeat.holdover_error_us * 1us);
    order_dispatcher_.on_heartbeat(envelope.sender, link_index, now_);
    return true;
  };
  const auto on_test_result = [&](const TripTestResult& result) {
    order_dispatcher_.on_test_result(envelope.sender, link_index, result, now_);
    return true;
  };
  const auto on_probe = [&](const PathProbe&) {
    links_.on_path_probe(link_index);
    return true;
  };
  endpoint_.dispatch_messages(
      datagram, Overloaded{on_frame_message, on_heartbeat, on_probe, on_test_result,
                           [&](const RelayRequest& request) { return on_relay_request(envelope.sender, request); },
                           [&](const Acknowledgement& message) { return on_acknowledgement(envelope, message); },
                           [&](const auto& message) { return on_common_message(envelope, message); }});
  if (reported_epoch) {
    authority_.on_frame(envelope, *reported_epoch);
  }
}

void Master::dispatch_peer_messages(ByteSpan datagram, const Envelope& envelope) {
  const auto on_evidence = [&](const ForwardedEvidence& evidence) {
    on_forwarded_evidence(evidence, envelope.received_at);
    return true;
  };
  const auto on_notice = [&](const RefusalNotice& notice) {
    refusals_.on_notice(envelope, notice);
    dry_runs_.on_peer_datagram(envelope);
    return true;
  };
  const auto on_forwarded_acknowledgement = [&](const Acknowledgement& acknowledgement) {
    dispatcher_.on_acknowledgement(acknowledgement);
    return true;
  };
  const auto on_health_report = [&](const ZoneHealthReport& report) {
    zone_health_.on_report(envelope, report);
    return true;
  };
  endpoint_.dispatch_messages(datagram,
                              Overloaded{on_evidence, on_notice, on_forwarded_acknowledgement, on_health_report,
                                         [&](const RelayRequest& request) { return on_relay_request(peer_, request); },
                                         [&](const auto& message) { return on_common_message(envelope, message); }});
}

bool Master::detect_urgency(NodeId source, const Frame& frame) {
  bool is_urgent = frame.kind == FrameKind::urgent;
  for (const RecordBlock& block : frame.blocks) {
    if (frame.kind == FrameKind::urgent) {
      engine_.mark_urgent(source, block.terminal, frame.tick);
    }
    is_urgent = is_urgent || engine_.is_urgent(block.terminal, block.get_first_tick(frame.tick));
  }
  return is_urgent;
}

std::size_t Master::evaluate_frame(std::size_t link_index, const Frame& frame, Timestamp received_at) {
  const NodeId source = links_.get_substation(link_index);
  const Timestamp waiting_since = std::min(received_at, frame_scheduler_.get_oldest_receive_time());
  const TickMask common_ticks =
      frame.kind == FrameKind::urgent ? kAllTicks : select_ticks(frame.tick, now_ - waiting_since);
  StaticVector<TickMask, kMaxFrameBlocks> selections;
  std::size_t decoded_count = 0;
  for (const RecordBlock& block : frame.blocks) {
    const bool is_complete =
        common_ticks == kAllTicks || engine_.is_urgent(block.terminal, block.get_first_tick(frame.tick));
    const TickMask ticks = selections.emplace_back(get_tick_mask(block) & (is_complete ? kAllTicks : common_ticks));
    if (const TickMask skipped_ticks = get_tick_mask(block) ^ ticks; skipped_ticks != 0) {
      engine_.on_skipped_records(source, block.terminal, frame.tick, skipped_ticks, received_at);
      work_.skipped_record_count += std::popcount(skipped_ticks);
    }
    // The blocks come first, because a record may complete a decision whose command or deadline needs them.
    blocks_.add_block(source, frame.tick, block);
    if (ticks != 0) {
      engine_.prefetch_records(block.terminal, frame.tick, ticks);
      decoded_count += block.tick_count;
      ++work_.decoded_block_count;
    }
  }
  work_.decoded_record_count += decoded_count;
  const auto on_records = [&](Tick tick, std::span<const TaggedRecord> records) {
    work_.evaluated_record_count += records.size();
    engine_.on_records(source, tick, records, received_at);
    // A run of frames claims that its ticks were examined.
    if (is_plausible_tick(tick, received_at) && (!records.empty() || common_ticks == kAllTicks)) {
      frame_count_ += links_.on_records(link_index, tick, records, received_at) ? 1 : 0;
      trace_recorder_.add_records(source, tick, records);
      idle_records_.add_records(source, tick, records);
      if (received_at - tick > kMinUnpairedAge) {
        report_unpaired_faults(source, tick, records, received_at);
      }
    }
  };
  if (!frame_decoder_.decode_frame(frame, on_records, as_span(selections))) {
    endpoint_.reject_datagram(DropCause::malformed, received_at);
  }
  return decoded_count;
}

void Master::report_unpaired_faults(NodeId source, Tick tick, std::span<const TaggedRecord> records,
                                    Timestamp received_at) {
  for (const TaggedRecord& tagged : records) {
    const ZoneConfig* zone = engine_.find_unpaired_branch(tagged.record.terminal, tick);
    if (const auto window = zone != nullptr ? idle_records_.find_fault_window(*zone, tick) : std::nullopt) {
      engine_.add_unpaired_fault(*zone, *window, source, tick, received_at);
    }
  }
}

void Master::on_forwarded_evidence(const ForwardedEvidence& evidence, Timestamp received_at) {
  StaticVector<TaggedRecord, kMaxFrameBlocks> records;
  for (const RecordBlock& block : evidence.blocks) {
    const std::optional<TerminalRecord> record = decode_record(block);
    if (!record) {
      endpoint_.reject_datagram(DropCause::malformed, received_at);
      return;
    }
    // The record would otherwise follow a gap.
    if (const std::optional<NodeId> substation = engine_.find_substation(block.terminal)) {
      frame_scheduler_.flush_link(*links_.find_index(*substation));
    }
    records.push_back({*record});
    blocks_.add_block(std::nullopt, evidence.tick, block);
  }
  engine_.on_records(std::nullopt, evidence.tick, as_span(records), received_at);
}

void Master::discard_records() {
  frame_scheduler_.flush_all_links();
  engine_.discard_records();
  blocks_.discard_blocks();
  idle_records_.discard_records();
}

bool Master::on_acknowledgement(const Envelope& envelope, const Acknowledgement& acknowledgement) {
  if (acknowledgement.result.substation != envelope.sender) {
    return false;
  }
  if (dispatcher_.on_acknowledgement(acknowledgement)) {
    endpoint_.send_message(peer_, acknowledgement, now_);
  }
  return true;
}

bool Master::on_relay_request(NodeId sender, const RelayRequest& request) {
  const std::optional<DatagramHeader> header = decode_header(as_span(request.datagram));
  if (!header || header->sender != sender || !links_.find_index(header->receiver) ||
      (sender != peer_ && !is_clock_message(request.datagram[kHeaderSize]))) {
    return false;
  }
  if (sender != peer_ || dispatcher_.may_relay(as_span(request.datagram), header->receiver)) {
    transport_.send_datagram(header->receiver, as_span(request.datagram), TrafficClass::urgent);
  }
  return true;
}

void Master::on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                         Timestamp evidence_at) {
  refusals_.on_decision(zone.id, evidence.tick);
  dispatcher_.dispatch_decision(zone, window, evidence, evidence_at, now_);
  trace_recorder_.request_trace(zone, window, evidence.tick + kTraceMargin);
}

void Master::on_refusal(const Refusal& refusal) {
  const auto zone = std::ranges::find(config_.zones, refusal.window.zone, &ZoneConfig::id);
  trace_recorder_.request_trace(
      *zone, refusal.window, get_window_close_time(refusal.window, zone->settings, config_.area.timing) - kTraceMargin);
  links_.on_sole_report(*zone, refusal.window);
  refusals_.submit_refusal(*zone, refusal, engine_.get_decided_start(*zone));
}

void Master::on_timer(const ClockReading& clock, Timestamp drained_until) {
  const OverflowMonitor::Scope scope(overflows_);
  overflows_.on_timer(clock.monotonic);
  update_clock(clock);
  clock_monitor_.set_holder_missing(!clock_monitor_.is_good() && links_.is_holder_unheard());
  authority_.on_timer(now_,
                      clock_monitor_.is_good() && now_ - drained_until <= kMaxBacklog && !orders_.is_catching_up(now_));
  frame_scheduler_.finish_iteration(now_ - drained_until > kMaxBacklogForDeferredFrames);
  const Timestamp evaluated_until = std::min(drained_until, frame_scheduler_.get_oldest_receive_time());
  load_shedder_.on_timer(clock, drained_until, evaluated_until);
  dispatcher_.on_timer(now_, evaluated_until);
  process_refusals(evaluated_until);
  coverage_.on_timer(clock, reported_until_, engine_.get_last_disturbance_tick(),
                     clock_monitor_.is_approximately_right(), authority_);
  gap_detector_.on_timer(now_, drained_until);
  send_heartbeats(clock.monotonic, evaluated_until);
  zone_health_.on_timer(clock);
  trace_recorder_.on_timer(evaluated_until);
  process_log();
  orders_.on_timer(now_);
  order_dispatcher_.on_timer(now_);
}

void Master::process_refusals(Timestamp drained_until) {
  refusals_.set_held_epoch(authority_.get_held_epoch(now_));
  engine_.on_timer(drained_until, clock_monitor_.is_good());
  dead_stations_.on_timer(drained_until);
  refusals_.log_due_refusals();
  if (refusals_.is_notice_due()) {
    refusals_.drop_disproven_refusals(idle_records_);
    refusals_.send_notice(engine_, clock_monitor_.is_good());
    reported_until_ = std::min(to_tick(drained_until), refusals_.get_earliest_unlogged_start(engine_));
    update_durable_time();
  }
}

void Master::update_durable_time() {
  if (const LogStatus log_status = log_.get_status(); log_status.synced_count >= checkpoint_entry_count_) {
    durable_until_ = std::exchange(checkpoint_time_, reported_until_);
    checkpoint_entry_count_ = log_status.appended_count;
  }
}

void Master::process_log() {
  log_.set_clock_state(clock_monitor_.is_good());
  if (clock_monitor_.is_good()) {
    log_.record_catalog_use(config_.id, now_);
  }
  if (const std::optional<Epoch> epoch = authority_.get_held_epoch(now_); epoch && *epoch != logged_epoch_) {
    logged_epoch_ = *epoch;
    log_.append_entry(EpochEntry{.node = config_.id, .area = config_.area.id, .epoch = *epoch, .time = now_});
  }
  log_.on_timer(now_, endpoint_);
  while (const auto* entry = std::get_if<OrderEntry>(log_.read_replayed_entry())) {
    orders_.replay_order(entry->signed_order);
  }
  // This follows the replay, for whose end a starting master waits, so that its first epoch exceeds the stored one.
  authority_.on_epoch_knowledge(config_.id, {log_.store_epoch(config_.area.id, authority_.get_highest_epoch())});
}

void Master::send_heartbeats(Duration monotonic, Timestamp evaluated_until) {
  const bool was_streaming = now_ < stream_until_;
  stream_until_ = to_tick(engine_.get_last_fault_tick() + config_.area.timing.stream_hold);
  if (!was_streaming && now_ < stream_until_) {
    links_.expedite_heartbeats();
  }
  if (now_ < links_.get_next_send_time()) {
    return;
  }
  // Substations must not refuse every disturbance because this master's disk has stopped.
  const bool is_report_durable = reported_until_ - durable_until_ < kMaxSyncWait;
  for (int count = 0; count < kHeartbeatsPerCall; ++count) {
    MasterHeartbeat heartbeat{.holds_authority = authority_.get_held_epoch(now_).has_value(),
                              .is_clock_good = clock_monitor_.is_good(),
                              .stream_until = stream_until_,
                              .reported_until = is_report_durable ? durable_until_ : reported_until_,
                              .epoch_lead = authority_.get_epoch_lead()};
    const std::size_t link_index = links_.fill_next_heartbeat(heartbeat, is_report_durable, now_, evaluated_until);
    heartbeat.requests_sparse_frames = load_shedder_.requests_sparse_frames(
        static_cast<int>(link_index), static_cast<int>(links_.get_link_count()), monotonic);
    if (dispatcher_.has_open_decision(links_.get_substation(link_index))) {
      heartbeat.no_report_from = std::max(heartbeat.no_report_from, to_tick(now_));
    }
    engine_.for_each_open_end(links_.get_substation(link_index), [&](TerminalId terminal) {
      if (check_capacity(heartbeat.open_ends, Capacity::open_ends)) {
        heartbeat.open_ends.push_back(terminal);
      }
    });
    dry_runs_.send_heartbeat(link_index, heartbeat, now_);
    links_.send_due_path_probe(link_index, now_);
  }
}

Timestamp Master::get_next_deadline() const {
  const Duration max_sleep = frame_scheduler_.get_oldest_receive_time() == kNever ? 1ms : 0ms;
  return std::min(
      {now_ + max_sleep, authority_.get_next_deadline(), dispatcher_.get_next_deadline(), links_.get_next_deadline()});
}

void Master::fill_status(MasterStatus& status) const {
  status.time = now_;
  status.clock_error = clock_monitor_.estimate_error();
  status.authority = authority_.get_status(now_);
  status.log = log_.get_status();
  status.peer_log_alarms = refusals_.get_peer_log_alarms();
  status.traffic = endpoint_.get_counters();
  status.overflows = overflows_.get_counts();
  status.records = engine_.get_counters();
  status.outcomes = dispatcher_.get_counters();
  status.covered_until = std::min(coverage_.get_covered_until(), durable_until_);
  status.extended_entry_end = coverage_.get_extended_entry_end();
  status.key_ring_digest = authenticator_.get_key_ring_digest();
  status.work = work_;
  status.frame_count = frame_count_;
  status.refusal_count = refusals_.get_refusal_count();
  links_.fill_status(status.substations, now_);
  dry_runs_.fill_status(status);
  zone_health_.fill_status(status);
  status.zones.resize(config_.zones.size());
  for (std::size_t index = 0; index < status.zones.size(); ++index) {
    status.zones[index] = engine_.get_zone_impairment(index, now_);
  }

  AlarmSet& alarms = status.alarms = get_log_alarms(status.log);
  order_dispatcher_.add_status(status);
  clock_monitor_.raise_alarms(alarms);
  for (const auto& impairment : status.zones) {
    alarms.raise_if(Alarm::line_misaligned, impairment && impairment->reason == RefusalReason::misaligned);
    alarms.raise_if(Alarm::standing_differential,
                    impairment && impairment->reason == RefusalReason::standing_differential);
  }
  alarms.raise_if(Alarm::invariant_violated, has_violated_invariant());
  alarms.raise_if(Alarm::capacity_exceeded, overflows_.has_recent_overflow());
  alarms.raise_if(Alarm::history_incomplete, !status.log.is_history_complete);
  alarms.raise_if(Alarm::datagrams_rejected, now_ < endpoint_.get_last_rejection_time() + kAlarmHoldTime);
  alarms.raise_if(Alarm::config_mismatch, links_.has_deadline_mismatch());
  alarms.raise_if(Alarm::no_holder, links_.is_holder_unheard());
  alarms.raise_if(Alarm::standby_unavailable, !status.authority.is_healthy || !status.authority.is_peer_healthy ||
                                                  authority_.is_cut_from_peer(now_));
  for (const WitnessStatus& witness : status.authority.witnesses) {
    alarms.raise_if(Alarm::witness_unreachable, !witness.is_heard);
  }
  status.duplicate_node = endpoint_.find_duplicate_peer(now_);
  networks_.raise_alarms(peer_, now_, alarms);
  for (SubstationLinkStatus& link : status.substations) {
    link.has_second_network = networks_.has_second_network(link.substation);
    networks_.raise_alarms(link.substation, now_, link.alarms);
    for (const Alarm alarm : {Alarm::network_a_failed, Alarm::network_b_failed}) {
      alarms.raise_if(alarm, link.is_reachable && link.alarms.contains(alarm));
    }
    if (link.is_reachable && link.duplicate_master && is_master(config_.area, *link.duplicate_master)) {
      status.duplicate_node = link.duplicate_master;
    }
    alarms.raise_if(Alarm::substation_unreachable, !link.is_reachable);
    alarms.raise_if(Alarm::config_mismatch, link.has_config_mismatch);
    alarms.raise_if(Alarm::small_path_mtu, link.has_small_path_mtu);
    alarms.raise_if(Alarm::trip_output_failed, link.is_reachable && link.alarms.contains(Alarm::trip_output_failed));
    alarms.raise_if(Alarm::bad_measurement, link.is_reachable && link.alarms.contains(Alarm::bad_measurement));
  }
  alarms.raise_if(Alarm::duplicate_node, status.duplicate_node.has_value());
}

}  // namespace wabp
