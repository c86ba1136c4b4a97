"""The relay state of docs/protocol.md, without its timers and notices."""

import struct

from link import DATAGRAM_HEADER, VERSION, Address, Flag, Type
from primitives import require, split_bytes

RELAYED_REPORT_SIZE = 57
MAX_BUNDLE_COUNT = 10
MAX_FETCH_COUNT = 40
MAX_HELD_COUNT = 280
HEAD_ATTEMPT_COUNT = 2
HANDOFF = struct.Struct(f">{DATAGRAM_HEADER.size}sIH")
HANDOFF_BYTE, HANDOFF_ACK_BYTE = (bytes([VERSION << 4 | value]) for value in (Type.HANDOFF, Type.HANDOFF_ACK))


class Relay:
    def __init__(self) -> None:
        self.interval = 0
        self.held: list[bytes] = []
        self.cursor_offset: int | None = None
        self.set_parent(None)

    def set_parent(self, parent: Address | None) -> None:
        self.parent, self.ancestor, self.acked_count, self.attempt_count = parent, b"", 0, 0

    def select_interval(self, interval: int) -> None:
        if interval != self.interval:
            self.interval, self.held, self.cursor_offset = interval, [], None
            self.set_parent(self.parent)

    def is_head(self) -> bool:
        return self.parent is None or self.attempt_count >= HEAD_ATTEMPT_COUNT

    def hold_reports(self, reports: list[bytes]) -> bool:
        """Returns whether there was room."""
        has_room = len(self.held) + len(reports) <= MAX_HELD_COUNT
        if has_room:
            self.held = list(dict.fromkeys(self.held + reports))
        return has_room

    def build_handoff(self, own_header: bytes) -> bytes:
        reports = self.held[self.acked_count :][:MAX_BUNDLE_COUNT]
        self.attempt_count += 1
        return HANDOFF.pack(own_header, self.interval, self.acked_count + len(reports)) + b"".join(reports)

    def handle_datagram(self, source: Address, datagram: bytes, own_header: bytes) -> bytes | None:
        """Takes a handoff or its ack for the selected interval, and returns the ack of a handoff."""
        header, interval, end = HANDOFF.unpack_from(datagram)
        reports = split_bytes(datagram[HANDOFF.size :], RELAYED_REPORT_SIZE)
        require(len(reports) <= MAX_BUNDLE_COUNT, f"the handoff has {len(reports)} reports")
        if header.startswith(HANDOFF_BYTE) and self.hold_reports(reports):
            return HANDOFF.pack(self.ancestor if self.ancestor and not self.is_head() else own_header, interval, end)
        is_new = self.acked_count < end <= len(self.held) or (end == self.acked_count and self.attempt_count > 0)
        if header.startswith(HANDOFF_ACK_BYTE) and source == self.parent and is_new:
            self.ancestor, self.acked_count, self.attempt_count = header, end, 0
        return None

    def build_answer_fields(self, relayed_count: int, cursor: int, own_report_count: int) -> list[dict[Flag, bytes]]:
        """Returns the fields of the answer, and of each further one."""
        if self.cursor_offset is None:
            self.cursor_offset = min(cursor, MAX_HELD_COUNT)
        offset = self.cursor_offset
        if not self.is_head():
            names_parent = self.ancestor and (self.held or own_report_count == 0)
            return [{Flag.PARENT: self.ancestor} if names_parent else {}]
        if not self.held:
            return [{}]
        cursor = len(self.held) if len(self.held) == own_report_count else max(cursor - offset, self.acked_count)
        end = min(cursor + min(relayed_count, MAX_FETCH_COUNT), len(self.held))
        answers = []
        for start in range(cursor, max(end, cursor + 1), MAX_BUNDLE_COUNT):
            reports = self.held[start:end][:MAX_BUNDLE_COUNT]
            counts = struct.pack(">HHB", offset + len(self.held), offset + start, len(reports))
            answers.append({Flag.HELD: counts + b"".join(reports)})
        return answers
