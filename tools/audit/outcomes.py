"""P4, and report.json. Each check yields its violations."""

from typing import Any, Iterator

from .formats import MILLISECOND, Window
from .durability import STARTUP_TIME
from .history import (BREAKER_FAILURE_TIMEOUT, CLEAN_EXIT_TEXT, DEADLINE, EXECUTED, FILTER_MEMORY, WINDOW_LENGTH,
                      History, is_in_period, is_window_of_period, parse_time, parse_window)
from .safety import find_evidence_delivery
from .timeline import NEVER, PAUSE

TIMESTAMP_TOLERANCE = MILLISECOND // 20
PICKUP_TIME = 3 * MILLISECOND
# A running node has logged its report of a fault after this time.
REPORT_TIME = 1000 * MILLISECOND


def were_both_disks_replaced(history: History, window: Window) -> bool:
    return history.were_both_disks_replaced(history.get_masters(window), window.start)


def is_proof_lost(history: History, window: Window) -> bool:
    """Returns whether no master kept the acknowledgements for `window`, and a target lost its disk too."""
    return ((were_both_disks_replaced(history, window)
             or history.was_only_copy_lost(history.get_masters(window), window.start))
            and any(history.is_disk_replaced(item.substation, window.start, NEVER)
                    for item in history.zones[window.zone].breakers))


def check_deadlines(history: History) -> Iterator[str]:
    for entry in history.executions:
        if entry.time > entry.deadline:
            yield f"{history.format_window(entry.window)} was executed past its deadline"


def check_deadline_origins(history: History) -> Iterator[str]:
    for entry in history.executions:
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
    names = {history.node_names[node] for node in substations}
    return any(names.intersection(gap["substations"]) and parse_time(gap["from"]) <= (period.end or NEVER)
               and period.start <= parse_time(gap["until"]) for gap in history.final_answer["gaps"])


def may_stay_unconfirmed(history: History, zone: int, period: Any) -> bool:
    """Returns whether a crash of a target, or of both masters, can have lost the proof that a trip was late."""
    def is_down(node: int) -> bool:
        return history.is_down(node, period.start - STARTUP_TIME, period.start + REPORT_TIME)

    return (any(is_down(item.substation) for item in history.zones[zone].breakers)
            or all(map(is_down, history.get_masters(Window(zone, 1, period.start)))))


def check_operator_outcomes(history: History) -> Iterator[str]:
    """`wabp decisions` lists each detectable fault and reclose, or a refusal that names one of its substations."""
    for fault in history.faults:
        names = {history.node_names[item.substation] for item in history.zones[fault.zone].terminals}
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
            if is_due and not any(history.get_failed_breaker(window.zone) == fault.stuck_breaker
                                  and is_window_of_period(period, window) for window in windows):
                yield f"the stuck breaker of the fault at {history.format_time(period.start)} has no row"


def check_reported_violations(history: History) -> Iterator[str]:
    """The product's checker knows only the first plan, so it cannot judge a moved zone or the coverage of its ends."""
    ignored_texts = [CLEAN_EXIT_TEXT] * bool(history.replacement_count)
    for zone in (history.zones[zone_id] for zone_id in history.new_areas):
        ignored_texts += [zone.name, *(f"a gap for {history.node_names[item.substation]}" for item in zone.terminals)]
    for violation in history.report["violations"]:
        if not any(text in violation["detail"] for text in ignored_texts):
            yield f"{violation['promise']}: {violation['detail']}"


def check_report(history: History) -> Iterator[str]:
    report = history.report
    if history.exit_status != bool(history.replacement_count) or report["invalid_reasons"]:
        yield f"the run ended with exit status {history.exit_status}: {report['invalid_reasons']}"
    if (report["process_count"], len(report["faults"])) != (len(history.node_names), len(history.faults)):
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
                                     for master in history.get_masters(execution.window))}
            for key, value in expected.items():
                if abs(row[key] - value) > TIMESTAMP_TOLERANCE / MILLISECOND:
                    yield f"the fault at {row['at_ms']} ms has {key} {row[key]}; expected {value}"
