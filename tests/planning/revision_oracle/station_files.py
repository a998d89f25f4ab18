"""Reads a substation's configuration in terms of physical devices, and wires it as an engineer does."""

import json
import tomllib
from pathlib import Path
from typing import Any

from physical_grid import PhysicalGrid

SPARE_PREFIX = "spare: "
Table = dict[str, Any]


class OracleError(Exception):
    """The planner has broken a promise."""


def check_condition(condition: object, message: str) -> None:
    if not condition:
        raise OracleError(message)


def format_inputs(rows: list[Table]) -> str:
    return "[" + ", ".join("{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in row.items()) + "}"
                           for row in rows) + "]"


class StationFile:
    """A device is a string with the serial numbers of its plant. Its streams and control blocks are named after it."""

    def __init__(self, path: Path, grid: PhysicalGrid) -> None:
        self.path = path
        self.grid = grid
        self.text = path.read_text()
        self.config = tomllib.loads(self.text)
        self.substation = self.config["substation"]
        self.serials = {element.name: serial for serial, element in grid.list_elements().items()}
        self.bus_names = {bus["id"]: bus["name"] for bus in self.substation["buses"]}
        self.station = grid.nodes[self.serials[self.substation["buses"][0]["name"]]].station
        terminals = [terminal for terminal in self.substation["terminals"] if "opposite_of" not in terminal]
        self.terminals = {self.get_device(terminal["name"]): terminal for terminal in terminals}
        disconnectors = [device for terminal in self.substation["terminals"]
                         for device in terminal.get("disconnectors", [])]
        self.names = {"terminal": {device: terminal["name"] for device, terminal in self.terminals.items()},
                      "bus": {self.get_device(name): name for name in self.bus_names.values()},
                      "disconnector": {self.get_device(row["name"]): row["name"] for row in disconnectors}}

    def get_device(self, name: str) -> str:
        """`name` is an element's, "feeder at BUS" or "LINE at BUS"."""
        return "@".join(str(self.serials.get(part, part)) for part in name.removesuffix(" (reverse)").split(" at "))

    def get_polarity(self, device: str) -> int:
        """Returns 1 if the installed CT's current is positive in the direction of its terminal, and otherwise -1."""
        if device.startswith("feeder@"):
            return 1 if self.grid.find_covering_line(int(device.split("@")[1])) is None else -1
        if "@" in device:
            return 1
        bus = self.serials[self.bus_names[self.terminals[device]["bus"]]]
        distances = self.grid.find_distances(bus)
        first, second = (distances.get(node, len(distances)) for node in self.grid.switches[int(device)].nodes)
        check_condition(first != second, f"{self.path}: terminal {self.terminals[device]['name']} has no direction")
        return 1 if first < second else -1

    def list_ids(self) -> dict[tuple[str, int], str]:
        """Returns the device of each id."""
        ids = {(table, row["id"]): self.get_device(row["name"])
               for table in ("buses", "terminals") for row in self.substation[table]}
        ids["node", self.substation["id"]] = str(self.station)
        for zone in self.substation["zones"]:
            if zone["kind"] in ("line", "breaker_failure"):
                ids["zones", zone["id"]] = self.get_device(zone["name"].removeprefix("breaker of "))
        return ids

    def write_equipment(self, booleans: list[str]) -> None:
        """Wires every device, and appends those to `booleans` that have no trip output yet."""
        names = self.names["terminal"]
        has_default_order = not booleans
        booleans += [device for device in names if device not in booleans]
        streams: list[Table] = [{"bus": name, "sv_id": device} for device, name in self.names["bus"].items()]
        streams += [{"terminal": name, "sv_id": device, "scale": self.get_polarity(device),
                     "second_sv_id": device + "/2", "second_scale": -2 * self.get_polarity(device)}
                    for device, name in names.items()]
        positions = [{key: name, "gocb_ref": device}
                     for key in ("terminal", "disconnector") for device, name in self.names[key].items()]
        trip_inputs = [{"terminal": name, "gocb_ref": device, "entry_index": index}
                       for device, name in names.items() for index in (2, 4)]
        outputs = [] if has_default_order else [names.get(device, SPARE_PREFIX + device) for device in booleans]
        self.path.write_text(
            self.text[:self.text.index("[equipment")] +
            f'[equipment.sampled_values]\ninterface = "lo"\ninputs = {format_inputs(streams)}\n'
            f'[equipment.goose_trips]\ninterface = "lo"\ngocb_ref = "T"\ndat_set = "T"\n'
            f'terminals = {json.dumps(outputs)}\n'
            f'[equipment.goose_positions]\ninterface = "lo"\ninputs = {format_inputs(positions)}\n'
            f'trip_inputs = {format_inputs(trip_inputs)}\n')

    def list_inputs(self) -> list[Table]:
        equipment = self.config["equipment"]
        positions = equipment["goose_positions"]
        return [*equipment["sampled_values"]["inputs"], *positions["inputs"], *positions.get("trip_inputs", [])]

    def check_name(self, key: str, name: str, device: str, role: str, removed_devices: set[str]) -> None:
        """`name` must be that of `device`. That of one of `removed_devices` may also be no device's."""
        names = self.names[key]
        if device not in names:
            removed_devices.add(device)
        check_condition(name == names.get(device) or (device in removed_devices and name not in names.values()),
                        f'{self.path}: the {role} of device {device} ({names.get(device)}) now belongs to "{name}"')

    def check_equipment(self, input_count: int, booleans: list[str], removed_devices: set[str]) -> None:
        inputs = self.list_inputs()
        check_condition(len(inputs) == input_count, f"{self.path}: {len(inputs)} inputs; expected {input_count}")
        for row in inputs:
            key = next(key for key in self.names if row.get(key))
            device = row.get("sv_id") or row["gocb_ref"]
            self.check_name(key, row[key], device, "input", removed_devices)
            if "second_scale" in row and row[key] == self.names[key].get(device):
                polarity = self.get_polarity(device)
                check_condition((row["scale"], row["second_scale"]) == (polarity, -2 * polarity),
                                f'{self.path}: the CT of "{row[key]}" has scale {row["scale"]}; expected {polarity}')
        outputs = self.config["equipment"]["goose_trips"]["terminals"] or list(self.names["terminal"].values())
        check_condition(len(outputs) == len(booleans), f"{self.path}: the trip data set has another size")
        for name, device in zip(outputs, booleans):
            self.check_name("terminal", name, device, "trip output", removed_devices)
            check_condition(device in self.terminals or name.startswith(SPARE_PREFIX),
                            f'{self.path}: the trip output "{name}" of a removed device is not spare')
