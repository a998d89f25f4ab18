"""Which checks apply to a recording, and their output."""

import gc
import re
from collections import Counter
from pathlib import Path

from . import (authority, control_room, coverage, durability, gaps, metrics, orders, outcomes, points, predictions,
               rollouts, rows, safety, status)
from .formats import MILLISECOND
from .history import History, parse_time
from .mutations import check_mutations, generate_mutations
from .timeline import NEVER, overlaps
from .violations import Check

MAX_PRINTED_VIOLATION_COUNT = 10
CHECKS: dict[str, list[Check]] = {
    "P1": [safety.check_logged_executions, safety.check_evidence, safety.check_frames, safety.check_epochs,
           safety.check_trip_signals],
    "P2": [safety.check_conflicts, safety.check_refusals],
    "P3": [durability.check_restarts, durability.check_reissues, durability.check_replication,
           durability.check_saved_answers, durability.check_recovery_answers],
    "P4": [outcomes.check_deadlines, outcomes.check_deadline_origins, outcomes.check_exits,
           outcomes.check_operator_outcomes, outcomes.check_breaker_failures, authority.check_availability,
           gaps.check_frame_outages, gaps.check_downtime_gaps, gaps.check_covered_rows, gaps.check_needless_gaps],
    "P5": [authority.check_issuers, authority.check_witnesses, authority.check_peer_grants, authority.check_exclusion,
           authority.check_rising_epochs],
    "P6": [safety.check_selectivity, safety.check_trip_delays],
    "P7": [orders.check_inhibited_commands, orders.check_inhibited_trips, orders.check_inhibited_verdicts,
           rows.check_zone_names],
    "orders": [orders.check_order_results, orders.check_scripted_results, orders.check_audit_trail],
    "history": [rows.check_queries, rows.check_rows, rows.check_row_order, rows.check_filters, rows.check_exports,
                gaps.check_completeness],
    "status": [status.check_holders, status.check_area_states, status.check_unprotected_zones,
               status.check_active_orders, status.check_last_orders, status.check_alarms, status.check_recovery],
    "predictions": [predictions.check_predictions],
    "control room": [control_room.check_text_logs, control_room.check_event_reports, control_room.check_lockouts],
    "points": [points.check_pulses, points.check_pulse_delivery, points.check_authority_points,
               points.check_order_points, points.check_lockout_points, points.check_protection_points],
    "metrics": [metrics.check_trip_counts, metrics.check_zone_counts],
    "rollout": [rollouts.check_steps, rollouts.check_moved_trips, rollouts.check_released_zones, rollouts.check_arming],
    "report.json": [outcomes.check_reported_violations, outcomes.check_report],
    "coverage": [coverage.check_options, coverage.check_load_shedding],
}
# These need the frames, grants or acknowledgements of a full capture, or failures that do not overlap.
SCRIPTED_ONLY_CHECKS: set[Check] = {
    safety.check_evidence, safety.check_frames, safety.check_epochs, safety.check_trip_signals,
    outcomes.check_deadline_origins, outcomes.check_operator_outcomes, outcomes.check_breaker_failures,
    outcomes.check_report, gaps.check_frame_outages, authority.check_issuers, authority.check_witnesses,
    orders.check_scripted_results, status.check_last_orders, status.check_alarms}
# These know no other cause of an alarm, a gap or a miss than those of random scenarios: no flood and no instrument.
RANDOM_ONLY_CHECKS: set[Check] = {status.check_recovery, predictions.check_predictions, gaps.check_needless_gaps,
                                  points.check_protection_points}


def find_longest_start(history: History) -> int:
    """Returns the longest time from a restart until the process listened, among the nodes with right clocks."""
    durations = [0]
    for node, output in enumerate(history.text_logs):
        starts = [parse_time(f"{text}+00:00") for text in re.findall(r"^\[([^]]+)\].* listening on", output, re.M)]
        spans = history.down_spans[node] if not history.clock_events[node] else []
        for (_, restarted_at), (killed_at, _) in zip(spans, [*spans[1:], (history.description.ended_at, NEVER)]):
            if restarted_at != NEVER and not overlaps(history.pause_spans[node], restarted_at, killed_at):
                later_starts = [start for start in starts if start >= restarted_at - MILLISECOND]
                durations.append(min([killed_at, *later_starts]) - restarted_at)
    return max(durations)


def print_summary(history: History, mutation_count: int) -> None:
    print(f"{history.run_directory.parent}: {len(history.node_names)} nodes, "
          f"{history.capture.datagram_count} datagrams, {len(history.faults)} faults "
          f"{dict(Counter(fault['outcome'] for fault in history.report['faults']))}, "
          f"rows {dict(Counter(row['outcome'] for row in history.final_rows))}, {len(history.executions)} executions, "
          f"{sum(map(len, history.down_spans.values()))} kills, {len(history.report['handovers'])} handovers, "
          f"{len(history.instrument_failures)} instrument failures, {history.watchdog_pause_count} watchdog pauses, "
          f"{sum(order['exit_status'] == 0 for order in history.orders)} of {len(history.orders)} orders confirmed, "
          f"{len(history.answers) + len(history.statuses)} answers, {mutation_count} mutations")
    print(f"status against the next fault: {predictions.count_predictions(history)}")
    if history.rollout_steps:
        print(f"rollout of {len(history.new_areas)} zones:", *(
            f"{step['arguments'][1]} at {history.format_time(step['started_at'])}: {step['exit_status']}"
            for step in history.rollout_steps), sep="; ")
    longest_status = max(query["ended_at"] - query["started_at"] for query in history.statuses)
    print(f"host: longest stall {(history.report['testbed']['stall_ms'] or {}).get('max', 0):.0f} ms",
          f"longest start {find_longest_start(history) // MILLISECOND} ms",
          f"longest status {longest_status // MILLISECOND} ms",
          *(reason for reason in history.report["invalid_reasons"] if not reason.startswith("event ")), sep="; ")


def check_run(directory: Path) -> int:
    """Returns the exit status."""
    gc.disable()  # The history has millions of objects and no reference cycles.
    history = History(directory)
    skipped_checks = SCRIPTED_ONLY_CHECKS if history.is_random else RANDOM_ONLY_CHECKS
    mutations = [mutation for mutation in generate_mutations(history) if mutation[0] not in skipped_checks]
    print_summary(history, len(mutations))
    violations = {name: [violation for check in checks if check not in skipped_checks for violation in check(history)]
                  for name, checks in CHECKS.items()}
    violations["mutations"] = list(check_mutations(history, mutations))
    for name, descriptions in violations.items():
        print(f"{name}: {len(descriptions)} violations", *descriptions[:MAX_PRINTED_VIOLATION_COUNT], sep="\n  ")
    return int(any(violations.values()))
