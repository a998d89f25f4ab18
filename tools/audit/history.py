"""Everything that was recorded of one run."""

import gzip
import json
import sqlite3
import tomllib
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from .capture import Capture, pack_address
from .formats import MILLISECOND, Decoder, Window, decode_entries
from .recorder import UNKNOWN_KEY_NAME

EXECUTED, BLOCKED, PARTLY_BLOCKED, SHADOW, TRIP_OUTPUT_FAILED, INTERRUPTED = 0, 11, 12, 13, 15, 16
# The command was valid and a breaker may have tripped, but the fault is not on time.
INCOMPLETE_VERDICTS = (TRIP_OUTPUT_FAILED, INTERRUPTED)
TRIPPING_VERDICTS = (EXECUTED, PARTLY_BLOCKED, *INCOMPLETE_VERDICTS)
INHIBITED_VERDICTS = (BLOCKED, PARTLY_BLOCKED, SHADOW)
WABP_ORIGIN = 1
KILL, RESTART, PAUSE, CLOCK_STEP, CLOCK_DRIFT, DISK_STALL, DISK_FULL = range(7)
# The highest exit status of each query that comes with an answer.
QUERY_EXIT_STATUSES = {"decisions": 1, "audit": 1, "status": 1}
NEVER = 2**63
FILTER_MEMORY = 21 * MILLISECOND
CHECKPOINT_INTERVAL = 32 * MILLISECOND
WINDOW_LENGTH = 90 * MILLISECOND
# How the launcher reports a process that was replaced.
CLEAN_EXIT_TEXT = "exited with status 0"


@dataclass
class LogImage:
    node: int
    time: int
    entries: dict[bytes, Any]


def read_log(path: Path) -> dict[bytes, Any]:
    with closing(sqlite3.connect(path.resolve().as_uri() + "?mode=ro", uri=True)) as database:
        return decode_entries(b"".join(row[0][12:] for row in database.execute("SELECT entry FROM records")))


def parse_window(row: dict[str, Any]) -> Window:
    zone, stage, tick = map(int, row["id"].split("-"))
    return Window(zone, stage, tick * MILLISECOND)


def parse_time(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000) * MILLISECOND


def has_answer(query: dict[str, Any]) -> bool:
    return bool(query["stdout"] and 0 <= query["exit_status"] <= QUERY_EXIT_STATUSES[query["arguments"][0]])


def parse_answers(queries: list[dict[str, Any]], command: str) -> list[dict[str, Any]]:
    return [query | json.loads(query["stdout"]) for query in queries
            if query["arguments"][0] == command and has_answer(query)]


