"""Shows that each check can fail: it alters one recorded value at a time and expects a new violation."""

from collections import defaultdict
from datetime import datetime, timezone
from itertools import islice
from types import SimpleNamespace
from typing import Any, Iterable, Iterator

from . import (authority, control_room, coverage, durability, gaps, metrics, orders, outcomes, points, predictions,
               rollouts, rows, safety, status)
from .formats import MILLISECOND
from .history import BLOCKED, EXECUTED, INCOMPLETE_VERDICTS, History, parse_window
from .timeline import KILL, NEVER, RESTART
from .violations import Check

# A check, the fields of a recorded item, a key, and the value that the check must reject.
Mutation = tuple[Check, dict[str, Any], str, Any]


def copy_item(item: Any, **changes: Any) -> Any:
    return SimpleNamespace(**vars(item) | changes)


def format_iso_time(time: int) -> str:
    return datetime.fromtimestamp(time / 10**9, timezone.utc).isoformat()


def generate_execution_mutations(history: History, entry: Any) -> Iterator[Mutation]:
    fields = vars(entry)
    yield safety.check_logged_executions, fields, "records", entry.records[1:]
    yield safety.check_logged_executions, fields, "epoch", entry.current_epoch - 2
    yield safety.check_evidence, fields, "records", entry.records[1:]
    yield safety.check_frames, vars(history.capture), "record_deliveries", history.capture.record_deliveries | {
        (entry.substation, entry.master, entry.tick, entry.records[0].record + b"altered"): 0}
    yield safety.check_epochs, fields, "epoch", entry.epoch - 2
    yield safety.check_trip_signals, vars(history.trips[0]), "time", 0
    yield safety.check_conflicts, vars(history), "executions", [entry, entry]
    yield safety.check_conflicts, vars(history), "executions", [
        copy_item(other, window=other.window._replace(start=other.window.start + 1)) for other in history.executions]
    yield safety.check_refusals, vars(history), "refusals", [
        SimpleNamespace(reporter=other.substation, window=other.window, time=other.window.start, reason=0)
        for other in history.executions]
    yield safety.check_selectivity, fields, "tick", 0
    yield safety.check_selectivity, fields, "breakers", [*entry.breakers, NEVER]
    yield safety.check_trip_delays, vars(history), "trip_delays", defaultdict(lambda: NEVER)
    yield outcomes.check_deadlines, fields, "time", entry.deadline + 1
    yield outcomes.check_deadline_origins, fields, "deadline", entry.deadline + 10 * MILLISECOND
    if not history.orders:
        yield orders.check_inhibited_verdicts, fields, "verdict", BLOCKED
    for verdict in INCOMPLETE_VERDICTS:
        yield outcomes.check_report, fields, "verdict", verdict
    for row in [row for row in history.report["faults"] if row["outcome"] == "on_time"][:1]:
        yield outcomes.check_report, row, "latency_ms", row["latency_ms"] - 0.1


def generate_authority_mutations(history: History) -> Iterator[Mutation]:
    capture = history.capture
    for command in capture.sent["Command"][-1:]:
        yield authority.check_issuers, vars(command), "sent_at", NEVER
    if not all(authority.has_quorum(history, item.sender, item.content.epoch, item.sent_at, item.captured_at)
               for item in capture.sent["Command"]):
        yield authority.check_issuers, capture.delivered, "PeerGrant", []
    for grant in islice((grant for grant in capture.sent["Grant"] if grant.start < grant.end), 1):
        yield authority.check_witnesses, capture.sent, "Grant", [
            grant, copy_item(grant, epoch=grant.epoch + 1, start=grant.end - 1)]
    areas = authority.list_checked_areas(history)
    for grant in [item for item in capture.sent["PeerGrant"] if item.area in areas and item.start < item.end][:1]:
        for epoch, sent_at in ((grant.retired_epoch + 2, grant.end - 1), (grant.retired_epoch, NEVER)):
            yield authority.check_peer_grants, capture.sent, "Command", [
                SimpleNamespace(sender=grant.sender, content=SimpleNamespace(epoch=epoch), sent_at=sent_at)]
    for bid in islice((bid for bid in capture.get_claims() if bid.area in areas), 1):
        yield authority.check_rising_epochs, vars(bid), "epoch", NEVER
        yield authority.check_exclusion, capture.sent, "Bid", [
            bid, copy_item(bid, sender=sum(history.area_masters[bid.area]) - bid.sender)]
    if not all(authority.has_clock_error(history, area) for area in range(len(history.area_masters))):
        if status.list_recovered_statuses(history):
            yield authority.check_availability, vars(history), "claim_times", defaultdict(list)


