"""The injected failures of one run, as intervals of true time in nanoseconds."""

from collections import defaultdict
from operator import attrgetter
from typing import Any, Iterable

from .formats import MILLISECOND

KILL, RESTART, PAUSE, CLOCK_STEP, CLOCK_DRIFT, DISK_STALL, DISK_FULL = range(7)
NEVER = 2**63
CLOCK_ERROR_BOUND = MILLISECOND // 10
# A smaller offset is the rounding error of a correction.
MIN_CLOCK_OFFSET = 20_000

Span = tuple[int, int]


def overlaps(spans: Iterable[Span], start: int, end: int) -> bool:
    return any(first <= end and last >= start for first, last in spans)


def contains(spans: Iterable[Span], start: int, end: int) -> bool:
    """Returns whether one of `spans` contains the whole interval."""
    return any(first <= start and last >= end for first, last in spans)


def merge_spans(spans: Iterable[Span]) -> list[Span]:
    merged: list[Span] = []
    for start, end in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged


class Timeline:
    """Each dictionary is indexed by node."""

    def __init__(self, description: Any, events: list[Any]) -> None:
        self.description = description
        self.node_names: list[str] = description.node_names
        self.node_ids = {name: node for node, name in enumerate(self.node_names)}
        self.events = sorted(events, key=attrgetter("time"))
        # A restart of a running node is a span of length 0.
        self.down_spans: dict[int, list[Span]] = defaultdict(list)
        self.pause_spans: dict[int, list[Span]] = defaultdict(list)
        self.disk_fault_spans: dict[int, list[Span]] = defaultdict(list)
        self.disk_loss_times: dict[int, list[int]] = defaultdict(list)
        self.clock_events: dict[int, list[Any]] = defaultdict(list)
        # The senders, the receivers and the span of each direction of a cut.
        self.cuts: list[tuple[set[int], set[int], Span]] = []
        # Of every node or network event, every outage and every wrong clock.
        self.failure_spans: list[Span] = []
        for event in self.events:
            for node in event.targets:
                self.add_node_event(node, event)
        self.max_clock_errors: dict[int, int] = defaultdict(int)
        for node, clock_events in self.clock_events.items():
            for event, end in zip(clock_events, [later.time for later in clock_events[1:]] + [NEVER]):
                error = abs(self.get_clock_offset(node, min(end - 1, description.ended_at)))
                self.max_clock_errors[node] = max(self.max_clock_errors[node], error)
                if error > MIN_CLOCK_OFFSET:
                    self.failure_spans.append((event.time, end))
        self.failure_spans += [span for spans in self.down_spans.values() for span in spans]

    def add_node_event(self, node: int, event: Any) -> None:
        span = (event.time, event.end or NEVER)
        down_spans = self.down_spans[node]
        is_down = bool(down_spans) and down_spans[-1][1] == NEVER
        if event.action == KILL and not is_down:
            down_spans.append((event.time, NEVER))
        elif event.action == RESTART:
            down_spans.append((down_spans.pop()[0] if is_down else event.time, event.time))
            self.pause_spans[node] = [(first, min(last, event.time)) for first, last in self.pause_spans[node]]
            if event.is_disk_replaced:
                self.disk_loss_times[node].append(event.time)
        elif event.action == PAUSE:
            self.pause_spans[node].append(span)
        elif event.action in (CLOCK_STEP, CLOCK_DRIFT):
            self.clock_events[node].append(event)
        elif event.action in (DISK_STALL, DISK_FULL):
            self.disk_fault_spans[node].append(span)

    def add_reported_events(self, reported_events: list[dict[str, Any]], scenario_events: list[dict[str, Any]]) -> None:
        """Adds the `events` of report.json, which also has the network's, but no failure of a trip input."""
        self.failure_spans += [
            (self.from_scenario_ms(event["at_ms"]), self.from_scenario_ms(event["at_ms"] + event["duration_ms"]))
            for event in scenario_events if event.get("kind", "").startswith("trip_input")]
        for event in reported_events:
            start = self.from_scenario_ms(event["at_ms"])
            end = self.from_scenario_ms(event["until_ms"]) if event["until_ms"] else None
            self.failure_spans.append((start, end or start))
            if event["action"] == "cut":
                targets = {self.node_ids[name] for name in event["targets"]}
                peers = {self.node_ids[name] for name in event["peers"] or self.node_names}
                self.cuts.append((targets, peers, (start, end or NEVER)))
                if not scenario_events[event["event_index"]].get("one_way"):
                    self.cuts.append((peers, targets, (start, end or NEVER)))

    def from_scenario_ms(self, scenario_ms: float) -> int:
        return int(self.description.started_at) + int(scenario_ms * MILLISECOND)

    def format_time(self, time: int) -> str:
        return f"{(time - self.description.started_at) / MILLISECOND:.3f} ms"

    def get_clock_offset(self, node: int, time: int) -> int:
        return sum(event.clock_offset + round((min(time, event.end or NEVER) - event.time) * event.drift_ppm / 1e6)
                   for event in self.clock_events[node] if event.time <= time)

    def has_clock_error(self, node: int) -> bool:
        return self.max_clock_errors[node] > CLOCK_ERROR_BOUND

    def to_true_time(self, node: int, node_time: int, estimate: int = NEVER) -> int:
        """Returns the instant nearest to `estimate` at which the clock of `node` showed `node_time`."""
        starts = [event.time for event in self.clock_events[node]]
        if not starts:
            return node_time
        times = []
        for start, end in zip([0, *starts], [*starts, NEVER]):
            time = node_time
            for _ in range(3):  # Converges, because a drift is far below 1.
                time = node_time - self.get_clock_offset(node, min(max(time, start), end - 1))
            if start <= time < end:
                times.append(time)
        return min(times, key=lambda time: abs(time - estimate), default=node_time)

    def is_cut(self, sender: int, receiver: int, start: int, end: int) -> bool:
        return contains((span for senders, receivers, span in self.cuts if sender in senders and receiver in receivers),
                        start, end)

    def is_down(self, node: int, start: int, end: int) -> bool:
        """Returns whether `node` was down or restarted at some instant from `start` to `end`."""
        return overlaps(self.down_spans[node], start, end)

    def is_stopped(self, node: int, start: int, end: int) -> bool:
        """Returns whether `node` was down or paused throughout."""
        return contains(self.down_spans[node] + self.pause_spans[node], start, end)

    def is_disk_replaced(self, node: int, start: int, end: int) -> bool:
        return any(start <= time <= end for time in self.disk_loss_times[node])

    def were_both_disks_replaced(self, masters: tuple[int, int], start: int) -> bool:
        """Returns whether one event after `start` replaced both disks."""
        primary_times, standby_times = (self.disk_loss_times[master] for master in masters)
        return any(time > start and time in standby_times for time in primary_times)

    def was_only_copy_lost(self, masters: tuple[int, int], time: int) -> bool:
        """Returns whether a master ran alone from `time` until it failed, and returned without its disk."""
        def find_next_time(node: int, *actions: int) -> int:
            return min((event.time for event in self.events
                        if event.action in actions and node in event.targets and event.time > time), default=NEVER)

        return any(self.is_down(peer, time, time)
                   and find_next_time(master, KILL, RESTART) <= find_next_time(peer, RESTART)
                   and self.is_disk_replaced(master, time, find_next_time(master, RESTART))
                   for master, peer in (masters, masters[::-1]))

    def find_last_event_time(self, node: int, action: int, end: int) -> int:
        return max((event.time for event in self.events
                    if event.action == action and node in event.targets and event.time <= end), default=0)
