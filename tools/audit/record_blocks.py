"""Decodes a record block into the bytes that a log stores for each of its records, independently of src/common/wire.

A type is a `struct` format character, an Array, an Optional or an Aggregate. Values are nested lists or None.
"""

import struct
from itertools import accumulate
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
    "unit_skew": BYTE_CODE, "monitor_state": Aggregate(["?", "?", "?"]),
    "samples": Optional(Aggregate(["B", Array(Array("b", 3), 3), Array("b", 3)], has_exponent=True)),
    "end": Aggregate(["B", "?", "?", "?", "?", "B", "B", Array("B", 2)]),
    "omitted_breakers": Aggregate(["I"]),
}
CHECKPOINT = Aggregate(["B", Aggregate(["B", Array("b", 6), "b", "b", "B"], has_exponent=True),
                        Aggregate([Array("B", 2)])])
PLAIN_MARKER = 1
MAX_SHIFT = 15
MAX_LANE_COUNT = 8
CHECKPOINT_INTERVAL_MS = 32
# The bit of the encoded EndState for each of its first fields.
END_STATE_SHIFTS = (0, 5, 3, 4, 6)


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
    return value >> shift if shift >= 0 else value << -shift


def compute_shift(exponent: int, previous_exponent: int) -> int:
    return max(-MAX_SHIFT, min(exponent - previous_exponent, MAX_SHIFT))


def wrap_value(kind: str, value: int) -> int:
    """Returns the low bits of `value` as the format character `kind`."""
    size = struct.calcsize(kind)
    return int.from_bytes((value % 256**size).to_bytes(size, "little"), "little", signed=kind.islower())


def is_lane_array(kind: Any) -> bool:
    return isinstance(kind, Array) and kind.item in ("b", "B", "h", "H", BYTE_CODE) and kind.length <= MAX_LANE_COUNT


def load_lanes(kind: Array, value: list[Any]) -> list[int]:
    return list(struct.unpack(f"<{kind.length}{'h' if kind.item in ('h', 'H') else 'b'}", pack_value(kind, value)))


def store_lanes(kind: Array, lanes: list[int]) -> list[Any]:
    return [[lane % 256] if kind.item == BYTE_CODE else wrap_value(kind.item, lane) for lane in lanes]


def add_lanes(left: list[int], right: list[int]) -> list[int]:
    return [wrap_value("h", first + second) for first, second in zip(left, right)]


def rescale_lanes(lanes: list[int], shift: int) -> list[int]:
    return [wrap_value("h", rescale_value(lane, shift)) for lane in lanes]


def predict_lane(predictor: int, previous: int, second: int, third: int) -> int:
    step_sum = wrap_value("h", 2 * previous - second - third)
    return (previous, previous - (wrap_value("h", step_sum + (step_sum < 0) + 1) >> 2), 2 * previous - second,
            2 * previous - second - (wrap_value("h", previous + 4) >> 3))[predictor]


