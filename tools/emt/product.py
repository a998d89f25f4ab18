"""Runs one case through a build of the product: its libraries in virtual time, or its daemons in real time."""

import contextlib
import json
import os
import re
import socket
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from . import comtrade
from .arrays import Array
from .case_classes import SHADOW_MODE_CLASSES
from .case_store import Case, Event, read_samples
from .failures import Failure
from .networks import NETWORKS, get_substation

MASTERS = ["area0-primary", "area0-standby"]
VIRTUAL_START_UNIX_S = 1_800_000_000
DAEMON_STARTUP_S = 4
DAEMON_TRAIL_S = 1.5


class Product(NamedTuple):
    # The command-line program. The daemons are in its directory.
    wabp: Path
    replay_driver: Path
    core_count: int
    # From the deciding tick to the arrival of its command.
    round_trip_ms: int = 10
    trip_delay_ms: int = 0


def list_nodes(case: Case) -> list[str]:
    return [*NETWORKS[case["network"]].substation_positions_km, *MASTERS]


def write_deployment(product: Product, case_path: Path, case: Case, directory: Path, start_unix_s: int,
                     *plan_options: str, samples: Array | None = None) -> dict[str, Path]:
    """Runs `wabp plan` and replaces the equipment with the case's records. Returns each node's configuration file."""
    network = NETWORKS[case["network"]]
    (directory / "grid").mkdir(parents=True, exist_ok=True)
    for name, text in case["grid"].items():
        (directory / "grid" / name).write_text(text)
    plan_options += ("--trip-delay-ms", str(product.trip_delay_ms)) if product.trip_delay_ms else ()
    process = subprocess.run([str(product.wabp), "plan", str(directory / "grid"), "--output", str(directory / "plan"),
                              "--frequency", str(network.frequency_hz), *plan_options], capture_output=True, text=True)
    if process.returncode:
        raise RuntimeError(f"{case_path}: wabp plan exited with status {process.returncode}: {process.stderr[-500:]}")
    samples = read_samples(case_path, network) if samples is None else samples
    paths = {node: directory / "plan" / "nodes" / node / "config.toml" for node in list_nodes(case)}
    for node, path in paths.items():
        text = re.sub(r"realtime_priority = \d+", "realtime_priority = 0", path.read_text())
        text = text.replace('polling = "automatic"', 'polling = "sleep"')
        if case["case_class"] in SHADOW_MODE_CLASSES:
            text = text.replace("starts_in_shadow_mode = false", "starts_in_shadow_mode = true")
        if node not in MASTERS:
            groups = comtrade.list_channel_groups(network, node, product.core_count)
            comtrade.write_record(directory / f"{node}.cfg", case, samples, groups)
            text = text[:text.index("[equipment]")] + comtrade.format_equipment(
                directory / f"{node}.cfg", case, groups, start_unix_s)
        path.write_text(text)
    return paths


def encode_failure(case: Case, failure: Failure, core_count: int) -> dict[str, Any]:
    substation = get_substation(failure.bus)
    groups = comtrade.list_channel_groups(NETWORKS[case["network"]], substation, core_count)
    channels = comtrade.get_channel_numbers(groups, failure.instrument, failure.core)
    return {"substation": substation, "channels": [channels[phase] for phase in failure.phases], "gain": failure.gain,
            "noise": case["noise_a"] if failure.core else case["noise_v"], "start_ms": failure.start_ms,
            "end_ms": failure.end_ms}


def encode_clock_errors(case: Case) -> list[dict[str, Any]]:
    if not (error := case["failure"]) or not case["max_clock_error_ms"]:
        return []
    return [{"substation": error["substation"], "start_ms": 1e3 * (error["start_s"] - error["origin_s"]),
             "step_ms": 1e3 * error["step_s"], "drift_ppm": error["drift_ppm"]}]


