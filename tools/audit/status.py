"""The answers of `wabp status`. Each check yields its violations."""

from collections import defaultdict
from typing import Any, Iterator

from .clients import Request
from .formats import MILLISECOND
from .history import CONFIG_MISMATCH, DEADLINE, History
from .orders import Inhibition, Setting, find_inhibitions
from .timeline import CLOCK_STEP, DISK_FULL, DISK_STALL, NEVER, Span, contains, overlaps
from .violations import KeyedViolations, deduplicate_violations

# A status is a snapshot that is taken every 100 ms; the rest allows for a stalled host.
MAX_STATUS_AGE = 500 * MILLISECOND
MAX_ORDER_LIST_AGE = 250 * MILLISECOND
# The time until the next write, the detection time of a stalled disk, and the snapshot and polling intervals.
ALARM_TIME = 1200 * MILLISECOND
MAX_DATAGRAM_AGE = 1000 * MILLISECOND
# A rejected command raises `config_mismatch` at its substation for this time, and an overflow `capacity_exceeded`.
ALARM_HOLD_TIME = 60_000 * MILLISECOND
RECOVERY_TIME = 2000 * MILLISECOND
MAX_LINGERING_STATUS_COUNT = 4
EVENT_ALARMS = {CLOCK_STEP: "clock_fault", DISK_STALL: "disk_stalled", DISK_FULL: "disk_failed"}
WARNINGS = {"clock_offset", "clock_unsynchronized", "disk_low", "capacity_exceeded"}
ROLLOUT_REASONS = {"rollout_awaits_files", "rollout_awaits_commit"}
INHIBITIONS = {"operator_block", "shadow_mode", *ROLLOUT_REASONS}
# These last beyond their cause, or have one that is no failure of the scenario.
LASTING_ALARMS = {"clock_unsynchronized", "datagrams_rejected", *INHIBITIONS}

AreaStatus = dict[str, Any]


def list_area_statuses(history: History) -> Iterator[tuple[Request, AreaStatus]]:
    """Yields each area that a master answered for, in each status from the scenario's time."""
    for status in history.statuses:
        if (history.description.started_at + 600 * MILLISECOND <= status["started_at"]
                and status["ended_at"] <= history.description.ended_at):
            yield from ((status, area) for area in status["areas"] if area["state"] != "unknown")


def get_alarms(area: AreaStatus) -> set[str]:
    return {alarm["alarm"] for alarm in area["alarms"]}


def has_peer_grant(history: History, holder: str, epoch: int, span: Span) -> bool:
    """A master that hears no substation sends no bid, but can hold authority under its peer's grant."""
    return any(history.node_names[grant.receiver] == holder and grant.retired_epoch < epoch
               and overlaps([(grant.start, grant.end)], *span) for grant in history.capture.delivered["PeerGrant"])


