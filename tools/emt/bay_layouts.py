"""Turns two buses of a simulated scenario into a ring bus and a ring or breaker-and-a-half station.

The switchgear is too short to change any current outside it, so its breakers' currents follow from Kirchhoff's laws.
Two diameters between two busbars are a ring too, in which the busbars are nodes without a line or transformer.
"""

import dataclasses
from functools import cached_property
from random import Random
from typing import Any, NamedTuple

import numpy as np

from .arrays import Array
from .networks import FEEDER, TRANSFORMER, Network, Terminal, format_terminal, get_substation
from .primary import Waveforms
from .scenario import NEVER_S, Breaker, Scenario
from .scenario_parts import STATUS_DELAY_S

# The faster of a bay's two breakers parts up to this much earlier. The slower one interrupts the circuit's current.
MAX_OPENING_SCATTER_S = 0.015


class Station(NamedTuple):
    bus: str
    # The element at each node, in the order of the ring; None for the second busbar. The feeder is first.
    elements: list[str | None]
    # Of each breaker's path, relative to the others. Breaker i joins the nodes i and i + 1.
    impedances: list[float]
    # The breaker that is open for maintenance.
    open_index: int | None

    def get_node(self, index: int) -> str:
        index %= len(self.elements)
        return f"{self.bus}N{index}" if index else self.bus

    def get_terminal(self, index: int) -> Terminal:
        return f"CB{index % len(self.elements)}", self.bus

    def is_reversed(self, index: int) -> bool:
        """A CT points from a busbar into its line or transformer."""
        return self.elements[(index + 1) % len(self.elements)] in (FEEDER, None)


@dataclasses.dataclass(frozen=True)
class BayNetwork(Network):
    ct_terminals: tuple[Terminal, ...] = ()

    @cached_property
    def terminals(self) -> list[Terminal]:
        return list(self.ct_terminals)


def get_station_buses(network: Network) -> tuple[str, ...]:
    """Returns the ends of the double circuit: the strongest source's bus, and the transformer's."""
    return network.lines[network.parallel_lines[0]].buses


def draw_station(generator: Random, scenario: Scenario, bus: str) -> Station:
    branches: list[str | None] = [name for name, buses in scenario.network.branch_buses.items() if bus in buses]
    generator.shuffle(branches)
    if len(branches) == 4 and generator.random() < 0.7:
        branches.insert(2, None)
    elements, zone = [FEEDER, *branches], scenario.faults[0].zone
    # With another breaker open, clearing the fault would split the ring, which the simulated circuit does not do.
    candidates = [elements.index(zone) - 1, elements.index(zone)] if zone and zone in elements else range(len(elements))
    return Station(bus, elements, [generator.uniform(0.5, 2) for _ in elements],
                   generator.choice(candidates) if generator.random() < 0.4 else None)


def make_bay_network(network: Network, stations: list[Station]) -> BayNetwork:
    nodes = {(element, station.bus): station.get_node(index)
             for station in stations for index, element in enumerate(station.elements) if element and index}

    def move_ends(name: str) -> tuple[str, ...]:
        return tuple(nodes.get((name, bus), bus) for bus in network.branch_buses[name])

    breakers = [(station, index) for station in stations for index in range(len(station.elements))]
    fields: dict[str, Any] = {field.name: getattr(network, field.name) for field in dataclasses.fields(Network)} | {
        "name": f"{network.name}_bays",
        "bus_kv": network.bus_kv | {station.get_node(index): network.line_kv for station, index in breakers},
        "lines": {name: dataclasses.replace(line, buses=move_ends(name)) for name, line in network.lines.items()},
        "transformer_buses": move_ends(TRANSFORMER),
        "ct_terminals": (*(terminal for terminal in network.terminals if terminal not in nodes),
                         *(station.get_terminal(index) for station, index in breakers))}
    return BayNetwork(**fields)


def format_breaker_table(stations: list[Station]) -> str:
    rows = ["name,from,to"]
    for station in stations:
        for index in range(len(station.elements)):
            ends = [station.get_node(index), station.get_node(index + 1)][::-1 if station.is_reversed(index) else 1]
            rows.append(",".join([format_terminal(station.get_terminal(index)), *ends]))
    return "\n".join(rows) + "\n"


def compute_ring_currents(station: Station, outflows: Array, open_index: int | None) -> Array:
    """Both arrays are [node or breaker, phase, sample]. A breaker's current is positive towards the next node."""
    currents = -np.cumsum(outflows, axis=0)
    loop = np.average(currents, axis=0, weights=station.impedances) if open_index is None else currents[open_index]
    return np.asarray(currents - loop)


