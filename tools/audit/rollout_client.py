"""The operator of a random scenario who moves zones to another area with `wabp rollout`.

The scenario restarts every node after each of DEPLOYMENT_TIMES_MS. So this client only copies the files, and the
launcher keeps control of every process.
"""

import json
import random
import shutil
import time
import tomllib
from pathlib import Path
from typing import Any

from .clients import Operator, Request, wait_for_seconds

DEPLOYMENT_TIMES_MS = (6000, 15_000)
# From the first restart of a deployment until its last one.
DEPLOYMENT_DURATION_MS = 3000
# Files are copied this long before the first restart.
COPY_MARGIN_MS = 500
RETRY_INTERVAL_S = 0.1
# The planner does not know the testbed's link emulator, grid simulator and outstations.
TESTBED_TABLES = ("equipment", "admin", "outstation")

# By node name and file name.
NodeFiles = dict[tuple[str, str], str]


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def read_node_files(directory: Path) -> NodeFiles:
    return {(path.parent.name, path.name): path.read_text() for path in directory.glob("nodes/*/*.toml")}


def write_node_files(directory: Path, files: NodeFiles) -> None:
    for (node_name, file_name), text in files.items():
        path = directory / "nodes" / node_name / f"{file_name}.new"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch(0o600)
        path.write_text(text)
        path.rename(path.with_suffix(""))


def restore_testbed_settings(text: str, original_text: str) -> str:
    config, original = tomllib.loads(text), tomllib.loads(original_text)
    addresses = {key: value for key, value in original["runtime"]["peers"][0].items() if key.startswith("address")}
    config["runtime"] = original["runtime"] | {"peers": [peer | addresses for peer in config["runtime"]["peers"]]}
    config |= {table: original[table] for table in TESTBED_TABLES if table in original}
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in config.items())


def list_area_configs(files: NodeFiles) -> list[dict[str, Any]]:
    return [tomllib.loads(text)["master"] for (node_name, file_name), text in sorted(files.items())
            if node_name.endswith("-primary") and file_name == "config.toml"]


