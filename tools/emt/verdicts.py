"""Compares a relay's events with the faults of a case."""

from typing import NamedTuple

from .case_store import Case, Event, ZoneFault

# Local relays have cleared every fault by then.
MAX_TRIP_MS = 100
WINDOW_LENGTH_MS = 90
PHASOR_FILTER_MS = 21
# The product's documented pickup. Only another fault or a swing makes a fault's current smaller.
MIN_FAULT_CURRENT_PU = 0.4
LAST_RESORT_REASON = "unexplained_differential"


class FaultOutcome(NamedTuple):
    fault: ZoneFault
    # "tripped", "withheld", "refused", "missed" or "undetectable".
    outcome: str
    # From the inception to the deciding tick, and to the last trip signal of a breaker that carried current.
    trip_ms: float | None = None
    signal_ms: float | None = None
    # Only the reporter of last resort refused the fault.
    is_last_resort: bool = False


class Verdict(NamedTuple):
    outcomes: list[FaultOutcome]
    healthy_trips: list[Event]
    # The first refusal, or the withheld decision, of each row that the history would show for a zone without a fault.
    healthy_rows: list[Event]


def has_trip_signal(trip: Event) -> bool:
    return "signals_ms" not in trip or any(time_ms is not None for time_ms in trip["signals_ms"].values())


def list_necessary_signals(case: Case, trip: Event) -> list[float | None]:
    """Returns the signal times of the breakers that carried current at the deciding tick, or else of all."""
    signals_ms = trip.get("signals_ms", {})
    tolerance_ms = case["max_clock_error_ms"]
    return [time_ms for terminal, time_ms in signals_ms.items()
            if any(start_ms - tolerance_ms <= trip["time_ms"] <= end_ms
                   for start_ms, end_ms in case["conduction_intervals_ms"][terminal])] or list(signals_ms.values())


def is_due_breaker_failure(case: Case, trip: Event) -> bool:
    """A record cannot respond to a trip, so a breaker that still carries primary current has failed for the product."""
    intervals = case["conduction_intervals_ms"].get(trip["zone"].removeprefix("breaker of "), [])
    return any(start_ms <= trip["time_ms"] <= end_ms + PHASOR_FILTER_MS + case["max_clock_error_ms"]
               for start_ms, end_ms in intervals)


def is_in_interval(case: Case, event: Event, zone: str, start_ms: float, end_ms: float) -> bool:
    tolerance_ms = case["max_clock_error_ms"]
    return event["zone"] == zone and start_ms - tolerance_ms <= event["time_ms"] <= end_ms + tolerance_ms


def get_clearing_time(fault: ZoneFault) -> float:
    return fault["inception_ms"] + fault.get("rise_ms", 0) + MAX_TRIP_MS


def judge_fault(case: Case, fault: ZoneFault, events: list[Event]) -> FaultOutcome:
    zone, start_ms, end_ms = fault["zone"], fault["inception_ms"], get_clearing_time(fault)
    if fault["current_pu"] < MIN_FAULT_CURRENT_PU:
        return FaultOutcome(fault, "undetectable")
    trips = [event for event in events
             if event["type"] == "trip" and is_in_interval(case, event, zone, start_ms, end_ms)]
    for trip in sorted(trips, key=lambda event: event["time_ms"]):
        if None not in (signals_ms := list_necessary_signals(case, trip)):
            return FaultOutcome(fault, "tripped", trip["time_ms"] - start_ms,
                                max((time_ms - start_ms for time_ms in signals_ms if time_ms), default=None))
    if trips:
        return FaultOutcome(fault, "withheld")
    reasons = {event.get("reason") for event in events
               if event["type"] == "refusal" and is_in_interval(case, event, zone, start_ms - WINDOW_LENGTH_MS, end_ms)}
    return FaultOutcome(fault, "refused" if reasons else "missed", is_last_resort=reasons == {LAST_RESORT_REASON})


def is_healthy_trip(case: Case, event: Event) -> bool:
    """A trip of a faulted zone counts as healthy once local relays have cleared the fault."""
    return event["type"] == "trip" and has_trip_signal(event) and not is_due_breaker_failure(case, event) and not any(
        is_in_interval(case, event, fault["zone"], fault["inception_ms"],
                       max(get_clearing_time(fault), fault["faulted_until_ms"])) for fault in case["faults"])


def find_healthy_rows(case: Case, events: list[Event]) -> list[Event]:
    rows: list[Event] = []
    for event in sorted(events, key=lambda item: item["time_ms"]):
        is_faulted = any(is_in_interval(case, event, fault["zone"], fault["inception_ms"] - WINDOW_LENGTH_MS,
                                        max(get_clearing_time(fault), fault["faulted_until_ms"]))
                         for fault in case["faults"])
        is_merged = any(row["zone"] == event["zone"] and event["time_ms"] <= row["time_ms"] + WINDOW_LENGTH_MS
                        for row in rows)
        if (event["type"] == "refusal" or not has_trip_signal(event)) and not is_faulted and not is_merged:
            rows.append(event)
    return rows


def judge_events(case: Case, events: list[Event], end_ms: float = float("inf")) -> Verdict:
    """Ignores the faults that begin after `end_ms`."""
    return Verdict([judge_fault(case, fault, events) for fault in case["faults"] if fault["inception_ms"] < end_ms],
                   [event for event in events if is_healthy_trip(case, event)], find_healthy_rows(case, events))


def format_errors(case: Case, verdict: Verdict, reported_outcomes: tuple[str, ...]) -> list[str]:
    """Times are in milliseconds of the record, followed by the delay after the case's event."""
    def format_time(time_ms: float) -> str:
        return f"at {time_ms:.0f} ms ({time_ms - case['event_ms']:+.1f})"

    return [f"HEALTHY TRIP {trip['zone']} {format_time(trip['time_ms'])}" for trip in verdict.healthy_trips] + [
        f"{outcome.upper()} {fault['zone']} {format_time(fault['inception_ms'])}, {fault['resistance_ohm']:.1f} ohm, "
        f"{fault['current_pu']:.1f} pu" for fault, outcome, *_ in verdict.outcomes if outcome in reported_outcomes]
