"""The gaps and the checked range of `wabp decisions`. Each check yields its violations."""

from collections import defaultdict
from typing import Any, Iterator

from .clients import Request
from .durability import is_truncated
from .formats import MILLISECOND, Window
from .history import WINDOW_LENGTH, History, parse_time, parse_window
from .outcomes import PICKUP_TIME
from .timeline import KILL, NEVER, PAUSE, Span, contains, merge_spans, overlaps
from .violations import KeyedViolations, deduplicate_violations

MAX_BRIDGED_GAP = 64 * MILLISECOND
# A running master has logged its coverage after this time; see docs/internals/promises.md.
COVERAGE_DELAY = 2500 * MILLISECOND
# By area and substation.
Gaps = dict[tuple[int, int], list[Span]]


def parse_gaps(history: History, answer: Request) -> Gaps:
    gaps: Gaps = defaultdict(list)
    for gap in answer["gaps"]:
        for name in gap["substations"]:
            gaps[gap["area"], history.node_ids[name]].append((parse_time(gap["from"]), parse_time(gap["until"])))
    return gaps


def list_merged_answers(history: History) -> Iterator[tuple[Request, Gaps, int]]:
    """Yields each answer that makes a claim about a range, with its gaps and the end of that range."""
    for answer in history.answers:
        if answer["logs_merged"] and answer["checked_until"] and not is_truncated(answer):
            yield answer, parse_gaps(history, answer), parse_time(answer["checked_until"])


@deduplicate_violations
def check_completeness(history: History) -> KeyedViolations:
    for answer in history.answers:
        label = history.format_request(answer)
        if answer["complete"] != bool(answer["logs_merged"] and answer["checked_from"] and answer["checked_until"]
                                      and not answer["gaps"]):
            yield "complete", f"{label} has complete {answer['complete']}, which its other members contradict"
        if not answer["complete"] and not answer["is_http"] and not answer["stderr"]:
            yield "warning", f"{label} is incomplete and has no warning"
    for answer, _, checked_until in list_merged_answers(history):
        if checked_until > answer["ended_at"] + 50 * MILLISECOND:
            yield "future", f"{history.format_request(answer)} has checked_until {history.format_time(checked_until)}"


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


def check_frame_outages(history: History) -> Iterator[str]:
    """The final answer has a gap wherever a killed or paused substation sent no frames."""
    gaps = parse_gaps(history, history.final_answer)
    for node, time in find_outages(history):
        if not any(overlaps(gaps[area, node], time, time) for area in range(len(history.area_masters))):
            yield f"the history has no gap for {history.node_names[node]} at {history.format_time(time)}"


def list_downtimes(history: History, node: int) -> Iterator[Span]:
    """The testbed executes events in order, so the copy of a log for an earlier restart can delay a kill."""
    copies = [(history.get_restart_time(image), image.time) for image in history.images if image.time != NEVER]
    for killed_at, restarted_at in history.down_spans[node]:
        copy_times = [copied_at for ordered_at, copied_at in copies if ordered_at <= killed_at]
        yield max([killed_at, *copy_times]), restarted_at


@deduplicate_violations
def check_downtime_gaps(history: History) -> KeyedViolations:
    """Each merged answer has a gap for each downtime of a substation with a right clock."""
    downtimes = [(area, node, span) for area, substations in enumerate(history.area_substations) for node in substations
                 if not history.clock_events[node] for span in list_downtimes(history, node)
                 if span[0] > history.description.started_at + 300 * MILLISECOND]
    for answer, gaps, checked_until in list_merged_answers(history):
        for area, node, (start, restarted_at) in downtimes:
            end = min(restarted_at, checked_until)
            if (area in history.get_queried_areas(answer) and end - start > 150 * MILLISECOND
                    and not contains(merge_spans(gaps[area, node]), start + 60 * MILLISECOND, end - 60 * MILLISECOND)):
                yield (node, start), (
                    f"{history.format_request(answer)} has no gap for {history.node_names[node]}, which "
                    f"was down from {history.format_time(start)} to {history.format_time(end)}")


