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
# Between an execution and its trip signal.
MAX_SIGNAL_DELAY = 3 * MILLISECOND


class Setting(NamedTuple):
    # `zone`, `breaker`, `area` or `shadow`.
    scope: str
    target: int

    def covers_breaker(self, zone: Any, breaker: int) -> bool:
        return bool(self.target == {"zone": zone.id, "breaker": breaker}.get(self.scope, zone.area))


@dataclass
class Inhibition:
    """A block or shadow mode. The orders of concurrent requests can take effect in either sequence."""

    order: Request
    setting: Setting
    # The start of the first request that can have reversed it.
    reversible_from: int
    # The end of the first confirmed reversal that started after the order had ended.
    reversed_at: int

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
        for breaker in list_commanded_breakers(history, message) if source in history.get_masters(window.zone) else []:
            for inhibition in inhibitions:
                if (inhibition.setting.covers_breaker(history.zones[window.zone], breaker)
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
                    inhibition.setting.covers_breaker(zone, trip.breaker) for zone in breaker_zones[trip.breaker]):
                yield trip.time, f"breaker {trip.breaker} tripped at {history.format_time(trip.time)} {label}"
        for entry in history.executions:
            time = history.get_true_time(entry)
            if inhibition.is_confirmed(time, time) and any(
                    inhibition.setting.covers_breaker(history.zones[entry.window.zone], breaker)
                    for breaker in find_tripped_breakers(history, entry)):
                yield entry.window, f"{history.format_window(entry.window)} was executed {label}"


@deduplicate_violations
def check_inhibited_verdicts(history: History) -> KeyedViolations:
    """An order that was reversed or rejected, or that has another target, inhibits nothing."""
    inhibitions = find_inhibitions(history)
    for entry in history.commands:
        time = history.get_true_time(entry)
        # A master may have marked the command at any time since the window's start.
        if entry.verdict in INHIBITED_VERDICTS and not any(
                inhibition.may_be_in_force(time - (entry.time - entry.window.start), time)
                and inhibition.setting.covers_breaker(history.zones[entry.window.zone], breaker)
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
        substations = history.configs[history.area_masters[accepting_area][0]]["master"]["area"]["substations"]
        if 3 * (copy_count := count_stored_copies(history, order, substations)) <= 2 * len(substations):
            yield f"only {copy_count} of {len(substations)} substations of area {accepting_area} stored it"
    if command == "handover" and not history.has_claim(sum(history.area_masters[area]) - masters[0],
                                                       order["started_at"], order["ended_at"] + 20 * MILLISECOND):
        yield "the other master claimed no authority"
    if command == "test-trip" or change and change[0].scope in ("area", "shadow"):
        for node in history.area_substations[area]:
            if history.is_stopped(node, order["started_at"] - 30 * MILLISECOND, order["ended_at"]):
                yield f"{history.node_names[node]} was stopped"


def check_order_results(history: History) -> Iterator[str]:
    for order in history.orders:
        if order["exit_status"] not in (0, 1) or order["ended_at"] - order["started_at"] > MAX_ORDER_DURATION:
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
    return (all(history.is_disk_replaced(master, order["started_at"], NEVER) for master in masters)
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
