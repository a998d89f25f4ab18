#include "testbed/power/state_publisher.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <map>

#include "common/core/errors.hpp"
#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr double kNegligibleOffsetPu = 0.002;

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

ChannelState encode_phasors(const ThreePhase& phasors) {
  ChannelState state;
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    state.parts[2 * phase] = to_channel_units(phasors[phase].real());
    state.parts[2 * phase + 1] = to_channel_units(phasors[phase].imag());
  }
  return state;
}

}  // namespace

void StatePublisher::GainSet::set_gain(DistortionId distortion, const ThreePhase& gain) {
  std::erase_if(gains, [&](const auto& entry) { return entry.first == distortion; });
  if (gain != kUnitGain) {
    gains.emplace_back(distortion, gain);
  }
}

ThreePhase StatePublisher::GainSet::apply_gains(ThreePhase phasors) const {
  for (const auto& [distortion, gain] : gains) {
    std::ranges::transform(phasors, gain, phasors.begin(), multiply_phasor);
  }
  return phasors;
}

ChannelState StatePublisher::CurrentChannel::advance_state(double dc_decay, Phasor carrier) {
  const ThreePhase previous = phasors;
  std::ranges::transform(to_phase_values(published), feeder_fault_current, phasors.begin(), std::plus{});
  saturating_current_pu = saturation_count > 0 ? std::max(saturating_current_pu, get_max_magnitude(phasors)) : 0;
  ChannelState state = encode_phasors(phasors);
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    dc_offsets[phase] = dc_decay * dc_offsets[phase] + ((previous[phase] - phasors[phase]) * carrier).real();
    state.dc_offsets[phase] = to_channel_units(dc_offsets[phase]);
  }
  state.is_breaker_closed = !position_failures.reads_open(is_breaker_closed);
  state.has_position = position_failures.missing_count == 0;
  state.open_disconnectors = open_disconnectors;
  state.unknown_disconnectors = unknown_disconnectors;
  state.ct_condition = encode_condition();
  state.asserted_trip_inputs =
      (relay_trip_count > 0 ? kSimulatedTripInputMask : 0) | (stuck_input_count > 0 ? failed_input_mask : 0);
  state.invalid_trip_inputs = lost_input_count > 0 ? failed_input_mask : 0;
  return state;
}

std::optional<CtCondition> StatePublisher::CurrentChannel::encode_condition() const {
  if (saturation_count == 0 && core_gains[0].gains.empty() && core_gains[1].gains.empty()) {
    return std::nullopt;
  }
  CtCondition condition{.saturating_current = to_channel_units(saturating_current_pu),
                        .min_time_to_saturate_ms = saturation_count > 0 ? min_time_to_saturate_ms : std::uint8_t{0}};
  for (std::size_t core = 0; core < kMaxCoreCount; ++core) {
    std::ranges::transform(core_gains[core].apply_gains(kUnitGain), condition.core_gains[core].begin(),
                           [](Phasor gain) { return static_cast<std::int8_t>(gain.real()); });
  }
  return condition;
}

StatePublisher::StatePublisher(const Plan& plan, const NetworkSolver& solver)
    : plan_(plan),
      solver_(solver),
      voltages_(plan.grid.buses.size()),
      currents_(plan.terminals.size()),
      stations_(plan.grid.substations.size()),
      disconnector_failures_(plan.grid.switches.size()) {
  std::map<std::string_view, SwitchIndex> switch_indices;
  for (const Switch& device : plan.grid.switches) {
    switch_indices.emplace(device.name, switch_indices.size());
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    for (const DisconnectorConfig& disconnector :
         terminal.config.disconnectors.value_or(std::vector<DisconnectorConfig>{})) {
      currents_[to_underlying(terminal.config.id)].disconnectors.push_back(switch_indices.at(disconnector.name));
    }
  }
  for (std::size_t index = 0; index < stations_.size(); ++index) {
    const std::size_t channel_count = plan.substation_buses[index].size() + plan.substation_terminals[index].size();
    if (channel_count > kMaxChannelCount) {
      throw InputError(fmt::format("substation {} has {} buses and terminals; the grid simulator's limit is {}",
                                   plan.grid.substations[index].name, channel_count, kMaxChannelCount));
    }
  }
}

