"""Operators' orders, and the answers of `wabp status` and `wabp audit`. Each check yields its violations.

The checks of orders expect one area, and zones and breakers that are named by their identifiers.
"""

from dataclasses import dataclass
from typing import Any, Iterator

from .formats import MILLISECOND
from .history import (CLOCK_STEP, DISK_FULL, DISK_STALL, EXECUTED, INHIBITED_VERDICTS, KILL, NEVER, RESTART, History,
                      parse_time)

# A status is a snapshot that is taken every 100 ms; the rest allows for a stalled host.
MAX_STATUS_AGE = 500 * MILLISECOND
# The time until the next write, the detection time of a stalled disk, and the snapshot and polling intervals.
ALARM_TIME = 1200 * MILLISECOND
MAX_DATAGRAM_AGE = 1000 * MILLISECOND
EVENT_ALARMS = {CLOCK_STEP: "clock_fault", DISK_STALL: "disk_stalled", DISK_FULL: "disk_failed"}


@dataclass
class Inhibition:
    """A block or shadow mode, between the request that set it and the request that reversed it."""

    order: dict[str, Any]
    reversal: dict[str, Any]

    def is_confirmed(self, time: int) -> bool:
        return bool(self.order["exit_status"] == 0 and self.order["ended_at"] < time < self.reversal["started_at"])

    def may_be_in_force(self, time: int) -> bool:
        is_reversed = self.reversal["exit_status"] == 0 and self.reversal["ended_at"] < time
        return bool(self.order["started_at"] <= time) and not is_reversed

    def binds_master(self, history: History, master: int, time: int) -> bool:
        """Returns whether the order is confirmed, or the process of `master` at `time` has accepted it."""
        has_accepted = f"{history.description.node_names[master]}: accepted" in self.order["stdout"]
        return self.is_confirmed(time) or (has_accepted and self.order["ended_at"] < time < self.reversal["started_at"]
                                           and not history.is_down(master, self.order["started_at"], time))

    def covers_breaker(self, breaker: int, zone: int | None = None) -> bool:
        command, option, *values = self.order["arguments"]
        if command == "shadow" or option == "--area":
            return True
        return int(values[0].split("/")[-1]) == (zone if option == "--zone" else breaker)


def find_inhibitions(history: History) -> Iterator[Inhibition]:
    for index, order in enumerate(history.orders):
        arguments = order["arguments"]
        if arguments[0] == "block" or arguments[:2] == ["shadow", "on"]:
            prefix = ["unblock", *arguments[1:3]] if arguments[0] == "block" else ["shadow", "off"]
            reversals = (later for later in history.orders[index:] if later["arguments"][:len(prefix)] == prefix)
            yield Inhibition(order, next(reversals, {"started_at": NEVER, "ended_at": NEVER, "exit_status": 1}))


def check_order_results(history: History) -> Iterator[str]:
    """A scenario gives an order `--timeout-ms` if it prevents the confirmation. A master must still accept it."""
    for order in history.orders:
        is_unconfirmed = "--timeout-ms" in order["arguments"]
        if order["exit_status"] != is_unconfirmed or ": accepted" not in order["stdout"]:
            yield (f"{order['arguments'][0]} at {history.format_time(order['started_at'])} ended with status "
                   f"{order['exit_status']}: {order['stdout']}{order['stderr']}")
    for order in history.unauthorized_orders:
        if order["exit_status"] == 0:
            yield f"{order['arguments'][0]} succeeded with an unknown key"


def list_commanded_breakers(history: History, message: Any) -> list[int]:
    """Returns the breakers of the receiver that a command or a staged decision does not mark as inhibited."""
    content = message.content
    blocked_mask = int.from_bytes(content.blocked_mask or b"", "little")
    local_breakers = {item.terminal for item in history.zones[content.window.zone].breakers
                      if item.substation == message.receiver}
    return [breaker for index, breaker in enumerate(content.breakers)
            if breaker in local_breakers and not content.is_shadow and not blocked_mask >> index & 1]


def check_inhibited_commands(history: History) -> Iterator[str]:
    """No master sends, stages or relays the trip of a breaker after the operator saw it accept the block."""
    violations = set()
    for inhibition in find_inhibitions(history):
        for source, message in history.capture.transmitted_decisions:
            window = message.content.window
            if (source in history.get_masters(window.zone)
                    and any(inhibition.covers_breaker(breaker, window.zone)
                            for breaker in list_commanded_breakers(history, message))
                    and inhibition.binds_master(history, source, message.captured_at)):
                violations.add(f"node {source} commanded {history.format_window(window)} despite the order at "
                               f"{history.format_time(inhibition.order['started_at'])}")
    yield from sorted(violations)


def check_zone_names(history: History) -> Iterator[str]:
    """Each answer gives a zone's id the name that it was planned with, whichever disks were lost."""
    names = {(row["zone_id"], row["zone"]) for answer in history.answers for row in answer["decisions"]}
    for zone, name in sorted(names):
        if name != history.zones[zone].name:
            yield f"an answer gives zone {zone} the name {name}; expected {history.zones[zone].name}"


def check_inhibited_trips(history: History) -> Iterator[str]:
    for inhibition in find_inhibitions(history):
        for trip in history.trips:
            if inhibition.is_confirmed(trip.time) and inhibition.covers_breaker(trip.breaker):
                yield f"breaker {trip.breaker} tripped at {history.format_time(trip.time)} while inhibited"
        for entry in history.executions:
            covered_flags = [inhibition.covers_breaker(breaker, entry.window.zone)
                             for breaker in history.get_local_breakers(entry)]
            # The other tripping verdicts say only that some breaker was not inhibited.
            is_covered = any(covered_flags) if entry.verdict == EXECUTED else all(covered_flags)
            if is_covered and inhibition.is_confirmed(history.get_true_time(entry)):
                yield f"{history.format_window(entry.window)} was executed while inhibited"


