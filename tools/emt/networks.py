"""The test networks. Each is a ring of a double circuit, a short line, a third line and a long line."""

import math
from dataclasses import dataclass
from functools import cached_property

BASE_MVA = 100
PHASES = "abc"
FEEDER = "feeder"
TRANSFORMER = "T1"
SAMPLES_PER_CYCLE = 80

# (element, bus)
Terminal = tuple[str, str]


@dataclass(frozen=True)
class OverheadDesign:
    # (x, mean height) of phases A, B and C of each circuit.
    positions_m: tuple[tuple[float, float], ...]
    conductor_ohm_per_km: float
    geometric_mean_radius_m: float
    radius_m: float


@dataclass(frozen=True)
class CableDesign:
    positive_ohm_per_km: complex
    zero_ohm_per_km: complex
    farad_per_km: float


@dataclass(frozen=True)
class Line:
    buses: tuple[str, ...]
    # One length for a line with two ends. Otherwise the length from each bus to the tap.
    segments_km: tuple[float, ...]
    design: OverheadDesign | CableDesign

    @property
    def length_km(self) -> float:
        return sum(self.segments_km)

    @property
    def segment_ends(self) -> list[tuple[str, str]]:
        return [(self.buses[0], self.buses[1])] if len(self.buses) == 2 else [(bus, "tap") for bus in self.buses]


@dataclass(frozen=True)
class Network:
    name: str
    frequency_hz: int
    bus_kv: dict[str, int]
    substation_positions_km: dict[str, tuple[int, int]]
    # In the order of the ring. The first two share their towers.
    lines: dict[str, Line]
    # High side and low side of the YNd1 transformer.
    transformer_buses: tuple[str, str]
    transformer_mva: int
    transformer_reactance_pu: float
    # bus: (mean short-circuit MVA, range of the angle in degrees)
    sources: dict[str, tuple[int, tuple[int, int]]]
    load_range_mw: tuple[int, int]
    inverter_mva: int
    # Multiplies the CT ratios, the noise of the currents and the rated current of a series capacitor.
    current_scale: float

    @cached_property
    def branch_buses(self) -> dict[str, tuple[str, ...]]:
        return {name: line.buses for name, line in self.lines.items()} | {TRANSFORMER: self.transformer_buses}

    @cached_property
    def terminals(self) -> list[Terminal]:
        """In the order of the rows of every current array."""
        return [(name, bus) for name, buses in self.branch_buses.items() for bus in buses] + [
            (FEEDER, bus) for bus in self.bus_kv]

    @property
    def parallel_lines(self) -> list[str]:
        return list(self.lines)[:2]

    @property
    def long_line(self) -> str:
        """The line that some classes compensate with reactors or a series capacitor."""
        return list(self.lines)[-1]

    @property
    def inverter_bus(self) -> str:
        return self.lines[self.long_line].buses[0]

    @property
    def line_kv(self) -> int:
        return self.bus_kv[self.transformer_buses[0]]

    @property
    def omega(self) -> float:
        return 2 * math.pi * self.frequency_hz

    @property
    def record_rate_hz(self) -> int:
        return SAMPLES_PER_CYCLE * self.frequency_hz

    def get_base_current(self, bus: str) -> float:
        """Returns 1 pu in RMS amperes."""
        return BASE_MVA * 1e3 / (math.sqrt(3) * self.bus_kv[bus])

    def get_base_voltage(self, bus: str) -> float:
        """Returns 1 pu in RMS volts, phase to ground."""
        return self.bus_kv[bus] * 1e3 / math.sqrt(3)

    def get_zone_terminals(self, zone: str) -> list[Terminal]:
        return [terminal for terminal in self.terminals if zone in terminal]


def get_substation(bus: str) -> str:
    return bus[0]


def format_terminal(terminal: Terminal) -> str:
    """Returns the name that `wabp plan` gives the terminal."""
    return " at ".join(terminal)


FLAT_230 = OverheadDesign(((-7, 16), (0, 16), (7, 16)), 0.06, 0.0122, 0.0152)
DOUBLE_230 = OverheadDesign(((-4.5, 27), (-5.5, 21), (-4.5, 15), (4.5, 27), (5.5, 21), (4.5, 15)), 0.06, 0.0122, 0.0152)
# The radii are those of a bundle of two conductors, and of four.
FLAT_400 = OverheadDesign(((-11, 19), (0, 19), (11, 19)), 0.03, 0.076, 0.084)
DOUBLE_400 = OverheadDesign(((-11, 29), (-14, 19), (-7.5, 19), (11, 29), (14, 19), (7.5, 19)), 0.028, 0.168, 0.177)
# XLPE, with cross-bonded sheaths that carry the return current.
CABLE_400 = CableDesign(0.014 + 0.19j, 0.12 + 0.08j, 0.22e-6)

NETWORKS = {network.name: network for network in [
    Network(
        name="230kv", frequency_hz=60, bus_kv={"A230": 230, "B230": 230, "B115": 115, "C230": 230, "D230": 230},
        substation_positions_km={"A": (0, 0), "B": (80, 0), "C": (110, 0), "D": (110, 120)},
        lines={"AB1": Line(("A230", "B230"), (80,), DOUBLE_230), "AB2": Line(("A230", "B230"), (80,), DOUBLE_230),
               "BC": Line(("B230", "C230"), (30,), FLAT_230), "CD": Line(("C230", "D230"), (120,), FLAT_230),
               "DA": Line(("D230", "A230"), (200,), FLAT_230)},
        transformer_buses=("B230", "B115"), transformer_mva=200, transformer_reactance_pu=0.12,
        sources={"A230": (8000, (0, 0)), "C230": (3000, (-16, 2)), "D230": (1200, (-14, 8))},
        load_range_mw=(30, 140), inverter_mva=200, current_scale=1),
    Network(
        name="400kv", frequency_hz=50,
        bus_kv={"E400": 400, "F400": 400, "F132": 132, "G400": 400, "H400": 400, "J400": 400},
        substation_positions_km={"E": (0, 0), "F": (55, 0), "G": (68, 5), "H": (100, 70), "J": (105, 20)},
        lines={"EF1": Line(("E400", "F400"), (60,), DOUBLE_400), "EF2": Line(("E400", "F400"), (60,), DOUBLE_400),
               "FG": Line(("F400", "G400"), (15,), CABLE_400),
               "GHJ": Line(("G400", "H400", "J400"), (35, 55, 20), FLAT_400),
               "HE": Line(("H400", "E400"), (140,), FLAT_400)},
        transformer_buses=("F400", "F132"), transformer_mva=400, transformer_reactance_pu=0.16,
        sources={"E400": (18000, (0, 0)), "G400": (7000, (-14, 2)), "H400": (3500, (-14, 8)),
                 "J400": (1500, (-12, 6))},
        load_range_mw=(80, 320), inverter_mva=500, current_scale=1.5),
]}
