"""Everything that was recorded of one run."""

import gzip
import json
import sqlite3
import tomllib
from bisect import bisect_left
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from operator import attrgetter
from pathlib import Path
from typing import Any

from .capture import Capture, pack_address
from .clients import RECORDING_VERSION, Request
from .formats import MILLISECOND, Decoder, Window, decode_entries
from .outstation_client import Point
from .rollout_client import COPY_MARGIN_MS, DEPLOYMENT_TIMES_MS
from .timeline import NEVER, RESTART, Timeline

EXECUTED, BLOCKED, PARTLY_BLOCKED, SHADOW, TRIP_OUTPUT_FAILED, INTERRUPTED = 0, 11, 12, 13, 15, 16
CONFIG_MISMATCH = 6
# The command was valid and a breaker may have tripped, but the fault is not on time.
INCOMPLETE_VERDICTS = (TRIP_OUTPUT_FAILED, INTERRUPTED)
TRIPPING_VERDICTS = (EXECUTED, PARTLY_BLOCKED, *INCOMPLETE_VERDICTS)
INHIBITED_VERDICTS = (BLOCKED, PARTLY_BLOCKED, SHADOW)
WABP_ORIGIN = 1
BREAKER_FAILURE_STAGE, DEAD_STATION_STAGE = 2, 3
DEADLINE = 15 * MILLISECOND
FILTER_MEMORY = 21 * MILLISECOND
CHECKPOINT_INTERVAL = 32 * MILLISECOND
WINDOW_LENGTH = 90 * MILLISECOND
BREAKER_FAILURE_TIMEOUT = 120 * MILLISECOND
# How the launcher reports a process that was replaced.
CLEAN_EXIT_TEXT = "exited with status 0"


@dataclass
class LogImage:
    """A node's log from before a restart or, with the time NEVER, from the end of the run."""

    node: int
    time: int
    entries: dict[bytes, Any]


def read_log(path: Path) -> dict[bytes, Any]:
    """Returns no entries for a node that was stopped before it had created its log."""
    try:
        with closing(sqlite3.connect(path.resolve().as_uri() + "?mode=ro", uri=True)) as database:
            return decode_entries(b"".join(row[0][12:] for row in database.execute("SELECT entry FROM records")))
    except sqlite3.Error:
        return {}


def parse_window(row: dict[str, Any]) -> Window:
    zone, stage, tick = map(int, row["id"].split("-"))
    return Window(zone, stage, tick * MILLISECOND)


def parse_time(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000) * MILLISECOND


def has_answer(query: Request) -> bool:
    return bool(query["stdout"] and query["exit_status"] in (0, 1))


def parse_answers(queries: list[Request], command: str) -> list[Request]:
    """Returns each answered query of `command`, with the members of its answer."""
    return [json.loads(query["stdout"]) | query for query in queries
            if query["arguments"][0] == command and has_answer(query)]


