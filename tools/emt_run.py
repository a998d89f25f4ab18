#!/usr/bin/python3
"""The electromagnetic-transient test; see docs/internals/transient-test.md. The exit status is 1 if a check fails."""

import argparse
import functools
import json
import math
import multiprocessing
import os
import re
import sys
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import TypeVar

# Each worker process uses one core. OpenBLAS reads this variable when numpy is imported.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

from emt import bays, case_report, failure_report, pulses, validation  # noqa: E402
from emt.case_classes import CASE_CLASSES, SCENARIO_CLASSES  # noqa: E402
from emt.case_store import find_cases, permits_refusal, read_case  # noqa: E402
from emt.failures import draw_failure  # noqa: E402
from emt.generation import Simulation, generate_cases  # noqa: E402
from emt.networks import NETWORKS  # noqa: E402
from emt.product import Product, run_driver  # noqa: E402
from emt.verdicts import format_errors, judge_events  # noqa: E402

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_in_parallel(function: Callable[[Item], Result], items: list[Item], job_count: int) -> list[Result]:
    with multiprocessing.Pool(job_count) as pool:
        return pool.map(function, items, chunksize=1)


def read_case_list(path: Path, draw_count: int) -> list[Simulation]:
    """Each line is NETWORK/CLASS-SEED-NUMBER, or a comment that starts with #."""
    case_classes: dict[tuple[str, int, str, int], list[str]] = {}
    for line_number, line in enumerate(path.read_text("utf-8-sig").splitlines(), 1):
        if name := line.partition("#")[0].strip():
            match = re.fullmatch(r"(\w+)/(\w+)-(\d+)-(\d+)", name)
            if not match or match[1] not in NETWORKS or match[2] not in CASE_CLASSES:
                sys.exit(f'{path}:{line_number}: "{name}" is not NETWORK/CLASS-SEED-NUMBER with a known network and '
                         "class")
            key = (match[1], int(match[3]), CASE_CLASSES[match[2]], int(match[4]))
            case_classes.setdefault(key, []).append(match[2])
    return [Simulation(*key, names, draw_count) for key, names in case_classes.items()]


def list_simulations(arguments: argparse.Namespace) -> list[Simulation]:
    """Sorts them by number, so that an interrupted run leaves a set with every class."""
    counts: dict[str, int] = {"fault": arguments.fault_count, "switching": arguments.switching_count,
                              "sequence": arguments.sequence_count}
    simulations = [Simulation(network, arguments.seed, key, number, names, arguments.draws)
                   for key, value in SCENARIO_CLASSES.items()
                   if (names := [name for name in value.case_classes if name in arguments.classes])
                   for network in arguments.networks for number in range(counts[value.group])]
    return sorted(simulations, key=lambda item: item.number / counts[SCENARIO_CLASSES[item.scenario_class].group])


def generate_set(arguments: argparse.Namespace) -> bool:
    simulations = read_case_list(arguments.list, arguments.draws) if arguments.list else list_simulations(arguments)
    results = map_in_parallel(functools.partial(generate_cases, arguments.output, arguments.cache), simulations,
                              arguments.jobs)
    errors = [result.error for result in results if result.error]
    for error in errors:
        print(error, file=sys.stderr)
    maxima = [f"max {name} {max((result.figures.get(name, 0) for result in results), default=0):.5f}"
              for name in validation.LIMITS]
    print(f"{len(results) - len(errors)} of {len(results)} simulations valid, "
          f"{sum(result.case_count for result in results)} cases; {', '.join(maxima)}")
    return not errors


def get_product(arguments: argparse.Namespace) -> Product:
    product = Product(arguments.build.resolve() / "bin" / "wabp",
                      (arguments.driver or arguments.build / "bin" / "emt_replay").resolve(), arguments.cores,
                      arguments.round_trip_ms, arguments.trip_delay_ms)
    for path in [product.wabp] + ([] if getattr(arguments, "daemons", False) else [product.replay_driver]):
        if not path.is_file():
            sys.exit(f"{path} does not exist; build the target {path.name}")
    return product