def simulate_station(generator: Random, scenario: Scenario, waveforms: Waveforms, station: Station,
                     breakers: dict[Terminal, Breaker]) -> tuple[dict[str, Array], dict[Terminal, Array]]:
    """Returns the voltages of the station's nodes and the currents of its CTs. Adds its positions to `breakers`."""
    network, times, count = scenario.network, waveforms.times, len(station.elements)
    voltage = waveforms.voltages[list(network.bus_kv).index(station.bus)]
    voltages = {station.get_node(index): voltage for index in range(count)}
    outflows = np.array([waveforms.currents[network.terminals.index((element, station.bus))] if element else 0 * voltage
                         for element in station.elements])
    currents = compute_ring_currents(station, outflows, station.open_index)
    if station.open_index is not None:
        breakers[station.get_terminal(station.open_index)] = Breaker(open_intervals_s=[(-NEVER_S, NEVER_S)])
    if (zone := scenario.faults[0].zone) and zone in station.elements:
        node_index, cleared = station.elements.index(zone), scenario.breakers[zone, station.bus]
        first, second = sorted(generator.sample([node_index - 1, node_index], 2),
                               key=lambda index: index != station.open_index)
        breakers[station.get_terminal(second)] = cleared
        part_s = cleared.poles[0][0].part_s or NEVER_S
        first_part_s = part_s - generator.uniform(0, MAX_OPENING_SCATTER_S)
        breakers.setdefault(station.get_terminal(first),
                            Breaker(open_intervals_s=[(first_part_s + STATUS_DELAY_S, NEVER_S)]))
        radial_currents = compute_ring_currents(station, outflows, first)
        node_voltage = voltages[station.get_node(node_index)] = voltage.copy()
        for phase in range(3):
            dead_index = find_current_zero(times, outflows[node_index, phase], part_s)
            start = min(find_current_zero(times, currents[first, phase], first_part_s), dead_index)
            currents[:, phase, start:] = radial_currents[:, phase, start:]
            node_voltage[phase, dead_index:] = 0
    return voltages, {station.get_terminal(index): -currents[index] if station.is_reversed(index) else currents[index]
                      for index in range(count)}


def find_current_zero(times: Array, current: Array, start_s: float) -> int:
    start = int(np.searchsorted(times, start_s))
    is_zero = (current[start:] * current[start] <= 0) | (abs(current[start:]) < 1)
    return start + int(is_zero.argmax()) if is_zero.any() else len(times)


def convert_scenario(generator: Random, scenario: Scenario, waveforms: Waveforms,
                     stations: list[Station]) -> tuple[Scenario, Waveforms]:
    network = make_bay_network(scenario.network, stations)
    breakers = {terminal: breaker for terminal, breaker in scenario.breakers.items() if terminal in network.terminals}
    voltages = dict(zip(scenario.network.bus_kv, waveforms.voltages))
    currents = dict(zip(scenario.network.terminals, waveforms.currents))
    for station in stations:
        station_voltages, station_currents = simulate_station(generator, scenario, waveforms, station, breakers)
        voltages |= station_voltages
        currents |= station_currents
    loads_mw = dict.fromkeys(network.bus_kv, 0.0) | scenario.loads_mw
    return (dataclasses.replace(scenario, network=network, breakers=breakers, loads_mw=loads_mw),
            waveforms._replace(voltages=np.array([voltages[bus] for bus in network.bus_kv]),
                               currents=np.array([currents[terminal] for terminal in network.terminals])))


def sum_bay_currents(network: Network, bay_network: Network, stations: list[Station], samples: Array) -> Array:
    """Returns the VTs and first cores of `network`, as a relay with the two CTs of a bay in parallel reads them.

    The relay of a bus reads those sums too, so only its verdicts on lines and transformers are meaningful.
    """
    currents = dict(zip(bay_network.terminals, samples[len(bay_network.bus_kv):]))
    for station in stations:
        onward = [(-1 if station.is_reversed(index) else 1) * currents[station.get_terminal(index)]
                  for index in range(len(station.elements))]
        currents |= {(element, station.bus): onward[index - 1] - onward[index]
                     for index, element in enumerate(station.elements) if element and index}
    return np.array([*samples[:len(network.bus_kv)], *(currents[terminal] for terminal in network.terminals)])


def is_near_station(scenario: Scenario) -> bool:
    """Returns whether the scenario's fault is at one of the converted substations."""
    fault, network = scenario.faults[0], scenario.network
    buses = network.lines[fault.element].buses if fault.kind == "line" else (fault.element,)
    bus = buses[0 if fault.position < 0.5 else -1]
    return len(buses) < 3 and get_substation(bus) in map(get_substation, get_station_buses(network))
