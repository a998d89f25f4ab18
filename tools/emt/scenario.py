"""The parameters of one simulation of the primary system. Times are in seconds of simulation time."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .networks import FEEDER, Network, Terminal

NEVER_S = 10.0


class Closure(NamedTuple):
    """A contact closes at `close_s`, and interrupts at the first current zero after `part_s`."""

    close_s: float = 0
    part_s: float | None = None


@dataclass
class Breaker:
    # The closures of each pole, in the order of time.
    poles: list[list[Closure]] = field(default_factory=lambda: [[Closure()] for _ in range(3)])
    # The one status contact is open in these intervals. It stays closed while only one pole is open.
    open_intervals_s: list[tuple[float, float]] = field(default_factory=list)


@dataclass
class AngleMotion:
    """Added to a source's angle from the scenario's event on."""

    swing_degrees: float = 0
    swing_hz: float = 0
    slip_hz: float = 0
    ramp_hz_per_s: float = 0


@dataclass
class Source:
    short_circuit_mva: float
    x_over_r: float
    z0_over_z1: float
    voltage_pu: float
    angle_degrees: float
    motion: AngleMotion | None = None


@dataclass
class Arc:
    length_m: float
    volts_per_m: float
    growth_per_s: float
    time_constant_s: float
    fluctuations_hz: list[float]


@dataclass
class Fault:
    # "line", "bus", "transformer" or "feeder". The element of a feeder fault is the feeder's bus.
    kind: str
    element: str
    # The faulted phases, and "g" for ground.
    phases: str
    arc: Arc | None
    # Index in Line.segments_km, and the share of that length from the segment's first bus.
    segment: int
    position: float
    ground_ohm: float
    phase_ohm: float
    loop_inductance_h: float
    inception_s: float
    # The fault path itself interrupts after this time: the fault is temporary, or a feeder's breaker clears it.
    extinction_s: float | None = None
    # The conductance to ground grows linearly for this long.
    rise_s: float = 0

    @property
    def zone(self) -> str | None:
        return None if self.kind == FEEDER else self.element


@dataclass
class Inverter:
    power_pu: float
    stop_s: float = NEVER_S


@dataclass
class SwitchedShunt:
    bus: str
    # Positive for a capacitor.
    mvar: float
    close_s: list[float]


@dataclass
class Scenario:
    network: Network
    frequency_hz: float
    # The steady state ends at this time.
    event_s: float
    end_s: float
    sources: dict[str, Source]
    loads_mw: dict[str, float]
    are_loads_grounded: bool
    is_transposed: bool = True
    has_mutual_coupling: bool = False
    # (order, share of the fundamental) in every source. They are scaled to give `voltage_distortion` at a bus.
    harmonics: list[tuple[int, float]] = field(default_factory=list)
    voltage_distortion: float = 0
    series_capacitor_ohm: float = 0
    line_reactor_share: float = 0
    inverter: Inverter | None = None
    # Loads between a bus and its CTs.
    unmetered_loads_mw: dict[str, float] = field(default_factory=dict)
    switched_shunt: SwitchedShunt | None = None
    # From the event on, every source's voltage rises by this share within this time.
    overvoltage_share: float = 0
    overvoltage_rise_s: float = 1
    residual_flux_pu: list[float] = field(default_factory=lambda: [0, 0, 0])
    breakers: dict[Terminal, Breaker] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    # When the line of the first fault is energized again.
    reclose_s: float | None = None

    def get_breaker(self, terminal: Terminal) -> Breaker:
        return self.breakers.setdefault(terminal, Breaker())
