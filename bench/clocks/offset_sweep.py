#!/usr/bin/python3
"""Simulates faults under clock offsets of up to three cycles, and counts violations and outcomes.

The offset is that of one node, half an area or a whole area, at 50 or 60 Hz, and arises by a step or a drift. Half of
the runs have a detour. With --right-clocks no clock is wrong, and half of the runs have a standby that is 6 ms slower;
run that with two builds to compare their refusals. Exits with 1 if a run violated a promise or failed.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

Event = dict[str, str | float | bool]

# The substation count and area count of each generated grid.
GRID_SIZES = [(6, 1), (7, 1), (8, 1), (8, 2), (9, 2), (10, 2)]
OFFSET_START_MS = 300
FAULT_INTERVAL_MS = 450
# A step that the peers do not confirm is trusted after 60 s.
WRONG_STEP_TIMEOUT_MS = 61_000


@dataclass(frozen=True)
class Plan:
    path: Path
    frequency_hz: int
    # For each area.
    substation_names: list[list[str]]


@dataclass(frozen=True)
class Case:
    seed: int
    labels: list[str]
    scenario: str


def make_plans(program: Path, directory: Path) -> list[Plan]:
    plans = []
    for index, (substation_count, area_count) in enumerate(GRID_SIZES):
        scenario = directory / f"grid{index}.toml"
        scenario.write_text(f"seed = {index}\nduration_ms = 1\n"
                            f"grid = {{substations = {substation_count}, areas = {area_count}}}\n")
        subprocess.run([program, "simulate", scenario, "-o", directory / f"grid{index}"], capture_output=True,
                       check=True)
        document = json.loads((directory / f"grid{index}" / "plan.json").read_text())
        for frequency_hz in (50, 60):
            document["grid"]["frequency_hz"] = frequency_hz
            path = directory / f"plan{index}-{frequency_hz}.json"
            path.write_text(json.dumps(document))
            plans.append(Plan(path, frequency_hz, [area["substations"] for area in document["areas"]]))
    return plans


def draw_targets(generator: random.Random, scope: str, area: int, plan: Plan) -> list[str]:
    substations = plan.substation_names[area]
    masters = [f"area{area}-primary", f"area{area}-standby"]
    if scope == "node":
        return [generator.choice(substations + masters)]
    if scope == "half_area":
        return generator.sample(substations, len(substations) // 2) + [generator.choice(masters)]
    return substations + masters


def draw_detours(generator: random.Random, targets: list[str], area: int) -> list[Event]:
    detour: Event = {"at_ms": generator.randint(0, OFFSET_START_MS), "action": "impair", "area": area,
                     "peer": generator.choice(["masters", "substations", "all"]), "one_way": generator.random() < 0.4,
                     "extra_delay_ms": round(generator.uniform(3, 40), 1)}
    return [detour | {"target": target} for target in generator.sample(targets, generator.randint(1, len(targets)))]


def draw_faults(generator: random.Random, plan: Plan, from_ms: int, until_ms: int) -> list[Event]:
    return [{"at_ms": at_ms + generator.randint(0, 50), "action": "fault",
             "area": generator.randrange(len(plan.substation_names)), "element": generator.choice(["bus", "line"]),
             "local_clear_ms": 80, "reclose_after_ms": 150}
            for at_ms in range(from_ms, until_ms, FAULT_INTERVAL_MS)]


def draw_offset_events(generator: random.Random, plan: Plan) -> tuple[list[str], list[Event]]:
    area = generator.randrange(len(plan.substation_names))
    scope = generator.choice(["node", "half_area", "area"])
    targets = draw_targets(generator, scope, area, plan)
    # The voltages show any other offset, so most lie within 0.5 ms of whole cycles.
    cycle_ms = 1000 / plan.frequency_hz
    offset_ms = generator.choice([1, 1, 2, 3]) * cycle_ms + generator.choice([0, generator.uniform(-0.5, 0.5)])
    if generator.random() < 0.25:
        offset_ms = generator.uniform(0.2, 3 * cycle_ms)
    sign = generator.choice([-1, 1])
    origin = generator.choices(["step", "drift", "lasting_step"], [62, 35, 3])[0]
    change: Event = {"action": "clock_step", "offset_ms": round(sign * offset_ms, 3)}
    first_fault_ms = OFFSET_START_MS + (WRONG_STEP_TIMEOUT_MS if origin == "lasting_step" else 0)
    if origin == "drift":
        drift_ppm = generator.choice([1000, 3000, 6000, 10_000])
        drift_ms = round(offset_ms * 1e6 / drift_ppm)
        change = {"action": "clock_drift", "drift_ppm": sign * drift_ppm, "duration_ms": drift_ms}
        first_fault_ms = OFFSET_START_MS + max(drift_ms - FAULT_INTERVAL_MS, 0)
    spread_ms = generator.choice([0, 0, 100])
    events: list[Event] = [{**change, "at_ms": OFFSET_START_MS + generator.randint(0, spread_ms), "target": target}
                           for target in targets]
    has_detour = generator.random() < 0.5
    events += draw_detours(generator, targets, area) if has_detour else []
    events += draw_faults(generator, plan, first_fault_ms, first_fault_ms + 3500)
    return [scope, origin, "detour" if has_detour else "no_detour"], events


def draw_right_clock_events(generator: random.Random, plan: Plan) -> tuple[list[str], list[Event]]:
    has_slow_standby = generator.random() < 0.5
    events: list[Event] = [{"at_ms": 0, "action": "impair", "area": area, "target": "standby", "extra_delay_ms": 6}
                           for area in range(len(plan.substation_names)) if has_slow_standby]
    has_detour = generator.random() < 0.5
    events += draw_detours(generator, [generator.choice(plan.substation_names[0])], 0) if has_detour else []
    # A proof of the offset that is not renewed ends after 6 s.
    first_fault_ms = generator.choice([OFFSET_START_MS, OFFSET_START_MS, 7000])
    events += draw_faults(generator, plan, first_fault_ms, first_fault_ms + 3500)
    return ["slow_standby" if has_slow_standby else "equal_masters", "detour" if has_detour else "no_detour"], events


def draw_case(seed: int, plans: list[Plan], has_right_clocks: bool) -> Case:
    generator = random.Random(seed)
    plan = generator.choice(plans)
    labels, events = (draw_right_clock_events if has_right_clocks else draw_offset_events)(generator, plan)
    lines = [f"seed = {seed}", f"duration_ms = {max(float(event['at_ms']) for event in events) + 1}",
             f"grid.plan = {json.dumps(plan.path.name)}",
             f"network = {{delay_ms = [2, {generator.choice([4, 9])}], jitter_ms = 0.2, loss_percent = 0.1}}"]
    for event in events:
        lines += ["[[event]]", *(f"{key} = {json.dumps(value)}" for key, value in event.items())]
    return Case(seed, ["all", f"{plan.frequency_hz}_hz", *labels], "\n".join(lines) + "\n")


def simulate_case(program: Path, case: Case, directory: Path) -> Counter[str]:
    """Prints each violation, and keeps the scenario file of such a run."""
    scenario = directory / f"{case.seed}.toml"
    scenario.write_text(case.scenario)
    with tempfile.TemporaryDirectory(dir=directory) as run_directory:
        process = subprocess.run([program, "simulate", scenario, "--threads", "1", "-o", run_directory],
                                 capture_output=True, text=True, check=False)
        report_path = Path(run_directory) / "report.json"
        if not report_path.exists():
            print(f"{scenario}: no report: {process.stderr.strip()}", flush=True)
            return Counter(runs=1, failed_runs=1)
        report = json.loads(report_path.read_text())
    for violation in report["violations"]:
        print(f"{scenario}: {violation['promise']}: {violation['detail']}", flush=True)
    if not report["violations"]:
        scenario.unlink()
    counts = Counter(runs=1, failed_runs=int(bool(report["violations"])),
                     invalid_runs=int(bool(report["invalid_reasons"])),
                     healthy_trips=sum(violation["promise"] == "P6" for violation in report["violations"]),
                     healthy_refusals=report["healthy_refusal_count"])
    counts.update(fault["outcome"] for fault in report["faults"])
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the wabp program")
    parser.add_argument("--output", type=Path, required=True, help="directory for the plans and the failed scenarios")
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--right-clocks", action="store_true")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    plans = make_plans(arguments.program, arguments.output)
    for directory in filter(Path.is_dir, arguments.output.glob("grid*")):
        shutil.rmtree(directory)
    cases = [draw_case(arguments.seed + index, plans, arguments.right_clocks) for index in range(arguments.runs)]
    totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda case: simulate_case(arguments.program, case, arguments.output), cases)
        for case, counts in zip(cases, results):
            for label in case.labels:
                totals[label].update(counts)
    for label, counts in sorted(totals.items()):
        print(f"{label:14}", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    return 1 if totals["all"]["failed_runs"] else 0


if __name__ == "__main__":
    sys.exit(main())
