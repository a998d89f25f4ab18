"""P7, the results of operators' orders, and `wabp audit`. Each check yields its violations.

The orders must name zones and breakers by their ids.
"""

import re
from collections import defaultdict
from dataclasses import dataclass
from typing import Any, Iterator, NamedTuple

from .clients import Request
from .formats import MILLISECOND
from .history import EXECUTED, INHIBITED_VERDICTS, History, parse_time
from .timeline import NEVER, overlaps
from .violations import KeyedViolations, deduplicate_violations

# The default timeout of 3 s, and the time to start the command.
MAX_ORDER_DURATION = 4500 * MILLISECOND
# The command waits this long for a paused master, before its own timeout starts.
HTTP_READ_TIMEOUT = 2000 * MILLISECOND
# Between an execution and its trip signal.
MAX_SIGNAL_DELAY = 3 * MILLISECOND
# ZoneKind::breaker_failure
BREAKER_FAILURE_KIND = 3


class Setting(NamedTuple):
    # `zone`, `breaker`, `area` or `shadow`.
    scope: str
    target: int

    def is_area_wide(self) -> bool:
        return self.scope in ("area", "shadow")

    def may_cover_breaker(self, history: History, zone: Any, breaker: int) -> bool:
        if self.is_area_wide():
            return self.target in history.get_zone_areas(zone.id)
        return bool(self.target == (zone.id if self.scope == "zone" else breaker))

    def may_withhold_breaker(self, history: History, zone: Any, breaker: int) -> bool:
        """An area's order keeps another area's breaker-failure stage from the breakers of its buses and inner lines."""
        if not self.is_area_wide() or zone.kind != BREAKER_FAILURE_KIND:
            return False
        substations = {item.substation for other in history.zones if other.kind != BREAKER_FAILURE_KIND
                       and any(item.terminal == breaker for item in other.breakers) for item in other.terminals}
        return bool(substations) and any(substations <= set(config["substations"])
                                         for config in history.area_configs[self.target])


@dataclass
class Inhibition:
    """A block or shadow mode. The orders of concurrent requests can take effect in either sequence."""

    order: Request
    setting: Setting
    # The start of the first request that can have reversed it.
    reversible_from: int
    # The end of the first confirmed reversal that started after the order had ended.
    reversed_at: int

    def covers_breaker(self, history: History, zone: Any, breaker: int) -> bool:
        """An area's order covers the zones that the area had at its confirmation, also after they have left."""
        return self.setting.may_cover_breaker(history, zone, breaker) and (
            not self.setting.is_area_wide() or self.setting.target == history.find_owning_area(
                zone.id, self.order["started_at"], self.order["ended_at"]))

    def may_inhibit_breaker(self, history: History, zone: Any, breaker: int, start: int, end: int) -> bool:
        """A rollout copies an area's order to each zone that leaves, and the area's reversal does not lift that."""
        if self.setting.is_area_wide() and zone.id in history.new_areas:
            start = min(start, history.rollout_span[0])
            # A moved breaker-failure stage inherits the order as a whole.
            if self.may_be_in_force(start, end) and any(
                    self.setting.may_withhold_breaker(history, zone, item.terminal) for item in zone.breakers):
                return True
        return self.may_be_in_force(start, end) and (
            self.setting.may_cover_breaker(history, zone, breaker)
            or self.setting.may_withhold_breaker(history, zone, breaker))

    def is_confirmed(self, start: int, end: int) -> bool:
        return bool(self.order["exit_status"] == 0 and self.order["ended_at"] < start and end < self.reversible_from)

    def may_be_in_force(self, start: int, end: int) -> bool:
        return bool(self.order["started_at"] <= end and start <= self.reversed_at)

    def binds_master(self, history: History, master: int, time: int) -> bool:
        """Returns whether the order is confirmed, or the process of `master` at `time` has accepted it."""
        return self.is_confirmed(time, time) or (
            self.order["ended_at"] < time < self.reversible_from
            and master in list_accepting_masters(history, self.order)
            and not history.is_down(master, self.order["started_at"], time))


def get_area(order: Request) -> int:
    arguments = order["arguments"]
    return int(arguments[arguments.index("--area") + 1]) if "--area" in arguments else 0


def parse_setting(order: Request) -> tuple[Setting, bool] | None:
    """Returns the setting and whether `order` sets it, or None for a handover or a trip test."""
    command, *options = order["arguments"]
    if command == "shadow":
        return Setting("shadow", get_area(order)), options[0] == "on"
    if command in ("block", "unblock"):
        return Setting(options[0].removeprefix("--"), int(options[1].split("/")[-1])), command == "block"
    return None


