"""Simulates one scenario and stores its cases, each with the answer that the primary waveforms require."""

import dataclasses
import zlib
from pathlib import Path
from typing import NamedTuple

import numpy as np

from . import textbook_relay, validation
from .arrays import Array, fit_phasors
from .case_classes import SCENARIO_CLASSES, draw_scenario
from .case_store import Case, Event, Target, ZoneFault, write_case
from .circuit import SimulationError
from .grid_tables import format_grid_tables
from .instruments import Instruments, extend_steady_state, get_noise_levels
from .networks import NETWORKS, format_terminal
from .primary import Waveforms, load_waveforms
from .recorder import Recording, record_waveforms
from .scenario import NEVER_S, Breaker, Fault, Scenario
from .scenario_parts import FAULT_DURATION_S

CONDUCTION_THRESHOLD_PU = 0.05
# The textbook relay reports one trip of a zone, so another instance starts this long before a reclosure.
RELAY_RESTART_S = 0.1


class Simulation(NamedTuple):
    network: str
    seed: int
    scenario_class: str
    number: int
    case_classes: list[str]
    # Each draw has other instrument errors, burdens, remanence and noise.
    draw_count: int = 1


class SimulationResult(NamedTuple):
    figures: dict[str, float]
    case_count: int = 0
    error: str | None = None


def calibrate_harmonics(scenario: Scenario, cache_directory: Path | None) -> None:
    """The network's resonances amplify the sources' harmonics, by a gain that a run without the fault measures."""
    healthy = dataclasses.replace(scenario, faults=[], breakers={}, end_s=scenario.event_s)
    distortion = validation.compute_voltage_distortion(scenario, load_waveforms(healthy, cache_directory))
    scale = scenario.voltage_distortion / distortion
    scenario.harmonics = [(order, round(share * scale, 6)) for order, share in scenario.harmonics]


def find_conduction_intervals(scenario: Scenario, waveforms: Waveforms) -> dict[str, Array]:
    """Returns when each terminal's primary current exceeds the threshold, ignoring gaps of less than a cycle.

    A pole that stays closed while another one parts carries only load, and so does not count. Nor does the current
    after a reclosure, because local relays interrupt that within the breaker-failure timeout if it feeds a fault.
    """
    intervals = {}
    for terminal, current in zip(scenario.network.terminals, waveforms.currents):
        threshold_a = CONDUCTION_THRESHOLD_PU * scenario.network.get_base_current(terminal[1])
        poles = scenario.breakers.get(terminal, Breaker()).poles
        parted_poles = [pole for pole, closures in enumerate(poles) if closures[0].part_s]
        times = waveforms.times[abs(current[parted_poles or slice(None)]).max(axis=0) > threshold_a]
        if parted_poles and scenario.reclose_s:
            times = times[times < scenario.reclose_s]
        runs = np.split(times, np.flatnonzero(np.diff(times) > 1 / scenario.frequency_hz) + 1)
        intervals[format_terminal(terminal)] = np.array([run[[0, -1]] for run in runs if len(run)])
    return intervals


def measure_fault_current(scenario: Scenario, waveforms: Waveforms, zone: str, inception_s: float) -> float:
    """Returns the largest phase current of the faults of `zone` in any cycle until they are cleared, in per unit."""
    network, period_s = scenario.network, 1 / scenario.frequency_hz
    currents = waveforms.fault_currents[[fault.zone == zone for fault in scenario.faults]].sum(axis=0)
    peak_a = max(abs(fit_phasors(waveforms.times, currents, scenario.frequency_hz, start_s, start_s + period_s)).max()
                 for start_s in inception_s + np.arange(0.001, FAULT_DURATION_S - period_s, period_s / 2))
    return float(peak_a / network.get_base_current(network.get_zone_terminals(zone)[0][1]))


def list_zone_faults(scenario: Scenario, waveforms: Waveforms, origin_s: float) -> list[ZoneFault]:
    first_faults: dict[str, Fault] = {}
    for fault in scenario.faults:
        if fault.zone:
            first_faults.setdefault(fault.zone, fault)
    zone_faults = []
    for zone, fault in first_faults.items():
        intervals = [(fault.inception_s, fault.inception_s)]
        if scenario.reclose_s and fault.extinction_s:
            intervals = [(fault.inception_s, fault.extinction_s + 1 / scenario.frequency_hz)]
        elif scenario.reclose_s:
            intervals = [(fault.inception_s, scenario.reclose_s), (scenario.reclose_s, scenario.reclose_s)]
        zone_faults += [ZoneFault(zone=zone, inception_ms=1e3 * (start_s - origin_s),
                                  faulted_until_ms=1e3 * (end_s - origin_s), resistance_ohm=fault.ground_ohm,
                                  current_pu=measure_fault_current(scenario, waveforms, zone, start_s + fault.rise_s),
                                  rise_ms=1e3 * fault.rise_s)
                        for start_s, end_s in intervals]
    return zone_faults


