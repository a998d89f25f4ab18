"""P1, P2 and P6. Each check yields its violations."""

from collections import Counter, defaultdict
from operator import itemgetter
from typing import Any, Iterator

from .formats import MILLISECOND, Window
from .history import (BREAKER_FAILURE_STAGE, BREAKER_FAILURE_TIMEOUT, DEAD_STATION_STAGE, TRIPPING_VERDICTS, History,
                      is_in_period, is_window_of_period, parse_window)
from .timeline import NEVER

TRIP_TRANSFER_TIME = 100 * MILLISECOND
UNEXPLAINED_DIFFERENTIAL = 11


def find_evidence_delivery(history: History, execution: Any, masters: tuple[int, ...]) -> int:
    """Returns when the last record that `execution` requires had reached one of `masters`, byte for byte."""
    records = {int.from_bytes(tagged.record[:4], "little"): tagged.record for tagged in execution.records}
    deliveries = history.capture.record_deliveries
    return max(min(deliveries.get((required.substation, master, execution.tick, records.get(required.terminal, b"")),
                                  NEVER) for master in masters)
               for required in history.get_required_terminals(execution.window))


def check_evidence(history: History) -> Iterator[str]:
    for execution in history.executions:
        delivered_at = find_evidence_delivery(history, execution, history.get_masters(execution.window))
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
        if entry.epoch < entry.current_epoch or len(entry.records) != len(history.get_required_terminals(entry.window)):
            yield (f"{history.format_window(entry.window)} was executed on {len(entry.records)} records, under the "
                   f"epoch {entry.epoch} after {entry.current_epoch}")


def check_epochs(history: History) -> Iterator[str]:
    commands = history.capture.delivered["Command"] + history.capture.delivered["StagedDecision"]
    for execution in history.executions:
        time = history.get_true_time(execution)
        masters = history.get_masters(execution.window)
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


def is_cause_of_window(history: History, fault: Any, window: Window) -> bool:
    if window.stage == DEAD_STATION_STAGE:
        station = history.node_ids[history.zones[window.zone].name.removeprefix("dead station ")]
        return any(item.substation == station for item in history.zones[fault.zone].terminals)
    if window.stage == BREAKER_FAILURE_STAGE:
        return bool(fault.stuck_breaker == history.get_failed_breaker(window.zone))
    return bool(fault.zone == window.zone)


def find_inception(history: History, execution: Any) -> int:
    """Returns since when the plant had been faulted at the tick of the evidence, or NEVER if it was healthy."""
    periods = [period for fault in history.faults if is_cause_of_window(history, fault, execution.window)
               for period in fault.periods]
    inception = NEVER
    time = execution.tick - history.get_clock_offset(execution.substation, history.get_true_time(execution))
    while (start := min((period.start for period in periods if is_in_period(period, time)), default=NEVER)) < inception:
        inception = time = start
    return inception


def check_trip_delays(history: History) -> Iterator[str]:
    """No stage trips before its fault has lasted for the stage's delay."""
    for execution in history.executions:
        window = execution.window
        delay = {BREAKER_FAILURE_STAGE: BREAKER_FAILURE_TIMEOUT, DEAD_STATION_STAGE: history.dead_station_delay}.get(
            window.stage, history.trip_delays[window.zone])
        if (inception := find_inception(history, execution)) != NEVER and (
                duration := history.get_true_time(execution) - inception) < delay:
            yield f"{history.format_window(window)} was executed {duration / MILLISECOND:.3f} ms after the inception"


def is_breaker_set_right(history: History, execution: Any) -> bool:
    """At a double busbar the disconnectors select the breakers, so only a lower and an upper bound are known."""
    window, zone = execution.window, history.zones[execution.window.zone]
    all_breakers = {history.get_breaker(item.terminal) for item in zone.breakers}
    substations = {item.substation for item in zone.breakers}
    if not any(" + bus " in other.name and other.terminals[0].substation in substations for other in history.zones):
        terminals = zone.terminals if window.stage == 1 else zone.breakers
        return set(execution.breakers) == {history.get_breaker(item.terminal) for item in terminals}
    necessary_breakers = {history.get_breaker(breaker) for fault in history.faults for breaker in fault.breakers
                          if fault.zone == zone.id and is_window_of_period(fault.periods[0], window)}
    return necessary_breakers <= set(execution.breakers) <= all_breakers


def check_selectivity(history: History) -> Iterator[str]:
    """Expects that no disconnector moves."""
    for execution in history.executions:
        if find_inception(history, execution) == NEVER:
            yield f"{history.format_window(execution.window)} was healthy"
        if not is_breaker_set_right(history, execution):
            yield f"{history.format_window(execution.window)} has the unexpected breakers {execution.breakers}"
