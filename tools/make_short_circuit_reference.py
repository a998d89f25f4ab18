"""Writes tests/testbed/power/data/short_circuits.json: a grid, and its fault currents according to power-grid-model.

Needs a Python that has power-grid-model, for example from `micromamba create -p ENV -c conda-forge power-grid-model`.
"""

import importlib.metadata
import itertools
import json
import math
from pathlib import Path
from typing import Any

import power_grid_model as pgm

Record = dict[str, Any]

BASE_VA = 100e6
FREQUENCY_HZ = 50
BUS_KV = [380, 380, 380, 220, 220, 220, 110, 110, 20, 110, 30, 110, 20]
FAULT_CODES = {
    "abc": (pgm.FaultType.three_phase, pgm.FaultPhase.abc),
    "ag": (pgm.FaultType.single_phase_to_ground, pgm.FaultPhase.a),
    "bc": (pgm.FaultType.two_phase, pgm.FaultPhase.bc),
    "bcg": (pgm.FaultType.two_phase_to_ground, pgm.FaultPhase.bc),
}
WINDINGS = {"grounded_wye": pgm.WindingType.wye_n, "wye": pgm.WindingType.wye, "delta": pgm.WindingType.delta}


def make_line(buses: list[int], lengths_km: list[float]) -> Record:
    base_ohm = (BUS_KV[buses[0]] * 1e3) ** 2 / BASE_VA
    sections = [
        {
            "impedance_pu": [0.04 * length / base_ohm, 0.32 * length / base_ohm],
            "zero_sequence_impedance_pu": [0.2 * length / base_ohm, 1.0 * length / base_ohm],
            "susceptance_pu": 3.6e-6 * length * base_ohm,
            "zero_sequence_susceptance_pu": 2.2e-6 * length * base_ohm,
        }
        for length in lengths_km
    ]
    return {"kind": "line", "buses": buses, "sections": sections}


def make_transformer(buses: list[int], windings: tuple[str, str], clock_number: int, ratio: float) -> Record:
    section = {"impedance_pu": [0.001, 0.04], "zero_sequence_impedance_pu": [0.001, 0.04]}
    return {"kind": "transformer", "buses": buses, "sections": [section], "ratio": ratio,
            "from_winding": windings[0], "to_winding": windings[1], "clock_number": clock_number}


def make_three_winding_transformer(buses: list[int], windings: tuple[str, str, str], clock_numbers: tuple[int, int],
                                   reactances: tuple[float, float, float]) -> Record:
    """`reactances` are those of the star equivalent's arms."""
    sections = [{key: [reactance / 40, reactance] for key in ("impedance_pu", "zero_sequence_impedance_pu")}
                for reactance in reactances]
    return {**make_transformer(buses, windings[:2], clock_numbers[0], 1.0), "sections": sections,
            "third_winding": {"winding": windings[2], "clock_number": clock_numbers[1], "rating_mva": 0}}


def make_source(bus: int, reactance: float) -> Record:
    return {"bus": bus, "subtransient_impedance_pu": [reactance / 20, reactance],
            "zero_sequence_impedance_pu": [reactance / 40, reactance / 2]}


BRANCHES = [
    make_line([0, 1], [90]),
    make_line([0, 1], [95]),
    make_line([1, 2], [60]),
    make_line([0, 2], [120]),
    make_line([3, 4, 5], [30, 45, 12]),
    make_line([3, 4], [70]),
    make_line([6, 7], [25]),
    make_transformer([1, 3], ("grounded_wye", "grounded_wye"), 0, 1.0),
    make_transformer([5, 6], ("delta", "grounded_wye"), 11, 1.05),
    make_transformer([2, 8], ("grounded_wye", "delta"), 5, 0.975),
    make_transformer([4, 9], ("grounded_wye", "grounded_wye"), 6, 1.0),
    make_three_winding_transformer([0, 5, 10], ("grounded_wye", "grounded_wye", "delta"), (0, 11),
                                   (0.03, -0.004, 0.09)),
    make_three_winding_transformer([3, 12, 11], ("grounded_wye", "delta", "grounded_wye"), (5, 6), (0.05, 0.07, 0.01)),
]
SOURCES = [make_source(0, 0.008), make_source(2, 0.03), make_source(4, 0.05)]


