"""Random changes of a physical grid, as its owner makes them."""

import math
import random
from collections.abc import Callable

from physical_grid import Element, Line, Node, PhysicalGrid, Station, Switch

STATION_COUNT = 6


class GridEditor:
    """An edit that finds no suitable plant raises IndexError. The caller then discards the grid."""

    def __init__(self, grid: PhysicalGrid, generator: random.Random) -> None:
        self.grid = grid
        self.generator = generator

    def create_stations(self) -> None:
        """Makes a ring of stations: one each with a breaker and a half, a double busbar and a ring bus."""
        for index in range(STATION_COUNT):
            angle = 2 * math.pi * index / STATION_COUNT
            station = self.grid.issue_serial()
            x_km, y_km = round(90 * math.cos(angle)), round(90 * math.sin(angle))
            self.grid.stations[station] = Station(f"S{index}x", x_km, y_km)
            busbar = self.grid.nodes[self.add_node(station, is_busbar=True)]
            busbar.load_mw, busbar.generation_mw = 20, 100 * (index % 2)
        busbars = list(self.grid.nodes)
        for first, second in zip(busbars, busbars[1:] + busbars[:1]):
            self.connect_line(first, second)
        self.connect_line(busbars[1], busbars[3])
        self.connect_line(busbars[1], busbars[3])
        for busbar_serial in busbars[::2]:
            self.list_breakers(busbar_serial)
        self.add_diameter(busbars[0])
        self.double_busbar(busbars[2])
        self.close_ring(busbars[4])

    def list_plant_edits(self) -> list[Callable[[], None]]:
        return [self.add_line, self.add_line, self.remove_line, self.move_line_end, self.toggle_feeder, self.add_bay,
                self.remove_bay, self.add_second_breaker, self.add_isolator, self.remove_isolator,
                self.add_line_disconnector, self.exchange_columns, self.separate_busbars, self.join_busbars,
                self.add_section, self.change_impedance,
                lambda: self.list_breakers(self.choose_busbar(is_switched=False)),
                lambda: self.add_diameter(self.choose_busbar()), lambda: self.double_busbar(self.choose_busbar()),
                lambda: self.close_ring(self.choose_busbar())]

    def make_name(self, station: int | None, noun: str) -> str:
        """Returns an unused name, which sorts anywhere among those of its station."""
        prefix = "" if station is None else self.grid.stations[station].name + "_"
        return f"{prefix}{self.generator.choice('AKZ')}{noun}{self.grid.issue_serial()}"

    def add_node(self, station: int, is_busbar: bool = False) -> int:
        serial = self.grid.issue_serial()
        self.grid.nodes[serial] = Node(self.make_name(station, "B" if is_busbar else "N"), station, is_busbar)
        return serial

    def add_neighbor(self, node: int, is_busbar: bool = False) -> int:
        return self.add_node(self.grid.nodes[node].station, is_busbar)

    def add_switch(self, first: int, second: int, is_breaker: bool = True) -> None:
        name = self.make_name(self.grid.nodes[first].station, "CB" if is_breaker else "DS")
        self.grid.switches[self.grid.issue_serial()] = Switch(name, [first, second], self.generator.random() < 0.5,
                                                              is_breaker)

    def connect_line(self, first: int, second: int) -> None:
        self.grid.lines[self.grid.issue_serial()] = Line(self.make_name(None, "L"), [first, second],
                                                         x_ohm=self.generator.choice([20, 20, 32]))

    def choose_busbar(self, is_switched: bool = True) -> int:
        return self.generator.choice([serial for serial, node in self.grid.nodes.items()
                                      if node.is_busbar and bool(self.grid.list_switches(serial)) == is_switched])

    def list_busbars(self, node: int) -> list[int]:
        """Returns the busbars that no breaker separates from `node`."""
        return [member for member in self.grid.find_distances(node) if self.grid.nodes[member].is_busbar]

    def list_positions(self) -> list[int]:
        """Returns the nodes that a breaker separates from every busbar."""
        return [node for node in self.grid.nodes if not self.list_busbars(node)]

    def list_free_ends(self) -> list[int]:
        return ([node for node in self.list_positions() if self.grid.find_covering_line(node) is None] +
                [node for node in self.grid.nodes if not self.grid.list_switches(node)])

    def list_bay_breakers(self, busbar: int) -> list[Switch]:
        switches = [self.grid.switches[serial] for serial in self.grid.list_switches(busbar)]
        return [switch for switch in switches
                if switch.is_breaker and any(not self.list_busbars(node) for node in switch.nodes)]

    def list_selectors(self, node: int) -> list[int]:
        """Returns the disconnectors from the bay's node `node` to busbars."""
        return [serial for serial in self.grid.list_switches(node)
                if not self.grid.switches[serial].is_breaker and not self.grid.nodes[node].is_busbar
                and any(self.grid.nodes[end].is_busbar for end in self.grid.switches[serial].nodes)]

    def insert_node(self, nodes: list[int], node: int) -> int:
        """Replaces `node` in `nodes` with a new node, which a disconnector joins to it."""
        nodes[nodes.index(node)] = new_node = self.add_neighbor(node)
        self.add_switch(node, new_node, is_breaker=False)
        return new_node

    def list_breakers(self, busbar: int) -> None:
        for serial in self.grid.list_lines(busbar):
            nodes = self.grid.lines[serial].nodes
            nodes[nodes.index(busbar)] = position = self.add_neighbor(busbar)
            self.add_switch(busbar, position)

    def add_diameter(self, busbar: int) -> None:
        """Extends a bay to a diameter with one spare position."""
        position = next(node for node in self.generator.choice(self.list_bay_breakers(busbar)).nodes if node != busbar)
        spare = self.add_neighbor(busbar)
        self.add_switch(position, spare)
        self.add_switch(spare, self.add_neighbor(busbar, is_busbar=True))

    def close_ring(self, busbar: int) -> None:
        breakers = self.list_bay_breakers(busbar)
        self.generator.shuffle(breakers)
        self.add_switch(sum(breakers[0].nodes) - busbar, sum(breakers[1].nodes) - busbar)

    def add_selectors(self, first: int, second: int) -> None:
        for busbar, other in ((first, second), (second, first)):
            for breaker in self.list_bay_breakers(busbar):
                self.add_switch(other, self.insert_node(breaker.nodes, busbar), is_breaker=False)

    def double_busbar(self, busbar: int) -> None:
        reserve = self.add_neighbor(busbar, is_busbar=True)
        self.add_selectors(busbar, reserve)
        self.add_switch(busbar, reserve)

    def add_section(self) -> None:
        busbar = self.choose_busbar()
        section = self.add_neighbor(busbar, is_busbar=True)
        self.grid.nodes[section].override = self.grid.nodes[busbar].override
        self.add_switch(busbar, section)
        switch = self.grid.switches[self.generator.choice(self.grid.list_switches(busbar)[:-1])]
        switch.nodes[switch.nodes.index(busbar)] = section

    def separate_busbars(self) -> None:
        busbar = self.generator.choice([node for node in self.grid.nodes if len(self.list_busbars(node)) > 1])
        for node in self.grid.find_distances(busbar):
            if selectors := self.list_selectors(node):
                for serial in self.generator.sample(selectors, len(selectors) - 1):
                    del self.grid.switches[serial]

    def join_busbars(self) -> None:
        coupler = self.generator.choice([switch for switch in self.grid.switches.values() if switch.is_breaker and all(
            self.grid.nodes[node].is_busbar and len(self.list_busbars(node)) == 1 for node in switch.nodes)])
        for node in [node for busbar in coupler.nodes for node in self.grid.find_distances(busbar)]:
            if len(selectors := self.list_selectors(node)) == 1:
                busbar = sum(self.grid.switches[selectors[0]].nodes) - node
                self.add_switch(sum(coupler.nodes) - busbar, node, is_breaker=False)
        self.add_selectors(*coupler.nodes)

    def add_bay(self) -> None:
        busbar = node = self.choose_busbar()
        if len(busbars := self.list_busbars(busbar)) > 1:
            node = self.add_neighbor(busbar)
            for selected in self.generator.sample(busbars, 2):
                self.add_switch(selected, node, is_breaker=False)
        self.add_switch(node, position := self.add_neighbor(busbar))
        self.add_line(position)

    def remove_bay(self) -> None:
        """Removes a position with its line and its breakers."""
        removed = set(self.grid.find_distances(self.generator.choice(self.list_positions())))
        while removed:
            for node in removed:
                for serial in self.grid.list_switches(node):
                    del self.grid.switches[serial]
                for serial in self.grid.list_lines(node):
                    del self.grid.lines[serial]
                del self.grid.nodes[node]
            removed = {serial for serial, node in self.grid.nodes.items() if not node.is_busbar and not any(
                self.grid.switches[switch].is_breaker for switch in self.grid.list_switches(serial))
                and (self.list_busbars(serial) or not self.grid.list_switches(serial))}

    def add_second_breaker(self) -> None:
        position = self.generator.choice(self.list_positions())
        self.add_switch(busbar := self.add_neighbor(position, is_busbar=True), position)
        self.grid.nodes[busbar].load_mw = 10

    def add_isolator(self) -> None:
        breaker = self.generator.choice([switch for switch in self.grid.switches.values() if switch.is_breaker])
        self.insert_node(breaker.nodes, self.generator.choice(breaker.nodes))

    def remove_isolator(self) -> None:
        node = self.generator.choice([
            serial for serial, node in self.grid.nodes.items()
            if not node.is_busbar and not node.load_mw and not self.grid.list_lines(serial)
            and sorted(self.grid.switches[switch].is_breaker for switch in self.grid.list_switches(serial)) == [0, 1]])
        isolator, breaker = sorted(self.grid.list_switches(node), key=lambda key: self.grid.switches[key].is_breaker)
        nodes = self.grid.switches[breaker].nodes
        nodes[nodes.index(node)] = sum(self.grid.switches.pop(isolator).nodes) - node
        del self.grid.nodes[node]

    def add_line_disconnector(self) -> None:
        line = self.generator.choice(list(self.grid.lines.values()))
        switched_ends = [node for node in line.nodes if self.grid.list_switches(node)]
        self.insert_node(line.nodes, self.generator.choice(switched_ends))

    def add_line(self, first: int | None = None) -> None:
        ends = self.list_free_ends()
        first = first or self.generator.choice(ends)
        far_ends = [end for end in ends if self.grid.nodes[end].station != self.grid.nodes[first].station]
        self.connect_line(first, self.generator.choice(far_ends))

    def remove_line(self) -> None:
        del self.grid.lines[self.generator.choice(list(self.grid.lines))]

    def move_line_end(self) -> None:
        nodes = self.generator.choice(list(self.grid.lines.values())).nodes
        station = self.grid.nodes[nodes[0]].station
        nodes[0] = self.generator.choice([end for end in self.list_free_ends()
                                          if self.grid.nodes[end].station == station and end != nodes[0]])

    def change_impedance(self) -> None:
        self.generator.choice(list(self.grid.lines.values())).x_ohm += 1

    def toggle_feeder(self) -> None:
        node = self.grid.nodes[self.generator.choice(self.list_positions() + [self.choose_busbar()])]
        node.load_mw = 0 if node.load_mw else 15

    def exchange_columns(self) -> None:
        for connection in [*self.grid.switches.values(), *self.grid.lines.values()]:
            connection.has_exchanged_columns ^= self.generator.random() < 0.3

    def rename_elements(self, retired_names: dict[int, list[str]]) -> None:
        """Permutes some names of one kind, among which may be an unused one, or that of a removed element."""
        kind = self.generator.choice([0, 1, 1, 2, 2, 2, 3])
        tables: list[list[Element]] = [list(self.grid.stations.values()), list(self.grid.nodes.values()),
                                       list(self.grid.switches.values()), list(self.grid.lines.values())]
        table = tables[kind]
        if kind in (1, 2) and self.generator.random() < 0.8:
            prefix = self.generator.choice(table).name[:3]
            table = [element for element in table if element.name.startswith(prefix)]
        elements = self.generator.sample(table, self.generator.randint(1, len(table)))
        names = [element.name for element in elements]
        unused_names = sorted(set(retired_names[kind]) - {element.name for element in tables[kind]})
        if unused_names and self.generator.random() < 0.5:
            names.append(self.generator.choice(unused_names))
        elif len(names) == 1 or self.generator.random() < 0.5:
            names.append(self.make_name(None, "R"))
        self.generator.shuffle(names)
        for element, name in zip(elements, names):
            element.name = name
