#!/usr/bin/python3
"""Moves tie lines, substations and whole areas back and forth with `wabp rollout`, under `wabp run` with faults.

Blocks race with each step. Commands and nodes are killed, disks are emptied, and rollouts are aborted. The promise
checker knows only the first plan, so this script judges the breakers' trips against the confirmed blocks itself.
"""

import argparse
import copy
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

from grid_change_benchmark import read_configs, restore_testbed_settings
from rolling_benchmark import RollingOperator, add_run_options, format_scenario, operate_run

ARMING_LIMIT_S = 2
# The error of the scenario's start time, which is derived from a decision's window.
TIME_TOLERANCE_S = 0.02
ABORT_POINTS = ["killed_begin", "begin", "deployment", "killed_commit"]


@dataclass
class Block:
    """A confirmed block of a line, or of its breaker in `substation`."""
    line: str
    substation: str | None
    confirmed_at: float
    reversed_at: float = float("inf")


@dataclass
class Results:
    blocks: list[Block] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    arming_times_s: list[float] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    first_decision: dict[str, Any] = field(default_factory=dict)


class ZoneMover:
    def __init__(self, operator: RollingOperator, seed: int, results: Results) -> None:
        self.operator = operator
        self.program = operator.program_directory / "wabp"
        self.directory = operator.run_directory
        self.random = random.Random(seed)
        self.results = results
        self.original_configs = read_configs(self.directory)
        self.original_plan = json.loads((self.directory / "plan.json").read_text())
        self.deployed_files = self.read_files(self.directory)
        self.active_blocks: dict[tuple[str, str | None], Block] = {}
        self.lines: list[str] = []

    @staticmethod
    def read_files(directory: Path) -> dict[str, tuple[str, str]]:
        return {node.name: ((node / "config.toml").read_text(), (node / "keys.toml").read_text())
                for node in (directory / "nodes").iterdir()}

    def run_order(self, *arguments: str, timeout_s: float | None = None) -> bool:
        """Kills the command after `timeout_s`. Returns whether it has exited with status 0."""
        command = [str(self.program), *arguments, str(self.directory), "--key",
                   str(self.directory / "operator.key")]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            self.results.counts["killed commands"] += 1
            return False
        with (self.directory / "orders.txt").open("a") as log:
            log.write(f"{time.time():.3f} {' '.join(arguments)}: {result.returncode}\n{result.stdout}{result.stderr}")
        return result.returncode == 0

    def toggle_block(self, line: str, substation: str | None, delay_s: float) -> None:
        time.sleep(delay_s)
        target = ("--zone", line) if substation is None else ("--breaker", f"{substation}/{line}")
        self.results.counts["orders"] += 1
        if block := self.active_blocks.pop((line, substation), None):
            block.reversed_at = time.time()
            self.run_order("unblock", *target)
        elif self.run_order("block", *target):
            self.active_blocks[line, substation] = Block(line, substation, time.time())
            self.results.blocks.append(self.active_blocks[line, substation])

    def list_line_ends(self, line: str) -> list[str]:
        grid = self.original_plan["grid"]
        branch = next(branch for branch in grid["branches"] if branch["name"] == line)
        return [grid["substations"][grid["buses"][bus]["substation"]]["name"] for bus in branch["buses"]]

    def run_step(self, step: str, is_killed: bool = False) -> bool:
        """Runs `wabp rollout` beside an order on a moved line."""
        line = self.random.choice(self.lines)
        racer = threading.Thread(target=self.toggle_block, args=(
            line, self.random.choice([None, self.list_line_ends(line)[0]]), self.random.uniform(0, 0.3)))
        racer.start()
        time.sleep(0.1)
        started_at = time.monotonic()
        is_confirmed = self.run_order("rollout", step, timeout_s=self.random.uniform(0.05, 0.4) if is_killed else None)
        if is_confirmed and step != "begin":
            self.check_arming(step, started_at)
        racer.join()
        return is_confirmed

    def repeat_step(self, step: str) -> None:
        if not any(self.run_step(step) for _ in range(5)):
            raise RuntimeError(f"`wabp rollout {step}` failed 5 times; see {self.directory / 'orders.txt'}")

    def fetch_unprotected_zones(self) -> list[dict[str, Any]]:
        """Asks with the deployed files, and omits blocked zones."""
        status = subprocess.run([self.program, "status", self.directory / "hosts", "--json"],
                                capture_output=True).stdout
        return [zone for area in json.loads(status)["areas"] for zone in area["unprotected_zones"]
                if zone["reason"] != "operator_block"]

    def check_arming(self, step: str, started_at: float) -> None:
        while (zones := self.fetch_unprotected_zones()) and time.monotonic() < started_at + 3 * ARMING_LIMIT_S:
            time.sleep(0.02)
        self.results.counts[f"{step}s"] += 1
        self.results.arming_times_s.append(time.monotonic() - started_at)
        if self.results.arming_times_s[-1] > ARMING_LIMIT_S:
            self.results.failures.append(f"{step} took {self.results.arming_times_s[-1]:.2f} s to arm {zones[:1]}")

    def check_pending_zones(self) -> None:
        deadline = time.monotonic() + 3 * ARMING_LIMIT_S
        while (reasons := {zone["reason"] for zone in self.fetch_unprotected_zones()}) != {"rollout_awaits_commit"}:
            if time.monotonic() > deadline:
                self.results.failures.append(f"before a commit, the unprotected zones read {reasons}")
                return
            time.sleep(0.05)

    def restart_node(self, name: str, is_killed: bool = False) -> None:
        """Stops the node, and starts it with its deployed files if it has any."""
        if process := self.operator.daemons.pop(name, None):
            (process.kill if is_killed else process.terminate)()
            self.operator.wait_for_exit(process)
        host_directory = self.directory / "hosts" / name
        if name not in self.deployed_files:
            shutil.rmtree(host_directory, ignore_errors=True)
            return
        data_directory = self.directory / "nodes" / name / "data"
        if is_killed and self.random.random() < 0.5:
            self.results.counts["lost disks"] += 1
            for file in data_directory.glob("log.sqlite*"):
                file.unlink()
        self.write_host_files(name)
        with (host_directory / "output.log").open("a") as output:
            program = "wabp-master" if name.startswith("area") else "wabp-substation"
            self.operator.track_daemon(name, subprocess.Popen(
                [self.operator.program_directory / program, host_directory / "config.toml"], stderr=output))
        time.sleep(0.5 if name.startswith("area") else 0.1)

    def write_host_files(self, name: str) -> None:
        host_directory = self.directory / "hosts" / name
        host_directory.mkdir(parents=True, exist_ok=True)
        for file, text in zip(("config.toml", "keys.toml"), self.deployed_files[name]):
            (host_directory / file).touch(0o600)
            (host_directory / file).write_text(text)
        # The planner moves the directory of a node that it removes.
        data_directories = [self.directory / "nodes" / name / "data", *self.directory.glob(f"retired/{name}*/data")]
        (host_directory / "data").unlink(missing_ok=True)
        (host_directory / "data").symlink_to(
            data_directories[0] if data_directories[0].exists() else max(data_directories[1:], key=os.path.getmtime))

    def deploy_files(self, directory: Path) -> None:
        old_files, self.deployed_files = self.deployed_files, self.read_files(directory)
        for name in sorted(old_files | self.deployed_files):
            if old_files.get(name) != self.deployed_files.get(name):
                self.restart_node(name)
        self.results.counts["killed nodes"] += 1
        self.restart_node(self.random.choice(sorted(self.deployed_files)), is_killed=True)

    def draw_areas(self) -> list[dict[str, Any]]:
        """Returns the areas of a revision of the original plan, and selects the lines to block."""
        areas: list[dict[str, Any]] = copy.deepcopy(self.original_plan["areas"])
        kind = self.random.choice(["tie_lines", "substation", "merge"])
        tie_lines = areas[0]["tie_lines"] + areas[1]["tie_lines"]
        ends = [end for line in tie_lines for end in self.list_line_ends(line)
                if all(end not in area["witnesses"] + area["masters"] for area in areas)]
        self.lines = tie_lines[:2]
        if kind == "merge":
            self.lines = areas[1]["tie_lines"][:2] or self.lines
            areas[0].update(substations=areas[0]["substations"] + areas.pop()["substations"], tie_lines=[])
        elif kind == "substation" and ends:
            moved = self.random.choice(ends)
            former, new = sorted(areas, key=lambda area: moved not in area["substations"])
            former["substations"].remove(moved)
            new["substations"].append(moved)
            self.lines = [branch["name"] for branch in self.original_plan["grid"]["branches"]
                          if moved in self.list_line_ends(branch["name"]) and branch["kind"] == "line"]
            for area in areas:
                area["tie_lines"] = [line for line in area["tie_lines"] if line not in self.lines]
            new["tie_lines"] += [line for line in self.lines
                                 if set(self.list_line_ends(line)) & set(former["substations"])]
        else:
            areas[0]["tie_lines"], areas[1]["tie_lines"] = areas[1]["tie_lines"], areas[0]["tie_lines"]
        self.results.counts[f"revisions: {kind}"] += 1
        return areas

    def revise_plan(self, areas: list[dict[str, Any]]) -> None:
        plan = json.loads((self.directory / "plan.json").read_text())
        plan["areas"] = areas
        plan["constraints"].update(min_area_size=2, max_area_size=1000)
        (self.directory / "plan.json").write_text(json.dumps(plan))
        old_files = self.read_files(self.directory)
        result = subprocess.run([self.program, "plan", "--verify", self.directory, "--output", self.directory],
                                capture_output=True, text=True)
        if "wabp rollout begin" not in result.stdout:
            raise RuntimeError(result.stdout + result.stderr)
        for name, files in self.read_files(self.directory).items():
            if files != old_files.get(name):
                restore_testbed_settings(self.directory / "nodes" / name / "config.toml", self.original_configs[name])

    def attempt_rollout(self, abort_point: str | None) -> bool:
        """Returns whether the rollout was committed."""
        if abort_point == "killed_begin":
            self.run_step("begin", is_killed=True)
        else:
            self.repeat_step("begin")
        if abort_point not in ("killed_begin", "begin"):
            self.deploy_files(self.directory)
            self.check_pending_zones()
        if abort_point is None:
            self.repeat_step("commit")
        elif abort_point == "killed_commit":
            self.run_step("commit", is_killed=True)
        if not (self.directory / "running").exists():
            return True
        if abort_point == "killed_commit":
            self.run_step("abort")
        self.deploy_files(self.directory / "running")
        self.repeat_step("abort")
        return False

    def run_rollouts(self) -> None:
        for name in self.deployed_files:
            self.write_host_files(name)
        while not (decisions := json.loads(self.operator.run_command("decisions", "--json"))["decisions"]):
            time.sleep(0.2)
        self.results.first_decision = decisions[-1]
        # Leaves time for one revision and its reversal.
        while time.monotonic() < self.operator.end_time - 60:
            for areas in (self.draw_areas(), self.original_plan["areas"]):
                self.revise_plan(areas)
                if self.random.random() < 0.5 or not self.attempt_rollout(self.random.choice(ABORT_POINTS)):
                    self.attempt_rollout(None)


