#include "adapters/phasor/measurement_assembler.hpp"

#include <numbers>

#include "adapters/phasor/station_names.hpp"
#include "core/phasor_math.hpp"

namespace wabp {

MeasurementAssembler::MeasurementAssembler(const SubstationConfig& substation,
                                           const std::vector<InstrumentInput>& inputs,
                                           const std::vector<std::string>& unmetered_feeders,
                                           const TickEstimator& estimator) {
  for (const InstrumentInput& input : inputs) {
    inputs_.push_back(make_input(substation, input, estimator));
  }
  for (const std::string& name : unmetered_feeders) {
    unmetered_feeders_.push_back(make_unmetered_feeder(substation, name));
  }
  for (const BusConfig& bus : substation.buses) {
    check_input_count(true, measurement_.buses.size(), bus.name);
    measurement_.buses.emplace_back();
  }
  for (const TerminalConfig& terminal : substation.terminals) {
    check_input_count(false, measurement_.terminals.size(), terminal.name);
    measurement_.terminals.emplace_back();
  }
}

MeasurementAssembler::Input MeasurementAssembler::make_input(const SubstationConfig& substation,
                                                             const InstrumentInput& input,
                                                             const TickEstimator& estimator) {
  if (input.bus && !input.terminal) {
    const std::size_t index = find_name_index(substation.buses, *input.bus, "bus");
    return {true, index, input.scale * std::numbers::sqrt3 / (1e3 * substation.buses[index].base_kv), estimator};
  }
  if (input.terminal && !input.bus) {
    const std::size_t index = find_name_index(substation.terminals, *input.terminal, "terminal");
    const BusConfig& bus = *std::ranges::find(substation.buses, substation.terminals[index].bus, &BusConfig::id);
    return {false, index, input.scale * std::numbers::sqrt3 * bus.base_kv / (1e3 * kBaseMva), estimator};
  }
  throw InputError(
      fmt::format(R"(equipment: an input has bus = "{}" and terminal = "{}"; expected exactly one of them)",
                  input.bus.value_or(""), input.terminal.value_or("")));
}

MeasurementAssembler::UnmeteredFeeder MeasurementAssembler::make_unmetered_feeder(const SubstationConfig& substation,
                                                                                  const std::string& name) {
  UnmeteredFeeder feeder{find_name_index(substation.terminals, name, "unmetered_feeders")};
  const TerminalConfig& terminal = substation.terminals[feeder.terminal_index];
  if (terminal.kind != TerminalKind::feeder) {
    throw InputError(fmt::format(R"(equipment: unmetered_feeders = "{}": this is a {} terminal, not a feeder)", name,
                                 get_name(terminal.kind)));
  }
  for (std::size_t index = 0; index < substation.terminals.size(); ++index) {
    if (index != feeder.terminal_index && substation.terminals[index].bus == terminal.bus) {
      feeder.other_terminal_indices.push_back(index);
    }
  }
  return feeder;
}

void MeasurementAssembler::check_input_count(bool is_voltage, std::size_t index, const std::string& name) const {
  auto count = std::ranges::count_if(
      inputs_, [&](const Input& input) { return input.is_voltage == is_voltage && input.index == index; });
  count += is_voltage ? 0 : std::ranges::count(unmetered_feeders_, index, &UnmeteredFeeder::terminal_index);
  if (count != 1) {
    throw InputError(
        fmt::format(R"(equipment: {} "{}" has {} inputs; expected 1)", is_voltage ? "bus" : "terminal", name, count));
  }
}

void MeasurementAssembler::add_sample(std::size_t input_index, Timestamp time, PhaseSamples values) {
  Input& input = inputs_[input_index];
  for (double& value : values) {
    value *= input.pu_scale;
  }
  input.estimator.add_sample(time, values);
}

void MeasurementAssembler::clear_samples() {
  for (Input& input : inputs_) {
    input.estimator.clear_samples();
  }
}

Measurement& MeasurementAssembler::assemble_measurement(Tick tick) {
  measurement_.tick = tick;
  for (const Input& input : inputs_) {
    const std::optional<PhasorEstimate> estimate = input.estimator.find_estimate(tick);
    const PhasorEstimate phasors = estimate.value_or(PhasorEstimate{});
    if (input.is_voltage) {
      measurement_.buses[input.index] = {phasors.fundamental, estimate.has_value()};
      continue;
    }
    TerminalMeasurement& terminal = measurement_.terminals[input.index];
    terminal.current = phasors.fundamental;
    terminal.tick_current = phasors.last_tick;
    terminal.is_valid = estimate.has_value();
    terminal.second_harmonic_pu = get_max_magnitude(phasors.second_harmonic);
  }
  for (const UnmeteredFeeder& feeder : unmetered_feeders_) {
    TerminalMeasurement balance;
    balance.is_valid = true;
    balance.is_metered = false;
    for (const std::size_t index : feeder.other_terminal_indices) {
      balance.current = subtract_phasors(balance.current, measurement_.terminals[index].current);
      balance.tick_current = subtract_phasors(balance.tick_current, measurement_.terminals[index].tick_current);
      balance.is_valid &= measurement_.terminals[index].is_valid;
    }
    measurement_.terminals[feeder.terminal_index] = balance;
  }
  return measurement_;
}

}  // namespace wabp
