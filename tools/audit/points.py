"""The IEC 60870-5-104 points and pulses. Each check yields its violations. An invalid point is never wrong."""

from bisect import bisect_right
from collections import defaultdict
from typing import Any, Iterator

from .control_room import EVENT_DELAY, LOCKOUT_RESET_TIME, has_failure, has_trip_signals, list_undisturbed_trips
from .formats import MILLISECOND, Window
from .history import History, parse_window
from .orders import find_inhibitions
from .predictions import list_predictions
from .rows import has_trip_signal
from .status import MAX_STATUS_AGE, find_covered_zones
from .timeline import NEVER, overlaps
from .violations import KeyedViolations, deduplicate_violations

AREA_UNPROTECTED, PRIMARY_IS_HOLDER, STANDBY_IS_HOLDER, THIS_MASTER_IS_HOLDER, EVENTS_LOST = range(3, 8)
FIRST_ZONE_ADDRESS, ZONE_ADDRESS_COUNT = 1_000_000, 20
ZONE_SIGNALS = ("zone_protected", "zone_healthy", "zone_blocked", "zone_in_shadow_mode", "tripped", "trip_inhibited",
                "trip_missed", "fault_refused", "cleared_by_main", "zone_locked_out")
OUTCOME_SIGNALS = {"on_time": "tripped", "inhibited": "trip_inhibited", "late": "trip_missed",
                   "unconfirmed": "trip_missed", "refused": "fault_refused", "cleared_by_main": "cleared_by_main"}
SAMPLE_INTERVAL = 100 * MILLISECOND
# A new process serves no client for 1 s, so what arrives sooner after a restart is from the previous one.
MIN_START_TIME = 900 * MILLISECOND
# A refusal waits this long for the reports that may supersede it.
MAX_EVENT_DELAY = 3500 * MILLISECOND
# The row of a refusal takes the id of its earliest window.
MAX_REFUSAL_OFFSET = 500 * MILLISECOND


def get_zone_address(zone: int, signal: str) -> int:
    return FIRST_ZONE_ADDRESS + ZONE_ADDRESS_COUNT * zone + ZONE_SIGNALS.index(signal)


class Outstation:
    """What the client of one master received."""

    def __init__(self, history: History, name: str) -> None:
        self.history, self.name, self.master = history, name, history.node_ids[name]
        self.area = history.master_areas[self.master]
        # By address: the times of the changes, and the values. None stands for invalid quality.
        self.times: dict[int, list[int]] = defaultdict(list)
        self.values: dict[int, list[bool | None]] = defaultdict(list)
        # By zone, signal and time tag: the times of receipt.
        self.pulses: dict[tuple[int, str, int], list[int]] = defaultdict(list)
        self.loss_times: list[int] = []
        wrong_clock_spans = [(event.time, event.end or event.time) for event in history.clock_events[self.master]]
        wrong_clock_spans += [(span[0], later[0]) for span, later in zip(wrong_clock_spans, wrong_clock_spans[1:])
                              if abs(history.get_clock_offset(self.master, span[0])) > MILLISECOND]
        for received_at, address, value, time_tag in history.outstation_points[name]:
            # On a busy host, the client reads an event long after its time tag.
            has_true_tag = time_tag and not overlaps(wrong_clock_spans, received_at - EVENT_DELAY, received_at)
            time = min(time_tag or NEVER, received_at) if has_true_tag else received_at
            self.times[address].append(max([time, *self.times[address][-1:]]))
            self.values[address].append(value)
            zone, offset = divmod(address - FIRST_ZONE_ADDRESS, ZONE_ADDRESS_COUNT)
            if value and time_tag and zone >= 0 and ZONE_SIGNALS[offset] in OUTCOME_SIGNALS.values():
                self.pulses[zone, ZONE_SIGNALS[offset], time_tag].append(received_at)
            elif value and address == EVENTS_LOST:
                self.loss_times.append(received_at)

    def find_value(self, address: int, time: int) -> bool | None:
        """Returns None if the point is invalid, or if the master could not send its changes."""
        index = bisect_right(self.times[address], time)
        if (index == 0 or self.history.is_down(self.master, self.times[address][index - 1] - MIN_START_TIME, time)
                or overlaps(self.history.pause_spans[self.master], time - SAMPLE_INTERVAL, time)):
            return None
        return self.values[address][index - 1]

    def list_on_times(self, address: int) -> list[int]:
        """Returns when the point was received as on, and each later sample time at which it still was."""
        received_times = [time for time, value in zip(self.times[address], self.values[address]) if value]
        sample_times = range(received_times[0], self.history.description.ended_at,
                             SAMPLE_INTERVAL) if received_times else ()
        return [time for time in (*received_times, *sample_times)
                if time < self.history.description.ended_at and self.find_value(address, time)]

    def list_pulse_tags(self, zone: int, signal: str) -> list[int]:
        return [time_tag for key_zone, key_signal, time_tag in self.pulses if (key_zone, key_signal) == (zone, signal)]


def list_outstations(history: History) -> list[Outstation]:
    return [Outstation(history, name) for name in history.outstation_points]


