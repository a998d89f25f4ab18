#!/usr/bin/python3
"""Runs one area on real processes, and prints the cores that each kind of process used, beside the faults on time."""

import argparse
import collections
import json
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from scenario import Scenario, make_storm_event

# The storm takes this long to reach its steady load.
SETTLING_TIME_S = 0.5


def read_cpu_times_s(launcher: psutil.Process) -> dict[str, float]:
    """Returns the run time of all threads of the launcher and its descendants, by process name."""
    times_s: dict[str, float] = collections.defaultdict(float)
    for process in [launcher, *launcher.children(recursive=True)]:
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            times_s[process.name().removeprefix("wabp-")] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return times_s


def measure_run(command: list[str], scenario: Scenario, seed: int, directory: Path) -> str:
    scenario_file = directory / "scenario.toml"
    scenario_file.write_text(scenario.format_toml(seed))
    with psutil.Popen([*command, scenario_file, "--output", directory / "run"], stdout=subprocess.DEVNULL,
                      stderr=subprocess.PIPE, text=True) as launcher:
        if not any("is protected" in line for line in launcher.stderr):
            return "the scenario did not start"
        time.sleep(SETTLING_TIME_S)
        started_at, first_times_s = time.monotonic(), read_cpu_times_s(launcher)
        time.sleep(max(started_at + scenario.duration_s - 2 * SETTLING_TIME_S - time.monotonic(), 0))
        duration_s = time.monotonic() - started_at
        cores = {name: (time_s - first_times_s[name]) / duration_s
                 for name, time_s in read_cpu_times_s(launcher).items()}
        launcher.communicate()
    report = json.loads((directory / "run" / "report.json").read_text())
    summary = report["summary"]
    parts = " ".join(f"{name} {count:.2f}" for name, count in sorted(cores.items()) if count >= 0.02)
    stages = " ".join(f"{name} {count}" for name, count in summary.get("miss_stages", {}).items() if count > 0)
    return (f"{sum(cores.values()):.2f} cores ({parts}); {summary['on_time']}/{summary['fault_count']} on time "
            f"({stages}); {summary['handover_count']} handovers, {len(report['violations'])} violations, "
            f"{report.get('healthy_refusal_count', '?')} healthy refusals")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--wabp", default="build/bin/wabp")
    parser.add_argument("--substations", type=int, default=88)
    parser.add_argument("--faults-per-second", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, help="keeps the run in this new directory")
    parser.add_argument("--run-options", default="", help="further options of wabp run")
    arguments = parser.parse_args()
    events = [make_storm_event(arguments.seconds, arguments.faults_per_second)] if arguments.faults_per_second else []
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output or Path(temporary_directory)
        directory.mkdir(exist_ok=True)
        print(measure_run([arguments.wabp, "run", *arguments.run_options.split()],
                          Scenario(arguments.seconds, events, arguments.substations), arguments.seed, directory))


if __name__ == "__main__":
    main()
