"""P3, P4, and the answers of `wabp decisions` and report.json. Each check yields its violations."""

import csv
import json
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any, Iterator

from .formats import MILLISECOND, Window
from .history import (CLEAN_EXIT_TEXT, EXECUTED, FILTER_MEMORY, KILL, NEVER, PAUSE, RESTART, WINDOW_LENGTH, History,
                      is_in_period, is_window_of_period, parse_time, parse_window)
from .safety import find_evidence_delivery

DEADLINE = 15 * MILLISECOND
TIMESTAMP_TOLERANCE = MILLISECOND // 20
# From a restart event until the launcher has replaced the disk.
RESTART_TIME = 100 * MILLISECOND
STARTUP_TIME = 500 * MILLISECOND
PICKUP_TIME = 3 * MILLISECOND
BREAKER_FAILURE_TIMEOUT = 120 * MILLISECOND
MAX_BRIDGED_GAP = 64 * MILLISECOND
# A running node has logged its report of a fault after this time.
REPORT_TIME = 1000 * MILLISECOND


def check_restarts(history: History) -> Iterator[str]:
    for image in history.images:
        if image.time != NEVER and not history.is_disk_replaced(image.node, image.time - RESTART_TIME,
                                                                image.time + RESTART_TIME):
            if lost := image.entries.keys() - history.get_next_image(image.node, image.time + 1).entries.keys():
                yield f"node {image.node} lost {len(lost)} entries at {history.format_time(image.time)}"


def check_reissues(history: History) -> Iterator[str]:
    breaker_sets = defaultdict(set)
    for decision in history.decisions + [command.content for command in history.capture.sent["Command"]]:
        breaker_sets[decision.window].add(frozenset(decision.breakers))
    for window, sets in breaker_sets.items():
        if len(sets) > 1:
            yield f"{history.format_window(window)} has the breaker sets {sets}"


def were_both_disks_replaced(history: History, window: Window) -> bool:
    return history.were_both_disks_replaced(history.get_masters(window.zone), window.start)


def is_proof_lost(history: History, window: Window) -> bool:
    """Returns whether no master kept the acknowledgements for `window`, and a target lost its disk too."""
    return ((were_both_disks_replaced(history, window)
             or history.was_only_copy_lost(history.get_masters(window.zone), window.start))
            and any(history.is_disk_replaced(item.substation, window.start, NEVER)
                    for item in history.zones[window.zone].breakers))


def check_saved_answers(history: History) -> Iterator[str]:
    """A saved decision is in every later complete answer for its area, and in both final logs."""
    saved: dict[Window, tuple[int, list[str]]] = {}
    for answer in history.answers:
        rows = {parse_window(row): row for row in answer["decisions"]}
        source = answer["arguments"][1]
        missing = [window for window, (saved_at, breakers) in saved.items()
                   if saved_at < answer["started_at"] and rows.get(window, {}).get("breakers") != breakers
                   and (not source.endswith(".toml") or f"/area{history.zones[window.zone].area}-" in source)]
        if missing and answer["logs_merged"]:
            yield (f"the complete answer of {source} at {history.format_time(answer['started_at'])} lacks "
                   f"{len(missing)} saved decisions, such as {history.format_window(missing[0])}")
        for window, row in rows.items():
            if row["saved"] and row["outcome"] != "refused" and not were_both_disks_replaced(history, window):
                saved.setdefault(window, (answer["ended_at"], row["breakers"]))
    for window in saved:
        if any(window not in history.get_logged_windows(master) for master in history.get_masters(window.zone)):
            yield f"the saved decision for {history.format_window(window)} is not in both final logs"


def check_recovery_answers(history: History) -> Iterator[str]:
    """A master that restarted while its peer was down gives no complete answer until the peer has returned."""
    for answer in history.answers:
        name = Path(answer["arguments"][1]).parent.name
        for area in history.description.areas:
            for master, peer in ((area.primary, area.standby), (area.standby, area.primary)):
                if name != history.description.node_names[master] or not answer["logs_merged"]:
                    continue
                restarted_at = history.find_last_event_time(master, RESTART, answer["started_at"] - STARTUP_TIME)
                if (history.find_last_event_time(peer, RESTART, answer["ended_at"])
                        < history.find_last_event_time(peer, KILL, restarted_at)):
                    yield f"{name} answered as complete at {history.format_time(answer['started_at'])} before a merge"


def check_queries(history: History) -> Iterator[str]:
    for query in history.failed_queries:
        yield (f"{query['arguments'][0]} at {history.format_time(query['started_at'])} ended with status "
               f"{query['exit_status']}: {query['stderr']}")


