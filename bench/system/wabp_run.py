"""Runs one scenario through `wabp run` and samples the daemons' memory."""

import json
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from scenario import Scenario

Json = dict[str, Any]

DAEMON_NAMES = ("wabp-master", "wabp-substation")
MEMORY_SAMPLE_COUNT = 60


@dataclass(frozen=True)
class RunResult:
    report: Json
    # For each of DAEMON_NAMES: (seconds since the launch, largest resident set size in MB).
    memory_samples: dict[str, list[tuple[float, float]]]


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


def run_scenario(program: Path, scenario: Scenario, seed: int, run_directory: Path) -> RunResult:
    """Keeps the nodes' data directories only if the run fails. Raises RuntimeError if it writes no report."""
    run_directory.mkdir(parents=True)
    scenario_file = run_directory / f"{run_directory.parent.name}.toml"
    scenario_file.write_text(scenario.format_toml(seed))
    output_file = run_directory / "output.txt"
    samples: dict[str, list[tuple[float, float]]] = {name: [] for name in DAEMON_NAMES}
    started_at = time.monotonic()
    with output_file.open("w") as output, subprocess.Popen(
            [program, "run", scenario_file, "--output", run_directory], stdout=output, stderr=output) as launcher:
        while launcher.returncode is None:
            try:
                launcher.wait(max(2, scenario.duration_s / MEMORY_SAMPLE_COUNT))
            except subprocess.TimeoutExpired:
                for name, size_mb in read_resident_sizes_mb(launcher.pid).items():
                    if name in samples and size_mb > 0:
                        samples[name].append((time.monotonic() - started_at, size_mb))
    report_file = run_directory / "report.json"
    if not report_file.exists():
        raise RuntimeError(f"{program} exited with status {launcher.returncode}:\n{output_file.read_text()}")
    if launcher.returncode == 0:
        shutil.rmtree(run_directory / "nodes", ignore_errors=True)
    return RunResult(json.loads(report_file.read_text()), samples)
