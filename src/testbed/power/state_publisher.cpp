#include "testbed/power/state_publisher.hpp"

#include <fmt/format.h>
#include <algorithm>

#include "core/errors.hpp"

namespace wabp {
namespace {

bool exceeds_tolerance(const SequenceValues& values, const SequenceValues& published, double absolute,
                       double fraction) {
  for (std::size_t sequence = 0; sequence < values.size(); ++sequence) {
    const double squared_tolerance = absolute * absolute + fraction * fraction * std::norm(values[sequence]);
    if (std::norm(values[sequence] - published[sequence]) > squared_tolerance) {
      return true;
    }
  }
  return false;
}

std::int32_t to_channel_units(double value_pu) {
  constexpr double kLimit = std::numeric_limits<std::int32_t>::max();
  return static_cast<std::int32_t>(std::clamp(value_pu * kChannelUnitsPerPu, -kLimit, kLimit));
}

}  // namespace

void StatePublisher::Channel::set_gain(DistortionId distortion, const ThreePhase& gain) {
  std::erase_if(gains, [&](const auto& entry) { return entry.first == distortion; });
  if (gain != kUnitGain) {
    gains.emplace_back(distortion, gain);
  }
}

ChannelState StatePublisher::Channel::encode_state() const {
  ChannelState state{.is_breaker_closed = is_breaker_closed};
  ThreePhase phases = to_phase_values(published);
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    for (const auto& [distortion, gain] : gains) {
      phases[phase] *= gain[phase];
    }
    state.parts[2 * phase] = to_channel_units(phases[phase].real());
    state.parts[2 * phase + 1] = to_channel_units(phases[phase].imag());
  }
  return state;
}

StatePublisher::StatePublisher(const Plan& plan, const NetworkSolver& solver)
    : plan_(plan),
      solver_(solver),
      voltages_(plan.grid.buses.size()),
      currents_(plan.terminals.size()),
      stations_(plan.grid.substations.size()) {
  for (std::size_t index = 0; index < stations_.size(); ++index) {
    const std::size_t channel_count = plan.substation_buses[index].size() + plan.substation_terminals[index].size();
    if (channel_count > kMaxChannelCount) {
      throw InputError(fmt::format("substation {} has {} buses and terminals; the grid simulator's limit is {}",
                                   plan.grid.substations[index].name, channel_count, kMaxChannelCount));
    }
  }
}

void StatePublisher::set_voltage_gain(BusIndex bus, DistortionId distortion, const ThreePhase& gain) {
  voltages_[bus].set_gain(distortion, gain);
  stations_[plan_.grid.buses[bus].substation].is_update_forced = true;
}

void StatePublisher::set_current_gain(TerminalId terminal, DistortionId distortion, const ThreePhase& gain) {
  currents_[to_underlying(terminal)].set_gain(distortion, gain);
  stations_[to_underlying(get_terminal(plan_, terminal).substation)].is_update_forced = true;
}

void StatePublisher::set_clock_offset(NodeId substation, Duration offset) {
  stations_.at(to_underlying(substation)) = {.clock_offset = offset, .is_update_forced = true};
}

void StatePublisher::publish_changes(Tick effective_tick, const ChangeTolerance& tolerance,
                                     const UpdateHandler& handle_update) {
  update_.effective_tick = effective_tick;
  for (std::size_t index = 0; index < stations_.size(); ++index) {
    if (std::exchange(stations_[index].is_update_forced, false) || has_changed(index, tolerance)) {
      update_.substation = static_cast<NodeId>(index);
      update_.clock_offset = stations_[index].clock_offset;
      fill_channels(index);
      handle_update(update_);
    }
  }
}

bool StatePublisher::has_changed(std::size_t station_index, const ChangeTolerance& tolerance) const {
  const auto has_voltage_changed = [&](BusId bus) {
    return exceeds_tolerance(solver_.get_voltage(to_underlying(bus)), voltages_[to_underlying(bus)].published,
                             tolerance.voltage_pu, 0);
  };
  const auto has_terminal_changed = [&](TerminalId terminal) {
    const Channel& channel = currents_[to_underlying(terminal)];
    return channel.is_breaker_closed != solver_.is_breaker_closed(terminal) ||
           exceeds_tolerance(solver_.get_current(terminal), channel.published, tolerance.current_pu,
                             tolerance.current_fraction);
  };
  return std::ranges::any_of(plan_.substation_buses[station_index], has_voltage_changed) ||
         std::ranges::any_of(plan_.substation_terminals[station_index], has_terminal_changed);
}

void StatePublisher::fill_channels(std::size_t station_index) {
  update_.channels.clear();
  for (const BusId bus : plan_.substation_buses[station_index]) {
    Channel& channel = voltages_[to_underlying(bus)];
    channel.published = solver_.get_voltage(to_underlying(bus));
    update_.channels.push_back(channel.encode_state());
  }
  for (const TerminalId terminal : plan_.substation_terminals[station_index]) {
    Channel& channel = currents_[to_underlying(terminal)];
    channel.published = solver_.get_current(terminal);
    channel.is_breaker_closed = solver_.is_breaker_closed(terminal);
    update_.channels.push_back(channel.encode_state());
  }
}

}  // namespace wabp
