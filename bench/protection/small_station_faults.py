#!/usr/bin/env python3
"""Simulates single bolted faults in random grids of two stations, and counts those that do not trip on time.

Each seed draws the load (0 to 100% of the line CT's and the transformer's rating), the ratio of the two infeeds (1:1 to
10:1), the faulted element and the fault type. It then simulates 17 inception angles with nothing failed. The exit
status is 1 if more than --max-miss-percent are missed or a promise is violated.
"""

import argparse
import json
import math
import os
import random
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

FAULTS_PER_SEED = 17
# One millisecond more than whole cycles, so that the inception angle advances.
INTERVAL_MS = 1001
# The default CT rating of 1,200 A at 138 kV.
LINE_RATING_MVA = math.sqrt(3) * 138 * 1.2
ELEMENTS = {"line": "AB", "bus": "B138", "transformer": "T"}


def write_scenario(directory: Path, seed: int) -> str:
    """Writes the grid and scenario.toml of `seed`, and returns the kind of the faulted element."""
    generator = random.Random(seed)
    element = generator.choice(list(ELEMENTS))
    frequency_hz = generator.choice((50, 60))
    load_share = generator.uniform(0, 1)
    transformer_mva = round(2 * 100 ** generator.uniform(0, 1), 1)
    transformer_load_mva = load_share * transformer_mva
    bus_load_mva = load_share * LINE_RATING_MVA - transformer_load_mva
    source_mva = generator.uniform(600, 3000)
    infeed_ratio = generator.uniform(1, 10)
    reactance_pu = generator.uniform(0.02, 0.15)
    tables = {
        "substations": f"name,x_km,y_km,frequency_hz\nA,0,0,{frequency_hz}\nB,60,0,{frequency_hz}",
        "buses": "name,substation,kv,load_mw,load_mvar\nA138,A,138,0,0\n"
                 f"B138,B,138,{0.98 * bus_load_mva:.2f},{0.2 * bus_load_mva:.2f}\n"
                 f"B22,B,22,{0.98 * transformer_load_mva:.2f},{0.2 * transformer_load_mva:.2f}",
        "lines": "name,from,to,r_pu,x_pu,b_pu\n"
                 f"AB,A138,B138,{reactance_pu / 8:.4f},{reactance_pu:.4f},{reactance_pu / 5:.4f}",
        "transformers": "name,from,to,rating_mva,impedance_percent,vector_group\n"
                        f"T,B138,B22,{transformer_mva},{generator.uniform(6, 14):.1f},YNd1",
        "generators": "bus,rating_mva,output_mw,subtransient_x_pu\n"
                      f"A138,{source_mva:.0f},{load_share * LINE_RATING_MVA:.1f},0.2\n"
                      f"B138,{source_mva / infeed_ratio:.0f},0,0.2\nB22,{transformer_mva / infeed_ratio:.2f},0,0.2",
    }
    (directory / "grid").mkdir(parents=True)
    for name, text in tables.items():
        (directory / "grid" / f"{name}.csv").write_text(text + "\n")
    (directory / "scenario.toml").write_text(
        f"seed = {seed}\nduration_ms = {INTERVAL_MS * FAULTS_PER_SEED}\n"
        f'grid = {{case = "grid", waveforms = {generator.choice(("true", "false"))}}}\nnetwork.delay_ms = [2, 7]\n'
        f'event = [{{at_ms = 100, action = "fault", element_name = "{ELEMENTS[element]}", '
        f'type = "{generator.choice(("abc", "ag", "bc", "bcg"))}", '
        f'repeat = {FAULTS_PER_SEED}, every_ms = {INTERVAL_MS}}}]\n')
    return element


def simulate_seed(program: Path, output_directory: Path, seed: int) -> tuple[str, list[str], list[str]]:
    """Returns the element's kind, each detectable fault's outcome or reason, and the violations."""
    directory = output_directory / str(seed)
    element = write_scenario(directory, seed)
    result = subprocess.run([program, "simulate", directory / "scenario.toml", "--output", directory / "run"],
                            capture_output=True, text=True, check=False)
    if result.returncode not in (0, 1):
        raise RuntimeError(f"{directory}: wabp simulate exited with {result.returncode}: {result.stderr.strip()}")
    report = json.loads((directory / "run/report.json").read_text())
    outcomes = [fault["late_reason"] or fault["refusal_reason"] or fault["outcome"]
                for fault in report["faults"] if fault["outcome"] != "undetectable"]
    is_clean = set(outcomes) <= {"on_time"} and not report["violations"]
    shutil.rmtree(directory if is_clean else directory / "run")
    return element, outcomes, report["violations"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory for the scenarios with a miss")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--runs", type=int, default=130, help="the number of seeds")
    parser.add_argument("--max-miss-percent", type=float, default=0.1)
    options = parser.parse_args()

    seeds = range(options.seed, options.seed + options.runs)
    fault_counts: Counter[str] = Counter()
    miss_counts: Counter[str] = Counter()
    violation_count = 0
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = pool.map(partial(simulate_seed, options.bin_directory / "wabp", options.output_directory), seeds)
        for seed, (element, outcomes, violations) in zip(seeds, results):
            misses = Counter(outcome for outcome in outcomes if outcome != "on_time")
            fault_counts[element] += len(outcomes)
            miss_counts[element] += misses.total()
            violation_count += len(violations)
            if misses or violations:
                print(f"seed {seed}, {element}: missed {dict(misses)} of {len(outcomes)}, violations {violations}")
    print("missed: " + ", ".join(f"{miss_counts[kind]} of {fault_counts[kind]} {kind} faults" for kind in ELEMENTS)
          + f"; {violation_count} violations")
    return int(violation_count > 0 or 100 * miss_counts.total() > options.max_miss_percent * fault_counts.total())


if __name__ == "__main__":
    sys.exit(main())
