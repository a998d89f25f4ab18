"""Runs a scenario on real processes, and records its datagrams and the answers that an operator receives."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.3
REPLACEMENT_INTERVAL_S = 0.5
MAX_EXPLANATION_COUNT = 30
UNKNOWN_KEY_NAME = "unknown.key"


def run_request(arguments: list[str]) -> dict[str, Any]:
    started_at = time.time_ns()
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    return {"arguments": arguments[1:], "started_at": started_at, "ended_at": time.time_ns(),
            "exit_status": result.returncode, "stdout": result.stdout, "stderr": result.stderr}


def poll_query(arguments: list[str], run: "subprocess.Popen[str]") -> list[dict[str, Any]]:
    requests = []
    while run.poll() is None:
        requests.append(run_request(arguments))
        time.sleep(POLL_INTERVAL_S)
    return requests + [run_request(arguments)]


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


def run_scenario(program: str, scenario: Path, run_directory: Path) -> dict[str, Any]:
    command = [program, "run", str(scenario), "--output", str(run_directory)]
    tasks = []
    replacement = None
    output = []
    with ThreadPoolExecutor(64) as pool:
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
            for line in run.stdout or []:
                output.append(line)
                if line.startswith("Every area is protected"):
                    paths = [run_directory, *run_directory.glob("nodes/area*/config.toml")]
                    tasks = [pool.submit(poll_query, [program, "decisions", str(path), "--json"], run)
                             for path in paths]
                    tasks.append(pool.submit(poll_query, [program, "status", str(run_directory), "--json"], run))
                    tasks.append(pool.submit(send_orders, program, scenario, run_directory))
                    if "# replace_substations" in scenario.read_text().splitlines():
                        replacement = pool.submit(replace_substations, program, run_directory, run)
    if not tasks or not (run_directory / "report.json").exists():
        raise RuntimeError(f"{scenario} did not run to its end: {''.join(output)}")
    requests = sorted((request for task in tasks for request in task.result()), key=itemgetter("started_at"))
    requests.append(run_request([program, "audit", str(run_directory), "--json"]))
    return {"version": 3, "exit_status": run.returncode, "output": "".join(output), "requests": requests,
            "replacement_count": replacement.result() if replacement else 0,
            "exports": query_exports(program, run_directory)}


def record_run(program: str, scenario: Path, output_directory: Path) -> None:
    """Expects a network namespace without other processes, because it captures all UDP traffic on loopback."""
    output_directory.mkdir(parents=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # Without `inbound`, the kernel copies each loopback packet twice.
    command = ["dumpcap", "-q", "-i", "lo", "-P", "-B", "1500", "-f", "inbound and udp",
               "-w", f"{output_directory}/capture.pcap"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as capture:
        try:
            if not any(line.startswith("File:") for line in capture.stderr or []):
                raise RuntimeError(f"{command} did not start capturing")
            recording = run_scenario(program, scenario, output_directory / "run")
            time.sleep(2)
        finally:
            capture.terminate()
        statistics = capture.communicate()[1]
    if not re.search(r"Packets received/dropped .*: \d+/0 ", statistics):
        raise RuntimeError(f"the capture is incomplete: {statistics}")
    (output_directory / "requests.json").write_text(json.dumps(recording))
