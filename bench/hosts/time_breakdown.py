#!/usr/bin/env python3
"""Prints where the time of one or more runs went: each phase of a trip beside its floor, the causes of the misses, and
what the machines' cores did. It reads report.json, and pools the runs that it is given."""

import argparse
import collections
import json
import math
import statistics
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Measure = Callable[[Json], Any]

PERCENTILES = (50, 90, 99, 100)
CPU_SHARES = ("user", "kernel", "disk", "steal", "idle", "master", "substation", "emulator", "distributor")


def get_wait_ms(fault: Json) -> float:
    return float(fault.get("interlock_wait_ms") or 0)


def get_floor_ms(fault: Json) -> float:
    """The detection and the two injected paths, which no software or machine can shorten."""
    return float(fault["detection_time_ms"] + fault["frame_path_delay_ms"] + fault["path_delay_ms"])


# Each phase's time, and its floor.
PHASES: dict[str, tuple[Measure, Measure]] = {
    "Detection": (lambda fault: fault["detection_time_ms"], lambda fault: fault["detection_time_ms"]),
    "Frames to the master": (
        lambda fault: fault["inception_latency_ms"] - fault["latency_ms"] - fault["detection_time_ms"],
        lambda fault: fault["frame_path_delay_ms"]),
    "Master": (lambda fault: fault["master_latency_us"] / 1000, lambda fault: 0),
    "Command, until verified": (
        lambda fault: fault["latency_ms"] - fault["master_latency_us"] / 1000 - get_wait_ms(fault),
        lambda fault: fault["path_delay_ms"]),
    "Interlock": (get_wait_ms, lambda fault: 0),
    "From the last required frame": (lambda fault: fault["latency_ms"], lambda fault: fault["path_delay_ms"]),
    "From inception": (lambda fault: fault["inception_latency_ms"], get_floor_ms),
}


def format_percentiles(values: Iterable[float], percentiles: Sequence[int] = PERCENTILES) -> str:
    ordered = sorted(values)
    selected = (ordered[math.ceil(len(ordered) * percentile / 100) - 1] for percentile in percentiles)
    return " / ".join("miss" if value == math.inf else f"{value:.2f}" for value in selected)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def count_misses(faults: Sequence[Json]) -> int:
    return sum(fault["outcome"] not in ("on_time", "cleared_by_main") for fault in faults)


def format_misses(faults: Sequence[Json]) -> str:
    """A fault that main protection cleared within the trip delay needed no trip."""
    due_count = sum(fault["outcome"] != "cleared_by_main" for fault in faults)
    miss_count = count_misses(faults)
    return f"{miss_count} of {due_count}, {100 * miss_count / due_count:.2f}%" if due_count else ""


def find_interrupted_faults(report: Json) -> list[Json]:
    """Returns the last fault of its area before each kill and pause."""
    interrupted = []
    for event in report["events"]:
        earlier = [fault for fault in report["faults"]
                   if fault["area"] == event["area"] and fault["at_ms"] < event["at_ms"]]
        if event["action"] in ("kill", "pause") and earlier:
            interrupted.append(max(earlier, key=lambda fault: float(fault["at_ms"])))
    return interrupted


def format_probe(probe: Json | None) -> str:
    shares = (probe.get(key) for key in ("on_time_share", "faulted_lines_on_time_share")) if probe else ()
    return " / ".join(f"{100 * (1 - share):.2f}%" for share in shares if share is not None)


def format_due_probe(hosts: Sequence[Json]) -> str:
    """The share of late pairs if each counts from its due time, which includes the stalls of the master's host."""
    late_count, pair_count = (sum(host["measurements"].get(key, 0) for host in hosts)
                              for key in ("udp_probe_late_due_pair_count", "udp_probe_due_pair_count"))
    return f"{100 * late_count / pair_count:.2f}%" if pair_count else ""


def make_run_row(path: Path, report: Json) -> list[object]:
    worst_area = min(report["areas"], key=lambda area: float(area["on_time_share"] if area["fault_count"] else 1))
    stages = report["summary"].get("miss_stages", {})
    lag = report["testbed"].get("simulator_lag")
    return [path.parent.name, report["exit_status"], len(report["violations"]), format_misses(report["faults"]),
            format_probe(report["summary"].get("probe")), format_due_probe(report["testbed"]["hosts"]),
            f"{100 * (1 - worst_area['on_time_share']):.2f}% ({format_probe(worst_area.get('probe'))})",
            format_misses(find_interrupted_faults(report)), len(report["handovers"]),
            ", ".join(f"{stage} {count}" for stage, count in stages.items() if count),
            f"{lag['p99.9_ms']:.1f}" if lag else ""]


def print_phases(faults: Sequence[Json]) -> None:
    timely = [fault for fault in faults if fault["outcome"] == "on_time" and fault["master_latency_us"] is not None]
    misses = [math.inf] * count_misses(faults)
    rows = [(name, format_percentiles(map(get_floor, timely), (50,)), format_percentiles(map(get_time, timely)),
             format_percentiles(get_time(fault) - get_floor(fault) for fault in timely))
            for name, (get_time, get_floor) in PHASES.items()]
    rows.append(("From inception, with the misses", "",
                 format_percentiles([fault["inception_latency_ms"] for fault in timely] + misses), ""))
    print_table(("Phase of the faults on time, ms", "Floor, p50", "p50 / p90 / p99 / max", "Above the floor"), rows)


def get_host_role(host: Json) -> str:
    return next((role for role in ("master", "distributor", "substation")
                 if f"cpu_{role}_percent" in host["measurements"]), "other")


def print_hosts(hosts: Iterable[Json]) -> None:
    groups = collections.defaultdict(list)
    for host in hosts:
        if "cpu_idle_percent" in host["measurements"]:
            groups[get_host_role(host)].append(host["measurements"])
    rows = []
    for role, group in sorted(groups.items()):
        columns = ([host.get(f"cpu_{share}_percent", 0) for host in group] for share in CPU_SHARES)
        rows.append([role, len(group), *(f"{statistics.median(values):.1f} ({max(values):.0f})" for values in columns)])
    print_table(("Hosts: % of all cores, median (most)", "Count", *CPU_SHARES), rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, help="report.json of each run")
    parser.add_argument("--runs-only", action="store_true", help="print only the table of the runs")
    options = parser.parse_args()
    reports = {path: json.loads(path.read_text()) for path in options.reports}
    print_table(("Run", "Exit status", "Violations", "Missed", "Probe late, all / faulted lines", "From its due time",
                 "Worst area (its probe)", "Interrupted faults missed", "Handovers", "Miss stages",
                 "Simulator lag, p99.9, ms"),
                (make_run_row(path, report) for path, report in reports.items()))
    if not options.runs_only:
        print_phases([fault for report in reports.values() for fault in report["faults"]])
        print_hosts(host for report in reports.values() for host in report["testbed"]["hosts"])


if __name__ == "__main__":
    main()
