#!/usr/bin/python3
"""Simulates scenarios with several builds, and prints the traffic into the busier master and the faults' latencies.

Each fault's latency from inception is compared with that of the same fault under the first build.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

Report = dict[str, Any]


def simulate_scenario(program: Path, scenario: Path, seed: int, cache_directory: Path) -> Report:
    """Reuses a report that is newer than `program` and `scenario`."""
    path = cache_directory / f"{program.name}.{scenario.stem}.{seed}.json"
    if not path.exists() or path.stat().st_mtime < max(program.stat().st_mtime, scenario.stat().st_mtime):
        with tempfile.TemporaryDirectory() as directory:
            run_directory = Path(directory) / "run"
            process = subprocess.run([program, "simulate", scenario, "--seed", str(seed), "-o", run_directory],
                                     capture_output=True, text=True, check=False)
            if not (run_directory / "report.json").exists():
                raise RuntimeError(f"{program} wrote no report for {scenario}, seed {seed}: {process.stderr}")
            path.write_bytes((run_directory / "report.json").read_bytes())
    report: Report = json.loads(path.read_text())
    return report


def get_latencies(reports: list[Report]) -> dict[tuple[int, float, str], float]:
    return {(report["seed"], fault["at_ms"], fault["element"]): fault["inception_latency_ms"]
            for report in reports for fault in report["faults"] if fault["inception_latency_ms"] is not None}


def format_traffic(reports: list[Report]) -> str:
    if "received_mbit_per_second" not in reports[0].get("masters", [{}])[0]:
        return "traffic not reported"
    datagram_rate, mbit_rate = (np.mean([max(master[key] for master in report["masters"]) for report in reports])
                                for key in ("received_datagrams_per_second", "received_mbit_per_second"))
    return f"{datagram_rate:6.0f} datagrams/s {mbit_rate:5.1f} Mbit/s"


def format_row(reports: list[Report], reference_reports: list[Report]) -> str:
    on_time, late, refused, handovers = (sum(report["summary"][key] for report in reports)
                                         for key in ("on_time", "late", "refused", "handover_count"))
    latencies, reference = get_latencies(reports), get_latencies(reference_reports)
    delays = np.array([latency - reference[key] for key, latency in latencies.items() if key in reference] or [0])
    excused_count = sum(report.get("excused_refusal_count", 0) for report in reports)
    median, p99 = np.percentile(list(latencies.values()) or [0], [50, 99])
    return (f"{format_traffic(reports)}; {on_time} on time, {late} late, {refused} refused; "
            f"{median:.2f} / {p99:.2f} ms; delayed {delays.mean():+.2f} ms, {(delays > 1).sum()} by over 1 ms; "
            f"{handovers} handovers, {excused_count} excused refusals, "
            f"{sum(len(report['violations']) for report in reports)} violations")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, nargs="+", required=True, help="wabp programs with distinct names")
    parser.add_argument("--scenarios", type=Path, nargs="+", required=True)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=6)
    arguments = parser.parse_args()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        runs = {(scenario, program): [pool.submit(simulate_scenario, program, scenario, seed, arguments.cache_directory)
                                      for seed in arguments.seeds]
                for scenario, program in itertools.product(arguments.scenarios, arguments.programs)}
        for (scenario, program), futures in runs.items():
            reference_reports = [future.result() for future in runs[scenario, arguments.programs[0]]]
            row = format_row([future.result() for future in futures], reference_reports)
            print(f"{scenario.stem:12} {program.name:8} {row}", flush=True)


if __name__ == "__main__":
    main()
