"""Decoders of datagrams, log entries and run records.

A schema lists `name:type` fields. A type is a `struct` format, `tick`, `record` (the bytes of a terminal record),
`str`, one of COMPACT_TYPES or a schema's name, with the prefix `*` for a list, `+` for a list with a 16-bit count, or
`?` for an optional value.
"""

import struct
from functools import cache
from types import SimpleNamespace
from typing import Any, NamedTuple

MILLISECOND = 1_000_000
SCHEMAS = {
    "Tagged": "record:record _:*Q",
    "Block": "terminal:I tick_offset:b tick_count:B data:*B _:*10s",
    "CoreEvidence": "_:5s _:?18s _:?18s",
    "Window": "zone:I stage:B start:tick",
    "Proven": "window:Window breakers:*I epoch:Q _:Q deadline:q tick:tick blocks:*Block is_shadow:B "
              "blocked_mask:?9s",
    "Result": "substation:H verdict:B epoch:Q time:q",
    "Witnesses": "_:Q members:*H previous_members:*H",
    "FrameHeader": "_:B tick:tick epoch:Q",
    "Frame": "tick:tick epoch:Q _:B blocks:*Block",
    "Command": "content:Proven _:*26s",
    "StagedDecision": "content:Proven",
    "Acknowledgement": "window:Window result:Result",
    "ForwardedEvidence": "tick:tick blocks:*Block",
    "FarEndRequest": "_:I",
    "StationProbe": "_:B",
    "FarEndRecord": "_:tick _:Block",
    "RecordRequest": "_:tick _:tick _:*I",
    "RelayRequest": "_:+B",
    "MasterHeartbeat": "_:21s _:?q _:Q _:+I _:?q _:*I _:*Window _:tick",
    "SubstationHeartbeat": "_:32s _:?q _:*B _:?H _:*16s _:?12s _:?DryRunResult _:?16s _:I _:16s",
    "DryRunResult": "_:18s _:*6s",
    "DatedBlock": "_:tick _:Block",
    "DryRun": "_:Q _:*26s _:Q _:*I _:q _:?q _:?q _:2s _:*DatedBlock",
    "PathProbe": "_:1161s",
    "RefusalNotice": "_:384s _:*Window _:I _:192s",
    "CompactWitnesses": "_:varint members:*varint previous_members:*varint",
    "Connectivity": "_:varint _:varint _:varint _:varint _:varint _:varint _:varint",
    "PeerBid": "_:B _:varint _:Connectivity",
    "Bid": "holds_authority:first_flag area:varint epoch:epoch _:time held_until:time _:varint _:Connectivity "
           "_:CompactWitnesses _:*varint _:time _:varint",
    "Grant": "area:varint witnesses:CompactWitnesses epoch:epoch start:time end:time _:B _:epoch _:?PeerBid _:?varint",
    "Probe": "_:H",
    "GrantTags": "_:28s _:*10s",
    "Nomination": "_:10s _:*H _:16s _:*26s _:?q _:B",
    "Appointment": "_:B _:varint _:CompactWitnesses _:time _:time _:varint _:B",
    "PeerGrantRequest": "_:11s",
    "PeerGrant": "area:H retired_epoch:Q start:q end:q _:B _:*10s",
    "EpochReport": "_:18s",
    "DecisionEntry": "master:H window:Window breakers:*I tick:tick records:*Tagged epoch:Q _:9s evidence_at:q _:q",
    "RefusalEntry": "reporter:H window:Window reason:B substations:*H time:q",
    "CommandEntry": "substation:H master:H area:H window:Window breakers:*I tick:tick records:*Tagged epoch:Q "
                    "current_epoch:Q _:Q issued_at:q deadline:q time:q was_staged:B interlock_wait:marked verdict:B",
    "Marked": "_:B value:q",
    "Operator": "_:str _:str",
    "Area": "id:H primary:H standby:H _:*H _:*H _:*H _:88s _:*Operator _:B",
    "Terminal": "terminal:I substation:H",
    "Zone": "id:I name:str kind:B area:H terminals:*Terminal breakers:*Terminal _:20s _:?20s",
    "Link": "_:str _:d _:*I",
    "Connection": "_:8s _:?I",
    "Description": "_:str _:9s started_at:q ended_at:q areas:*Area zones:*Zone node_names:*str _:*str _:*Link "
                   "_:8s _:*Connection terminal_breakers:*I _:*14s _:B",
    "Lateness": "_:str _:40s",
    "Measurement": "_:str _:d",
    "Host": "_:str _:*H _:?q _:*Lateness _:*16s _:*Measurement _:*18s",
    "Period": "start:q end:?q _:B is_detectable:B masked_duration:q",
    "Fault": "event_index:Q zone:I _:str _:str _:16s periods:*Period breakers:*I stuck_breaker:?I is_detectable:B "
             "_:?I _:?q _:*I",
    "Trip": "breaker:I origin:B time:q _:?q",
    "Instrument": "_:I _:str _:q _:?q",
    "Disturbance": "_:16s _:?I _:?I",
    "Event": "_:Q action:B area:H targets:*H _:*H time:q end:?q clock_offset:q drift_ppm:d is_disk_replaced:B",
    "Path": "_:36s _:*41s",
    "CommandTraffic": "_:17s _:*I _:49s _:?q _:I",
    "Trace": "_:12s _:*q _:?I",
    "GrantInterval": "_:4s _:Witnesses _:33s",
    "FrameCounts": "_:10s _:*I",
    "Traffic": "_:*Path _:*CommandTraffic _:*40s _:*Trace _:*44s _:*GrantInterval _:*28s _:*FrameCounts "
               "_:*35s _:*45s _:*26s _:*20s",
    "Log": "node:H _:9s entries:*B",
    "Archive": "time:q log:Log",
    "Run": "_:12s description:?Description _:*Host faults:*Fault trips:*Trip instrument_failures:*Instrument "
           "_:*20s _:?*Disturbance events:*Event _:Traffic _:*Log archives:*Archive _:*str unexpected_exits:*str",
    "OutcomeEntry": "_:H _:Window _:B _:*Result",
    "EpochEntry": "_:20s",
    "Order": "_:3s scope:B _:12s _:*B _:*B",
    "TargetLocation": "_:3s _:*H _:?I",
    "OrderEntry": "_:order _:64s",
    "TripTestEntry": "_:21s",
    "CoverageEntry": "_:10s _:*8s",
    "CatalogEntry": "_:12s _:+B",
    "CatalogUseEntry": "_:18s",
    "TraceEntry": "_:21s _:*21s",
    "RecordingEntry": "_:20s _:*30s",
    "SwitchingEntry": "_:13s",
    "RejectedOrderEntry": "_:14s _:OrderEntry _:9s",
}
MESSAGE_TYPES = dict(enumerate(["Frame", "Command", "StagedDecision", "Acknowledgement", "ForwardedEvidence",
                                "RelayRequest", "MasterHeartbeat", "SubstationHeartbeat"], 1))