def was_observed(history: History, answer: Request, area: int, node: int, start: int, end: int) -> bool:
    """Returns whether `node`, a queried master and their path had no failure from well before `start` until `end`."""
    def is_healthy(other: int) -> bool:
        spans = history.down_spans[other] + history.pause_spans[other] + history.disk_fault_spans[other]
        return not (overlaps(spans, start - 3000 * MILLISECOND, end) or history.disk_loss_times[other])

    def has_cut(master: int) -> bool:
        return overlaps((span for senders, receivers, span in history.cuts if {node, master} <= senders | receivers),
                        start - 1000 * MILLISECOND, end)

    return (is_healthy(node) and node in history.area_substations[area]
            and not any(history.clock_events[other] for other in history.get_area_nodes(area))
            and any(is_healthy(master) and not has_cut(master) for master in history.area_masters[area]
                    if answer["source"] in (None, history.node_names[master])))


@deduplicate_violations
def check_needless_gaps(history: History) -> KeyedViolations:
    """A recent gap that the final answer lacks is time whose coverage entry was not yet due."""
    final_gaps = parse_gaps(history, history.final_answer)
    for answer, gaps, _ in list_merged_answers(history):
        for (area, node), spans in gaps.items():
            for start, end in spans:
                is_final = overlaps(final_gaps[area, node], start + 150 * MILLISECOND, end - 150 * MILLISECOND)
                if (end - start > 300 * MILLISECOND and (is_final or start + COVERAGE_DELAY < answer["started_at"])
                        and history.description.started_at < start and end < history.description.ended_at
                        and was_observed(history, answer, area, node, start,
                                         max(answer["ended_at"], start + COVERAGE_DELAY))):
                    yield (area, start // 10**9, is_final), (
                        f"{history.format_request(answer)} has a needless {'permanent' if is_final else 'transient'} "
                        f"gap for {history.node_names[node]} from {history.format_time(start)} to "
                        f"{history.format_time(end)}")


def may_omit_row(history: History, answer: Request, gaps: Gaps, zone: Any, span: Span) -> bool:
    """Returns whether `span` of `zone` is in another area or in a gap, or every log of it was lost."""
    def is_lost(node: int) -> bool:
        return history.is_disk_replaced(node, span[0], answer["ended_at"])

    areas = history.get_zone_areas(zone.id)
    return (not areas.issubset(history.get_queried_areas(answer))
            or any(overlaps(gaps[area, item.substation], span[0] - 50 * MILLISECOND, span[1])
                   for area in areas for item in zone.terminals)
            or any(all(map(is_lost, history.area_masters[area])) for area in areas)
            and any(is_lost(item.substation) for item in zone.terminals))


def list_first_faults(history: History) -> Iterator[tuple[int, Span]]:
    """Yields the zone and the first period of each detectable fault whose zone was not faulted already."""
    for fault in history.faults:
        period = fault.periods[0]
        other_spans = [(item.start, item.end or NEVER) for other in history.faults
                       if other is not fault and other.zone == fault.zone for item in other.periods]
        if fault.is_detectable and not overlaps(other_spans, period.start - 30 * MILLISECOND, period.start):
            yield fault.zone, (period.start, period.end or NEVER)


@deduplicate_violations
def check_covered_rows(history: History) -> KeyedViolations:
    """Outside its gaps, each merged answer has a row for each fault and each execution in its checked range."""
    faults = list(list_first_faults(history))
    executed_windows = {entry.window for entry in history.executions}
    for answer, gaps, checked_until in list_merged_answers(history):
        label, last_time = history.format_request(answer), checked_until - 100 * MILLISECOND
        windows = {parse_window(row) for row in answer["decisions"]}
        starts = defaultdict(list)
        for window in windows:
            starts[window.zone].append((window.start, window.start))
        for zone, (start, end) in faults:
            if (end <= last_time and not overlaps(starts[zone], start - 150 * MILLISECOND, end + 100 * MILLISECOND)
                    and not may_omit_row(history, answer, gaps, history.zones[zone], (start, end))):
                yield (zone, start), f"{label} lacks the fault of {history.format_window(Window(zone, 1, start))}"
        for window in executed_windows - windows:
            if window.start < last_time and not may_omit_row(history, answer, gaps, history.zones[window.zone],
                                                             (window.start, window.start + WINDOW_LENGTH)):
                yield window, f"{label} lacks the execution of {history.format_window(window)}"
