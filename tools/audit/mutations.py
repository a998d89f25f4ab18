"""Shows that each check can fail: it alters one recorded value at a time and expects a new violation."""

from types import SimpleNamespace
from typing import Any, Callable, Iterator

from . import answers, safety
from .formats import MILLISECOND
from .history import NEVER, History

Check = Callable[[History], Iterator[str]]


def generate_mutations(history: History) -> Iterator[tuple[Check, dict[str, Any], str, Any]]:
    """Yields a check, the fields of a recorded item, a key, and the value that the check must reject."""
    entry = [execution for fault in history.faults if (execution := answers.find_last_execution(history, fault))][-1]
    fields = vars(entry)
    peer = sum(history.get_masters(entry.window.zone)) - entry.master
    refusal = SimpleNamespace(reporter=peer, window=entry.window, time=entry.window.start)
    yield safety.check_evidence, fields, "records", entry.records[1:]
    yield safety.check_epochs, fields, "epoch", entry.epoch - 2
    yield safety.check_trip_signals, vars(history.trips[0]), "time", 0
    yield safety.check_conflicts, fields, "window", entry.window._replace(start=entry.window.start + MILLISECOND)
    yield safety.check_refusals, vars(history), "refusals", [refusal]
    yield safety.check_issuers, vars(history.capture.sent["Command"][0]), "sent_at", NEVER
    yield safety.check_exclusion, vars(history), "executions", [
        SimpleNamespace(**vars(other) | {"master": sum(history.get_masters(other.window.zone)) - other.master})
        for other in history.executions]
    yield safety.check_selectivity, fields, "tick", 0
    yield safety.check_selectivity, fields, "breakers", [*entry.breakers, max(entry.breakers) + 1]
    yield answers.check_reissues, vars(history.capture.sent["Command"][-1].content), "breakers", []
    yield answers.check_saved_answers, [item for item in history.answers if item["complete"]][-1], "decisions", []
    yield answers.check_deadlines, fields, "time", entry.deadline + 1
    yield answers.check_deadlines, fields, "deadline", entry.deadline + 10 * MILLISECOND
    yield answers.check_operator_outcomes, vars(history), "final_rows", []
    row = next(row for row in history.report["faults"] if row["outcome"] == "on_time")
    yield answers.check_report, row, "latency_ms", row["latency_ms"] - 0.1
    if history.orders:
        yield safety.check_orders, vars(history.trips[0]), "time", history.orders[0]["ended_at"] + 1
    for image in history.images:
        if image.time != NEVER and not history.is_disk_replaced(image.node, image.time - answers.RESTART_TIME, NEVER):
            yield answers.check_restarts, vars(image), "entries", image.entries | {b"lost": entry}
            break


def check_mutations(history: History) -> Iterator[str]:
    for check, fields, key, value in generate_mutations(history):
        known_violations = set(check(history))
        original, fields[key] = fields[key], value
        if all(violation in known_violations for violation in check(history)):
            yield f"{check.__name__} accepted an altered value of {key}"
        fields[key] = original