class History:
    def __init__(self, directory: Path) -> None:
        recording = json.loads((directory / "requests.json").read_text())
        self.exit_status: int = recording["exit_status"]
        self.replacement_count: int = recording["replacement_count"]
        self.shed_counts: dict[str, int] = recording["shed_counts"]
        self.options: list[str] = recording["options"]
        self.exports: dict[str, Any] = recording["exports"]
        queries = [request for request in recording["requests"] if request["arguments"][0] in QUERY_EXIT_STATUSES]
        orders = [request for request in recording["requests"] if request["arguments"][0] not in QUERY_EXIT_STATUSES]
        self.unauthorized_orders = [order for order in orders if order["arguments"][-1].endswith(UNKNOWN_KEY_NAME)]
        self.orders = [order for order in orders if order not in self.unauthorized_orders]
        self.answers = parse_answers(queries, "decisions")
        self.statuses = parse_answers(queries, "status")
        self.audit_trail = [row for answer in parse_answers(queries, "audit") for row in answer["orders"]]
        self.rejected_orders = [row for answer in parse_answers(queries, "audit") for row in answer["rejected_orders"]]
        self.failed_queries = [query for query in queries if not has_answer(query)]
        final_answer = [answer for answer in self.answers if not answer["arguments"][1].endswith(".toml")][-1]
        self.final_rows = final_answer["decisions"]
        self.final_gaps = final_answer["gaps"]
        self.report = json.loads((directory / "run/report.json").read_text())
        parts = [Decoder(gzip.decompress(path.read_bytes()), "I").read_value("Run")
                 for path in directory.glob("run/record/*.record")]
        self.description = next(part.description for part in parts if part.description)
        self.zones = self.description.zones
        self.faults = [fault for part in parts for fault in part.faults]
        self.trips = [trip for part in parts for trip in part.trips if trip.origin == WABP_ORIGIN]
        self.events = [event for part in parts for event in part.events]
        self.clock_events = [event for event in self.events if event.action in (CLOCK_STEP, CLOCK_DRIFT)]
        self.instrument_failures = [failure for part in parts for failure in part.instrument_failures]
        self.unexpected_exits: list[str] = [message for part in parts for message in part.unexpected_exits]
        self.images = sorted((LogImage(archive.log.node, archive.time, decode_entries(bytes(archive.log.entries)))
                              for part in parts for archive in part.archives), key=lambda image: image.time)
        addresses = {}
        self.configs: list[dict[str, Any]] = []
        for node, name in enumerate(self.description.node_names):
            config = tomllib.loads((directory / "run/nodes" / name / "config.toml").read_text())
            self.configs.append(config)
            addresses[pack_address(config["runtime"]["listen_address"])] = node
            self.images.append(LogImage(node, NEVER, read_log(directory / "run/nodes" / name / "data/log.sqlite")))
        entries = {key: entry for image in self.images for key, entry in image.entries.items()}.values()
        self.commands = [entry for entry in entries if entry.schema == "CommandEntry"]
        self.executions = [entry for entry in self.commands if entry.verdict in TRIPPING_VERDICTS]
        self.decisions = [entry for entry in entries if entry.schema == "DecisionEntry"]
        self.refusals = [entry for entry in entries if entry.schema == "RefusalEntry"]
        self.capture = Capture(directory / "capture.pcap", addresses, {entry.tick for entry in self.executions})

    def get_masters(self, zone: int) -> tuple[int, int]:
        area = self.description.areas[self.zones[zone].area]
        return area.primary, area.standby

    def get_local_breakers(self, command: Any) -> list[int]:
        return [item.terminal for item in self.zones[command.window.zone].breakers
                if item.substation == command.substation]

    def get_clock_offset(self, node: int, time: int) -> int:
        return sum(event.clock_offset + round((min(time, event.end or NEVER) - event.time) * event.drift_ppm / 1e6)
                   for event in self.clock_events if node in event.targets and event.time <= time)

    def to_true_time(self, node: int, node_time: int) -> int:
        """Returns the latest instant at which the clock of `node` showed `node_time`."""
        starts = [event.time for event in self.clock_events if node in event.targets]
        times = []
        for start, end in zip([0, *sorted(starts)], [*sorted(starts), NEVER]):
            time = node_time
            for _ in range(3):  # Converges, because a drift is far below 1.
                time = node_time - self.get_clock_offset(node, min(max(time, start), end - 1))
            if start <= time < end:
                times.append(time)
        return max(times, default=node_time)

    def get_true_time(self, command: Any) -> int:
        return self.to_true_time(command.substation, command.time)

    def were_both_disks_replaced(self, masters: tuple[int, int], start: int) -> bool:
        return any(event.is_disk_replaced and set(masters) <= set(event.targets) and event.time > start
                   for event in self.events)

    def was_only_copy_lost(self, masters: tuple[int, int], time: int) -> bool:
        """Returns whether a master ran alone from `time` until it failed, and returned without its disk."""
        def find_next_time(node: int, *actions: int) -> int:
            return min((event.time for event in self.events
                        if event.action in actions and node in event.targets and event.time > time), default=NEVER)

        return any(self.is_down(peer, time, time)
                   and find_next_time(master, KILL, RESTART) <= find_next_time(peer, RESTART)
                   and self.is_disk_replaced(master, time, find_next_time(master, RESTART))
                   for master, peer in (masters, masters[::-1]))

    def is_disk_replaced(self, node: int, start: int, end: int) -> bool:
        return any(event.is_disk_replaced and node in event.targets and start <= event.time <= end
                   for event in self.events)

    def find_last_event_time(self, node: int, action: int, end: int) -> int:
        return max((event.time for event in self.events
                    if event.action == action and node in event.targets and event.time <= end), default=0)

    def is_down(self, node: int, start: int, end: int) -> bool:
        """Returns whether `node` was down or restarted at some instant from `start` to `end`."""
        restarted_at = self.find_last_event_time(node, RESTART, end)
        return restarted_at >= start or restarted_at < self.find_last_event_time(node, KILL, end)

    def get_next_image(self, node: int, time: int) -> LogImage:
        return next(image for image in self.images if image.node == node and image.time >= time)

    def get_logged_windows(self, node: int, time: int = NEVER) -> set[Window]:
        return {entry.window for entry in self.get_next_image(node, time).entries.values()
                if entry.schema in ("DecisionEntry", "CommandEntry")}

    def format_time(self, time: int) -> str:
        return f"{(time - self.description.started_at) / MILLISECOND:.3f} ms"

    def format_window(self, window: Window) -> str:
        return f"{self.zones[window.zone].name} at {self.format_time(window.start)}"


def is_in_period(period: Any, time: int) -> bool:
    return bool(period.start - MILLISECOND <= time <= (period.end or NEVER) + FILTER_MEMORY)


def is_window_of_period(period: Any, window: Window) -> bool:
    """During other disturbances, a window starts up to one checkpoint interval before inception."""
    return is_in_period(period, window.start) or is_in_period(period, window.start + CHECKPOINT_INTERVAL)
