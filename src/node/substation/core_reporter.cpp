#include "node/substation/core_reporter.hpp"

#include "node/substation/station_services.hpp"

namespace wabp {
namespace {

int count_cores(const TerminalMeasurement& terminal) {
  if (!terminal.is_metered) {
    return 0;
  }
  return terminal.second_core ? 2 : 1;
}

}  // namespace

CoreReporter::CoreReporter(const SubstationConfig& config) {
  core_counts_.reserve(config.terminals.size());
  for (const TerminalConfig& terminal : config.terminals) {
    input_indices_.push_back(find_terminal_index(config, terminal.get_breaker()));
  }
  for (const AreaConfig& area : config.areas) {
    std::vector<std::size_t>& indices = reported_indices_.emplace_back();
    for (const TerminalId terminal : list_reported_terminals(config.zones, area.id, config.id)) {
      indices.push_back(std::ranges::find(config.terminals, terminal, &TerminalConfig::id) - config.terminals.begin());
    }
  }
}

bool CoreReporter::update_core_counts(const Measurement& measurement) {
  const auto count_input_cores = [&](std::size_t index) {
    return index < measurement.terminals.size() ? count_cores(measurement.terminals[index]) : 0;
  };
  if (std::ranges::equal(core_counts_, input_indices_, {}, {}, count_input_cores)) {
    return false;
  }
  const bool is_first_measurement = core_counts_.empty();
  core_counts_.resize(input_indices_.size());
  std::ranges::transform(input_indices_, core_counts_.begin(), count_input_cores);
  return !is_first_measurement;
}

bool CoreReporter::has_failed_core(const StationMonitor& monitor) const {
  for (std::size_t index = 0; index < core_counts_.size(); ++index) {
    if (core_counts_[index] > 0 && monitor.find_failed_core(index)) {
      return true;
    }
  }
  return false;
}

CoreReport CoreReporter::make_report(std::size_t area_index, const StationServices& station) const {
  const std::vector<std::size_t>& indices = reported_indices_[area_index];
  CoreReport report;
  if (station.breaker_driver.has_lockout_output() && station.lockouts.has_unknown_state() && !indices.empty()) {
    report.add_condition(CoreCondition::lockouts_unknown, 0, indices.size());
  }
  for (std::size_t report_index = 0; report_index < indices.size(); ++report_index) {
    const std::size_t index = indices[report_index];
    if (station.breaker_driver.has_lockout_output() &&
        station.lockouts.is_locked_out(station.config.terminals[index].get_breaker())) {
      report.add_condition(CoreCondition::locked_out, report_index, indices.size());
    }
    if (station.trip_inputs.has_failed_input(index)) {
      report.add_condition(CoreCondition::trip_input_failed, report_index, indices.size());
    }
    if (find_core_count(index).value_or(0) == 0) {
      continue;
    }
    if (core_counts_[index] == 1) {
      report.add_condition(CoreCondition::single_core, report_index, indices.size());
    }
    if (const auto core = station.monitor.find_failed_core(index)) {
      report.add_condition(*core == 0 ? CoreCondition::first_core_failed : CoreCondition::second_core_failed,
                           report_index, indices.size());
    }
  }
  return report;
}

}  // namespace wabp
