#include "node/substation/substation.hpp"

#include "common/core/invariant.hpp"
#include "protocol/replication/log_alarms.hpp"

namespace wabp {
namespace {

/// A replacement process must accept the commands that were in flight to its predecessor.
constexpr Duration kMaxFlightTime = 20ms;
/// The evidence of such a command is no older than a periodic frame's hold, its path and the command's deadline.
constexpr int kSnapshotTickCount = 48;

}  // namespace

Substation::Substation(const SubstationConfig& config, const KeyRing& keys, Transport& transport, LogService& log,
                       MeasurementSource& measurement_source, BreakerDriver& breaker_driver, const ClockReading& start,
                       std::unique_ptr<MeasurementState> measurements)
    : station_{.config = config,
               .log = log,
               .breaker_driver = breaker_driver,
               .endpoint = Endpoint(config.id, keys, transport, start.time - kMaxFlightTime),
               .authenticator = TagAuthenticator(config.id, keys),
               .clock_monitor = ClockMonitor(config.areas.front(), 2 * config.areas.size(), start),
               .measurements = measurements ? std::move(measurements) : std::make_unique<MeasurementState>(config),
               .far_ends = FarEndExchange(config),
               .far_end_monitor = FarEndMonitor(config, start),
               .dead_stations = DeadStationExchange(config, station_.endpoint, start.time)},
      transport_(transport),
      measurement_source_(measurement_source),
      now_(start.time),
      last_read_tick_(to_tick(start.time)),
      last_recorded_tick_(station_.measurements->get_warm_up_tick().value_or(last_read_tick_)) {
  station_.recorder.set_log(log);
  // A replacement's first frames must displace those of its predecessor.
  station_.endpoint.assume_reachable(start.time);
  for (std::size_t area_index = 0; area_index < config.areas.size(); ++area_index) {
    members_.push_back(std::make_unique<AreaMember>(station_, area_index, start.time));
  }
}

void Substation::update_clock(const ClockReading& clock) {
  now_ = clock.time;
  const bool has_clock_fault = station_.clock_monitor.detect_fault(clock);
  station_.far_end_monitor.add_clock_reading(clock, has_clock_fault ? station_.clock_monitor.get_last_step() : 0ns);
  if (has_clock_fault) {
    station_.endpoint.on_clock_step(station_.clock_monitor.get_last_step());
    station_.far_ends.discard_records();
    station_.dead_stations.on_clock_fault(now_);
    last_read_tick_ = to_tick(now_);
    // The ticks continue without a gap, although a breaker may open and reclose before the clock reaches the next one.
    if (station_.clock_monitor.get_last_step() < -kMaxBridgedStep) {
      station_.monitor.discard_trips();
      // A substation that stepped earlier will measure the latest ticks after its step.
      station_.history.discard_records();
      std::ranges::for_each(members_, &AreaMember::on_backward_step);
      remaining_step_time_ = kMaxBridgedGap;
    }
    for (const auto& member : members_) {
      member->on_clock_fault(now_);
    }
  }
}

template <class T>
bool Substation::on_message(const Envelope& envelope, AreaMember* master_area, const T& message) {
  if constexpr (AlternativeOf<T, AuthorityMessage>) {
    for (const auto& member : members_) {
      if (member->get_area().id == message.area) {
        member->on_authority_message(envelope, message, now_);
        return true;
      }
    }
  } else if constexpr (std::is_same_v<T, FarEndRecord>) {
    const bool is_expected = station_.far_ends.on_message(envelope.sender, message, station_.history);
    for (const auto& member : members_) {
      member->process_waiting_commands(now_);
    }
    return is_expected;
  } else if constexpr (std::is_same_v<T, FarEndRequest>) {
    return station_.far_ends.on_request(envelope.sender, message);
  } else if constexpr (std::is_same_v<T, ClockProbe>) {
    station_.far_end_monitor.on_probe(envelope, message, station_.endpoint, now_);
    return true;
  } else if constexpr (std::is_same_v<T, ClockAnswer>) {
    station_.far_end_monitor.on_answer(envelope, message);
    station_.dead_stations.update_polarities(station_.far_end_monitor);
    return true;
  } else if constexpr (requires { station_.dead_stations.on_message(envelope, message, now_); }) {
    return station_.dead_stations.on_message(envelope, message, now_);
  } else if constexpr (std::is_same_v<T, RelayRequest>) {
    return std::ranges::any_of(members_, [&](const auto& member) {
      return relay_datagram(envelope.sender, member->get_area(), as_span(message.datagram));
    });
  } else if constexpr (std::is_same_v<T, OrderQuery>) {
    return master_area == nullptr && std::ranges::any_of(members_, [&](const auto& member) {
             return member->on_order_query(envelope.sender, message, now_);
           });
  } else if (master_area != nullptr) {
    if constexpr (AlternativeOf<T, ReplicationMessage>) {
      station_.log.on_message(envelope.sender, message);
      return true;
    } else if constexpr (requires { master_area->on_master_message(envelope, message, now_); }) {
      master_area->on_master_message(envelope, message, now_);
      return true;
    }
  }
  return false;
}

bool Substation::relay_datagram(NodeId sender, const AreaConfig& area, ByteSpan datagram) {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if (!header || header->sender != sender || header->receiver == station_.config.id ||
      !is_served(area, header->receiver) ||
      !(is_master(area, sender) || (is_served(area, sender) && (datagram[kHeaderSize] == FarEndRecord::kTypeCode ||
                                                                is_clock_message(datagram[kHeaderSize]))))) {
    return false;
  }
  const bool is_prioritized = datagram[kHeaderSize] != FarEndRecord::kTypeCode || station_.uplink.has_room(now_);
  transport_.send_datagram(header->receiver, datagram, is_prioritized ? TrafficClass::urgent : TrafficClass::bulk);
  station_.uplink.add_datagram(datagram.size(), is_prioritized, now_);
  return true;
}

void Substation::on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& clock,
                             NetworkIndex network) {
  const OverflowMonitor::Scope scope(overflows_);
  update_clock(clock);
  const std::optional<Envelope> envelope = station_.endpoint.accept_datagram(datagram, received_at);
  if (envelope || station_.endpoint.get_last_drop_cause() == DropCause::second_copy) {
    for (const auto& member : members_) {
      member->get_networks().on_datagram(datagram, network, received_at);
    }
  }
  if (!envelope) {
    for (const auto& member : members_) {
      member->on_dropped_datagram(datagram, station_.endpoint.get_last_drop_cause(), received_at);
    }
    return;
  }
  AreaMember* master_area = nullptr;
  for (const auto& member : members_) {
    if (is_master(member->get_area(), envelope->sender) && !envelope->is_from_watchdog) {
      master_area = member.get();
      // The steady delay of relayed dry runs would read as a clock offset.
      if (datagram[kHeaderSize] != DryRun::kTypeCode) {
        station_.clock_monitor.on_datagram(member->get_clock_peer_index(envelope->sender), *envelope);
      }
    }
  }
  station_.endpoint.dispatch_messages(datagram,
                                      [&](const auto& message) { return on_message(*envelope, master_area, message); });
}

