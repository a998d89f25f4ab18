"""A sequence of revisions that are deployed to real processes, with operators' blocks at every step."""

import ctypes
import json
import re
import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from physical_grid import PhysicalGrid
from revision_sequence import RevisionSequence
from station_files import Table, check_condition

CLONE_NEWNET = 0x40000000
TIMEOUT_S = 30


def enter_network_namespace() -> None:
    check_condition(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "--start-nodes needs root, for a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def has_breaker(grid: PhysicalGrid, device: str) -> bool:
    element, _, node = device.partition("@")
    if not node:
        return int(element) in grid.switches
    if element == "feeder":
        return int(node) in grid.nodes and bool(grid.nodes[int(node)].load_mw or grid.nodes[int(node)].generation_mw)
    return int(element) in grid.list_lines(int(node)) and not grid.list_switches(int(node))


class RunningSequence(RevisionSequence):
    revision_options = []

    def __init__(self, seed: int, directory: Path, program_directory: Path, first_program_directory: Path) -> None:
        enter_network_namespace()
        super().__init__(seed, directory, program_directory, first_program_directory)
        self.host_directory = directory / "hosts" / "nodes"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.blocked_breakers: set[str] = set()
        # The serial numbers of lines, and of the nodes of bus zones.
        self.blocked_elements: set[int] = set()
        # Those whose block exited with 1, and may be in force.
        self.unconfirmed_breakers: set[str] = set()
        self.unconfirmed_elements: set[int] = set()
        # A breaker, and its name in the running files. It is blocked between `wabp plan` and the deployment.
        self.late_block: tuple[str, str] | None = None

    def run_revisions(self, revision_count: int) -> None:
        try:
            self.start_nodes()
            super().run_revisions(revision_count)
            self.lift_all_blocks()
        finally:
            self.stop_nodes()

    def stop_nodes(self) -> None:
        for process in self.processes:
            process.terminate()
        while self.processes:
            self.processes.pop().wait()

    def install_files(self, source_directory: Path) -> None:
        """Each node keeps its data directory under its id, whatever its name."""
        shutil.rmtree(self.host_directory, ignore_errors=True)
        for path in sorted(source_directory.glob("nodes/*/config.toml")):
            config = tomllib.loads(text := path.read_text())
            node_id = config["master" if "master" in config else "substation"]["id"]
            text = re.sub(r"realtime_priority = \d+", "realtime_priority = 0", text).replace('"automatic"', '"sleep"')
            path.write_text(text.replace('"127.0.0.1:0"', f'"127.0.0.1:{9100 + node_id}"'))
            host = Path(shutil.copytree(path.parent, self.host_directory / path.parent.name,
                                        ignore=shutil.ignore_patterns("data")))
            data_directory = self.directory / f"data{node_id}"
            data_directory.mkdir(exist_ok=True)
            (host / "data").symlink_to(data_directory)

    def spawn_nodes(self) -> None:
        for path in sorted(self.host_directory.glob("*/config.toml")):
            role = "master" if "master" in tomllib.loads(path.read_text()) else "substation"
            with open(path.with_name("data").resolve().with_suffix(".log"), "a") as log:
                self.processes.append(subprocess.Popen([self.program_directory / f"wabp-{role}", "--config", path],
                                                       stdout=log, stderr=log))

    def start_nodes(self, source_directory: Path | None = None) -> None:
        self.stop_nodes()
        self.install_files(source_directory or self.plan_directory)
        self.spawn_nodes()
        self.wait_until(self.are_areas_ready, "the areas are not ready")

    def wait_until(self, is_done: Callable[[], object], message: str) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not is_done():
            exited = [process.args for process in self.processes if process.poll() is not None]
            check_condition(not exited, f"these nodes have exited: {exited}")
            check_condition(time.monotonic() < deadline, message)
            time.sleep(0.2)

    def read_areas(self) -> list[Table]:
        output = subprocess.run([self.program_directory / "wabp", "status", self.host_directory, "--json"],
                                capture_output=True, text=True, check=False).stdout
        (self.directory / "status.json").write_text(output)
        return list(json.loads(output)["areas"])

    def are_areas_ready(self) -> bool:
        return all(area["holder"] and not area["unreachable_substations"] and not area["errors"] and
                   not any(row["alarm"] == "orders_unknown" for row in area["alarms"]) for area in self.read_areas())

    def list_inhibited_zones(self) -> set[str]:
        return {zone["zone"] for area in self.read_areas() for zone in area["unprotected_zones"] if zone["inhibition"]}

    def make_arguments(self, command: str, directory: Path, *options: str) -> list[Any]:
        return [*command.split(), directory, "--key", self.plan_directory / "operator.key", *options]

    def give_order(self, command: str, directory: Path, *options: str) -> None:
        """Repeats the command until it is confirmed."""
        arguments = self.make_arguments(command, directory, *options)
        self.wait_until(lambda: self.run_program(arguments).returncode == 0, f"wabp {command} {options} failed")
        self.counts[f"confirmed: {command}"] += 1

    def get_breaker_name(self, device: str) -> str:
        file = next(file for file in self.files.values() if device in file.terminals)
        name: str = file.terminals[device]["name"]
        return f"{file.substation['name']}/{name}" if "@" in device else name

    def order_breaker(self, command: str, device: str, name: str | None = None) -> None:
        self.give_order(command, self.host_directory, "--breaker", name or self.get_breaker_name(device), "--reason",
                        "test")
        (self.blocked_breakers.add if command == "block" else self.blocked_breakers.discard)(device)
        self.unconfirmed_breakers.discard(device)

    def order_zone(self, command: str, name: str) -> None:
        self.give_order(command, self.host_directory, "--zone", name, "--reason", "test")

    def list_zone_elements(self) -> dict[str, set[int]]:
        serials = {id(element): serial for serial, element in self.grid.list_elements().items()}
        return {zone["name"]: {serials[id(element)] for element in elements} for zone, elements in self.list_zones()}

    def prepare_revision(self, grid: PhysicalGrid) -> None:
        """Blocks a breaker or a zone, and lifts the blocks of the plant that `grid` lacks, as the manual requires."""
        super().prepare_revision(grid)
        zones = self.list_zone_elements()
        device = self.generator.choice([device for file in self.files.values() for device in file.terminals])
        self.late_block = None
        if self.generator.random() < 0.25 and has_breaker(grid, device):
            self.late_block = device, self.get_breaker_name(device)
        elif self.generator.random() < 0.35:
            self.order_breaker("block", device)
        else:
            self.order_zone("block", name := self.generator.choice(sorted(zones)))
            self.blocked_elements |= zones[name]
        for device in sorted(self.blocked_breakers | self.unconfirmed_breakers):
            if not has_breaker(grid, device):
                self.order_breaker("unblock", device)
        for name, elements in zones.items():
            may_be_blocked = elements & (self.blocked_elements | self.unconfirmed_elements)
            if may_be_blocked and not elements & grid.list_elements().keys():
                self.order_zone("unblock", name)
                for node in self.grid.nodes:
                    elements |= {node} if self.grid.find_covering_line(node) in elements else set()
                self.blocked_elements -= elements

    def run_rollout(self) -> None:
        self.give_order("rollout begin", self.plan_directory)
        self.start_nodes()
        self.give_order("rollout commit", self.plan_directory)

    def deploy_revision(self) -> None:
        if self.late_block:
            self.order_breaker("block", *self.late_block)
        self.wire_stations()
        if (self.plan_directory / "running").exists():
            self.run_rollout()
        else:
            self.start_nodes()
        expected = self.list_blocked_zones()
        self.wait_until(lambda: expected <= self.list_inhibited_zones(), f"one of {sorted(expected)} is not inhibited")

    def list_zones_with_blocked_plant(self) -> set[str]:
        lines = {self.grid.find_covering_line(node) for node in self.blocked_elements & self.grid.nodes.keys()}
        return {name for name, elements in self.list_zone_elements().items()
                if any(element in self.blocked_elements or element in lines for element in elements)}

    def list_blocked_zones(self) -> set[str]:
        """Returns the zones with a blocked line, node or breaker."""
        names = self.list_zones_with_blocked_plant()
        for file in self.files.values():
            ids = {terminal["id"] for device, terminal in file.terminals.items() if device in self.blocked_breakers}
            names |= {zone["name"] for zone in file.substation["zones"]
                      if ids & {breaker["terminal"] for breaker in zone["breakers"]}}
        return names

    def lift_all_blocks(self) -> None:
        """Every inherited block can be lifted under the present name of its plant."""
        inhibited = self.list_inhibited_zones()
        for name in sorted(inhibited & self.list_zone_elements().keys()):
            self.order_zone("unblock", name)
        for file in self.files.values():
            armed_ids = {breaker["terminal"] for zone in file.substation["zones"] if zone["name"] not in inhibited
                         for breaker in zone["breakers"]}
            for device, terminal in file.terminals.items():
                if terminal["id"] not in armed_ids:
                    self.order_breaker("unblock", device)
        self.wait_until(lambda: not self.list_inhibited_zones(), "a block remains after every unblock")