def select_cases(arguments: argparse.Namespace) -> list[Path]:
    paths = find_cases(arguments.sets, arguments.match)
    if not paths:
        sys.exit(f'no case in {", ".join(map(str, arguments.sets))} matches "{arguments.match}"')
    return sorted(Random(0).sample(paths, min(arguments.max_cases or len(paths), len(paths))))


def judge_set(arguments: argparse.Namespace) -> bool:
    results = map_in_parallel(functools.partial(case_report.judge_case, get_product(arguments), arguments.daemons),
                              select_cases(arguments), arguments.jobs)
    if arguments.json:
        arguments.json.write_text("[\n" + ",\n".join(json.dumps(result._asdict()) for result in results) + "\n]\n")
    return case_report.print_report(results, arguments.round_trip_ms, arguments.max_refused_percent,
                                    not arguments.totals)


def inject_into_set(arguments: argparse.Namespace) -> bool:
    paths = [path for path in select_cases(arguments) if not permits_refusal(read_case(path))]
    if not paths:
        sys.exit("every selected case has a clock or VT failure already")
    inject = functools.partial(failure_report.inject_failures, get_product(arguments),
                               math.ceil(arguments.count / len(paths)))
    return failure_report.print_report(map_in_parallel(inject, paths, arguments.jobs), arguments.min_tripped_percent,
                                       arguments.listed)


def sweep_pulses(arguments: argparse.Namespace) -> bool:
    paths = [path for path in select_cases(arguments) if pulses.can_carry_pulse(read_case(path))]
    if not paths:
        sys.exit("no selected case has a single fault without a clock or VT failure")
    random = Random(arguments.seed)
    items = [(number, arguments.timings[number % len(arguments.timings)], random.choice(paths))
             for number in range(arguments.count)]
    run_pulse = functools.partial(pulses.run_pulse, get_product(arguments), arguments.seed, traced_zone=arguments.zone)
    return pulses.print_report(map_in_parallel(
        run_pulse, [item for item in items if arguments.number in (None, item[0])], arguments.jobs))


def sweep_bays(arguments: argparse.Namespace) -> bool:
    draws = list(range(arguments.draws)) if arguments.draw is None else [arguments.draw]
    simulations = [simulation for simulation in bays.list_simulations(arguments.seed, arguments.simulations, draws)
                   if arguments.number in (None, simulation.number)]
    run = functools.partial(bays.run_simulation, get_product(arguments), arguments.cache, arguments.zone)
    return bays.print_report(sum(map_in_parallel(run, simulations, arguments.jobs), []))


def trace_case(arguments: argparse.Namespace) -> bool:
    path = arguments.case.with_suffix(".json")
    if not path.is_file():
        sys.exit(f"{path} does not exist")
    case = read_case(path)
    failures = [] if arguments.failure is None else [draw_failure(case, arguments.failure, arguments.cores)]
    events = run_driver(get_product(arguments), path, case, failures, arguments.zone, arguments.output)[0]
    errors = format_errors(case, judge_events(case, events, failures[0].end_ms if failures else math.inf),
                           ("missed", "refused", "withheld"))
    print(f"event at {case['event_ms']:.1f} ms", *case["scenario"]["faults"], case["failure"] or "",
          *(failure.format_summary() for failure in failures), *events, *errors, sep="\n")
    return not errors


