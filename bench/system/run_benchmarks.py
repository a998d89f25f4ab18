#!/usr/bin/python3
"""Runs wabp's benchmarks on real processes, checks every answer, and writes a table and plots."""

import argparse
import math
import os
import random
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Callable

import metrics
import plots
import scenario
from etcd_cluster import measure_etcd
from metrics import Metric, Runs, compute_percentile
from summarize_runs import format_run
from wabp_run import RunResult, run_scenario

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
QUICK_DURATION_S = 12
COMPARISON_DELAY_MS = 4
MAX_DETAIL_COUNT = 30
# With a mean above this, the peaks of a storm fill a core that is half as fast.
MAX_MASTER_LOAD_PERCENT = 30
POLLING_OPTIONS: dict[str, list[str]] = {"automatic": [], "busy": ["--busy-polling"], "sleep": ["--no-busy-polling"]}


@dataclass(frozen=True)
class Benchmark:
    title: str
    make_scenario: Callable[[int], scenario.Scenario]
    compute_metrics: Callable[[Runs], list[Metric]]
    duration_s: int
    run_count: int = 3


BENCHMARKS = {
    "storm": Benchmark("Storms of 20 faults a second", scenario.make_storm, metrics.compute_storm_metrics, 500),
    "monitored": Benchmark("Storms over Sampled Values and GOOSE, with queries, the live page, metrics and orders",
                           partial(scenario.make_storm, is_monitored=True, has_process_bus=True),
                           metrics.compute_monitored_metrics, 60),
    "inception": Benchmark("Faults of storms over Sampled Values and GOOSE, by the sum of their two paths",
                           scenario.make_uniform_storm, metrics.compute_inception_metrics, 120),
    "control-room": Benchmark("Storms with queries, the live page, metrics and orders",
                              partial(scenario.make_storm, is_monitored=True), metrics.compute_monitored_metrics, 60),
    "pause": Benchmark("Holder paused for 5 to 500 ms in a storm", scenario.make_pauses,
                       partial(metrics.compute_on_time_metrics, min_percent=99.9), 60),
    "overload": Benchmark("Three times the frame rate and ten times the fault rate", scenario.make_overload,
                          partial(metrics.compute_on_time_metrics, min_percent=100), 15),
    "kill": Benchmark("Holder killed in mid-decision", scenario.make_kills, metrics.compute_kill_metrics, 75),
    "kill-slow": Benchmark("Holder killed in mid-decision, paths of 2 to 8 ms, standby 6 ms slower",
                           partial(scenario.make_kills, delay_ms=(2, 8), standby_extra_ms=6),
                           metrics.compute_kill_metrics, 75),
    "quiet": Benchmark("Power swings and overloads, no fault", scenario.make_quiet, metrics.compute_quiet_metrics, 200),
    "etcd": Benchmark(f"Failover beside etcd, every path {COMPARISON_DELAY_MS} ms",
                      partial(scenario.make_kills, delay_ms=(COMPARISON_DELAY_MS, COMPARISON_DELAY_MS)),
                      metrics.compute_kill_metrics, 15),
    "memory": Benchmark("Memory during storms", scenario.make_storm, metrics.compute_memory_metrics, 3600, run_count=1),
}
ROW_NAMES = ["ingest", *BENCHMARKS]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROW_NAMES, default=ROW_NAMES, help="default: all")
    parser.add_argument("--quick", action="store_true", help=f"one run of {QUICK_DURATION_S} s for each row")
    parser.add_argument("--seconds", type=int, help="length of each run")
    parser.add_argument("--runs", type=int, help="number of runs of each row")
    parser.add_argument("--seed", type=int, help="seed of the first run (default: random)")
    parser.add_argument("--wabp", type=Path, default=BUILD_DIRECTORY / "bin" / "wabp", help="the program to measure")
    parser.add_argument("--polling", choices=POLLING_OPTIONS, default="automatic", help="the masters' polling mode")
    parser.add_argument("--run-options", type=str.split, default=[], help="further options of `wabp run`")
    parser.add_argument("--baseline", type=Path, help="another build's wabp, run alternately on the same scenarios")
    parser.add_argument("--etcd", type=Path, default="etcd", help="etcd, as in Debian's package etcd-server")
    parser.add_argument("--output", type=Path, default=BUILD_DIRECTORY / time.strftime("benchmarks/%Y%m%d-%H%M%S"))
    arguments = parser.parse_args()
    for option, minimum in (("seconds", 6), ("runs", 1)):
        if (value := getattr(arguments, option)) is not None and value < minimum:
            parser.error(f"--{option} is {value}; the minimum is {minimum}")
    for option in ("wabp", "baseline", *(["etcd"] if "etcd" in arguments.rows else [])):
        if (program := getattr(arguments, option)) and not shutil.which(program):
            parser.error(f"--{option}: cannot find the program {program}; see docs/internals/benchmarks.md")
    if arguments.output.exists():
        parser.error(f"--output: {arguments.output} already exists")
    return arguments


