#include "testbed/simulation/simulated_node.hpp"

#include "node/master/master.hpp"
#include "node/substation/substation.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/replacement/snapshot_adaptation.hpp"

namespace wabp {
namespace {

// As in the daemons.
constexpr std::size_t kBatchSize = 32;
constexpr Duration kMaxSleep = 20ms;

}  // namespace

SimulatedNode::SimulatedNode(NodeId id, NodeFiles files, SimulatedSource* source, NodeEnvironment& environment)
    : id_(id), files_(std::move(files)), source_(source), environment_(environment), disk_(id) {
  if (const auto* config = std::get_if<SubstationDaemonConfig>(&files_.config)) {
    source_layout_ = get_layout(config->substation);
    if (source->is_sampled()) {
      const SubstationConfig& substation = config->substation;
      fourier_source_.emplace(*source, substation.buses.size() + substation.terminals.size(), substation.frequency_hz);
    }
  }
}

void SimulatedNode::start_process(Timestamp now, Incarnation incarnation) {
  if (source_ != nullptr) {
    source_->discard_backlog();
  }
  if (!booted_at_) {
    booted_at_ = now;
    ++boot_id_;
    is_synchronized_ = is_clock_accurate(now);
  }
  create_process(now, incarnation);
}

bool SimulatedNode::replace_process(Timestamp now, Incarnation incarnation) {
  auto& predecessor = dynamic_cast<Substation&>(*process_);
  if (!is_runnable() || !pending_sends_.empty() || !predecessor.is_replaceable()) {
    return false;
  }
  SubstationSnapshot snapshot = predecessor.make_snapshot();
  log_->flush_entries();
  create_process(now, incarnation, &snapshot);
  dynamic_cast<Substation&>(*process_).restore_snapshot(snapshot);
  return true;
}

std::unique_ptr<MeasurementState> SimulatedNode::warm_up_state(const SubstationConfig& config,
                                                               SubstationSnapshot& snapshot,
                                                               std::vector<PackedMeasurement> measurements) const {
  // A real replacement records its own. Here, what only it measures keeps its latest reading.
  const MeasurementLayout layout = get_layout(config);
  Measurement measurement = projected_source_->get_measurement();
  Measurement old_measurement = make_empty_measurement(snapshot.layout);
  for (PackedMeasurement& packed : measurements) {
    unpack_measurement(packed, old_measurement);
    copy_shared_readings(old_measurement, snapshot.layout, measurement, layout);
    pack_measurement(measurement, packed);
  }
  adapt_snapshot(snapshot, layout);
  auto state = std::make_unique<MeasurementState>(config);
  for (const PackedMeasurement& packed : state->begin_warm_up(snapshot, measurements)) {
    state->warm_up(packed);
  }
  return state;
}

void SimulatedNode::create_process(Timestamp now, Incarnation incarnation, SubstationSnapshot* snapshot) {
  process_.reset();
  charged_record_time_ = {};
  watchdog_.reset();
  log_.reset();
  if (installed_files_) {
    files_ = *std::exchange(installed_files_, std::nullopt);
  }
  queue_.discard_until(now);
  executed_until_ = std::max(executed_until_, now);
  timer_deadline_ = now;
  is_running_ = true;
  ++start_count_;
  LogCatalog catalog =
      std::visit([](const auto& config) { return make_log_catalog(make_catalog(config), "data"); }, files_.config);
  Transport& transport = *this;
  if (const auto* config = std::get_if<MasterDaemonConfig>(&files_.config)) {
    log_ = make_deterministic_log_service(config->master, disk_.get_store(), incarnation, std::move(catalog));
    watchdog_ = std::make_unique<SimulatedWatchdog>(config->master, files_.keys, environment_);
    auto master = std::make_unique<Master>(config->master, files_.keys, transport, *log_, read_clock());
    master->attach_watchdog(watchdog_->get_page());
    process_ = std::move(master);
    return;
  }
  const SubstationConfig& config = std::get<SubstationDaemonConfig>(files_.config).substation;
  log_ = make_deterministic_log_service(config, disk_.get_store(), incarnation, std::move(catalog));
  BreakerDriver& breaker_driver = *this;
  auto measurements = snapshot != nullptr ? recording_source_->take_measurements() : std::vector<PackedMeasurement>{};
  MeasurementSource& source = connect_source(config);
  process_ = std::make_unique<Substation>(
      config, files_.keys, transport, *log_, source, breaker_driver, read_clock(),
      snapshot != nullptr ? warm_up_state(config, *snapshot, std::move(measurements)) : nullptr);
}

MeasurementSource& SimulatedNode::connect_source(const SubstationConfig& config) {
  MeasurementSource& source = fourier_source_ ? static_cast<MeasurementSource&>(*fourier_source_) : *source_;
  if (!is_replacement_enabled_) {
    return source;
  }
  recording_source_ =
      std::make_unique<RecordingSource>(projected_source_.emplace(source, source_layout_, get_layout(config)), config);
  return *recording_source_;
}

void SimulatedNode::kill_process(FailureScope scope, Timestamp now) {
  // `process_` may be on the call stack, so it is destroyed only at the next start.
  is_running_ = false;
  is_paused_ = false;
  pending_sends_.clear();
  set_watchdog_paused(false, std::max(now, executed_until_));
  if (scope == FailureScope::host) {
    booted_at_.reset();
    if (watchdog_) {
      watchdog_->kill_process();
    }
  }
}

void SimulatedNode::stop_process(Timestamp now) {
  flush_log();
  kill_process(FailureScope::process, now);
}

void SimulatedNode::flush_log() {
  if (is_running_) {
    if (auto* master = dynamic_cast<Master*>(process_.get())) {
      master->flush_coverage();
    }
    log_->flush_entries();
  }
}

void SimulatedNode::end_failures(Timestamp now) {
  set_watchdog_paused(false, now);
  set_paused(false, now);
  disk_.set_stalled(false);
  disk_.set_full(false);
  set_clock_error({.step_sum = clock_error_.step_sum - clock_error_.get_offset(now)}, now);
}

void SimulatedNode::set_paused(bool is_paused, Timestamp now) {
  is_paused_ = is_paused;
  if (is_paused) {
    if (watchdog_) {
      watchdog_->skip_polls(std::max(now, executed_until_));
    }
    return;
  }
  for (PendingSend& send : pending_sends_) {
    now += kSendTime;
    send.time = std::max(send.time, now);
  }
  executed_until_ = std::max(executed_until_, now);
}

void SimulatedNode::set_watchdog_paused(bool is_paused, Timestamp now) {
  if (watchdog_) {
    watchdog_->set_paused(is_paused, now);
  }
}

void SimulatedNode::set_clock_error(const ClockError& error, Timestamp now) {
  clock_error_ = error;
  is_synchronized_ |= is_clock_accurate(now);
  if (source_ != nullptr) {
    source_->set_clock_offset(error.get_offset(now));
  }
}

Timestamp SimulatedNode::get_wakeup_time() const {
  return std::min(get_process_wakeup_time(), get_watchdog_wakeup_time());
}

Timestamp SimulatedNode::get_process_wakeup_time() const {
  if (!is_runnable()) {
    return kNever;
  }
  if (!pending_sends_.empty()) {
    return pending_sends_.front().time;
  }
  const Timestamp ready_at = std::min(timer_deadline_, queue_.get_next_arrival());
  return ready_at <= executed_until_ ? executed_until_ : ready_at + kWakeupLatency;
}

void SimulatedNode::run_iteration(Timestamp now, Timestamp send_limit) {
  if (get_watchdog_wakeup_time() <= now) {
    watchdog_->run_step(now, read_clock_at(now), !is_running_);
    return;
  }
  if (!pending_sends_.empty()) {
    flush_pending_sends(now, send_limit);
    return;
  }
  executed_until_ = now;
  send_limit_ = send_limit;
  if (clock_error_.drift_ppm != 0) {
    set_clock_error(clock_error_, now);
  }
  const Timestamp drained_until = deliver_datagrams();
  timer_deadline_ = executed_until_;
  if (!is_runnable()) {
    return;
  }
  charge_time(kTimerTime);
  process_->on_timer(read_clock(), to_local_time(drained_until));
  charge_time({});
  const Timestamp local_now = to_local_time(executed_until_);
  const Duration sleep = std::clamp(process_->get_next_deadline(), local_now, local_now + kMaxSleep) - local_now;
  timer_deadline_ = executed_until_ + sleep;
}

void SimulatedNode::trim_queue(Timestamp now) {
  if (is_running_) {
    queue_.receive_until(now);
  } else {
    queue_.discard_until(now);
  }
}

Master* SimulatedNode::find_responsive_master() {
  return is_runnable() && pending_sends_.empty() ? dynamic_cast<Master*>(process_.get()) : nullptr;
}

std::optional<LogStatus> SimulatedNode::get_log_status() const {
  return is_running_ ? std::optional(log_->get_status()) : std::nullopt;
}

Timestamp SimulatedNode::send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) {
  for (NetworkIndex network = 0; network < environment_.count_networks(id_, destination); ++network) {
    charge_time(kSendTime);
    const bool is_sent =
        is_runnable() && executed_until_ < send_limit_ &&
        environment_.transmit_datagram({id_, destination, network, traffic_class, datagram, executed_until_});
    if (!is_sent && is_running_) {
      pending_sends_.push_back(
          {executed_until_, destination, network, traffic_class, {datagram.begin(), datagram.end()}});
    }
  }
  return to_local_time(executed_until_);
}