void Substation::on_timer(const ClockReading& clock, Timestamp drained_until) {
  const OverflowMonitor::Scope scope(overflows_);
  overflows_.on_timer(clock.monotonic);
  update_clock(clock);
  station_.breaker_driver.set_clock_state(station_.clock_monitor.is_good());
  if (now_ >= last_read_tick_ + 1ms) {
    station_.monitor.prefetch_state();
  }
  while (const Measurement* measurement = measurement_source_.read_measurement(now_)) {
    process_measurement(*measurement);
  }
  for (const auto& member : members_) {
    member->on_timer(now_, drained_until);
  }
  if (clock.monotonic >= next_heartbeat_monotonic_) {
    next_heartbeat_monotonic_ = clock.monotonic + kHeartbeatInterval;
    reported_alarms_ = {};
    for (const auto& member : members_) {
      SubstationStatus status;
      fill_station_status(status);
      member->add_status(status);
      member->send_heartbeats(status.alarms, now_);
      reported_alarms_.bits |= status.alarms.bits;
    }
    station_.dead_stations.send_probes(now_);
    station_.far_end_monitor.send_due_probes(station_.endpoint, now_);
    log_epoch();
  }
  station_.recorder.on_timer(
      clock.monotonic,
      std::ranges::any_of(members_, [&](const auto& member) { return member->is_streaming(last_read_tick_); }),
      station_.monitor.is_picked_up());
  station_.log.on_timer(now_, station_.endpoint);
  while (const auto* entry = std::get_if<OrderEntry>(station_.log.read_replayed_entry())) {
    for (const auto& member : members_) {
      member->replay_order(entry->signed_order);
    }
  }
}

