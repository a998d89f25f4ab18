#include "node/substation/disturbance_recorder.hpp"

#include "common/core/recording_start.hpp"
#include "common/core/terminal_ratings.hpp"
#include "node/substation/recording_compressor.hpp"
#include "protection/measurement/record_encoding.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {
namespace {

/// A recording is captured once its first sample is this old, which leaves a tick for each terminal of a bus.
constexpr auto kMaxSampleAge = kMaxRecordingLength - std::chrono::milliseconds(kMaxZoneTerminals);
/// A pickup after this time without one is a new disturbance.
constexpr auto kMinPickupPause = 100ms;
/// A double-point position is intermediate for up to this long while its breaker opens.
constexpr auto kMaxBreakerTravelTime = 40ms;
/// A source whose samples are later than this is silent.
constexpr auto kMaxRecordedSampleDelay = 100ms;
constexpr std::size_t kHeldBytesPerTerminal = 3072;
constexpr std::uint16_t kMaxHeldEntrySize = 3000;
/// Together these keep the transfer under 1 Mbit/s.
constexpr std::size_t kReleaseSize = 2048;
constexpr Duration kReleaseInterval = 50ms;

RecordedPhasors encode_phasors(ThreePhase phasors, bool is_valid, bool is_acb) {
  if (is_acb) {
    std::swap(phasors[1], phasors[2]);
  }
  const Phasor sum = phasors[0] + phasors[1] + phasors[2];
  if (!is_valid || !std::isfinite(sum.real() + sum.imag())) {
    return {};
  }
  const PhaseCurrents encoded = encode_currents<std::int16_t>(phasors, {});
  return {encoded.exponent, encoded.mantissas};
}

/// Returns how much older than kMaxSampleAge a sample that a dead-station zone of `config` needs can be.
std::chrono::milliseconds compute_extra_history(const SubstationConfig& config) {
  // From a window's start until a master's refusal of it has requested the recording.
  constexpr auto kMaxRequestDelay = 300ms;
  const Window window{.stage = kDeadStationStage};
  std::chrono::milliseconds extra_time{};
  for (const ZoneConfig& zone : config.zones) {
    if (zone.dead_station) {
      const auto age = window.start + kMaxRequestDelay - get_zone_recording_start(zone, window);
      extra_time = std::max(extra_time, age - kMaxSampleAge);
    }
  }
  return (extra_time + kRecordingInterval - 1ms) / kRecordingInterval * kRecordingInterval;
}

Tick round_to_sample(Tick tick) { return tick - tick.time_since_epoch() % kRecordingInterval; }

}  // namespace

DisturbanceRecorder::DisturbanceRecorder(const SubstationConfig& config, const StationMonitor& monitor)
    : config_(config),
      monitor_(monitor),
      extra_history_(compute_extra_history(config)),
      slot_ticks_((kMaxRecordingLength + extra_history_) / kRecordingInterval),
      samples_(slot_ticks_.size() * config.terminals.size()),
      held_entries_(kHeldBytesPerTerminal * (config.terminals.size() + 2), kMaxHeldEntrySize) {
  for (const TerminalConfig& terminal : config.terminals) {
    const auto bus = std::ranges::find(config.buses, terminal.bus, &BusConfig::id);
    terminals_.push_back({.bus_index = static_cast<std::size_t>(bus - config.buses.begin()),
                          .current_tolerance_pu = derive_thresholds_pu(terminal, bus->base_kv).noise});
  }
}

