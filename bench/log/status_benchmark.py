#!/usr/bin/python3
"""Times `wabp status` and `wabp explain` on a running grid, and measures the CPU time of its idle log threads."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from restart_benchmark import WABP, find_processes, run_wabp, start_process, wait_until

IDLE_SECONDS = 5
SCENARIO = """
seed = 1
duration_ms = 120000
event = [{{ at_ms = 100, action = "fault" }}]
grid = {{ substations = {substations}, areas = {areas} }}
network = {{ delay_ms = [2, 9], jitter_ms = 0.2, loss_percent = 0.1 }}
"""


def has_decision(run_directory: Path) -> bool:
    return b'"id"' in subprocess.run([WABP, "decisions", run_directory, "--json"], capture_output=True).stdout


def read_cpu_ms(threads: list[Path]) -> float:
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--substations", type=int, default=1400)
    parser.add_argument("--areas", type=int, default=16)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario, run = Path(directory, "scenario.toml"), Path(directory, "run")
        scenario.write_text(SCENARIO.format(**vars(options)))
        with start_process(WABP, "run", scenario, "--output", run):
            wait_until(lambda: has_decision(run), interval_seconds=1)
            time.sleep(2)
            threads = [thread for process in find_processes(run / "nodes" / "s") for thread in process.glob("task/*")
                       if (thread / "comm").read_text() == "log\n"]
            initial_cpu_ms = read_cpu_ms(threads)
            time.sleep(IDLE_SECONDS)
            idle_cpu_ms = read_cpu_ms(threads) - initial_cpu_ms
            decision_id = run_wabp("decisions", run)[0]["decisions"][0]["id"]
            print(json.dumps({
                "log_thread_count": len(threads),
                "log_threads_cpu_ms_per_second": round(idle_cpu_ms / IDLE_SECONDS, 3),
                "status_seconds": [round(run_wabp("status", run)[1], 3) for _ in range(5)],
                "explain_seconds": [round(run_wabp("explain", decision_id, run)[1], 3) for _ in range(5)],
            }))


if __name__ == "__main__":
    main()
