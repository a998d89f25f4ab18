#include "protection/measurement/end_monitor.hpp"

#include <algorithm>

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/two_cores/ct_monitor.hpp"

namespace wabp {
namespace {

/// The errors of two class 5P CTs, and a clock error of 0.2 ms between their merging units.
constexpr double kEndSumErrorRatio = 0.15;
/// The CTs' errors alone. A larger share would hide the infeed of a line beside its bay's through current.
constexpr double kInfeedErrorRatio = 0.05;
constexpr double kShuntMargin = 1.2;

/// Returns whether some choice of cores makes the sum of `currents` less than `tolerance_pu` plus `error_ratio` of the
/// largest.
bool sums_to_zero(std::span<const std::array<ThreePhase, 2>> currents, double tolerance_pu, double error_ratio) {
  for (unsigned choice = 0; choice < 1U << currents.size(); ++choice) {
    ThreePhase sum{};
    double largest_pu = 0;
    for (std::size_t index = 0; index < currents.size(); ++index) {
      const ThreePhase& current = currents[index][choice >> index & 1U];
      sum = add_phasors(sum, current);
      largest_pu = std::max(largest_pu, get_max_magnitude(current));
    }
    if (get_max_magnitude(sum) < tolerance_pu + error_ratio * largest_pu) {
      return true;
    }
  }
  return false;
}

std::vector<std::size_t> find_level_terminals(const SubstationConfig& config, double base_kv) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (get_base_kv(config, config.terminals[index]) == base_kv) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool has_saturated_ct(std::span<const std::size_t> terminals, std::span<const TerminalRecord> records) {
  return std::ranges::any_of(terminals, [&](std::size_t index) { return records[index].may_be_saturated(); });
}

/// A core without a valid reading takes the other's.
std::array<ThreePhase, 2> read_cores(const TerminalMeasurement& reading) {
  const ThreePhase& second =
      reading.second_core && reading.second_core->is_valid ? reading.second_core->current : reading.current;
  return {reading.is_valid ? reading.current : second, second};
}

}  // namespace

EndMonitor::EndMonitor(const SubstationConfig& config) : terminals_(config.terminals.size()) {
  for (const ZoneConfig& zone : config.zones) {
    std::uint8_t number = 0;
    for (const ZoneEnd& zone_end : zone.get_ends()) {
      End end{.number = ++number};
      for (const TerminalId id : zone_end.terminals) {
        if (const std::size_t index = find_terminal_index(config, id); index < terminals_.size()) {
          const TerminalConfig& terminal = config.terminals[index];
          const auto bus = std::ranges::find(config.buses, terminal.bus, &BusConfig::id);
          end.terminals.push_back(index);
          end.buses.push_back(bus - config.buses.begin());
          end.has_disconnector |= terminal.has_line_disconnector();
          end.noise_pu += derive_thresholds_pu(terminal, bus->base_kv).pickup;
          end.shunt_pu += kShuntMargin * static_cast<double>(zone.get_ends().size()) *
                          (std::abs(terminal.charging_susceptance_pu) +
                           get_unknown_charging_pu(terminal, bus->base_kv) + terminal.reactor_pu.value_or(0));
          terminals_[index].end_index = ends_.size();
        }
      }
      if (!end.terminals.empty()) {
        end.level_terminals = find_level_terminals(config, config.buses[end.buses.front()].base_kv);
        ends_.push_back(std::move(end));
      }
    }
  }
  histories_.resize(ends_.size());
}

void EndMonitor::reset_state() {
  std::ranges::fill(histories_, History{});
  for (Terminal& terminal : terminals_) {
    terminal = {terminal.end_index};
  }
}

bool EndMonitor::detect_infeed(const End& end, const Measurement& measurement, std::span<const TerminalRecord> records,
                               CoreCurrents currents, History& history) {
  double voltage_change_pu = 0;
  for (std::size_t position = 0; position < currents.size(); ++position) {
    std::ranges::transform(currents[position], history.reference_currents[position], currents[position].begin(),
                           subtract_phasors);
    voltage_change_pu =
        std::max(voltage_change_pu, get_max_magnitude(subtract_phasors(measurement.buses[end.buses[position]].voltage,
                                                                       history.reference_voltages[position])));
  }
  const double noise_pu = end.noise_pu / static_cast<double>(currents.size());
  if (sums_to_zero(as_span(currents), noise_pu + end.shunt_pu * voltage_change_pu, kInfeedErrorRatio)) {
    history.has_passed_through |=
        std::ranges::any_of(currents, [&](const auto& cores) { return get_max_magnitude(cores[0]) > end.noise_pu; });
    return false;
  }
  return !history.has_passed_through || !has_saturated_ct(end.terminals, records);
}

void EndMonitor::update_history(const End& end, const Measurement& measurement, std::span<const TerminalRecord> records,
                                History& history) {
  if (std::ranges::any_of(end.terminals, [&](std::size_t index) { return records[index].is_unmeasured(); })) {
    history.has_proven_current = history.is_coupled = true;
    return;
  }
  CoreCurrents currents;
  for (const std::size_t index : end.terminals) {
    currents.push_back(read_cores(measurement.terminals[index]));
  }
  history.reads_open = measurement.terminals[end.terminals.front()].open_disconnectors != 0;
  const bool is_balanced = end.has_disconnector && sums_to_zero(as_span(currents), end.noise_pu, kEndSumErrorRatio);
  history.has_proven_current = !is_balanced && !has_saturated_ct(end.terminals, records);
  // A fault of the stub unbalances the end too, so only a longer current proves that a disconnector is closed.
  history.disagreement_count = is_balanced == history.is_idle ? 0 : history.disagreement_count + 1;
  if (history.disagreement_count >= (history.is_idle ? kMaxFaultDuration : kFilterSettlingTime).count()) {
    history.is_idle = is_balanced;
    history.disagreement_count = 0;
  }
  const bool has_disturbance =
      std::ranges::any_of(end.terminals, [&](std::size_t index) { return is_disturbed(records[index].direction); });
  if (has_disturbance && !history.reference_currents.empty()) {
    history.is_coupled = history.was_level_idle || detect_infeed(end, measurement, records, currents, history);
    return;
  }
  history.is_coupled = history.has_passed_through = false;
  history.reference_currents = currents;
  history.reference_voltages.clear();
  for (const std::size_t index : end.buses) {
    history.reference_voltages.push_back(measurement.buses[index].voltage);
  }
  history.was_level_idle = std::ranges::all_of(end.level_terminals, [&](std::size_t index) {
    return get_max_magnitude(measurement.terminals[index].current) < end.noise_pu;
  });
}

bool EndMonitor::may_omit_far_breakers(std::size_t terminal_index, const TerminalRecord& record) const {
  const Terminal& terminal = terminals_[terminal_index];
  if (!terminal.end_index) {
    return false;
  }
  // A partial trip has commanded every far breaker that feeds the fault.
  const History& history = histories_[*terminal.end_index];
  return record.has_flag(TerminalFlag::tripped) ? terminal.was_trip_partial
                                                : history.reads_open && history.is_idle && !history.has_proven_current;
}

void EndMonitor::update_records(const Measurement& measurement, const OppositeTerminals& opposites,
                                std::span<TerminalRecord> records) {
  if (ends_.empty()) {
    return;
  }
  for (std::size_t index = 0; index < ends_.size(); ++index) {
    update_history(ends_[index], measurement, records, histories_[index]);
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    Terminal& terminal = terminals_[index];
    TerminalRecord& record = records[index];
    record.end = {};
    if (terminal.end_index) {
      const History& history = histories_[*terminal.end_index];
      record.end = {.number = ends_[*terminal.end_index].number,
                    .is_isolated = history.is_idle && history.reads_open,
                    .is_unproven = history.is_idle && !history.reads_open,
                    .is_coupled = history.is_coupled};
    }
    if (record.has_flag(TerminalFlag::breaker_failed)) {
      const std::optional<std::size_t> opposite = opposites.find_opposite(index);
      terminal.omissions = terminal.omissions.value_or(std::pair(
          may_omit_far_breakers(index, record), opposite && may_omit_far_breakers(*opposite, records[*opposite])));
      std::tie(record.end.omits_far_breakers, record.end.omits_opposite_far_breakers) = *terminal.omissions;
    } else if (!record.monitor_state.has_failure_timer) {
      terminal.omissions.reset();
    }
  }
}

}  // namespace wabp