def run_driver(product: Product, case_path: Path, case: Case, failures: list[Failure], traced_zone: str = "",
               output_directory: Path | None = None, samples: Array | None = None) -> list[list[Event]]:
    """Returns the events of each of `failures`, and last those without a failure.

    With `traced_zone`, the driver prints that zone's records: of each failure's run, or without one of the plain run.
    `samples` replaces those of the case.
    """
    with tempfile.TemporaryDirectory() as temporary_directory:
        paths = write_deployment(product, case_path, case, output_directory or Path(temporary_directory),
                                 VIRTUAL_START_UNIX_S, samples=samples)
        job = {"master": str(paths[MASTERS[0]]), "duration_ms": int(case["duration_ms"]), "traced_zone": traced_zone,
               "substations": [str(path) for node, path in paths.items() if node not in MASTERS],
               "clock_errors": encode_clock_errors(case), "round_trip_ms": product.round_trip_ms,
               "failures": [encode_failure(case, failure, product.core_count) for failure in failures]}
        if output_directory:
            (output_directory / "job.json").write_text(json.dumps(job))
        process = subprocess.run([product.replay_driver], input=json.dumps(job), stdout=subprocess.PIPE, text=True)
    if process.returncode:
        raise RuntimeError(f"{case_path}: {product.replay_driver} exited with status {process.returncode}")
    runs = sorted(map(json.loads, process.stdout.splitlines()), key=lambda run: int(run["index"]))
    return [run["events"] for run in runs]


def write_addresses(path: Path, nodes: list[str]) -> None:
    """Writes a free UDP port for each node, on a loopback address that only this process's daemons use."""
    host = "127." + ".".join(map(str, (os.getpid() | 1 << 23).to_bytes(3, "big")))
    rows = []
    with contextlib.ExitStack() as stack:
        for node in nodes:
            reservation = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            reservation.bind((host, 0))
            rows.append(f"{node},{host}:{reservation.getsockname()[1]}\n")
    path.write_text("node,address\n" + "".join(rows))


def run_json_command(*arguments: str | Path) -> Any:
    return json.loads(subprocess.run([*arguments, "--json"], check=True, capture_output=True).stdout)


def read_decisions(wabp: Path, plan_directory: Path, start_unix_s: int) -> list[Event]:
    events = []
    for decision in run_json_command(wabp, "decisions", plan_directory)["decisions"]:
        is_refused = decision["outcome"] == "refused"
        time_text = (decision["time"] if is_refused
                     else run_json_command(wabp, "explain", decision["id"], plan_directory)["frame_time"])
        # The daemons' row does not give the time of each signal, so only a decision without any is marked.
        is_withheld = decision["reason"] == "not_persistent" and not decision["executed_substations"]
        events.append(Event(type="refusal" if is_refused else "trip", zone=decision["zone"],
                            time_ms=round(1e3 * (datetime.fromisoformat(time_text).timestamp() - start_unix_s))))
        if is_withheld:
            events[-1]["signals_ms"] = dict.fromkeys(decision["breakers"])
    return events


def run_daemons(product: Product, case_path: Path, case: Case) -> list[Event]:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory, start_unix_s = Path(temporary_directory), int(time.time()) + DAEMON_STARTUP_S
        write_addresses(directory / "addresses.csv", list_nodes(case))
        paths = write_deployment(product, case_path, case, directory, start_unix_s, "--addresses",
                                 str(directory / "addresses.csv"))
        daemons = []
        try:
            for node, path in paths.items():
                program = product.wabp.with_name("wabp-master" if node in MASTERS else "wabp-substation")
                with path.with_name("daemon.log").open("w") as log:
                    daemons.append(subprocess.Popen([str(program), "--config", str(path)], stdout=log, stderr=log))
            time.sleep(max(0, start_unix_s + case["duration_ms"] / 1e3 + DAEMON_TRAIL_S - time.time()))
            for daemon, (node, path) in zip(daemons, paths.items()):
                if daemon.poll() is not None:
                    raise RuntimeError(f"{case_path}: node {node} exited with status {daemon.returncode}: "
                                       f"{path.with_name('daemon.log').read_text()[-500:]}")
        finally:
            for daemon in daemons:
                daemon.terminate()
            for daemon in daemons:
                daemon.wait()
        return read_decisions(product.wabp, directory / "plan", start_unix_s)