class ReferenceNetwork:
    """The grid as power-grid-model components. A line is split at its fault."""

    def __init__(self, case: Record) -> None:
        self.case = case
        self.identifiers = itertools.count()
        self.components: dict[str, list[Record]] = {}
        # The component, identifier and side of each branch end, in the order of the grid's terminals.
        self.terminals: list[tuple[str, int, str]] = []
        for base_kv in BUS_KV:
            self.add_component("node", u_rated=base_kv * 1e3)
        for source in SOURCES:
            self.add_component("source", node=source["bus"], status=1, u_ref=1, u_ref_angle=0, rx_ratio=0.05,
                               z01_ratio=0.5, sk=BASE_VA / math.hypot(*source["subtransient_impedance_pu"]))
        for index, branch in enumerate(BRANCHES):
            statuses = [int(case.get("open_end") != [index, end]) for end in range(len(branch["buses"]))]
            if branch["kind"] == "line":
                self.add_line(index, statuses)
            elif "third_winding" in branch:
                self.add_three_winding_transformer(branch, statuses)
            else:
                self.add_transformer(branch, statuses)
        for fault in case["faults"]:
            if "bus" in fault:
                self.add_fault(fault["bus"])

    def add_component(self, kind: str, **attributes: Any) -> int:
        identifier = next(self.identifiers)
        self.components.setdefault(kind, []).append({"id": identifier, **attributes})
        return identifier

    def add_fault(self, node: int) -> None:
        fault_type, fault_phase = FAULT_CODES[self.case["type"]]
        self.add_component("fault", status=1, fault_object=node, fault_type=fault_type, fault_phase=fault_phase,
                           r_f=self.case["resistance_ohm"], x_f=0)

    def add_line(self, index: int, statuses: list[int]) -> None:
        branch = BRANCHES[index]
        voltage = BUS_KV[branch["buses"][0]] * 1e3
        junction = self.add_component("node", u_rated=voltage)
        position = 0.5
        for fault in self.case["faults"]:
            if fault.get("branch") == index:
                position = fault["position"]
                self.add_fault(junction)
        fractions = [position, 1 - position] if len(statuses) == 2 else [1.0] * len(statuses)
        for bus, section, fraction, status in zip(branch["buses"], branch["sections"] * 2, fractions, statuses):
            ohms = fraction * voltage**2 / BASE_VA
            farads = fraction * BASE_VA / voltage**2 / (math.tau * FREQUENCY_HZ)
            r1, x1, r0, x0 = (part * ohms for part in section["impedance_pu"] + section["zero_sequence_impedance_pu"])
            identifier = self.add_component(
                "line", from_node=bus, to_node=junction, from_status=status, to_status=1, r1=r1, x1=x1, r0=r0, x0=x0,
                c1=section["susceptance_pu"] * farads, c0=section["zero_sequence_susceptance_pu"] * farads,
                tan1=0, tan0=0)
            self.terminals.append(("line", identifier, "from"))

    def add_transformer(self, branch: Record, statuses: list[int]) -> None:
        from_bus, to_bus = branch["buses"]
        resistance, reactance = branch["sections"][0]["impedance_pu"]
        identifier = self.add_component(
            "transformer", from_node=from_bus, to_node=to_bus, from_status=statuses[0], to_status=statuses[1],
            u1=BUS_KV[from_bus] * 1e3 * branch["ratio"], u2=BUS_KV[to_bus] * 1e3, sn=BASE_VA,
            uk=math.hypot(resistance, reactance), pk=resistance * BASE_VA, i0=0, p0=0, clock=branch["clock_number"],
            winding_from=WINDINGS[branch["from_winding"]], winding_to=WINDINGS[branch["to_winding"]],
            tap_side=0, tap_pos=0, tap_min=0, tap_max=0, tap_size=0)
        self.terminals += [("transformer", identifier, "from"), ("transformer", identifier, "to")]

    def add_three_winding_transformer(self, branch: Record, statuses: list[int]) -> None:
        third = branch["third_winding"]
        attributes: Record = {"clock_12": branch["clock_number"], "clock_13": third["clock_number"]}
        windings = (branch["from_winding"], branch["to_winding"], third["winding"])
        for side, (bus, status, winding) in enumerate(zip(branch["buses"], statuses, windings), start=1):
            attributes |= {f"node_{side}": bus, f"status_{side}": status, f"u{side}": BUS_KV[bus] * 1e3,
                           f"sn_{side}": BASE_VA, f"winding_{side}": WINDINGS[winding]}
        arms = [complex(*section["impedance_pu"]) for section in branch["sections"]]
        for first, second in itertools.combinations(range(3), 2):
            impedance = arms[first] + arms[second]
            attributes |= {f"uk_{first + 1}{second + 1}": abs(impedance),
                           f"pk_{first + 1}{second + 1}": impedance.real * BASE_VA}
        identifier = self.add_component("three_winding_transformer", **attributes, i0=0, p0=0, tap_side=0, tap_pos=0,
                                        tap_min=0, tap_max=0, tap_size=0)
        self.terminals += [("three_winding_transformer", identifier, side) for side in "123"]

    def compute_terminal_currents(self) -> list[list[list[float]]]:
        """Returns the real and imaginary part, in per unit, of each phase current of each branch end."""
        dataset = {kind: pgm.initialize_array("input", kind, len(rows)) for kind, rows in self.components.items()}
        for kind, rows in self.components.items():
            for attribute in rows[0]:
                dataset[kind][attribute] = [row[attribute] for row in rows]
        # Above 1 kV, the minimum voltage factor of IEC 60909 is 1.
        output = pgm.PowerGridModel(dataset, system_frequency=FREQUENCY_HZ).calculate_short_circuit(
            short_circuit_voltage_scaling=pgm.ShortCircuitVoltageScaling.minimum)
        currents = []
        for (kind, identifier, side), bus in zip(self.terminals, (bus for item in BRANCHES for bus in item["buses"])):
            row = output[kind][output[kind]["id"] == identifier][0]
            magnitudes = row[f"i_{side}"] * math.sqrt(3) * BUS_KV[bus] * 1e3 / BASE_VA
            currents.append([[round(magnitude * math.cos(angle), 3), round(magnitude * math.sin(angle), 3)]
                             for magnitude, angle in zip(magnitudes, row[f"i_{side}_angle"])])
        return currents


