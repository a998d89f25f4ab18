"""Indexes the datagrams that the nodes sent and that the link emulator delivered, from a pcap file."""

import socket
import struct
from bisect import bisect_left, bisect_right
from collections import defaultdict
from operator import attrgetter
from pathlib import Path
from typing import Any, Callable, Iterator

from .formats import MILLISECOND, Decoder, decode_datagram, decode_messages
from .record_blocks import decode_block

NANOSECOND_PCAP_MAGIC = b"\x4d\x3c\xb2\xa1"
MAX_FRAME_TICK_COUNT = 32
DECISION_SCHEMAS = ("Command", "StagedDecision")
IP_ADDRESS_SIZE = 4

# From a sender, a reading of its clock and an estimate to the true time.
ClockConversion = Callable[[int, int, int], int]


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
    """`captured_at` is true time. `sent_at` is the sender's clock, from the datagram's header.

    The file's timestamps follow the host's clock. On the elastic clock, `captured_at` is therefore `to_true_time` of
    the send time, also for a delivery.
    """

    def __init__(self, path: Path, nodes: dict[bytes, int], evidence_ticks: set[int],
                 to_true_time: ClockConversion | None) -> None:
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
        # By substation: the last tick of each frame that it sent.
        self.frame_ticks: dict[int, set[int]] = defaultdict(set)
        self.evidence_ticks = evidence_ticks
        sorted_ticks = sorted(evidence_ticks)
        # A watchdog sends from its master's address, but from another port.
        hosts = {address[:IP_ADDRESS_SIZE]: node for address, node in nodes.items()}
        latest_time = 0
        last_bid_times: dict[int, int] = {}
        for captured_at, address, destination, payload in read_datagrams(path):
            source = None if destination in nodes else hosts.get(address[:IP_ADDRESS_SIZE])
            if (source is None and destination not in nodes) or not (datagram := decode_datagram(payload)):
                continue
            self.datagram_count += source is not None
            sender, receiver, sent_at, first_schema, body = datagram
            if first_schema == "Bid":
                # For speed, a bid is decoded only once, although it goes to each witness.
                if source is None or last_bid_times.get(sender) == sent_at:
                    continue
                last_bid_times[sender] = sent_at
            if to_true_time:
                captured_at = latest_time = to_true_time(sender, sent_at, latest_time or sent_at)
            if first_schema == "Frame":
                # For speed, a datagram of frames is decoded only if it can deliver the evidence of an execution.
                frame = Decoder(body).read_value("FrameHeader")
                if source is not None:
                    self.epoch_reports.setdefault((sender, receiver, frame.epoch), captured_at)
                    self.frame_ticks[sender].add(frame.tick)
                first_tick = frame.tick - (MAX_FRAME_TICK_COUNT - 1) * MILLISECOND
                if source is not None or (bisect_left(sorted_ticks, first_tick)
                                          == bisect_right(sorted_ticks, frame.tick)):
                    continue
            for message in decode_messages(body):
                message.sender, message.receiver, message.sent_at = sender, receiver, sent_at
                message.captured_at = captured_at
                if source is None:
                    self.add_delivered_message(message)
                    continue
                if message.schema in DECISION_SCHEMAS:
                    self.transmitted_decisions.append((source, message))
                if source == message.sender:
                    self.add_sent_message(message)
        for grants in self.delivered_grants.values():
            grants.sort(key=attrgetter("captured_at"))

    def get_claims(self) -> list[Any]:
        return [bid for bid in self.sent["Bid"] if bid.holds_authority]

    def add_sent_message(self, message: Any) -> None:
        if message.schema == "Grant":
            # A witness counts its own grant without a datagram.
            self.delivered_grants[message.sender, message.epoch].append(message)
        if message.schema in ("Command", "Acknowledgement", "Bid", "Grant", "PeerGrant"):
            self.sent[message.schema].append(message)

    def add_delivered_block(self, frame: Any, block: Any) -> None:
        ticks = [frame.tick + (block.tick_offset - age) * MILLISECOND for age in reversed(range(block.tick_count))]
        if self.evidence_ticks.isdisjoint(ticks):
            return
        for tick, record in zip(ticks, decode_block(block.terminal, block.tick_count, block.data)):
            if tick in self.evidence_ticks:
                self.record_deliveries.setdefault((frame.sender, frame.receiver, tick, record), frame.captured_at)

    def add_delivered_message(self, message: Any) -> None:
        if message.schema == "Frame":
            for block in message.blocks:
                self.add_delivered_block(message, block)
        elif message.schema == "Grant":
            self.delivered_grants[message.receiver, message.epoch].append(message)
        elif message.schema in (*DECISION_SCHEMAS, "PeerGrant"):
            self.delivered[message.schema].append(message)