def list_accepting_masters(history: History, order: Request) -> list[int]:
    return [history.node_ids[name] for name in re.findall(r"(\S+): accepted", order["stdout"])]


def find_inhibitions(history: History) -> list[Inhibition]:
    inhibitions = []
    for order in history.orders:
        if (change := parse_setting(order)) and change[1]:
            reversals = [other for other in history.orders if parse_setting(other) == (change[0], False)]
            starts = [other["started_at"] for other in reversals if other["ended_at"] > order["started_at"]]
            ends = [other["ended_at"] for other in reversals
                    if other["exit_status"] == 0 and other["started_at"] >= order["ended_at"]]
            inhibitions.append(Inhibition(order, change[0], min(starts, default=NEVER), min(ends, default=NEVER)))
    return inhibitions


def list_commanded_breakers(history: History, message: Any) -> list[int]:
    """Returns the breakers of the receiver that a command or a staged decision does not mark as inhibited."""
    content = message.content
    blocked_mask = int.from_bytes(content.blocked_mask or b"", "little")
    local_breakers = history.get_local_breakers(content.window.zone, message.receiver)
    return [breaker for index, breaker in enumerate(content.breakers)
            if breaker in local_breakers and not content.is_shadow and not blocked_mask >> index & 1]


@deduplicate_violations
def check_inhibited_commands(history: History) -> KeyedViolations:
    """No master sends, stages or relays the trip of a breaker after the operator saw it accept the block."""
    inhibitions = find_inhibitions(history)
    for source, message in history.capture.transmitted_decisions:
        window = message.content.window
        for breaker in list_commanded_breakers(history, message) if source in history.get_masters(window) else []:
            for inhibition in inhibitions:
                if (inhibition.covers_breaker(history, history.zones[window.zone], breaker)
                        and inhibition.binds_master(history, source, message.captured_at)):
                    yield (source, window), (f"{history.node_names[source]} commanded {history.format_window(window)} "
                                             f"despite the {history.format_request(inhibition.order)}")


def find_tripped_breakers(history: History, entry: Any) -> list[int]:
    """A verdict other than EXECUTED does not say which breakers tripped, unless it can be only one."""
    breakers = history.get_local_breakers(entry.window.zone, entry.substation)
    if entry.verdict == EXECUTED or len(breakers) == 1:
        return breakers
    if sum(other.substation == entry.substation and abs(other.time - entry.time) < 2 * MAX_SIGNAL_DELAY
           for other in history.executions) > 1:
        return []
    time = history.get_true_time(entry)
    return [trip.breaker for trip in history.trips
            if trip.breaker in breakers and abs(trip.time - time) < MAX_SIGNAL_DELAY]


@deduplicate_violations
def check_inhibited_trips(history: History) -> KeyedViolations:
    breaker_zones = defaultdict(list)
    for zone in history.zones:
        for item in zone.breakers:
            breaker_zones[item.terminal].append(zone)
    for inhibition in find_inhibitions(history):
        label = f"despite the {history.format_request(inhibition.order)}"
        for trip in history.trips:
            if inhibition.is_confirmed(trip.time, trip.time) and all(
                    inhibition.covers_breaker(history, zone, trip.breaker) for zone in breaker_zones[trip.breaker]):
                yield trip.time, f"breaker {trip.breaker} tripped at {history.format_time(trip.time)} {label}"
        for entry in history.executions:
            time = history.get_true_time(entry)
            if inhibition.is_confirmed(time, time) and any(
                    inhibition.covers_breaker(history, history.zones[entry.window.zone], breaker)
                    for breaker in find_tripped_breakers(history, entry)):
                yield entry.window, f"{history.format_window(entry.window)} was executed {label}"


@deduplicate_violations
def check_inhibited_verdicts(history: History) -> KeyedViolations:
    """An order that was reversed or rejected, or that has another target, inhibits nothing."""
    inhibitions = find_inhibitions(history)
    for entry in history.commands:
        time = history.get_true_time(entry)
        # A master may have marked the command at any time since the window's start.
        start = time - (entry.time - entry.window.start)
        if entry.verdict in INHIBITED_VERDICTS and not history.is_moving(entry.window.zone, start, time) and not any(
                inhibition.may_inhibit_breaker(history, history.zones[entry.window.zone], breaker, start, time)
                for inhibition in inhibitions
                for breaker in history.get_local_breakers(entry.window.zone, entry.substation)):
            yield entry.window, f"{history.format_window(entry.window)} was inhibited without an order in force"


