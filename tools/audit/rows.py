"""The rows of `wabp decisions` and `wabp explain`. Each check yields its violations."""

import csv
import json
from collections import defaultdict
from operator import itemgetter
from typing import Any, Iterator

from .clients import Request
from .formats import MILLISECOND, Window
from .history import (CHECKPOINT_INTERVAL, DEAD_STATION_STAGE, DEADLINE, EXECUTED, FILTER_MEMORY, INCOMPLETE_VERDICTS,
                      WINDOW_LENGTH, History, parse_window)
from .outcomes import is_proof_lost
from .safety import is_final_refusal
from .timeline import NEVER
from .violations import KeyedViolations, deduplicate_violations

FINAL_OUTCOMES = ("on_time", "late", "inhibited")

Row = dict[str, Any]


def check_queries(history: History) -> Iterator[str]:
    """Exit status 1 of `wabp decisions` means that no log of an area was readable."""
    unexplained = [answer for answer in history.answers if answer["exit_status"] != 0 and not answer["errors"]]
    for query in history.failed_queries + unexplained:
        yield f"{history.format_request(query)} ended with status {query['exit_status']}: {query['stderr']}"


def list_distinct_rows(history: History) -> list[tuple[Request, Row]]:
    """Returns each version of each row, with the first answer that had it."""
    select_members = itemgetter("id", "outcome", "reason", "conflict", "latency_ms", "executed_substations",
                                "missing_substations", "master")
    rows = [(answer, row) for answer in history.answers for row in answer["decisions"]]
    distinct_rows: dict[str, tuple[Request, Row]] = {}
    for answer, row in rows + [(explanation, explanation) for explanation in history.explanations]:
        distinct_rows.setdefault(str(select_members(row)), (answer, row))
    return list(distinct_rows.values())


def has_trip_signal(history: History, node: int, window: Window) -> bool:
    """Also true where the signal's time is unknown: under a wrong clock, and after the end of the record."""
    breakers = history.get_local_breakers(window.zone, node)
    start = window.start - 5 * MILLISECOND
    end = window.start + history.trip_delays[window.zone] + WINDOW_LENGTH + 25 * MILLISECOND
    return (any(trip.breaker in breakers and start <= trip.time <= end for trip in history.trips)
            or bool(history.clock_events[node]) or window.start >= history.description.ended_at - 300 * MILLISECOND)


def find_refused_period(history: History, window: Window) -> Any:
    """Returns the last fault period at whose inception `window` began, or None."""
    periods = [period for fault in history.faults if fault.zone == window.zone for period in fault.periods
               if period.start - CHECKPOINT_INTERVAL <= window.start
               <= min(period.end or NEVER, period.start + 40 * MILLISECOND)]
    return periods[-1] if periods else None


def is_partial_row(history: History, answer: Request, window: Window) -> bool:
    """One master's answer lacks the commands of the other area that runs a moving zone."""
    return bool(answer["source"]) and history.is_moving(window.zone, window.start, window.start)


def list_incomplete_executions(history: History, window: Window) -> set[str]:
    """Returns the substations whose own logs say that they accepted `window`, but sent not every signal in time."""
    verdicts = defaultdict(set)
    for entry in history.executions:
        if entry.window == window:
            verdicts[history.node_names[entry.substation]].add(entry.verdict)
    return {name for name, own_verdicts in verdicts.items() if own_verdicts <= set(INCOMPLETE_VERDICTS)}


def find_row_errors(history: History, answer: Request, row: Row, executions: dict[Window, set[str]]) -> Iterator[str]:
    """`executions` has the names of the substations whose logs or acknowledgements show an execution."""
    window = parse_window(row)
    latency = (row["latency_ms"] or 0) * MILLISECOND
    targets = {history.node_names[item.substation] for item in history.zones[window.zone].breakers}
    if row["conflict"]:
        yield "has a conflict"
    if row["master"] and history.epoch_masters.get(row["epoch"], row["master"]) != row["master"]:
        yield f"names {row['master']}, but its epoch is that of {history.epoch_masters[row['epoch']]}"
    for name in row["executed_substations"]:
        # A random run loses logs, and its capture has no acknowledgements.
        if (name not in targets or not has_trip_signal(history, history.node_ids[name], window)
                or name not in executions.get(window, ()) and not history.is_random):
            yield f"lists an execution at {name} that did not take place"
    if row["outcome"] == "on_time" and (set(row["executed_substations"]) != targets or not 0 <= latency <= DEADLINE):
        yield f"has the latency {row['latency_ms']} ms and the executions {row['executed_substations']}"
    if row["outcome"] == "late" and (names := executions.get(window, set()).intersection(row["missing_substations"])
                                     - list_incomplete_executions(history, window)):
        yield f"names {sorted(names)} as missing, which executed"
    if row["outcome"] == "late" and not row["missing_substations"]:
        yield "is late, but names no missing substation"
    if is_final_refusal(row) and (period := find_refused_period(history, window)):
        if any(other.zone == window.zone and abs(other.start - window.start) < 60 * MILLISECOND
               and abs(other.start - period.start) < 20 * MILLISECOND for other in executions):
            is_final = any((item["id"], item["outcome"]) == (row["id"], row["outcome"]) for item in history.final_rows)
            yield f"is of a fault that was tripped; the final answer {'has' if is_final else 'lacks'} that row"
        if (row["outcome"] == "cleared_by_main"
                and (period.end or NEVER) > period.start + history.trip_delays[window.zone] + FILTER_MEMORY):
            yield "is of a fault that outlasted its trip delay"