class History(Timeline):
    def __init__(self, directory: Path) -> None:
        self.run_directory = directory / "run"
        parts = [Decoder(gzip.decompress(path.read_bytes()), "I").read_value("Run")
                 for path in self.run_directory.glob("record/*.record")]
        super().__init__(next(part.description for part in parts if part.description),
                         [event for part in parts for event in part.events])
        self.report = json.loads((self.run_directory / "report.json").read_text())
        self.zones = self.description.zones
        self.area_masters = [(area.primary, area.standby) for area in self.description.areas]
        self.master_areas = {master: area for area, masters in enumerate(self.area_masters) for master in masters}
        self.faults = [fault for part in parts for fault in part.faults]
        self.trips = [trip for part in parts for trip in part.trips if trip.origin == WABP_ORIGIN]
        self.instrument_failures = [failure for part in parts for failure in part.instrument_failures]
        self.unexpected_exits: list[str] = [message for part in parts for message in part.unexpected_exits]
        self.configs = [tomllib.loads((self.run_directory / "nodes" / name / "config.toml").read_text())
                        for name in self.node_names]
        self.text_logs = [(self.run_directory / "nodes" / name / "output.log").read_text(errors="replace")
                          for name in self.node_names]
        self.trip_delays: dict[int, int] = {
            zone["id"]: zone["settings"]["trip_delay_ms"] * MILLISECOND
            for master in self.master_areas for zone in self.configs[master]["master"]["zones"]}
        self.read_requests(directory / "requests.json")
        self.read_logs([archive for part in parts for archive in part.archives])
        self.read_capture(directory / "capture.pcap")

    def read_requests(self, path: Path) -> None:
        recording = json.loads(path.read_text())
        if recording["version"] != RECORDING_VERSION:
            raise ValueError(f"{path} has version {recording['version']}; expected {RECORDING_VERSION}")
        self.scenario = tomllib.loads(recording["scenario"])
        self.add_reported_events(self.report["events"], self.scenario["event"])
        self.dead_station_delay: int = self.scenario.get("protection", {}).get("dead_station_delay_ms", 0) * MILLISECOND
        self.exit_status: int = recording["exit_status"]
        self.is_random: bool = recording["is_random"]
        self.is_clock_elastic: bool = recording["is_clock_elastic"]
        self.replacement_count: int = recording["replacement_count"]
        self.watchdog_pause_count: int = recording["watchdog_pause_count"]
        self.shed_counts: dict[str, int] = recording["shed_counts"]
        self.options: list[str] = recording["options"]
        self.exports: dict[str, Any] = recording["exports"]
        self.orders = [order for order in recording["orders"] if order["is_authorized"]]
        self.unauthorized_orders = [order for order in recording["orders"] if not order["is_authorized"]]
        self.outstation_points: dict[str, list[Point]] = recording["outstation_points"]
        self.metric_samples: dict[str, list[dict[str, Any]]] = recording["metric_samples"]
        self.read_rollout(recording["rollout"] or {"steps": [], "new_areas": [], "areas": [
            [self.configs[primary]["master"]["area"] for primary, _ in self.area_masters]]})
        queries = recording["queries"]
        self.answers = parse_answers(queries, "decisions")
        self.statuses = parse_answers(queries, "status")
        self.explanations = parse_answers(queries, "explain")
        self.audit = parse_answers(queries, "audit")[-1]
        # A row that was listed can have been merged into another before it is explained.
        self.failed_queries = [query for query in queries
                               if not has_answer(query) and query["arguments"][0] != "explain"]
        self.final_answer = [answer for answer in self.answers if not answer["source"]][-1]
        self.final_rows = self.final_answer["decisions"]

    def read_rollout(self, rollout: dict[str, Any]) -> None:
        self.rollout_steps: list[Request] = rollout["steps"]
        # By moved zone.
        self.new_areas: dict[int, int] = dict(rollout["new_areas"])
        # By area: its `[master.area]` table in each plan.
        self.area_configs: list[tuple[dict[str, Any], ...]] = list(zip(*rollout["areas"]))
        # By area: the ends of the zones that it has in every plan, so with the far ends of tie lines.
        self.area_substations = [
            {item.substation for zone in self.zones if self.get_zone_areas(zone.id) == {area}
             for item in zone.terminals} for area in range(len(self.area_masters))]
        self.rollout_span = (NEVER, NEVER)
        if steps := self.rollout_steps:
            first_copy_time = self.from_scenario_ms(DEPLOYMENT_TIMES_MS[0] - COPY_MARGIN_MS)
            self.rollout_span = (min(steps[0]["started_at"], first_copy_time),
                                 steps[-1]["ended_at"] if steps[-1]["exit_status"] == 0 else NEVER)

    def read_logs(self, archives: list[Any]) -> None:
        self.images = sorted((LogImage(archive.log.node, archive.time, decode_entries(archive.log.entries))
                              for archive in archives), key=lambda image: image.time)
        self.images += [LogImage(node, NEVER, read_log(self.run_directory / "nodes" / name / "data/log.sqlite"))
                        for node, name in enumerate(self.node_names)]
        entries = {key: entry for image in self.images for key, entry in image.entries.items()}.values()
        self.commands = [entry for entry in entries if entry.schema == "CommandEntry"]
        self.executions = [entry for entry in self.commands if entry.verdict in TRIPPING_VERDICTS]
        self.decisions = [entry for entry in entries if entry.schema == "DecisionEntry"]
        self.refusals = [entry for entry in entries if entry.schema == "RefusalEntry"]
        self.epoch_masters = {entry.epoch: self.node_names[entry.master] for entry in self.commands}
        self.window_areas: dict[Window, int] = {entry.window: self.master_areas[entry.master]
                                                for entry in self.decisions + self.commands + self.executions}

    def read_capture(self, path: Path) -> None:
        addresses = {pack_address(config["runtime"][key]): node for node, config in enumerate(self.configs)
                     for key in ("listen_address", "listen_address_b") if key in config["runtime"]}
        self.capture = Capture(path, addresses, {entry.tick for entry in self.executions},
                               self.to_true_time if self.is_clock_elastic else None)
        self.claim_times: dict[int, list[int]] = defaultdict(list)
        for bid in sorted(self.capture.get_claims(), key=attrgetter("captured_at")):
            self.claim_times[bid.sender].append(bid.captured_at)
        self.first_command_times = {message.content.window: message.captured_at
                                    for _, message in reversed(self.capture.transmitted_decisions)}

    def get_zone_areas(self, zone: int) -> set[int]:
        """Returns the areas of `zone` in every plan."""
        return {self.zones[zone].area, self.new_areas.get(zone, self.zones[zone].area)}

    def find_owning_area(self, zone: int, start: int, end: int) -> int | None:
        """Returns None if a rollout was moving `zone` at some instant from `start` to `end`."""
        if zone not in self.new_areas or end < self.rollout_span[0]:
            return int(self.zones[zone].area)
        if start <= self.rollout_span[1]:
            return None
        return self.new_areas[zone] if self.rollout_steps[-1]["arguments"][1] == "commit" else self.zones[zone].area

    def is_moving(self, zone: int, start: int, end: int) -> bool:
        return self.find_owning_area(zone, start, end) is None

    def get_window_area(self, window: Window) -> int:
        """Returns the area that decided `window`, or else the one that owned its zone before or after the rollout."""
        area = self.window_areas.get(window, self.find_owning_area(window.zone, window.start, window.start))
        return int(self.zones[window.zone].area if area is None else area)

    def get_masters(self, window: Window) -> tuple[int, int]:
        return self.area_masters[self.get_window_area(window)]

    def get_area_nodes(self, area: int) -> set[int]:
        """Returns its nodes in any plan, with the far ends of tie lines."""
        return {node for config in self.area_configs[area]
                for key in ("masters", "substations", "tie_substations") for node in config[key]}

    def get_queried_areas(self, query: Request) -> list[int]:
        return [self.master_areas[self.node_ids[query["source"]]]] if query["source"] else list(
            range(len(self.area_masters)))

    def get_breaker(self, terminal: int) -> int:
        """A breaker between two elements has two terminals, and the id of the first."""
        return int(self.description.terminal_breakers[terminal]) if self.description.terminal_breakers else terminal

    def find_breaker(self, label: str) -> int:
        """`label` is `SUBSTATION/TERMINAL`, with the terminal's id or name."""
        substation, terminal = label.split("/", 1)
        return self.get_breaker(next(
            item["id"] for item in self.configs[self.node_ids[substation]]["substation"]["terminals"]
            if terminal in (str(item["id"]), item["name"])))

    def get_failed_breaker(self, zone: int) -> int:
        return self.get_breaker(self.zones[zone].terminals[0].terminal)

    def get_required_terminals(self, window: Window) -> list[Any]:
        zone = self.zones[window.zone]
        return list(zone.breakers if window.stage == DEAD_STATION_STAGE else zone.terminals)

    def get_local_breakers(self, zone: int, substation: int) -> list[int]:
        return [item.terminal for item in self.zones[zone].breakers if item.substation == substation]

    def get_true_time(self, command: Any) -> int:
        return self.to_true_time(command.substation, command.time, self.first_command_times.get(command.window, NEVER))

    def has_claim(self, master: int, start: int, end: int) -> bool:
        return bisect_left(self.claim_times[master], start) < bisect_left(self.claim_times[master], end)

    def get_restart_time(self, image: LogImage) -> int:
        """Returns the time of the event for which `image` was copied. On a busy host, the copy is much later."""
        return self.find_last_event_time(image.node, RESTART, image.time + MILLISECOND) or image.time

    def get_next_image(self, node: int, time: int) -> LogImage:
        return next(image for image in self.images if image.node == node and image.time >= time)

    def get_logged_windows(self, node: int) -> set[Window]:
        return {entry.window for entry in self.get_next_image(node, NEVER).entries.values()
                if entry.schema in ("DecisionEntry", "CommandEntry")}

    def format_window(self, window: Window) -> str:
        return f"{self.zones[window.zone].name} at {self.format_time(window.start)}"

    def format_request(self, request: Request) -> str:
        source = f" of {request['source']}" if request["source"] else ""
        return (f"{request['arguments'][0]}{source}{' over HTTP' if request['is_http'] else ''} from "
                f"{self.format_time(request['started_at'])} to {self.format_time(request['ended_at'])}")


def is_in_period(period: Any, time: int) -> bool:
    return bool(period.start - MILLISECOND <= time <= (period.end or NEVER) + FILTER_MEMORY)


def is_window_of_period(period: Any, window: Window) -> bool:
    """During other disturbances, a window starts up to one checkpoint interval before inception."""
    return is_in_period(period, window.start) or is_in_period(period, window.start + CHECKPOINT_INTERVAL)