def generate_log_mutations(history: History) -> Iterator[Mutation]:
    for _, message in history.capture.transmitted_decisions[-1:]:
        yield durability.check_reissues, vars(history), "decisions", [copy_item(message.content, breakers=[])]
    for image in islice((image for image in history.images if image.time != NEVER
                         and not history.is_disk_replaced(image.node, history.get_restart_time(image), NEVER)), 1):
        yield durability.check_restarts, vars(image), "entries", image.entries | {b"lost": None}
    for master in history.master_areas:
        if any(window.start < history.description.ended_at - durability.REPLICATION_TIME
               for window in history.get_logged_windows(master)):
            yield durability.check_replication, vars(history.get_next_image(master, NEVER)), "entries", {}
            break
    if any(row["saved"] and durability.must_list_saved_decision(history, history.final_answer, parse_window(row))
           for answer in history.answers if answer["ended_at"] < history.final_answer["started_at"]
           for row in answer["decisions"]):
        yield durability.check_saved_answers, history.final_answer, "decisions", []
    for answer in [answer for answer in history.answers if answer["source"] and answer["logs_merged"]][:1]:
        master = history.node_ids[answer["source"]]
        yield durability.check_recovery_answers, vars(history), "events", [
            SimpleNamespace(action=KILL, targets=history.area_masters[history.master_areas[master]], time=1),
            SimpleNamespace(action=RESTART, targets=[master], time=2)]


def generate_row_mutations(history: History) -> Iterator[Mutation]:
    for row in [row for row in history.final_rows if row["outcome"] == "on_time"][:1]:
        for key, value in (("outcome", "late"), ("outcome", "inhibited"), ("latency_ms", 15.1), ("conflict", True),
                           ("master", "altered"), ("executed_substations", row["executed_substations"][1:])):
            if value != "inhibited" or sum(row in answer["decisions"] for answer in history.answers) > 1:
                yield rows.check_rows, row, key, value
        yield rows.check_zone_names, row, "zone", "altered"
        if not any(history.clock_events.values()):
            yield rows.check_rows, vars(history), "trips", []
            yield rows.check_rows, vars(history), "answers", [
                history.final_answer | {"decisions": [other | {"outcome": "refused"} for other in history.final_rows]}]
    if len({parse_window(row).start for row in history.final_rows}) > 1:
        yield rows.check_row_order, history.final_answer, "decisions", history.final_rows[::-1]
    yield rows.check_queries, vars(history), "failed_queries", [history.final_answer]
    for query in history.exports["explanations"][:1]:
        yield rows.check_exports, query, "stdout", query["stdout"].replace('"outcome"', '"altered"')
        yield rows.check_exports, history.exports, "csv", ""
    for query in history.exports["filters"][-1:]:
        yield rows.check_filters, query, "stdout", '{"decisions": []}'


def generate_gap_mutations(history: History) -> Iterator[Mutation]:
    answer, description = history.final_answer, history.description
    yield gaps.check_completeness, answer, "complete", not answer["complete"]
    if any(gaps.find_outages(history)):
        yield gaps.check_frame_outages, answer, "gaps", []
    if not answer["logs_merged"]:
        return
    yield gaps.check_completeness, answer, "checked_until", format_iso_time(answer["ended_at"] + 100 * MILLISECOND)
    if any(end - start > 150 * MILLISECOND for node in set().union(*history.area_substations)
           if not history.clock_events[node] for start, end in gaps.list_downtimes(history, node)):
        yield gaps.check_downtime_gaps, answer, "gaps", []
    if any(not all(history.disk_loss_times[master] for master in history.get_masters(entry.window))
           for entry in history.executions):
        yield gaps.check_covered_rows, vars(history), "answers", [answer | {"decisions": [], "gaps": []}]
    start = description.ended_at - 500 * MILLISECOND
    for area, node in islice(((area, node) for area, nodes in enumerate(history.area_substations) for node in nodes
                              if gaps.was_observed(history, answer, area, node, start, NEVER)), 1):
        yield gaps.check_needless_gaps, answer, "gaps", [{
            "area": area, "substations": [history.node_names[node]], "from": format_iso_time(start),
            "until": format_iso_time(start + 400 * MILLISECOND)}]


