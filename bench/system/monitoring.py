"""Generates a control room's load on a running scenario: queries, the live page, metrics and orders.

Usage: monitoring.py WABP RUN_DIRECTORY SECONDS, in the run's network namespace. Prints a Timings object as JSON.
"""

import json
import math
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

# For each kind of request, the wall time in ms of each one; NaN if it failed.
Timings = dict[str, list[float]]

QUERY_INTERVAL_S = 1
ORDER_INTERVAL_S = 4


class ControlRoom:
    def __init__(self, program: str, run_directory: Path, monitor_url: str) -> None:
        self.program = program
        self.run_directory = run_directory
        self.monitor_url = monitor_url
        self.timings: Timings = defaultdict(list)
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        masters = [run_directory / "nodes" / f"area0-{role}" for role in ("primary", "standby")]
        self.master_urls = [f"http://{(master / 'data/http.address').read_text().strip()}/" for master in masters]
        zones = tomllib.loads((masters[0] / "config.toml").read_text())["master"]["zones"]
        # A storm faults only lines, so this block inhibits no trip.
        self.blocked_zone = next(str(zone["id"]) for zone in zones if zone["kind"] == "bus")

    def measure_request(self, name: str, send_request: Callable[[], bytes]) -> bytes:
        """Returns the answer, or no bytes after a failure."""
        started_at = time.monotonic()
        try:
            answer = send_request()
        except (OSError, subprocess.CalledProcessError) as error:
            print(f"{name}: {error} {getattr(error, 'output', b'')[-200:]!r}", file=sys.stderr)
            self.timings[name].append(math.nan)
            return b""
        self.timings[name].append(1000 * (time.monotonic() - started_at))
        return answer

    def fetch_url(self, name: str, url: str) -> bytes:
        return self.measure_request(name, lambda: bytes(self.opener.open(url, timeout=2).read()))

    def run_command(self, command: str, *arguments: str | Path) -> bytes:
        return self.measure_request(
            f"wabp {command}", lambda: subprocess.check_output([self.program, command, *arguments, self.run_directory]))

    def send_queries(self) -> None:
        self.run_command("status", "--json")
        for decision_id in parse_decision_ids(self.run_command("decisions", "--json", "--limit", "100"))[:1]:
            self.run_command("explain", decision_id)
        for url in self.master_urls:
            self.fetch_url("/metrics", url + "metrics")

    def refresh_pages(self) -> None:
        """Sends the requests of three browsers that reload the live page."""
        for url in (self.monitor_url, *self.master_urls):
            self.fetch_url("live page", url)
            self.fetch_url("live page", url + "api/v1/areas")
            for decision_id in parse_decision_ids(self.fetch_url("live page", url + "api/v1/decisions"))[:1]:
                self.fetch_url("live page", f"{url}api/v1/explain?id={decision_id}")

    def send_orders(self) -> None:
        for command, *target in (["test-trip"], ["block", "--zone", self.blocked_zone],
                                 ["unblock", "--zone", self.blocked_zone], ["handover"]):
            self.run_command(command, *target, "--key", self.run_directory / "operator.key")
        self.run_command("audit")


def parse_decision_ids(answer: bytes) -> list[str]:
    return [decision["id"] for decision in json.loads(answer)["decisions"]] if answer else []


def repeat_task(task: Callable[[], None], interval_s: float, end_time: float) -> None:
    while (next_time := time.monotonic() + interval_s) < end_time:
        task()
        time.sleep(max(0, next_time - time.monotonic()))


def generate_load(program: str, run_directory: Path, duration_s: float) -> Timings:
    end_time = time.monotonic() + duration_s
    with subprocess.Popen([program, "monitor", run_directory, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True) as monitor, ThreadPoolExecutor() as executor:
        try:
            assert monitor.stdout
            room = ControlRoom(program, run_directory, monitor.stdout.readline().split()[1])
            intervals_s = {room.send_queries: QUERY_INTERVAL_S, room.refresh_pages: QUERY_INTERVAL_S,
                           room.send_orders: ORDER_INTERVAL_S}
            list(executor.map(lambda task: repeat_task(task, intervals_s[task], end_time), intervals_s))
        finally:
            monitor.terminate()
    return room.timings


def run_control_room(program: str, launcher: "subprocess.Popen[bytes]", output_file: Path, duration_s: int) -> Timings:
    """Waits until the scenario starts, and runs this file in the network namespace of `launcher`."""
    while "is protected" not in output_file.read_text():
        if launcher.returncode is not None:
            return {}
        time.sleep(0.1)
    has_user_namespace = not Path(f"/proc/{launcher.pid}/ns/user").samefile("/proc/self/ns/user")
    timings: Timings = json.loads(subprocess.check_output(
        ["nsenter", f"--target={launcher.pid}", "--net", *["--user", "--preserve-credentials"] * has_user_namespace,
         sys.executable, __file__, program, output_file.parent, str(duration_s)]))
    return timings


if __name__ == "__main__":
    print(json.dumps(generate_load(sys.argv[1], Path(sys.argv[2]), float(sys.argv[3]))))
