#!/usr/bin/python3
"""Restarts a master with a large log during a storm, on real processes, and times the transfer to its peer."""

import argparse
import collections
import contextlib
import json
import shutil
import sqlite3
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
WABP = BUILD_DIRECTORY / "bin" / "wabp"
TIMEOUT_SECONDS = 120
SCENARIO = """
seed = {seed}
duration_ms = {duration_ms}
event = [{events}]
grid = {{ substations = {substation_count} }}
network = {{ delay_ms = [9, 9], jitter_ms = 0.2, loss_percent = 0.1 }}
"""
EVENTS = """
{ at_ms = 200, action = "kill", target = "area0-standby" },
{ at_ms = 200, action = "storm", count = 20, duration_ms = 1000, repeat = 140, every_ms = 1000 },
"""


def wait_until(condition: Callable[[], object], interval_seconds: float = 0.02,
               timeout_seconds: float = TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition stayed false for {timeout_seconds} s")
        time.sleep(interval_seconds)


def find_processes(config_prefix: Path) -> list[Path]:
    """Returns the /proc directories of the daemons whose configuration paths start with config_prefix."""
    processes = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(config_prefix) in (process / "cmdline").read_bytes():
                processes.append(process)
    return processes


def read_peak_memory_mb(node_directory: Path) -> float:
    status = (find_processes(node_directory)[0] / "status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) / 1024


def read_status(node_directory: Path) -> Any:
    """Returns an empty dictionary while the master has not published its HTTP address."""
    address_file = node_directory / "data" / "http.address"
    address = address_file.read_text().strip() if address_file.exists() else ""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://{address}/api/v1/status")) if address else {}


def run_wabp(*arguments: str | Path) -> tuple[Any, float]:
    """Returns the command's JSON output and its wall time in seconds."""
    started_at = time.monotonic()
    output = subprocess.run([WABP, *arguments, "--json"], stdout=subprocess.PIPE, check=True).stdout
    return json.loads(output), time.monotonic() - started_at


def read_history_checksum(data_directory: Path, before_tick: int) -> Any:
    with contextlib.closing(sqlite3.connect(f"{(data_directory / 'log.sqlite').as_uri()}?mode=ro", uri=True)) as log:
        query = "SELECT count(*), sum(entry_hash >> 24) FROM records WHERE tick < ?"
        return log.execute(query, [before_tick]).fetchone()


@contextlib.contextmanager
def start_process(*arguments: str | Path) -> Iterator[None]:
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def replace_log_after_kill(node_directory: Path, history_directory: Path) -> None:
    wait_until((node_directory / "data" / "http.address").exists)
    wait_until(lambda: not find_processes(node_directory))
    shutil.rmtree(node_directory / "data")
    history_directory.rename(node_directory / "data")


def measure_restart(run_directory: Path, restarted_at: float, decision_count: int) -> dict[str, Any]:
    receiver, sender = (run_directory / "nodes" / f"area0-{role}" for role in ("primary", "standby"))
    run_started_at = restarted_at - TIMEOUT_SECONDS
    wait_until(lambda: read_status(sender).get("fit"))
    fit_at = time.time()
    wait_until(lambda: (status := read_status(receiver))["logged_decisions"] >= decision_count
               and status["history_complete"], interval_seconds=0.2)
    equal_at = time.time()

    run_start_text = time.strftime("%FT%T", time.gmtime(run_started_at))
    trips = run_wabp("decisions", run_directory, "--from", run_start_text,
                     "--until", time.strftime("%FT%T", time.gmtime(time.time() - 1)))[0]["decisions"]
    old_trip = run_wabp("decisions", run_directory, "--until", run_start_text, "--limit", "1")[0]["decisions"][0]
    checksums = {read_history_checksum(node / "data", int(run_started_at * 1000)) for node in (sender, receiver)}
    if len(checksums) != 1:
        raise RuntimeError(f"the logs differ: {checksums}")
    return {
        "entries_transferred": checksums.pop()[0],
        "restart_to_fit_seconds": round(fit_at - restarted_at, 2),
        "restart_to_equal_seconds": round(equal_at - restarted_at, 1),
        "outcomes_during_transfer": collections.Counter(trip["outcome"] for trip in trips),
        "max_latency_ms": max(trip["latency_ms"] or 0 for trip in trips)
        if all(trip["outcome"] == "on_time" for trip in trips) else "miss",
        "explain_seconds": round(run_wabp("explain", old_trip["id"], run_directory)[1], 3),
        "peak_memory_mb": {node.name: round(read_peak_memory_mb(node), 1)
                           for node in (sender, receiver, run_directory / "nodes" / "s0000")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--decisions", type=int, default=1_000_000)
    parser.add_argument("--substations", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario, setup, history, run = (Path(directory, name) for name in ("scenario.toml", "setup", "history", "run"))
        parameters = {"seed": options.seed, "substation_count": options.substations}
        scenario.write_text(SCENARIO.format(duration_ms=100, events="", **parameters))
        subprocess.run([WABP, "run", scenario, "--output", setup], stdout=subprocess.DEVNULL, check=True)
        subprocess.run([BUILD_DIRECTORY / "bench" / "write_history", "--output", history, "--seed", str(options.seed),
                        "--config", setup / "nodes/area0-standby/config.toml", "--decisions", str(options.decisions)],
                       check=True)
        scenario.write_text(SCENARIO.format(duration_ms=145_000, events=EVENTS, **parameters))
        with start_process(WABP, "run", scenario, "--output", run):
            # The launcher would archive the whole log for its checker, so the master is restarted directly.
            standby = run / "nodes" / "area0-standby"
            replace_log_after_kill(standby, history)
            restarted_at = time.time()
            with start_process(WABP.with_name("wabp-master"), "--config", standby / "config.toml"):
                print(json.dumps(measure_restart(run, restarted_at, options.decisions)))


if __name__ == "__main__":
    main()
