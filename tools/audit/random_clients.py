"""The clients of a random scenario, which send random queries and orders concurrently."""

import json
import os
import random
import signal
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable

from .clients import Operator, wait_for_seconds
from .rollout_client import RolloutClient

# No order starts this close to the scenario's end.
END_MARGIN_S = 0.2
EXPLAINED_ROW_COUNT = 15

Task = Callable[[random.Random], None]


def find_watchdogs(process_id: int) -> list[int]:
    """Returns the ids of the wabp-watchdog processes that descend from `process_id`."""
    try:
        if Path(f"/proc/{process_id}/comm").read_text().strip() == "wabp-watchdog":
            return [process_id]
        child_ids = [int(child) for path in Path(f"/proc/{process_id}/task").glob("*/children")
                     for child in path.read_text().split()]
    except OSError:
        return []
    return [watchdog_id for child_id in child_ids for watchdog_id in find_watchdogs(child_id)]


class RandomClients:
    def __init__(self, operator: Operator, duration_ms: float, rollout: RolloutClient | None) -> None:
        self.operator = operator
        self.rollout = rollout
        self.end_time_s = operator.start_time_s + duration_ms / 1000 - END_MARGIN_S
        self.configs = [tomllib.loads(operator.get_config_path(name).read_text())["master"]
                        for name in operator.master_names]
        self.watchdog_pause_count = 0

    def is_running(self) -> bool:
        return time.monotonic() < self.end_time_s and self.operator.is_running()

    def list_tasks(self, has_orders: bool, pauses_watchdogs: bool) -> list[Task]:
        tasks: list[Task] = [self.query_status, self.query_history]
        if has_orders:
            tasks += [self.toggle_setting, self.toggle_setting, self.send_action]
        return [*tasks, self.pause_watchdog] if pauses_watchdogs else tasks

    def repeat_task(self, task: Task, seed: int) -> None:
        generator = random.Random(seed)
        while self.is_running():
            task(generator)

    def query_status(self, generator: random.Random) -> None:
        self.operator.send_query("status", source=generator.choice([None, *self.operator.master_names]))
        wait_for_seconds(0.1)

    def query_history(self, generator: random.Random) -> None:
        self.operator.query_decisions_over_http(generator.choice(self.operator.master_names))
        query = self.operator.send_query("decisions")
        if query["exit_status"] == 0 and (rows := json.loads(query["stdout"])["decisions"]):
            self.operator.send_query("explain", generator.choice(rows[:EXPLAINED_ROW_COUNT])["id"])
        wait_for_seconds(0.3)

    def draw_zone(self, generator: random.Random) -> dict[str, Any]:
        """Few targets make concurrent orders on one setting likely."""
        zones: list[dict[str, Any]] = generator.choice(self.configs)["zones"]
        if self.rollout and generator.random() < 0.7:
            zones = self.rollout.moved_zones
        return generator.choice([zone for zone in zones if zone["kind"] in ("line", "bus")][:8] + zones[:6])

    def draw_directory(self, generator: random.Random) -> Path | None:
        """During a rollout, some orders are given with the deployed files instead of the revised plan."""
        return self.rollout.directory if self.rollout and generator.random() < 0.8 else None

    def draw_setting(self, generator: random.Random) -> tuple[list[str], list[str], bool]:
        """Returns the arguments that set and that lift a setting, and whether it inhibits a whole area."""
        zone = self.draw_zone(generator)
        breaker = generator.choice(zone["breakers"])
        area_target = ["--area", str(zone["area"])]
        targets: list[list[str]] = [["--zone", str(zone["id"])],
                                    ["--breaker", f"s{breaker['substation']:04d}/{breaker['terminal']}"],
                                    area_target, []]
        target = generator.choices(targets, weights=[40, 35, 13, 12])[0]
        if not target:
            return ["shadow", "on", *area_target], ["shadow", "off", *area_target], True
        return ["block", *target], ["unblock", *target], target == area_target

    def toggle_setting(self, generator: random.Random) -> None:
        set_arguments, lift_arguments, is_area_wide = self.draw_setting(generator)
        self.operator.send_order(set_arguments, path=self.draw_directory(generator))
        wait_for_seconds(generator.choice([0, 0.3, 1, 3]) * (0.3 if is_area_wide else 1))
        if self.is_running() and (is_area_wide or generator.random() < 0.8):
            self.operator.send_order(lift_arguments, path=self.draw_directory(generator))
        wait_for_seconds(generator.uniform(0, 1))

    def send_action(self, generator: random.Random) -> None:
        wait_for_seconds(generator.uniform(0.5, 3))
        if self.is_running():
            self.operator.send_order([generator.choice(["handover", "test-trip"]),
                                      "--area", str(generator.choice(self.configs)["area"]["id"])])

    def pause_watchdog(self, generator: random.Random) -> None:
        """Stops one of the run's watchdogs without its master, which no scenario action does."""
        wait_for_seconds(generator.uniform(0, 0.1))
        if watchdog_ids := find_watchdogs(self.operator.run.pid):
            with suppress(ProcessLookupError), os.fdopen(os.pidfd_open(generator.choice(watchdog_ids))) as process:
                signal.pidfd_send_signal(process.fileno(), signal.SIGSTOP)
                self.watchdog_pause_count += 1
                wait_for_seconds(generator.choice([0.002, 0.005, 0.02, 0.045, 0.08]))
                signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)
