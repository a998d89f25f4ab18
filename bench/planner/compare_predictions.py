#!/usr/bin/python3
"""Compare a plan's predicted latencies with `wabp simulate`, one bolted line fault for each seed and case."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

TOLERANCE_MS = 0.5
KILL = ('[[event]]\nat_ms = {at_ms}\naction = "kill"\nscope = "host"\narea = {area}\n'
        'target = "holder"\non = "decision"\n')
SLOW_STANDBY = '[[event]]\nat_ms = 0\naction = "impair"\narea = {area}\ntarget = "standby"\nextra_delay_ms = 6\n'
FAULT = '[[event]]\nat_ms = {at_ms}\naction = "fault"\narea = {area}\ntype = "abc"\nposition = 0.5\n'
CASE_EVENTS = {"normal_ms": "", "holder_crash_ms": KILL, "slow_standby_ms": SLOW_STANDBY + KILL, "worst_cut_ms": ""}

Json = dict[str, Any]


def simulate_fault(program: Path, plan: Json, events: str, seed: int) -> Json:
    """Return the report of the one fault that `seed` draws."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "plan.json").write_text(json.dumps(plan))
        (directory / "scenario.toml").write_text(
            f'seed = {seed}\nduration_ms = 400\n[grid]\nplan = "plan.json"\n'
            + "[network]\njitter_ms = 0\nloss_percent = 0\n"
            + (events + FAULT).format(at_ms=200 + 0.37 * (seed % 50), area=seed % len(plan["areas"])))
        subprocess.run([program, "simulate", directory / "scenario.toml", "--output", directory / "run"],
                       check=True, stdout=subprocess.DEVNULL)
        fault: Json = json.loads((directory / "run/report.json").read_text())["faults"][0]
        return fault


def remove_cut(plan: Json, cut: str) -> Json:
    """Return `plan` as it is once the network has rerouted around `cut`."""
    return plan | {"links": [link for link in plan["links"] if cut != f"link {link['name']}"
                             and cut.removeprefix("risk group ") not in link["risk_groups"]]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan_directory", type=Path)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/bin/wabp")
    arguments = parser.parse_args()
    plan = json.loads((arguments.plan_directory / "plan.json").read_text())
    zones = {zone["name"]: zone for zone in plan["zones"]}
    errors_ms: dict[str, list[float]] = {case: [] for case in CASE_EVENTS}
    for seed in range(arguments.seeds):
        worst_cut = ""
        for case, events in CASE_EVENTS.items():
            network = remove_cut(plan, worst_cut) if case == "worst_cut_ms" else plan
            fault = simulate_fault(arguments.program, network, events, seed)
            zone = zones[fault["element"]]
            worst_cut = zone["worst_cut"]
            errors_ms[case].append((fault["latency_ms"] or float("inf")) - (zone[case] or float("inf")))
            if abs(errors_ms[case][-1]) > TOLERANCE_MS:
                print(f"seed {seed}, {zone['name']}: {case} is {zone[case]}, simulated {fault['latency_ms']}")
    for case, errors in errors_ms.items():
        print(f"{case:16} simulated minus predicted: {min(errors):+.2f} to {max(errors):+.2f} ms")
    sys.exit(any(abs(error) > TOLERANCE_MS for errors in errors_ms.values() for error in errors))


if __name__ == "__main__":
    main()