def check_deadlines(history: History) -> Iterator[str]:
    for entry in history.executions:
        if entry.time > entry.deadline:
            yield f"{history.format_window(entry.window)} was executed past its deadline"
        delivered_at = find_evidence_delivery(history, entry, (entry.master,))
        excess = history.to_true_time(entry.master, entry.deadline - DEADLINE) - delivered_at
        if excess > TIMESTAMP_TOLERANCE:
            yield f"the deadline of {history.format_window(entry.window)} starts {excess} ns after the last frame"


def check_exits(history: History) -> Iterator[str]:
    """A daemon ends only if it is killed or has a running successor."""
    exits = history.unexpected_exits
    if len(exits) != history.replacement_count or any(CLEAN_EXIT_TEXT not in message for message in exits):
        yield f"{history.replacement_count} processes were replaced, and the exits are {exits}"


def find_last_execution(history: History, fault: Any, period_index: int = 0) -> Any:
    """Returns None unless every necessary breaker of `fault` accepted."""
    substations = {item.substation for item in history.zones[fault.zone].breakers if item.terminal in fault.breakers}
    executions = [entry for entry in history.executions if entry.window.zone == fault.zone and entry.verdict == EXECUTED
                  and entry.substation in substations and is_in_period(fault.periods[period_index], entry.tick)]
    is_complete = {entry.substation for entry in executions} == substations
    return max(executions, key=history.get_true_time, default=None) if is_complete else None


def find_rows(history: History, period: Any) -> Iterator[dict[str, Any]]:
    """Yields the final rows of any zone that overlap `period`."""
    for row in history.final_rows:
        window = parse_window(row)
        if (is_window_of_period(period, window)
                or row["outcome"] == "refused" and is_in_period(period, window.start + WINDOW_LENGTH)):
            yield row


def is_in_gap(history: History, zone: int, period: Any) -> bool:
    """A gap counts only if each substation of `zone` was down, or the one with the gap was paused at inception."""
    substations = {item.substation for item in history.zones[zone].terminals}
    if not all(history.is_down(node, period.start, period.start + REPORT_TIME) for node in substations):
        substations = {node for event in history.events for node in substations.intersection(event.targets)
                       if event.action == PAUSE and event.time <= period.start + FILTER_MEMORY
                       and period.start <= (event.end or NEVER)}
    names = {history.description.node_names[node] for node in substations}
    return any(names.intersection(gap["substations"]) and parse_time(gap["from"]) <= (period.end or NEVER)
               and period.start <= parse_time(gap["until"]) for gap in history.final_gaps)


def find_outages(history: History) -> Iterator[tuple[int, int]]:
    """Yields each killed or paused substation with an instant that is over MAX_BRIDGED_GAP from each of its frames.

    After a short pause, a substation sends the frames of its buffered measurements, and has had no outage.
    """
    for event in history.events:
        time = event.time + MAX_BRIDGED_GAP + PICKUP_TIME
        for node in history.capture.frame_ticks.keys() & event.targets:
            if event.action in (KILL, PAUSE) and all(abs(tick - time) > MAX_BRIDGED_GAP
                                                     for tick in history.capture.frame_ticks[node]):
                yield node, time


def check_gaps(history: History) -> Iterator[str]:
    """The final answer shows each outage as a gap, and no answer with a gap is complete."""
    for node, time in find_outages(history):
        name = history.description.node_names[node]
        if not any(name in gap["substations"] and parse_time(gap["from"]) <= time <= parse_time(gap["until"])
                   for gap in history.final_gaps):
            yield f"the history has no gap for {name} at {history.format_time(time)}"
    for answer in history.answers:
        if answer["complete"] and answer["gaps"]:
            yield f"the answer at {history.format_time(answer['started_at'])} is complete and has gaps"


def may_stay_unconfirmed(history: History, zone: int, period: Any) -> bool:
    """Returns whether a crash of a target, or of both masters, can have lost the proof that a trip was late."""
    def is_down(node: int) -> bool:
        return history.is_down(node, period.start - STARTUP_TIME, period.start + REPORT_TIME)

    return (any(is_down(item.substation) for item in history.zones[zone].breakers)
            or all(map(is_down, history.get_masters(zone))))