def format_value(value: float) -> str:
    if math.isnan(value):
        return "-"
    if value == math.inf:
        return "miss"
    return f"{value:,.0f}" if value >= 1000 else f"{value:.3f}".rstrip("0").rstrip(".")


def format_table(header: list[str], rows: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(header, *rows)]
    return "".join("| " + " | ".join(map(str.ljust, row, widths)) + " |\n"
                   for row in (header, ["-" * width for width in widths], *rows))


def format_metric(metric: Metric) -> list[str]:
    verdict = "met" if metric.is_target_met() else "MISSED"
    return [metric.name, format_value(metric.value),
            f"{metric.target[0]} {metric.target[1]}: {verdict}" if metric.target else ""]


def format_results(title: str, benchmark: Benchmark, runs: Runs) -> str:
    def compute_metrics(selected_runs: Runs) -> list[Metric]:
        return benchmark.compute_metrics(selected_runs) + metrics.compute_run_metrics(selected_runs)

    rows = [[*format_metric(total), " / ".join(format_value(part.value) for part in parts)]
            for total, *parts in zip(compute_metrics(runs), *(compute_metrics([run]) for run in runs))]
    summaries = "\n".join(format_run(run.directory, run.report, MAX_DETAIL_COUNT) for run in runs)
    return f"## {title}\n\n{summaries}\n\n" + format_table(["Figure", "All runs", "Target", "Each run"], rows)


def compare_with_etcd(program: Path, runs: Runs, output_directory: Path) -> str:
    wabp_times_ms = metrics.get_kill_to_command_times_ms(runs)
    series = {"wabp": (metrics.get_latencies(runs, "latency_ms"), wabp_times_ms)}
    etcd_results = measure_etcd(program, COMPARISON_DELAY_MS, len(wabp_times_ms))
    for result in etcd_results:
        label = "etcd, heartbeat {} ms, election {} ms".format(*result.tuning_ms)
        series[label] = (result.write_times_ms, result.failover_times_ms)
    rows = [[label, format_value(compute_percentile(steady_ms, 50)), format_value(compute_percentile(steady_ms, 99)),
             *(format_value(compute_percentile(failover_ms, percent)) for percent in (0, 50, 100))]
            for label, (steady_ms, failover_ms) in series.items()]
    best_ms = min((compute_percentile(result.failover_times_ms, 50) for result in etcd_results), default=math.nan)
    ratio = Metric("etcd's best median failover over wabp's", best_ms / compute_percentile(wabp_times_ms, 50),
                   (">=", 4))
    curves = {label: failover_ms for label, (_, failover_ms) in series.items()}
    plots.plot_distributions([("Kill to first command or write", "ms", curves, metrics.DEADLINE_MS)],
                             output_directory / "etcd-failover.png")
    header = ["Command or write, ms", "Steady p50", "Steady p99", "Failover min", "Failover p50", "Failover max"]
    return format_table(header, rows) + "\n" + format_table(["Figure", "Value", "Target"], [format_metric(ratio)])


