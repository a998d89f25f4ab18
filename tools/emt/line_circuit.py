"""Lines and cables as coupled pi sections, with their compensation."""

import itertools
import math

import numpy as np

from .arrays import Array
from .circuit import GROUND, Circuit, make_phase_nodes
from .line_constants import PhaseConstants, compute_phase_constants, compute_sequence_constants
from .networks import CableDesign
from .scenario import Scenario

MAX_OVERHEAD_SECTION_KM = 20
MAX_CABLE_SECTION_KM = 5
# In parallel with each section's inductance. Approximates the skin effect: about 100/s of damping at 1 kHz.
DAMPING_OHM_PER_KM = 200


def add_couplings(circuit: Circuit, inductors: list[str], matrix: Array) -> None:
    for row, column in itertools.combinations(range(len(inductors)), 2):
        coupling = matrix[row, column] / math.sqrt(matrix[row, row] * matrix[column, column])
        circuit.add_element("K", inductors[row], inductors[column], coupling)


def add_overhead_section(circuit: Circuit, starts: list[str], ends: list[str], constants: PhaseConstants,
                         length_km: float, omega: float) -> None:
    # The earth return is an inductance in parallel with 3 times its reactance, coupled to every conductor. It has
    # Carson's resistance at the nominal frequency, and more above.
    earth_reactance = constants.return_ohm / 0.3
    matrix = np.full((len(starts) + 1,) * 2, earth_reactance)
    matrix[:-1, :-1] = constants.reactance_ohm + 0.1 * earth_reactance
    matrix *= length_km / omega
    inductors = []
    for index, (start, end) in enumerate(zip(starts, ends)):
        middle = circuit.make_node()
        circuit.add_element("R", start, middle, constants.conductor_ohm * length_km)
        inductors.append(circuit.add_element("L", middle, end, matrix[index, index]))
        circuit.add_element("R", middle, end, DAMPING_OHM_PER_KM * length_km)
    earth = circuit.make_node()
    inductors.append(circuit.add_element("L", earth, GROUND, matrix[-1, -1]))
    circuit.add_element("R", earth, GROUND, 3 * earth_reactance * length_km)
    add_couplings(circuit, inductors, matrix)


def add_cable_section(circuit: Circuit, starts: list[str], ends: list[str], constants: PhaseConstants,
                      length_km: float, omega: float) -> None:
    # The voltage of `sheath` is the sum of the conductors' currents times the resistance of the sheaths.
    sheath, inductors = circuit.make_node(), []
    circuit.add_element("R", sheath, GROUND, constants.return_ohm * length_km)
    matrix = constants.reactance_ohm * length_km / omega
    for index, (start, end) in enumerate(zip(starts, ends)):
        inner, middle = circuit.make_node(), circuit.make_node()
        circuit.add_element("F", GROUND, sheath, circuit.add_element("E", start, inner, sheath, GROUND, 1), 1)
        circuit.add_element("R", inner, middle, constants.conductor_ohm * length_km)
        inductors.append(circuit.add_element("L", middle, end, matrix[index, index]))
        circuit.add_element("R", middle, end, DAMPING_OHM_PER_KM * length_km)
    add_couplings(circuit, inductors, matrix)


def add_shunt_section(circuit: Circuit, nodes: list[str], capacitance: Array) -> None:
    for index, node in enumerate(nodes):
        circuit.add_element("C", node, GROUND, capacitance[index].sum())
    for row, column in itertools.combinations(range(len(nodes)), 2):
        if capacitance[row, column]:
            circuit.add_element("C", nodes[row], nodes[column], -capacitance[row, column])


def add_series_capacitor(circuit: Circuit, scenario: Scenario, starts: list[str]) -> list[str]:
    """Adds capacitors with varistors that conduct above 2.2 times the rated voltage. Returns the far nodes."""
    ends = [circuit.make_node() for _ in starts]
    limit = 2.2 * 2**0.5 * 1000 * scenario.network.current_scale * scenario.series_capacitor_ohm
    for start, end in zip(starts, ends):
        circuit.add_element("C", start, end, 1 / (scenario.network.omega * scenario.series_capacitor_ohm))
        circuit.add_element("B", start, end, f"I=uramp(v({start},{end})-{limit})-uramp(v({end},{start})-{limit})")
    return ends


def make_end_nodes(names: list[str], end: str) -> list[str]:
    return [node for name in names for node in make_phase_nodes(f"{name}_{end}")]


def add_segment(circuit: Circuit, scenario: Scenario, names: list[str], segment: int) -> dict[int, list[str]]:
    network, line = scenario.network, scenario.network.lines[names[0]]
    constants = compute_phase_constants(network, names, scenario.is_transposed)
    add_section, max_section_km = ((add_cable_section, MAX_CABLE_SECTION_KM) if isinstance(line.design, CableDesign)
                                   else (add_overhead_section, MAX_OVERHEAD_SECTION_KM))
    faults = {index: fault for index, fault in enumerate(scenario.faults)
              if fault.element in names and fault.segment == segment}
    has_capacitor = names == [network.long_line] and scenario.series_capacitor_ohm > 0
    boundaries = sorted({0, 1, 0.5 if has_capacitor else 0, *(fault.position for fault in faults.values())})
    nodes, last_nodes = (make_end_nodes(names, end) for end in line.segment_ends[segment])
    fault_nodes: dict[int, list[str]] = {}
    for start, end in itertools.pairwise(boundaries):
        section_count = math.ceil((end - start) * line.segments_km[segment] / max_section_km)
        section_km = (end - start) * line.segments_km[segment] / section_count
        add_shunt_section(circuit, nodes, constants.capacitance_f * section_km / 2)
        for index in range(section_count):
            is_last = index == section_count - 1
            following = last_nodes if is_last and end == 1 else [circuit.make_node() for _ in nodes]
            add_section(circuit, nodes, following, constants, section_km, network.omega)
            add_shunt_section(circuit, following, constants.capacitance_f * section_km / (2 if is_last else 1))
            nodes = following
        fault_nodes |= {index: nodes[3 * names.index(fault.element):][:3]
                        for index, fault in faults.items() if fault.position == end}
        if has_capacitor and end == 0.5:
            nodes = add_series_capacitor(circuit, scenario, nodes)
    return fault_nodes


def add_lines(circuit: Circuit, scenario: Scenario, names: list[str]) -> dict[int, list[str]]:
    """Adds the coupled lines `names`. Returns the phase nodes of their faults, by index in `scenario.faults`."""
    network, line = scenario.network, scenario.network.lines[names[0]]
    fault_nodes: dict[int, list[str]] = {}
    for segment in range(len(line.segments_km)):
        fault_nodes |= add_segment(circuit, scenario, names, segment)
    for node in (node for bus in line.buses for node in make_end_nodes(names, bus)):
        # Discharges the leakage through an open contact.
        circuit.add_element("R", node, GROUND, 1e8)
        if names == [network.long_line] and scenario.line_reactor_share:
            susceptance = compute_sequence_constants(network, names[0]).positive_siemens
            reactor_ohm = 2 / (scenario.line_reactor_share * susceptance)
            circuit.add_series(node, GROUND, R=reactor_ohm / 300, L=reactor_ohm / network.omega)
    return fault_nodes
