"""Records scenarios one at a time, each in its own network namespace, and checks them during the later recordings."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT = Path(__file__).parent.parent / "audit_run.py"
SCENARIOS = sorted(Path(__file__).parent.glob("scenarios/*.toml"))
# One recording and three checks. A check takes up to 2 GB of memory.
WORKER_COUNT = 4
# In a user namespace, root would lose the right to real-time priority.
UNSHARE = ["unshare", "-n" if os.geteuid() == 0 else "-rn"]


def run_suite(program: str, scenarios: list[Path], output_directory: Path, has_elastic_clock: bool) -> int:
    """Deletes the capture of each run that passes, because it takes about 0.5 GB."""
    recording_lock = threading.Lock()
    launcher = [*UNSHARE, *[str(Path(program).parent / "../lib/wabp/wabp-clock")] * has_elastic_clock]

    def audit_scenario(scenario: Path) -> bool:
        directory = output_directory / scenario.stem
        with recording_lock:
            result = subprocess.run([*launcher, sys.executable, SCRIPT, "record", scenario, directory,
                                     "--program", program], capture_output=True, text=True, check=False)
        if result.returncode == 0:
            result = subprocess.run(["nice", sys.executable, SCRIPT, "check", directory],
                                    capture_output=True, text=True, check=False)
        print(result.stdout + result.stderr, flush=True)
        if result.returncode == 0:
            (directory / "capture.pcap").unlink()
        return result.returncode == 0

    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        failures = [scenario.stem for scenario, has_passed in zip(scenarios, pool.map(audit_scenario, scenarios))
                    if not has_passed]
    print(f"{len(failures)} of {len(scenarios)} scenarios failed", *failures, sep="\n  ")
    return int(bool(failures))
