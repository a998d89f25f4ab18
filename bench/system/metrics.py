"""Computes the benchmarks' figures from run reports. No fault and no host stall is left out."""

import math
import operator
from dataclasses import dataclass
from typing import Iterator, Sequence

import numpy

from latency_stages import STAGES, get_interlock_wait_ms, read_stage_times
from wabp_run import DAEMON_NAMES, Json, RunResult

Runs = Sequence[RunResult]

COMPARISONS = {"<=": operator.le, "<": operator.lt, ">=": operator.ge}
DEADLINE_MS = 15
WINDOW_LENGTH_MS = 90
# The grid simulator starts a fault's waveforms one tick before its `at_ms`, the first tick that measures it.
WAVEFORM_LEAD_MS = 1


@dataclass(frozen=True)
class Metric:
    name: str
    # NaN without samples, which meets no target.
    value: float
    # A key of COMPARISONS and the limit.
    target: tuple[str, float] | None = None

    def is_target_met(self) -> bool:
        return self.target is None or bool(COMPARISONS[self.target[0]](self.value, self.target[1]))


def compute_percentile(values: Sequence[float], percent: float) -> float:
    return float(numpy.percentile(values, percent, method="inverted_cdf")) if values else math.nan


def compute_mean(values: Sequence[float]) -> float:
    return sum(values) / len(values) if values else math.nan


def get_faults(runs: Runs) -> list[Json]:
    return [fault for run in runs for fault in run.report["faults"]]


def get_latency(fault: Json, key: str) -> float:
    """Returns infinity for a fault that was not on time, and 0 if the trip preceded the origin of `key`."""
    return float(fault[key] or 0) if fault["outcome"] == "on_time" else math.inf


def get_latencies(runs: Runs, key: str) -> list[float]:
    return [get_latency(fault, key) for fault in get_faults(runs)]


def get_latencies_above_path_ms(runs: Runs) -> list[float]:
    return [get_latency(fault, "latency_ms") - (fault["path_delay_ms"] or 0) - get_interlock_wait_ms(fault)
            for fault in get_faults(runs)]


def get_inception_latencies_ms(runs: Runs, max_path_sum_ms: float, max_resistance_ohm: float) -> list[float]:
    """Returns the latencies from inception where the frame's and the command's path sum to at most `max_path_sum_ms`.

    A fault without a command has no path delays, and counts as a miss in every group."""
    return [get_latency(fault, "inception_latency_ms") for fault in get_faults(runs)
            if fault["resistance_ohm"] <= max_resistance_ohm
            and (fault["frame_path_delay_ms"] or 0) + (fault["path_delay_ms"] or 0) <= max_path_sum_ms]


def compute_percent_within(latencies_ms: Sequence[float], limit_ms: float) -> float:
    return 100 * compute_mean([latency <= limit_ms for latency in latencies_ms])


def compute_on_time_percent(faults: Sequence[Json]) -> float:
    return 100 * compute_mean([fault["outcome"] == "on_time" for fault in faults])


def find_interrupted_faults(runs: Runs) -> Iterator[tuple[float, Json]]:
    """Yields the time of each kill with each fault that had started and had not been accepted by then."""
    for run in runs:
        for kill_ms in (event["at_ms"] for event in run.report["events"] if event["action"] == "kill"):
            for fault in run.report["faults"]:
                if 0 <= kill_ms - fault["at_ms"] < (fault["inception_latency_ms"] or WINDOW_LENGTH_MS):
                    yield kill_ms, fault


def get_kill_to_command_times_ms(runs: Runs) -> list[float]:
    """For each kill, takes the fault whose evidence was nearest to it. A kill with a missed fault gives infinity."""
    times_ms: dict[float, tuple[float, float]] = {}
    for kill_ms, fault in find_interrupted_faults(runs):
        if fault["outcome"] != "on_time":
            times_ms[kill_ms] = (-math.inf, math.inf)
            continue
        accepted_ms = fault["at_ms"] + fault["inception_latency_ms"]
        distance_ms = abs(accepted_ms - fault["first_evidence_latency_ms"] - kill_ms)
        times_ms[kill_ms] = min(times_ms.get(kill_ms, (math.inf, 0)), (distance_ms, accepted_ms - kill_ms))
    return [time_ms for _, time_ms in times_ms.values()]


