"""Runs a scenario on real processes, and records its datagrams and the answers that an operator receives.

A comment `# NAME ARGUMENT` in the scenario is a directive:

    option ARGUMENT                     is passed to `wabp run`
    order AT_MS ARGUMENTS...            is run as an operator's command
    unauthorized_order AT_MS ARGUMENTS  the same, signed with a key that no node knows
    replace_substations                 replaces the process of each substation in turn
    expect_load_shedding                polls the masters' counts of shed datagrams
    random_queries                      adds random queries; only the datagrams of AUTHORITY_FILTER are captured
    random_orders, pause_watchdogs      with random_queries: adds random orders, and pauses of watchdogs
    rollout                             with random_queries: moves zones to another area
"""

import ctypes
import json
import os
import re
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from operator import itemgetter
from pathlib import Path
from typing import Any, Iterator

from .clients import RECORDING_VERSION, Operator, wait_for_seconds
from .formats import AUTHORITY_FILTER
from .outstation_client import FIRST_OUTSTATION_PORT, record_points
from .random_clients import RandomClients
from .rollout_client import RolloutClient

NAMESPACE_POLL_INTERVAL_S = 0.001
REPLACEMENT_INTERVAL_S = 0.5
MAX_CLIENT_COUNT = 64


def find_directives(scenario: str, name: str) -> list[str]:
    """Returns the argument, which may be empty, of each directive `name` in the text `scenario`."""
    return re.findall(rf"^# {name}\b ?(.*)", scenario, re.MULTILINE)


def send_scripted_orders(operator: Operator, scenario: str) -> None:
    start_s = time.monotonic()
    unknown_key_path = operator.run_directory.parent / "unknown.key"
    subprocess.run([operator.program, "keygen", "operator", "--output", unknown_key_path], capture_output=True,
                   check=True)
    for kind, at_ms, arguments in re.findall(r"^# (\w*order) (\d+) (.*)", scenario, re.MULTILINE):
        wait_for_seconds(start_s + float(at_ms) / 1000 - time.monotonic())
        operator.send_order(arguments.split(), None if kind == "order" else unknown_key_path)


def replace_substations(program: str, run_directory: Path, run: "subprocess.Popen[str]") -> int:
    """Replaces the process of each substation in turn, and returns how many of the successors ran to the end."""
    successors = []
    for config in sorted(run_directory.glob("nodes/s*/config.toml")):
        wait_for_seconds(REPLACEMENT_INTERVAL_S)
        with config.with_name("output.log").open("a") as text_log:
            successors.append(subprocess.Popen([f"{program}-substation", "--replace", "--config", config],
                                               stderr=text_log))
    run.wait()
    running_count = sum(successor.poll() is None for successor in successors)
    for successor in successors:
        successor.terminate()
        successor.wait()
    return running_count


def run_clients(operator: Operator, scenario: str) -> dict[str, Any]:
    """Returns, after the end of the run, the clients' results other than their requests."""
    settings = tomllib.loads(scenario)
    with ThreadPoolExecutor(MAX_CLIENT_COUNT) as pool:
        points = {name: pool.submit(record_points, operator, index) for index, name in enumerate(operator.master_names)}
        metrics = {name: pool.submit(operator.poll_metrics, name) for name in operator.master_names}
        tasks = [pool.submit(operator.poll_query, "decisions", source) for source in (None, *operator.master_names)]
        tasks += [pool.submit(operator.poll_query, "status"), pool.submit(send_scripted_orders, operator, scenario)]
        has_rollout = bool(find_directives(scenario, "rollout"))
        rollout_client = RolloutClient(operator, settings["seed"], settings["duration_ms"]) if has_rollout else None
        rollout = pool.submit(rollout_client.run_rollout) if rollout_client else None
        random_clients = RandomClients(operator, settings["duration_ms"], rollout_client)
        if find_directives(scenario, "random_queries"):
            random_tasks = random_clients.list_tasks(bool(find_directives(scenario, "random_orders")),
                                                     bool(find_directives(scenario, "pause_watchdogs")))
            tasks += [pool.submit(random_clients.repeat_task, task, settings["seed"] * MAX_CLIENT_COUNT + index)
                      for index, task in enumerate(random_tasks)]
        replacements = [pool.submit(replace_substations, operator.program, operator.run_directory, operator.run)
                        for _ in find_directives(scenario, "replace_substations")]
        shed_counts = {name: pool.submit(operator.poll_shed_count, name)
                       for name in operator.master_names if find_directives(scenario, "expect_load_shedding")}
    for task in tasks:
        task.result()
    return {"replacement_count": sum(task.result() for task in replacements),
            "shed_counts": {name: task.result() for name, task in shed_counts.items()},
            "outstation_points": {name: task.result() for name, task in points.items()},
            "metric_samples": {name: task.result() for name, task in metrics.items()},
            "rollout": rollout.result() if rollout else None,
            "watchdog_pause_count": random_clients.watchdog_pause_count}


