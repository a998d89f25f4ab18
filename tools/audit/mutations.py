"""Shows that each check can fail: it alters one recorded value at a time and expects a new violation."""

from itertools import islice
from types import SimpleNamespace
from typing import Any, Callable, Iterator

from . import answers, coverage, operation, safety
from .formats import MILLISECOND
from .history import BLOCKED, INCOMPLETE_VERDICTS, NEVER, History

Check = Callable[[History], Iterator[str]]
# A check, the fields of a recorded item, a key, and the value that the check must reject.
Mutation = tuple[Check, dict[str, Any], str, Any]


def generate_execution_mutations(history: History, entry: Any) -> Iterator[Mutation]:
    fields = vars(entry)
    peer = sum(history.get_masters(entry.window.zone)) - entry.master
    refusal = SimpleNamespace(reporter=peer, window=entry.window, time=entry.window.start)
    yield safety.check_evidence, fields, "records", entry.records[1:]
    yield safety.check_frames, vars(history.capture), "record_deliveries", history.capture.record_deliveries | {
        (entry.substation, entry.master, entry.tick, entry.records[0].record + b"altered"): 0}
    yield safety.check_epochs, fields, "epoch", entry.epoch - 2
    yield safety.check_trip_signals, vars(history.trips[0]), "time", 0
    yield safety.check_conflicts, fields, "window", entry.window._replace(start=entry.window.start + MILLISECOND)
    yield safety.check_refusals, vars(history), "refusals", [refusal]
    yield safety.check_exclusion, vars(history), "executions", [
        SimpleNamespace(**vars(other) | {"master": sum(history.get_masters(other.window.zone)) - other.master})
        for other in history.executions]
    yield safety.check_selectivity, fields, "tick", 0
    yield safety.check_selectivity, fields, "breakers", [*entry.breakers, max(entry.breakers) + 1]
    yield answers.check_deadlines, fields, "time", entry.deadline + 1
    yield answers.check_deadlines, fields, "deadline", entry.deadline + 10 * MILLISECOND
    yield answers.check_listed_executions, history.final_rows[0], "executed_substations", ["unknown"]
    for row in [row for row in history.final_rows if row["outcome"] == "on_time"][:1]:
        yield answers.check_listed_executions, row, "outcome", "late"
    if not any(item.may_be_in_force(entry.time) for item in operation.find_inhibitions(history)):
        yield operation.check_inhibited_verdicts, fields, "verdict", BLOCKED
    for verdict in INCOMPLETE_VERDICTS:
        yield answers.check_report, fields, "verdict", verdict
    for row in [row for row in history.report["faults"] if row["outcome"] == "on_time"][:1]:
        yield answers.check_report, row, "latency_ms", row["latency_ms"] - 0.1


def generate_peer_grant_mutations(history: History) -> Iterator[Mutation]:
    capture = history.capture
    if not all(safety.has_quorum(history, command.sender, command.content.epoch, command.sent_at, command.captured_at)
               for command in capture.sent["Command"]):
        yield safety.check_issuers, capture.delivered, "PeerGrant", []
    for grant in (capture.sent["PeerGrant"] + capture.delivered["PeerGrant"])[:1]:
        for epoch, sent_at in ((grant.retired_epoch + 2, grant.end - 1), (grant.retired_epoch, NEVER)):
            yield safety.check_peer_grants, capture.sent, "Command", [
                SimpleNamespace(sender=grant.sender, content=SimpleNamespace(epoch=epoch), sent_at=sent_at)]