def generate_outcome_mutations(history: History) -> Iterator[Mutation]:
    yield outcomes.check_exits, vars(history), "replacement_count", history.replacement_count + 1
    yield outcomes.check_reported_violations, history.report, "violations", [{"promise": "P1", "detail": "altered"}]
    if history.final_rows and any(fault.is_detectable for fault in history.faults):
        yield outcomes.check_operator_outcomes, vars(history), "final_rows", []
    if any(entry.window.stage == 2 for entry in history.executions):
        yield outcomes.check_breaker_failures, vars(history), "final_rows", []


def generate_status_mutations(history: History) -> Iterator[Mutation]:
    statuses = list(status.list_area_statuses(history))
    inhibitions = orders.find_inhibitions(history)
    for query, area in islice(((query, area) for query, area in statuses if area["holder"] and not query["source"]), 1):
        yield status.check_holders, area, "epoch", 0
        yield status.check_holders, query, "exit_status", 1 - query["exit_status"]
        if area["area"] in authority.list_checked_areas(history):
            yield authority.check_rising_epochs, area, "epoch", NEVER
    for _, area in islice(((query, area) for query, area in statuses if area["unprotected_zones"]), 1):
        yield status.check_area_states, area, "state", "protected"
    if any(status.find_alarm_events(history)):
        yield status.check_alarms, vars(history), "statuses", []
    for _, area in islice(((query, area) for query, area in statuses
                           if status.find_unusable_substations(history, query, area["area"])), 1):
        yield status.check_unprotected_zones, area, "unprotected_zones", []
    for _, area in islice(((query, area) for query, area in statuses for inhibition in inhibitions
                           if inhibition.is_confirmed(*status.get_order_list_span(query))
                           and status.find_covered_zones(history, area["area"], inhibition,
                                                         *status.get_order_list_span(query))
                           and "orders_unknown" not in status.get_alarms(area)), 1):
        yield status.check_active_orders, area, "active_orders", []
        yield status.check_unprotected_zones, area, "unprotected_zones", []
    for query, area in status.list_recovered_statuses(history)[:1]:
        yield status.check_recovery, vars(history), "statuses", (status.MAX_LINGERING_STATUS_COUNT + 1) * [
            query | {"areas": [area | {"alarms": [{"alarm": "disk_failed", "nodes": ["altered"]}]}]}]
    for item in islice((item for item in predictions.list_predictions(history)
                        if not item.has_change and item.is_tripped() and not item.listed_zone), 1):
        yield predictions.check_predictions, item.fault, "outcome", "late"
        yield predictions.check_predictions, item.status["areas"][0], "unprotected_zones", [
            {"zone_id": zone.id, "reason": "altered"} for zone in history.zones]


def generate_order_mutations(history: History) -> Iterator[Mutation]:
    for order in history.orders[:1]:
        yield orders.check_order_results, order, "exit_status", 2
    for order in [order for order in history.orders if order["exit_status"] == 0 and orders.parse_setting(order)][:1]:
        yield orders.check_order_results, order, "reason", "altered"
    if not all(orders.may_omit_order(history, order) for order in history.orders):
        yield orders.check_audit_trail, history.audit, "orders", []
    for order in history.unauthorized_orders:
        yield orders.check_scripted_results, order, "exit_status", 0
        yield orders.check_audit_trail, order, "reason", "altered"
    for entry in islice((entry for entry in history.executions if entry.verdict == EXECUTED), 1):
        block = history.final_answer | {
            "arguments": ["block", "--zone", str(entry.window.zone)], "started_at": 0, "ended_at": 0, "exit_status": 0}
        yield orders.check_inhibited_trips, vars(history), "orders", [block]
        yield orders.check_inhibited_commands, vars(history), "orders", [block]
    if any(entry.verdict == BLOCKED for entry in history.commands):
        yield orders.check_inhibited_verdicts, vars(history), "orders", []
    for inhibition in orders.find_inhibitions(history) if not history.is_random else []:
        # Each scripted inhibition must also have been exercised: without the order, some verdict is unexplained.
        yield orders.check_inhibited_verdicts, vars(history), "orders", [
            order for order in history.orders if order is not inhibition.order]
        if inhibition.reversed_at != NEVER:
            without_reversal = [order for order in history.orders if order["ended_at"] != inhibition.reversed_at]
            yield status.check_last_orders, vars(history), "orders", without_reversal
            yield orders.check_inhibited_commands, vars(history), "orders", without_reversal
            if inhibition.order["exit_status"] == 0:
                yield orders.check_inhibited_trips, vars(history), "orders", without_reversal