@deduplicate_violations
def check_holders(history: History) -> KeyedViolations:
    """A named holder has recently held the named epoch, and a master that held authority throughout is named."""
    epoch_claims: dict[tuple[str, int], tuple[int, int]] = {}
    for bid in history.capture.get_claims():
        key = (history.node_names[bid.sender], bid.epoch)
        epoch_claims[key] = (epoch_claims.get(key, (bid.captured_at,))[0], bid.captured_at)
    for status in history.statuses:
        start, end, label = status["started_at"], status["ended_at"], history.format_request(status)
        if status["exit_status"] != any(area["holder"] is None for area in status["areas"]):
            yield "exit status", f"{label} ended with status {status['exit_status']}"
        for area in status["areas"]:
            recent_span = (start - MAX_STATUS_AGE, end + 20 * MILLISECOND)
            if (holder := area["holder"]) and not (
                    overlaps([epoch_claims.get((holder, area["epoch"]), (NEVER, 0))], *recent_span)
                    and history.has_claim(history.node_ids[holder], *recent_span)
                    or (holder, area["epoch"]) not in epoch_claims
                    and has_peer_grant(history, holder, area["epoch"], recent_span)):
                yield (holder, area["epoch"]), f"{label} names {holder}, which did not hold the epoch {area['epoch']}"
            if not holder and not status["source"] and area["state"] != "unknown":
                for master in history.area_masters[area["area"]]:
                    if all(history.has_claim(master, time, time + 20 * MILLISECOND)
                           for time in range(start - 300 * MILLISECOND, end, 20 * MILLISECOND)):
                        yield (master, start // 10**9), f"{label} omits the holder {history.node_names[master]}"


@deduplicate_violations
def check_area_states(history: History) -> KeyedViolations:
    """A status shows each stopped node, and is `protected` only without a failure."""
    for status, area in list_area_statuses(history):
        start, end, label = status["started_at"], status["ended_at"], history.format_request(status)
        alarms = get_alarms(area)
        if area["state"] == "protected" and (area["unprotected_zones"] or not area["holder"] or alarms - WARNINGS):
            yield "protected", f"{label} reads protected, which its other members contradict"
        unreachable_names = {item["name"] for item in area["unreachable_substations"]}
        for node in history.area_substations[area["area"]]:
            if (contains(history.down_spans[node], start - 450 * MILLISECOND, end)
                    and history.node_names[node] not in unreachable_names):
                yield node, f"{label} does not list {history.node_names[node]} as unreachable"
        for master in history.area_masters[area["area"]]:
            if history.is_stopped(master, start - MAX_STATUS_AGE, end) and "standby_unavailable" not in alarms:
                yield master, f"{label} lacks standby_unavailable for {history.node_names[master]}"


def find_unusable_substations(history: History, status: Request, area: int) -> set[int]:
    """Returns the substations that were stopped, or that no node of `area` could reach, since well before `status`."""
    start, end = status["started_at"] - MAX_STATUS_AGE, status["ended_at"]
    return {node for node in history.area_substations[area] if history.is_stopped(node, start, end)
            or all(history.is_cut(sender, node, start - 100 * MILLISECOND, end)
                   for sender in history.get_area_nodes(area) - {node})}


def get_order_list_span(status: Request) -> Span:
    return status["started_at"] - MAX_ORDER_LIST_AGE, status["ended_at"]


def find_covered_zones(history: History, area: int, inhibition: Inhibition, start: int, end: int) -> set[int]:
    return {zone.id for zone in history.zones
            if any(inhibition.covers_breaker(history, zone, item.terminal) for item in zone.breakers)
            and history.find_owning_area(zone.id, start, end) == area}


@deduplicate_violations
def check_unprotected_zones(history: History) -> KeyedViolations:
    inhibitions = find_inhibitions(history)
    for status, area in list_area_statuses(history):
        label, span = history.format_request(status), get_order_list_span(status)
        listed_zones = {zone["zone_id"] for zone in area["unprotected_zones"]}
        for node in find_unusable_substations(history, status, area["area"]):
            for zone in history.zones:
                if (history.find_owning_area(zone.id, *span) == area["area"] and zone.id not in listed_zones
                        and any(item.substation == node for item in zone.terminals)):
                    yield node, f"{label} shows {zone.name} as protected without {history.node_names[node]}"
        for inhibition in inhibitions:
            if inhibition.is_confirmed(*span):
                for zone_id in find_covered_zones(history, area["area"], inhibition, *span) - listed_zones:
                    yield inhibition.setting, (f"{label} shows {history.zones[zone_id].name} as protected despite the "
                                               f"{history.format_request(inhibition.order)}")


@deduplicate_violations
def check_active_orders(history: History) -> KeyedViolations:
    """A status lists each confirmed setting and no lifted one, unless it says that the orders are unknown."""
    setting_inhibitions: dict[Setting, list[Inhibition]] = defaultdict(list)
    for inhibition in find_inhibitions(history):
        setting_inhibitions[inhibition.setting].append(inhibition)
    for status, area in list_area_statuses(history):
        span = get_order_list_span(status)
        # A rollout's copy of an order has a reason that names the first one.
        listed_reasons = " ".join(order["reason"] for order in area["active_orders"])
        for setting, inhibitions in setting_inhibitions.items() if "orders_unknown" not in get_alarms(area) else ():
            if any(inhibition.order["reason"] in listed_reasons for inhibition in inhibitions):
                start = min(span[0], history.rollout_span[0]) if setting.is_area_wide() else span[0]
                if not any(inhibition.may_be_in_force(start, span[1]) for inhibition in inhibitions):
                    yield (setting, "lifted"), f"{history.format_request(status)} lists the lifted {setting}"
            elif any(inhibition.is_confirmed(*span) and find_covered_zones(history, area["area"], inhibition, *span)
                     for inhibition in inhibitions):
                yield (setting, "confirmed"), f"{history.format_request(status)} lacks the confirmed {setting}"


def check_last_orders(history: History) -> Iterator[str]:
    """The last status with a holder lists exactly the orders in force, also unconfirmed ones. Expects one area."""
    status = next((item for item in reversed(history.statuses) if item["areas"][0]["holder"]), None)
    if status is None:
        yield "no status names a holder"
        return
    listed_reasons = {order["reason"] for order in status["areas"][0]["active_orders"]}
    for inhibition in find_inhibitions(history):
        is_listed = inhibition.order["reason"] in listed_reasons
        if is_listed != inhibition.may_be_in_force(status["started_at"], status["started_at"]):
            yield f"is_listed is {is_listed} for the {history.format_request(inhibition.order)} in the last status"


def find_alarm_events(history: History) -> Iterator[tuple[Any, int]]:
    """Yields each clock step, and each long failure of a master's disk, with a node that it affects."""
    for event in history.events:
        is_long_disk_failure = (event.action in (DISK_STALL, DISK_FULL)
                                and (event.end or NEVER) - event.time >= ALARM_TIME)
        for node in event.targets:
            if (is_long_disk_failure and node in history.master_areas or event.action == CLOCK_STEP
                    and abs(history.get_clock_offset(node, event.time)) >= MILLISECOND):
                yield event, node


def check_alarms(history: History) -> Iterator[str]:
    for event, node in find_alarm_events(history):
        name, expected_alarm = history.node_names[node], EVENT_ALARMS[event.action]
        if abs(event.clock_offset) > MAX_DATAGRAM_AGE and "master" not in history.configs[node]:
            # The masters drop its heartbeats, and with them its alarm.
            name, expected_alarm = history.node_names[history.area_masters[0][0]], "datagrams_rejected"
        if not any(alarm["alarm"] == expected_alarm and name in alarm["nodes"] for status in history.statuses
                   if event.time <= status["ended_at"] and status["started_at"] <= event.time + ALARM_TIME
                   for area in status["areas"] for alarm in area["alarms"]):
            yield f"no status shows {expected_alarm} for {name} after {history.format_time(event.time)}"


def has_slow_second_route(history: History, name: str) -> bool:
    """The second network's routes are fixed detours. One that exceeds the deadline does so from the run's start."""
    first_failure_time = min((start for start, _ in history.failure_spans), default=NEVER)
    return 2 * history.scenario["network"]["delay_ms"][1] * MILLISECOND > DEADLINE and any(
        alarm["alarm"] == "network_b_failed" and name in alarm["nodes"] for status in history.statuses
        if status["started_at"] < history.description.started_at + RECOVERY_TIME
        and status["ended_at"] < first_failure_time
        for area in status["areas"] for alarm in area["alarms"])


def is_alarm_explained(history: History, status: Request, alarm: str, name: str) -> bool:
    """Returns whether the node `name` has a cause for `alarm` that is no present failure of the scenario."""
    if alarm == "network_b_failed":
        return has_slow_second_route(history, name)
    if alarm == "capacity_exceeded":
        return overlaps(history.failure_spans, status["started_at"] - ALARM_HOLD_TIME - MAX_STATUS_AGE,
                        status["ended_at"])
    if alarm == "config_mismatch":
        return bool(history.new_areas) and any(
            entry.verdict == CONFIG_MISMATCH and history.node_names[entry.substation] == name
            and status["started_at"] - ALARM_HOLD_TIME - MAX_STATUS_AGE < entry.time < status["ended_at"]
            for entry in history.commands)
    return alarm in LASTING_ALARMS or (alarm == "watchdog_failed" and history.watchdog_pause_count > 0)


def list_symptoms(history: History, status: Request, area: AreaStatus) -> set[str]:
    """Returns what `area` shows only during a failure."""
    symptoms = {f"the alarm {alarm['alarm']} for {name}" for alarm in area["alarms"] for name in alarm["nodes"]
                if not is_alarm_explained(history, status, alarm["alarm"], name)}
    symptoms |= {f"a zone with {zone['reason']} at {zone['substations']}"
                 for zone in area["unprotected_zones"] if zone["reason"] not in INHIBITIONS
                 and not history.is_moving(zone["zone_id"], status["started_at"], status["ended_at"])}
    fault_spans = ((period.start, period.end or NEVER) for fault in history.faults for period in fault.periods)
    if area["unsaved_decisions"] and not overlaps(fault_spans, status["started_at"] - 1000 * MILLISECOND,
                                                  status["ended_at"]):
        symptoms.add("unsaved decisions")
    return symptoms


def list_recovered_statuses(history: History) -> list[tuple[Request, AreaStatus]]:
    return [(status, area) for status, area in list_area_statuses(history)
            if not overlaps(history.failure_spans, status["started_at"] - RECOVERY_TIME, status["ended_at"])]


def check_recovery(history: History) -> Iterator[str]:
    """Every alarm and every unprotected zone ends once no node or network has had a failure for RECOVERY_TIME."""
    symptom_times = defaultdict(list)
    for status, area in list_recovered_statuses(history):
        for symptom in list_symptoms(history, status, area):
            symptom_times[area["area"], symptom].append(status["started_at"])
    for (area_index, symptom), times in sorted(symptom_times.items()):
        if len(times) > MAX_LINGERING_STATUS_COUNT:
            yield (f"area {area_index} shows {symptom} in {len(times)} statuses from {history.format_time(times[0])} "
                   f"to {history.format_time(times[-1])}")