void SimulatedNode::trip_breaker(TerminalId breaker, Timestamp /*now*/) {
  environment_.trip_breaker(breaker, executed_until_);
}

void SimulatedNode::set_lockout(TerminalId breaker, bool is_locked_out) {
  if (is_locked_out) {
    environment_.lock_out_breaker(breaker);
  }
}

ClockReading SimulatedNode::read_clock_at(Timestamp true_time) const {
  const Timestamp time = to_local_time(true_time);
  return {.time = time,
          .monotonic = time.time_since_epoch() - clock_error_.step_sum,
          .max_error = is_synchronized_ ? Duration{} : Duration::max(),
          .boot_id = boot_id_,
          .boot_offset = -booted_at_.value_or(true_time).time_since_epoch(),
          .slew_offset = time - true_time - clock_error_.step_sum};
}

void SimulatedNode::charge_time(Duration time) {
  if (slowdown_ > 0 && process_) {
    const WorkCounters& work = dynamic_cast<const Master&>(*process_).get_work_counters();
    const Duration record_time = work.decoded_block_count * kBlockDecodingTime +
                                 work.decoded_record_count * kRecordDecodingTime +
                                 work.evaluated_record_count * kRecordEvaluationTime;
    time += record_time - std::exchange(charged_record_time_, record_time);
    time = std::chrono::duration_cast<Duration>(time * slowdown_);
  }
  executed_until_ += time;
}

Timestamp SimulatedNode::deliver_datagrams() {
  const Timestamp before_receive = executed_until_;
  queue_.receive_until(before_receive);
  const ClockReading clock = read_clock();
  for (std::size_t count = 0; count < kBatchSize && is_runnable(); ++count) {
    const DatagramQueue::Entry* entry = queue_.peek_received();
    if (entry == nullptr) {
      break;
    }
    charge_time(kReceiveTime);
    process_->on_datagram(entry->buffer->get_bytes(), to_local_time(entry->arrival), clock, entry->network);
    queue_.pop_received();
  }
  charge_time({});
  const DatagramQueue::Entry* unread = queue_.peek_received();
  return unread != nullptr ? unread->arrival : before_receive;
}

void SimulatedNode::flush_pending_sends(Timestamp now, Timestamp send_limit) {
  while (is_runnable() && !pending_sends_.empty() && pending_sends_.front().time < send_limit) {
    PendingSend send = std::move(pending_sends_.front());
    pending_sends_.pop_front();
    if (!environment_.transmit_datagram(
            {id_, send.destination, send.network, send.traffic_class, send.datagram, std::max(now, send.time)}) &&
        is_running_) {
      pending_sends_.push_front(std::move(send));
    }
  }
}

}  // namespace wabp