void Substation::log_epoch() {
  const AreaMember& member = *members_.front();
  const bool has_epoch = member.get_highest_epoch() != Epoch{};
  if (std::exchange(has_logged_epoch_, has_epoch) == has_epoch) {
    return;
  }
  station_.log.append_entry(EpochEntry{station_.config.id, member.get_area().id, member.get_highest_epoch(), now_});
}

std::span<const TerminalRecord> Substation::monitor_measurement(const Measurement& measurement, bool is_clock_good) {
  if (station_.core_reporter.update_core_counts(measurement)) {
    station_.monitor.reset_state();
  }
  last_recorded_tick_ = measurement.tick;
  const auto records = station_.far_end_monitor.mark_records(
      measurement.tick, station_.monitor.process_measurement(measurement, is_clock_good));
  station_.interlock.add_tick(station_.monitor.get_completed(measurement), records, station_.monitor);
  return records;
}

bool Substation::admit_tick(Tick tick) {
  // A tick never repeats, except after a clock so far ahead that every master dropped its frames as stale.
  const Duration regression = last_recorded_tick_ - tick;
  if (regression >= kMaxTickRegression) {
    // The monitor's timers lie in the future.
    station_.monitor.reset_state();
    return true;
  }
  return regression < Duration{};
}

void Substation::process_measurement(const Measurement& measurement) {
  last_read_tick_ = measurement.tick;
  if (!admit_tick(measurement.tick)) {
    return;
  }
  station_.history.prefetch_slot(measurement.tick);
  const auto records =
      monitor_measurement(measurement, station_.clock_monitor.is_good() && remaining_step_time_ == Duration{});
  remaining_step_time_ = std::max<Duration>(remaining_step_time_ - 1ms, {});
  station_.history.store_records(measurement.tick, records);
  station_.trip_inputs.add_measurement(station_.monitor.get_completed(measurement));
  station_.lockouts.add_measurement(measurement);
  station_.urgency_detector.add_tick(station_.monitor.get_completed(measurement), records);
  for (const auto& member : members_) {
    member->on_records(measurement.tick, records, now_);
    if (station_.urgency_detector.is_onset()) {
      member->on_disturbance(now_);
    }
  }
  station_.dead_stations.on_records(station_.monitor.get_completed(measurement), records, now_);
  station_.far_ends.send_due_records(measurement.tick, station_.urgency_detector, station_.history, station_.uplink,
                                     now_);
  station_.recorder.add_tick(measurement, records);
}

Timestamp Substation::get_next_deadline() const {
  // Heartbeats and the log need a timer even while the measurement source is silent.
  constexpr Duration kMaxTimerInterval = 18ms;
  Timestamp deadline = now_ + kMaxTimerInterval;
  Tick required_tick = station_.far_ends.is_requested(last_read_tick_ + 1ms) ? last_read_tick_ + 1ms : Tick::max();
  required_tick = std::min(required_tick, station_.dead_stations.get_next_send_tick(last_read_tick_, now_));
  for (const auto& member : members_) {
    deadline = std::min(deadline, member->get_next_deadline());
    required_tick = std::min(required_tick, member->get_next_send_tick(last_read_tick_));
  }
  return std::min(deadline, measurement_source_.get_wakeup_time(required_tick));
}

bool Substation::is_replaceable() const {
  // A failed instrument can keep a terminal picked up indefinitely.
  const bool is_disturbed =
      (station_.monitor.is_picked_up() || std::ranges::any_of(members_, &AreaMember::has_unconfirmed_suspect)) &&
      !station_.monitor.has_bad_quality();
  // A replacement with other breakers must not report the same window with another digest.
  return !is_disturbed && !station_.monitor.has_breaker_digest() && !station_.trip_inputs.has_trip() &&
         !station_.recorder.is_recording(now_) && std::ranges::none_of(members_, [&](const auto& member) {
           return member->has_waiting_command() ||
                  member->has_execution_within(
                      station_.config.measurement.breaker_failure_timeout + 2 * member->get_area().timing.window_length,
                      now_);
         });
}

