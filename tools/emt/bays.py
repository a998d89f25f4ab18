"""Runs through faults at stations with two breakers a bay, and tabulates the product's results."""

import dataclasses
import itertools
from collections import Counter, defaultdict
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from . import bay_layouts
from .arrays import Array
from .case_classes import FIELD, draw_scenario
from .case_store import Case
from .generation import describe_case, find_conduction_intervals
from .grid_tables import format_grid_tables
from .instruments import CORE_CLASSES, extend_steady_state
from .networks import NETWORKS, Network
from .primary import Waveforms, load_waveforms
from .product import Product, run_driver
from .recorder import record_waveforms
from .scenario import Scenario
from .verdicts import format_errors, judge_events

SCENARIO_CLASS = "through_fault"


class BaySimulation(NamedTuple):
    network: str
    seed: int
    number: int
    # Each draw has other layouts, breaker impedances, open breakers and instruments.
    draws: list[int]


class BayResult(NamedTuple):
    core: str
    counts: Counter[str]
    errors: list[str]


def list_simulations(seed: int, count: int, draws: list[int]) -> list[BaySimulation]:
    """Takes the networks in turn, and of each the first scenarios whose fault is at a converted station."""
    def list_numbers(network: Network) -> list[int]:
        return list(itertools.islice((number for number in itertools.count() if bay_layouts.is_near_station(
            draw_scenario(network, seed, SCENARIO_CLASS, number))), count))

    numbers = {name: list_numbers(network) for name, network in NETWORKS.items()}
    return [BaySimulation(name, seed, numbers[name][index], draws)
            for index in range(count) for name in numbers][:count]


def make_case(simulation: BaySimulation, draw: int, scenario: Scenario, waveforms: Waveforms,
              core: str) -> tuple[Case, Array]:
    """Returns the case and its samples, and enters its network in NETWORKS, where the replay looks it up."""
    seed, network = [simulation.seed, simulation.number, draw], scenario.network
    generator, instruments = Random(f"bays {seed}"), dataclasses.replace(FIELD, core=core)
    stations = [bay_layouts.draw_station(generator, scenario, bus) for bus in bay_layouts.get_station_buses(network)]
    bay_scenario, bay_waveforms = bay_layouts.convert_scenario(generator, scenario, waveforms, stations)
    bay_network = NETWORKS[bay_scenario.network.name] = bay_scenario.network
    recording = record_waveforms(bay_scenario, extend_steady_state(bay_scenario, bay_waveforms), instruments, seed)
    summed_samples = bay_layouts.sum_bay_currents(network, bay_network, stations, recording.samples)
    case = describe_case(f"bays-{simulation.seed}-{simulation.number:03}-{draw}", scenario, waveforms, instruments,
                         seed, recording._replace(samples=summed_samples))
    case["network"] = bay_network.name
    case["grid"] = format_grid_tables(bay_scenario, instruments, seed) | {
        "breakers.csv": bay_layouts.format_breaker_table(stations)}
    case["conduction_intervals_ms"] = {
        terminal: np.round(1e3 * (bounds - recording.times[0]), 1).tolist()
        for terminal, bounds in find_conduction_intervals(bay_scenario, bay_waveforms).items()}
    case["textbook_events"] = [event for event in case["textbook_events"] if event["zone"] in network.branch_buses]
    return case, recording.samples


def run_simulation(product: Product, cache_directory: Path | None, traced_zone: str,
                   simulation: BaySimulation) -> list[BayResult]:
    scenario = draw_scenario(NETWORKS[simulation.network], simulation.seed, SCENARIO_CLASS, simulation.number)
    waveforms, results = load_waveforms(scenario, cache_directory), []
    for draw in simulation.draws:
        core = list(CORE_CLASSES)[draw % len(CORE_CLASSES)]
        case, samples = make_case(simulation, draw, scenario, waveforms, core)
        events = run_driver(product, Path(case["name"]), case, [], traced_zone, samples=samples)[-1]
        verdict = judge_events(case, events)
        counts = Counter(cases=1, healthy_trips=int(bool(verdict.healthy_trips)),
                         textbook_trips=int(bool(judge_events(case, case["textbook_events"]).healthy_trips)),
                         healthy_rows=len(verdict.healthy_rows))
        counts.update(outcome.outcome for outcome in verdict.outcomes)
        results.append(BayResult(core, counts, [
            f"{case['name']}: {error}" for error in format_errors(case, verdict, ("missed", "refused", "withheld"))]))
    return results


def print_report(results: list[BayResult]) -> bool:
    """Returns whether the product has passed."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for core, counts, errors in results:
        print(*errors, sep="\n", end="\n" * bool(errors))
        totals[core].update(counts)
        totals["all"].update(counts)
    columns = ["cases", "healthy_trips", "textbook_trips", "healthy_rows", "tripped", "withheld", "refused", "missed"]
    print(f"{'core':6}" + "".join(f"{column:>15}" for column in columns))
    for label, counts in sorted(totals.items()):
        print(f"{label:6}" + "".join(f"{counts[column]:15}" for column in columns))
    trip_count, miss_count = totals["all"]["healthy_trips"], totals["all"]["missed"]
    print(f"{'FAIL' if trip_count or miss_count else 'PASS'}: {trip_count} of {len(results)} cases with a healthy "
          f"trip, {miss_count} missed faults")
    return not trip_count and not miss_count
