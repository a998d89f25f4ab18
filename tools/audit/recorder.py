"""Runs a scenario on real processes, and records its datagrams and the answers that an operator receives."""

import ctypes
import json
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException
from operator import itemgetter
from pathlib import Path
from typing import Any, Iterator

POLL_INTERVAL_S = 0.3
STATUS_POLL_INTERVAL_S = 0.1
NAMESPACE_POLL_INTERVAL_S = 0.001
REPLACEMENT_INTERVAL_S = 0.5
MAX_EXPLANATION_COUNT = 30
UNKNOWN_KEY_NAME = "unknown.key"
SHED_COUNT_PATTERN = r'datagrams_dropped_total\{.*cause="overload".*\} (\d+)'


def find_directives(scenario: Path, name: str) -> list[str]:
    """Returns the argument, which may be empty, of each comment `# NAME ARGUMENT` in `scenario`."""
    return re.findall(rf"^# {name}\b ?(.*)", scenario.read_text(), re.MULTILINE)


def run_request(arguments: list[str]) -> dict[str, Any]:
    started_at = time.time_ns()
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    return {"arguments": arguments[1:], "started_at": started_at, "ended_at": time.time_ns(),
            "exit_status": result.returncode, "stdout": result.stdout, "stderr": result.stderr}


def poll_query(arguments: list[str], run: "subprocess.Popen[str]") -> list[dict[str, Any]]:
    requests = []
    while run.poll() is None:
        requests.append(run_request(arguments))
        time.sleep(STATUS_POLL_INTERVAL_S if arguments[1] == "status" else POLL_INTERVAL_S)
    return requests + [run_request(arguments)]


def poll_shed_count(master_directory: Path, run: "subprocess.Popen[str]") -> tuple[str, int]:
    """Returns the master's name, and the highest count of shed datagrams that its metrics showed."""
    counts = [0]
    while run.poll() is None:
        with suppress(OSError, HTTPException):  # The master is down.
            with closing(HTTPConnection((master_directory / "data/http.address").read_text().strip())) as connection:
                connection.request("GET", "/metrics")
                counts += map(int, re.findall(SHED_COUNT_PATTERN, connection.getresponse().read().decode()))
        time.sleep(POLL_INTERVAL_S)
    return master_directory.name, max(counts)


def send_orders(program: str, scenario: Path, run_directory: Path) -> list[dict[str, Any]]:
    """Runs each comment `# order AT_MS ARGUMENTS...` of `scenario` as an operator's command.

    `# unauthorized_order` signs it with a key that no node knows.
    """
    start_s = time.monotonic()
    key_files = {"order": run_directory / "operator.key", "unauthorized_order": run_directory.parent / UNKNOWN_KEY_NAME}
    subprocess.run([program, "keygen", "operator", "--output", key_files["unauthorized_order"]],
                   capture_output=True, check=True)
    requests = []
    for kind, at_ms, arguments in re.findall(r"^# (\w*order) (\d+) (.*)", scenario.read_text(), re.MULTILINE):
        time.sleep(max(0.0, start_s + float(at_ms) / 1000 - time.monotonic()))
        requests.append(run_request([program, *arguments.split(), str(run_directory), "--key", str(key_files[kind])]))
    return requests


def replace_substations(program: str, run_directory: Path, run: "subprocess.Popen[str]") -> int:
    """Replaces the process of each substation in turn, and returns how many of the successors ran to the end."""
    successors = []
    for config in sorted(run_directory.glob("nodes/s*/config.toml")):
        time.sleep(REPLACEMENT_INTERVAL_S)
        successors.append(subprocess.Popen([f"{program}-substation", "--replace", "--config", config],
                                           stderr=subprocess.DEVNULL))
    run.wait()
    running_count = sum(successor.poll() is None for successor in successors)
    for successor in successors:
        successor.terminate()
        successor.wait()
    return running_count