void StatePublisher::set_voltage_gain(BusIndex bus, DistortionId distortion, const ThreePhase& gain) {
  voltages_[bus].gains.set_gain(distortion, gain);
  stations_[plan_.grid.buses[bus].substation].is_update_forced = true;
}

StatePublisher::CurrentChannel& StatePublisher::modify_channel(TerminalId terminal) {
  stations_[to_underlying(get_terminal(plan_, terminal).substation)].is_update_forced = true;
  return currents_[to_underlying(terminal)];
}

void StatePublisher::begin_saturation(TerminalId terminal, double load_pu, std::uint8_t min_time_to_saturate_ms) {
  const double min_knee_pu = 2 * load_pu + 1;
  CurrentChannel& channel = modify_channel(terminal);
  ++channel.saturation_count;
  channel.min_time_to_saturate_ms = min_time_to_saturate_ms;
  channel.saturating_current_pu = std::max(channel.saturating_current_pu, min_knee_pu / kMinKneeRatio);
}

void StatePublisher::end_saturation(TerminalId terminal) { --modify_channel(terminal).saturation_count; }

void StatePublisher::set_core_gain(TerminalId terminal, std::size_t core_index, DistortionId distortion,
                                   const ThreePhase& gain) {
  modify_channel(terminal).core_gains.at(core_index).set_gain(distortion, gain);
}

std::optional<TerminalId> StatePublisher::set_position_failure(SwitchIndex disconnector, InstrumentFailureKind kind,
                                                               bool is_present) {
  disconnector_failures_[disconnector].set_failure(kind, is_present);
  const SubstationIndex substation = plan_.grid.buses[plan_.grid.switches[disconnector].buses[0]].substation;
  stations_[substation].is_update_forced = true;
  for (const TerminalId terminal : plan_.substation_terminals[substation]) {
    if (std::ranges::count(currents_[to_underlying(terminal)].disconnectors, disconnector) > 0) {
      return get_terminal(plan_, terminal).config.get_breaker();
    }
  }
  return std::nullopt;
}

std::optional<TerminalId> StatePublisher::set_position_failure(TerminalId breaker, InstrumentFailureKind kind,
                                                               bool is_present) {
  modify_channel(breaker).position_failures.set_failure(kind, is_present);
  return breaker;
}

std::uint8_t StatePublisher::read_open_disconnectors(const CurrentChannel& channel) const {
  std::uint8_t bits = 0;
  for (std::size_t index = 0; index < channel.disconnectors.size(); ++index) {
    const SwitchIndex disconnector = channel.disconnectors[index];
    if (disconnector_failures_[disconnector].reads_open(solver_.is_switch_closed(disconnector))) {
      bits |= 1U << index;
    }
  }
  return bits;
}

void StatePublisher::set_trip_inputs(TerminalId breaker, TripInputCause cause, bool is_present) {
  CurrentChannel& channel = modify_channel(breaker);
  channel.failed_input_mask = 1U << (to_underlying(breaker) % kSimulatedTripInputCount);
  int& failure_count = cause == TripInputCause::stuck_input ? channel.stuck_input_count : channel.lost_input_count;
  (cause == TripInputCause::relay_trip ? channel.relay_trip_count : failure_count) += is_present ? 1 : -1;
}

void StatePublisher::set_feeder_fault_current(TerminalId terminal, const ThreePhase& current) {
  if (currents_[to_underlying(terminal)].feeder_fault_current != current) {
    modify_channel(terminal).feeder_fault_current = current;
  }
}

void StatePublisher::set_clock_offset(NodeId substation, Duration offset) {
  Station& station = stations_.at(to_underlying(substation));
  station.clock_offset = offset;
  station.is_update_forced = true;
}

void StatePublisher::restrict_updates(std::optional<AreaId> area) {
  for (std::size_t index = 0; index < stations_.size(); ++index) {
    stations_[index].is_published = get_node(plan_, static_cast<NodeId>(index)).area == area;
  }
}

