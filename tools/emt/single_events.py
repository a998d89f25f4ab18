"""Draws scenarios with one fault or one switching operation."""

from random import Random

from .line_constants import compute_sequence_constants
from .networks import FEEDER, PHASES, TRANSFORMER, Network, Terminal
from .scenario import NEVER_S, Breaker, Closure, Inverter, Scenario, SwitchedShunt
from .scenario_parts import (FAULT_DURATION_S, add_cleared_fault, draw_closing_times, draw_coupled_steady_state,
                             draw_element, draw_fault, draw_status_time, draw_steady_state, get_fault_kind, open_zone)


def set_breakers_open(scenario: Scenario, terminals: list[Terminal]) -> None:
    for terminal in terminals:
        scenario.breakers[terminal] = Breaker([[Closure(NEVER_S)] for _ in PHASES], [(-NEVER_S, NEVER_S)])


def draw_energisation(generator: Random, scenario: Scenario, terminals: list[Terminal]) -> None:
    """Closes the first of `terminals`. The others stay open."""
    set_breakers_open(scenario, terminals[1:])
    scenario.breakers[terminals[0]] = Breaker(
        [[Closure(close_s)] for close_s in draw_closing_times(generator, scenario.event_s)],
        [(-NEVER_S, draw_status_time(generator, scenario.event_s))])


def draw_harmonics(generator: Random, scenario: Scenario, distortion: float) -> None:
    shares = {3: generator.uniform(0.1, 0.4), 5: 1, 7: generator.uniform(0.3, 0.7), 11: generator.uniform(0, 0.15)}
    scenario.harmonics = [(order, 0.01 * share) for order, share in shares.items()]
    scenario.voltage_distortion = distortion


def draw_condition(generator: Random, scenario: Scenario, scenario_class: str) -> tuple[list[str], list[str]]:
    """Sets the steady state of `scenario_class`. Returns the lines and buses to fault, repeated by their weight."""
    network = scenario.network
    lines, buses, long_line = list(network.lines), list(network.bus_kv), network.long_line
    scenario.is_transposed = scenario_class not in ("untransposed", "field", "through_fault")
    scenario.has_mutual_coupling = scenario_class in ("mutual_coupling", "field", "through_fault")
    if scenario_class == "mutual_coupling":
        lines += network.parallel_lines * 2
    elif scenario_class == "field":
        scenario.frequency_hz += generator.uniform(-0.04, 0.04)
        draw_harmonics(generator, scenario, generator.uniform(0.005, 0.015))
    elif scenario_class == "off_nominal":
        scenario.frequency_hz += generator.choice([-1, 1]) * generator.uniform(0.1, 0.5)
    elif scenario_class == "harmonics":
        draw_harmonics(generator, scenario, generator.uniform(0.03, 0.05))
    elif scenario_class == "line_reactor":
        scenario.line_reactor_share = generator.uniform(0.5, 0.8)
        lines += [long_line] * 3
    elif scenario_class == "series_capacitor":
        reactance_ohm = compute_sequence_constants(network, long_line).positive_ohm.imag
        scenario.series_capacitor_ohm = generator.uniform(0.3, 0.6) * reactance_ohm
        lines += [long_line] * 3
        buses += sorted(network.lines[long_line].buses)
    elif scenario_class == "inverter":
        scenario.inverter = Inverter(power_pu=generator.uniform(0.3, 1))
        short_line, infeed_line = lines[2:4]
        lines = [infeed_line] * 3 + [short_line]
        buses = [network.inverter_bus] * 2 + [network.lines[infeed_line].buses[0]]
        if generator.random() < 0.6:
            set_breakers_open(scenario, network.get_zone_terminals(long_line))
        else:
            lines += [long_line] * 2
    elif scenario_class == "unmetered_load":
        bus = generator.choice(buses)
        scenario.unmetered_loads_mw[bus] = generator.uniform(1, 15)
        lines, buses = [name for name in lines if bus in network.lines[name].buses] or lines, [bus]
    return lines, buses


