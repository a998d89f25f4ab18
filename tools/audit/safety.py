"""P1, P2 and P6. Each check yields its violations."""

from collections import Counter, defaultdict
from operator import itemgetter
from typing import Any, Iterator

from .formats import MILLISECOND, Window
from .history import TRIPPING_VERDICTS, History, is_in_period, is_window_of_period, parse_window
from .timeline import NEVER

TRIP_TRANSFER_TIME = 100 * MILLISECOND
UNEXPLAINED_DIFFERENTIAL = 11


def find_evidence_delivery(history: History, execution: Any, masters: tuple[int, ...]) -> int:
    """Returns when the last record that `execution` requires had reached one of `masters`, byte for byte."""
    records = {int.from_bytes(tagged.record[:4], "little"): tagged.record for tagged in execution.records}
    deliveries = history.capture.record_deliveries
    return max(min(deliveries.get((required.substation, master, execution.tick, records.get(required.terminal, b"")),
                                  NEVER) for master in masters)
               for required in history.zones[execution.window.zone].terminals)


def check_evidence(history: History) -> Iterator[str]:
    for execution in history.executions:
        delivered_at = find_evidence_delivery(history, execution, history.get_masters(execution.window.zone))
        if delivered_at > history.get_true_time(execution):
            yield f"{history.format_window(execution.window)} was executed on a record that no master had received"


def check_frames(history: History) -> Iterator[str]:
    """A frame never changes: each terminal has one record for each tick on which an execution rests."""
    records = {(tick, record) for _, _, tick, record in history.capture.record_deliveries}
    for (tick, terminal), count in Counter((tick, record[:4]) for tick, record in records).items():
        if count > 1:
            yield f"terminal {int.from_bytes(terminal, 'little')} has {count} records for {history.format_time(tick)}"


def check_logged_executions(history: History) -> Iterator[str]:
    for entry in history.executions:
        if entry.epoch < entry.current_epoch or len(entry.records) != len(history.zones[entry.window.zone].terminals):
            yield (f"{history.format_window(entry.window)} was executed on {len(entry.records)} records, under the "
                   f"epoch {entry.epoch} after {entry.current_epoch}")


def check_epochs(history: History) -> Iterator[str]:
    commands = history.capture.delivered["Command"] + history.capture.delivered["StagedDecision"]
    for execution in history.executions:
        time = history.get_true_time(execution)
        masters = history.get_masters(execution.window.zone)
        epochs = [epoch for (sender, master, epoch), sent_at in history.capture.epoch_reports.items()
                  if sender == execution.substation and master in masters and sent_at < time]
        if execution.epoch != max([execution.current_epoch, *epochs]):
            yield f"{history.format_window(execution.window)} was executed under the stale epoch {execution.epoch}"
        if not any((command.receiver, command.content.window, command.content.epoch)
                   == (execution.substation, execution.window, execution.epoch) and command.captured_at <= time
                   for command in commands):
            yield f"{history.format_window(execution.window)} was executed without a delivered command"


def check_trip_signals(history: History) -> Iterator[str]:
    results = [(entry.window, entry) for entry in history.executions]
    results += [(message.window, message.result) for message in history.capture.sent["Acknowledgement"]]
    times = defaultdict(set)
    for window, result in results:
        for breaker in history.zones[window.zone].breakers:
            if result.verdict in TRIPPING_VERDICTS and breaker.substation == result.substation:
                times[breaker.terminal].add((result.substation, result.time))
    for trip in history.trips:
        if all(abs(trip.time - history.to_true_time(*item)) > TRIP_TRANSFER_TIME for item in times[trip.breaker]):
            yield f"breaker {trip.breaker} tripped at {history.format_time(trip.time)} without an execution"


def check_conflicts(history: History) -> Iterator[str]:
    """A decision whose evidence lies in two fault periods of its zone may belong to either."""
    period_decisions = defaultdict(set)
    for window, tick, breakers in {
            (decision.window, decision.tick, frozenset(decision.breakers))
            for decision in [command.content for command in history.capture.delivered["Command"]] + history.executions}:
        periods = [period for fault in history.faults if fault.zone == window.zone
                   for period in fault.periods if is_in_period(period, tick)]
        if len(periods) == 1:
            period_decisions[window.zone, periods[0].start].add((window, breakers))
    for (_, start), decisions in period_decisions.items():
        if len(decisions) > 1:
            yield f"the fault at {history.format_time(start)} has the decisions {sorted(decisions)}"
    for (_, window), count in Counter((entry.substation, entry.window) for entry in history.executions).items():
        if count > 1:
            yield f"one substation executed {history.format_window(window)} {count} times"


def is_final_refusal(row: dict[str, Any]) -> bool:
    return bool(row["outcome"] in ("refused", "cleared_by_main") and row["reason"] != "unexplained_differential")


def find_refusal_times(history: History) -> dict[Window, int]:
    """A refusal is final from its logged time, or from the first answer that showed it to an operator."""
    refusals = [(entry.window, history.to_true_time(entry.reporter, entry.time))
                for entry in history.refusals if entry.reason != UNEXPLAINED_DIFFERENTIAL]
    first_rows = {row["id"]: (row, answer["ended_at"])
                  for answer in sorted(history.answers, key=itemgetter("ended_at"), reverse=True)
                  for row in answer["decisions"] if is_final_refusal(row)}
    refusals += [(parse_window(row), time) for row, time in first_rows.values()]
    times: dict[Window, int] = {}
    for window, time in refusals:
        times[window] = min(time, times.get(window, NEVER))
    return times


def check_refusals(history: History) -> Iterator[str]:
    for window, refused_at in find_refusal_times(history).items():
        periods = [period for fault in history.faults for period in fault.periods
                   if fault.zone == window.zone and is_window_of_period(period, window)]
        for entry in history.executions:
            if (entry.window.zone == window.zone and any(is_in_period(item, entry.tick) for item in periods)
                    and history.get_true_time(entry) > refused_at):
                yield f"{history.format_window(entry.window)} was executed after its refusal"


def is_healthy(history: History, execution: Any) -> bool:
    zone = execution.window.zone
    faults = [fault for fault in history.faults if (
        fault.zone == zone if execution.window.stage == 1 else fault.stuck_breaker == history.get_failed_breaker(zone))]
    measured_at = execution.tick - history.get_clock_offset(execution.substation, history.get_true_time(execution))
    return not any(is_in_period(period, measured_at) for fault in faults for period in fault.periods)


def check_selectivity(history: History) -> Iterator[str]:
    """Expects that every disconnector is closed."""
    for execution in history.executions:
        zone = history.zones[execution.window.zone]
        if is_healthy(history, execution):
            yield f"{history.format_window(execution.window)} was healthy"
        terminals = zone.terminals if execution.window.stage == 1 else zone.breakers
        if set(execution.breakers) != {history.get_breaker(item.terminal) for item in terminals}:
            yield f"{history.format_window(execution.window)} has the unexpected breakers {execution.breakers}"