def generate_coverage_mutations(history: History) -> Iterator[Mutation]:
    for option in {"--process-bus"}.difference(history.options):
        yield coverage.check_options, vars(history), "options", [option]
    for name in islice(history.shed_counts, 1):
        yield coverage.check_load_shedding, history.shed_counts, name, 0
        yield coverage.check_load_shedding, vars(history), "statuses", []


def generate_control_room_mutations(history: History) -> Iterator[Mutation]:
    if any(control_room.list_undisturbed_trips(history, master) for master in history.master_areas):
        yield control_room.check_text_logs, vars(history), "text_logs", [""] * len(history.text_logs)
        yield points.check_pulse_delivery, vars(history), "outstation_points", dict.fromkeys(
            history.outstation_points, [])
        yield points.check_pulses, vars(history), "outstation_points", {
            name: [(point[0] + delay, *point[1:]) for point in received for delay in (0, 1)]
            for name, received in history.outstation_points.items()}
        if not any(history.clock_events.values()):
            for check in (control_room.check_text_logs, points.check_pulses):
                yield check, vars(history), "trips", []
    for query in history.exports["event_reports"][:1]:
        yield control_room.check_event_reports, query, "stdout", ""
    if any(not history.down_spans[history.node_ids[item["substation"]]]
           for _, area in status.list_area_statuses(history) for item in area["locked_out_breakers"]):
        yield control_room.check_lockouts, vars(history), "trips", []
    if status.list_recovered_statuses(history):
        yield points.check_authority_points, vars(history), "claim_times", defaultdict(list)
    for samples in history.metric_samples.values():
        for sample in samples[:1]:
            yield metrics.check_trip_counts, sample["values"], metrics.ON_TIME_METRIC, len(history.trips) + 10_000


def generate_rollout_mutations(history: History) -> Iterator[Mutation]:
    for step in history.rollout_steps[-1:]:
        yield rollouts.check_steps, step, "exit_status", 1
        released_steps = [step | {"arguments": ["rollout", "begin"], "ended_at": 0, "exit_status": 0}]
        yield rollouts.check_released_zones, vars(history), "rollout_steps", released_steps
        if any(entry.window.zone in history.new_areas for entry in history.executions):
            yield rollouts.check_moved_trips, vars(history), "rollout_steps", released_steps
        yield rollouts.check_arming, vars(history), "new_areas", {}


def generate_mutations(history: History) -> Iterator[Mutation]:
    """Yields the mutations of the items that `history` has."""
    executions = [execution for fault in history.faults if (execution := outcomes.find_last_execution(history, fault))]
    if executions:
        yield from generate_execution_mutations(history, executions[-1])
    for generate in (generate_authority_mutations, generate_log_mutations, generate_row_mutations,
                     generate_gap_mutations, generate_outcome_mutations, generate_status_mutations,
                     generate_order_mutations, generate_coverage_mutations, generate_control_room_mutations,
                     generate_rollout_mutations):
        yield from generate(history)


def check_mutations(history: History, mutations: Iterable[Mutation]) -> Iterator[str]:
    known_violations: dict[Check, set[str]] = {}
    for check, fields, key, value in mutations:
        if check not in known_violations:
            known_violations[check] = set(check(history))
        original, fields[key] = fields[key], value
        if all(violation in known_violations[check] for violation in check(history)):
            yield f"{check.__name__} accepted an altered value of {key}"
        fields[key] = original