def measure_ingest(program: Path, run_count: int, output_directory: Path) -> str:
    scenario_file = output_directory / "ingest.toml"
    output = ""
    for _ in range(run_count):
        scenario_file.write_text(scenario.make_storm(QUICK_DURATION_S).format_toml(random.randrange(10**9)))
        output += subprocess.check_output([program, scenario_file, "--slowdown", "1"], text=True)
    loads = [float(load) for load in re.findall(r"load in 10 ms, %: mean ([\d.]+)", output)]
    metric = Metric("mean load, median of the runs, %", compute_percentile(loads, 50), ("<=", MAX_MASTER_LOAD_PERCENT))
    return (f"## ingest: One master core with a storm's datagrams\n\n```\n{output}```\n\n"
            + format_table(["Figure", "Value", "Target"], [format_metric(metric)]))


def run_benchmark(name: str, arguments: argparse.Namespace) -> dict[str, list[RunResult]]:
    """Returns the runs of `--wabp` under the key `name`, and those of `--baseline` under another."""
    benchmark = BENCHMARKS[name]
    duration_s = arguments.seconds or (QUICK_DURATION_S if arguments.quick else benchmark.duration_s)
    run_count = arguments.runs or (1 if arguments.quick else benchmark.run_count)
    commands = {name: [str(arguments.wabp), "run", *POLLING_OPTIONS[arguments.polling], *arguments.run_options]}
    if arguments.baseline:
        commands[f"{name}-baseline"] = [str(arguments.baseline), "run"]
    first_seed = random.SystemRandom().randrange(10**9) if arguments.seed is None else arguments.seed
    results: dict[str, list[RunResult]] = {label: [] for label in commands}
    for seed in range(first_seed, first_seed + run_count):
        random.seed(seed)
        seeded_scenario = benchmark.make_scenario(duration_s)
        for label, command in commands.items():
            print(f"{label}: running seed {seed} for {duration_s} s", file=sys.stderr)
            results[label].append(run_scenario(command, seeded_scenario, seed, arguments.output / label / str(seed)))
    return results


def main() -> int:
    """Returns 1 if a run violated a promise, otherwise 3 if one was invalid. A missed target is only reported."""
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True)

    def publish_text(text: str) -> None:
        print(text, flush=True)
        with (arguments.output / "results.md").open("a") as results_file:
            print(text, file=results_file)

    publish_text(f"# wabp benchmarks\n\n`{' '.join(sys.argv)}` on {len(os.sched_getaffinity(0))} cores, "
                 f"load average {os.getloadavg()[0]:.1f} at the start\n")
    exit_statuses = set()
    for name in dict.fromkeys(arguments.rows):
        if name == "ingest":
            publish_text(measure_ingest(arguments.wabp.with_name("ingest_benchmark"),
                                        arguments.runs or (1 if arguments.quick else Benchmark.run_count),
                                        arguments.output))
            continue
        results = run_benchmark(name, arguments)
        for label, runs in results.items():
            publish_text(format_results(f"{label}: {BENCHMARKS[name].title}", BENCHMARKS[name], runs))
            exit_statuses |= {int(run.report["exit_status"]) for run in runs}
            if metrics.get_faults(runs):
                plots.plot_latencies(runs, arguments.output / f"{label}-latency.png")
        if name == "memory":
            plots.plot_memory(results[name], arguments.output / "memory.png")
        if name == "etcd":
            publish_text(compare_with_etcd(arguments.etcd, results[name], arguments.output))
    print(f"Table, plots and run records: {arguments.output}")
    return min(exit_statuses - {0}, default=0)


if __name__ == "__main__":
    sys.exit(main())