def check_scripted_results(history: History) -> Iterator[str]:
    """A scenario gives an order `--timeout-ms` if it prevents the confirmation. A master must still accept it."""
    for order in history.orders:
        if order["exit_status"] != ("--timeout-ms" in order["arguments"]) or not list_accepting_masters(history, order):
            yield f"{history.format_request(order)} ended with status {order['exit_status']}: {order['stdout']}"
    for order in history.unauthorized_orders:
        if order["exit_status"] == 0:
            yield f"{history.format_request(order)} succeeded with an unknown key"


def count_stored_copies(history: History, order: Request, nodes: list[int]) -> int:
    reason = order["reason"].encode()
    return len({image.node for image in history.images if image.node in nodes
                and any(entry.schema == "OrderEntry" and reason in key for key, entry in image.entries.items())})


def find_confirmation_errors(history: History, order: Request) -> Iterator[str]:
    """Yields what contradicts the exit status 0 of `order`."""
    command, change, area = order["arguments"][0], parse_setting(order), get_area(order)
    masters = list_accepting_masters(history, order)
    for accepting_area in {history.master_areas[master] for master in masters} if change else ():
        if all(3 * count_stored_copies(history, order, config["substations"]) <= 2 * len(config["substations"])
               for config in history.area_configs[accepting_area]):
            yield f"no more than two thirds of the substations of area {accepting_area} stored it"
    if command == "handover" and not history.has_claim(sum(history.area_masters[area]) - masters[0],
                                                       order["started_at"], order["ended_at"] + 20 * MILLISECOND):
        yield "the other master claimed no authority"
    if command == "test-trip" or change and change[0].is_area_wide():
        for node in history.area_substations[area]:
            if history.is_stopped(node, order["started_at"] - 30 * MILLISECOND, order["ended_at"]):
                yield f"{history.node_names[node]} was stopped"


def check_order_results(history: History) -> Iterator[str]:
    for order in history.orders:
        start, end = order["started_at"], order["ended_at"]
        # During a rollout, the command sends an order to the running and to the planned areas, one after the other.
        max_duration = MAX_ORDER_DURATION * (2 if overlaps([history.rollout_span], start, end) else 1)
        if any(overlaps(history.pause_spans[master], start, end) for master in history.master_areas):
            max_duration += HTTP_READ_TIMEOUT
        if order["exit_status"] not in (0, 1) or end - start > max_duration:
            yield f"{history.format_request(order)} ended with status {order['exit_status']}: {order['stderr']}"
        if order["exit_status"] == 0:
            for error in find_confirmation_errors(history, order):
                yield f"{history.format_request(order)} succeeded, but {error}"


def may_omit_order(history: History, order: Request) -> bool:
    """An order may be missing if it was reported as not synced, or if its copies were lost and the audit has a gap."""
    masters = list_accepting_masters(history, order)
    if order["exit_status"] == 0:
        masters = [peer for master in masters for peer in history.area_masters[history.master_areas[master]]]
    elif not masters or "not synced" in order["stdout"]:
        return True
    gaps = [(parse_time(gap["from"]), parse_time(gap["until"])) for gap in history.audit["gaps"]]
    if history.audit["checked_from"]:
        gaps.append((0, parse_time(history.audit["checked_from"])))
    running_masters = [master for master in masters
                       if not history.is_stopped(master, order["started_at"], order["ended_at"])]
    return (all(history.is_disk_replaced(master, order["started_at"], NEVER) for master in running_masters)
            and overlaps(gaps, order["started_at"], order["ended_at"]))


def check_audit_trail(history: History) -> Iterator[str]:
    reasons = {row["reason"] for row in history.audit["orders"]}
    rejections = {(row["reason"], row["master"]) for row in history.audit["rejected_orders"]}
    for order in history.orders:
        if order["reason"] not in reasons and not may_omit_order(history, order):
            yield f"the audit lacks the {history.format_request(order)}: {order['stdout']!r}"
        for name in re.findall(r'(\S+): "\w+: .*status 409', order["stdout"]):
            master = history.node_ids[name]
            if (order["reason"], name) not in rejections and not overlaps(
                    history.down_spans[master] + history.disk_fault_spans[master], order["started_at"], NEVER):
                yield f"the audit lacks the rejection by {name} of the {history.format_request(order)}"
    for order in history.unauthorized_orders:
        if all(reason != order["reason"] for reason, _ in rejections):
            yield f"the audit lacks the rejected {history.format_request(order)}"
