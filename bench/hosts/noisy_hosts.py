#!/usr/bin/env python3
"""Simulates storms on hosts that stall and on a network with delay spikes, and compares builds on the same seeds.

The noise consists of ordinary scenario events, so every release runs it. A run with kills reads invalid, because the
stalls of a killed master find no target. journal/adaptive-leases.md has the calibration.
"""

import argparse
import collections
import concurrent.futures
import json
import pathlib
import random
import subprocess
import tempfile
from collections.abc import Iterator
from typing import Any

DURATION_MS = 20_000
FAULT_COUNT = 400
MASTERS = ("area0-primary", "area0-standby")
MEAN_STALL_MS = 4.5
STALLS_PER_SECOND = 22
MEAN_SPIKE_MS = 4
SPIKES_PER_SECOND = 20


def format_event(at_ms: float, action: str, **keys: object) -> str:
    values = "".join(f", {key} = {json.dumps(value)}" for key, value in keys.items())
    return f'{{at_ms = {at_ms:.3f}, action = "{action}"{values}}}'


def draw_episodes(generator: random.Random, rate_per_second: float, mean_ms: float) -> Iterator[tuple[float, float]]:
    """Yields the start and the length, in milliseconds, of episodes that do not overlap."""
    time_ms = 0.0
    while rate_per_second > 0:
        time_ms += generator.expovariate(rate_per_second / 1000)
        if time_ms >= DURATION_MS - 200:
            return
        length_ms = round(min(0.2 + generator.expovariate(1 / mean_ms), 100), 3)
        yield time_ms, length_ms
        time_ms += length_ms


def make_noise(generator: random.Random, substation_count: int, scale: float, primary_scale: float) -> Iterator[str]:
    for node in (*MASTERS, *(f"s{index:04}" for index in range(substation_count))):
        rate_per_second = (primary_scale if node == MASTERS[0] else 1) * scale * STALLS_PER_SECOND
        for at_ms, length_ms in draw_episodes(generator, rate_per_second, MEAN_STALL_MS):
            # A stall of one virtual core spares a master's watchdog.
            scope = generator.choice(("host", "process"))
            yield format_event(at_ms, "pause", target=node, scope=scope, duration_ms=length_ms)
    for master in MASTERS:
        for at_ms, height_ms in draw_episodes(generator, scale * SPIKES_PER_SECOND, MEAN_SPIKE_MS):
            yield format_event(at_ms, "impair", target="substations", peer=master, one_way=True,
                               extra_delay_ms=height_ms, duration_ms=2 * height_ms)


def make_failures(generator: random.Random, failure: str, interval_ms: int) -> Iterator[str]:
    for index, at_ms in enumerate(range(interval_ms, DURATION_MS - 1000, interval_ms)):
        trigger = {"target": "holder", "on": "decision", "sent_count": index // 2 % 2, "timeout_ms": 300}
        if failure == "pause":
            yield format_event(at_ms, "pause", **trigger, scope="process", duration_ms=5 * 100 ** generator.random())
        elif failure != "none":
            if index % 2 == 1:
                yield format_event(at_ms - 200, "impair", target="standby", extra_delay_ms=6, duration_ms=600)
            yield format_event(at_ms, "kill", **trigger, scope=failure.removesuffix("_kill"))
            yield format_event(at_ms + 450, "restore_nodes")


def make_scenario(options: argparse.Namespace, seed: int) -> tuple[str, int]:
    """Returns the scenario's text and the number of its failure events, which follow the storm."""
    generator = random.Random(seed)
    noise = list(make_noise(generator, options.substations, options.noise, options.primary_noise))
    failures = list(make_failures(generator, options.failure, options.failure_interval_ms))
    storm = format_event(0, "storm", count=FAULT_COUNT, duration_ms=DURATION_MS, zipf_exponent=1.2)
    events = ",\n".join((storm, *failures, *noise))
    return (f"seed = {seed}\nduration_ms = {DURATION_MS}\ngrid = {{substations = {options.substations}, areas = 1}}\n"
            f"network = {{delay_ms = {options.delay_ms}, jitter_ms = 1, loss_percent = 0.1, loss_burst_length = 2}}\n"
            + (f"authority = {{{options.authority}}}\n" if options.authority else "") + f"event = [{events}]\n",
            len(failures))


def is_holder_stalled(report: dict[str, Any], fault: dict[str, Any]) -> bool:
    """Returns whether the master that held authority at the inception stalled for 4 ms while the evidence arrived."""
    holders = [handover["master"] for handover in report["handovers"] if handover["at_ms"] <= fault["at_ms"]]
    start_ms = fault["at_ms"] + 5
    return any(min(event["until_ms"], start_ms + 20) - max(event["at_ms"], start_ms) >= 4 for event in report["events"]
               if event["action"] == "pause" and event["targets"] == (holders[-1:] or [MASTERS[0]]))


def simulate_run(program: str, options: argparse.Namespace, seed: int) -> collections.Counter[str]:
    text, failure_count = make_scenario(options, seed)
    with tempfile.TemporaryDirectory() as directory:
        scenario = pathlib.Path(directory, "noisy_hosts.toml")
        scenario.write_text(text)
        subprocess.run([program, "simulate", scenario, "--output", f"{directory}/run"], stdout=subprocess.DEVNULL)
        report = json.loads(pathlib.Path(directory, "run/report.json").read_text())
    counts = collections.Counter(f"handovers.{handover['cause']}" for handover in report["handovers"])
    counts.update(handovers=len(report["handovers"]), violations=len(report["violations"]),
                  invalid_runs=bool(report["invalid_reasons"]))
    counts["handovers.in_first_second"] = sum(handover["at_ms"] < 1000 for handover in report["handovers"])
    failure_times = [event["at_ms"] for event in report["events"]
                     if event["event_index"] <= failure_count and event["action"] in ("kill", "pause")]
    interrupted_times = {max(fault["at_ms"] for fault in report["faults"] if fault["at_ms"] < at_ms)
                         for at_ms in failure_times}
    for fault in report["faults"]:
        group = "interrupted" if fault["at_ms"] in interrupted_times else "faults"
        counts[group] += 1
        if fault["outcome"] != "on_time":
            counts.update((f"{group}.missed", f"{group}.missed.{fault.get('miss_stage', fault['outcome'])}"))
        if fault.get("miss_stage") == "authority" and not is_holder_stalled(report, fault):
            counts[f"{group}.missed.authority.unstalled"] += 1
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="the wabp program of each build")
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--substations", type=int, default=30)
    parser.add_argument("--noise", type=float, default=1, help="a factor on the rates of stalls and spikes")
    parser.add_argument("--primary-noise", type=float, default=1, help="a further factor on the primary's stalls")
    parser.add_argument("--failure", choices=("none", "process_kill", "host_kill", "pause"), default="none")
    parser.add_argument("--failure-interval-ms", type=int, default=1500)
    parser.add_argument("--delay-ms", type=float, nargs=2, default=[4.5, 11.5], help="the range of the paths' delays")
    parser.add_argument("--authority", help="the keys of an [authority] table, such as 'grant_margin_ms = 25'")
    options = parser.parse_args()
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        seeds = range(options.seed, options.seed + options.runs)
        runs = {program: [executor.submit(simulate_run, program, options, seed) for seed in seeds]
                for program in options.programs}
        for program, futures in runs.items():
            print(program)
            results = [future.result() for future in futures]
            for key in sorted(sum(results, collections.Counter())):
                print(f"  {key:40} {sum(result[key] for result in results):6}", [result[key] for result in results])


if __name__ == "__main__":
    main()
