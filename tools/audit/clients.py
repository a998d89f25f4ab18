"""An operator's commands and HTTP requests, each recorded with its times and its answer."""

import json
import random
import re
import select
import subprocess
import time
from contextlib import closing
from datetime import datetime, timezone
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

RECORDING_VERSION = 7
POLL_INTERVAL_S = 0.3
STATUS_POLL_INTERVAL_S = 0.1
HTTP_TIMEOUT_S = 1
MAX_HTTP_ROW_COUNT = 500
EXPLANATION_COUNT = 40
EVENT_REPORT_COUNT = 8
TIME_FILTER_COUNT = 15
FIELD_FILTER_COUNT = 3
SHED_COUNT_PATTERN = r'datagrams_dropped_total\{.*cause="overload".*\} (\d+)'
METRIC_PATTERN = r'^(wabp_(?:holds_authority|unprotected_zones|outcomes_total))\{.*?(?:outcome="(\w+)")?\} (\S+)'

# Has `arguments`, `source` (the name of the only master that was asked, or None), `is_http`, `started_at`, `ended_at`,
# `exit_status`, `stdout` and `stderr`. An order also has `reason` and `is_authorized`.
Request = dict[str, Any]


def wait_for_seconds(duration_s: float) -> None:
    """Unlike time.sleep(), this follows the elastic clock, which does not cover clock_nanosleep()."""
    select.poll().poll(max(0.0, 1000 * duration_s))


class Operator:
    """Its methods may run in several threads."""

    def __init__(self, program: str, run_directory: Path, run: "subprocess.Popen[str]") -> None:
        self.program = program
        self.run_directory = run_directory
        self.run = run
        self.start_time_s = time.monotonic()
        self.master_names = sorted(path.name for path in run_directory.glob("nodes/area*"))
        self.queries: list[Request] = []
        self.orders: list[Request] = []

    def is_running(self) -> bool:
        return self.run.poll() is None

    def get_config_path(self, master_name: str) -> Path:
        return self.run_directory / "nodes" / master_name / "config.toml"

    def run_command(self, arguments: list[str], source: str | None = None, path: Path | None = None,
                    timeout_s: float | None = None) -> Request:
        """Appends `path` to `arguments`: by default the configuration of the master `source`, or the run's directory.

        Kills the command after `timeout_s`.
        """
        path = path or (self.get_config_path(source) if source else self.run_directory)
        started_at = time.time_ns()
        with subprocess.Popen([self.program, *arguments, path], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True, errors="replace") as process:
            if timeout_s is not None:
                wait_for_seconds(timeout_s)
                process.kill()
            stdout, stderr = process.communicate()
        return {"arguments": arguments, "source": source, "is_http": False, "started_at": started_at,
                "ended_at": time.time_ns(), "exit_status": process.returncode, "stdout": stdout, "stderr": stderr}

    def send_query(self, *arguments: str, source: str | None = None) -> Request:
        query = self.run_command([*arguments, "--json"], source)
        self.queries.append(query)
        return query

    def send_order(self, arguments: list[str], unknown_key_path: Path | None = None, path: Path | None = None) -> None:
        """A unique reason identifies the order in the answers and the logs."""
        reason = f"request-{time.time_ns()}"
        key_path = unknown_key_path or self.run_directory / "operator.key"
        self.orders.append(self.run_command([*arguments, "--key", str(key_path), "--reason", reason], path=path)
                           | {"reason": reason, "is_authorized": unknown_key_path is None})

    def get_http_response(self, master_name: str, path: str) -> tuple[int, str] | None:
        """Returns the status and the body, or None if the master is down or paused."""
        try:
            address = (self.run_directory / "nodes" / master_name / "data/http.address").read_text().strip()
            with closing(HTTPConnection(address, timeout=HTTP_TIMEOUT_S)) as connection:
                connection.request("GET", path)
                response = connection.getresponse()
                return response.status, response.read().decode()
        except (OSError, HTTPException):
            return None

    def query_decisions_over_http(self, master_name: str) -> None:
        started_at = time.time_ns()
        if response := self.get_http_response(master_name, f"/api/v1/decisions?limit={MAX_HTTP_ROW_COUNT}"):
            status, body = response
            self.queries.append({"arguments": ["decisions"], "source": master_name, "is_http": True,
                                 "started_at": started_at, "ended_at": time.time_ns(),
                                 "exit_status": 0 if status == 200 else status, "stdout": body, "stderr": ""})

    def poll_query(self, command: str, source: str | None = None) -> None:
        """The last query follows the end of the run."""
        while self.is_running():
            self.send_query(command, source=source)
            wait_for_seconds(STATUS_POLL_INTERVAL_S if command == "status" else POLL_INTERVAL_S)
        self.send_query(command, source=source)

    def poll_metrics(self, master_name: str) -> list[dict[str, Any]]:
        """Returns samples with `started_at`, `ended_at` and `values`, whose keys are a name and any outcome."""
        samples = []
        while self.is_running():
            started_at = time.time_ns()
            if (response := self.get_http_response(master_name, "/metrics")) and response[0] == 200:
                samples.append({"started_at": started_at, "ended_at": time.time_ns(), "values": {
                    f"{name} {outcome}".strip(): int(value)
                    for name, outcome, value in re.findall(METRIC_PATTERN, response[1], re.MULTILINE)}})
            wait_for_seconds(POLL_INTERVAL_S)
        return samples

    def poll_shed_count(self, master_name: str) -> int:
        """Returns the highest count of shed datagrams that the master's metrics showed."""
        counts = [0]
        while self.is_running():
            if response := self.get_http_response(master_name, "/metrics"):
                counts += map(int, re.findall(SHED_COUNT_PATTERN, response[1]))
            wait_for_seconds(POLL_INTERVAL_S)
        return max(counts)

    def query_filter(self, option: str, value: Any) -> Request:
        """The `value` of `--from` and `--until` is a tick."""
        text = str(value) if option not in ("--from", "--until") else datetime.fromtimestamp(
            value / 1000, timezone.utc).isoformat(timespec="milliseconds")
        return self.run_command(["decisions", "--json", option, text]) | {"option": option, "value": value}

    def query_exports(self) -> dict[str, Any]:
        """Returns the final history as JSON and as CSV, and explanations and filters for samples of its rows."""
        rows = json.loads(self.run_command(["decisions", "--json"])["stdout"])["decisions"]
        generator = random.Random(0)

        def sample_rows(count: int) -> list[dict[str, Any]]:
            return generator.sample(rows, min(count, len(rows)))

        filters = [self.query_filter(generator.choice(["--from", "--until"]),
                                     int(row["id"].split("-")[2]) + generator.choice([0, 1, -20, 20]))
                   for row in sample_rows(TIME_FILTER_COUNT)]
        filters += [self.query_filter(f"--{key}", row[key])
                    for row in sample_rows(FIELD_FILTER_COUNT) for key in ("zone", "outcome", "area")]
        return {"rows": rows, "csv": self.run_command(["decisions", "--csv"])["stdout"], "filters": filters,
                "event_reports": [self.run_command(["explain", row["id"], "--csv"])
                                  for row in sample_rows(EVENT_REPORT_COUNT)],
                "explanations": [self.run_command(["explain", row["id"], "--json"])
                                 for row in sample_rows(EXPLANATION_COUNT)]}
