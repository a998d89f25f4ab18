"""One seeded sequence of revisions, with the checks after each."""

import collections
import copy
import json
import random
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

from block_tracker import BlockTracker
from grid_editor import GridEditor
from physical_grid import Line, Node, PhysicalGrid, Settings
from station_files import StationFile, Table, check_condition

DEFAULT_PICKUP_MILLI_PU = 200
PLAN_OPTIONS = ["--min-master-distance-km", "0", "--effort", "0.01"]


def remove_names(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: remove_names(item) for key, item in value.items() if key != "name"}
    return [remove_names(item) for item in value] if isinstance(value, list) else value


class RevisionSequence:
    # No master runs.
    revision_options = ["--skip-block-check"]
    # Beside 1 each for one and for two areas.
    unchanged_area_count_weight = 8

    def __init__(self, seed: int, directory: Path, program_directory: Path, first_program_directory: Path) -> None:
        self.generator = random.Random(seed)
        self.directory = directory
        self.plan_directory = directory / "plan"
        self.program_directory = program_directory
        self.counts: collections.Counter[str] = collections.Counter()
        self.grid = PhysicalGrid()
        self.area_count = 1
        self.default_delay_ms = self.generator.choice([0, 100])
        self.retired_names: dict[int, list[str]] = collections.defaultdict(list)
        self.devices_by_id: dict[tuple[str, int], str] = {}
        # By station: the device of each trip output, and the number of inputs.
        self.booleans: dict[int, list[str]] = collections.defaultdict(list)
        self.input_counts: dict[int, int] = {}
        # The devices that a file has lacked since the stations were last wired.
        self.removed_devices: set[str] = set()
        GridEditor(self.grid, self.generator).create_stations()
        result = self.plan_grid(self.grid, self.plan_directory, ["--trip-delay-ms", str(self.default_delay_ms)],
                                first_program_directory)
        check_condition(result.returncode < 2, result.stderr)
        self.files = self.read_files()
        self.check_ids()
        self.block_tracker = BlockTracker(self.grid, self.files.values())
        self.wire_stations()

    def plan_grid(self, grid: PhysicalGrid, output_directory: Path, options: list[str],
                  program_directory: Path | None = None) -> subprocess.CompletedProcess[str]:
        grid.write_tables(self.directory / "grid", self.generator)
        arguments = ["plan", self.directory / "grid", "--output", output_directory, *PLAN_OPTIONS, *options]
        return self.run_program(arguments, program_directory)

    def run_program(self, arguments: list[Any],
                    program_directory: Path | None = None) -> subprocess.CompletedProcess[str]:
        command = [(program_directory or self.program_directory) / "wabp", *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        with open(self.directory / "commands.log", "a") as log:
            print(*command, "\n", result.stdout, result.stderr, file=log)
        check_condition(result.returncode in (0, 1, 2), f"wabp exited with {result.returncode}: {result.stderr}")
        return result

    def read_files(self) -> dict[int, StationFile]:
        paths = [path for path in sorted(self.plan_directory.glob("nodes/*/config.toml"))
                 if not path.parent.name.startswith("area")]
        return {file.station: file for file in (StationFile(path, self.grid) for path in paths)}

    def read_directory(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.plan_directory.rglob("*") if path.is_file()}

    def wire_stations(self) -> None:
        self.removed_devices -= {device for file in self.files.values() for names in file.names.values()
                                 for device in names}
        for station, file in self.files.items():
            file.write_equipment(self.booleans[station])
            self.input_counts[station] = len(StationFile(file.path, self.grid).list_inputs())

    def list_zones(self) -> list[tuple[Table, list[Line | Node]]]:
        """Returns each line and bus zone of each substation's file, with its line or its nodes."""
        zones: list[tuple[Table, list[Line | Node]]] = []
        for file in self.files.values():
            for zone in file.substation["zones"]:
                if zone["kind"] == "line":
                    zones.append((zone, [self.grid.lines[file.serials[zone["name"]]]]))
                elif zone["kind"] == "bus":
                    nodes = self.grid.find_distances(file.serials[zone["name"].split(" + ")[0]])
                    zones.append((zone, [self.grid.nodes[node] for node in nodes]))
        return zones

    def edit_override(self, zone_name: str, override: Settings) -> None:
        path = self.plan_directory / "plan.json"
        plan = json.loads(path.read_text())
        plan["zone_overrides"] = [entry for entry in plan["zone_overrides"] if entry["zone"] != zone_name]
        plan["zone_overrides"] += [{"zone": zone_name, "settings": override}] if override else []
        path.write_text(json.dumps(plan))

    def add_override(self) -> None:
        zone, elements = self.generator.choice(self.list_zones())
        override = self.generator.choice([{"pickup_milli_pu": 900}, {"trip_delay_ms": 0}, {"trip_delay_ms": 100},
                                          {"pickup_milli_pu": 300, "trip_delay_ms": 40}])
        for element in elements:
            element.override = override
        self.edit_override(zone["name"], override)

    def delete_orphaned_overrides(self, grid: PhysicalGrid) -> None:
        """Deletes the overrides of the zones that `grid` lacks, as the manual requires."""
        remaining = grid.list_elements()
        names = {element.name for serial, element in self.grid.list_elements().items() if serial in remaining}
        for zone, elements in self.list_zones():
            if elements[0].override and not any(element.name in names for element in elements):
                self.edit_override(zone["name"], {})
                for element in elements:
                    element.override = {}

    def edit_grid(self, edit_count: int, rename_count: int) -> PhysicalGrid:
        """Returns a changed copy of the grid, which has a layout that a new plan accepts."""
        while True:
            grid = copy.deepcopy(self.grid)
            editor = GridEditor(grid, self.generator)
            try:
                for edit_plant in self.generator.sample(editor.list_plant_edits(), edit_count):
                    edit_plant()
            except IndexError:
                continue
            for kind, table in enumerate(("stations", "nodes", "switches", "lines")):
                self.retired_names[kind] += [element.name for serial, element in getattr(self.grid, table).items()
                                             if serial not in getattr(grid, table)]
            new_elements = [(element, element.name) for serial, element in grid.list_elements().items()
                            if serial > self.grid.next_serial]
            for _ in range(rename_count):
                editor.rename_elements(self.retired_names)
            # By definition, a new element with the name of a removed one is that one.
            retired_names = {name for names in self.retired_names.values() for name in names}
            for element, name in new_elements:
                element.name = name + "n" if element.name in retired_names else element.name
            if edit_count == 0 or self.is_supported(grid):
                return grid

    def is_supported(self, grid: PhysicalGrid) -> bool:
        result = self.plan_grid(grid, self.directory / "unused", ["--dry-run"])
        return result.returncode < 2 and "electrical islands" not in result.stdout

    def list_rename_options(self, grid: PhysicalGrid) -> list[str]:
        options = []
        elements = grid.list_elements()
        for serial, old_element in self.grid.list_elements().items():
            if serial in elements and elements[serial].name != old_element.name:
                options += ["--rename", old_element.name, elements[serial].name]
        return options

    def run_revisions(self, revision_count: int) -> None:
        for _ in range(revision_count):
            self.revise_plan()

    def prepare_revision(self, grid: PhysicalGrid) -> None:
        self.delete_orphaned_overrides(grid)
        result = self.run_program(["plan", "--verify", self.plan_directory, "--output", self.plan_directory,
                                   *self.revision_options])
        check_condition(result.returncode < 2, result.stderr)
        self.files = self.read_files()

    def deploy_revision(self) -> None:
        # `wabp rollout commit` removes it.
        shutil.rmtree(self.plan_directory / "running", ignore_errors=True)
        if self.generator.random() < 0.8:
            self.wire_stations()

    def revise_plan(self) -> None:
        if self.generator.random() < 0.6:
            self.add_override()
        edit_count, rename_count = self.generator.choice([(0, 1), (0, 3), (1, 0), (2, 0), (1, 1), (2, 2)])
        grid = self.edit_grid(edit_count, rename_count)
        self.prepare_revision(grid)
        renames = self.list_rename_options(grid)
        area_count, delay_ms = self.area_count, self.default_delay_ms
        if edit_count > 0:
            area_count = self.generator.choice([area_count] * self.unchanged_area_count_weight + [1, 2])
            delay_ms = self.generator.choice([delay_ms] * 6 + [0, 40, 100])
        options = [*renames, "--areas", str(area_count), "--trip-delay-ms", str(delay_ms), *self.revision_options]
        contents = self.read_directory()
        result = self.plan_grid(grid, self.plan_directory, options)
        self.counts["revisions"] += 1
        if result.returncode == 2:
            message = result.stderr.splitlines()[-1]
            check_condition(self.read_directory() == contents, f"a refused revision changed files: {message}")
            check_condition(edit_count > 0 or "had it too" in message, f"a rename was refused: {message}")
            self.counts["refused"] += 1
            self.counts["refused: " + re.sub(r'"[^"]*"|\(.*?\)', "_", message)[:110]] += 1
            return
        old_grid, old_files = self.grid, self.files
        self.grid, self.area_count, self.default_delay_ms = grid, area_count, delay_ms
        self.files = self.read_files()
        self.check_files(old_grid)
        for station, file in self.files.items() if edit_count == 0 else ():
            check_condition(remove_names(file.substation) == remove_names(old_files[station].substation),
                            f"{file.path}: a rename changed more than names")
        self.deploy_revision()
        if renames and self.generator.random() < 0.5:
            self.check_repetition(options)

    def check_repetition(self, options: list[str]) -> None:
        result = self.plan_grid(self.grid, self.plan_directory, options)
        check_condition(result.returncode == 2, "the renames of a finished command took effect again")

    def check_files(self, old_grid: PhysicalGrid) -> None:
        for station, file in self.files.items():
            file.check_equipment(self.input_counts[station], self.booleans[station], self.removed_devices)
        self.check_ids()
        self.check_settings(old_grid)
        self.block_tracker.check_revision(self.grid, self.files.values())

    def check_ids(self) -> None:
        for file in self.files.values():
            for key, device in file.list_ids().items():
                former_device = self.devices_by_id.setdefault(key, device)
                check_condition(former_device == device, f"{file.path}: {key} was device {former_device}, not {device}")

    def check_settings(self, old_grid: PhysicalGrid) -> None:
        """Each zone has the settings that its plant had. Then all its plant gets its override."""
        for serial, node in self.grid.nodes.items():
            line = self.grid.find_covering_line(serial)
            old_line = old_grid.find_covering_line(serial) if serial in old_grid.nodes else None
            if line is not None and node.override:
                self.grid.lines[line].override = self.merge_overrides(self.grid.lines[line].override, node.override)
                node.override = {}
            elif line is None and old_line is not None:
                node.override = old_grid.lines[old_line].override
        for zone, elements in self.list_zones():
            override: Settings = {}
            for element in elements:
                override = self.merge_overrides(override, element.override)
            expected = {"pickup_milli_pu": DEFAULT_PICKUP_MILLI_PU, "trip_delay_ms": self.default_delay_ms, **override}
            check_condition(all(zone["settings"][key] == value for key, value in expected.items()),
                            f'zone "{zone["name"]}" has {zone["settings"]}; expected {expected}')
            for element in elements:
                element.override = override

    @staticmethod
    def merge_overrides(first: Settings, second: Settings) -> Settings:
        check_condition(all(first[key] == second[key] for key in first.keys() & second.keys()),
                        f"one zone has plant with the overrides {first} and {second}")
        return {**first, **second}