void StatePublisher::publish_changes(Tick effective_tick, const ChangeTolerance& tolerance,
                                     const UpdateHandler& handle_update) {
  update_.effective_tick = effective_tick;
  // A breaker interrupts at a current zero, and leaves no offset. Only if all offsets end together do they still sum to
  // zero in every zone.
  const bool ends_offsets = !has_dc_offsets_ || has_breaker_opened();
  for (std::size_t index = 0; index < stations_.size(); ++index) {
    Station& station = stations_[index];
    if (!station.is_published) {
      // has_forced_update() and has_breaker_opened() cover the whole grid.
      station.is_update_forced = false;
      for (const TerminalId terminal : plan_.substation_terminals[index]) {
        currents_[to_underlying(terminal)].is_breaker_closed = solver_.is_breaker_closed(terminal);
      }
      continue;
    }
    if (std::exchange(station.is_update_forced, false) || has_changed(index, tolerance) ||
        (ends_offsets && station.dc_offset_pu * station.compute_offset_decay(effective_tick) > kNegligibleOffsetPu)) {
      update_.substation = static_cast<NodeId>(index);
      update_.clock_offset = station.clock_offset;
      fill_channels(index, !ends_offsets);
      handle_update(update_);
    }
  }
}

bool StatePublisher::has_breaker_opened() const {
  for (std::size_t index = 0; index < currents_.size(); ++index) {
    if (currents_[index].is_breaker_closed && !solver_.is_breaker_closed(static_cast<TerminalId>(index))) {
      return true;
    }
  }
  return false;
}

bool StatePublisher::has_changed(std::size_t station_index, const ChangeTolerance& tolerance) const {
  const auto has_voltage_changed = [&](BusId bus) {
    return exceeds_tolerance(solver_.get_voltage(to_underlying(bus)), voltages_[to_underlying(bus)].published,
                             tolerance.voltage_pu, 0);
  };
  const auto has_terminal_changed = [&](TerminalId terminal) {
    const CurrentChannel& channel = currents_[to_underlying(terminal)];
    return channel.is_breaker_closed != solver_.is_breaker_closed(terminal) ||
           channel.open_disconnectors != read_open_disconnectors(channel) ||
           exceeds_tolerance(solver_.get_current(terminal), channel.published, tolerance.current_pu,
                             tolerance.current_fraction);
  };
  return std::ranges::any_of(plan_.substation_buses[station_index], has_voltage_changed) ||
         std::ranges::any_of(plan_.substation_terminals[station_index], has_terminal_changed);
}

void StatePublisher::fill_channels(std::size_t station_index, bool has_dc_offsets) {
  update_.channels.clear();
  for (const BusId bus : plan_.substation_buses[station_index]) {
    VoltageChannel& channel = voltages_[to_underlying(bus)];
    channel.published = solver_.get_voltage(to_underlying(bus));
    update_.channels.push_back(encode_phasors(channel.gains.apply_gains(to_phase_values(channel.published))));
  }
  const Tick tick = update_.effective_tick;
  Station& station = stations_[station_index];
  const bool is_continuous = has_dc_offsets && station.last_effective_tick;
  const double dc_decay = is_continuous ? station.compute_offset_decay(tick) : 0;
  const Phasor carrier = is_continuous ? compute_carrier(get_state_start(tick), plan_.grid.frequency_hz) : 0;
  station.last_effective_tick = tick;
  station.dc_offset_pu = 0;
  for (const TerminalId terminal : plan_.substation_terminals[station_index]) {
    CurrentChannel& channel = currents_[to_underlying(terminal)];
    channel.published = solver_.get_current(terminal);
    channel.is_breaker_closed = solver_.is_breaker_closed(terminal);
    channel.open_disconnectors = read_open_disconnectors(channel);
    channel.unknown_disconnectors = 0;
    for (std::size_t index = 0; index < channel.disconnectors.size(); ++index) {
      const bool is_missing = disconnector_failures_[channel.disconnectors[index]].missing_count > 0;
      channel.unknown_disconnectors |= is_missing ? 1U << index : 0;
    }
    update_.channels.push_back(channel.advance_state(dc_decay, carrier));
    station.dc_offset_pu =
        std::max({station.dc_offset_pu, std::ranges::max(channel.dc_offsets), -std::ranges::min(channel.dc_offsets)});
  }
}

}  // namespace wabp
