#!/usr/bin/env python3
"""Simulates faults that follow a cut by 0 to 25 ms, on one and on two networks. See journal/two-networks.md."""

import argparse
import json
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

FAULT_COUNT = 30
FAULT_INTERVAL_MS = 300
CUT_KEYS = {"link": 'action = "cut_link"\ntarget = "terminal:{name}"', "network": 'action = "cut_network"\nnetwork = 0'}
LONG_LEASES = "[authority]\nfailure_timeout_ms = 14\ngrant_margin_ms = 16\nidle_failure_timeout_ms = 25\n"
FIRST_NETWORK_DOWN = '[[event]]\nat_ms = 0\naction = "cut_network"\nnetwork = 0\n'
# The number of networks, the cut before each fault, and further tables.
CASES = {"one": (1, "", ""), "one_link_cut": (1, "link", ""), "two": (2, "", ""), "two_link_cut": (2, "link", ""),
         "two_network_cut": (2, "network", ""), "two_network_cut_long_leases": (2, "network", LONG_LEASES),
         "second_alone": (2, "", FIRST_NETWORK_DOWN)}


def format_scenario(case: str, seed: int) -> str:
    network_count, cut, tables = CASES[case]
    generator = random.Random(seed)
    text = (f"seed = {seed}\nduration_ms = {FAULT_INTERVAL_MS * (FAULT_COUNT + 1)}\n"
            f"[grid]\nsubstations = {generator.choice([12, 20, 30, 40])}\nareas = 1\n"
            "[network]\ndelay_ms = [2, 9]\njitter_ms = 0.2\nloss_percent = 0.1\nloss_burst_length = 2\n"
            f"network_count = {network_count}\n{tables}")
    for index in range(FAULT_COUNT):
        at_ms = 400 + FAULT_INTERVAL_MS * index
        cut_ms = at_ms - generator.randint(0, 25)
        text += (f'[[event]]\nat_ms = {at_ms}\naction = "fault"\nname = "f{index}"\n'
                 f"resistance_ohm = {generator.choice([0, 0, 5, 30, 100])}\n")
        if cut:
            text += f"[[event]]\nat_ms = {cut_ms}\nduration_ms = 120\n{CUT_KEYS[cut].format(name=f'f{index}')}\n"
    return text


def simulate_case(program: Path, case: str, seed: int) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory) / "scenario.toml"
        scenario.write_text(format_scenario(case, seed))
        output_directory = Path(directory) / "run"
        subprocess.run([program, "simulate", scenario, "--output", output_directory], capture_output=True, check=False)
        return json.loads((output_directory / "report.json").read_text())


def format_summary(case: str, reports: list[Any]) -> str:
    faults = [fault for report in reports for fault in report["faults"]]
    times_ms = sorted(fault["inception_latency_ms"] or float("inf") for fault in faults)
    return (f"{case}: {sum(fault['outcome'] == 'on_time' for fault in faults)} of {len(faults)} on time; "
            f"from inception {times_ms[len(faults) // 2]:.1f} / {times_ms[len(faults) * 99 // 100]:.1f} ms; "
            f"{sum(report['summary']['handover_count'] for report in reports)} handovers; "
            f"{sum(len(report['violations']) for report in reports)} violations")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="The wabp executable")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", nargs=2, type=int, default=[301, 305], metavar=("FIRST", "LAST"))
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.seeds[0], arguments.seeds[1] + 1)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for case in arguments.cases:
            runs = [pool.submit(simulate_case, arguments.program, case, seed) for seed in seeds]
            print(format_summary(case, [run.result() for run in runs]), flush=True)


if __name__ == "__main__":
    main()
