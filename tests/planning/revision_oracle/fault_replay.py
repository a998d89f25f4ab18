"""Replays faults of the physical grid from COMTRADE records, and reads the trip outputs from GOOSE frames."""

import cmath
import collections
import json
import math
import socket
from pathlib import Path

from physical_grid import PhysicalGrid
from station_files import StationFile, Table, format_inputs

SAMPLE_RATE_HZ = 1000
SAMPLES_PER_CYCLE = 20
# Fault n lasts for these samples of second n: longer than any trip delay, and shorter than a breaker-failure timer.
FAULT_SAMPLES = range(200, 325)
PHASE_VOLTAGE_KV = 220 / math.sqrt(3)
SOURCE_CURRENT_A = -2000j
GOOSE_ETHERTYPE = 0x88B8

# By device: the current in the direction of its installed CT.
Currents = dict[str, complex]


def add_infeed(grid: PhysicalGrid, start: int, faulted_line: int | None, used_feeders: set[int],
               currents: Currents) -> bool:
    """Adds the current that the nearest unused feeder sends to the node `start`. Returns false if there is none."""
    paths: dict[int, list[tuple[str, int]]] = {start: []}
    queue = [start]
    for node in queue:
        if (grid.nodes[node].load_mw or grid.nodes[node].generation_mw) and node not in used_feeders:
            used_feeders.add(node)
            for device, sign in [*paths[node], (f"feeder@{node}", -1)]:
                currents[device] += sign * SOURCE_CURRENT_A
            return True
        for serial, connection in (grid.switches | grid.lines).items():
            if serial == faulted_line or node not in connection.nodes:
                continue
            for other in set(connection.nodes) - paths.keys():
                if serial in grid.lines:
                    paths[other] = [*paths[node], (f"{serial}@{other}", 1), (f"{serial}@{node}", -1)]
                else:
                    paths[other] = [*paths[node], (str(serial), 1 if connection.nodes[0] == other else -1)]
                queue.append(other)
    return False


def compute_currents(grid: PhysicalGrid, element: int) -> Currents:
    """Returns the currents of a three-phase fault that two sources feed. `element` is a line or a node."""
    currents: Currents = collections.defaultdict(complex)
    used_feeders: set[int] = set()
    line = element if element in grid.lines else None
    for node in [element] * 2 if line is None else grid.lines[line].nodes:
        if add_infeed(grid, node, line, used_feeders, currents) and line is not None:
            currents[f"{line}@{node}"] += SOURCE_CURRENT_A
    return currents


def write_replay(file: StationFile, config_path: Path, faults: list[Currents], start_unix_s: int) -> None:
    """Gives the substation of `file`, which runs from `config_path`, a record of `faults` at one-second intervals."""
    # Each has a unit, and its phasor without a fault and in each fault.
    channels: list[tuple[str, list[complex]]] = []

    def add_phases(unit: str, phasors: list[complex]) -> list[int]:
        channels.extend((unit, [phasor * cmath.exp(-2j * math.pi * phase / 3) for phasor in phasors])
                        for phase in range(3))
        return list(range(len(channels) - 2, len(channels) + 1))

    voltages = [complex(PHASE_VOLTAGE_KV), *[complex(PHASE_VOLTAGE_KV / 2)] * len(faults)]
    inputs: list[Table] = [{"bus": name, "channels": add_phases("kV", voltages)} for name in file.names["bus"].values()]
    for device, name in file.names["terminal"].items():
        currents = [0j, *(file.get_polarity(device) * fault.get(device, 0j) for fault in faults)]
        inputs.append({"terminal": name, "channels": add_phases("A", currents),
                       "second_channels": add_phases("A", currents)})
    rotations = [100 * math.sqrt(2) * cmath.exp(2j * math.pi * sample / SAMPLES_PER_CYCLE)
                 for sample in range(SAMPLES_PER_CYCLE)]
    # The value 99999 means a missing sample.
    cycles = [[",".join(str(2 * round((phasors[state] * rotation).real / 2)) for _, phasors in channels)
               for rotation in rotations] for state in range(len(faults) + 1)]
    sample_count = SAMPLE_RATE_HZ * len(faults)
    with open(config_path.with_name("record.dat"), "w") as data:
        for sample in range(sample_count):
            state = sample // SAMPLE_RATE_HZ + 1 if sample % SAMPLE_RATE_HZ in FAULT_SAMPLES else 0
            print(sample + 1, sample * 1000, cycles[state][sample % SAMPLES_PER_CYCLE], sep=",", file=data)
    config_path.with_name("record.cfg").write_text("\n".join([
        "station,recorder,1999", f"{len(channels)},{len(channels)}A,0D",
        *(f"{index + 1},c{index + 1},,,{unit},0.01,0,0,-9999999,9999999,1,1,P"
          for index, (unit, _) in enumerate(channels)),
        "50", "1", f"{SAMPLE_RATE_HZ},{sample_count}", *["01/01/2020,00:00:00.000000"] * 2, "ASCII", "1", ""]))
    text = config_path.read_text()
    config_path.write_text(
        text[:text.index("[equipment")] +
        f'[equipment.comtrade]\nfile = "record.cfg"\nstart_unix_s = {start_unix_s}\nstops_after_trip = false\n'
        f'inputs = {format_inputs(inputs)}\n'
        f'[equipment.goose_trips]\ninterface = "lo"\ngocb_ref = "{file.station}"\ndat_set = "T"\n'
        f'terminals = {json.dumps(list(file.names["terminal"].values()))}\n')


def split_fields(data: bytes) -> list[tuple[int, bytes]]:
    """Returns the tag and the value of each BER field of `data`."""
    fields = []
    while len(data) >= 2:
        offset = 2 + (data[1] - 0x80 if data[1] > 0x80 else 0)
        end = offset + (int.from_bytes(data[2:offset]) if offset > 2 else data[1])
        fields.append((data[0], data[offset:end]))
        data = data[end:]
    return fields


class TripListener:
    """Receives the GOOSE frames on the loopback interface of the sequence's network namespace."""

    def __init__(self) -> None:
        self.receiver = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(GOOSE_ETHERTYPE))
        self.receiver.bind(("lo", GOOSE_ETHERTYPE))
        self.receiver.setblocking(False)
        self.tripped_devices: set[str] = set()

    def read_frames(self, files: dict[int, StationFile]) -> None:
        while True:
            try:
                frame = self.receiver.recv(2048)
            except BlockingIOError:
                return
            # The Ethernet and GOOSE headers precede the PDU.
            fields = dict(split_fields(split_fields(frame[22:])[0][1]))
            if fields[0x80].isdigit():
                outputs = [value != b"\0" for tag, value in split_fields(fields[0xAB]) if tag == 0x83]
                devices = files[int(fields[0x80])].names["terminal"]
                self.tripped_devices |= {device for device, is_set in zip(devices, outputs, strict=True) if is_set}
