#!/usr/bin/python3
"""Simulates storms with cuts and kills with an earlier release, and reads its logs with this build.

Every id that the release lists must resolve, and every zone with an injected fault must keep a row for it.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from restart_benchmark import WABP

SCENARIO = """
seed = {seed}
duration_ms = 9000
grid = {{ substations = 16 }}
network = {{ delay_ms = [2, 9], jitter_ms = 0.2, loss_percent = 0.1 }}
event = [
  {{ at_ms = 200, action = "storm", count = 8, duration_ms = 900, repeat = 6, every_ms = 1000 }},
  {{ at_ms = 300, action = "cut", target = "s0001", peer = "standby", duration_ms = 300, repeat = 8, every_ms = 700 }},
  {{ at_ms = 500, action = "cut", target = "s0002", duration_ms = 300, repeat = 5, every_ms = 1100 }},
  {{ at_ms = 2500, action = "kill", target = "holder" }}, {{ at_ms = 3200, action = "restart", target = "killed" }},
  {{ at_ms = 4000, action = "kill", target = "s0003" }}, {{ at_ms = 4600, action = "restart", target = "s0003" }},
]
"""


def list_rows(wabp: Path, run_directory: Path) -> list[Any]:
    output = subprocess.run([wabp, "decisions", run_directory, "--json"], capture_output=True, check=True).stdout
    return list(json.loads(output)["decisions"])


def get_start_ms(row: Any) -> int:
    return int(row["id"].split("-")[-1])


def compare_run(release: Path, seed: int, directory: Path) -> dict[str, Any]:
    scenario, run = directory / "scenario.toml", directory / "run"
    scenario.write_text(SCENARIO.format(seed=seed))
    subprocess.run([release, "simulate", scenario, "--output", run], capture_output=True)
    former_rows, rows = list_rows(release, run), list_rows(WABP, run)
    new_ids = {row["id"] for row in rows}
    unlisted_ids = [row["id"] for row in former_rows if row["id"] not in new_ids]
    faults = json.loads((run / "report.json").read_text())["faults"]
    # The first fault is on time, and dates the scenario.
    first_row = min((row for row in former_rows if row["outcome"] == "on_time"), key=get_start_ms)
    offset_ms = get_start_ms(first_row) - faults[0]["at_ms"]

    def has_row(fault: Any, candidates: list[Any]) -> bool:
        return any(row["zone"] == fault["element"] and -100 <= get_start_ms(row) - offset_ms - fault["at_ms"] <= 300
                   for row in candidates)

    listed_faults = [fault for fault in faults if has_row(fault, former_rows)]
    return {
        "seed": seed, "former_rows": len(former_rows), "rows": len(rows), "unlisted_ids": len(unlisted_ids),
        "unresolved_ids": [row_id for row_id in unlisted_ids
                           if subprocess.run([WABP, "explain", row_id, run], capture_output=True).returncode != 0],
        "listed_faults": len(listed_faults),
        "lost_faults": [(fault["element"], fault["at_ms"]) for fault in listed_faults if not has_row(fault, rows)],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", type=Path, help="The earlier release's wabp program")
    parser.add_argument("seeds", type=int, nargs="+")
    options = parser.parse_args()
    has_failed = False
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as directory:
            result = compare_run(options.release, seed, Path(directory))
        print(json.dumps(result), flush=True)
        has_failed |= bool(result["unresolved_ids"] or result["lost_faults"])
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
