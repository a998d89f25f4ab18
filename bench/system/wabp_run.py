"""Runs one scenario through `wabp run` and samples the daemons' memory."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from monitoring import Timings, run_control_room
from scenario import Scenario

Json = dict[str, Any]

DAEMON_NAMES = ("wabp-master", "wabp-substation")
MEMORY_SAMPLE_COUNT = 60
POLL_INTERVAL_S = 0.5


@dataclass(frozen=True)
class RunResult:
    directory: Path
    report: Json
    # For each of DAEMON_NAMES: (seconds since the launch, largest resident set size in MB).
    memory_samples: dict[str, list[tuple[float, float]]]
    # Empty unless the run is monitored.
    request_timings: Timings


def read_resident_sizes_mb(launcher_pid: int) -> dict[str, float]:
    """Returns the largest resident set size among the launcher's descendants of each name."""
    sizes_mb: dict[str, float] = {}
    for child in psutil.Process(launcher_pid).children(recursive=True):
        try:
            name = child.name()
            sizes_mb[name] = max(sizes_mb.get(name, 0), child.memory_info().rss / 1e6)
        except psutil.NoSuchProcess:
            continue
    return sizes_mb


def run_scenario(command: list[str], scenario: Scenario, seed: int, run_directory: Path) -> RunResult:
    """Keeps the nodes' data directories only if the run fails. Raises RuntimeError if it writes no report."""
    run_directory.mkdir(parents=True)
    scenario_file = run_directory / f"{run_directory.parent.name}.toml"
    scenario_file.write_text(scenario.format_toml(seed))
    output_file = run_directory / "output.txt"
    samples: dict[str, list[tuple[float, float]]] = {name: [] for name in DAEMON_NAMES}
    if scenario.has_process_bus:
        command = [*command, "--process-bus"]
    started_at = sampled_at = time.monotonic()
    with output_file.open("w") as output, ThreadPoolExecutor() as executor, subprocess.Popen(
            [*command, scenario_file, "--output", run_directory], stdout=output, stderr=output) as launcher:
        control_room = (executor.submit(run_control_room, command[0], launcher, output_file, scenario.duration_s)
                        if scenario.is_monitored else None)
        while launcher.returncode is None:
            try:
                launcher.wait(POLL_INTERVAL_S)
            except subprocess.TimeoutExpired:
                if time.monotonic() - sampled_at < max(2, scenario.duration_s / MEMORY_SAMPLE_COUNT):
                    continue
                sampled_at = time.monotonic()
                for name, size_mb in read_resident_sizes_mb(launcher.pid).items():
                    if name in samples and size_mb > 0:
                        samples[name].append((sampled_at - started_at, size_mb))
    report_file = run_directory / "report.json"
    if not report_file.exists():
        raise RuntimeError(f"{command[0]} exited with status {launcher.returncode}:\n{output_file.read_text()}")
    if launcher.returncode == 0:
        shutil.rmtree(run_directory / "nodes", ignore_errors=True)
    return RunResult(run_directory, json.loads(report_file.read_text()), samples,
                     control_room.result() if control_room else {})