class BlockReader:
    def __init__(self, data: bytes) -> None:
        self.bits = int.from_bytes(data, "little")

    def read_bits(self, count: int = 1) -> int:
        value = self.bits & ((1 << count) - 1)
        self.bits >>= count
        return value

    def read_exp_golomb(self, order: int) -> int:
        width = (self.bits & -self.bits).bit_length() - 1 + order
        self.read_bits(width - order + 1)
        return (1 << width) + self.read_bits(width) - (1 << order)

    def read_byte(self) -> int:
        return self.read_bits() and (self.read_bits(8) if self.read_bits() else self.read_bits(3) + 1)

    def read_lanes(self, count: int, width: int | None = None) -> list[int]:
        if width is None:
            width = self.read_bits(4)
            width += width == 15
        return [decode_zigzag(self.read_bits(width)) for _ in range(count)]

    def read_array(self, count: int) -> list[int]:
        if count != 6:
            return self.read_lanes(count)
        real, imaginary = self.read_lanes(2)
        is_balanced = self.read_bits()
        terms = ((real, imaginary), (imaginary, -real), (real, -imaginary), (imaginary, real))
        balanced = [is_balanced * (887 * rotated - 512 * halved + 512 >> 10) for halved, rotated in terms]
        return [real, imaginary, *add_lanes(balanced, self.read_lanes(4))]

    def read_value(self, kind: Any) -> Any:
        if kind in ("b", "B"):
            return wrap_value(kind, self.read_byte())
        return self.read_nondefault_value(kind) if self.read_bits() else make_default(kind)

    def read_nondefault_value(self, kind: Any) -> Any:
        if kind == "?":
            return 1
        if isinstance(kind, str):
            code = self.read_exp_golomb(5) + 1
            return decode_zigzag(code) if kind.islower() else code
        if isinstance(kind, Optional):
            return self.read_value(kind.item)
        if is_lane_array(kind):
            return store_lanes(kind, self.read_array(kind.length))
        if isinstance(kind, Array) and is_lane_array(kind.item):
            rows = accumulate((self.read_lanes(kind.item.length) for _ in range(kind.length)), add_lanes)
            return [store_lanes(kind.item, row) for row in rows]
        return [self.read_value(member) for member in list_members(kind)]

    def read_difference(self, kind: Any, reference: Any, shift: int = 0) -> Any:
        if isinstance(kind, str):
            prediction = rescale_value(reference, shift if kind.islower() else 0)
            return wrap_value(kind, prediction + decode_zigzag(self.read_byte()))
        if is_lane_array(kind) and len(pack_value(kind, reference)) > 2:
            return store_lanes(kind, self.read_array(kind.length) if self.read_bits() else add_lanes(
                rescale_lanes(load_lanes(kind, reference), shift), self.read_lanes(kind.length)))
        values: list[Any] = []
        for member, member_reference in zip(list_members(kind), reference):
            if values and isinstance(kind, Aggregate) and kind.has_exponent:
                shift = compute_shift(values[0], reference[0])
            values.append(self.read_difference(member, member_reference, shift))
        return values

    def read_number_series(self, kind: str, first: int, shifts: list[int]) -> list[int]:
        changes = [1] * len(shifts)
        if not self.read_bits():
            mask = self.read_bits(len(shifts))
            order = 1 + 2 * self.read_bits(2)
            changes = [mask >> index & 1 and decode_zigzag(self.read_exp_golomb(order) + 1)
                       for index in range(len(shifts))]
        values = [first]
        for shift, change in zip(shifts, changes):
            values.append(wrap_value("i", rescale_value(values[-1], shift if kind.islower() else 0) + change))
        return [wrap_value(kind, value) for value in values]

    def read_residuals(self, prediction: list[int], width: int) -> tuple[list[int], int]:
        """Returns the next lanes and the width of their residuals."""
        width += decode_zigzag(self.read_exp_golomb(0))
        return add_lanes(prediction, self.read_lanes(len(prediction), width)), width

    def read_array_series(self, first: list[int], shifts: list[int]) -> list[list[int]]:
        predictor = self.read_bits(2) if len(shifts) > 1 else 0
        values, history, width = [first], [first] * 3, 4
        for shift in shifts:
            history = [rescale_lanes(lanes, shift) for lanes in history]
            value, width = self.read_residuals([predict_lane(predictor, *lanes) for lanes in zip(*history)], width)
            values.append(value)
            history = [value, *history[:2]]
        return values

    def read_delayed_series(self, first: list[int], shifts: list[int], source: list[list[int]]) -> list[list[int]]:
        is_exact = self.read_bits()
        values, width = [first], 1
        for shift, value in zip(shifts, source):
            if shift != 0 or not is_exact:
                value, width = self.read_residuals(rescale_lanes(value, shift), width)
            values.append(value)
        return values

    def read_column(self, kind: Any, first: Any, shifts: list[int]) -> list[Any]:
        """`shifts` has the change of the exponent at each item after `first`."""
        if not shifts or not self.read_bits():
            return [first] * (len(shifts) + 1)
        if isinstance(kind, str):
            return self.read_number_series(kind, first, shifts)
        if is_lane_array(kind):
            return [store_lanes(kind, lanes) for lanes in self.read_array_series(load_lanes(kind, first), shifts)]
        if isinstance(kind, Array) and is_lane_array(kind.item):
            rows = [self.read_array_series(load_lanes(kind.item, first[0]), shifts)]
            for row in first[1:]:
                rows.append(self.read_delayed_series(load_lanes(kind.item, row), shifts, rows[-1]))
            return [[store_lanes(kind.item, row) for row in item] for item in zip(*rows)]
        if isinstance(kind, Optional) or len(pack_value(kind, first)) > 4:
            return self.read_sparse_column(kind, first, len(shifts))
        return self.read_members(kind, first, len(shifts))

    def read_sparse_column(self, kind: Any, first: Any, later_count: int) -> list[Any]:
        default = make_default(kind)
        mask = (1 << later_count) - 1 if self.read_bits() else self.read_bits(later_count)
        presence = [first != default, *(mask >> index & 1 for index in range(later_count))]
        first = first if presence[0] else self.read_nondefault_value(kind)
        value_kind = kind.item if isinstance(kind, Optional) else kind
        values = iter(self.read_members(value_kind, first, sum(presence) - 1) if isinstance(value_kind, Aggregate)
                      else self.read_column(value_kind, first, [0] * (sum(presence) - 1)))
        return [next(values) if is_present else default for is_present in presence]

    def read_members(self, kind: Any, first: list[Any], later_count: int) -> list[Any]:
        columns: list[Any] = []
        shifts = [0] * later_count
        for member, first_value in zip(list_members(kind), first):
            columns.append(self.read_column(member, first_value, shifts))
            if isinstance(kind, Aggregate) and kind.has_exponent:
                shifts = list(map(compute_shift, columns[0][1:], columns[0]))
        return [list(item) for item in zip(*columns)]

    def read_checkpoints(self, currents: list[Any], previous: list[Any]) -> list[Any]:
        count = self.read_exp_golomb(2)
        offset = self.read_bits() if previous else 0
        checkpoints: list[Any] = []
        for index in range(count):
            reference = (previous[index - offset] if 0 <= index - offset < len(previous)
                         else checkpoints[-1] if checkpoints else predict_checkpoint(currents))
            checkpoints.append(self.read_difference(CHECKPOINT, reference) if self.read_bits() else reference)
        return checkpoints