def find_pulse_error(history: History, window: Window, signal: str, is_inhibited: bool) -> str | None:
    """`is_inhibited` says whether `trip_inhibited` was sent for `window`."""
    zone = history.zones[window.zone]
    if signal == "tripped" and not (
            any(has_trip_signal(history, item.substation, window) for item in zone.breakers) if is_inhibited
            else has_trip_signals(history, window)):
        return "without a trip signal"
    if signal == "trip_inhibited" and not any(
            inhibition.may_inhibit_breaker(history, zone, item.terminal, window.start - MAX_STATUS_AGE,
                                           window.start + MAX_STATUS_AGE)
            for inhibition in find_inhibitions(history) for item in zone.breakers) and not any(
                history.clock_events.values()) and not history.is_moving(window.zone, window.start, window.start):
        return "without an order"
    return None


def check_pulses(history: History) -> Iterator[str]:
    """A pulse agrees with the trip signals and the orders, and only a restart of its master repeats it."""
    trips = [parse_window(row) for row in history.final_rows if row["outcome"] == "on_time"]
    refusals = [parse_window(row) for row in history.final_rows if row["outcome"] == "refused"]
    for outstation in list_outstations(history):
        for (zone, signal, start), times in sorted(outstation.pulses.items()):
            window = Window(zone, 1, start)
            label = f"{outstation.name} sent `{signal}` for {history.format_window(window)}"
            if error := find_pulse_error(history, window, signal, (zone, "trip_inhibited", start) in outstation.pulses):
                yield f"{label}, {error}"
            if len(times) > 1 and not history.is_down(outstation.master, times[0] - MIN_START_TIME, times[-1]):
                yield f"{label} {len(times)} times"
            nearby_trips, nearby_refusals = ([other for other in windows if other.zone == zone and abs(
                other.start - start) < 20 * MILLISECOND] for windows in (trips, refusals))
            if signal == "fault_refused" and nearby_trips and not nearby_refusals and not any(
                    (zone, "tripped", trip.start) in outstation.pulses for trip in nearby_trips) and not any(
                        time > times[0] for time in outstation.loss_times):
                yield f"{label}, which tripped, and never corrected that"


def list_row_signals(row: dict[str, Any]) -> list[str]:
    is_partly_blocked = row["outcome"] == "inhibited" and bool(row["executed_substations"])
    return [OUTCOME_SIGNALS[row["outcome"]], *["tripped"] * is_partly_blocked]


def check_pulse_delivery(history: History) -> Iterator[str]:
    """Each row has its pulse at both masters, or a later `events_lost`. A trip without a failure has its pulse."""
    for outstation in list_outstations(history):
        undisturbed_trips = list_undisturbed_trips(history, outstation.master)
        for row in history.final_rows:
            window = parse_window(row)
            time = history.first_command_times.get(window, window.start)
            if (row["area"] != outstation.area or time > history.description.ended_at - MAX_EVENT_DELAY
                    or history.is_moving(window.zone, time, time)
                    or window not in undisturbed_trips and max(outstation.loss_times, default=0) > time):
                continue
            tolerance = 0 if row["breakers"] else MAX_REFUSAL_OFFSET
            for signal in list_row_signals(row):
                # A row that reads `unconfirmed` without a decision is a refusal that a lost log may have disproved.
                signal = "fault_refused" if signal == "trip_missed" and not row["breakers"] else signal
                if not any(abs(tag - window.start) <= tolerance
                           for tag in outstation.list_pulse_tags(window.zone, signal)):
                    yield (f"{outstation.name} sent no `{signal}` for {history.format_window(window)} "
                           f"({row['reason']}), and no `events_lost`")


def has_constant_claim(history: History, master: int, start: int, end: int) -> bool:
    step = 20 * MILLISECOND
    return all(history.has_claim(master, time, time + step) for time in range(start, end, step))


@deduplicate_violations
def check_authority_points(history: History) -> KeyedViolations:
    """A master that reads as the holder has claimed authority, and an area without a holder has none."""
    for outstation in list_outstations(history):
        masters = history.area_masters[outstation.area]
        for address, master in ((THIS_MASTER_IS_HOLDER, outstation.master), *zip((PRIMARY_IS_HOLDER,
                                                                                  STANDBY_IS_HOLDER), masters)):
            for time in outstation.list_on_times(address):
                span = (time - MAX_STATUS_AGE, time + SAMPLE_INTERVAL)
                if not history.has_claim(master, *span) and not any(
                        grant.receiver == master and overlaps([(grant.start, grant.end)], *span)
                        for grant in history.capture.delivered["PeerGrant"]):
                    yield (outstation.name, address), (
                        f"{outstation.name} sent {history.node_names[master]} as the holder at "
                        f"{history.format_time(time)}, without a claim")
        for time in outstation.list_on_times(AREA_UNPROTECTED):
            if all(outstation.find_value(address, time) is False for address in (
                    PRIMARY_IS_HOLDER, STANDBY_IS_HOLDER)) and any(
                        has_constant_claim(history, master, time - MAX_STATUS_AGE, time) for master in masters):
                yield outstation.name, (f"{outstation.name} sent `area_unprotected` at {history.format_time(time)}, "
                                        "although the area had a holder")


