#!/usr/bin/python3
"""Summarizes each run under the given directories, with its violations and misses beside the host's stalls."""

import argparse
import collections
import json
from pathlib import Path

from latency_stages import find_longest_stage, read_stage_times
from wabp_run import Json

OUTCOMES = ("late", "refused", "undetectable", "unreported")
# A stall counts as concurrent with a fault if it overlaps this interval after inception.
DECISION_INTERVAL_MS = 40
TAIL_THRESHOLD_MS = 1
# In report.json, the value of a percentile or maximum that falls on a miss.
MISSED_LATENCY = 1e9


def format_statistics(distribution: Json | None, *keys: str) -> str:
    if not distribution:
        return "-"
    return "/".join("miss" if distribution[key] >= MISSED_LATENCY else f"{distribution[key]:.3g}" for key in keys)


def format_miss(fault: Json, stalls: list[Json]) -> str:
    stall_ms = max((stall["duration_ms"] for stall in stalls
                    if -stall["duration_ms"] < stall["at_ms"] - fault["at_ms"] < DECISION_INTERVAL_MS), default=None)
    times_ms = {"at": fault["at_ms"], "latency": fault["latency_ms"], "path": fault["path_delay_ms"], "stall": stall_ms}
    fields = [fault["outcome"], *(f"{name} {value:.1f}" for name, value in times_ms.items() if value is not None)]
    return " ".join(filter(None, [*fields, fault["refusal_reason"], fault.get("late_reason"),
                                  *fault["missing_substations"], fault["miss_cause"]]))


def format_tail(run_directory: Path, report: Json) -> str:
    counts = collections.Counter(find_longest_stage(entry) for entry in read_stage_times(run_directory, report)
                                 if entry["above_path_ms"] > TAIL_THRESHOLD_MS)
    return "tail " + (" + ".join(f"{count} {stage}" for stage, count in counts.most_common()) or "-")


def format_run(run_directory: Path, report: Json, max_detail_count: int | None = None) -> str:
    """Returns a Markdown list item. Times are in ms unless marked."""
    summary, testbed = report["summary"], report["testbed"]
    stalls = [stall for host in testbed["hosts"] for stall in host["longest_stalls"]]
    fields = [
        f"exit {report['exit_status']}", f"{report['process_count']} processes",
        f"{summary['on_time']}/{summary['fault_count']} on time",
        *(f"{summary[outcome]} {outcome}" for outcome in OUTCOMES if summary[outcome]),
        *(f"{count} x {promise}" for promise, count in
          collections.Counter(violation["promise"] for violation in report["violations"]).items()),
        f"handovers {summary['handover_count']} ({summary['needless_handover_count']} needless)",
        "above path " + format_statistics(summary["latency_above_path_ms"], "mean", "max"),
        format_tail(run_directory, report),
        "master us " + format_statistics(summary["master_latency_us"], "p50", "max"),
        "stalls " + format_statistics(testbed["stall_ms"], "count", "max"),
        *(f"steal {steal_ms / 1000:.1f} s" for host in testbed["hosts"][:1]
          if (steal_ms := host["measurements"].get("steal_time_ms")) is not None),
        *(lateness["component"] + " " + format_statistics(lateness, "p99_ms", "max_ms")
          for host in testbed["hosts"] for lateness in host["lateness"]),
    ]
    details = [*(f"{violation['promise']}: {violation['detail']}" for violation in report["violations"]),
               *report["invalid_reasons"],
               *(format_miss(fault, stalls) for fault in report["faults"] if fault["outcome"] != "on_time")]
    return "\n  - ".join([f"- {report['scenario']} {report['seed']}: " + ", ".join(fields),
                          *details[:max_detail_count]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument("--details", type=int, help="maximum number of violations and misses listed for one run")
    arguments = parser.parse_args()
    for directory in arguments.directories:
        for report_file in sorted(directory.rglob("report.json")):
            print(format_run(report_file.parent, json.loads(report_file.read_text()), arguments.details))


if __name__ == "__main__":
    main()
