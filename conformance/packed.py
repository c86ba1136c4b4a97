"""The packed bundles of docs/protocol.md."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from link import DATAGRAM_HEADER, Type
from primitives import TAG_SIZE, require

MAX_PACKED_SIZE = 720
MAX_ENTRY_SIZE = 350
MAX_EPOCH_COUNT = 63
LITERAL, NO_ROUTE = 0x80, 0x40
# The offsets in a body from and to which it may differ from that of the previous entry.
VARIABLE_RANGES: dict[int, tuple[int, int]] = {
    Type.REPORT: (4, MAX_ENTRY_SIZE),
    Type.SHARE_RESPONSE: (8, MAX_ENTRY_SIZE),
    Type.SHARE_REQUEST: (10, 22),
    Type.ACK: (11, MAX_ENTRY_SIZE),
}


class Entry(NamedTuple):
    datagram: bytes
    has_no_route: bool = False

    def get_meter(self) -> bytes:
        return self.datagram[1 : DATAGRAM_HEADER.size]

    def get_name(self) -> "Entry":
        return self._replace(datagram=self.datagram[: DATAGRAM_HEADER.size])


def list_variable_offsets(datagram: bytes) -> list[int]:
    tag_offset = max(len(datagram) - TAG_SIZE, DATAGRAM_HEADER.size)
    start, end = VARIABLE_RANGES.get(datagram[0] & 15, (0, MAX_ENTRY_SIZE))
    return [*range(DATAGRAM_HEADER.size, tag_offset)[start:end], *range(tag_offset, len(datagram))]


def apply_delta(previous: bytes, meter: bytes, variable: bytes) -> bytes:
    datagram = bytearray(previous)
    datagram[1 : DATAGRAM_HEADER.size] = meter
    for offset, value in zip(list_variable_offsets(previous), variable, strict=True):
        datagram[offset] = value
    return bytes(datagram)


def pack_entries(entries: Sequence[Entry]) -> tuple[bytes, int]:
    """Returns the bundle of the first entries that fit one, and their number."""
    packed, previous = b"", b""
    epochs: list[bytes] = []
    for count, entry in enumerate(entries):
        datagram, epoch = entry.datagram, entry.datagram[1:7]
        variable = bytes(datagram[offset] for offset in list_variable_offsets(datagram))
        is_alike = len(previous) == len(datagram) and previous[0] == datagram[0]
        is_delta = is_alike and apply_delta(previous, entry.get_meter(), variable) == datagram
        flags = (0 if is_delta else LITERAL) | (NO_ROUTE if entry.has_no_route else 0)
        encoded = bytes([flags | epochs.index(epoch)]) if epoch in epochs else bytes([flags | len(epochs)]) + epoch
        encoded += datagram[7:9]
        encoded += variable if is_delta else struct.pack(">BH", datagram[0], len(datagram)) + datagram[9:]
        if len(packed) + len(encoded) > MAX_PACKED_SIZE:
            return packed, count
        if epoch not in epochs and len(epochs) < MAX_EPOCH_COUNT:
            epochs.append(epoch)
        packed, previous = packed + encoded, datagram
    return packed, len(entries)


def unpack_entries(packed: bytes) -> list[Entry]:
    def take_bytes(size: int) -> bytes:
        nonlocal packed
        require(size <= len(packed), "the packed bundle ends within an entry")
        field, packed = packed[:size], packed[size:]
        return field

    require(len(packed) <= MAX_PACKED_SIZE, f"the packed bundle has {len(packed)} bytes")
    entries: list[Entry] = []
    epochs: list[bytes] = []
    while packed:
        (flags,) = take_bytes(1)
        index = flags & MAX_EPOCH_COUNT
        require(index <= len(epochs), f"the epoch index is {index}, expected at most {len(epochs)}")
        epoch = epochs[index] if index < len(epochs) else take_bytes(6)
        if index == len(epochs) < MAX_EPOCH_COUNT:
            epochs.append(epoch)
        meter = epoch + take_bytes(2)
        if flags & LITERAL:
            first_byte, size = struct.unpack(">BH", take_bytes(3))
            require(DATAGRAM_HEADER.size <= size <= MAX_ENTRY_SIZE, f"the entry has {size} bytes")
            datagram = bytes([first_byte]) + meter + take_bytes(size - DATAGRAM_HEADER.size)
        else:
            require(len(entries) > 0, "the first entry is not literal")
            previous = entries[-1].datagram
            datagram = apply_delta(previous, meter, take_bytes(len(list_variable_offsets(previous))))
        entries.append(Entry(datagram, bool(flags & NO_ROUTE)))
    return entries
