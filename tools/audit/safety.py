"""P1, P2, P5 and P6. Each check yields its violations."""

from bisect import bisect_right
from collections import Counter, defaultdict
from operator import attrgetter, itemgetter
from typing import Any, Iterator

from .formats import MILLISECOND, Window
from .history import NEVER, TRIPPING_VERDICTS, History, is_in_period, is_window_of_period, parse_window

TRIP_TRANSFER_TIME = 100 * MILLISECOND
MAX_GRANT_AGE = 600 * MILLISECOND


def find_evidence_delivery(history: History, execution: Any, masters: tuple[int, ...]) -> int:
    """Returns when the last record that `execution` requires had reached one of `masters`, byte for byte."""
    records = {int.from_bytes(tagged.record[:4], "little"): tagged.record for tagged in execution.records}
    deliveries = history.capture.record_deliveries
    return max(min(deliveries.get((required.substation, master, execution.tick, records.get(required.terminal, b"")),
                                  NEVER) for master in masters)
               for required in history.zones[execution.window.zone].terminals)


def check_evidence(history: History) -> Iterator[str]:
    for execution in history.executions:
        delivered_at = find_evidence_delivery(history, execution, history.get_masters(execution.window.zone))
        if delivered_at > history.get_true_time(execution):
            yield f"{history.format_window(execution.window)} was executed on a record that no master had received"


def check_frames(history: History) -> Iterator[str]:
    """A frame never changes: each terminal has one record for each tick on which an execution rests."""
    records = {(tick, record) for _, _, tick, record in history.capture.record_deliveries}
    for (tick, terminal), count in Counter((tick, record[:4]) for tick, record in records).items():
        if count > 1:
            yield f"terminal {int.from_bytes(terminal, 'little')} has {count} records for {history.format_time(tick)}"


def check_epochs(history: History) -> Iterator[str]:
    commands = history.capture.delivered["Command"] + history.capture.delivered["StagedDecision"]
    for execution in history.executions:
        time = history.get_true_time(execution)
        masters = history.get_masters(execution.window.zone)
        epochs = [epoch for (sender, master, epoch), sent_at in history.capture.epoch_reports.items()
                  if sender == execution.substation and master in masters and sent_at < time]
        if execution.epoch != max([execution.current_epoch, *epochs]):
            yield f"{history.format_window(execution.window)} was executed under the stale epoch {execution.epoch}"
        if not any((command.receiver, command.content.window, command.content.epoch)
                   == (execution.substation, execution.window, execution.epoch) and command.captured_at <= time
                   for command in commands):
            yield f"{history.format_window(execution.window)} was executed without a delivered command"


def check_trip_signals(history: History) -> Iterator[str]:
    results = [(entry.window, entry) for entry in history.executions]
    results += [(message.window, message.result) for message in history.capture.sent["Acknowledgement"]]
    times = defaultdict(set)
    for window, result in results:
        for breaker in history.zones[window.zone].breakers:
            if result.verdict in TRIPPING_VERDICTS and breaker.substation == result.substation:
                times[breaker.terminal].add((result.substation, result.time))
    for trip in history.trips:
        if all(abs(trip.time - history.to_true_time(*item)) > TRIP_TRANSFER_TIME for item in times[trip.breaker]):
            yield f"breaker {trip.breaker} tripped at {history.format_time(trip.time)} without an execution"


def check_conflicts(history: History) -> Iterator[str]:
    decisions = [command.content for command in history.capture.delivered["Command"]] + history.executions
    for fault in history.faults:
        for period in fault.periods:
            received = {(decision.window, frozenset(decision.breakers)) for decision in decisions
                        if decision.window.zone == fault.zone and is_in_period(period, decision.tick)}
            if len(received) > 1:
                yield f"the fault at {history.format_time(period.start)} has the decisions {received}"
    for (_, window), count in Counter((entry.substation, entry.window) for entry in history.executions).items():
        if count > 1:
            yield f"one substation executed {history.format_window(window)} {count} times"