MESSAGE_TYPES.update(enumerate(["Bid", "Grant", "Probe", "GrantTags", "Nomination", "Appointment",
                                "PeerGrantRequest", "PeerGrant", "EpochReport"], 32))
MESSAGE_TYPES.update(enumerate(["RefusalNotice", "DryRun", "PathProbe", "RecordRequest"], 10))
MESSAGE_TYPES[20] = "FarEndRecord"
MESSAGE_TYPES[21] = "FarEndRequest"
MESSAGE_TYPES[30] = "StationProbe"
COMPACT_TYPES = ("varint", "epoch", "time", "first_flag")
WIRE_VERSION = 4
MAGIC = b"\xb7"
HEADER = struct.Struct("<xBHH8xq")
MAC_SIZE = 16
# A pcap filter for commands, staged decisions, peer grants and the bids that claim authority. Each starts its datagram.
AUTHORITY_FILTER = "udp[8] = 0xb7 and (udp[30] = 2 or udp[30] = 3 or udp[30] = 39 or (udp[30] = 32 and udp[31]&1 = 1))"
FIRST_REPLICATION_TYPE = 64
ENTRY_TYPES = dict(enumerate(["DecisionEntry", "OutcomeEntry", "RefusalEntry", "CommandEntry", "EpochEntry",
                              "OrderEntry", "TripTestEntry", "TraceEntry", "RejectedOrderEntry"], 1))
ENTRY_TYPES.update({12: "CoverageEntry", 16: "CatalogEntry", 17: "CatalogUseEntry", 20: "RecordingEntry",
                    21: "SwitchingEntry"})