def build_parser() -> argparse.ArgumentParser:
    jobs, product, selection = (argparse.ArgumentParser(add_help=False) for _ in range(3))
    jobs.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="number of worker processes")
    product.add_argument("build", type=Path, help="build directory with the targets programs and emt_replay")
    product.add_argument("--cores", type=int, choices=[1, 2], default=2, help="cores of each CT that wabp reads")
    product.add_argument("--round-trip-ms", type=int, default=10, help="from a deciding tick to its command's arrival")
    product.add_argument("--trip-delay-ms", type=int, default=0, help="trip delay of every zone")
    product.add_argument("--driver", type=Path, help="replaces BUILD/bin/emt_replay")
    selection.add_argument("sets", type=Path, nargs="+", help="directories of sets, or JSON files of cases")
    selection.add_argument("--match", default="", help="regular expression that selects cases by name")
    selection.add_argument("--max-cases", type=int, help="size of a fixed random sample of the cases")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    command = commands.add_parser("generate", parents=[jobs], help="simulate a seeded set of cases")
    command.set_defaults(run=generate_set)
    command.add_argument("output", type=Path, help="directory of the set")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--networks", nargs="+", choices=list(NETWORKS), default=list(NETWORKS))
    command.add_argument("--classes", nargs="+", choices=list(CASE_CLASSES), default=list(CASE_CLASSES),
                         metavar="CLASS")
    for group, count in (("fault", 40), ("switching", 15), ("sequence", 20)):
        command.add_argument(f"--{group}-count", type=int, default=count, help=f"simulations of each {group} class")
    command.add_argument("--draws", type=int, default=1, help="draws of the instruments for each simulation")
    command.add_argument("--list", type=Path, help="file of case names; replaces the seed, the classes and the counts")
    command.add_argument("--cache", type=Path, help="directory that keeps the primary waveforms")

    command = commands.add_parser("judge", parents=[jobs, product, selection], help="compare wabp with the baseline")
    command.set_defaults(run=judge_set)
    command.add_argument("--daemons", action="store_true", help="run real daemons: about 7 s a case")
    command.add_argument("--max-refused-percent", type=float, default=0.05)
    command.add_argument("--totals", action="store_true", help="print no classes and no cases")
    command.add_argument("--json", type=Path, help="output file for each case's verdicts")

    command = commands.add_parser("inject", parents=[jobs, product, selection], help="inject instrument failures")
    command.set_defaults(run=inject_into_set)
    command.add_argument("--count", type=int, default=10000, help="least number of failures")
    command.add_argument("--min-tripped-percent", type=float, default=99)
    command.add_argument("--listed", type=int, default=20, help="number of failures to list for each kind of error")

    command = commands.add_parser("pulse", parents=[jobs, product, selection], help="add pulses to healthy zones")
    command.set_defaults(run=sweep_pulses)
    command.add_argument("--count", type=int, default=1000, help="number of pulses")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--timings", nargs="+", choices=list(pulses.DELAYS_MS), default=pulses.DEFAULT_TIMINGS,
                         help="relative to an external fault; the pulses take them in turn")
    command.add_argument("--number", type=int, help="run only this pulse")
    command.add_argument("--zone", default="", help="print this zone's records of each tick to standard error")

    command = commands.add_parser("bays", parents=[jobs, product], help="simulate through faults at two-breaker bays")
    command.set_defaults(run=sweep_bays)
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--simulations", type=int, default=84)
    command.add_argument("--draws", type=int, default=12, help="draws of layouts and instruments for each simulation")
    command.add_argument("--cache", type=Path, help="directory that keeps the primary waveforms")
    command.add_argument("--number", type=int, help="run only this simulation")
    command.add_argument("--draw", type=int, help="run only this draw")
    command.add_argument("--zone", default="", help="print this zone's records of each tick to standard error")

    command = commands.add_parser("trace", parents=[product], help="run one case and print its events")
    command.set_defaults(run=trace_case)
    command.add_argument("case", type=Path, help="SET/NETWORK/NAME")
    command.add_argument("--zone", default="", help="print this zone's records of each tick to standard error")
    command.add_argument("--failure", type=int, help="number of the injected failure, as `inject` lists it")
    command.add_argument("--output", type=Path, help="directory that keeps the plan, the records and job.json")
    return parser


if __name__ == "__main__":
    parsed_arguments = build_parser().parse_args()
    sys.exit(0 if parsed_arguments.run(parsed_arguments) else 1)
