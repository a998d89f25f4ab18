"""The steps of `wabp rollout`, and the moved zones meanwhile. Each check yields its violations."""

from typing import Iterator

from .formats import MILLISECOND
from .history import History
from .status import ROLLOUT_REASONS, get_alarms, list_area_statuses
from .timeline import NEVER, Span, contains, overlaps
from .violations import KeyedViolations, deduplicate_violations

ARMING_TIME = 2000 * MILLISECOND
# A status is up to 100 ms old, and a restarted node recovers its orders within the rest.
SETTLING_TIME = 1000 * MILLISECOND


def list_released_spans(history: History) -> list[Span]:
    """Each lasts from a confirmed `begin` until the next `commit` or `abort` starts."""
    return [(step["ended_at"], min((later["started_at"] for later in history.rollout_steps[index:]
                                    if later["arguments"][1] != "begin"), default=NEVER))
            for index, step in enumerate(history.rollout_steps)
            if step["arguments"][1] == "begin" and step["exit_status"] == 0]


def check_steps(history: History) -> Iterator[str]:
    """A step that was not killed is confirmed or says why not. The last one follows every failure."""
    for step in history.rollout_steps:
        if step["exit_status"] > 1 or step["exit_status"] == 1 and (
                step is history.rollout_steps[-1] or "NOT confirmed" not in step["stdout"]):
            yield (f"the {step['arguments'][1]} of the {history.format_request(step)} ended with status "
                   f"{step['exit_status']}: {step['stdout']}{step['stderr']}")


@deduplicate_violations
def check_moved_trips(history: History) -> KeyedViolations:
    """A released zone trips nothing, its new area nothing before a `commit`, and its other area nothing afterwards."""
    commit_start = min((step["started_at"] for step in history.rollout_steps if step["arguments"][1] == "commit"),
                       default=NEVER)
    for entry in history.executions:
        if entry.window.zone in history.new_areas:
            time, area = history.get_true_time(entry), history.master_areas[entry.master]
            if (contains(list_released_spans(history), time, time)
                    or area != history.zones[entry.window.zone].area and time < commit_start
                    or history.find_owning_area(entry.window.zone, time, time) not in (area, None)):
                yield entry.window, f"area {area} tripped {history.format_window(entry.window)}"


@deduplicate_violations
def check_released_zones(history: History) -> KeyedViolations:
    """A status of both areas lists each released zone, and has a rollout's alarm unless a node or a path failed."""
    for status in history.statuses:
        start, end, label = status["started_at"], status["ended_at"], history.format_request(status)
        if (contains(list_released_spans(history), start - 250 * MILLISECOND, end) and not status["source"]
                and all(area["state"] != "unknown" for area in status["areas"])):
            listed_zones = {zone["zone_id"] for area in status["areas"] for zone in area["unprotected_zones"]}
            for zone in history.new_areas.keys() - listed_zones:
                yield zone, f"{label} shows the released {history.zones[zone].name} as protected"
            if not (any(ROLLOUT_REASONS & get_alarms(area) for area in status["areas"])
                    or overlaps(history.failure_spans, start - SETTLING_TIME, end)):
                yield "alarm", f"{label} has no alarm of the rollout"


@deduplicate_violations
def check_arming(history: History) -> KeyedViolations:
    """Only moved zones await the rollout, and none does from ARMING_TIME after the start of its last step."""
    armed_at = max([history.rollout_span[1], *(step["started_at"] + ARMING_TIME
                                               for step in history.rollout_steps[-1:])])
    for status, area in list_area_statuses(history):
        start, label = status["started_at"], history.format_request(status)
        is_due = start > armed_at and not overlaps(history.failure_spans, start - SETTLING_TIME, status["ended_at"])
        for zone in area["unprotected_zones"]:
            if ROLLOUT_REASONS & {zone["reason"], zone["health"]} and (is_due
                                                                       or zone["zone_id"] not in history.new_areas):
                yield zone["zone_id"], f"{label} shows {zone['zone']} as {zone['reason']}"
