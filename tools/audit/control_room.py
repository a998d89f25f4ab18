"""The text logs, the event reports and the lockouts. Each check yields its violations."""

import csv
import re
from collections import Counter
from typing import Iterator

from .formats import MILLISECOND, Window
from .history import EXECUTED, History, parse_time, parse_window
from .orders import MAX_SIGNAL_DELAY
from .rows import has_trip_signal
from .status import MAX_STATUS_AGE, list_area_statuses
from .timeline import overlaps
from .violations import KeyedViolations, deduplicate_violations

# A running node has written an event to its text log and its outstation after this time.
EVENT_DELAY = 2000 * MILLISECOND
LOCKOUT_RESET_TIME = 3000 * MILLISECOND


def has_failure(history: History, start: int, end: int) -> bool:
    """The start and the end of the run count as failures."""
    return (overlaps(history.failure_spans, start, end) or start < history.description.started_at
            or end > history.description.ended_at)


def has_trip_signals(history: History, window: Window) -> bool:
    return all(has_trip_signal(history, item.substation, window) for item in history.zones[window.zone].breakers)


def list_undisturbed_trips(history: History, master: int) -> list[Window]:
    """Returns the `on_time` rows of the area of `master` that no failure can have kept from its outputs."""
    return [window for row in history.final_rows
            if row["outcome"] == "on_time" and row["area"] == history.master_areas[master]
            and not has_failure(history, (window := parse_window(row)).start - EVENT_DELAY, window.start + EVENT_DELAY)]


def check_text_logs(history: History) -> Iterator[str]:
    """A node logs each trip that no failure disturbed, once, and none without a trip signal."""
    for node, text in enumerate(history.text_logs):
        is_master = node in history.master_areas
        line_counts = Counter(parse_window({"id": row_id})
                              for row_id in re.findall(r"\] (?:trip on_time|command executed) .* id=(\S+)", text))
        windows = set(line_counts)
        expected_windows = list_undisturbed_trips(history, node) if is_master else [
            entry.window for entry in history.executions if entry.substation == node and entry.verdict == EXECUTED
            and not has_failure(history, entry.window.start, entry.window.start + EVENT_DELAY)]
        for window in sorted(windows.union(expected_windows)):
            if window not in windows:
                yield f"the text log of {history.node_names[node]} lacks {history.format_window(window)}"
            elif not (has_trip_signals(history, window) if is_master else has_trip_signal(history, node, window)):
                yield f"{history.node_names[node]} logged a trip of {history.format_window(window)}, without a signal"
            elif line_counts[window] > 1 and not history.is_down(node, window.start, window.start + 2 * EVENT_DELAY):
                yield f"{history.node_names[node]} logged {history.format_window(window)} {line_counts[window]} times"


def check_event_reports(history: History) -> Iterator[str]:
    """A sequence of events has its row's executions, and counts each opening time from a trip signal."""
    rows = {row["id"]: row for row in history.exports["rows"]}
    for query in history.exports["event_reports"]:
        row_id, events = query["arguments"][1], list(csv.DictReader(query["stdout"].splitlines()))
        names = {event["node"] for event in events if (event["event"], event["id"]) == ("executed", row_id)}
        if not any(event["id"] == row_id for event in events) or (
                rows[row_id]["outcome"] == "on_time" and names != set(rows[row_id]["executed_substations"])):
            yield f"the event report of {row_id} has {len(events)} events and the executions {names}: {query['stderr']}"
        for event in events:
            if event["element"].startswith("unknown/"):
                yield f"the event report of {row_id} names no substation for {event['element']}"
            elif event["event"] == "breaker_opened" and event["detail"] == "command executed":
                node = history.node_ids[event["node"]]
                time = parse_time(event["time"]) - round(float(event["since_command_ms"]) * MILLISECOND)
                breakers = history.get_local_breakers(parse_window(event).zone, node)
                if not history.clock_events[node] and not any(
                        trip.breaker in breakers and abs(time - trip.time) <= MAX_SIGNAL_DELAY
                        for trip in history.trips):
                    yield f"the event report of {row_id} has {event['element']} opening without a trip signal"


@deduplicate_violations
def check_lockouts(history: History) -> KeyedViolations:
    """A status lists the breakers that wabp has just tripped, and no other unless its substation has restarted."""
    breaker_zones = {item.terminal: zone.id for zone in history.zones[::-1] for item in zone.breakers}
    for status, area in list_area_statuses(history):
        start, end, label = status["started_at"], status["ended_at"], history.format_request(status)
        listed = {item["terminal"] for item in area["locked_out_breakers"]}
        for item in area["locked_out_breakers"]:
            breaker = history.find_breaker(item["terminal"])
            if not history.is_down(history.node_ids[item["substation"]], 0, end) and not any(
                    history.get_breaker(trip.breaker) == breaker and trip.time < end for trip in history.trips):
                yield breaker, f"{label} shows {item['terminal']} as locked out, which wabp has not tripped"
        for trip in history.trips:
            if (end - LOCKOUT_RESET_TIME < trip.time < start - MAX_STATUS_AGE
                    and history.find_owning_area(breaker_zones[trip.breaker], start, end) == area["area"]
                    and not has_failure(history, trip.time - MAX_STATUS_AGE, end)
                    and history.get_breaker(trip.breaker) not in map(history.find_breaker, listed)):
                yield trip.time, f"{label} lacks the lockout of breaker {trip.breaker}"
