#!/usr/bin/python3
"""Compares the time and memory of queries and restarts with empty logs and with old ones, on real processes."""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from restart_benchmark import BUILD_DIRECTORY, find_processes, read_peak_memory_mb, start_process, wait_until

MASTERS = ["area0-primary", "area0-standby"]
LONG_TIMEOUT_SECONDS = 1800
# `wabp run` supplies only the measurements.
SCENARIO = """
seed = 1
duration_ms = 7200000
grid = { plan = "plan" }
event = [{ at_ms = 0, action = "kill", target = "masters" }, { at_ms = 0, action = "kill", target = "substations" }]
"""


def format_time(unix_seconds: int) -> str:
    return time.strftime("%FT%T", time.gmtime(unix_seconds))


class Area:
    def __init__(self, directory: Path, program_directory: Path, repeat_count: int) -> None:
        self.directory = directory
        self.program_directory = program_directory
        self.repeat_count = repeat_count
        self.nodes = sorted(path.name for path in (directory / "nodes").iterdir())
        self.substation = self.nodes[-1]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def get_path(self, node: str, name: str) -> Path:
        return self.directory / "nodes" / node / name

    def start_nodes(self, nodes: list[str]) -> None:
        for node in nodes:
            program = self.program_directory / ("wabp-master" if node in MASTERS else "wabp-substation")
            self.processes[node] = subprocess.Popen([program, "--config", self.get_path(node, "config.toml")],
                                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def stop_nodes(self, nodes: list[str]) -> None:
        processes = [self.processes.pop(node) for node in nodes if node in self.processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def fetch_json(self, master: str, target: str) -> Any:
        """Returns an empty dictionary if the master does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError, ValueError):
            address = self.get_path(master, "data/http.address").read_text().strip()
            return json.load(opener.open(f"http://{address}/api/v1/{target}"))
        return {}

    def is_protected(self) -> bool:
        areas = [area for master in MASTERS for area in self.fetch_json(master, "areas").get("areas", [])]
        return any(area["holder"] and not area["unprotected_zones"] for area in areas)

    def wait_until_verified(self) -> float:
        """Returns the seconds until both masters have verified and merged their logs."""
        started_at = time.monotonic()
        wait_until(lambda: all(self.fetch_json(master, "status").get("history_complete") for master in MASTERS),
                   0.5, LONG_TIMEOUT_SECONDS)
        return time.monotonic() - started_at

    def measure_repeatedly(self, measure: Callable[[], tuple[float, float]]) -> dict[str, float]:
        """`measure` returns seconds and MB."""
        seconds, megabytes = zip(*(measure() for _ in range(self.repeat_count)))
        return {"median_ms": round(statistics.median(seconds) * 1000, 1), "max_ms": round(max(seconds) * 1000, 1),
                "peak_mb": round(max(megabytes), 1)}

    def measure_command(self, *arguments: str) -> dict[str, float]:
        def run_command() -> tuple[float, float]:
            started_at = time.monotonic()
            process = subprocess.Popen([self.program_directory / "wabp", *arguments, self.directory],
                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            _, wait_status, usage = os.wait4(process.pid, 0)
            # `status` exits with 1 while an alarm is raised.
            if wait_status != 0 and arguments[0] != "status":
                raise RuntimeError(f"wabp {arguments} ended with wait status {wait_status}")
            return time.monotonic() - started_at, usage.ru_maxrss / 1024
        return self.measure_repeatedly(run_command)

    def measure_request(self, target: str) -> dict[str, float]:
        def send_request() -> tuple[float, float]:
            started_at = time.monotonic()
            if not (answer := self.fetch_json(MASTERS[0], target)) or answer.get("errors"):
                raise RuntimeError(f"{target} failed: {answer}")
            return time.monotonic() - started_at, read_peak_memory_mb(self.get_path(MASTERS[0], ""))
        return self.measure_repeatedly(send_request)

    def measure_restart(self, nodes: list[str]) -> dict[str, float]:
        def restart_nodes() -> tuple[float, float]:
            self.stop_nodes(nodes)
            wait_until(lambda: not self.is_protected())
            time.sleep(1)
            started_at = time.monotonic()
            self.start_nodes(nodes)
            wait_until(self.is_protected)
            return time.monotonic() - started_at, read_peak_memory_mb(self.get_path(nodes[0], ""))
        return self.measure_repeatedly(restart_nodes)

    def measure_costs(self, former_minutes: dict[str, int]) -> dict[str, Any]:
        """`former_minutes` has the start of each in Unix milliseconds."""
        self.start_nodes(self.nodes)
        wait_until(self.is_protected, timeout_seconds=LONG_TIMEOUT_SECONDS)
        results: dict[str, Any] = {"restart of a substation": self.measure_restart([self.substation]),
                                   "restart of both masters": self.measure_restart(MASTERS),
                                   "verification_seconds": round(self.wait_until_verified(), 1)}
        time.sleep(5)
        results["wabp status"] = self.measure_command("status")
        results["GET status"] = self.measure_request("status")
        for name, start_ms in {"latest": int(time.time() - 63) * 1000, **former_minutes}.items():
            start = start_ms // 1000
            results[f"wabp decisions, {name} minute"] = self.measure_command(
                "decisions", "--from", format_time(start), "--until", format_time(start + 60))
            results[f"GET decisions, {name} minute"] = self.measure_request(
                f"decisions?from_ms={start_ms}&until_ms={start_ms + 60_000}")
        results["wabp decisions"] = self.measure_command("decisions")
        results["GET decisions"] = self.measure_request("decisions")
        results["wabp audit"] = self.measure_command("audit")
        self.stop_nodes(self.nodes)
        return results

    def write_old_logs(self, key_file: Path, size_options: list[str]) -> dict[str, int]:
        """Writes them beside the data directories. Returns the starts of a quiet and of a busy minute."""
        command: list[str | Path] = [BUILD_DIRECTORY / "bench" / "write_old_log", "--key", key_file, *size_options,
                                     "--config", self.get_path(MASTERS[0], "config.toml"), "--output"]
        subprocess.check_output([*command, self.get_path(self.substation, "old"),
                                 "--substation-config", self.get_path(self.substation, "config.toml")])
        minutes = json.loads(subprocess.check_output([*command, self.get_path(MASTERS[0], "old")]))
        shutil.copytree(self.get_path(MASTERS[0], "old"), self.get_path(MASTERS[1], "old"))
        os.sync()
        return {"quiet": minutes["quiet_ms"], "busy": minutes["busy_ms"]}

    def install_old_logs(self) -> None:
        for node in self.nodes:
            shutil.rmtree(self.get_path(node, "data"))
            if self.get_path(node, "old").exists():
                self.get_path(node, "old").rename(self.get_path(node, "data"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="write_old_log takes the other options.")
    parser.add_argument("--substations", type=int, default=120)
    parser.add_argument("--repeats", type=int, default=7)
    parser.add_argument("--programs", type=Path, default=BUILD_DIRECTORY / "bin", help="Another release's directory")
    options, size_options = parser.parse_known_args()
    wabp = options.programs / "wabp"
    with tempfile.TemporaryDirectory() as directory:
        plan, scenario, run = (Path(directory, name) for name in ("plan", "scenario.toml", "run"))
        subprocess.check_output([wabp, "plan", "--generate", str(options.substations), "--output", plan])
        scenario.write_text(SCENARIO)
        with start_process(wabp, "run", scenario, "--output", run, "--no-busy-polling", "--no-dedicated-cores"):
            wait_until((run / "nodes" / MASTERS[0] / "data" / "http.address").exists)
            wait_until(lambda: not find_processes(run / "nodes"), interval_seconds=0.5)
            area = Area(run, options.programs, options.repeats)
            try:
                # The run has another key for the plan's operator, which is the slower case.
                former_minutes = area.write_old_logs(plan / "operator.key", size_options)
                empty = area.measure_costs({})
                area.install_old_logs()
                old = area.measure_costs(former_minutes)
            finally:
                area.stop_nodes(area.nodes)
        print(json.dumps({"log_mb": area.get_path(MASTERS[0], "data/log.sqlite").stat().st_size >> 20}))
        for name, result in old.items():
            print(json.dumps({"measurement": name, "empty": empty.get(name), "old": result}))


if __name__ == "__main__":
    main()