def run_textbook_relay(scenario: Scenario, recording: Recording, unmetered_buses: list[str]) -> list[Event]:
    network, events = scenario.network, []
    first_cores = recording.samples[len(network.bus_kv):]
    restart = int(np.searchsorted(recording.times, (scenario.reclose_s or NEVER_S) - RELAY_RESTART_S))
    for start, currents in zip((0, restart), np.split(first_cores, [restart], axis=-1)):
        if currents.size:
            trips = textbook_relay.find_trips(network, dict(zip(network.terminals, currents)), unmetered_buses)
            events += [Event(type="trip", zone=zone, time_ms=time_ms + 1e3 * start / network.record_rate_hz)
                       for zone, time_ms in trips.items()]
    return events


def describe_case(name: str, scenario: Scenario, waveforms: Waveforms, instruments: Instruments, seed: list[int],
                  recording: Recording) -> Case:
    network, origin_s = scenario.network, recording.times[0]
    unmetered_buses = [] if instruments.are_feeders_metered else list(network.bus_kv)
    noise_v, noise_a = get_noise_levels(network, instruments)
    targets = [Target(kind=fault.kind, element=fault.element, phases=fault.phases,
                      inception_ms=1e3 * (fault.inception_s - origin_s)) for fault in scenario.faults]
    return Case(
        name=f"{network.name}/{name}", network=network.name, case_class=name.split("-")[0],
        event_ms=1e3 * (scenario.event_s - origin_s), duration_ms=1e3 * (recording.times[-1] - origin_s),
        faults=list_zone_faults(scenario, waveforms, origin_s), target=targets[0] if targets else None,
        is_single_fault=len(targets) == 1 and not scenario.reclose_s,
        failure=recording.failure._asdict() | {"origin_s": origin_s} if recording.failure else None,
        max_clock_error_ms=1e3 * recording.max_clock_error_s, unmetered_buses=unmetered_buses,
        noise_v=noise_v, noise_a=noise_a,
        open_intervals_ms={terminal: (1e3 * (np.array(bounds) - origin_s)).tolist()
                           for terminal, bounds in recording.open_intervals_s.items()},
        conduction_intervals_ms={terminal: np.round(1e3 * (bounds - origin_s), 1).tolist()
                                 for terminal, bounds in find_conduction_intervals(scenario, waveforms).items()},
        grid=format_grid_tables(scenario, instruments, seed),
        textbook_events=run_textbook_relay(scenario, recording, unmetered_buses),
        scenario=dataclasses.asdict(dataclasses.replace(scenario, network=network.name, breakers={
            format_terminal(terminal): breaker for terminal, breaker in scenario.breakers.items()})))


def generate_cases(set_directory: Path, cache_directory: Path | None, simulation: Simulation) -> SimulationResult:
    """Stores no case if the simulation fails or exceeds a limit of the validation."""
    network_name, set_seed, scenario_class, number, case_classes, draw_count = simulation
    label = f"{network_name}/{scenario_class}-{set_seed}-{number:03}"
    scenario = draw_scenario(NETWORKS[network_name], set_seed, scenario_class, number)
    try:
        if scenario.harmonics:
            calibrate_harmonics(scenario, cache_directory)
        waveforms = load_waveforms(scenario, cache_directory)
    except SimulationError as error:
        return SimulationResult({}, error=f"{label}: {error}")
    figures = validation.validate_waveforms(scenario_class, scenario, waveforms)
    for name, limit in validation.LIMITS.items():
        if figures.get(name, 0) > limit:
            return SimulationResult(figures, error=f"{label}: {name} = {figures[name]:.4f}; the limit is {limit}")
    extended_waveforms = extend_steady_state(scenario, waveforms)
    for draw in range(draw_count):
        seed = [set_seed, zlib.crc32(scenario_class.encode()), number + (draw << 20)]
        for case_class in case_classes:
            instruments = SCENARIO_CLASSES[scenario_class].case_classes[case_class]
            recording = record_waveforms(scenario, extended_waveforms, instruments, seed)
            name = f"{case_class}-{set_seed}-{number:03}" + (f"-{draw}" if draw else "")
            write_case(set_directory, describe_case(name, scenario, waveforms, instruments, seed, recording),
                       recording.samples)
    return SimulationResult(figures, draw_count * len(case_classes))