void DisturbanceRecorder::add_tick(const Measurement& readings, std::span<const TerminalRecord> records) {
  const Measurement& measurement = monitor_.get_completed(readings);
  if (measurement.tick <= last_tick_ || measurement.tick - last_tick_ > kMaxRecordingLength) {
    // Time has jumped, so no later sample continues the earlier ones.
    flush_entries();
    for (Terminal& terminal : terminals_) {
      terminal = {.bus_index = terminal.bus_index, .current_tolerance_pu = terminal.current_tolerance_pu};
    }
    std::ranges::fill(slot_ticks_, Tick{});
    last_sample_tick_ = {};
  }
  last_tick_ = measurement.tick;
  ++capture_budget_;
  if (measurement.is_extrapolated) {
    return;
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    read_position(index, get_position_input(readings, index));
  }
  if (last_tick_ != round_to_sample(last_tick_)) {
    return;
  }
  const std::size_t slot = get_slot(last_tick_);
  last_sample_tick_ = slot_ticks_[slot] = last_tick_;
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    Terminal& terminal = terminals_[index];
    const TerminalMeasurement& reading = measurement.terminals[index];
    const CoreMeasurement& core = select_core(measurement, index);
    const BusMeasurement& bus = measurement.get_terminal_bus(index, terminal.bus_index);
    samples_[slot * terminals_.size() + index] = {
        encode_phasors(core.current, core.is_valid && reading.is_metered, is_acb_),
        encode_phasors(bus.voltage, bus.is_valid, is_acb_), records[index].direction, records[index].flags};
    const bool is_onset =
        records[index].is_picked_up() && last_tick_ - std::exchange(terminal.last_pickup, last_tick_) > kMinPickupPause;
    if (is_onset || last_tick_ - terminal.chatter_interval_start >= kChatterInterval) {
      restart_chatter_interval(index);
    }
  }
}

void DisturbanceRecorder::restore_tick(const Measurement& readings, std::span<const TerminalRecord> records) {
  // A first position has no entry.
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    if (get_position_input(readings, index).has_position) {
      terminals_[index].is_closed.reset();
    }
  }
  add_tick(readings, records);
  capture_budget_ = 0;
}

bool DisturbanceRecorder::is_recording(Timestamp now) const {
  return has_request_ && std::ranges::any_of(terminals_, [&](const Terminal& terminal) {
           return terminal.from < terminal.until && now < terminal.until + kMaxRecordedSampleDelay;
         });
}

const TerminalMeasurement& DisturbanceRecorder::get_position_input(const Measurement& readings,
                                                                   std::size_t terminal_index) const {
  return (config_.terminals[terminal_index].opposite_of ? monitor_.get_completed(readings) : readings)
      .terminals[terminal_index];
}

const CoreMeasurement& DisturbanceRecorder::select_core(const Measurement& measurement,
                                                        std::size_t terminal_index) const {
  const TerminalMeasurement& reading = measurement.terminals[terminal_index];
  if (!reading.second_core) {
    return reading;
  }
  // If the only valid core is the failed one, the recording has a missing value.
  const std::optional<std::size_t> rejected_core = monitor_.find_rejected_core(terminal_index);
  return (rejected_core ? *rejected_core == 0 : !reading.is_valid) ? *reading.second_core : reading;
}

void DisturbanceRecorder::log_position(std::size_t terminal_index) {
  Terminal& terminal = terminals_[terminal_index];
  terminal.is_logged_closed = terminal.is_closed == true;
  if (const TerminalConfig& config = config_.terminals[terminal_index]; !config.opposite_of) {
    append_entry(SwitchingEntry{config.id, terminal.changed_at, terminal.is_logged_closed});
  }
  if (terminal.is_change_undated) {
    log_unknown_position(terminal_index, terminal.changed_at);
  }
}

void DisturbanceRecorder::log_unknown_position(std::size_t terminal_index, Tick tick) {
  terminals_[terminal_index].logged_unknown_tick = tick;
  if (const TerminalConfig& config = config_.terminals[terminal_index]; !config.opposite_of) {
    append_entry(BreakerEventEntry{config.id, tick, BreakerEvent::position_unknown});
  }
}

