"""Indexes the datagrams that the nodes sent and that the link emulator delivered, from a pcap file."""

import socket
import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict
from operator import attrgetter
from pathlib import Path
from typing import Any, Iterator

from .formats import MILLISECOND, Decoder, decode_datagram, decode_messages

NANOSECOND_PCAP_MAGIC = b"\x4d\x3c\xb2\xa1"
MAX_PACKED_FRAMES = 16
DECISION_SCHEMAS = ("Command", "StagedDecision")


def pack_address(address: str) -> bytes:
    host, port = address.split(":")
    return socket.inet_aton(host) + int(port).to_bytes(2, "big")


def read_datagrams(path: Path) -> Iterator[tuple[int, bytes, bytes, bytes]]:
    """Yields the capture time, source, destination and payload of each Ethernet frame with IPv4 and UDP."""
    with path.open("rb") as file:
        scale = 1 if file.read(24).startswith(NANOSECOND_PCAP_MAGIC) else 1000
        while header := file.read(16):
            seconds, fraction, size, _ = struct.unpack("<4I", header)
            frame = file.read(size)
            source, destination = frame[26:30] + frame[34:36], frame[30:34] + frame[36:38]
            yield seconds * 10**9 + fraction * scale, source, destination, frame[42:]


class Capture:
    """`captured_at` is true time. `sent_at` is the sender's clock, from the datagram's header."""

    def __init__(self, path: Path, nodes: dict[bytes, int], evidence_ticks: set[int]) -> None:
        self.datagram_count = 0
        self.sent: dict[str, list[Any]] = defaultdict(list)
        self.delivered: dict[str, list[Any]] = defaultdict(list)
        # Each command and staged decision with the node that sent or relayed it.
        self.transmitted_decisions: list[tuple[int, Any]] = []
        # By receiver and epoch.
        self.delivered_grants: dict[tuple[int, int], list[Any]] = defaultdict(list)
        # First delivery time by sender, receiver, tick and terminal record.
        self.record_deliveries: dict[tuple[int, int, int, bytes], int] = {}
        # First send time of a frame by substation, master and reported epoch.
        self.epoch_reports: dict[tuple[int, int, int], int] = {}
        # By substation: the tick of the first frame in each datagram that it sent.
        self.frame_ticks: dict[int, set[int]] = defaultdict(set)
        self.evidence_ticks = evidence_ticks
        sorted_ticks = sorted(evidence_ticks)
        for captured_at, source, destination, payload in read_datagrams(path):
            if (source not in nodes and destination not in nodes) or not (datagram := decode_datagram(payload)):
                continue
            self.datagram_count += source in nodes
            sender, receiver, sent_at, first_schema, body = datagram
            if first_schema == "Frame":
                # For speed, a datagram of frames is decoded only if it can deliver the evidence of an execution.
                frame = Decoder(body).read_value("FrameHeader")
                if source in nodes:
                    self.epoch_reports.setdefault((sender, receiver, frame.epoch), captured_at)
                    self.frame_ticks[sender].add(frame.tick)
                # The ticks of packed frames can have gaps, and can follow `sent_at` after a clock step.
                last_tick = max(sent_at, frame.tick + MAX_PACKED_FRAMES * MILLISECOND)
                if source in nodes or bisect_left(sorted_ticks, frame.tick) == bisect_right(sorted_ticks, last_tick):
                    continue
            for message in decode_messages(body):
                message.sender, message.receiver, message.sent_at = sender, receiver, sent_at
                message.captured_at = captured_at
                if destination in nodes:
                    self.add_delivered_message(message)
                    continue
                if message.schema in DECISION_SCHEMAS:
                    self.transmitted_decisions.append((nodes[source], message))
                if nodes[source] == message.sender:
                    self.add_sent_message(message)
        for grants in self.delivered_grants.values():
            grants.sort(key=attrgetter("captured_at"))

    def add_sent_message(self, message: Any) -> None:
        if message.schema == "Grant":
            # A witness counts its own grant without a datagram.
            self.delivered_grants[message.sender, message.epoch].append(message)
        if message.schema in ("Command", "Acknowledgement", "Bid", "Grant", "PeerGrant"):
            self.sent[message.schema].append(message)

    def add_delivered_message(self, message: Any) -> None:
        if message.schema == "Frame" and message.tick in self.evidence_ticks:
            for tagged in message.records:
                key = (message.sender, message.receiver, message.tick, tagged.record)
                self.record_deliveries.setdefault(key, message.captured_at)
        elif message.schema == "Grant":
            self.delivered_grants[message.receiver, message.epoch].append(message)
        elif message.schema in (*DECISION_SCHEMAS, "PeerGrant"):
            self.delivered[message.schema].append(message)