def make_cases() -> list[Record]:
    situations: list[Record] = [
        {"faults": [{"bus": 1}]},
        {"faults": [{"bus": 9}]},
        {"faults": [{"branch": 0, "position": 0.15}]},
        {"faults": [{"branch": 4, "position": 0.5}]},
        {"faults": [{"branch": 6, "position": 0.8}]},
        {"faults": [{"branch": 2, "position": 0.7}], "open_end": [2, 1]},
        {"faults": [{"branch": 1, "position": 0.6}, {"branch": 5, "position": 0.3}, {"bus": 7}]},
        {"faults": [{"bus": 11}]},
        {"faults": [{"bus": 5}], "open_end": [11, 0]},
    ]
    cases = [{"type": fault_type, "resistance_ohm": resistance, **situation}
             for situation in situations for fault_type in FAULT_CODES for resistance in (0, 20)]
    # A delta winding feeds no fault to ground.
    return cases + [{"type": fault_type, "resistance_ohm": 0, "faults": [{"bus": bus}]}
                    for bus in (10, 12) for fault_type in ("abc", "bc")]


def main() -> None:
    header = {
        "version": 1,
        "reference": f"power-grid-model {importlib.metadata.version('power-grid-model')}",
        "relative_tolerance": 0.01,
        "absolute_tolerance_pu": 0.01,
        "grid": {"frequency_hz": FREQUENCY_HZ, "branches": BRANCHES, "sources": SOURCES,
                 "buses": [{"substation": index, "base_kv": base_kv} for index, base_kv in enumerate(BUS_KV)]},
    }
    lines = [json.dumps({**case, "currents_pu": ReferenceNetwork(case).compute_terminal_currents()},
                        separators=(",", ":")) for case in make_cases()]
    path = Path(__file__).parent.parent / "tests/testbed/power/data/short_circuits.json"
    path.write_text(json.dumps(header).removesuffix("}") + ', "cases": [\n' + ",\n".join(lines) + "\n]}\n")


if __name__ == "__main__":
    main()
