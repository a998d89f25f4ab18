"""Injects aimed instrument failures into stored cases, and tabulates the product's results."""

from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

from .case_report import count_outcomes, format_totals
from .case_store import read_case
from .failures import draw_failure
from .product import Product, run_driver
from .verdicts import format_errors, judge_events


class InjectionResult(NamedTuple):
    # By the label of a row of the table.
    counts: dict[str, Counter[str]]
    healthy_trips: list[str]
    missed_faults: list[str]
    refused_faults: list[str]


def inject_failures(product: Product, failure_count: int, path: Path) -> InjectionResult:
    case, result = read_case(path), InjectionResult(defaultdict(Counter), [], [], [])
    failures = [draw_failure(case, number, product.core_count) for number in range(failure_count)]
    *runs, plain_events = run_driver(product, path, case, failures)
    is_plain_run_secure = not judge_events(case, plain_events).healthy_trips
    for failure, events in zip(failures, runs, strict=True):
        verdict = judge_events(case, events, failure.end_ms)
        counts = count_outcomes([verdict])
        counts["failures"], counts["caused"] = 1, counts["healthy"] * is_plain_run_secure
        instrument = "CT" if failure.core else "VT"
        for label in (f"{instrument} kind {failure.kind}", f"{instrument} timing {failure.timing}",
                      f"{instrument} role {failure.role}", f"{instrument} network {case['network']}",
                      f"{instrument} feeders {'unmetered' if case['unmetered_buses'] else 'metered'}",
                      f"all {instrument}s", "all failures"):
            result.counts[label].update(counts)
        if errors := format_errors(case, verdict, ("missed", "refused", "withheld")):
            untripped_faults = result.missed_faults if counts["missed"] else result.refused_faults
            (result.healthy_trips if verdict.healthy_trips else untripped_faults).append(
                f"{case['name']} --failure {failure.number}: {'; '.join(errors)}; {failure.format_summary()}")
    return result


def compute_tripped_percent(counts: Counter[str]) -> float:
    return 100 * counts["tripped"] / counts["faults"] if counts["faults"] else float("nan")


def print_report(results: list[InjectionResult], min_tripped_percent: float, listed_count: int) -> bool:
    """Lists at most `listed_count` failures of each kind of error. Returns whether the product has passed."""
    for lines in ([line for result in results for line in result.refused_faults],
                  [line for result in results for line in result.missed_faults],
                  [line for result in results for line in result.healthy_trips]):
        for index in range(count := min(listed_count, len(lines))):
            print(lines[index * len(lines) // count])
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for result in results:
        for label, counts in result.counts.items():
            totals[label].update(counts)
    print("healthy: failures with a healthy trip. caused: those whose case has none without the failure.")
    print(f"{'':26} failures healthy  caused  faults tripped")
    for label, counts in sorted(totals.items()):
        print(f"{label:26}{counts['failures']:9}{counts['healthy']:8}{counts['caused']:8}{counts['faults']:8}"
              + (f"{compute_tripped_percent(counts):7.2f}%" if counts["faults"] else ""))
    total, tripped_percent = totals["all failures"], compute_tripped_percent(totals["all CTs"])
    print(format_totals(total))
    is_passed = not total["healthy"] and not total["missed"] and not tripped_percent < min_tripped_percent
    print(f"{'PASS' if is_passed else 'FAIL'}: {total['healthy']} of {total['failures']} failures in {len(results)} "
          f"cases with a healthy trip; {tripped_percent:.2f}% of the faults tripped during a CT failure")
    return is_passed
