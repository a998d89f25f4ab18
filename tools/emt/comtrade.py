"""Writes a case as one COMTRADE 2013 record for each substation, and the equipment tables that replay it."""

import json
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .arrays import Array
from .case_store import Case
from .networks import FEEDER, NETWORKS, PHASES, Network, format_terminal, get_substation


class ChannelGroup(NamedTuple):
    """Three analog channels of a record."""

    # Of the bus or the terminal.
    name: str
    # 1 or 2 for a CT's core; 0 for a VT.
    core: int
    # In the first axis of the case's samples.
    row: int


def list_channel_groups(network: Network, substation: str, core_count: int) -> list[ChannelGroup]:
    inputs = [(bus, bus, 0) for bus in network.bus_kv] + [
        (terminal[1], format_terminal(terminal), core) for core in range(1, core_count + 1)
        for terminal in network.terminals]
    return [ChannelGroup(name, core, row) for row, (bus, name, core) in enumerate(inputs)
            if get_substation(bus) == substation]


def get_channel_numbers(groups: list[ChannelGroup], name: str, core: int) -> list[int]:
    index = [(group.name, group.core) for group in groups].index((name, core))
    return [3 * index + phase for phase in (1, 2, 3)]


def write_record(path: Path, case: Case, samples: Array, groups: list[ChannelGroup]) -> None:
    """`path` is that of the .cfg file."""
    network, sample_count = NETWORKS[case["network"]], samples.shape[-1]
    terminal_names = [group.name for group in groups if group.core == 1]
    analog = [f"{name}{' core 2' * (core == 2)} {phase},{phase.upper()},,{'A' if core else 'V'},1,0,0,-1e7,1e7,1,1,P"
              for name, core, _ in groups for phase in PHASES]
    status = [f"{name} closed,,,1" for name in terminal_names]
    lines = [f"{path.stem},ngspice,2013", f"{len(analog) + len(status)},{len(analog)}A,{len(status)}D",
             *(f"{number},{text}" for channels in (analog, status) for number, text in enumerate(channels, 1)),
             network.frequency_hz, 1, f"{network.record_rate_hz},{sample_count}", "01/01/2027,00:00:00.000000",
             f"01/01/2027,00:00:{case['event_ms'] / 1e3:09.6f}", "FLOAT32", 1, "0,0", "0,0"]
    path.write_text("".join(f"{line}\r\n" for line in lines))
    rows = np.zeros(sample_count, [("number", "<u4"), ("time_us", "<u4"), ("analog", "<f4", (len(groups), 3)),
                                   ("status", "<u2")])
    times_ms = np.arange(sample_count) * 1e3 / network.record_rate_hz
    rows["number"], rows["time_us"] = np.arange(1, sample_count + 1), np.round(1e3 * times_ms)
    rows["analog"] = samples[[group.row for group in groups]].transpose(2, 0, 1)
    for bit, name in enumerate(terminal_names):
        is_closed = np.ones(sample_count, "<u2")
        for start_ms, end_ms in case["open_intervals_ms"].get(name, []):
            is_closed[(times_ms >= start_ms) & (times_ms < end_ms)] = 0
        rows["status"] |= is_closed << bit
    path.with_suffix(".dat").write_bytes(rows.tobytes())


def format_equipment(record_path: Path, case: Case, groups: list[ChannelGroup], start_unix_s: int) -> str:
    terminal_names = [group.name for group in groups if group.core == 1]
    unmetered = [name for bus in case["unmetered_buses"] if (name := format_terminal((FEEDER, bus))) in terminal_names]
    inputs = [f'bus = "{name}", channels = {get_channel_numbers(groups, name, 0)}' for name, core, _ in groups
              if core == 0]
    for number, name in enumerate(terminal_names, 1):
        if name not in unmetered:
            inputs.append(f'terminal = "{name}", closed_channel = {number}' + "".join(
                f", {'second_' * (group.core == 2)}channels = {get_channel_numbers(groups, name, group.core)}"
                for group in groups if group.name == name))
    rows = "".join(f"  {{ {text} }},\n" for text in inputs)
    # The records include the clearing by local relays, so the replay continues after a trip.
    return (f"[equipment]\nunmetered_feeders = {json.dumps(unmetered)}\n\n"
            f"[equipment.comtrade]\nfile = {json.dumps(str(record_path.resolve()))}\n"
            f"start_unix_s = {start_unix_s}\nstops_after_trip = false\ninputs = [\n{rows}]\n")
