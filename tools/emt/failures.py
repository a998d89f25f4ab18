"""Draws single instrument failures that are aimed at a case's first fault."""

from random import Random
from typing import NamedTuple

from .case_store import Case
from .networks import FEEDER, NETWORKS, PHASES, Terminal, format_terminal

# kind: range of the gain, by which the failure multiplies the reading
CT_GAINS = {"open": (0, 0), "reversed": (-1, -1), "shorted_turns": (0.2, 0.9), "wrong_ratio": (1.1, 2)}
VT_GAINS = {"vt_fuse": (0, 0), "vt_residual": (0.1, 0.9), "vt_reversed": (-1, -1)}
KINDS = ["open", "reversed"] * 4 + ["shorted_turns"] * 2 + ["wrong_ratio", "vt_fuse", "vt_fuse", "vt_residual",
                                                            "vt_reversed"]
# timing: range of the start after the fault's inception
DELAYS_MS = {"load": (-260, -200), "before": (-120, -1), "inception": (0, 0), "during": (1, 40)}
TIMINGS = ["load"] + ["before", "inception", "during"] * 2


class Failure(NamedTuple):
    number: int
    kind: str
    timing: str
    # "own", "neighbour" or "feeder", relative to the faulted element.
    role: str
    bus: str
    # The name of the terminal or the bus, and the core as in ChannelGroup.
    instrument: str
    core: int
    phases: list[int]
    gain: float
    start_ms: float
    # A failure under load is judged without the case's event.
    end_ms: float

    def format_summary(self) -> str:
        return (f"{self.kind} of {self.instrument} (core {self.core}, {self.role}), phases "
                f"{''.join(PHASES[phase] for phase in self.phases)}, gain {self.gain:.2f}, {self.timing} at "
                f"{self.start_ms:.1f} ms")


def get_candidate_terminals(case: Case) -> dict[str, list[Terminal]]:
    """Returns the CTs of the faulted element, the other branch CTs of its neighbours, and the nearest feeder CTs."""
    network, target = NETWORKS[case["network"]], case["target"]
    branches = [terminal for terminal in network.terminals if terminal[0] != FEEDER]
    if not target:
        own, adjacent, buses = [], branches, set(network.bus_kv)
    elif target["kind"] == "bus":
        own = [terminal for terminal in branches if terminal[1] == target["element"]]
        adjacent = [terminal for terminal in branches if terminal[0] in dict(own) and terminal not in own]
        buses = {bus for _, bus in own + adjacent}
    else:
        buses = set(network.branch_buses.get(target["element"], [target["element"]]))
        own = [terminal for terminal in branches if terminal[0] == target["element"]]
        adjacent = [terminal for terminal in branches if terminal[1] in buses and terminal not in own]
    feeders = [(FEEDER, bus) for bus in sorted(buses - set(case["unmetered_buses"]))]
    return {role: terminals for role, terminals in {"own": own, "neighbour": adjacent, "feeder": feeders}.items()
            if terminals}


def draw_failure(case: Case, number: int, core_count: int) -> Failure:
    """Only the core depends on `core_count`. A failure of one phase is in a faulted phase."""
    generator, target = Random(f"{case['name']} {number}"), case["target"]
    kind, timing = generator.choice(KINDS), generator.choice(TIMINGS)
    role, terminals = generator.choice(list(get_candidate_terminals(case).items()))
    terminal = generator.choice(terminals)
    faulted_phases = [index for index, phase in enumerate(PHASES) if not target or phase in target["phases"]]
    phases = generator.choice([[0, 1, 2], [generator.choice(faulted_phases)]])
    reference_ms = target["inception_ms"] if target and timing != "load" else case["event_ms"]
    is_ct = kind in CT_GAINS
    return Failure(number, kind, timing, role, terminal[1], format_terminal(terminal) if is_ct else terminal[1],
                   phases=phases, gain=generator.uniform(*(CT_GAINS | VT_GAINS)[kind]),
                   start_ms=reference_ms + generator.uniform(*DELAYS_MS[timing]),
                   end_ms=case["event_ms"] - 5 if timing == "load" else case["duration_ms"],
                   core=generator.randint(1, core_count) if is_ct else 0)