def find_refusal_times(history: History) -> dict[Window, int]:
    """A refusal is final from its logged time, or from the first answer that showed it to an operator."""
    refusals = [(entry.window, history.to_true_time(entry.reporter, entry.time)) for entry in history.refusals]
    first_rows = {row["id"]: (row, answer["ended_at"])
                  for answer in sorted(history.answers, key=itemgetter("ended_at"), reverse=True)
                  for row in answer["decisions"] if row["outcome"] == "refused"}
    refusals += [(parse_window(row), time) for row, time in first_rows.values()]
    times: dict[Window, int] = {}
    for window, time in refusals:
        times[window] = min(time, times.get(window, NEVER))
    return times


def check_refusals(history: History) -> Iterator[str]:
    for window, refused_at in find_refusal_times(history).items():
        periods = [period for fault in history.faults for period in fault.periods
                   if fault.zone == window.zone and is_window_of_period(period, window)]
        for entry in history.executions:
            if (entry.window.zone == window.zone and any(is_in_period(item, entry.tick) for item in periods)
                    and history.get_true_time(entry) > refused_at):
                yield f"{history.format_window(entry.window)} was executed after its refusal"


def has_quorum(history: History, receiver: int, epoch: int, instant: int, received_by: int) -> bool:
    delivered = history.capture.delivered_grants[receiver, epoch]
    start, end = (bisect_right(delivered, time, key=attrgetter("captured_at"))
                  for time in (min(instant, received_by) - MAX_GRANT_AGE, received_by))
    grantors = set()
    witness_sets = set()
    for grant in reversed(delivered[start:end]):
        if grant.start <= instant < grant.end:
            grantors.add(grant.sender)
            witness_sets.add((tuple(grant.witnesses.members), tuple(grant.witnesses.previous_members)))
            if any(all(2 * len(grantors.intersection(members)) > len(members) for members in lists if members)
                   for lists in witness_sets):
                return True
    return False


def has_peer_grant(history: History, receiver: int, master: int, epoch: int, instant: int, received_by: int) -> bool:
    for grant in history.capture.delivered["PeerGrant"]:
        if grant.receiver == receiver and grant.start <= instant < grant.end and grant.captured_at <= received_by:
            area = history.description.areas[grant.area]
            if {grant.sender, master} == {area.primary, area.standby} and epoch > grant.retired_epoch:
                return True
    return False


def has_authority(history: History, receiver: int, master: int, epoch: int, instant: int, received_by: int) -> bool:
    return (has_quorum(history, receiver, epoch, instant, received_by)
            or has_peer_grant(history, receiver, master, epoch, instant, received_by))


def check_issuers(history: History) -> Iterator[str]:
    for command in history.capture.sent["Command"]:
        if not has_authority(history, command.sender, command.sender, command.content.epoch, command.sent_at,
                             command.captured_at):
            yield f"node {command.sender} commanded at {history.format_time(command.sent_at)} without a quorum"
    for entry in history.executions:
        time = history.get_true_time(entry)
        if entry.was_staged and not has_authority(history, entry.substation, entry.master, entry.epoch,
                                                  entry.issued_at, time):
            yield f"node {entry.substation} released {history.format_window(entry.window)} without a quorum"


