"""Judges the product and the textbook relay on stored cases, and tabulates the results."""

from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .case_store import permits_refusal, read_case
from .product import Product, run_daemons, run_driver
from .verdicts import LAST_RESORT_REASON, Verdict, format_errors, judge_events

MAX_TIMED_RESISTANCE_OHM = 30
OVERLAPPING_CLASSES = ("second_fault", "cross_country")


class CaseResult(NamedTuple):
    name: str
    network: str
    case_class: str
    is_single_fault: bool
    # The first fault begins in the steady state, not during a swing or a frequency ramp.
    is_steady: bool
    # See permits_refusal.
    has_failure: bool
    wabp: Verdict
    textbook: Verdict
    errors: list[str]


def judge_case(product: Product, uses_daemons: bool, path: Path) -> CaseResult:
    case = read_case(path)
    verdict = judge_events(case, run_daemons(product, path, case) if uses_daemons
                           else run_driver(product, path, case, [])[-1])
    has_failure = permits_refusal(case)
    is_steady = all(fault["inception_ms"] == case["event_ms"] for fault in case["faults"][:1])
    return CaseResult(case["name"], case["network"], case["case_class"], case["is_single_fault"], is_steady,
                      has_failure, verdict, judge_events(case, case["textbook_events"]),
                      format_errors(case, verdict, ("missed", "withheld") + ("refused",) * (not has_failure)))


def count_outcomes(verdicts: list[Verdict]) -> Counter[str]:
    """Also counts the detectable "faults", and as "healthy" the verdicts with a healthy trip."""
    counts = Counter(outcome.outcome for verdict in verdicts for outcome in verdict.outcomes)
    counts["faults"] = counts["tripped"] + counts["withheld"] + counts["refused"] + counts["missed"]
    counts["healthy"] = sum(bool(verdict.healthy_trips) for verdict in verdicts)
    counts["last_resort"] = sum(outcome.is_last_resort for verdict in verdicts for outcome in verdict.outcomes)
    reasons = [row.get("reason") for verdict in verdicts for row in verdict.healthy_rows]
    counts["healthy_rows"], counts["last_resort_rows"] = len(reasons), reasons.count(LAST_RESORT_REASON)
    return counts


def format_totals(counts: Counter[str]) -> str:
    return (f"{counts['faults']} faults: {counts['tripped']} tripped, {counts['withheld']} withheld, "
            f"{counts['refused']} refused ({counts['last_resort']} only as {LAST_RESORT_REASON}), "
            f"{counts['missed']} missed; {counts['healthy_rows']} rows for healthy zones "
            f"({counts['last_resort_rows']} as {LAST_RESORT_REASON})")


def format_columns(verdicts: list[Verdict]) -> str:
    counts = count_outcomes(verdicts)
    delays_ms = [trip_ms for verdict in verdicts for fault, _, trip_ms, *_ in verdict.outcomes
                 if trip_ms is not None and fault["resistance_ohm"] <= MAX_TIMED_RESISTANCE_OHM]
    percentiles = "{:6.1f}{:6.1f}".format(*np.percentile(delays_ms, [50, 99])) if delays_ms else " " * 12
    return f"{counts['healthy']:8}{counts['refused']:8}{counts['missed']:7}{percentiles}"


def format_row(label: str, results: list[CaseResult]) -> str:
    verdicts = [result.wabp for result in results]
    return (f"{label:30}{len(results):6}{count_outcomes(verdicts)['faults']:7} |{format_columns(verdicts)} |"
            f"{format_columns([result.textbook for result in results])}")


def print_table(title: str, results: list[CaseResult], lists_classes: bool) -> None:
    groups: dict[str, list[CaseResult]] = defaultdict(list)
    for result in results if lists_classes else []:
        groups[result.case_class].append(result)
    intact = [result for result in results if not result.has_failure]
    single_faults = [result for result in intact if result.is_single_fault]
    groups |= {"= single faults, steady state": [result for result in single_faults if result.is_steady],
               "= single faults": single_faults,
               "= no clock or VT failure": intact, "= all": results}
    print(f"{title:30} cases faults" + " | healthy refused missed   p50   p99" * 2)
    for label, group in groups.items():
        if group:
            print(format_row(label, group))


def print_signal_times(results: list[CaseResult], round_trip_ms: int) -> None:
    """A product without an interlock signals when the command arrives."""
    intact = [result for result in results if not result.has_failure]
    print(f"From the inception to the last trip signal, with a round trip of {round_trip_ms} ms:")
    print(f"{'':30}tripped withheld   p50   p99")
    for label, group in {
            "single faults, steady state": [result for result in intact if result.is_single_fault and result.is_steady],
            "single faults": [result for result in intact if result.is_single_fault],
            "overlapping faults": [result for result in intact if result.case_class in OVERLAPPING_CLASSES],
            "no clock or VT failure": intact}.items():
        outcomes = [outcome for result in group for outcome in result.wabp.outcomes
                    if outcome.fault["resistance_ohm"] <= MAX_TIMED_RESISTANCE_OHM]
        if times_ms := [signal_ms or trip_ms + round_trip_ms for _, _, trip_ms, signal_ms, _ in outcomes
                        if trip_ms is not None]:
            print(f"{label:30}{len(times_ms):7}{sum(item.outcome == 'withheld' for item in outcomes):9}"
                  + "{:6.1f}{:6.1f}".format(*np.percentile(times_ms, [50, 99])))


def print_report(results: list[CaseResult], round_trip_ms: int, max_refused_percent: float,
                 lists_cases: bool) -> bool:
    """Returns whether the product has passed."""
    for result in results if lists_cases else []:
        for error in result.errors:
            print(f"{result.name}: {error}")
    print(f"Left: wabp. Right: the textbook relay. healthy: cases with a healthy trip. p50, p99: ms from the inception "
          f"to the deciding frame, of the tripped faults up to {MAX_TIMED_RESISTANCE_OHM} ohm.")
    networks = sorted({result.network for result in results})
    for network in networks:
        print_table(network, [result for result in results if result.network == network], lists_cases)
    if len(networks) > 1:
        print_table("all networks", results, False)
    print_signal_times(results, round_trip_ms)
    counts = count_outcomes([result.wabp for result in results])
    intact_counts = count_outcomes([result.wabp for result in results if not result.has_failure])
    refused_percent = 100 * (intact_counts["refused"] + intact_counts["withheld"]) / max(intact_counts["faults"], 1)
    print(format_totals(counts))
    is_passed = not counts["healthy"] and not counts["missed"] and refused_percent <= max_refused_percent
    print(f"{'PASS' if is_passed else 'FAIL'}: {counts['healthy']} of {len(results)} cases with a healthy trip; "
          f"{counts['missed']} of {counts['faults']} faults missed ({counts['undetectable']} more are undetectable); "
          f"{refused_percent:.2f}% refused or withheld without a clock or VT failure")
    return is_passed
