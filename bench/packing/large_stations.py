#!/usr/bin/python3
"""Simulates large stations on the required access links, and prints the misses and the refusals of healthy zones.

`storm` has 20 faults a second in 120 mixed stations. `hub` has single faults at a bus of 64 terminals and on its lines.
"""

import argparse
import json
import math
import random
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

HUB_LINE_COUNT = 63
HUB_NEIGHBOR_COUNTS = (7, 12, 21, 63)
HUB_FAULT_COUNT = 25
HUB_FAULT_INTERVAL_MS = 403
STORM = """duration_ms = 5200
grid = {substations = 120, station_layouts = "mixed"}
event = [{at_ms = 100, action = "storm", count = 20, repeat = 5, every_ms = 1000}]
"""
NETWORK = "[network]\ndelay_ms = [2, 9]\njitter_ms = 0.2\nloss_percent = 0.1\n"
REQUIRED_RATES = "substation_access_mbit_s = 10\nmaster_access_mbit_s = 155\n"


def write_hub_plan(program: Path, directory: Path, neighbor_count: int) -> None:
    """The hub is no witness, because a witness has a faster link."""
    buses = ["name,substation,x_km,y_km,kv,load_mw,generation_mw", "Hub,Hub,0,0,220,100,0"]
    lines = ["name,from,to,kv"] + [f"L{index},Hub,S{index % neighbor_count},220" for index in range(HUB_LINE_COUNT)]
    for index in range(neighbor_count):
        angle = 2 * math.pi * index / neighbor_count
        buses.append(f"S{index},S{index},{80 * math.cos(angle):.1f},{80 * math.sin(angle):.1f},220,50,"
                     f"{0 if index % 2 else 200}")
        lines.append(f"R{index},S{index},S{(index + 1) % neighbor_count},220")
    (directory / "grid").mkdir()
    (directory / "grid/buses.csv").write_text("\n".join(buses) + "\n")
    (directory / "grid/lines.csv").write_text("\n".join(lines) + "\n")
    subprocess.run([program, "plan", "grid", "--output", "plan"], cwd=directory, capture_output=True, check=True)
    plan = json.loads((directory / "plan/plan.json").read_text())
    plan["areas"][0]["witnesses"] = [f"S{index}" for index in range(5)]
    (directory / "plan/plan.json").write_text(json.dumps(plan))


def format_hub_scenario(seed: int) -> str:
    generator = random.Random(seed)
    text = f'duration_ms = {500 + HUB_FAULT_COUNT * HUB_FAULT_INTERVAL_MS}\ngrid.plan = "plan"\n'
    for index in range(HUB_FAULT_COUNT):
        line = f'"L{generator.randrange(HUB_LINE_COUNT)}"\nposition = {generator.uniform(0.01, 0.99):.3f}'
        element = '"Hub"' if index % 5 == 4 else line
        text += (f'[[event]]\nat_ms = {300 + index * HUB_FAULT_INTERVAL_MS}\naction = "fault"\n'
                 f'element_name = {element}\ntype = "{generator.choice(["ag", "bc", "bcg", "abc"])}"\n'
                 f"resistance_ohm = {generator.choice([0, 2, 10, 30])}\nreclose_after_ms = 200\n")
    return text


def simulate_run(arguments: argparse.Namespace, seed: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        if arguments.workload == "hub":
            write_hub_plan(arguments.program, directory, HUB_NEIGHBOR_COUNTS[seed % len(HUB_NEIGHBOR_COUNTS)])
        scenario = format_hub_scenario(seed) if arguments.workload == "hub" else STORM
        (directory / "run.toml").write_text(scenario + NETWORK + ("" if arguments.unlimited else REQUIRED_RATES))
        process = subprocess.run([arguments.program, "simulate", "run.toml", "--seed", str(seed), "--threads", "1",
                                  "-o", "run"], cwd=directory, capture_output=True, text=True, check=False)
        if not (directory / "run/report.json").exists():
            raise RuntimeError(f"seed {seed} gave no report: {process.stderr}")
        report: dict[str, Any] = json.loads((directory / "run/report.json").read_text())
    misses = [f"{fault['at_ms']} ms {fault['late_reason'] or fault['refusal_reason'] or fault['outcome']}"
              for fault in report["faults"] if fault["outcome"] != "on_time"]
    problems = [*misses, *report["violations"], *report["invalid_reasons"]]
    if problems or report["healthy_refusal_count"]:
        print(f"seed {seed}: {report['healthy_refusal_count']} healthy refusals; {problems}", flush=True)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda text: Path(text).resolve(), help="the wabp program")
    parser.add_argument("workload", choices=["storm", "hub"])
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--unlimited", action="store_true", help="use links without a rate limit")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        reports = list(executor.map(lambda seed: simulate_run(arguments, seed), seeds))
    faults = [fault for report in reports for fault in report["faults"]]
    median, p99 = np.percentile([fault["inception_latency_ms"] for fault in faults if fault["outcome"] == "on_time"]
                                or [math.nan], [50, 99])
    rate = np.mean([max(master["received_mbit_per_second"] for master in report["masters"]) for report in reports])
    print(f"{dict(Counter(fault['outcome'] for fault in faults))}; "
          f"{sum(report['healthy_refusal_count'] for report in reports)} healthy refusals; "
          f"on time after {median:.2f} / {p99:.2f} ms from inception (p50 / p99); {rate:.1f} Mbit/s into a master")


if __name__ == "__main__":
    main()
