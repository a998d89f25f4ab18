#!/usr/bin/env python3
"""Counts a storm's missed faults while IEC 60870-5-104 clients poll, flood and stall and event reports are written."""

import argparse
import contextlib
import json
import multiprocessing
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from pathlib import Path

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios/storm_1000_faults.toml"
FIRST_PORT = 24040
START_FRAME = bytes.fromhex("680407000000")
TEST_FRAME = bytes.fromhex("680443000000")
INTERROGATION = bytes.fromhex("64010600ffff00000014")
ACTIVATION_TERMINATION = 10


def open_connection(port: int) -> socket.socket:
    while True:
        with contextlib.suppress(OSError):
            connection = socket.create_connection(("127.0.0.1", port))
            connection.sendall(START_FRAME)
            return connection
        time.sleep(0.2)


def poll_station(port: int, result_file: Path) -> None:
    """Interrogates once a second, and appends each duration in seconds to `result_file`."""
    connection = open_connection(port)
    stream = connection.makefile("rb")
    received_count = 0
    with contextlib.suppress(OSError, IndexError), result_file.open("a", buffering=1) as results:
        for sent_count in range(1 << 15):
            start = time.monotonic()
            connection.sendall(struct.pack("<BBHH", 0x68, 14, 2 * sent_count, 2 * received_count) + INTERROGATION)
            frame = b""
            while frame[6:7] != bytes([ACTIVATION_TERMINATION]):
                frame = stream.read(stream.read(2)[1])
                if len(frame) > 4:
                    received_count = (received_count + 1) % (1 << 15)
                    connection.sendall(struct.pack("<BBHH", 0x68, 4, 1, 2 * received_count))
            print(time.monotonic() - start, file=results)
            time.sleep(1)


def flood_station(port: int, reads_replies: bool) -> None:
    """Sends TESTFR without a pause, and connects again when the server closes the connection."""
    while True:
        with contextlib.suppress(OSError), open_connection(port) as connection:
            while True:
                connection.sendall(TEST_FRAME * 1000)
                if reads_replies and not connection.recv(1 << 16):
                    break


def write_reports(wabp: str, directory: Path, result_file: Path) -> None:
    """Writes the report of a fault of 5 s ago again and again, and appends each duration to `result_file`."""
    with result_file.open("a", buffering=1) as results:
        while True:
            query = subprocess.run([wabp, "decisions", directory, "--json", "--limit", "100"], capture_output=True)
            rows = json.loads(query.stdout)["decisions"] if query.returncode == 0 else []
            if len(rows) < 100:
                time.sleep(1)
                continue
            start = time.monotonic()
            subprocess.run([wabp, "explain", rows[-1]["id"], directory, "--report", directory.parent / "event"],
                           capture_output=True, check=True)
            print(time.monotonic() - start, file=results)
            time.sleep(0.5)


def describe_durations(result_file: Path) -> str:
    durations = [float(line) for line in result_file.read_text().split()]
    return f"{len(durations)}, median {statistics.median(durations):.3f} s, max {max(durations):.3f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--wabp", default="build/bin/wabp")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--without-clients", action="store_true", help="the comparison: no outstation and no report")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name) / "run"
        poll_file, report_file = Path(name) / "polls", Path(name) / "reports"
        command = [arguments.wabp, "run", SCENARIO, "--output", directory, "--seed", arguments.seed]
        clients = []
        if not arguments.without_clients:
            command += ["--outstation-port", str(FIRST_PORT)]
            clients.append(multiprocessing.Process(target=write_reports, args=(arguments.wabp, directory, report_file)))
            for port in (FIRST_PORT, FIRST_PORT + 1):
                clients += [multiprocessing.Process(target=poll_station, args=(port, poll_file)),
                            multiprocessing.Process(target=flood_station, args=(port, True)),
                            multiprocessing.Process(target=flood_station, args=(port, False))]
        for client in clients:
            client.start()
        subprocess.run(command, capture_output=True)
        for client in clients:
            client.terminate()
        report = json.loads((directory / "report.json").read_text())
        if clients:
            print(f"interrogations: {describe_durations(poll_file)}; reports: {describe_durations(report_file)}")
        summary = report["summary"]
        print(f"exit status {report['exit_status']}, {len(report['handovers'])} handovers, {summary['miss_stages']}")
        print(f"above the path: {summary['latency_above_path_ms']}")
        print(f"{summary['fault_count'] - summary['on_time']} missed of {summary['fault_count']}")


if __name__ == "__main__":
    main()
