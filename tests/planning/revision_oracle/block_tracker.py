"""Blocks every breaker and line of each revision on paper, and checks what those orders bind under the later files.

No planner sees these blocks, so each stands for one that is given between `wabp plan` and the deployment.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from physical_grid import PhysicalGrid
from station_files import StationFile, Table, check_condition

# The id of a zone or terminal, and its generation.
Target = tuple[int, int]


@dataclass
class FileTarget:
    target: Target
    # The last generation of each id whose orders bind it.
    predecessors: dict[int, int]

    def is_bound_by(self, order: Target) -> bool:
        return order[0] == self.target[0] or order[1] <= self.predecessors.get(order[0], -1)


def read_breaker(terminal: int, zones: list[Table]) -> FileTarget:
    predecessors = {entry["predecessor"]: entry.get("generation", 0) for zone in zones
                    for entry in zone.get("breaker_predecessors", []) if entry["breaker"] == terminal}
    return FileTarget((terminal, predecessors.get(terminal, -1) + 1), predecessors)


def read_zone(zone: Table) -> FileTarget:
    return FileTarget((zone["id"], zone.get("generation", 0)),
                      {entry["zone"]: entry.get("generation", 0) for entry in zone.get("predecessors", [])})


class BlockTracker:
    def __init__(self, grid: PhysicalGrid, files: Iterable[StationFile]) -> None:
        self.breakers: dict[str, FileTarget] = {}
        self.lines: dict[int, FileTarget] = {}
        # By a line and a station.
        self.line_breakers: dict[tuple[int, int], set[str]] = {}
        self.node_stations: dict[int, int] = {}
        # The last ends of each line that has ever existed.
        self.line_nodes: dict[int, list[int]] = {}
        # The devices and lines that each order must bind while they exist.
        self.breaker_blocks: dict[Target, set[str]] = {}
        self.line_blocks: dict[Target, set[int]] = {}
        self.check_revision(grid, files)

    def check_revision(self, grid: PhysicalGrid, files: Iterable[StationFile]) -> None:
        old_breakers, added_lines = self.breakers, grid.lines.keys() - self.line_nodes.keys()
        removed_lines = self.lines.keys() - grid.lines.keys()
        self.read_targets(grid, files)
        for order, devices in self.breaker_blocks.items():
            for device in sorted(devices - self.breakers.keys()):
                devices |= self.list_replacements(device, device in old_breakers, added_lines)
            for device in devices & self.breakers.keys():
                check_condition(self.breakers[device].is_bound_by(order), f"breaker {device} lost the block {order}")
        for order, lines in self.line_blocks.items():
            free_nodes = {node for line in lines - self.lines.keys() for node in self.line_nodes[line]}
            lines |= {line for line in added_lines if free_nodes.intersection(self.line_nodes[line])}
            for line in lines & self.lines.keys():
                check_condition(self.lines[line].is_bound_by(order), f"line {line} lost the block {order}")
        for added in sorted(added_lines):
            candidates = [line for line in removed_lines if set(self.line_nodes[line]) == set(self.line_nodes[added])]
            if candidates:
                removed_lines.remove(min(candidates))
                self.forget_line(min(candidates))
        self.check_new_blocks(self.breakers.values())
        self.check_new_blocks(self.lines.values())
        for device, breaker in self.breakers.items():
            self.breaker_blocks.setdefault(breaker.target, set()).add(device)
        for line, zone in self.lines.items():
            self.line_blocks.setdefault(zone.target, set()).add(line)

    def forget_line(self, line: int) -> None:
        """A line with the same ends has taken the bays and blocks of `line`, so later lines are in other bays."""
        for lines in self.line_blocks.values():
            lines.discard(line)
        for devices in self.breaker_blocks.values():
            devices -= {f"{line}@{node}" for node in self.line_nodes[line]}

    def read_targets(self, grid: PhysicalGrid, files: Iterable[StationFile]) -> None:
        self.breakers, self.lines, self.line_breakers = {}, {}, {}
        self.node_stations |= {serial: node.station for serial, node in grid.nodes.items()}
        self.line_nodes |= {serial: list(line.nodes) for serial, line in grid.lines.items()}
        for file in files:
            zones = file.substation["zones"]
            self.breakers |= {device: read_breaker(terminal["id"], zones)
                              for device, terminal in file.terminals.items()}
            for zone in zones:
                if zone["kind"] == "line":
                    line = file.serials[zone["name"]]
                    ids = {breaker["terminal"] for breaker in zone["breakers"]}
                    self.lines[line] = read_zone(zone)
                    self.line_breakers[line, file.station] = {device for device, terminal in file.terminals.items()
                                                              if terminal["id"] in ids}

    def list_replacements(self, device: str, is_just_removed: bool, added_lines: set[int]) -> set[str]:
        """A line's own breaker passes to its new breakers in that station or, without it, to a new line in its bay."""
        line, _, node = device.partition("@")
        if not node or line == "feeder":
            return set()
        if int(line) in self.lines:
            return self.line_breakers[int(line), self.node_stations[int(node)]] if is_just_removed else set()
        return {f"{added}@{node}" for added in added_lines} & self.breakers.keys()

    @staticmethod
    def check_new_blocks(file_targets: Iterable[FileTarget]) -> None:
        targets = list(file_targets)
        for blocked in targets:
            bound = [other.target for other in targets if other.is_bound_by(blocked.target)]
            check_condition(bound == [blocked.target], f"a new block of {blocked.target} binds {bound}")