def judge_trips(faults: list[dict[str, Any]], results: Results) -> None:
    first_fault = next(fault for fault in faults if fault["element"] == results.first_decision["zone"])
    time_zero = datetime.fromisoformat(results.first_decision["time"]).timestamp() - first_fault["at_ms"] / 1000
    for fault in faults:
        results.counts["faults"] += 1
        results.counts["faults that wabp tripped"] += bool(fault["tripped_breakers"])
        fault_time = time_zero + fault["at_ms"] / 1000
        for block in results.blocks:
            # A trip can follow its fault by a window's length.
            is_in_force = block.confirmed_at + TIME_TOLERANCE_S < fault_time < block.reversed_at - 0.1
            if block.line == fault["element"] and is_in_force:
                results.counts["faults under a confirmed block"] += 1
                if any(f" at bus {block.substation or ''}" in breaker for breaker in fault["tripped_breakers"]
                       if breaker.startswith(block.line)):
                    results.failures.append(f"{fault['at_ms']} ms: tripped {fault['tripped_breakers']} despite {block}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_options(parser)
    parser.set_defaults(faults_per_second=1, seconds=240)
    arguments = parser.parse_args()
    arguments.output = arguments.output.resolve()
    tie_faults = "".join(f'{{at_ms = {500 + 250 * area}, action = "fault", element = "tie_line", area = {area}, '
                         f'repeat = {2 * arguments.seconds - 2}, every_ms = 500}}, ' for area in range(2))
    results = Results()
    operate_run(arguments, format_scenario(arguments, "{substations = 14, areas = 2}", tie_faults),
                lambda operator: ZoneMover(operator, arguments.seed, results).run_rollouts())
    judge_trips(json.loads((arguments.output / "report.json").read_text())["faults"], results)
    print(*results.failures, dict(results.counts), f"{len(results.blocks)} confirmed blocks", sep="\n")
    print(f"armed after {statistics.median(results.arming_times_s):.2f} s in the median, and "
          f"{max(results.arming_times_s):.2f} s at most")
    return 1 if results.failures else 0


if __name__ == "__main__":
    sys.exit(main())