def check_operator_outcomes(history: History) -> Iterator[str]:
    """`wabp decisions` lists each detectable fault and reclose, or a refusal that names one of its substations."""
    for fault in history.faults:
        names = {history.description.node_names[item.substation] for item in history.zones[fault.zone].terminals}
        for period_index, period in enumerate(fault.periods):
            outcomes = {row["outcome"] for row in find_rows(history, period) if row["zone_id"] == fault.zone
                        or row["outcome"] == "refused" and names.intersection(row["missing_substations"])}
            is_executed = find_last_execution(history, fault, period_index) is not None
            is_detectable = period.is_detectable and (period.end or NEVER) - period.start >= PICKUP_TIME
            window = Window(fault.zone, 1, period.start)
            is_reported = outcomes - {"unconfirmed"} or outcomes and may_stay_unconfirmed(history, fault.zone, period)
            is_reported = is_reported or is_in_gap(history, fault.zone, period)
            is_wrong = ("on_time" in outcomes) != is_executed or is_detectable and not is_reported
            is_wrong = is_wrong and not ("unconfirmed" in outcomes and is_proof_lost(history, window))
            if is_wrong and not were_both_disks_replaced(history, window):
                yield f"{history.format_window(window)}: is_executed is {is_executed}, and the outcomes are {outcomes}"


def check_breaker_failures(history: History) -> Iterator[str]:
    """A fault that outlasts the timer of its stuck breaker by one command deadline has a row for stage 2."""
    windows = [window for row in history.final_rows if (window := parse_window(row)).stage == 2]
    for fault in history.faults:
        for period in fault.periods:
            latest_trip_time = (period.end or NEVER) - BREAKER_FAILURE_TIMEOUT - DEADLINE
            is_due = any(trip.breaker == fault.stuck_breaker and period.start <= trip.time <= latest_trip_time
                         for trip in history.trips)
            if is_due and not any(history.zones[window.zone].terminals[0].terminal == fault.stuck_breaker
                                  and is_window_of_period(period, window) for window in windows):
                yield f"the stuck breaker of the fault at {history.format_time(period.start)} has no row"


def check_listed_executions(history: History) -> Iterator[str]:
    """No answer lists an execution that did not take place, a conflict, `on_time` with a latency over 15 ms, or `late`
    although every missing substation executed."""
    names = history.description.node_names
    executions = {(entry.window, names[entry.substation]) for entry in history.executions}
    executions |= {(message.window, names[message.result.substation])
                   for message in history.capture.sent["Acknowledgement"] if message.result.verdict == EXECUTED}
    yield from sorted({
        f"an answer has the wrong row {row}" for answer in history.answers for row in answer["decisions"]
        if any((parse_window(row), name) not in executions for name in row["executed_substations"]) or row["conflict"]
        or row["outcome"] == "on_time" and (row["latency_ms"] or 0) * MILLISECOND > DEADLINE
        or row["outcome"] == "late" and (row["latency_ms"] or 0) * MILLISECOND <= DEADLINE
        and all((parse_window(row), name) in executions for name in row["missing_substations"])})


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


def check_report(history: History) -> Iterator[str]:
    report = history.report
    violations = [violation for violation in report["violations"] if CLEAN_EXIT_TEXT not in violation["detail"]]
    if history.exit_status != bool(history.replacement_count) or violations or report["invalid_reasons"]:
        yield f"exit status {history.exit_status}: {violations} {report['invalid_reasons']}"
    if (report["process_count"], len(report["faults"])) != (len(history.description.node_names), len(history.faults)):
        yield f"unexpected process_count {report['process_count']} or fault count {len(report['faults'])}"
    for fault, row in zip(history.faults, report["faults"]):
        execution = find_last_execution(history, fault)
        if (row["outcome"] == "on_time") != (execution is not None):
            yield f"the fault at {row['at_ms']} ms has the unexpected outcome {row['outcome']}"
        elif execution:
            accepted_at = history.to_true_time(execution.substation, execution.time)
            evidence_at = min(find_evidence_delivery(history, execution, (execution.master,)),
                              history.to_true_time(execution.master, execution.deadline - DEADLINE))
            expected = {"latency_ms": (accepted_at - evidence_at) / MILLISECOND,
                        "inception_latency_ms": (accepted_at - fault.periods[0].start) / MILLISECOND,
                        "epoch": execution.epoch, "event_index": fault.event_index,
                        "saved": all(execution.window in history.get_logged_windows(master)
                                     for master in history.get_masters(fault.zone))}
            for key, value in expected.items():
                if abs(row[key] - value) > TIMESTAMP_TOLERANCE / MILLISECOND:
                    yield f"the fault at {row['at_ms']} ms has {key} {row[key]}; expected {value}"
