#include "platform/adapters/phasor/measurement_assembler.hpp"

#include <numbers>

#include "common/core/phasor_math.hpp"
#include "platform/adapters/phasor/station_names.hpp"

namespace wabp {
namespace {

/// No fault makes the negative-sequence voltage exceed the positive one, so this shows a wrong `phase_rotation` or two
/// exchanged phases. A transformer's phase shift would then be compensated in the wrong direction.
bool has_reverse_rotation(const ThreePhase& voltage) {
  constexpr double kMinExcessPu = 0.5;
  return get_magnitude(compute_positive_sequence({voltage[0], voltage[2], voltage[1]})) >
         get_magnitude(compute_positive_sequence(voltage)) + kMinExcessPu;
}

}  // namespace

MeasurementAssembler::MeasurementAssembler(const SubstationConfig& substation, const std::vector<Waveform>& waveforms,
                                           const std::vector<std::string>& unmetered_feeders, PhaseRotation rotation,
                                           const TickEstimator& estimator)
    : rotation_(rotation) {
  measurement_.buses.resize(substation.buses.size());
  measurement_.terminals.resize(substation.terminals.size(), {.has_position = false});
  for (const Waveform& waveform : waveforms) {
    inputs_.push_back(make_input(substation, waveform, estimator));
  }
  for (const std::string& name : unmetered_feeders) {
    add_unmetered_feeder(substation, name);
  }
  for (std::size_t index = 0; index < substation.buses.size(); ++index) {
    check_input_count(Target::bus, index, substation.buses[index].name);
  }
  for (std::size_t index = 0; index < substation.terminals.size(); ++index) {
    if (!substation.terminals[index].opposite_of) {
      check_input_count(Target::first_core, index, substation.terminals[index].name);
    }
  }
}

MeasurementAssembler::Input MeasurementAssembler::make_input(const SubstationConfig& substation,
                                                             const Waveform& waveform, const TickEstimator& estimator) {
  const InstrumentInput& input = waveform.input;
  if (input.bus && !input.terminal) {
    const std::size_t index = find_name_index(substation.buses, *input.bus, "bus");
    if (waveform.is_second_core) {
      throw InputError(fmt::format(
          R"(equipment: the input of bus "{}" has a second core; only a terminal can have one)", *input.bus));
    }
    return {Target::bus, index, input.scale * std::numbers::sqrt3 / (1e3 * substation.buses[index].base_kv), estimator};
  }
  if (input.terminal && !input.bus) {
    const std::size_t index = find_wired_terminal(substation, *input.terminal, "terminal");
    const BusConfig& bus = *std::ranges::find(substation.buses, substation.terminals[index].bus, &BusConfig::id);
    const double scale = waveform.is_second_core ? input.second_scale.value_or(input.scale) : input.scale;
    return {waveform.is_second_core ? Target::second_core : Target::first_core, index,
            scale * std::numbers::sqrt3 * bus.base_kv / (1e3 * kBaseMva), estimator};
  }
  throw InputError(
      fmt::format(R"(equipment: an input has bus = "{}" and terminal = "{}"; expected exactly one of them)",
                  input.bus.value_or(""), input.terminal.value_or("")));
}

void MeasurementAssembler::add_unmetered_feeder(const SubstationConfig& substation, const std::string& name) {
  const std::size_t feeder_index = find_name_index(substation.terminals, name, "unmetered_feeders");
  const TerminalConfig& feeder = substation.terminals[feeder_index];
  if (feeder.kind != TerminalKind::feeder) {
    throw InputError(fmt::format(R"(equipment: unmetered_feeders = "{}": this is a {} terminal, not a feeder)", name,
                                 get_name(feeder.kind)));
  }
  if (std::ranges::any_of(substation.terminals, [&](const TerminalConfig& other) {
        return (other.bus == feeder.bus && other.opposite_of) || other.opposite_of == feeder.id;
      })) {
    throw InputError(fmt::format(
        R"(equipment: unmetered_feeders = "{}": its bus has a breaker whose CT two zones share, so the feeder needs an input)",
        name));
  }
  for (const Balance& other : balances_) {
    if (substation.terminals[other.terminal_index].bus == feeder.bus) {
      throw InputError(fmt::format(R"(equipment: unmetered_feeders has "{}" and "{}"; expected at most one on a bus)",
                                   substation.terminals[other.terminal_index].name, name));
    }
  }
  measurement_.terminals[feeder_index].is_metered = false;
  const auto other_count = std::ranges::count(substation.terminals, feeder.bus, &TerminalConfig::bus) - 1;
  for (const Target core : {Target::first_core, Target::second_core}) {
    Balance balance{core, feeder_index};
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      if (inputs_[index].target == core && substation.terminals[inputs_[index].index].bus == feeder.bus) {
        balance.input_indices.push_back(index);
      }
    }
    if (core == Target::first_core || std::ssize(balance.input_indices) == other_count) {
      balances_.push_back(balance);
    }
  }
}

void MeasurementAssembler::check_input_count(Target target, std::size_t index, const std::string& name) const {
  const bool is_bus = target == Target::bus;
  auto count = std::ranges::count_if(
      inputs_, [&](const Input& input) { return input.target == target && input.index == index; });
  count += is_bus || measurement_.terminals[index].is_metered ? 0 : 1;
  if (count != 1) {
    throw InputError(
        fmt::format(R"(equipment: {} "{}" has {} inputs; expected 1)", is_bus ? "bus" : "terminal", name, count));
  }
}

void MeasurementAssembler::add_sample(std::size_t waveform_index, Timestamp time, PhaseSamples values) {
  Input& input = inputs_[waveform_index];
  for (double& value : values) {
    value *= input.pu_scale;
  }
  if (rotation_ == PhaseRotation::acb) {
    std::swap(values[1], values[2]);
  }
  input.estimator.add_sample(time, values);
}

void MeasurementAssembler::clear_samples() {
  for (Input& input : inputs_) {
    input.estimator.clear_samples();
  }
}

std::optional<PhasorEstimate> MeasurementAssembler::compute_balance(const Balance& balance, Tick tick) const {
  PhasorEstimate remainder;
  for (const std::size_t index : balance.input_indices) {
    const std::optional<PhasorEstimate> estimate = inputs_[index].estimator.find_estimate(tick);
    if (!estimate) {
      return std::nullopt;
    }
    remainder = subtract_estimates(remainder, *estimate);
  }
  return remainder;
}

void MeasurementAssembler::store_estimate(Target target, std::size_t index,
                                          const std::optional<PhasorEstimate>& estimate) {
  switch (target) {
    case Target::bus:
      measurement_.buses[index] =
          estimate ? BusMeasurement{estimate->fundamental, !has_reverse_rotation(estimate->fundamental),
                                    estimate->increment, estimate->samples}
                   : BusMeasurement{};
      return;
    case Target::first_core:
      static_cast<CoreMeasurement&>(measurement_.terminals[index]) = make_core_measurement(estimate);
      return;
    case Target::second_core:
      measurement_.terminals[index].second_core = make_core_measurement(estimate);
      return;
  }
}

Measurement& MeasurementAssembler::assemble_measurement(Tick tick) {
  measurement_.tick = tick;
  for (const Input& input : inputs_) {
    store_estimate(input.target, input.index, input.estimator.find_estimate(tick));
  }
  for (const Balance& balance : balances_) {
    store_estimate(balance.target, balance.terminal_index, compute_balance(balance, tick));
  }
  return measurement_;
}

}  // namespace wabp
