"""Divides each fault's latency above its path delay among the stages of its last command."""

import collections
import json
from pathlib import Path

from wabp_run import Json

STAGES = ("master", "network", "emulator", "substation")


def get_interlock_wait_ms(item: Json) -> float:
    """`item` is a fault or a command. Reports of releases up to 0.6.0 lack the key."""
    return float(item.get("interlock_wait_ms") or 0)


def read_stage_times(run_directory: Path, report: Json) -> list[Json]:
    """Returns, for each on-time fault, the entry in command_timing.json of the command that was verified last,
    without the path delay and the wait for the interlock.

    The result is empty for a run without that file: a simulation, or a run on several machines."""
    timing_file = run_directory / "command_timing.json"
    commands = collections.defaultdict(list)
    for command in json.loads(timing_file.read_text())["commands"] if timing_file.exists() else []:
        commands[command["element"]].append(command)
    entries = []
    for fault in report["faults"]:
        if fault["outcome"] == "on_time" and commands[fault["element"]]:
            wait_ms = get_interlock_wait_ms(fault)
            verified_ms = fault["at_ms"] + fault["inception_latency_ms"] - wait_ms
            last = min(commands[fault["element"]], key=lambda entry: float(
                abs(entry["executed_at_ms"] - get_interlock_wait_ms(entry) - verified_ms)))
            entries.append(last | {"network_ms": last["network_ms"] - fault["path_delay_ms"],
                                   "substation_ms": max(last["substation_ms"] - get_interlock_wait_ms(last), 0),
                                   "above_path_ms": fault["latency_ms"] - fault["path_delay_ms"] - wait_ms})
    return entries


def find_longest_stage(entry: Json) -> str:
    """A staged decision waits in its substation for the grants, which counts as the stage "handover"."""
    stage = max(STAGES, key=lambda name: float(entry[f"{name}_ms"]))
    return "handover" if stage == "substation" and entry["staged"] else stage
