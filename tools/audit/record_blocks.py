"""Decodes a record block into the bytes that a log stores for each of its records, independently of src/common/wire.

A type is a `struct` format character, an Array, an Optional or an Aggregate. Values are nested lists or None.
"""

import struct
from typing import Any, NamedTuple


class Array(NamedTuple):
    item: Any
    length: int


class Optional(NamedTuple):
    item: Any


class Aggregate(NamedTuple):
    fields: list[Any]
    has_exponent: bool = False


BYTE_CODE = Aggregate(["B"])
CURRENTS = Aggregate(["B", Array("h", 6), "h", "h", "B"], has_exponent=True)
# The fields of TerminalRecord without `terminal` and `checkpoints`.
RECORD_FIELDS = {
    "direction": "B", "flags": "B", "since_age": "H", "bus_age": "H", "currents": CURRENTS,
    "voltages": Aggregate(["B", Array("h", 6), "B", "h", "B"], has_exponent=True),
    "current_step": BYTE_CODE, "line_voltages": Optional(Aggregate([Array("b", 6)])), "has_bus_mismatch": "?",
    "cores": Optional(Aggregate(["B", "B", Array(BYTE_CODE, 3), Optional(CURRENTS), Optional(CURRENTS)])),
    "rising_current": Optional(Aggregate([Array(BYTE_CODE, 3)])), "breaker_digest": Optional(Array("B", 3)),
    "unit_skew": BYTE_CODE, "monitor_state": Aggregate(["?", "?"]),
    "samples": Optional(Aggregate(["B", Array(Array("b", 3), 3), Array("b", 3)], has_exponent=True)),
    "end": Aggregate(["B", "?", "?", "?", "?", "?"]), "omitted_breakers": Aggregate(["I"]),
}
PLAIN_MARKER = 1
RICE_ESCAPE_QUOTIENT = 5
EXACT_ORDER = 15
CHECKPOINT_INTERVAL_MS = 32
# The bit of the encoded EndState for each of its fields.
END_STATE_SHIFTS = (0, 5, 6, 7, 3, 4)


def list_members(kind: Any) -> list[Any]:
    return [kind.item] * kind.length if isinstance(kind, Array) else list(kind.fields)


def make_default(kind: Any) -> Any:
    if isinstance(kind, str):
        return 0
    return None if isinstance(kind, Optional) else [make_default(member) for member in list_members(kind)]


def pack_value(kind: Any, value: Any) -> bytes:
    if isinstance(kind, str):
        return struct.pack("<" + kind, value)
    if isinstance(kind, Optional):
        return b"\0" if value is None else b"\1" + pack_value(kind.item, value)
    return b"".join(map(pack_value, list_members(kind), value))


def decode_zigzag(code: int) -> int:
    return code >> 1 ^ -(code & 1)


def rescale_value(value: int, shift: int) -> int:
    return value >> min(shift, 15) if shift >= 0 else value << min(-shift, 15)


class BlockReader:
    def __init__(self, data: bytes) -> None:
        self.bits = int.from_bytes(data, "little")

    def read_bits(self, count: int = 1) -> int:
        value = self.bits & ((1 << count) - 1)
        self.bits >>= count
        return value

    def count_zeros(self) -> int:
        return (self.bits & -self.bits).bit_length() - 1

    def read_exp_golomb(self, order: int) -> int:
        width = self.count_zeros() + order
        self.read_bits(width - order + 1)
        return (1 << width) + self.read_bits(width) - (1 << order)

    def read_rice(self, order: int) -> int:
        quotient = min(self.count_zeros(), RICE_ESCAPE_QUOTIENT)
        self.read_bits(quotient)
        if quotient == RICE_ESCAPE_QUOTIENT:
            return (quotient << order) + self.read_exp_golomb(order + 1)
        return quotient << order | self.read_bits(order + 1) >> 1

    def read_value(self, kind: Any, is_element: bool = False) -> Any:
        if self.read_bits():
            return make_default(kind)
        if kind == "?":
            return 1
        if isinstance(kind, str):
            size = struct.calcsize(kind)
            code = self.read_exp_golomb(8 * size - 3 if is_element else 3 * size - 1) + 1
            return decode_zigzag(code) if kind.islower() else code
        if isinstance(kind, Optional):
            return self.read_value(kind.item)
        return [self.read_value(member, is_element or isinstance(kind, Array)) for member in list_members(kind)]

    def read_residuals(self, first: int, shifts: list[int], delayed: list[int] | None) -> list[int]:
        predictor, order = self.read_bits(3), self.read_bits(4)
        values, state = [first], (first, first, first)
        for index, shift in enumerate(shifts[1:]):
            previous, earlier, mean, repeated = (rescale_value(value, shift)
                                                 for value in (*state, (delayed or values)[index]))
            predictions = (previous, previous + 1, 2 * previous - earlier, (15 * previous + 4 >> 3) - earlier, mean,
                           repeated)
            residual = 0 if order == EXACT_ORDER else decode_zigzag(self.read_rice(order))
            values.append(predictions[predictor] + residual)
            state = (values[-1], previous, mean + (values[-1] - mean >> 1))
        return values

    def read_column(self, kind: Any, shifts: list[int], is_element: bool = False, delayed: Any = None) -> list[Any]:
        """`shifts` has the change of the exponent at each item."""
        if len(shifts) == 1 or self.read_bits():
            return [self.read_value(kind, is_element)] * len(shifts)
        if isinstance(kind, str):
            return self.read_residuals(self.read_value(kind, is_element), shifts, delayed)
        if isinstance(kind, Array):
            columns: list[Any] = []
            for index in range(kind.length):
                previous_row = columns[-1] if index > 0 and isinstance(kind.item, Array) else None
                reference = [item[index] for item in delayed] if delayed else previous_row
                columns.append(self.read_column(kind.item, shifts, True, reference))
            return [list(item) for item in zip(*columns)]
        if isinstance(kind, Optional):
            are_all_present = self.read_bits()
            presence = [are_all_present or self.read_bits() for _ in shifts]
            values = iter(self.read_column(kind.item, [0] * sum(presence)) if any(presence) else [])
        else:
            is_sparse = len(pack_value(kind, make_default(kind))) > 4 and self.read_bits()
            presence = [not (is_sparse and self.read_bits()) for _ in shifts]
            values = iter(self.read_aggregates(kind, sum(presence), is_element))
        return [next(values) if is_present else make_default(kind) for is_present in presence]

    def read_aggregates(self, kind: Aggregate, count: int, is_element: bool) -> list[Any]:
        if count == 1:
            return [self.read_value(kind, is_element)]
        columns: list[Any] = []
        for field in kind.fields:
            exponents = columns[0] if kind.has_exponent and isinstance(field, Array) else [0] * count
            shifts = [0] + [later - earlier for earlier, later in zip(exponents, exponents[1:])]
            columns.append(self.read_column(field, shifts, is_element))
        return [list(item) for item in zip(*columns)]

    def read_checkpoint(self, reference: bytes) -> bytes:
        if self.read_bits():
            return reference
        is_raw = self.read_bits()
        return bytes(self.read_bits(8) if is_raw else (byte + decode_zigzag(self.read_exp_golomb(0))) % 256
                     for byte in reference)

    def read_checkpoints(self, currents: list[Any], previous: list[bytes]) -> list[bytes]:
        checkpoints: list[bytes] = []
        for index in range(self.read_exp_golomb(2)):
            if index >= len(previous):
                checkpoints.append(self.read_checkpoint(checkpoints[-1] if index > 0 else predict_checkpoint(currents)))
            else:
                checkpoints.append(previous[index] if self.read_bits()
                                   else self.read_checkpoint(previous[max(index - 1, 0)]))
        return checkpoints


