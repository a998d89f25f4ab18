"""Primary waveforms on a uniform time grid, cached by the content of the netlist."""

import hashlib
import os
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .arrays import Array
from .circuit import run_ngspice
from .network_circuit import build_netlist, get_fault_ammeter
from .networks import PHASES, Network
from .scenario import Scenario

# Primary samples for each sample of a record.
OVERSAMPLING = 8
START_S = 0.18


class Waveforms(NamedTuple):
    times: Array
    # [bus, phase, sample]
    voltages: Array
    # [terminal, phase, sample]
    currents: Array
    # [fault, phase, sample]
    fault_currents: Array


def get_sample_rate(network: Network) -> int:
    return OVERSAMPLING * network.record_rate_hz


def resample_vectors(scenario: Scenario, vectors: dict[str, Array]) -> Waveforms:
    network, rate_hz = scenario.network, get_sample_rate(scenario.network)
    times = np.arange(round(START_S * rate_hz), int(scenario.end_s * rate_hz)) / rate_hz

    def resample(names: list[str]) -> Array:
        """ngspice has no vector for a phase that a fault does not involve."""
        return np.array([np.interp(times, vectors["time"], vectors[name]) if name in vectors else 0 * times
                         for name in map(str.lower, names)], np.float32).reshape(-1, 3, len(times))

    return Waveforms(
        times, resample([f"v({bus}_{phase})" for bus in network.bus_kv for phase in PHASES]),
        resample([f"i(v_{element}_{bus}_{phase})" for element, bus in network.terminals for phase in PHASES]),
        resample([f"i({get_fault_ammeter(index, phase)})" for index in range(len(scenario.faults))
                  for phase in PHASES]))


def load_waveforms(scenario: Scenario, cache_directory: Path | None) -> Waveforms:
    netlist = build_netlist(scenario)
    path = cache_directory and cache_directory / f"{hashlib.sha256(netlist.encode()).hexdigest()[:20]}.npz"
    if path and path.exists():
        return Waveforms(**np.load(path))
    waveforms = resample_vectors(scenario, run_ngspice(netlist, scenario.end_s))
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        partial_path = path.with_suffix(f".{os.getpid()}.npz")
        np.savez(partial_path, **waveforms._asdict())
        partial_path.rename(path)
    return waveforms