def check_inhibited_verdicts(history: History) -> Iterator[str]:
    """An order that was reversed or rejected, or that has another target, inhibits nothing."""
    inhibitions = list(find_inhibitions(history))
    for entry in history.commands:
        if entry.verdict in INHIBITED_VERDICTS and not any(
                inhibition.may_be_in_force(history.get_true_time(entry))
                and inhibition.covers_breaker(breaker, entry.window.zone)
                for inhibition in inhibitions for breaker in history.get_local_breakers(entry)):
            yield f"{history.format_window(entry.window)} was inhibited without an order in force"


def contains_order(rows: list[dict[str, Any]], order: dict[str, Any]) -> bool:
    return any(order["started_at"] - MILLISECOND <= parse_time(row["time"]) <= order["ended_at"] for row in rows)


def check_audit_trail(history: History) -> Iterator[str]:
    """Only the masters log a handover or a trip test, and a substation keeps only the orders in force."""
    area = history.description.areas[0]
    for order in history.orders:
        is_lost = history.were_both_disks_replaced((area.primary, area.standby), order["started_at"])
        if order["exit_status"] == 0 and not is_lost and not contains_order(history.audit_trail, order):
            yield f"the audit trail lacks the {order['arguments'][0]} at {history.format_time(order['started_at'])}"
    for order in history.unauthorized_orders:
        if not contains_order(history.rejected_orders, order):
            yield f"the audit trail lacks the rejected order at {history.format_time(order['started_at'])}"


def check_status_orders(history: History) -> Iterator[str]:
    """The last status with a holder lists exactly the orders in force."""
    status = next((item for item in reversed(history.statuses) if item["areas"][0]["holder"]), None)
    if status is None:
        yield "no status names a holder"
        return
    for inhibition in find_inhibitions(history):
        is_listed = contains_order(status["areas"][0]["active_orders"], inhibition.order)
        if is_listed != inhibition.may_be_in_force(status["started_at"]):
            yield f"is_listed is {is_listed} for {inhibition.order['arguments'][:3]} in the last status"


def check_status_holders(history: History) -> Iterator[str]:
    """The holder and epoch that a status names have recently been claimed in a bid."""
    claims: dict[tuple[str, int], tuple[int, int]] = {}
    for bid in history.capture.sent["Bid"]:
        if bid.holds_authority:
            key = (history.description.node_names[bid.sender], bid.epoch)
            claims[key] = (claims.get(key, (bid.captured_at,))[0], bid.captured_at)
    for status in history.statuses:
        for area in status["areas"]:
            first_at, last_at = claims.get((area["holder"], area["epoch"]), (NEVER, 0))
            if area["holder"] and not (first_at <= status["ended_at"]
                                       and status["started_at"] - MAX_STATUS_AGE <= last_at):
                yield (f"the status at {history.format_time(status['started_at'])} names {area['holder']}, which did "
                       f"not hold epoch {area['epoch']}")


def find_alarm_events(history: History) -> Iterator[tuple[Any, int]]:
    """Yields each clock step, and each long failure of a master's disk, with a node that it affects."""
    masters = {master for area in history.description.areas for master in (area.primary, area.standby)}
    for event in history.events:
        is_long_disk_failure = (event.action in (DISK_STALL, DISK_FULL)
                                and (event.end or NEVER) - event.time >= ALARM_TIME)
        for node in event.targets:
            if (is_long_disk_failure and node in masters or event.action == CLOCK_STEP
                    and abs(history.get_clock_offset(node, event.time)) >= MILLISECOND):
                yield event, node


def check_alarms(history: History) -> Iterator[str]:
    for event, node in find_alarm_events(history):
        name, expected_alarm = history.description.node_names[node], EVENT_ALARMS[event.action]
        if abs(event.clock_offset) > MAX_DATAGRAM_AGE and "master" not in history.configs[node]:
            # The masters drop its heartbeats, and with them its alarm.
            name, expected_alarm = history.description.node_names[history.get_masters(0)[0]], "datagrams_rejected"
        if not any(alarm["alarm"] == expected_alarm and name in alarm["nodes"] for status in history.statuses
                   if event.time <= status["ended_at"] and status["started_at"] <= event.time + ALARM_TIME
                   for area in status["areas"] for alarm in area["alarms"]):
            yield f"no status shows {expected_alarm} for {name} after {history.format_time(event.time)}"


def find_dead_zones(history: History) -> Iterator[tuple[dict[str, Any], Any]]:
    """Yields each area's status that has a holder, with each zone that requires a substation that was long dead."""
    for status in history.statuses:
        dead_nodes = {node for node in range(len(history.description.node_names))
                      if history.find_last_event_time(node, RESTART, status["ended_at"])
                      < history.find_last_event_time(node, KILL, status["started_at"] - MAX_STATUS_AGE)}
        for zone in history.zones:
            if status["areas"][zone.area]["holder"] and any(item.substation in dead_nodes for item in zone.terminals):
                yield status["areas"][zone.area], zone


def check_unprotected_zones(history: History) -> Iterator[str]:
    for area, zone in find_dead_zones(history):
        if area["state"] == "protected" or all(row["zone_id"] != zone.id for row in area["unprotected_zones"]):
            yield f"a status shows {zone.name} as protected while one of its substations is dead"
