#include "protection/measurement/station_monitor.hpp"

#include <algorithm>
#include <functional>

#include "common/core/prefetch.hpp"

namespace wabp {
namespace {

/// A bus fault that wabp refuses can look like a failed CT until local relays have cleared it.
/// In the unit of a Tick, because Tick::max() overflows a Duration.
constexpr std::chrono::milliseconds kInstrumentAlarmDelay{600};

std::optional<BreakerDigest> find_breaker_digest(const SubstationConfig& config, TerminalId terminal, ZoneKind kind) {
  const auto zone = std::ranges::find_if(config.zones, [&](const ZoneConfig& candidate) {
    return candidate.kind == kind && std::ranges::count(candidate.terminals, terminal, &ZoneTerminal::terminal) > 0;
  });
  return zone == config.zones.end() ? std::nullopt : std::optional(compute_breaker_digest(*zone));
}

}  // namespace

StationMonitor::StationMonitor(const SubstationConfig& config)
    : busbars_(make_busbar_monitors(config)),
      bus_count_(config.buses.size()),
      positions_(config),
      opposites_(config),
      end_monitor_(config),
      alignment_monitor_(config),
      tap_trackers_(make_tap_trackers(config)),
      taps_(config.terminals.size()) {
  for (std::size_t index = 0; index < config.buses.size(); ++index) {
    buses_.emplace_back(config, index);
  }
  for (const BusbarMonitor& busbars : busbars_) {
    for (const std::size_t index : busbars.get_bus_indices().subspan(1)) {
      buses_.emplace_back(config, busbars.get_bus_indices().front()).set_voltage_bus(index);
    }
    with_selected_voltages_.buses.reserve(config.buses.size());
    with_selected_voltages_.terminals.reserve(config.terminals.size());
  }
  for (const TerminalConfig& terminal : config.terminals) {
    records_.push_back({.terminal = terminal.id});
    zone_digests_.push_back({find_breaker_digest(config, terminal.id, ZoneKind::bus),
                             find_breaker_digest(config, terminal.id, ZoneKind::breaker_failure)});
    terminal_zones_.emplace_back();
    for (const ZoneConfig& zone : config.zones) {
      if (std::ranges::count(zone.terminals, terminal.id, &ZoneTerminal::terminal) > 0) {
        terminal_zones_.back().push_back(zone.id);
      }
    }
  }
  initial_buses_ = buses_;
  reset_state();
}

void StationMonitor::reset_state() {
  // Every vector keeps its size, so the assignment does not allocate.
  buses_ = initial_buses_;
  busbars_ = initial_busbars_;
  positions_.reset_state();
  end_monitor_.reset_state();
  alignment_monitor_.reset_state();
  for (TerminalRecord& record : records_) {
    record = {.terminal = record.terminal, .flags = to_underlying(TerminalFlag::bad_quality)};
  }
}

std::span<const TerminalRecord> StationMonitor::process_measurement(const Measurement& readings, bool is_clock_good) {
  positions_.add_measurement(readings);
  const Measurement& corrected = positions_.get_corrected(readings);
  opposites_.add_measurement(corrected);
  select_voltages(opposites_.get_completed(corrected));
  const Measurement& measurement = get_completed(readings);
  for (TapTracker& tracker : tap_trackers_) {
    tracker.update_correction(measurement, taps_);
  }
  update_bus_records(measurement, is_clock_good);
  end_monitor_.update_records(measurement, opposites_, records_);
  alignment_monitor_.update_records(measurement, is_clock_good, records_);
  update_breaker_digests();
  remaining_startup_time_ = std::max<Duration>(remaining_startup_time_ - 1ms, {});
  for (TerminalRecord& record : records_) {
    record.monitor_state.is_starting = remaining_startup_time_ > Duration{};
  }
  last_tick_ = measurement.tick;
  if (!has_bad_quality()) {
    last_good_tick_ = last_tick_;
  }
  return records_;
}

std::vector<TerminalId> StationMonitor::list_suspect_bays() const {
  std::vector<TerminalId> breakers;
  for (const BusbarMonitor& busbars : busbars_) {
    busbars.append_suspect_bays(breakers);
  }
  return breakers;
}

void StationMonitor::restore_suspect_bays(std::span<const TerminalId> breakers) {
  for (BusbarMonitor& busbars : busbars_) {
    busbars.restore_suspect_bays(breakers);
  }
}

void StationMonitor::prefetch_state() const {
  prefetch_items(records_);
  prefetch_items(buses_);
  std::ranges::for_each(buses_, &BusMonitor::prefetch_state);
}

void StationMonitor::select_voltages(const Measurement& measurement) {
  if (!busbars_.empty()) {
    with_selected_voltages_ = measurement;
  }
  for (BusbarMonitor& busbars : busbars_) {
    busbars.select_voltages(with_selected_voltages_, records_);
  }
}

void StationMonitor::update_bus_records(const Measurement& measurement, bool is_clock_good) {
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    const auto swap_foreign_records = [&] {
      for (BusbarMonitor& busbars : busbars_) {
        const std::span<const std::size_t> indices = busbars.get_bus_indices();
        const std::size_t busbar = std::ranges::find(indices, buses_[index].get_voltage_bus()) - indices.begin();
        // The monitor at the index of a further busbar has only its couplers.
        if (busbar == 0 || (busbar < indices.size() && index >= bus_count_)) {
          busbars.swap_foreign_records(busbar, records_);
        }
      }
    };
    swap_foreign_records();
    buses_[index].update_records(measurement, is_clock_good, taps_, records_);
    swap_foreign_records();
  }
  for (BusbarMonitor& busbars : busbars_) {
    busbars.update_records(measurement, records_);
    for (const std::size_t index : busbars.get_bus_indices().subspan(1)) {
      buses_[index].set_coupled_zone_unbalanced(busbars.is_zone_unbalanced(records_));
    }
  }
}

