"""Compares each fault's outcome with the last status before it."""

from collections import Counter
from typing import Any, Iterator, NamedTuple

from .clients import Request
from .formats import MILLISECOND
from .history import History
from .orders import parse_setting
from .timeline import CLOCK_DRIFT, NEVER, overlaps

MAX_STATUS_LEAD = 300 * MILLISECOND
# A dry run counts for 400 ms, and a status is a snapshot that is taken every 100 ms.
DETECTION_TIME = 500 * MILLISECOND
ORDER_DISPLAY_TIME = 250 * MILLISECOND
DECISION_TIME = 50 * MILLISECOND


class Prediction(NamedTuple):
    fault: dict[str, Any]
    status: Request
    # The status's entry for the faulted zone; None if it read protected.
    listed_zone: dict[str, Any] | None
    # Whether a failure began or ended, a clock drifted or an order on the zone ran, too late for the status to show it.
    has_change: bool

    def is_tripped(self) -> bool:
        """The product's checker knows no moved zone's new masters, so it takes their trips for `accepted_late`."""
        return bool((self.fault["outcome"] == "on_time" or self.fault["late_reason"] == "accepted_late")
                    and set(self.fault["necessary_breakers"]) <= set(self.fault["tripped_breakers"]))


def has_change(history: History, zone: Any, start: int, end: int) -> bool:
    orders = [order for order in history.orders if (change := parse_setting(order))
              and any(change[0].may_cover_breaker(history, zone, item.terminal) for item in zone.breakers)]
    orders += history.rollout_steps if zone.id in history.new_areas else []
    spans = [(time, time) for span in history.failure_spans for time in span]
    spans += [(event.time, event.end or NEVER) for event in history.events if event.action == CLOCK_DRIFT]
    return (overlaps(spans, start - DETECTION_TIME, end)
            or overlaps(((order["started_at"], order["ended_at"]) for order in orders), start - ORDER_DISPLAY_TIME,
                        end))


def list_predictions(history: History) -> Iterator[Prediction]:
    """Omits a fault that needed no trip, and one without a recent status in which its zone's areas answered."""
    zones = {zone.name: zone for zone in history.zones}
    for fault in history.report["faults"]:
        time, zone = history.from_scenario_ms(fault["at_ms"]), zones[fault["element"]]
        statuses = [status for status in history.statuses
                    if not status["source"] and time - MAX_STATUS_LEAD < status["started_at"]
                    and status["ended_at"] < time and all(area["state"] != "unknown" for area in status["areas"]
                                                          if area["area"] in history.get_zone_areas(zone.id))]
        if statuses and fault["outcome"] not in ("undetectable", "cleared_by_main"):
            status = statuses[-1]
            listed_zone = next((item for area in status["areas"] for item in area["unprotected_zones"]
                                if item["zone_id"] == zone.id), None)
            yield Prediction(fault, status, listed_zone, has_change(
                history, zone, status["started_at"], time + history.trip_delays[zone.id] + DECISION_TIME))


def count_predictions(history: History) -> dict[str, int]:
    return dict(sorted(Counter(
        f"{'unprotected' if item.listed_zone else 'protected'} {'tripped' if item.is_tripped() else 'missed'}"
        f"{' after a change' * item.has_change}" for item in list_predictions(history)).items()))


def check_predictions(history: History) -> Iterator[str]:
    """Without a change, a zone trips if and only if it read protected. `not_rolled_out` claims neither."""
    for item in list_predictions(history):
        if not item.has_change and item.is_tripped() == bool(item.listed_zone) and not (
                item.listed_zone and item.listed_zone["reason"] == "not_rolled_out"):
            fault = item.fault
            yield (f"{history.format_request(item.status)} shows {fault['element']} as "
                   f"{item.listed_zone['reason'] if item.listed_zone else 'protected'}, but its fault at "
                   f"{fault['at_ms']} ms was {fault['outcome']}: {fault['refusal_reason'] or fault['late_reason']}, "
                   f"{fault['miss_cause']}")
