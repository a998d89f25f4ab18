#!/usr/bin/python3
"""Simulates an area with lasting conditions, and counts its handovers and the growth of a master's log."""

import argparse
import contextlib
import json
import sqlite3
import subprocess
import tempfile
from pathlib import Path

from restart_benchmark import WABP

SECONDS_PER_YEAR = 365 * 86400
SCENARIO = """
seed = {seed}
duration_ms = {seconds}000
grid = {{ substations = {substations} }}
network = {{ delay_ms = [2, 6] }}
event = [{events}
  {{ at_ms = 5000, action = "pause", target = "holder", duration_ms = 8, repeat = {stall_count}, every_ms = 10007 }},
]
"""
CONDITIONS = {
    "none": "",
    "dead_bus_fuse_and_chatter": """
  {{ at_ms = 100, action = "fault", element = "bus", type = "abc" }},
  {{ at_ms = 1000, action = "instrument_failure", kind = "vt_fuse" }},
  {{ at_ms = 2000, action = "instrument_failure", kind = "wrong_position", target = "s0001", duration_ms = 200,\
 repeat = {repeat_count}, every_ms = 1000 }},""",
    "dropouts": """
  {{ at_ms = 2000, action = "pause", target = "s0001", duration_ms = 340,\
 repeat = {repeat_count}, every_ms = 1000 }},""",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("condition", choices=CONDITIONS)
    parser.add_argument("--seconds", type=int, default=3600)
    parser.add_argument("--substations", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario, run = Path(directory, "scenario.toml"), Path(directory, "run")
        events = CONDITIONS[options.condition].format(repeat_count=options.seconds - 3)
        scenario.write_text(SCENARIO.format(events=events, stall_count=options.seconds // 11, **vars(options)))
        exit_status = subprocess.call([WABP, "simulate", scenario, "--output", run], stdout=subprocess.DEVNULL)
        log_file = run / "nodes" / "area0-primary" / "data" / "log.sqlite"
        with contextlib.closing(sqlite3.connect(log_file)) as log:
            entry_counts = dict(log.execute("SELECT hex(substr(entry, 13, 1)), count(*) FROM records GROUP BY 1"))
        print(json.dumps({
            "condition": options.condition,
            "exit_status": exit_status,
            "handovers": len(json.loads((run / "report.json").read_text())["handovers"]),
            "entries_by_type_code": {int(code, 16): count for code, count in entry_counts.items()},
            "log_kb": log_file.stat().st_size // 1000,
            "gb_per_year": round(log_file.stat().st_size / options.seconds * SECONDS_PER_YEAR / 1e9, 2),
        }))


if __name__ == "__main__":
    main()