TERMINAL_ID_SIZE = 4
HAS_CORES_BIT = 0x80
HAS_RISING_CURRENT_BIT = 0x40
RISING_CURRENT_SIZE = 3
HAS_BREAKER_DIGEST_BIT = 0x20
BREAKER_DIGEST_SIZE = 3
HAS_SAMPLES_BITS = 0x07
SAMPLES_SIZE = 13
DURATION_MARKER = 0xFF
RECORD_PREFIX_SIZE = 28
CHECKPOINT_SIZE = 11
CHECKPOINT_COUNT_BITS = 0x0F
HAS_END_STATE_BIT = 0x20
HAS_END_VOLTAGES_BIT = 0x80
END_VOLTAGES_SIZE = 2
HAS_OMITTED_BREAKERS_BIT = 0x10
OMITTED_BREAKERS_SIZE = 4
HAS_LINE_VOLTAGES_BIT = 0x80
LINE_VOLTAGES_SIZE = 6
VOLTAGE_ANGLE_SIZE = 2
HAS_VOLTAGE_ANGLE_BIT = 0x80
VOLTAGES_SIZE = 17
HAS_VOLTAGES_BIT = 0x80
OPTIONAL_ORDER_FIELDS = [(0x80, "TargetLocation"), (0x40, "I"), (0x20, "I")]


class Window(NamedTuple):
    zone: int
    stage: int
    start: int


class Datagram(NamedTuple):
    sender: int
    receiver: int
    sent_at: int
    first_schema: str | None
    body: bytes


@cache
def get_fields(schema: str) -> list[list[str]]:
    return [field.split(":") for field in SCHEMAS[schema].split()]


@cache
def get_struct(kind: str) -> struct.Struct | None:
    return struct.Struct("<" + kind) if len(kind) == 1 or kind[0].isdigit() else None


def decode_zigzag(code: int) -> int:
    return (code >> 1) ^ -(code & 1)