def predict_checkpoint(currents: list[Any]) -> list[Any]:
    exponent, mantissas, error_bound, charging_bound, _ = currents
    shift = (max(abs(value) for value in mantissas) >> 7).bit_length()
    rounded = [wrap_value("b", value + (1 << shift >> 1) >> shift)
               for value in (*mantissas, error_bound, charging_bound)]
    return [CHECKPOINT_INTERVAL_MS, [exponent + shift, rounded[:6], *rounded[6:], 0], [[0, 0]]]


def pack_record(record: dict[str, Any], checkpoints: list[bytes]) -> bytes:
    """Returns the encoding of logs, without the terminal."""
    def pack_field(name: str) -> bytes:
        kind = RECORD_FIELDS[name]
        return pack_value(kind, record[name])[isinstance(kind, Optional):]

    def get_bit(name: str, bit: int) -> int:
        return (record[name] not in (None, make_default(RECORD_FIELDS[name]))) << bit

    has_timer, is_starting, is_from_trip_input = record["monitor_state"]
    samples, currents = pack_field("samples"), pack_field("currents")
    direction = ((7 if samples else record["direction"]) | is_starting << 3 | has_timer << 4 | is_from_trip_input << 6
                 | get_bit("breaker_digest", 5) | get_bit("rising_current", 6) | get_bit("cores", 7))
    count = (len(checkpoints) | get_bit("omitted_breakers", 4) | get_bit("end", 5) | get_bit("has_bus_mismatch", 6)
             | get_bit("line_voltages", 7))
    *flags, voltage_change, voltage_dip, (own_side, opposite_side) = record["end"]
    end_voltages = bytes([voltage_change, voltage_dip | own_side << 4 | opposite_side << 6])
    end = sum(value << shift for value, shift in zip(flags, END_STATE_SHIFTS)) | any(end_voltages) << 7
    parts = [bytes([direction]), *map(pack_field, ("flags", "since_age", "bus_age")),
             bytes([currents[0] | record["unit_skew"][0] << 4]), currents[1:], bytes([count, end] if end else [count]),
             end_voltages if any(end_voltages) else b"",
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
    first = {name: reader.read_value(kind) for name, kind in RECORD_FIELDS.items()}
    lists = [reader.read_checkpoints(first["currents"], [])]
    columns = [reader.read_column(kind, first[name], [0] * (tick_count - 1)) for name, kind in RECORD_FIELDS.items()]
    records = [dict(zip(RECORD_FIELDS, values)) for values in zip(*columns)]
    while len(lists) < tick_count:
        index = reader.read_bits(4) if reader.read_bits() else tick_count
        lists += [lists[-1]] * (index - len(lists))
        if index < tick_count:
            lists.append(reader.read_checkpoints(records[index]["currents"], lists[-1]))
    if reader.bits:
        raise ValueError(f"a block of terminal {terminal} has bits after its last record")
    return [prefix + pack_record(record, [pack_value(CHECKPOINT, item) for item in checkpoints])
            for record, checkpoints in zip(records, lists)]
