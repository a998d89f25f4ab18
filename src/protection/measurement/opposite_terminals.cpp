#include "protection/measurement/opposite_terminals.hpp"

namespace wabp {
namespace {

void reverse_core(CoreMeasurement& core) {
  for (std::size_t phase = 0; phase < core.current.size(); ++phase) {
    core.current[phase] *= -1;
    core.tick_current[phase] *= -1;
    core.increment[phase] *= -1;
    core.samples[phase] *= -1;
    core.dc_offset[phase] *= -1;
  }
}

}  // namespace

OppositeTerminals::OppositeTerminals(const SubstationConfig& config) {
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (const std::optional<TerminalId> measured = config.terminals[index].opposite_of) {
      pairs_.push_back({find_terminal_index(config, *measured), index});
    }
  }
  if (!pairs_.empty()) {
    completed_.buses.reserve(config.buses.size());
    completed_.terminals.reserve(config.terminals.size());
  }
}

void OppositeTerminals::add_measurement(const Measurement& measurement) {
  if (pairs_.empty()) {
    return;
  }
  completed_ = measurement;
  for (const auto& [measured, derived] : pairs_) {
    if (std::max(measured, derived) >= measurement.terminals.size()) {
      continue;
    }
    TerminalMeasurement& reading = completed_.terminals[derived] = measurement.terminals[measured];
    reverse_core(reading);
    if (reading.second_core) {
      reverse_core(*reading.second_core);
    }
    // The two sides have their own VTs and disconnectors.
    reading.shares_voltage_unit = false;
    reading.open_disconnectors = measurement.terminals[derived].open_disconnectors;
    reading.unknown_disconnectors = measurement.terminals[derived].unknown_disconnectors;
  }
}

std::optional<std::size_t> OppositeTerminals::find_opposite(std::size_t terminal_index) const {
  for (const auto& [measured, derived] : pairs_) {
    if (terminal_index == measured || terminal_index == derived) {
      return terminal_index == measured ? derived : measured;
    }
  }
  return std::nullopt;
}

}  // namespace wabp