def draw_single_fault(generator: Random, network: Network, scenario_class: str, index: int) -> Scenario:
    scenario = draw_steady_state(generator, network)
    kind = ("line", FEEDER)[index % 2] if scenario_class == "through_fault" else get_fault_kind(index)
    lines, buses = draw_condition(generator, scenario, scenario_class)
    open_line, open_phase = None, 0
    if scenario_class == "pole_open":
        open_line, open_phase = generator.choice(lines), generator.randrange(3)
        for terminal in network.get_zone_terminals(open_line):
            scenario.get_breaker(terminal).poles[open_phase] = [Closure(NEVER_S)]
    fault = draw_fault(generator, network, kind, draw_element(generator, kind, lines, buses), scenario.event_s,
                       has_arc=scenario_class in ("arc", "field"))
    add_cleared_fault(generator, scenario, fault)
    if scenario_class == "through_fault":
        # The heaviest currents for the CTs of the healthy zones: bolted, and within 10% of a line's end.
        distance = generator.uniform(0.005, 0.1)
        fault.ground_ohm, fault.phase_ohm = generator.uniform(0.01, 1), generator.uniform(0.01, 0.3)
        fault.position = generator.choice([distance, 1 - distance])
    if fault.element == open_line:
        # A fault of the isolated conductor alone carries no current.
        fault.phases = PHASES[(open_phase + generator.choice([1, 2])) % 3] + "g"
    if scenario.inverter and fault.zone in (lines[0], *buses):
        # The inverter stops before the breakers can island it.
        scenario.inverter.stop_s = fault.inception_s + FAULT_DURATION_S
    return scenario


def draw_gradual_fault(generator: Random, network: Network, _scenario_class: str, index: int) -> Scenario:
    """A ground fault's resistance falls to between 35 and 100 ohm within 50 to 800 ms."""
    scenario, kind = draw_coupled_steady_state(generator, network), ("line", "bus", "line", "transformer")[index % 4]
    element = draw_element(generator, kind, list(network.lines), list(network.bus_kv))
    fault = draw_fault(generator, network, kind, element, scenario.event_s)
    fault.phases, fault.phase_ohm, fault.ground_ohm = generator.choice(PHASES) + "g", 0.01, generator.uniform(35, 100)
    fault.rise_s = 0.05 * 16**generator.random()
    scenario.end_s += fault.rise_s
    scenario.faults.append(fault)
    open_zone(generator, scenario, element, fault.inception_s + fault.rise_s)
    return scenario


def draw_switching(generator: Random, network: Network, scenario_class: str, index: int) -> Scenario:
    scenario = draw_coupled_steady_state(generator, network)
    lines = list(network.lines)
    line = network.long_line if scenario_class == "reactor_line_energisation" else lines[index % len(lines)]
    terminals = generator.sample(network.get_zone_terminals(line), len(network.lines[line].buses))
    if scenario_class in ("line_energisation", "reactor_line_energisation", "switch_onto_fault"):
        draw_energisation(generator, scenario, terminals)
    if scenario_class == "reactor_line_energisation":
        scenario.line_reactor_share = generator.uniform(0.5, 0.8)
    elif scenario_class == "switch_onto_fault":
        add_cleared_fault(generator, scenario, draw_fault(generator, network, "line", line, scenario.event_s))
    elif scenario_class == "inrush":
        draw_energisation(generator, scenario, network.get_zone_terminals(TRANSFORMER))
        residual_pu = generator.uniform(0, 0.8)
        scenario.residual_flux_pu = generator.sample([residual_pu, -residual_pu, 0], 3)
    elif scenario_class in ("capacitor_switching", "reactor_switching"):
        sign = 1 if scenario_class == "capacitor_switching" else -1
        scenario.switched_shunt = SwitchedShunt(generator.choice(list(network.bus_kv)),
                                                sign * generator.uniform(40, 120),
                                                draw_closing_times(generator, scenario.event_s))
    elif scenario_class == "pole_opening":
        open_phase = generator.randrange(3)
        for terminal in terminals:
            part_s = scenario.event_s + generator.uniform(0, 0.01)
            scenario.get_breaker(terminal).poles[open_phase] = [Closure(part_s=part_s)]
    return scenario


def draw_overexcitation(generator: Random, network: Network, _scenario_class: str, index: int) -> Scenario:
    """The voltage rises past the knee of the transformer, which is unloaded in half of the scenarios.

    In every fourth scenario the transformer then has a fault.
    """
    scenario = draw_coupled_steady_state(generator, network)
    scenario.frequency_hz -= generator.choice([0, generator.uniform(0, 1.5)])
    scenario.overvoltage_share = generator.uniform(0.2, 0.45)
    scenario.overvoltage_rise_s = generator.choice([0.002, generator.uniform(0.02, 0.2)])
    scenario.end_s += scenario.overvoltage_rise_s
    if index % 2 == 0:
        set_breakers_open(scenario, network.get_zone_terminals(TRANSFORMER)[1:])
    elif index % 4 == 3:
        inception_s = scenario.event_s + scenario.overvoltage_rise_s + generator.uniform(0.05, 0.1)
        add_cleared_fault(generator, scenario, draw_fault(generator, network, "transformer", TRANSFORMER, inception_s))
    return scenario