class Decoder:
    """`count_type` is the type of a list's count: B in the wire format, I in a run record."""

    def __init__(self, data: bytes, count_type: str = "B") -> None:
        self.data = data
        self.offset = 0
        self.count_type = count_type
        # The values against which a compact message's next epoch and time are coded.
        self.reference_epoch = self.reference_time = 0

    def has_data(self) -> bool:
        return self.offset < len(self.data)

    def read_bytes(self, size: int) -> bytes:
        self.offset += size
        if self.offset > len(self.data):
            raise ValueError(f"a value ends at offset {self.offset}, past the data size {len(self.data)}")
        return self.data[self.offset - size:self.offset]

    def read_checkpoints(self) -> tuple[bytes, int]:
        """Returns the encoded list, and the size of the current step and the line voltages, which it announces."""
        start = self.offset
        step_size = 0
        count_byte = self.read_value("B")
        if count_byte & HAS_END_STATE_BIT and self.read_value("B") & HAS_END_VOLTAGES_BIT:
            self.read_bytes(END_VOLTAGES_SIZE)
        self.read_bytes(OMITTED_BREAKERS_SIZE if count_byte & HAS_OMITTED_BREAKERS_BIT else 0)
        for _ in range(count_byte & CHECKPOINT_COUNT_BITS):
            if self.read_bytes(CHECKPOINT_SIZE)[0] & HAS_VOLTAGE_ANGLE_BIT:
                self.read_bytes(VOLTAGE_ANGLE_SIZE)
                step_size = 1
        voltages_size = LINE_VOLTAGES_SIZE if count_byte & HAS_LINE_VOLTAGES_BIT else 0
        return self.data[start:self.offset], step_size + voltages_size

    def read_record_suffix(self, prefix: bytes, step_size: int) -> bytes:
        """Returns the fields after the checkpoints, which bits of `prefix` announce."""
        start = self.offset
        self.read_bytes((VOLTAGES_SIZE if prefix[-1] & HAS_VOLTAGES_BIT else 0) + step_size)
        if prefix[TERMINAL_ID_SIZE] & HAS_CORES_BIT:
            self.read_value("CoreEvidence")
        # With a digest, the bit of the rising current marks a timer that a trip input started.
        if prefix[TERMINAL_ID_SIZE] & HAS_BREAKER_DIGEST_BIT:
            self.read_bytes(BREAKER_DIGEST_SIZE)
        elif prefix[TERMINAL_ID_SIZE] & HAS_RISING_CURRENT_BIT:
            self.read_bytes(RISING_CURRENT_SIZE)
        if prefix[TERMINAL_ID_SIZE] & HAS_SAMPLES_BITS == HAS_SAMPLES_BITS:
            self.read_bytes(SAMPLES_SIZE)
        return self.data[start:self.offset]

    def read_varint(self) -> int:
        byte: int = self.read_value("B")
        return byte if byte < 0x80 else byte - 0x80 + (self.read_varint() << 7)

    def read_compact_value(self, kind: str) -> int:
        code = self.read_varint()
        if kind == "epoch":
            self.reference_epoch = (self.reference_epoch + decode_zigzag(code)) % 2**64
            self.reference_time = self.reference_epoch // 2 * 1000
            return self.reference_epoch
        if kind == "time" and code != 0:
            self.reference_time += decode_zigzag(code - 1)
            return self.reference_time
        return code & 1 if kind == "first_flag" else code

    def read_value(self, kind: str) -> Any:
        if layout := get_struct(kind):
            self.offset += layout.size
            return layout.unpack_from(self.data, self.offset - layout.size)[0]
        if kind in COMPACT_TYPES:
            return self.read_compact_value(kind)
        if kind == "order":
            scope = self.read_value("Order").scope
            return [self.read_value(field_type) for bit, field_type in OPTIONAL_ORDER_FIELDS if scope & bit]
        if kind in SCHEMAS:
            fields = {name: self.read_value(field_type) for name, field_type in get_fields(kind)}
            return Window(**fields) if kind == "Window" else SimpleNamespace(schema=kind, **fields)
        if kind == "*B":
            return self.read_bytes(self.read_value(self.count_type))
        if kind[0] in "*+":
            count = self.read_value(self.count_type if kind[0] == "*" else "H")
            return [self.read_value(kind[1:]) for _ in range(count)]
        if kind[0] == "?":
            return self.read_value(kind[1:]) if self.read_value("B") else None
        if kind == "marked":
            return self.read_value("Marked").value if self.data[self.offset] == DURATION_MARKER else 0
        if kind == "tick":
            return int.from_bytes(self.read_bytes(6), "little") * MILLISECOND
        if kind == "record":
            prefix = self.read_bytes(RECORD_PREFIX_SIZE)
            checkpoints, step_size = self.read_checkpoints()
            return prefix + checkpoints + self.read_record_suffix(prefix, step_size)
        return self.read_bytes(self.read_value("I")).decode()


def decode_datagram(payload: bytes) -> Datagram | None:
    """Decodes only the header. Returns None for a UDP payload of another protocol."""
    if not payload.startswith(MAGIC):
        return None
    # A flood's identical copies are sent with UDP segmentation, which a capture shows as one concatenated payload.
    size = payload.find(payload[:HEADER.size], 1)
    if size > 0 and payload == payload[:size] * (len(payload) // size):
        payload = payload[:size]
    version, sender, receiver, sent_at = HEADER.unpack_from(payload)
    if version != WIRE_VERSION:
        raise ValueError(f"a datagram has wire version {version}; expected {WIRE_VERSION}")
    return Datagram(sender, receiver, sent_at, MESSAGE_TYPES.get(payload[HEADER.size]), payload[HEADER.size:-MAC_SIZE])


def decode_messages(payload: bytes) -> list[Any]:
    """Returns the messages before the first replication or control message."""
    decoder = Decoder(payload)
    messages: list[Any] = []
    while decoder.has_data() and (type_code := decoder.read_value("B")) < FIRST_REPLICATION_TYPE:
        decoder.reference_epoch = decoder.reference_time = 0
        messages.append(decoder.read_value(MESSAGE_TYPES[type_code]))
    return messages


def decode_entries(data: bytes) -> dict[bytes, Any]:
    """Returns the log entries in `data` by their encoding, without the frame traces."""
    decoder = Decoder(data)
    entries = {}
    while decoder.has_data():
        start = decoder.offset
        entry = decoder.read_value(ENTRY_TYPES[decoder.read_value("B")])
        if entry.schema not in ("TraceEntry", "RecordingEntry", "SwitchingEntry"):
            entries[data[start:decoder.offset]] = entry
    return entries