void DisturbanceRecorder::read_position(std::size_t terminal_index, const TerminalMeasurement& reading) {
  Terminal& terminal = terminals_[terminal_index];
  if (reading.has_position) {
    if (reading.is_breaker_closed != terminal.is_closed) {
      update_position(terminal_index, reading.is_breaker_closed);
    }
    terminal.last_valid_tick = last_tick_;
  } else if (terminal.is_closed.has_value() && last_tick_ > terminal.last_valid_tick + kMaxBreakerTravelTime) {
    terminal.last_unknown_tick = last_tick_;
  }
  // One entry for each recording, so that a failed input does not fill the log.
  if (const Tick start = std::max(terminal.from, terminal.last_window_start - kRecordingLeadTime);
      terminal.from < terminal.until && terminal.last_unknown_tick >= start && terminal.logged_unknown_tick < start) {
    log_unknown_position(terminal_index, terminal.last_unknown_tick);
  }
}

void DisturbanceRecorder::restart_chatter_interval(std::size_t terminal_index) {
  Terminal& terminal = terminals_[terminal_index];
  terminal.chatter_interval_start = last_tick_;
  terminal.switching_count = 0;
  if (terminal.is_closed.value_or(terminal.is_logged_closed) != terminal.is_logged_closed) {
    log_position(terminal_index);
  }
}

void DisturbanceRecorder::update_position(std::size_t terminal_index, bool is_closed) {
  Terminal& terminal = terminals_[terminal_index];
  terminal.changed_at = last_tick_;
  terminal.is_change_undated = terminal.last_unknown_tick > terminal.last_valid_tick;
  if (!std::exchange(terminal.is_closed, is_closed).has_value()) {
    terminal.is_logged_closed = is_closed;
    terminal.chatter_interval_start = last_tick_;
    return;
  }
  if (++terminal.switching_count <= kMaxSwitchingCount) {
    log_position(terminal_index);
  } else if (terminal.switching_count > kMaxSwitchingCount + 1) {
    return;
  } else if (const TerminalConfig& config = config_.terminals[terminal_index]; !config.opposite_of) {
    append_entry(BreakerEventEntry{config.id, last_tick_, BreakerEvent::position_chatter});
  }
  // No command or request arrives while no master is reachable. A pickup ends long before a lasting fault does.
  if (!is_closed && last_tick_ - terminal.last_pickup <= kMaxSampleAge) {
    const bool is_recording = terminal.from < terminal.until;
    request_range(terminal, is_recording ? terminal.from : last_tick_ - kMaxSampleAge,
                  last_tick_ + (is_recording ? kRecordingLeadTime : kRecordingLagTime));
    has_request_ = true;
  }
}

void DisturbanceRecorder::request_recording(const Window& window) {
  const auto zone = std::ranges::find(config_.zones, window.zone, &ZoneConfig::id);
  if (zone == config_.zones.end() || std::chrono::abs(window.start - last_tick_) > kMaxRecordingLength) {
    return;
  }
  for (const auto* members : {&zone->terminals, &zone->breakers}) {
    for (const ZoneTerminal& member : *members) {
      if (const std::size_t index = find_terminal_index(config_, member.terminal); index < terminals_.size()) {
        request_range(terminals_[index], get_zone_recording_start(*zone, window), window.start + kRecordingLagTime);
        has_request_ = true;
        if (window.start > terminals_[index].last_window_start) {
          terminals_[index].last_window_start = window.start;
          restart_chatter_interval(index);
        }
      }
    }
  }
}

void DisturbanceRecorder::on_command(const CommandEntry& command) {
  if (command.verdict != Verdict::executed) {
    for (const TerminalId breaker : signaled_breakers_) {
      append_entry(BreakerEventEntry{breaker, command.time, BreakerEvent::trip_signal});
    }
  }
  signaled_breakers_.clear();
  request_recording(command.decision.window);
}

