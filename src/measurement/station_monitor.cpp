#include "measurement/station_monitor.hpp"

#include <algorithm>
#include <functional>

namespace wabp {

StationMonitor::StationMonitor(const SubstationConfig& config) {
  for (std::size_t index = 0; index < config.buses.size(); ++index) {
    buses_.emplace_back(config, index);
  }
  for (const TerminalConfig& terminal : config.terminals) {
    records_.push_back({.terminal = terminal.id, .flags = to_underlying(TerminalFlag::bad_quality)});
  }
}

std::span<const TerminalRecord> StationMonitor::process_measurement(const Measurement& measurement,
                                                                    bool is_clock_good) {
  for (BusMonitor& bus : buses_) {
    bus.update_records(measurement, is_clock_good, records_);
  }
  return records_;
}

void StationMonitor::on_trip(TerminalId breaker, const Window& window, Timestamp time) {
  const auto record = std::find_if(records_.begin(), records_.end(), [breaker](const TerminalRecord& candidate) {
    return candidate.terminal == breaker;
  });
  for (BusMonitor& bus : buses_) {
    bus.on_trip(record - records_.begin(), window, time);
  }
}

bool StationMonitor::is_picked_up() const {
  return std::any_of(records_.begin(), records_.end(), std::mem_fn(&TerminalRecord::is_picked_up));
}

bool StationMonitor::has_bad_quality() const {
  return std::any_of(records_.begin(), records_.end(), std::mem_fn(&TerminalRecord::is_degraded));
}

}  // namespace wabp