def generate_answer_mutations(history: History) -> Iterator[Mutation]:
    yield answers.check_exits, vars(history), "replacement_count", history.replacement_count + 1
    for query in history.exports["explanations"][:1]:
        yield answers.check_exports, query, "stdout", query["stdout"].replace('"outcome"', '"altered"')
        yield answers.check_exports, history.exports, "csv", ""
    if any(row["saved"] for row in history.final_rows):
        merged_answer = [answer for answer in history.answers if answer["logs_merged"]][-1]
        yield answers.check_saved_answers, merged_answer, "decisions", []
    for row in history.final_rows[:1]:
        yield operation.check_zone_names, row, "zone", "altered"
    if any(answers.find_outages(history)):
        yield answers.check_gaps, vars(history), "final_gaps", []
    if history.final_rows and any(fault.is_detectable for fault in history.faults):
        yield answers.check_operator_outcomes, vars(history), "final_rows", []
    if any(entry.window.stage == 2 for entry in history.executions):
        yield answers.check_breaker_failures, vars(history), "final_rows", []
    for image in history.images:
        if image.time != NEVER and not history.is_disk_replaced(image.node, image.time - answers.RESTART_TIME, NEVER):
            yield answers.check_restarts, vars(image), "entries", image.entries | {b"lost": None}
            break


def generate_operation_mutations(history: History) -> Iterator[Mutation]:
    for area in [area for status in history.statuses for area in status["areas"] if area["holder"]][:1]:
        yield operation.check_status_holders, area, "epoch", area["epoch"] + 1
        yield safety.check_rising_epochs, area, "epoch", NEVER
    for bid in islice((bid for bid in history.capture.sent["Bid"] if bid.holds_authority), 1):
        yield safety.check_rising_epochs, vars(bid), "epoch", NEVER
    if any(operation.find_alarm_events(history)):
        yield operation.check_alarms, vars(history), "statuses", []
    for area, _ in islice(operation.find_dead_zones(history), 1):
        yield operation.check_unprotected_zones, area, "unprotected_zones", []
    if history.orders:
        yield operation.check_audit_trail, vars(history), "audit_trail", []
    for order in history.unauthorized_orders:
        yield operation.check_order_results, order, "exit_status", 0
        yield operation.check_audit_trail, order, "ended_at", 0
    for inhibition in operation.find_inhibitions(history):
        # Each inhibition must also have been exercised: without the order, some verdict is unexplained.
        other_orders = [order for order in history.orders if order is not inhibition.order]
        yield operation.check_inhibited_verdicts, vars(history), "orders", other_orders
        if inhibition.reversal["started_at"] != NEVER:
            yield operation.check_status_orders, inhibition.reversal, "ended_at", NEVER
            if inhibition.order["exit_status"] == 0:
                yield operation.check_inhibited_trips, inhibition.reversal, "started_at", NEVER
            yield operation.check_inhibited_commands, inhibition.reversal, "started_at", NEVER


def generate_coverage_mutations(history: History) -> Iterator[Mutation]:
    for option in {"--receive-ring", "--process-bus"}.difference(history.options):
        yield coverage.check_options, vars(history), "options", [option]
    for name in islice(history.shed_counts, 1):
        yield coverage.check_load_shedding, history.shed_counts, name, 0
        yield coverage.check_load_shedding, vars(history), "statuses", []


def generate_mutations(history: History) -> Iterator[Mutation]:
    """Yields the mutations of the items that `history` has."""
    executions = [execution for fault in history.faults if (execution := answers.find_last_execution(history, fault))]
    if executions:
        yield from generate_execution_mutations(history, executions[-1])
    for command in history.capture.sent["Command"][-1:]:
        yield safety.check_issuers, vars(command), "sent_at", NEVER
        yield answers.check_reissues, vars(command.content), "breakers", []
    for grant in islice((grant for grant in history.capture.sent["Grant"] if grant.start < grant.end), 1):
        yield safety.check_witnesses, history.capture.sent, "Grant", [
            grant, SimpleNamespace(**vars(grant) | {"epoch": grant.epoch + 1, "start": grant.end - 1})]
    yield from generate_peer_grant_mutations(history)
    yield from generate_answer_mutations(history)
    yield from generate_operation_mutations(history)
    yield from generate_coverage_mutations(history)


def check_mutations(history: History) -> Iterator[str]:
    for check, fields, key, value in generate_mutations(history):
        known_violations = set(check(history))
        original, fields[key] = fields[key], value
        if all(violation in known_violations for violation in check(history)):
            yield f"{check.__name__} accepted an altered value of {key}"
        fields[key] = original