const BusMonitor& StationMonitor::get_terminal_bus(const Measurement& measurement, std::size_t terminal_index,
                                                   std::size_t bus_index) const {
  const std::size_t voltage_index = measurement.terminals[terminal_index].voltage_bus_index.value_or(bus_index);
  return voltage_index == bus_index
             ? buses_[bus_index]
             : *std::ranges::find(std::span(buses_).subspan(bus_count_), voltage_index, &BusMonitor::get_voltage_bus);
}

void StationMonitor::update_breaker_digests() {
  for (std::size_t index = 0; index < records_.size(); ++index) {
    TerminalRecord& record = records_[index];
    record.breaker_digest.reset();
    if (record.has_flag(TerminalFlag::breaker_failed)) {
      record.breaker_digest = zone_digests_[index].breaker_failure;
    } else if (record.has_flag(TerminalFlag::bus_faulted)) {
      record.breaker_digest = zone_digests_[index].bus;
    }
    if (record.breaker_digest) {
      record.rising_current.reset();
    } else {
      record.monitor_state.is_from_trip_input = false;
    }
  }
}

bool StationMonitor::on_trip(TerminalId breaker, const Window& window, Timestamp time, TripPhases phases,
                             bool is_partial, const std::optional<ExternalTrip>& external) {
  std::size_t index = std::ranges::find(records_, breaker, &TerminalRecord::terminal) - records_.begin();
  if (index == records_.size()) {
    return false;
  }
  // The timer runs in the terminal that bounds the tripped zone.
  if (const auto opposite = opposites_.find_opposite(index);
      opposite && std::ranges::count(terminal_zones_[*opposite], window.zone) > 0) {
    index = *opposite;
  }
  bool has_timer = false;
  for (BusMonitor& bus : buses_) {
    has_timer |= bus.on_trip(index, window, time, phases, external);
  }
  if (has_timer && window.stage == 1) {
    end_monitor_.on_trip(index, window.zone, is_partial);
  }
  return has_timer;
}

void StationMonitor::discard_trips() { std::ranges::for_each(buses_, &BusMonitor::discard_trips); }

void StationMonitor::restore_failed_cts(Tick first_tick, std::span<const TerminalRecord> records) {
  if (records.size() != records_.size()) {
    return;
  }
  for (BusMonitor& bus : buses_) {
    bus.restore_failed_ct(first_tick, records);
  }
}

std::optional<std::size_t> StationMonitor::find_failed_core(std::size_t terminal_index) const {
  for (const BusMonitor& bus : buses_) {
    if (const std::optional<std::size_t> core = bus.find_failed_core(terminal_index)) {
      return core;
    }
  }
  return std::nullopt;
}

std::vector<CtMonitor*> StationMonitor::list_cts(std::size_t terminal_index) {
  std::vector<CtMonitor*> cts;
  for (BusMonitor& bus : buses_) {
    if (CtMonitor* ct = bus.find_ct(terminal_index)) {
      cts.push_back(ct);
    }
  }
  return cts;
}

std::optional<std::size_t> StationMonitor::find_rejected_core(std::size_t terminal_index) const {
  for (const BusMonitor& bus : buses_) {
    if (const std::optional<std::size_t> core = bus.find_rejected_core(terminal_index)) {
      return core;
    }
  }
  return std::nullopt;
}

bool StationMonitor::is_picked_up() const {
  return std::any_of(records_.begin(), records_.end(), std::mem_fn(&TerminalRecord::is_picked_up));
}

bool StationMonitor::has_breaker_digest() const {
  return std::ranges::any_of(records_, [](const TerminalRecord& record) { return record.breaker_digest.has_value(); });
}

bool StationMonitor::has_bad_quality() const {
  return std::any_of(records_.begin(), records_.end(), std::mem_fn(&TerminalRecord::is_degraded));
}

bool StationMonitor::lacks_positions(ZoneId zone) const {
  return std::ranges::any_of(busbars_, [&](const BusbarMonitor& busbars) { return busbars.lacks_positions(zone); });
}

bool StationMonitor::has_measurement_alarm() const {
  return last_tick_ > last_good_tick_ + kInstrumentAlarmDelay ||
         positions_.get_contradiction_start() < last_tick_ - kInstrumentAlarmDelay ||
         std::ranges::any_of(busbars_,
                             [&](const BusbarMonitor& busbars) {
                               return busbars.get_mismatch_start() < last_tick_ - kInstrumentAlarmDelay;
                             }) ||
         std::ranges::any_of(records_, [](const TerminalRecord& record) {
           return !record.is_usable() && !record.has_flag(TerminalFlag::bus_unbalanced) &&
                  !record.has_flag(TerminalFlag::instrument_failed);
         });
}

}  // namespace wabp