def check_peer_grants(history: History) -> Iterator[str]:
    """A master neither claims authority nor has a decision issued in an interval that it granted to its peer."""
    intervals: dict[tuple[int, int], int] = defaultdict(int)
    retirements = set()
    # A watchdog has its own socket, so the capture has its grants only as deliveries.
    for grant in history.capture.sent["PeerGrant"] + history.capture.delivered["PeerGrant"]:
        intervals[grant.sender, grant.start] = max(intervals[grant.sender, grant.start], grant.end)
        retirements.add((grant.sender, grant.start, grant.retired_epoch))
    uses = {(bid.sender, bid.epoch, bid.sent_at, bid.held_until - 1)
            for bid in history.capture.sent["Bid"] if bid.holds_authority}
    uses |= {(command.sender, command.content.epoch, command.sent_at, command.sent_at)
             for command in history.capture.sent["Command"]}
    uses |= {(entry.master, entry.epoch, entry.issued_at, entry.issued_at) for entry in history.executions}
    for granter, start, retired_epoch in sorted(retirements):
        end = intervals[granter, start]
        if any(master == granter and start <= last_at and (first_at < end or epoch <= retired_epoch)
               for master, epoch, first_at, last_at in uses):
            yield f"node {granter} used authority despite its peer grant from {history.format_time(start)}"


def check_witnesses(history: History) -> Iterator[str]:
    """No witness grants one instant to both masters, even across its restart. An epoch's parity names its master."""
    grants = {(grant.start, grant.end, grant.area, grant.sender, grant.epoch % 2)
              for grant in history.capture.sent["Grant"] if grant.start < grant.end}
    granted_until: dict[tuple[int, int, int], int] = defaultdict(int)
    overlaps = set()
    for start, end, area, witness, parity in sorted(grants):
        if start < granted_until[area, witness, 1 - parity]:
            overlaps.add(f"node {witness} granted {history.format_time(start)} to both masters")
        granted_until[area, witness, parity] = max(granted_until[area, witness, parity], end)
    yield from sorted(overlaps)


def check_exclusion(history: History) -> Iterator[str]:
    """Compares the intervals that the masters claimed, and the instants at which they commanded, on their clocks."""
    claims = [(bid.area, bid.sent_at, bid.held_until, bid.sender)
              for bid in history.capture.sent["Bid"] if bid.holds_authority]
    claims += [(entry.area, entry.issued_at, entry.issued_at, entry.master) for entry in history.executions]
    held_until: dict[int, int] = defaultdict(int)
    for area_index, start, end, master in sorted(claims):
        area = history.description.areas[area_index]
        if start < held_until[area.standby if master == area.primary else area.primary]:
            yield f"both masters of area {area_index} held authority at {history.format_time(start)}"
        held_until[master] = max(held_until[master], end)


def check_rising_epochs(history: History) -> Iterator[str]:
    """Each new epoch that a master claims, and each that `wabp status` shows, is above the area's earlier ones."""
    claims = dict.fromkeys((bid.area, bid.epoch) for bid in history.capture.sent["Bid"] if bid.holds_authority)
    shown = [(index, area["epoch"]) for status in history.statuses for index, area in enumerate(status["areas"])
             if area["holder"]]
    for source, epochs in (("a bid", claims), ("a status", shown)):
        highest_epochs: dict[int, int] = defaultdict(int)
        for area_index, epoch in epochs:
            if epoch < highest_epochs[area_index]:
                yield f"{source} of area {area_index} has the epoch {epoch} after {highest_epochs[area_index]}"
            highest_epochs[area_index] = max(highest_epochs[area_index], epoch)


def is_healthy(history: History, execution: Any) -> bool:
    zone = history.zones[execution.window.zone]
    faults = [fault for fault in history.faults if (
        fault.zone == zone.id if execution.window.stage == 1 else fault.stuck_breaker == zone.terminals[0].terminal)]
    return not any(is_in_period(period, execution.tick) for fault in faults for period in fault.periods)


def check_selectivity(history: History) -> Iterator[str]:
    for execution in history.executions:
        zone = history.zones[execution.window.zone]
        is_first_stage = execution.window.stage == 1
        if is_healthy(history, execution):
            yield f"{history.format_window(execution.window)} was healthy"
        if set(execution.breakers) != {item.terminal for item in (zone.terminals if is_first_stage else zone.breakers)}:
            yield f"{history.format_window(execution.window)} has the unexpected breakers {execution.breakers}"