def revise_areas(plan: dict[str, Any], generator: random.Random) -> None:
    """Moves a substation at a tie line to the other area, or else some tie lines."""
    grid, areas = plan["grid"], plan["areas"]
    ends = {branch["name"]: {grid["substations"][grid["buses"][bus]["substation"]]["name"] for bus in branch["buses"]}
            for branch in grid["branches"]}
    tie_lines = areas[0]["tie_lines"] + areas[1]["tie_lines"]
    candidates = sorted({end for line in tie_lines for end in ends[line]}.difference(
        *(area["witnesses"] + area["masters"] for area in areas)))
    if candidates and generator.random() < 0.5:
        substation = generator.choice(candidates)
        former, new = sorted(areas, key=lambda area: substation not in area["substations"])
        former["substations"].remove(substation)
        new["substations"].append(substation)
        for area in areas:
            area["tie_lines"] = [line for line in area["tie_lines"] if substation not in ends[line]]
        new["tie_lines"] += [line for line in ends
                             if substation in ends[line] and ends[line].intersection(former["substations"])]
    else:
        moved_lines = generator.sample(tie_lines, generator.randint((len(tie_lines) + 1) // 2, len(tie_lines)))
        for area in areas:
            area["tie_lines"] = [line for line in tie_lines if (line in area["tie_lines"]) != (line in moved_lines)]
    plan["constraints"].update(min_area_size=2, max_area_size=1000)


class RolloutClient:
    """Its constructor revises a copy of the run's plan, to which the operator then gives most orders."""

    def __init__(self, operator: Operator, seed: int, duration_ms: float) -> None:
        self.operator = operator
        self.generator = random.Random(seed)
        self.duration_ms = duration_ms
        self.steps: list[Request] = []
        self.directory = operator.run_directory.parent / "plan"
        self.original_files = read_node_files(operator.run_directory)
        self.write_revision()
        self.revised_files = read_node_files(self.directory)
        original_areas = {zone["id"]: zone["area"]
                          for config in list_area_configs(self.original_files) for zone in config["zones"]}
        # A zone that stays in its area is moved too if its inner breakers change theirs.
        self.moved_zones = [zone for config in list_area_configs(self.revised_files) for zone in config["zones"]
                            if zone["id"] in original_areas
                            and ("ownership_id" in zone or original_areas[zone["id"]] != zone["area"])]

    def write_revision(self) -> None:
        run_directory = self.operator.run_directory
        write_node_files(self.directory, self.original_files)
        shutil.copy(run_directory / "operator.key", self.directory)
        for name in self.operator.master_names:
            (self.directory / "nodes" / name / "data").symlink_to((run_directory / "nodes" / name / "data").resolve())
        plan = json.loads((run_directory / "plan.json").read_text())
        revise_areas(plan, self.generator)
        (self.directory / "plan.json").write_text(json.dumps(plan))
        result = self.operator.run_command(["plan", "--output", str(self.directory), "--verify"], path=self.directory)
        if "wabp rollout begin" not in result["stdout"]:
            raise RuntimeError(f"the revision moves no zone: {result['stdout']}{result['stderr']}")
        write_node_files(self.directory, {
            key: restore_testbed_settings(text, self.original_files[key])
            for key, text in read_node_files(self.directory).items() if key[1] == "config.toml"})

    def get_remaining_time_s(self, scenario_ms: float) -> float:
        return self.operator.start_time_s + scenario_ms / 1000 - time.monotonic()

    def run_step(self, step: str, is_killed: bool = False) -> bool:
        """Returns whether the step was confirmed."""
        self.steps.append(self.operator.run_command(
            ["rollout", step, "--timeout-ms", "1000", "--key", str(self.directory / "operator.key")],
            path=self.directory, timeout_s=self.generator.uniform(0.01, 0.2) if is_killed else None))
        return bool(self.steps[-1]["exit_status"] == 0)

    def repeat_step(self, step: str, until_ms: float) -> None:
        is_killed = self.generator.random() < 0.3
        while self.get_remaining_time_s(until_ms) > 0 and not self.run_step(step, is_killed):
            is_killed = False
            wait_for_seconds(RETRY_INTERVAL_S)

    def deploy_files(self, files: NodeFiles, at_ms: float) -> None:
        wait_for_seconds(self.get_remaining_time_s(at_ms - COPY_MARGIN_MS))
        write_node_files(self.operator.run_directory, files)
        # The next step may start while the last nodes restart.
        wait_for_seconds(self.get_remaining_time_s(at_ms + DEPLOYMENT_DURATION_MS + self.generator.uniform(-500, 2500)))

    def run_rollout(self) -> dict[str, Any]:
        """Returns the steps, and the zones and the areas of both plans."""
        first_ms, second_ms = DEPLOYMENT_TIMES_MS
        variant = self.generator.choice(["commit", "commit", "without_begin", "early_abort", "abort", "killed_commit"])
        wait_for_seconds(self.get_remaining_time_s(self.generator.uniform(1500, 3000)))
        first_steps: dict[str, list[str]] = {"without_begin": [], "early_abort": ["begin", "abort", "begin"]}
        for step in first_steps.get(variant, ["begin"]):
            self.repeat_step(step, first_ms - 2000)
            wait_for_seconds(self.generator.uniform(0, 0.5))
        self.deploy_files(self.revised_files, first_ms)
        if variant == "killed_commit":
            self.run_step("commit", is_killed=True)
        if variant in ("abort", "killed_commit") and (self.directory / "running").exists():
            if variant == "killed_commit":
                self.run_step("abort")
            self.deploy_files(self.original_files, second_ms)
            self.repeat_step("abort", self.duration_ms - 1500)
        else:
            self.repeat_step("commit", self.duration_ms - 1500)
        return {"steps": self.steps, "new_areas": [(zone["id"], zone["area"]) for zone in self.moved_zones],
                "areas": [[config["area"] for config in list_area_configs(files)]
                          for files in (self.original_files, self.revised_files)]}
