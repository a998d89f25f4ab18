"""P5, and the availability of a holder. Each check yields its violations."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from operator import attrgetter
from typing import Iterator, NamedTuple

from .formats import MILLISECOND
from .history import History
from .timeline import Span, overlaps
from .violations import KeyedViolations, deduplicate_violations

MAX_GRANT_AGE = 600 * MILLISECOND
MAX_CLAIM_LENGTH = 100 * MILLISECOND
RECOVERY_TIME = 700 * MILLISECOND


class AuthorityUse(NamedTuple):
    """A claim, or the instant of a command, on the clock of `master`. It excludes `end`."""

    start: int
    end: int
    master: int
    epoch: int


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


def has_clock_error(history: History, area: int) -> bool:
    return any(map(history.has_clock_error, history.get_area_nodes(area)))


def list_checked_areas(history: History) -> list[int]:
    """P5 assumes clocks within their bound. A scripted scenario has only clock errors under which it still holds."""
    return [area for area in range(len(history.area_masters))
            if not (history.is_random and has_clock_error(history, area))]


def list_authority_uses(history: History, area: int) -> list[AuthorityUse]:
    uses = {AuthorityUse(bid.sent_at, bid.held_until, bid.sender, bid.epoch) for bid in history.capture.get_claims()}
    uses |= {AuthorityUse(command.sent_at, command.sent_at + 1, command.sender, command.content.epoch)
             for command in history.capture.sent["Command"]}
    uses |= {AuthorityUse(entry.issued_at, entry.issued_at + 1, entry.master, entry.epoch)
             for entry in history.executions}
    return sorted(use for use in uses if use.master in history.area_masters[area])


@deduplicate_violations
def check_peer_grants(history: History) -> KeyedViolations:
    """A master uses no authority in an interval that it or its watchdog granted, and no retired epoch afterwards."""
    grant_ends: dict[tuple[int, int, int], int] = defaultdict(int)
    for grant in history.capture.sent["PeerGrant"]:
        key = (grant.sender, grant.start, grant.retired_epoch)
        grant_ends[key] = max(grant_ends[key], grant.end)
    for area in list_checked_areas(history):
        area_uses = list_authority_uses(history, area)
        for (granter, start, retired_epoch), end in grant_ends.items():
            if granter in history.area_masters[area] and any(
                    use.master == granter and start < use.end and (use.start < end or use.epoch <= retired_epoch)
                    for use in area_uses[bisect_left(area_uses, start - MAX_CLAIM_LENGTH, key=attrgetter("start")):]):
                yield (granter, start), (f"{history.node_names[granter]} used authority despite its peer grant from "
                                         f"{history.format_time(start)} to {history.format_time(end)}")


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


def to_true_use(history: History, use: AuthorityUse) -> AuthorityUse:
    offset = use.start - history.to_true_time(use.master, use.start, use.start)
    return use._replace(start=use.start - offset, end=use.end - offset)


@deduplicate_violations
def check_exclusion(history: History) -> KeyedViolations:
    """Compares the masters' uses of authority in true time or, if a clock exceeds its bound, on their clocks."""
    for area in list_checked_areas(history):
        uses = list_authority_uses(history, area)
        if not has_clock_error(history, area):
            uses = sorted(to_true_use(history, use) for use in uses)
        held_until: dict[int, int] = defaultdict(int)
        for use in uses:
            if use.start < held_until[sum(history.area_masters[area]) - use.master]:
                yield use.epoch, f"both masters of area {area} held authority at {history.format_time(use.start)}"
            held_until[use.master] = max(held_until[use.master], use.end)


@deduplicate_violations
def check_rising_epochs(history: History) -> KeyedViolations:
    """No claim, and no status of all masters, has an epoch below that of an earlier one."""
    claims = [(bid.captured_at, bid.captured_at, bid.area, bid.epoch) for bid in history.capture.get_claims()]
    shown = [(status["started_at"], status["ended_at"], area["area"], area["epoch"]) for status in history.statuses
             for area in status["areas"] if area["holder"] and not status["source"]]
    for source, observations in (("a bid", claims), ("a status", shown)):
        first_ends: dict[tuple[int, int], int] = {}
        last_starts: dict[tuple[int, int], int] = {}
        for start, end, area, epoch in observations:
            first_ends[area, epoch] = min(first_ends.get((area, epoch), end), end)
            last_starts[area, epoch] = max(last_starts.get((area, epoch), start), start)
        for (area, epoch), start in last_starts.items():
            if area in list_checked_areas(history) and any(other_area == area and other_epoch > epoch and end < start
                                                           for (other_area, other_epoch), end in first_ends.items()):
                yield (area, epoch), (f"{source} of area {area} has the epoch {epoch} at {history.format_time(start)}, "
                                      "after a higher one")


def list_blocking_failures(history: History, area: int) -> list[Span]:
    """Returns every failure but the outage of one master."""
    primary_spans, standby_spans = (history.down_spans[master] for master in history.area_masters[area])
    spans = [span for span in history.failure_spans if span not in primary_spans + standby_spans]
    spans += [(max(first[0], second[0]), min(first[1], second[1]))
              for first in primary_spans for second in standby_spans if overlaps([first], *second)]
    return spans + [(event.time, event.time + RECOVERY_TIME)
                    for node in history.get_area_nodes(area) for event in history.clock_events[node]]


def check_availability(history: History) -> Iterator[str]:
    """An area has a holder within RECOVERY_TIME once a master runs and no other failure lasts."""
    for area, masters in enumerate(history.area_masters):
        start, end = history.description.started_at, history.description.ended_at
        times = sorted(time for master in masters for time in history.claim_times[master] if start < time < end)
        for first, last in zip([start, *times], [*times, end]):
            if (last - first >= RECOVERY_TIME and not has_clock_error(history, area)
                    and not overlaps(list_blocking_failures(history, area), last - RECOVERY_TIME, last)):
                yield f"area {area} had no holder from {history.format_time(first)} to {history.format_time(last)}"
