#include "testbed/power/disturbances.hpp"

#include <algorithm>
#include <boost/math/constants/constants.hpp>
#include <memory>

#include "testbed/power/portable_math.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::degree;
using boost::math::double_constants::two_pi;

constexpr double kSwingAmplitude = 60 * degree;
constexpr double kSwingPeriodMs = 1000;
constexpr double kOverloadScale = 1.8;
constexpr double kEnvelopeRampMs = 250;

constexpr Duration kSaturationLength = 150ms;

using StepHandler = std::function<void(Duration elapsed)>;

/// Calls `apply_step` now, then once a cycle, and at the end of `duration`. The sources' one-cycle filter turns these
/// steps into a piecewise-linear trajectory.
void run_steps(PowerSystem& system, Duration duration, StepHandler apply_step, Duration elapsed = {}) {
  if (elapsed == Duration::zero()) {
    system.disturbances.push_back({system.timeline.get_present(), system.timeline.get_present() + duration});
  }
  apply_step(elapsed);
  const Duration interval = std::min<Duration>(get_filter_length(system.plan.grid.frequency_hz), duration - elapsed);
  if (interval > Duration::zero()) {
    system.timeline.schedule_after(interval, [=, &system, handler = std::move(apply_step)] {
      run_steps(system, duration, handler, elapsed + interval);
    });
  }
}

/// Rises from 0 to at most 1, and is 0 again at the end.
double compute_envelope(Duration elapsed, Duration duration) {
  return std::min(1.0, to_milliseconds(std::min(elapsed, duration - elapsed)) / kEnvelopeRampMs);
}

bool is_bus_in_area(const Plan& plan, BusIndex bus, AreaId area) {
  return plan.nodes[plan.grid.buses[bus].substation].area == area;
}

ThreePhase draw_failure_gain(InstrumentFailureKind kind, Random& random) {
  const Phasor failed_gain = kind == InstrumentFailureKind::ct_reversed ? -1 : 0;
  ThreePhase gain = StatePublisher::kUnitGain;
  if (random.draw_bernoulli(0.5)) {
    gain.fill(failed_gain);
  } else {
    gain[random.draw_index(gain.size())] = failed_gain;
  }
  return gain;
}

void saturate_terminal(PowerSystem& system, TerminalId terminal, const FaultAction& action) {
  system.publisher.begin_saturation(terminal, system.load_currents_pu[to_underlying(terminal)],
                                    action.min_time_to_saturate_ms);
  system.timeline.schedule_after(kSaturationLength, [&system, terminal] { system.publisher.end_saturation(terminal); });
}

/// It is not recorded, because it excuses no miss.
void start_trip_input_failure(PowerSystem& system, TerminalId breaker, const InstrumentFailureAction& action) {
  const TripInputCause cause =
      action.kind == InstrumentFailureKind::trip_input_lost ? TripInputCause::lost_input : TripInputCause::stuck_input;
  system.publisher.set_trip_inputs(breaker, cause, true);
  if (action.duration) {
    system.timeline.schedule_after(
        *action.duration, [&system, breaker, cause] { system.publisher.set_trip_inputs(breaker, cause, false); });
  }
}

/// `device` is a disconnector's SwitchIndex or a breaker's TerminalId.
void fail_position_input(PowerSystem& system, auto device, const InstrumentFailureAction& action) {
  const std::optional<TerminalId> terminal = system.publisher.set_position_failure(device, action.kind, true);
  InstrumentFailure failure{terminal.value_or(TerminalId{}), std::string(get_name(action.kind)),
                            system.timeline.get_present()};
  if (action.duration) {
    failure.until = failure.from + *action.duration;
    system.timeline.schedule_after(*action.duration, [&system, device, kind = action.kind] {
      system.publisher.set_position_failure(device, kind, false);
    });
  }
  if (terminal) {
    system.record.instrument_failures.push_back(failure);
  }
}

}  // namespace

void start_power_swing(PowerSystem& system, AreaId area, Duration duration) {
  const GridModel& grid = system.plan.grid;
  std::vector<BusIndex> buses;
  for (const Source& source : grid.sources) {
    if (is_bus_in_area(system.plan, source.bus, area)) {
      buses.push_back(source.bus);
    }
  }
  std::ranges::stable_sort(buses, {},
                           [&](BusIndex bus) { return grid.substations[grid.buses[bus].substation].position.x_km; });
  buses.resize((buses.size() + 1) / 2);
  run_steps(system, duration, [=, &system](Duration elapsed) {
    const double angle = kSwingAmplitude * compute_envelope(elapsed, duration) *
                         make_portable_polar(1, two_pi * to_milliseconds(elapsed) / kSwingPeriodMs).imag();
    for (const BusIndex bus : buses) {
      system.solver.set_source_angle(bus, angle);
    }
  });
}

void start_overload(PowerSystem& system, AreaId area, Duration duration) {
  run_steps(system, duration, [=, &system](Duration elapsed) {
    const double scale = std::lerp(1.0, kOverloadScale, compute_envelope(elapsed, duration));
    for (BusIndex bus = 0; bus < system.plan.grid.buses.size(); ++bus) {
      if (is_bus_in_area(system.plan, bus, area)) {
        system.solver.set_load_scale(bus, scale);
      }
    }
  });
}

