"""P3: the logs, and the answers about saved decisions. Each check yields its violations."""

from collections import defaultdict
from typing import Iterator

from .clients import MAX_HTTP_ROW_COUNT, Request
from .formats import MILLISECOND, Window
from .history import EXECUTED, History, parse_window
from .timeline import KILL, NEVER, RESTART
from .violations import KeyedViolations, deduplicate_violations

# From a restart event until the launcher has replaced the disk.
RESTART_TIME = 100 * MILLISECOND
STARTUP_TIME = 500 * MILLISECOND
REPLICATION_TIME = 3100 * MILLISECOND


def is_truncated(answer: Request) -> bool:
    return answer["is_http"] and len(answer["decisions"]) >= MAX_HTTP_ROW_COUNT


def check_restarts(history: History) -> Iterator[str]:
    for image in history.images:
        if image.time != NEVER and not history.is_disk_replaced(image.node, history.get_restart_time(image),
                                                                image.time + RESTART_TIME):
            if lost := image.entries.keys() - history.get_next_image(image.node, image.time + 1).entries.keys():
                yield f"{history.node_names[image.node]} lost {len(lost)} entries at {history.format_time(image.time)}"


def check_reissues(history: History) -> Iterator[str]:
    breaker_sets = defaultdict(set)
    for decision in history.decisions + [message.content for _, message in history.capture.transmitted_decisions]:
        breaker_sets[decision.window].add(frozenset(decision.breakers))
    for window, sets in breaker_sets.items():
        if len(sets) > 1:
            yield f"{history.format_window(window)} has the breaker sets {sets}"


def check_replication(history: History) -> Iterator[str]:
    """Each decision in a master's final log, and each execution in a substation's, is in both masters' final logs."""
    windows = {master: history.get_logged_windows(master) for master in history.master_areas}
    executed_windows = {entry.window for image in history.images if image.time == NEVER
                        for entry in image.entries.values()
                        if entry.schema == "CommandEntry" and entry.verdict == EXECUTED}
    for window in sorted(executed_windows.union(*windows.values())):
        for master in history.get_masters(window):
            if window.start < history.description.ended_at - REPLICATION_TIME and window not in windows[master]:
                yield f"the final log of {history.node_names[master]} lacks {history.format_window(window)}"


def count_lost_copies(history: History, window: Window, end: int) -> int:
    return sum(history.is_disk_replaced(master, window.start, end) for master in history.get_masters(window))


def must_list_saved_decision(history: History, answer: Request, window: Window) -> bool:
    """A master that was refilled before its peer's disk was lost still has the decision."""
    masters = history.get_masters(window)
    lost_count = count_lost_copies(history, window, answer["ended_at"] + RESTART_TIME)
    is_lost = lost_count == 2 and (history.is_random or history.were_both_disks_replaced(masters, window.start))
    # Either area of a moving zone can have saved it.
    areas = history.get_zone_areas(window.zone) if history.is_moving(window.zone, window.start, window.start) else {
        history.get_window_area(window)}
    return (areas.issubset(history.get_queried_areas(answer)) and not is_lost
            and (answer["logs_merged"] or not (lost_count or answer["errors"])))


@deduplicate_violations
def check_saved_answers(history: History) -> KeyedViolations:
    """A saved row is in every later answer for its area whose logs can have it. A decision keeps its breakers."""
    saved_rows: dict[Window, tuple[int, Request]] = {}
    for answer in history.answers:
        rows = {parse_window(row): row for row in answer["decisions"]}
        for window, (saved_at, saved_row) in saved_rows.items():
            is_listed = window in rows and saved_row["breakers"] in ([], rows[window]["breakers"])
            if (saved_at < answer["started_at"] and not is_listed and not is_truncated(answer)
                    and must_list_saved_decision(history, answer, window)):
                yield window, (f"{history.format_request(answer)}, with logs_merged {answer['logs_merged']}, lacks the "
                               f"saved {saved_row['outcome']} row for {history.format_window(window)}")
        for window, row in rows.items():
            if row["saved"]:
                saved_rows.setdefault(window, (answer["ended_at"], row))
    logged_windows = {master: history.get_logged_windows(master) for master in history.master_areas}
    for window, (_, row) in saved_rows.items():
        if (row["outcome"] not in ("refused", "cleared_by_main")
                and must_list_saved_decision(history, history.final_answer, window)
                and any(window not in logged_windows[master] for master in history.get_masters(window))):
            yield window, f"the saved decision for {history.format_window(window)} is not in both final logs"


@deduplicate_violations
def check_recovery_answers(history: History) -> KeyedViolations:
    """A master that restarted while its peer was down gives no merged answer until the peer has returned."""
    for answer in history.answers:
        if answer["source"] and answer["logs_merged"]:
            master = history.node_ids[answer["source"]]
            peer = sum(history.area_masters[history.master_areas[master]]) - master
            restarted_at = history.find_last_event_time(master, RESTART, answer["started_at"] - STARTUP_TIME)
            if (history.find_last_event_time(peer, RESTART, answer["ended_at"])
                    < history.find_last_event_time(peer, KILL, restarted_at)):
                yield (master, restarted_at), f"{history.format_request(answer)} has logs_merged before a merge"
