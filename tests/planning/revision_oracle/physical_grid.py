"""A grid of physical devices, whose identity is independent of their names. It shares no code with the planner."""

import itertools
import random
from dataclasses import dataclass, field
from pathlib import Path

Settings = dict[str, int]


@dataclass
class Element:
    name: str


@dataclass
class Station(Element):
    x_km: float
    y_km: float


@dataclass
class Node(Element):
    station: int
    is_busbar: bool = False
    load_mw: int = 0
    generation_mw: int = 0
    # The keys of the override of its bus zone.
    override: Settings = field(default_factory=dict)


@dataclass
class Connection(Element):
    # A breaker's CT is installed with its current positive from the first node to the second.
    nodes: list[int]
    has_exchanged_columns: bool = False

    def get_columns(self) -> list[int]:
        return self.nodes[::-1] if self.has_exchanged_columns else self.nodes


@dataclass
class Switch(Connection):
    is_breaker: bool = True


@dataclass
class Line(Connection):
    x_ohm: int = 20
    override: Settings = field(default_factory=dict)


@dataclass
class PhysicalGrid:
    """Each element has a serial number, which is the key of its table."""

    stations: dict[int, Station] = field(default_factory=dict)
    nodes: dict[int, Node] = field(default_factory=dict)
    switches: dict[int, Switch] = field(default_factory=dict)
    lines: dict[int, Line] = field(default_factory=dict)
    next_serial: int = 0

    def list_elements(self) -> dict[int, Element]:
        return {**self.stations, **self.nodes, **self.switches, **self.lines}

    def issue_serial(self) -> int:
        self.next_serial += 1
        return self.next_serial

    def list_switches(self, node: int) -> list[int]:
        return [serial for serial, switch in self.switches.items() if node in switch.nodes]

    def list_lines(self, node: int) -> list[int]:
        return [serial for serial, line in self.lines.items() if node in line.nodes]

    def find_distances(self, start: int) -> dict[int, int]:
        """Returns the number of disconnectors from `start` to each node that no breaker separates from it."""
        distances = {start: 0}
        queue = [start]
        for node in queue:
            for switch in self.switches.values():
                if not switch.is_breaker and node in switch.nodes:
                    for other in set(switch.nodes) - distances.keys():
                        distances[other] = distances[node] + 1
                        queue.append(other)
        return distances

    def find_covering_line(self, node: int) -> int | None:
        """Returns the line whose zone contains `node`. A line has a breaker of its own at a node without switches."""
        if not self.list_switches(node):
            return None
        return next((line for member in self.find_distances(node) for line in self.list_lines(member)), None)

    def write_tables(self, directory: Path, generator: random.Random) -> None:
        def write_table(name: str, header: str, rows: list[list[object]]) -> None:
            generator.shuffle(rows)
            text = "".join(",".join(map(str, row)) + "\n" for row in rows)
            (directory / f"{name}.csv").write_text(f"{header}\n{text}")

        def get_node_names(connection: Connection) -> list[str]:
            return [self.nodes[node].name for node in connection.get_columns()]

        directory.mkdir(exist_ok=True)
        write_table("substations", "name,x_km,y_km,frequency_hz",
                    [[station.name, station.x_km, station.y_km, 50] for station in self.stations.values()])
        write_table("buses", "name,substation,kv,load_mw,generation_mw",
                    [[node.name, self.stations[node.station].name, 220, node.load_mw, node.generation_mw]
                     for node in self.nodes.values()])
        write_table("lines", "name,from,to,kv,x_ohm,b_us,length_km",
                    [[line.name, *get_node_names(line), 220, line.x_ohm, 150, 50] for line in self.lines.values()])
        write_table("breakers", "name,from,to,kind",
                    [[switch.name, *get_node_names(switch), "breaker" if switch.is_breaker else "disconnector"]
                     for switch in self.switches.values()])
        write_table("links", "from,to,delay_ms,bandwidth_mbit_s",
                    [[first.name, second.name, 0.3, 10000]
                     for first, second in itertools.combinations(self.stations.values(), 2)])