def observe_run(program: str, scenario: str, run_directory: Path, run: "subprocess.Popen[str]") -> dict[str, Any]:
    clients = None
    output = ""
    with ThreadPoolExecutor(1) as pool:
        for line in run.stdout or []:
            output += line
            if line.startswith("Every area is protected"):
                operator = Operator(program, run_directory, run)
                clients = pool.submit(run_clients, operator, scenario)
        run.wait()
    if not clients or not (run_directory / "report.json").exists():
        raise RuntimeError(f"the run in {run_directory} did not reach its end: {output}")
    operator.send_query("audit")
    return clients.result() | {
        "version": RECORDING_VERSION, "scenario": scenario, "exit_status": run.returncode, "output": output,
        "is_random": bool(find_directives(scenario, "random_queries")), "is_clock_elastic": is_clock_elastic(),
        "options": find_directives(scenario, "option"), "exports": operator.query_exports(),
        "queries": sorted(operator.queries, key=itemgetter("started_at")),
        "orders": sorted(operator.orders, key=itemgetter("started_at"))}


def is_clock_elastic() -> bool:
    return "WABP_CLOCK_PAGE" in os.environ


def join_network_namespace(run: "subprocess.Popen[str]") -> None:
    """Waits until `run` has created a network namespace. Threads and processes that start afterwards inherit it."""
    namespace = Path(f"/proc/{run.pid}/ns/net")
    while namespace.samefile("/proc/self/ns/net"):
        wait_for_seconds(NAMESPACE_POLL_INTERVAL_S)
    with namespace.open() as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0) != 0:
            raise OSError(ctypes.get_errno(), f"setns({namespace}) failed")


@contextmanager
def capture_datagrams(path: Path, is_filtered: bool) -> Iterator[None]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # Without `inbound`, the kernel copies each loopback packet twice.
    capture_filter = f"inbound and udp and {AUTHORITY_FILTER}" if is_filtered else "inbound and udp"
    buffer_mib = 200 if is_filtered else 1500
    command = ["dumpcap", "-q", "-i", "lo", "-P", "-B", str(buffer_mib), "-f", capture_filter, "-w", str(path)]
    # dumpcap must not hold up the elastic clock.
    environment = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=environment) as capture:
        try:
            if not any(line.startswith("File:") for line in capture.stderr or []):
                raise RuntimeError(f"{command} did not start capturing")
            yield
            wait_for_seconds(2)
        finally:
            capture.terminate()
        statistics = capture.communicate()[1]
    if not re.search(r"Packets received/dropped .*: \d+/0 ", statistics):
        raise RuntimeError(f"the capture is incomplete: {statistics}")


def record_run(program: str, scenario_path: Path, output_directory: Path) -> None:
    """Expects a network namespace without other processes, because it captures UDP traffic on loopback."""
    scenario = scenario_path.read_text()
    is_random = bool(find_directives(scenario, "random_queries"))
    if is_clock_elastic() and not is_random:
        raise RuntimeError(f"{scenario_path} needs the times of deliveries, which the elastic clock does not give")
    output_directory.mkdir(parents=True)
    run_directory = output_directory / "run"
    options = [*find_directives(scenario, "option"), f"--outstation-port={FIRST_OUTSTATION_PORT}"]
    with subprocess.Popen([program, "run", str(scenario_path), "--output", str(run_directory), *options],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        try:
            if "--process-bus" in options:
                join_network_namespace(run)
            # dumpcap can take seconds to allocate its buffer.
            run.send_signal(signal.SIGSTOP)
            with capture_datagrams(output_directory / "capture.pcap", is_random):
                run.send_signal(signal.SIGCONT)
                recording = observe_run(program, scenario, run_directory, run)
        finally:
            run.kill()
    (output_directory / "requests.json").write_text(json.dumps(recording))