@deduplicate_violations
def check_order_points(history: History) -> KeyedViolations:
    """A confirmed order shows in each of its zones' points, and no point shows an order that is not in force."""
    inhibitions = find_inhibitions(history)
    for outstation in list_outstations(history):
        for inhibition in inhibitions:
            start = inhibition.order["ended_at"] + 1
            signal = "zone_in_shadow_mode" if inhibition.setting.scope == "shadow" else "zone_blocked"
            for time in range(start + MAX_STATUS_AGE, min(inhibition.reversible_from, history.description.ended_at),
                              MAX_STATUS_AGE):
                if not inhibition.is_confirmed(start, time) or has_failure(history, time - MAX_STATUS_AGE, time) and (
                        not outstation.find_value(THIS_MASTER_IS_HOLDER, time)):
                    continue
                for zone_id in find_covered_zones(history, outstation.area, inhibition, start, time):
                    if (outstation.find_value(get_zone_address(zone_id, "zone_protected"), time)
                            or outstation.find_value(get_zone_address(zone_id, signal), time) is False):
                        yield (outstation.name, inhibition.setting), (
                            f"{outstation.name} sent {history.zones[zone_id].name} as protected or without `{signal}` "
                            f"at {history.format_time(time)}, despite the {history.format_request(inhibition.order)}")
        for zone in history.zones:
            for signal in ("zone_blocked", "zone_in_shadow_mode"):
                orders = [inhibition for inhibition in inhibitions
                          if (inhibition.setting.scope == "shadow") == (signal == "zone_in_shadow_mode")]
                for time in outstation.list_on_times(get_zone_address(zone.id, signal)):
                    if not has_failure(history, time - EVENT_DELAY, time) and not any(
                            inhibition.may_inhibit_breaker(history, zone, item.terminal, time - MAX_STATUS_AGE, time)
                            for inhibition in orders for item in zone.breakers):
                        yield (outstation.name, signal), (f"{outstation.name} sent `{signal}` for {zone.name} at "
                                                          f"{history.format_time(time)}, without an order")


@deduplicate_violations
def check_lockout_points(history: History) -> KeyedViolations:
    """`zone_locked_out` is not off soon after a trip signal, and not on without one unless a substation restarted."""
    trip_times = defaultdict(list)
    for trip in history.trips:
        trip_times[history.get_breaker(trip.breaker)].append(trip.time)
    for outstation in list_outstations(history):
        # The breaker-failure stage of a tie line also has breakers of the other area, which reports those.
        measured_breakers = {history.get_breaker(item.terminal) for zone in history.zones for item in zone.terminals
                             if history.get_zone_areas(zone.id) == {outstation.area}}
        for zone in history.zones:
            address = get_zone_address(zone.id, "zone_locked_out")
            for item in (item for item in zone.breakers if history.get_breaker(item.terminal) in measured_breakers):
                for trip_time in trip_times[history.get_breaker(item.terminal)]:
                    for time in range(trip_time + MAX_STATUS_AGE, min(trip_time + LOCKOUT_RESET_TIME,
                                                                      history.description.ended_at), SAMPLE_INTERVAL):
                        if (outstation.find_value(address, time) is False
                                and history.find_owning_area(zone.id, trip_time, time) == outstation.area
                                and not history.is_down(item.substation, trip_time, time)):
                            yield (outstation.name, trip_time), (f"{outstation.name} sent {zone.name} as not locked "
                                                                 f"out at {history.format_time(time)}")
            first_trip_time = min((time for item in zone.breakers
                                   for time in trip_times[history.get_breaker(item.terminal)]), default=NEVER)
            for time in outstation.list_on_times(address)[:1]:
                if time < first_trip_time and not any(history.is_down(item.substation, 0, time)
                                                      for item in zone.breakers):
                    yield (outstation.name, zone.id), (f"{outstation.name} sent {zone.name} as locked out at "
                                                       f"{history.format_time(time)}, without a trip signal")


def check_protection_points(history: History) -> Iterator[str]:
    """Without a change, the holder's `zone_protected` agrees with the status or with the next fault's outcome."""
    zone_ids = {zone.name: zone.id for zone in history.zones}
    outstations = list_outstations(history)
    for item in list_predictions(history):
        time, zone = item.status["ended_at"], zone_ids[item.fault["element"]]
        for outstation in outstations if not item.has_change else ():
            value = outstation.find_value(get_zone_address(zone, "zone_protected"), time)
            if (outstation.find_value(THIS_MASTER_IS_HOLDER, time) and value is not None
                    and history.find_owning_area(zone, time, time) == outstation.area
                    and value == bool(item.listed_zone) and value != item.is_tripped()):
                yield (f"{outstation.name} sent `zone_protected` = {value} for {item.fault['element']}, unlike the "
                       f"status, and its fault at {item.fault['at_ms']} ms was {item.fault['outcome']}")