def query_exports(program: str, run_directory: Path) -> dict[str, Any]:
    """Returns the final history as JSON and as CSV, and the explanations of a sample of its rows."""
    rows = json.loads(run_request([program, "decisions", str(run_directory), "--json"])["stdout"])["decisions"]
    return {"rows": rows, "csv": run_request([program, "decisions", str(run_directory), "--csv"])["stdout"],
            "explanations": [run_request([program, "explain", row["id"], str(run_directory), "--json"])
                             for row in rows[::1 + len(rows) // MAX_EXPLANATION_COUNT]]}


def observe_run(program: str, scenario: Path, run_directory: Path, run: "subprocess.Popen[str]") -> dict[str, Any]:
    tasks = []
    shed_counts = []
    replacement = None
    output = []
    with ThreadPoolExecutor(64) as pool:
        for line in run.stdout or []:
            output.append(line)
            if line.startswith("Every area is protected"):
                configs = list(run_directory.glob("nodes/area*/config.toml"))
                tasks = [pool.submit(poll_query, [program, "decisions", str(path), "--json"], run)
                         for path in (run_directory, *configs)]
                tasks.append(pool.submit(poll_query, [program, "status", str(run_directory), "--json"], run))
                tasks.append(pool.submit(send_orders, program, scenario, run_directory))
                if find_directives(scenario, "replace_substations"):
                    replacement = pool.submit(replace_substations, program, run_directory, run)
                if find_directives(scenario, "expect_load_shedding"):
                    shed_counts = [pool.submit(poll_shed_count, config.parent, run) for config in configs]
        run.wait()
    if not tasks or not (run_directory / "report.json").exists():
        raise RuntimeError(f"{scenario} did not run to its end: {''.join(output)}")
    requests = sorted((request for task in tasks for request in task.result()), key=itemgetter("started_at"))
    requests.append(run_request([program, "audit", str(run_directory), "--json"]))
    return {"version": 4, "exit_status": run.returncode, "output": "".join(output), "requests": requests,
            "replacement_count": replacement.result() if replacement else 0,
            "shed_counts": dict(task.result() for task in shed_counts),
            "options": find_directives(scenario, "option"), "exports": query_exports(program, run_directory)}


def join_network_namespace(run: "subprocess.Popen[str]") -> None:
    """Waits until `run` has created a network namespace. Threads and processes that start afterwards inherit it."""
    namespace = Path(f"/proc/{run.pid}/ns/net")
    while namespace.samefile("/proc/self/ns/net"):
        time.sleep(NAMESPACE_POLL_INTERVAL_S)
    with namespace.open() as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0) != 0:
            raise OSError(ctypes.get_errno(), f"setns({namespace}) failed")


@contextmanager
def capture_datagrams(path: Path) -> Iterator[None]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # Without `inbound`, the kernel copies each loopback packet twice.
    command = ["dumpcap", "-q", "-i", "lo", "-P", "-B", "1500", "-f", "inbound and udp", "-w", str(path)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as capture:
        try:
            if not any(line.startswith("File:") for line in capture.stderr or []):
                raise RuntimeError(f"{command} did not start capturing")
            yield
            time.sleep(2)
        finally:
            capture.terminate()
        statistics = capture.communicate()[1]
    if not re.search(r"Packets received/dropped .*: \d+/0 ", statistics):
        raise RuntimeError(f"the capture is incomplete: {statistics}")


def record_run(program: str, scenario: Path, output_directory: Path) -> None:
    """Expects a network namespace without other processes, because it captures all UDP traffic on loopback.

    Each comment `# option ARGUMENT` of `scenario` is passed to `wabp run`.
    """
    output_directory.mkdir(parents=True)
    run_directory = output_directory / "run"
    options = find_directives(scenario, "option")
    with subprocess.Popen([program, "run", str(scenario), "--output", str(run_directory), *options],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        try:
            if "--process-bus" in options:
                join_network_namespace(run)
            # dumpcap can take seconds to allocate its buffer.
            run.send_signal(signal.SIGSTOP)
            with capture_datagrams(output_directory / "capture.pcap"):
                run.send_signal(signal.SIGCONT)
                recording = observe_run(program, scenario, run_directory, run)
        finally:
            run.kill()
    (output_directory / "requests.json").write_text(json.dumps(recording))