def predict_checkpoint(currents: list[Any]) -> bytes:
    exponent, mantissas, error_bound, charging_bound, _ = currents
    shift = (max(abs(value) for value in mantissas) >> 7).bit_length()
    rounded = [(value + (1 << shift >> 1) >> shift) % 256 for value in (*mantissas, error_bound, charging_bound)]
    return bytes([CHECKPOINT_INTERVAL_MS, exponent + shift, *rounded, 0, 0, 0])


def pack_record(record: dict[str, Any], checkpoints: list[bytes]) -> bytes:
    """Returns the encoding of logs, without the terminal."""
    def pack_field(name: str) -> bytes:
        kind = RECORD_FIELDS[name]
        return pack_value(kind, record[name])[isinstance(kind, Optional):]

    def get_bit(name: str, bit: int) -> int:
        return (record[name] not in (None, make_default(RECORD_FIELDS[name]))) << bit

    has_timer, is_starting = record["monitor_state"]
    samples, currents = pack_field("samples"), pack_field("currents")
    direction = ((7 if samples else record["direction"]) | is_starting << 3 | has_timer << 4
                 | get_bit("breaker_digest", 5) | get_bit("rising_current", 6) | get_bit("cores", 7))
    count = (len(checkpoints) | get_bit("omitted_breakers", 4) | get_bit("end", 5) | get_bit("has_bus_mismatch", 6)
             | get_bit("line_voltages", 7))
    end = sum(value << shift for value, shift in zip(record["end"], END_STATE_SHIFTS))
    parts = [bytes([direction]), *map(pack_field, ("flags", "since_age", "bus_age")),
             bytes([currents[0] | record["unit_skew"][0] << 4]), currents[1:], bytes([count, end] if end else [count]),
             pack_field("omitted_breakers") if get_bit("omitted_breakers", 0) else b"",
             *(bytes([item[0] | 0x80]) + item[1:] if any(item[-2:]) else item[:-2] for item in checkpoints),
             pack_field("voltages") if currents[-1] & 0x80 else b"",
             pack_field("current_step") if any(any(item[-2:]) for item in checkpoints) else b"",
             *map(pack_field, ("line_voltages", "cores", "rising_current", "breaker_digest")),
             bytes([record["direction"] | samples[0] << 4]) + samples[1:] if samples else b""]
    return b"".join(parts)


def decode_block(terminal: int, tick_count: int, data: bytes) -> list[bytes]:
    """Returns the records, oldest first."""
    prefix = struct.pack("<I", terminal)
    if data[0] == PLAIN_MARKER:
        return [prefix + data[1:]]
    reader = BlockReader(data)
    reader.read_bits()
    columns = [reader.read_column(kind, [0] * tick_count) for kind in RECORD_FIELDS.values()]
    records = [dict(zip(RECORD_FIELDS, values)) for values in zip(*columns)]
    lists = [reader.read_checkpoints(records[0]["currents"], [])]
    is_constant = tick_count == 1 or reader.read_bits()
    for record in records[1:]:
        is_unchanged = is_constant or reader.read_bits()
        lists.append(lists[-1] if is_unchanged else reader.read_checkpoints(record["currents"], lists[-1]))
    if reader.bits:
        raise ValueError(f"a block of terminal {terminal} has bits after its last record")
    return [prefix + pack_record(record, checkpoints) for record, checkpoints in zip(records, lists)]
