"""Superposes single current pulses on healthy zones of stored cases, and tabulates the product's results."""

import math
from collections import Counter, defaultdict
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from .arrays import Array
from .case_store import Case, permits_refusal, read_case, read_samples
from .networks import FEEDER, NETWORKS, PHASES, TRANSFORMER
from .product import Product, run_driver
from .verdicts import has_trip_signal, judge_events

# timing: range of the pulse's start after the inception of the case's fault, which is external to the pulse's zone
DELAYS_MS = {"steady": (-250, -150), "during": (0, 110), "before": (-20, 0), "onset": (-12, 12)}
DEFAULT_TIMINGS = ["steady", "steady", "during"]
WIDTHS_MS = (0.3, 7)
# Of the peaks. The current is log-uniform.
CURRENTS_PU, VOLTAGES_PU = (math.e, math.e**5), (0.2, 1.2)


class Pulse(NamedTuple):
    number: int
    timing: str
    zone: str
    phase: int
    start_ms: float
    width_ms: float
    # By bus: the peaks of the current that it feeds into the zone, and of the change of its voltage.
    currents_pu: dict[str, float]
    voltages_pu: dict[str, float]

    def format_summary(self) -> str:
        return (f"{sum(self.currents_pu.values()):.1f} pu in {self.zone}, phase {PHASES[self.phase]}, for "
                f"{self.width_ms:.1f} ms from {self.start_ms:.1f} ms ({self.timing})")


class PulseResult(NamedTuple):
    pulse: Pulse
    case_name: str
    is_decided: bool
    is_tripped: bool


def can_carry_pulse(case: Case) -> bool:
    return case["is_single_fault"] and case["target"] is not None and not permits_refusal(case)


def draw_pulse(case: Case, seed: int, number: int, timing: str) -> Pulse:
    network, random, target = NETWORKS[case["network"]], Random(f"{seed} {number}"), case["target"]
    assert target is not None
    zones = [*network.lines, TRANSFORMER, *network.bus_kv]
    zone = random.choice([name for name in zones if target["kind"] == "feeder" or name != target["element"]])
    # A pulse in the transformer's zone is that of an arrester at its high side.
    buses = network.lines[zone].buses if zone in network.lines else network.branch_buses.get(zone, (zone,))[:1]
    current_pu = random.choice([1, 1, -1]) * math.exp(random.uniform(*np.log(CURRENTS_PU)))
    voltage_pu = math.copysign(random.uniform(*VOLTAGES_PU), -current_pu)
    shares = {bus: random.uniform(0.05, 1) for bus in buses}
    return Pulse(number, timing, zone, random.randrange(3), target["inception_ms"] + random.uniform(*DELAYS_MS[timing]),
                 random.uniform(*WIDTHS_MS), {bus: current_pu * shares[bus] / sum(shares.values()) for bus in buses},
                 {bus: voltage_pu * random.uniform(0.5, 1) for bus in buses})


def add_pulse(case: Case, samples: Array, pulse: Pulse) -> Array:
    """The feeder of each bus supplies its share, so only `pulse.zone` is unbalanced."""
    network = NETWORKS[case["network"]]
    times_ms = np.arange(samples.shape[-1]) * 1e3 / network.record_rate_hz
    shape = np.sin(np.pi * np.clip((times_ms - pulse.start_ms) / pulse.width_ms, 0, 1))
    for bus, current_pu in pulse.currents_pu.items():
        samples[list(network.bus_kv).index(bus), pulse.phase] += (
            pulse.voltages_pu[bus] * network.get_base_voltage(bus) * shape)
        for element, sign in [(FEEDER, -1)] + [(pulse.zone, 1)] * (pulse.zone != bus):
            first_row = len(network.bus_kv) + network.terminals.index((element, bus))
            samples[first_row::len(network.terminals), pulse.phase] += (
                sign * current_pu * network.get_base_current(bus) * shape)
    return samples


def run_pulse(product: Product, seed: int, item: tuple[int, str, Path], traced_zone: str = "") -> PulseResult:
    """`item` is the pulse's number, its timing and its case."""
    number, timing, path = item
    case = read_case(path)
    pulse = draw_pulse(case, seed, number, timing)
    samples = add_pulse(case, read_samples(path, NETWORKS[case["network"]]), pulse)
    events = run_driver(product, path, case, [], traced_zone, samples=samples)[-1]
    is_withheld = any(event["type"] == "trip" and event["zone"] == pulse.zone and not has_trip_signal(event)
                      for event in events)
    is_tripped = bool(judge_events(case, events).healthy_trips)
    return PulseResult(pulse, case["name"], is_withheld or is_tripped, is_tripped)


def print_report(results: list[PulseResult]) -> bool:
    """Returns whether the product has passed."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for pulse, case_name, is_decided, is_tripped in results:
        if is_tripped:
            print(f"{case_name}: HEALTHY TRIP by pulse {pulse.number}: {pulse.format_summary()}")
        for label in (f"{pulse.timing}, {'up to' if pulse.width_ms <= 3 else 'over'} 3 ms", "all pulses"):
            totals[label].update(pulses=1, decided=is_decided, tripped=is_tripped)
    print(f"{'':22} pulses decided tripped")
    for label, counts in sorted(totals.items()):
        print(f"{label:22}{counts['pulses']:7}{counts['decided']:8}{counts['tripped']:8}")
    trip_count = int(totals["all pulses"]["tripped"])
    print(f"{'FAIL' if trip_count else 'PASS'}: {trip_count} of {len(results)} pulses with a healthy trip")
    return not trip_count
