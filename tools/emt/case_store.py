"""A stored case: NAME.json describes it, and NAME.samples holds its compressed samples.

Times are in milliseconds from the first sample.
"""

import json
import re
import zlib
from pathlib import Path
from typing import Any, NotRequired, TypedDict

import numpy as np

from .arrays import Array
from .networks import NETWORKS, Network

VOLTAGE_STEP_V = 1
CURRENT_STEP_A = 1 / 32


class Event(TypedDict):
    # "trip" or "refusal".
    type: str
    zone: str
    # The tick of a trip's deciding frames, or the start of a refused window.
    time_ms: float
    # Of a trip, by terminal: the tick of its trip signal, or None if the interlock withheld it. A relay without an
    # interlock has none.
    signals_ms: NotRequired[dict[str, float | None]]
    # Only of wabp's refusals in virtual time.
    reason: NotRequired[str]


class ZoneFault(TypedDict):
    """A fault that the relay must trip. Reclosing onto a permanent fault makes a second one."""

    zone: str
    inception_ms: float
    # The zone is not healthy until then, although local relays have opened it for a reclosure.
    faulted_until_ms: float
    resistance_ohm: float
    current_pu: float
    # A gradual fault reaches `current_pu` this long after its inception.
    rise_ms: NotRequired[float]


class Target(TypedDict):
    """The first fault of a case, at which instrument failures are aimed."""

    kind: str
    element: str
    phases: str
    inception_ms: float


class Case(TypedDict):
    name: str
    network: str
    case_class: str
    event_ms: float
    duration_ms: float
    faults: list[ZoneFault]
    target: Target | None
    is_single_fault: bool
    # The clock error or VT failure that the samples contain.
    failure: dict[str, Any] | None
    max_clock_error_ms: float
    unmetered_buses: list[str]
    noise_v: float
    noise_a: float
    # By terminal name: when its status contact is open, and when its primary current flows.
    open_intervals_ms: dict[str, list[list[float]]]
    conduction_intervals_ms: dict[str, list[list[float]]]
    # The tables for `wabp plan`, by file name.
    grid: dict[str, str]
    textbook_events: list[Event]
    # For the reader only.
    scenario: dict[str, Any]


def get_steps(network: Network) -> Array:
    return np.repeat([VOLTAGE_STEP_V, CURRENT_STEP_A], [len(network.bus_kv), 2 * len(network.terminals)])[:, None, None]


def write_case(set_directory: Path, case: Case, samples: Array) -> None:
    """Stores the second differences of the quantized samples, one byte plane after the other."""
    path = set_directory / f"{case['name']}.json"
    path.parent.mkdir(parents=True, exist_ok=True)
    counts = np.round(samples / get_steps(NETWORKS[case["network"]]))
    differences = np.diff(counts, 2, prepend=np.zeros((*counts.shape[:2], 2))).astype("<i4").ravel()
    planes = ((differences << 1) ^ (differences >> 31)).view(np.uint8).reshape(-1, 4).T
    path.with_suffix(".samples").write_bytes(zlib.compress(planes.tobytes(), 1))
    path.with_suffix(".partial").write_text(json.dumps(case) + "\n")
    path.with_suffix(".partial").rename(path)


def permits_refusal(case: Case) -> bool:
    """A refusal is a correct answer if a clock or a VT has failed, or if a fault is gradual."""
    return case["failure"] is not None or any(fault.get("rise_ms") for fault in case["faults"])


def read_case(path: Path) -> Case:
    case: Case = json.loads(path.read_text())
    return case


def read_samples(path: Path, network: Network) -> Array:
    """Returns [group, phase, sample]. The groups are the VTs, the first cores and the second cores."""
    planes = np.frombuffer(zlib.decompress(path.with_suffix(".samples").read_bytes()), np.uint8).reshape(4, -1)
    codes = np.stack(list(planes), axis=-1).view("<i4")
    steps = get_steps(network).astype(np.float32)
    counts = ((codes >> 1) ^ -(codes & 1)).reshape(len(steps), 3, -1)
    return np.asarray(counts.cumsum(axis=-1, dtype=np.int32).cumsum(axis=-1, dtype=np.int32).astype(np.float32) * steps)


def find_cases(roots: list[Path], name_pattern: str) -> list[Path]:
    """Each of `roots` is a case's JSON file, or a directory. `name_pattern` is searched in NETWORK/NAME."""
    paths = [path for root in roots for path in ([root] if root.is_file() else sorted(root.glob("**/*.json")))]
    return [path for path in paths
            if path.with_suffix(".samples").exists() and re.search(name_pattern, f"{path.parent.name}/{path.stem}")]
