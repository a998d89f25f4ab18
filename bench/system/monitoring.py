"""Generates a control room's read load on a running scenario."""

import subprocess
import time
import urllib.request
from pathlib import Path


def poll_monitoring(program: str, run_directory: Path) -> float | None:
    """Reads both masters' /metrics and runs `wabp status`. Returns the time in ms, or None while a master is down."""
    started_at = time.monotonic()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        for role in ("primary", "standby"):
            address = (run_directory / "nodes" / f"area0-{role}" / "data" / "http.address").read_text().strip()
            with opener.open(f"http://{address}/metrics", timeout=1) as response:
                response.read()
    except OSError:
        return None
    status = subprocess.run([program, "status", run_directory, "--json"], capture_output=True)
    return 1000 * (time.monotonic() - started_at) if status.stdout else None