std::vector<SubstationSnapshot::TickRecords> Substation::copy_latest_records(int tick_count) const {
  std::vector<SubstationSnapshot::TickRecords> copies;
  for (Tick tick = last_recorded_tick_ - (tick_count - 1) * 1ms; tick <= last_recorded_tick_; tick += 1ms) {
    if (const auto records = station_.history.find_records(tick); !records.empty()) {
      copies.push_back({tick, {records.begin(), records.end()}});
    }
  }
  return copies;
}

SubstationSnapshot Substation::make_preview() const {
  return {.is_clock_good = station_.clock_monitor.is_good(),
          .layout = get_layout(station_.config),
          .records = copy_latest_records(1)};
}

SubstationSnapshot Substation::make_snapshot() {
  SubstationSnapshot snapshot{.is_clock_good = station_.clock_monitor.is_good(),
                              .lockouts = station_.lockouts.make_snapshot(),
                              .offset_margins = station_.far_end_monitor.make_snapshot(),
                              .last_tick = last_recorded_tick_,
                              .layout = get_layout(station_.config),
                              .records = copy_latest_records(kSnapshotTickCount)};
  station_.measurements->add_to_snapshot(snapshot);
  for (const auto& member : members_) {
    member->add_to_snapshot(snapshot);
  }
  return snapshot;
}

void Substation::restore_snapshot(const SubstationSnapshot& snapshot) {
  station_.far_end_monitor.restore_snapshot(snapshot.offset_margins);
  station_.lockouts.restore_snapshot(snapshot.lockouts);
  if (snapshot.is_clock_good) {
    station_.clock_monitor.trust_clock();
  }
  for (const auto& member : members_) {
    member->restore_snapshot(snapshot);
  }
  if (snapshot.layout != get_layout(station_.config)) {
    return;
  }
  last_recorded_tick_ = std::max(last_recorded_tick_, snapshot.last_tick);
  station_.measurements->restore_snapshot(snapshot);
  for (const auto& [tick, records] : snapshot.records) {
    if (records.size() == snapshot.layout.terminals.size()) {
      station_.history.store_records(tick, records);
    }
  }
}

void Substation::fill_station_status(SubstationStatus& status) const {
  status = {.time = now_, .log = station_.log.get_status(), .traffic = station_.endpoint.get_counters()};
  status.alarms = get_log_alarms(status.log);
  station_.clock_monitor.raise_alarms(status.alarms);
  // The masters of a moving zone's area may not know this substation yet, or any longer.
  for (const OrderReplica* replica : station_.order_replicas) {
    replica->raise_rollout_alarms(status.alarms);
  }
  status.alarms.raise_if(Alarm::bad_measurement, station_.monitor.has_measurement_alarm() ||
                                                     station_.core_reporter.has_failed_core(station_.monitor) ||
                                                     measurement_source_.has_failed_input(now_) ||
                                                     station_.trip_inputs.has_failed_input() ||
                                                     now_ - last_recorded_tick_ > kHeartbeatInterval);
  status.alarms.raise_if(Alarm::trip_output_failed, station_.breaker_driver.has_failed_output());
  status.alarms.raise_if(Alarm::far_end_unreachable, station_.far_end_monitor.has_unreachable_far_end());
  status.alarms.raise_if(Alarm::invariant_violated, has_violated_invariant());
  status.overflows = overflows_.get_counts();
  status.alarms.raise_if(Alarm::capacity_exceeded, overflows_.has_recent_overflow());
  status.duplicate_node = station_.endpoint.find_duplicate_peer(now_);
  status.alarms.raise_if(Alarm::duplicate_node, status.duplicate_node.has_value());
  status.alarms.raise_if(Alarm::datagrams_rejected,
                         now_ < station_.endpoint.get_last_rejection_time() + kAlarmHoldTime);
}

void Substation::fill_status(SubstationStatus& status) const {
  fill_station_status(status);
  for (const auto& member : members_) {
    member->add_status(status);
  }
}

}  // namespace wabp
