#include "protection/rule/line_model.hpp"

#include <numbers>

namespace wabp {
namespace {

constexpr Phasor kNearSourceImpedance{0.005, 0.05};
constexpr Phasor kLineImpedance{0.01, 0.1};
constexpr std::size_t kFilterTickCount = 17;

ZoneTerminal make_terminal(std::uint32_t id) { return {TerminalId{id}, static_cast<NodeId>(id % 2)}; }

ZoneConfig make_zone(ZoneId id, ZoneKind kind, const std::vector<ZoneTerminal>& terminals,
                     const ZoneSettings& settings) {
  return {.id = id, .kind = kind, .terminals = terminals, .breakers = terminals, .settings = settings};
}

}  // namespace

ThreePhase make_balanced(Phasor phase_a) {
  const Phasor rotation = std::polar(1.0, 2 * std::numbers::pi / 3);
  return {phase_a, phase_a / rotation, phase_a * rotation};
}

MasterConfig make_line_master_config(const ZoneSettings& line_settings) {
  return {.zones = {make_zone(kLineZone, ZoneKind::line, {make_terminal(0), make_terminal(1)}, line_settings),
                    make_zone(kBusZones[0], ZoneKind::bus, {make_terminal(0), make_terminal(2)}, kDefaultBusSettings),
                    make_zone(kBusZones[1], ZoneKind::bus, {make_terminal(1), make_terminal(3)}, kDefaultBusSettings),
                    make_zone(kBreakerFailureZone, ZoneKind::breaker_failure, {make_terminal(0)}, {})}};
}

SubstationConfig make_line_substation_config(std::size_t end, const ZoneSettings& line_settings) {
  const auto bus = static_cast<BusId>(end);
  return {.id = static_cast<NodeId>(end),
          .buses = {{.id = bus}},
          .terminals = {{.id = static_cast<TerminalId>(end),
                         .bus = bus,
                         .impedance = BranchImpedance{kLineImpedance.real(), kLineImpedance.imag(),
                                                      kLineImpedance.real(), kLineImpedance.imag()}},
                        {.id = static_cast<TerminalId>(end + 2), .kind = TerminalKind::feeder, .bus = bus}},
          .zones = make_line_master_config(line_settings).zones};
}

LineModel::LineModel(const ZoneSettings& line_settings, const LineState& initial_state)
    : state(initial_state),
      config_(make_line_master_config(line_settings)),
      monitors_{StationMonitor(make_line_substation_config(0, line_settings)),
                StationMonitor(make_line_substation_config(1, line_settings))} {
  advance_time(128ms);
}

LineModel::Channels LineModel::solve_circuit() const {
  const ThreePhase near_sources = make_balanced(std::polar(1.0, state.load_angle_radians));
  const ThreePhase far_sources = make_balanced(state.far_source_voltage);
  Channels channels;
  for (std::size_t phase = 0; phase < 3; ++phase) {
    const Phasor near_impedance =
        1.0 / (1.0 / kNearSourceImpedance + state.bus_fault_pu[phase] + state.external_fault_pu[phase]);
    const Phasor near_source = near_sources[phase] * near_impedance / kNearSourceImpedance;
    const Phasor near_path = 1.0 / (near_impedance + state.fault_position * kLineImpedance);
    const Phasor far_path = (state.is_far_end_open ? 0.0 : 1.0) /
                            (state.far_source_impedance + (1 - state.fault_position) * kLineImpedance);
    const Phasor fault_voltage =
        (near_source * near_path + far_sources[phase] * far_path) / (near_path + far_path + state.line_fault_pu[phase]);
    const Phasor near_current = state.is_closed ? (near_source - fault_voltage) * near_path : 0;
    const Phasor far_current = state.is_closed ? (far_sources[phase] - fault_voltage) * far_path : 0;
    const Phasor near_voltage = near_source - near_impedance * near_current;
    channels[0][phase] = state.vt_gain * near_voltage;
    channels[1][phase] = state.line_ct_gain * near_current;
    channels[2][phase] = -state.feeder_ct_gain * (near_current + state.bus_fault_pu[phase] * near_voltage);
    channels[3][phase] = far_sources[phase] - state.far_source_impedance * far_current;
    channels[4][phase] = far_current;
    channels[5][phase] = -far_current;
  }
  channels[1][0] *= state.phase_a_ct_gain;
  channels[2][0] *= state.phase_a_ct_gain;
  return channels;
}

LineModel::Channels LineModel::filter_channels() {
  filter_.push_front(solve_circuit());
  filter_.resize(kFilterTickCount, filter_.front());
  const double angle =
      2 * std::numbers::pi * frequency_deviation_hz * to_milliseconds(next_tick_.time_since_epoch()) / 1000;
  const Phasor weight = std::polar(1.0 / kFilterTickCount, angle);
  Channels average{};
  for (const Channels& channels : filter_) {
    for (std::size_t channel = 0; channel < average.size(); ++channel) {
      average[channel] = subtract_phasors(average[channel], scale_phasors(channels[channel], -weight));
    }
  }
  return average;
}

std::vector<LineRecords> LineModel::advance_time(std::chrono::milliseconds duration) {
  std::vector<LineRecords> history;
  for (const Tick end_tick = next_tick_ + duration; next_tick_ < end_tick; next_tick_ += 1ms) {
    const Channels channels = filter_channels();
    LineRecords& current = history.emplace_back(LineRecords{.tick = next_tick_});
    for (std::size_t end = 0; end < monitors_.size(); ++end) {
      const bool is_closed =
          state.fixed_positions[end].value_or(state.is_closed && !(end == 1 && state.is_far_end_open));
      Measurement measurement{next_tick_,
                              {{channels[3 * end], true}},
                              {{{channels[3 * end + 1], true, 0, filter_.front()[3 * end + 1]}, is_closed},
                               {{channels[3 * end + 2], true, 0, filter_.front()[3 * end + 2]}}}};
      measurement.terminals[0].is_valid = end == 1 || state.are_line_cores_valid;
      for (TerminalMeasurement& terminal : measurement.terminals) {
        terminal.second_core = state.has_second_cores ? std::optional<CoreMeasurement>(terminal) : std::nullopt;
      }
      for (const TerminalRecord& record : monitors_[end].process_measurement(measurement, is_clock_good || end == 1)) {
        current.records[to_underlying(record.terminal)] = record;
      }
    }
  }
  return history;
}

RuleResult LineModel::evaluate_rule(ZoneId zone, const LineRecords& records) const {
  const ZoneConfig& config = config_.zones[to_underlying(zone)];
  std::vector<const TerminalRecord*> pointers;
  pointers.reserve(config.terminals.size());
  for (const ZoneTerminal& member : config.terminals) {
    pointers.push_back(&records.records[to_underlying(member.terminal)]);
  }
  return evaluate_zone(zone, config.kind, config.settings, records.tick, pointers);
}

std::vector<Window> LineModel::collect_trips(ZoneId zone, std::chrono::milliseconds duration) {
  std::vector<Window> windows;
  for (const LineRecords& records : advance_time(duration)) {
    if (const RuleResult result = evaluate_rule(zone, records); result.is_trip) {
      windows.push_back(*result.window);
    }
  }
  return windows;
}

bool LineModel::has_any_trip(std::chrono::milliseconds duration) {
  bool has_trip = false;
  for (const LineRecords& records : advance_time(duration)) {
    for (const ZoneConfig& zone : config_.zones) {
      has_trip |= evaluate_rule(zone.id, records).is_trip;
    }
  }
  return has_trip;
}

}  // namespace wabp