def compute_run_metrics(runs: Runs) -> list[Metric]:
    reports = [run.report for run in runs]
    stalls = [report["testbed"]["stall_ms"] for report in reports if report["testbed"]["stall_ms"]]
    return [
        Metric("faults", len(get_faults(runs))),
        Metric("promise violations", sum(len(report["violations"]) for report in reports), ("<=", 0)),
        Metric("invalid runs", sum(bool(report["invalid_reasons"]) for report in reports), ("<=", 0)),
        Metric("peak frames/s at a master", max(report["peak_frames_per_second"] for report in reports)),
        Metric("host stalls", sum(stall["count"] for stall in stalls)),
        Metric("longest host stall, ms", max((stall["max"] for stall in stalls), default=0)),
    ]


def compute_bandwidth_metrics(runs: Runs) -> list[Metric]:
    def find_peak(key: str, statistic: str) -> float:
        summaries = [run.report["bandwidth"].get(key) for run in runs]
        return max((float(summary[statistic]) for summary in summaries if summary), default=math.nan)

    return [Metric(f"{subject} bandwidth {statistic}, kbit/s", find_peak(f"{subject}_peak_kbit_per_second", statistic))
            for subject in ("substation", "link") for statistic in ("p50", "max")] + [
        Metric("highest link load, %", find_peak("link_peak_load_percent", "max"))]


def compute_stage_metrics(runs: Runs) -> list[Metric]:
    entries = [entry for run in runs for entry in read_stage_times(run.directory, run.report)]
    misses = [math.inf for fault in get_faults(runs) if fault["outcome"] != "on_time"] if entries else []
    metrics = []
    for stage in STAGES:
        times_ms = [entry[f"{stage}_ms"] for entry in entries]
        metrics += [Metric(f"of that in the {stage}, on-time mean, ms", compute_mean(times_ms)),
                    Metric(f"of that in the {stage}, p99.9, ms", compute_percentile(times_ms + misses, 99.9))]
    return metrics


def compute_storm_metrics(runs: Runs) -> list[Metric]:
    faults = get_faults(runs)
    outcomes = [fault["outcome"] for fault in faults]
    above_path_ms = get_latencies_above_path_ms(runs)
    master_latencies_us = get_latencies(runs, "master_latency_us")
    bolted_latencies_ms = get_inception_latencies_ms(runs, 11, 0)
    return [
        Metric("latency above path delay, on-time mean, ms", compute_mean(list(filter(math.isfinite, above_path_ms))),
               ("<=", 0.35)),
        Metric("latency above path delay, p99, ms", compute_percentile(above_path_ms, 99)),
        Metric("latency above path delay, p99.9, ms", compute_percentile(above_path_ms, 99.9), ("<=", 1)),
        *compute_stage_metrics(runs),
        Metric("last required frame to command sent, p50, us", compute_percentile(master_latencies_us, 50), ("<=", 25)),
        Metric("last required frame to command sent, p99.9, us", compute_percentile(master_latencies_us, 99.9),
               ("<=", 200)),
        Metric("late faults", outcomes.count("late"), ("<=", 0)),
        Metric("refused faults", outcomes.count("refused")),
        Metric("on time, %", compute_on_time_percent(faults)),
        Metric("bolted faults with paths of at most 11 ms", len(bolted_latencies_ms)),
        Metric("of those, within 15 ms of inception, %",
               compute_percent_within(bolted_latencies_ms, DEADLINE_MS), (">=", 99)),
        *compute_bandwidth_metrics(runs),
        *compute_memory_metrics(runs),
    ]