@deduplicate_violations
def check_rows(history: History) -> KeyedViolations:
    executions = defaultdict(set)
    for entry in history.executions:
        executions[entry.window].add(history.node_names[entry.substation])
    for message in history.capture.sent["Acknowledgement"]:
        if message.result.verdict == EXECUTED:
            executions[message.window].add(history.node_names[message.result.substation])
    first_outcomes: dict[str, str] = {}
    for answer, row in list_distinct_rows(history):
        errors = list(find_row_errors(history, answer, row, executions))
        if (row["outcome"] in FINAL_OUTCOMES and not is_partial_row(history, answer, parse_window(row))
                and first_outcomes.setdefault(row["id"], row["outcome"]) != row["outcome"]):
            errors.append(f"was {first_outcomes[row['id']]} before")
        for error in errors:
            yield (row["id"], error), (
                f"in {history.format_request(answer)}, with complete {answer['complete']}, the row {row['outcome']} "
                f"({row['reason']}) for {history.format_window(parse_window(row))} {error}")


@deduplicate_violations
def check_row_order(history: History) -> KeyedViolations:
    for answer in history.answers:
        starts = [parse_window(row).start for row in answer["decisions"]]
        if starts != sorted(starts, reverse=True):
            yield answer["source"], f"the rows of {history.format_request(answer)} are not in descending order of time"


@deduplicate_violations
def check_zone_names(history: History) -> KeyedViolations:
    """Each answer gives a zone's id its planned name. A log that is being refilled may lack a moved zone's name."""
    for answer in history.answers:
        for row in answer["decisions"]:
            if row["zone"] != (expected_name := history.zones[row["zone_id"]].name) and not (
                    row["zone"] == "unknown" and row["zone_id"] in history.new_areas and not answer["logs_merged"]):
                yield row["zone"], f"zone {row['zone_id']} is answered as {row['zone']}; expected {expected_name}"


def matches_filter(row: Row, option: str, value: Any) -> bool:
    if option in ("--from", "--until"):
        return bool(parse_window(row).start >= value * MILLISECOND) == (option == "--from")
    return bool(row[option.removeprefix("--")] == value)


def is_filter_defined(history: History, row: Row, option: str) -> bool:
    """`--zone` also finds a dead-station row, and `--area` reads one area's reports of a zone that two areas run."""
    window = parse_window(row)
    return not (option == "--zone" and window.stage == DEAD_STATION_STAGE
                or option == "--area" and history.is_moving(window.zone, window.start, window.start))


def check_filters(history: History) -> Iterator[str]:
    """A filter selects whole rows, and changes none."""
    for query in history.exports["filters"]:
        expected, actual = ([row for row in rows if is_filter_defined(history, row, query["option"])] for rows in (
            [row for row in history.exports["rows"] if matches_filter(row, query["option"], query["value"])],
            json.loads(query["stdout"])["decisions"]))
        if actual != expected:
            differences = [row["id"] for row in actual + expected if (row in actual) != (row in expected)]
            yield f"the filter {query['option']} {query['value']} differs in the rows {differences[:3]}"


def check_exports(history: History) -> Iterator[str]:
    """The CSV export and `wabp explain` agree with the JSON rows, and explain each execution in the breaker logs."""
    rows = {row["id"]: row for row in history.exports["rows"]}
    select_columns = itemgetter("id", "time", "zone", "outcome")
    csv_rows = csv.DictReader(history.exports["csv"].splitlines())
    if list(map(select_columns, csv_rows)) != list(map(select_columns, rows.values())):
        yield "the CSV export differs from the JSON export"
    for query in history.exports["explanations"]:
        row = rows[query["arguments"][1]]
        explanation = json.loads(query["stdout"] or "{}")
        executed_names = {step["node"] for step in explanation.get("timeline", []) if step["step"] == "executed"}
        expected_names = {history.description.node_names[entry.substation] for entry in history.executions
                          if entry.window == parse_window(row) and entry.verdict == EXECUTED}
        differences = {key: explanation.get(key) for key, value in row.items() if explanation.get(key) != value}
        if differences:
            yield f"the explanation of {row['id']} differs from its row in {differences}"
        may_be_lost = row["outcome"] == "unconfirmed" and is_proof_lost(history, parse_window(row))
        if (omitted_names := expected_names - executed_names) and not may_be_lost:
            yield f"{row['id']} is explained as {row['outcome']}, without the executions at {omitted_names}"
