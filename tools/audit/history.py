"""Everything that was recorded of one run."""

import gzip
import json
import sqlite3
import tomllib
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .capture import Capture, pack_address
from .formats import MILLISECOND, Decoder, Window, decode_entries

EXECUTED = 0
WABP_ORIGIN = 1
KILL = 0
RESTART = 1
NEVER = 2**63
FILTER_MEMORY = 21 * MILLISECOND
CHECKPOINT_INTERVAL = 32 * MILLISECOND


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


class History:
    def __init__(self, directory: Path) -> None:
        recording = json.loads((directory / "requests.json").read_text())
        self.exit_status: int = recording["exit_status"]
        self.orders = [request for request in recording["requests"] if request["arguments"][0] != "decisions"]
        self.answers = [request | json.loads(request["stdout"]) for request in recording["requests"]
                        if request["arguments"][0] == "decisions" and request["exit_status"] == 0]
        self.failed_queries = [request for request in recording["requests"]
                               if request["arguments"][0] == "decisions" and request["exit_status"] != 0]
        self.final_rows = [answer["decisions"] for answer in self.answers
                           if not answer["arguments"][1].endswith(".toml")][-1]
        self.report = json.loads((directory / "run/report.json").read_text())
        parts = [Decoder(gzip.decompress(path.read_bytes()), "I").read_value("Run")
                 for path in directory.glob("run/record/*.record")]
        self.description = next(part.description for part in parts if part.description)
        self.zones = self.description.zones
        self.faults = [fault for part in parts for fault in part.faults]
        self.trips = [trip for part in parts for trip in part.trips if trip.origin == WABP_ORIGIN]
        self.events = [event for part in parts for event in part.events]
        self.unexpected_exits: list[str] = [message for part in parts for message in part.unexpected_exits]
        self.images = sorted((LogImage(archive.log.node, archive.time, decode_entries(bytes(archive.log.entries)))
                              for part in parts for archive in part.archives), key=lambda image: image.time)
        addresses = {}
        for node, name in enumerate(self.description.node_names):
            config = tomllib.loads((directory / "run/nodes" / name / "config.toml").read_text())
            addresses[pack_address(config["runtime"]["listen_address"])] = node
            self.images.append(LogImage(node, NEVER, read_log(directory / "run/nodes" / name / "data/log.sqlite")))
        entries = {key: entry for image in self.images for key, entry in image.entries.items()}.values()
        self.executions = [entry for entry in entries if entry.schema == "CommandEntry" and entry.verdict == EXECUTED]
        self.decisions = [entry for entry in entries if entry.schema == "DecisionEntry"]
        self.refusals = [entry for entry in entries if entry.schema == "RefusalEntry"]
        self.capture = Capture(directory / "capture.pcap", addresses, {entry.tick for entry in self.executions})

    def get_masters(self, zone: int) -> tuple[int, int]:
        area = self.description.areas[self.zones[zone].area]
        return area.primary, area.standby

    def get_clock_offset(self, node: int, time: int) -> int:
        return sum(event.clock_offset for event in self.events if node in event.targets and event.time <= time)

    def to_true_time(self, node: int, node_time: int) -> int:
        """Returns the latest instant at which the clock of `node` showed `node_time`."""
        offsets = {0} | {self.get_clock_offset(node, event.time) for event in self.events}
        return max((node_time - offset for offset in offsets
                    if self.get_clock_offset(node, node_time - offset) == offset), default=node_time)

    def is_disk_replaced(self, node: int, start: int, end: int) -> bool:
        return any(event.is_disk_replaced and node in event.targets and start <= event.time <= end
                   for event in self.events)

    def find_last_event_time(self, node: int, action: int, end: int) -> int:
        return max((event.time for event in self.events
                    if event.action == action and node in event.targets and event.time <= end), default=0)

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
