#!/usr/bin/python3
"""Attributes each missed deadline of runs on several machines to the stage that delayed the command most.

The programs must be built with command_trace.patch. Each argument is a directory that `wabp check` has judged, with the
hosts' traces, compressed as trace.gz, at any depth."""

import argparse
import collections
import gzip
import json
from pathlib import Path
from typing import NamedTuple

COMMAND_DEADLINE_US = 15_000


class TraceRow(NamedTuple):
    """Times are in microseconds. `start` and `end` are the due and send times in an emulator (kind E), the kernel's and
    the daemon's receive times in a substation (R), or the execution time (X)."""

    kind: str
    master: int
    substation: int
    zone: int
    window_start: int
    is_staged: int
    deadline: int
    issued_at: int
    start: int
    end: int


def read_trace_rows(run_directory: Path) -> list[TraceRow]:
    rows = []
    for trace_file in run_directory.rglob("trace.gz"):
        for line in gzip.decompress(trace_file.read_bytes()).decode().splitlines():
            kind, *values = line.split()
            rows.append(TraceRow(kind, *map(int, values)))
    return rows


def compute_stage_times(arrival: TraceRow, rows: list[TraceRow], path_delay_us: int) -> dict[str, int]:
    """Divides the time from the last required frame to `arrival`, less the injected delay, among the stages."""
    sends = [row for row in rows if row.kind == "E" and row.master == arrival.master] or [arrival]
    first_send = min(sends, key=lambda row: row.start)
    send = min((row for row in sends if row.is_staged == arrival.is_staged), key=lambda row: row.start, default=arrival)
    return {"master": first_send.start - path_delay_us - (arrival.deadline - COMMAND_DEADLINE_US),
            "no authority": send.start - first_send.start,
            "emulator": send.end - send.start,
            "network": arrival.start - send.end,
            "receiving host": arrival.end - arrival.start}


def find_miss_stage(rows: list[TraceRow], path_delays_us: dict[tuple[int, int], int]) -> str:
    """`rows` belong to one window and to one substation that did not execute it."""
    arrivals = [row for row in rows if row.kind == "R"]
    if not arrivals:
        return "network"
    arrival = min(arrivals, key=lambda row: (row.is_staged, row.end - row.deadline))
    if arrival.end <= arrival.deadline:
        return "no authority" if arrival.is_staged else "substation"
    stage_times = compute_stage_times(arrival, rows, path_delays_us.get((arrival.master, arrival.substation), 0))
    return max(stage_times, key=lambda stage: stage_times[stage])


def count_miss_stages(rows: list[TraceRow]) -> collections.Counter[str]:
    """Counts each window once, by the first of its substations that did not execute it."""
    path_delays_us: dict[tuple[int, int], int] = {}
    targets = collections.defaultdict(list)
    for row in rows:
        targets[row.zone, row.window_start, row.substation].append(row)
        if row.kind == "E":
            path, delay_us = (row.master, row.substation), row.start - row.issued_at
            path_delays_us[path] = min(path_delays_us.get(path, delay_us), delay_us)
    stages: dict[tuple[int, int], str] = {}
    for (zone, window_start, _), target_rows in sorted(targets.items()):
        if all(row.kind != "X" for row in target_rows):
            stages.setdefault((zone, window_start), find_miss_stage(target_rows, path_delays_us))
    return collections.Counter(stages.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", nargs="+", type=Path)
    for run_directory in parser.parse_args().run_directories:
        faults = json.loads((run_directory / "report.json").read_text())["faults"]
        print(run_directory, dict(collections.Counter(fault["outcome"] for fault in faults)),
              dict(count_miss_stages(read_trace_rows(run_directory)).most_common()))


if __name__ == "__main__":
    main()
