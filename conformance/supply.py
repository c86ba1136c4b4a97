"""The statement of docs/protocol.md that follows a loss of supply."""

import struct
from collections.abc import Collection

from link import Flag, encode_answer


def find_gap(outage: int, readings: Collection[int], held: Collection[int], max_count: int) -> range | None:
    """Returns the intervals to state for the interval outage, or None while no reading follows it."""
    end = min((interval for interval in readings if interval >= outage), default=None)
    if end is None:
        return None
    return range(max([end - max_count, *(interval + 1 for interval in (*readings, *held) if interval < end)]), end)


def encode_statement(gap: range) -> bytes:
    return encode_answer(0, gap.stop, {Flag.NO_SUPPLY: struct.pack(">IH", gap.start, len(gap))}, [])