void start_instrument_failure(PowerSystem& system, TerminalId terminal, const InstrumentFailureAction& action) {
  if (action.kind == InstrumentFailureKind::trip_input_stuck || action.kind == InstrumentFailureKind::trip_input_lost) {
    start_trip_input_failure(system, terminal, action);
    return;
  }
  const auto set_gain = [&system, terminal, kind = action.kind,
                         core_index = system.core_random.draw_index(kMaxCoreCount),
                         distortion = system.next_distortion++](const ThreePhase& gain) {
    if (kind == InstrumentFailureKind::vt_fuse) {
      system.publisher.set_voltage_gain(to_underlying(get_terminal(system.plan, terminal).config.bus), distortion,
                                        gain);
    } else {
      system.publisher.set_core_gain(terminal, core_index, distortion, gain);
    }
  };
  set_gain(draw_failure_gain(action.kind, system.random));
  InstrumentFailure failure{terminal, std::string(get_name(action.kind)), system.timeline.get_present()};
  if (action.duration) {
    failure.until = failure.from + *action.duration;
    system.timeline.schedule_after(*action.duration, [set_gain] { set_gain(StatePublisher::kUnitGain); });
  }
  system.record.instrument_failures.push_back(failure);
}

void start_open_end(PowerSystem& system, TerminalId terminal, std::optional<Duration> duration) {
  system.switchgear.set_condition(terminal, BreakerCondition::locked_open, true);
  system.switchgear.open_breaker(terminal);
  if (duration) {
    system.timeline.schedule_after(*duration, [&system, terminal] {
      system.switchgear.set_condition(terminal, BreakerCondition::locked_open, false);
    });
  }
}

void start_dc_loss(PowerSystem& system, NodeId substation, std::optional<Duration> duration) {
  const auto set_unpowered = [&system, substation](bool is_unpowered) {
    for (const TerminalId terminal : system.plan.substation_terminals[to_underlying(substation)]) {
      system.switchgear.set_condition(terminal, BreakerCondition::unpowered, is_unpowered);
    }
  };
  set_unpowered(true);
  if (duration) {
    system.timeline.schedule_after(*duration, [set_unpowered] { set_unpowered(false); });
  }
}

void start_position_failure(PowerSystem& system, const InstrumentFailureAction& action) {
  const Plan& plan = system.plan;
  if (const std::optional<SwitchIndex> disconnector = find_disconnector(plan.grid, action.target)) {
    fail_position_input(system, *disconnector, action);
    return;
  }
  if (const std::optional<TerminalId> breaker = find_breaker(plan, action.target)) {
    fail_position_input(system, *breaker, action);
    return;
  }
  const SubstationIndex substation = to_underlying(find_node(plan, action.target).value());
  for (SwitchIndex index = 0; index < plan.grid.switches.size(); ++index) {
    if (const Switch& device = plan.grid.switches[index];
        device.kind == SwitchKind::disconnector && plan.grid.buses[device.buses[0]].substation == substation) {
      fail_position_input(system, index, action);
    }
  }
  for (const TerminalId terminal : plan.substation_terminals[substation]) {
    if (system.circuit.has_breaker(terminal)) {
      fail_position_input(system, terminal, action);
    }
  }
}

void operate_switch(PowerSystem& system, const SwitchAction& action) {
  const std::optional<SwitchIndex> disconnector = find_disconnector(system.plan.grid, action.name);
  const ConnectionIndex connection =
      disconnector ? *disconnector : system.circuit.get_breaker_index(find_breaker(system.plan, action.name).value());
  if (system.switchgear.operate_switch(connection, action.state == SwitchState::closed) &&
      action.position_delay > 0ms) {
    start_position_failure(system, {action.name, InstrumentFailureKind::wrong_position, action.position_delay});
  }
}

void start_ct_saturation(PowerSystem& system, const FaultPlacement& placement, const FaultAction& action) {
  Region region = system.circuit.find_present_region(placement.element);
  std::optional<TerminalId> own_breaker;
  if (is_branch_kind(system.plan.zones[to_underlying(placement.zone)].kind)) {
    own_breaker = placement.terminal;
    saturate_terminal(system, placement.terminal, action);
    const auto [first, second] = system.circuit.get_connection(system.circuit.get_breaker_index(*own_breaker)).vertices;
    region = system.circuit.find_present_region(std::ranges::count(region.vertices, first) > 0 ? second : first);
  }
  const NodeId substation = get_terminal(system.plan, placement.terminal).substation;
  std::erase_if(region.breakers, [&](TerminalId breaker) {
    const PlanTerminal& terminal = get_terminal(system.plan, breaker);
    return is_feeder(terminal) || terminal.substation != substation || breaker == own_breaker;
  });
  const auto strongest = std::ranges::max_element(
      region.breakers, {}, [&](TerminalId breaker) { return system.solver.get_max_phase_current(breaker); });
  if (strongest != region.breakers.end()) {
    saturate_terminal(system, *strongest, action);
  }
}

}  // namespace wabp
