"""An IEC 60870-5-104 client that records the events of a master's outstation."""

import select
import socket
import struct
import time
from contextlib import suppress
from datetime import datetime, timezone
from typing import Iterator

from .clients import POLL_INTERVAL_S, Operator, wait_for_seconds
from .formats import MILLISECOND

FIRST_OUTSTATION_PORT = 2404
START_FRAME = bytes.fromhex("680407000000")
INTERROGATION_FRAME = bytes.fromhex("680e0000000064010600ffff00000014")
M_SP_NA_1, M_SP_TB_1 = 1, 30
SEQUENCE_BIT = 0x80
ON_BIT, INVALID_BIT = 0x01, 0x80

# The time of receipt, the object address, whether the point is on or None if it is invalid, and its time tag or None.
Point = tuple[int, int, bool | None, int | None]


def decode_time_tag(data: bytes) -> int:
    milliseconds, minute, hour, day, month, year = struct.unpack("<H5B", data)
    start = datetime(2000 + (year & 0x7F), month & 0x0F, day & 0x1F, hour & 0x1F, minute & 0x3F, tzinfo=timezone.utc)
    return (int(start.timestamp()) * 1000 + int(milliseconds)) * MILLISECOND


def decode_points(asdu: bytes) -> Iterator[Point]:
    type_id, qualifier, offset, address = asdu[0], asdu[1], 6, 0
    for index in range(qualifier & ~SEQUENCE_BIT if type_id in (M_SP_NA_1, M_SP_TB_1) else 0):
        address += 1
        if index == 0 or not qualifier & SEQUENCE_BIT:
            address, offset = int.from_bytes(asdu[offset:offset + 3], "little"), offset + 3
        time_tag = decode_time_tag(asdu[offset + 1:offset + 8]) if type_id == M_SP_TB_1 else None
        yield time.time_ns(), address, None if asdu[offset] & INVALID_BIT else bool(asdu[offset] & ON_BIT), time_tag
        offset += 8 if type_id == M_SP_TB_1 else 1


def receive_points(operator: Operator, connection: socket.socket) -> Iterator[Point]:
    connection.sendall(START_FRAME + INTERROGATION_FRAME)
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    data, frame_count = b"", 0
    while operator.is_running():
        if not poller.poll(1000 * POLL_INTERVAL_S):
            continue
        if not (chunk := connection.recv(1 << 16)):
            return
        data += chunk
        while len(data) >= 2 and len(data) >= (size := 2 + data[1]):
            if not data[2] & 1:
                frame_count += 1
                yield from decode_points(data[6:size])
            data = data[size:]
        connection.sendall(struct.pack("<BBHH", 0x68, 4, 1, 2 * frame_count % 2**16))


def record_points(operator: Operator, master_index: int) -> list[Point]:
    """Connects again after each restart of the master, until the run ends."""
    points: list[Point] = []
    while operator.is_running():
        with suppress(OSError), socket.socket() as connection:
            connection.connect(("127.0.0.1", FIRST_OUTSTATION_PORT + master_index))
            for point in receive_points(operator, connection):
                points.append(point)
        wait_for_seconds(POLL_INTERVAL_S)
    return points