def compute_inception_metrics(runs: Runs) -> list[Metric]:
    metrics = [Metric("on time, %", compute_on_time_percent(get_faults(runs)))]
    for max_path_sum_ms, min_percent in ((8, None), (10, 95), (12, None)):
        latencies_ms = get_inception_latencies_ms(runs, max_path_sum_ms, 30)
        metrics += [
            Metric(f"faults up to 30 ohm with paths of at most {max_path_sum_ms} ms", len(latencies_ms)),
            Metric("  within 15 ms of inception, %", compute_percent_within(latencies_ms, DEADLINE_MS),
                   (">=", min_percent) if min_percent else None),
            Metric("  within 15 ms of the waveforms' start, %",
                   compute_percent_within(latencies_ms, DEADLINE_MS - WAVEFORM_LEAD_MS)),
            Metric("  from inception, p99, ms", compute_percentile(latencies_ms, 99))]
    return metrics


def compute_monitored_metrics(runs: Runs) -> list[Metric]:
    metrics = compute_storm_metrics(runs)
    for name in sorted({name for run in runs for name in run.request_timings}):
        times_ms = [time_ms for run in runs for time_ms in run.request_timings.get(name, [])]
        answer_times_ms = [time_ms for time_ms in times_ms if not math.isnan(time_ms)]
        failures = [math.inf] * (len(times_ms) - len(answer_times_ms))
        metrics += [Metric(f"{name}: successes", len(answer_times_ms), (">=", len(times_ms))),
                    Metric(f"{name}: p50, ms", compute_percentile(answer_times_ms + failures, 50))]
    return metrics


def compute_on_time_metrics(runs: Runs, min_percent: float) -> list[Metric]:
    return [Metric("on time, %", compute_on_time_percent(get_faults(runs)), (">=", min_percent)),
            Metric("undetectable faults", sum(run.report["summary"]["undetectable"] for run in runs)),
            Metric("latency p99.9, ms", compute_percentile(get_latencies(runs, "latency_ms"), 99.9))]


def compute_kill_metrics(runs: Runs) -> list[Metric]:
    interrupted = [fault for _, fault in find_interrupted_faults(runs)]
    eligible = [fault for fault in interrupted if (fault["path_delay_ms"] or 0) < DEADLINE_MS - 1]
    times_ms = get_kill_to_command_times_ms(runs)
    missed_kills = {kill_ms for kill_ms, fault in find_interrupted_faults(runs) if fault["outcome"] != "on_time"}
    return [
        Metric("holder kills", sum(event["action"] == "kill" for run in runs for event in run.report["events"])),
        Metric("kills with an interrupted fault that was not on time", len(missed_kills)),
        Metric("interrupted faults with a command path under 14 ms", len(eligible)),
        Metric("of those, on time, %", compute_on_time_percent(eligible), (">=", 99)),
        Metric("all interrupted faults on time, %", compute_on_time_percent(interrupted)),
        Metric("all faults on time, %", compute_on_time_percent(get_faults(runs))),
        Metric("kill to accepted command, p50, ms", compute_percentile(times_ms, 50)),
        Metric("kill to accepted command, max, ms", compute_percentile(times_ms, 100)),
    ]


def compute_quiet_metrics(runs: Runs) -> list[Metric]:
    minute_count = sum(run.report["duration_ms"] for run in runs) / 60_000
    handover_count = sum(len(run.report["handovers"]) for run in runs)
    return [Metric("trips", sum(run.report.get("trip_count", math.nan) for run in runs), ("<=", 0)),
            Metric("needless handovers a minute", handover_count / minute_count, ("<", 1))]


def compute_memory_metrics(runs: Runs) -> list[Metric]:
    metrics = []
    for name, limit_mb in zip(DAEMON_NAMES, (64, 8)):
        series = [[size_mb for _, size_mb in run.memory_samples[name]] or [math.nan] for run in runs]
        metrics += [
            Metric(f"{name} resident set, max, MB", max(max(sizes) for sizes in series), ("<=", limit_mb)),
            Metric(f"{name} growth in the second half, MB",
                   max(sizes[-1] - sizes[len(sizes) // 2] for sizes in series)),
        ]
    return metrics