void DisturbanceRecorder::request_range(Terminal& terminal, Tick from, Tick until) const {
  from = round_to_sample(std::max(from, last_tick_ - kMaxSampleAge - extra_history_));
  // Entries may overlap. That is rare, because a request comes long before the end of its time.
  terminal.from = terminal.from < terminal.until ? std::min(terminal.from, from) : from;
  terminal.until = std::max(terminal.until, round_to_sample(until + kRecordingInterval - 1ms));
}

void DisturbanceRecorder::capture_samples(std::size_t terminal_index) {
  Terminal& terminal = terminals_[terminal_index];
  const Tick from =
      std::max(terminal.from, last_sample_tick_ - kMaxRecordingLength - extra_history_ + kRecordingInterval);
  const Tick until = std::min({terminal.until, last_sample_tick_, from + kMaxRecordingLength - kRecordingInterval});
  LogEntry entry =
      RecordingEntry{config_.terminals[terminal_index].id, from,
                     static_cast<std::uint32_t>(std::lround(1000 * config_.buses[terminal.bus_index].base_kv)),
                     static_cast<std::uint32_t>(std::lround(1000 * config_.frequency_hz))};
  RecordingCompressor compressor(std::get<RecordingEntry>(entry), terminal.current_tolerance_pu);
  Tick tick = from;
  for (; tick <= until; tick += kRecordingInterval) {
    const std::size_t slot = get_slot(tick);
    if (!compressor.add_point(
            {static_cast<std::uint16_t>((tick - from).count()),
             slot_ticks_[slot] == tick ? samples_[slot * terminals_.size() + terminal_index] : RecordedSample{}})) {
      break;
    }
  }
  // The next entry begins with this one's last point. Without two samples, the source is silent or time has jumped.
  const bool has_interval = tick > from + kRecordingInterval;
  terminal.from = has_interval ? tick - kRecordingInterval : terminal.until;
  if (has_interval) {
    hold_entry(entry);
  }
}

void DisturbanceRecorder::append_entry(const LogEntry& entry) {
  if (log_ != nullptr) {
    log_->append_entry(entry);
  }
}

void DisturbanceRecorder::hold_entry(const LogEntry& entry) {
  while (!held_entries_.push_encoded(entry) && !held_entries_.is_empty()) {
    release_entries(1);
  }
}

void DisturbanceRecorder::release_entries(std::size_t max_size) {
  LogEntry entry;
  for (std::size_t size = 0; size < max_size && !held_entries_.is_empty();) {
    const ByteSpan bytes = *held_entries_.pop_item();
    size += bytes.size();
    decode_entry(bytes, entry);
    append_entry(entry);
  }
}

void DisturbanceRecorder::on_timer(Duration monotonic_time, bool is_streaming, bool is_picked_up) {
  int budget = std::exchange(capture_budget_, 0);
  if (budget > 0 && std::exchange(has_request_, false)) {
    for (std::size_t index = 0; index < terminals_.size(); ++index) {
      const Terminal& terminal = terminals_[index];
      const bool is_due = last_tick_ >= std::min(terminal.until, terminal.from + kMaxSampleAge);
      if (terminal.from < terminal.until && is_due && budget-- > 0) {
        capture_samples(index);
      }
      has_request_ |= terminal.from < terminal.until;
    }
  }
  if (held_entries_.is_empty()) {
    held_since_.reset();
    return;
  }
  held_since_ = held_since_.value_or(monotonic_time);
  // A storm that does not end must not hold the entries forever. A substation sends least between its own pickups.
  const Duration hold_time = is_picked_up ? kMaxRecordingHoldTime : kMaxRecordingHoldTime * 2 / 3;
  if (monotonic_time >= next_release_time_ && (!is_streaming || monotonic_time - *held_since_ >= hold_time)) {
    next_release_time_ = monotonic_time + kReleaseInterval;
    release_entries(kReleaseSize);
  }
}

void DisturbanceRecorder::flush_entries() {
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    while (terminals_[index].from < terminals_[index].until) {
      capture_samples(index);
    }
  }
  release_entries(SIZE_MAX);
}

}  // namespace wabp
