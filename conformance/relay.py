"""The relay of docs/protocol.md for a stack that names only its parent, without timers, eviction and notices."""

import hashlib
import ipaddress
import secrets
import struct

from link import DATAGRAM_HEADER, VERSION, Address, Flag, Type
from packed import Entry, pack_entries, unpack_entries
from primitives import require, split_bytes

RELAYED_REPORT_SIZE = 57
MAX_BUNDLE_COUNT = 10
MAX_FETCHED_BUNDLES = 4
MAX_LOG_SIZE = 16_000
MAX_ENTRY_COUNT = 1024
MAX_PATH_LENGTH = 24
HEAD_ATTEMPT_COUNT = 2
TREE_VERSION = 4
OFFER_FLAG, FULL_FLAG, ELECTED_FLAG = 0x80, 0x80, 0x80
MAX_SAMPLE_EXPONENT = 7
UNKNOWN, ROOTED, STRANDED = range(3)
HANDOFF = struct.Struct(f">{DATAGRAM_HEADER.size}sIH")
PACKED_HANDOFF = struct.Struct(">BIH")
PATH_ACK = struct.Struct(f">BIHB{DATAGRAM_HEADER.size}s")
PARENT_QUERY = struct.Struct(">BIBB2s")
HANDOFF_BYTE, HANDOFF_ACK_BYTE = (VERSION << 4 | value for value in (Type.HANDOFF, Type.HANDOFF_ACK))
TREE_BYTES = tuple(
    TREE_VERSION << 4 | value
    for value in (Type.HANDOFF, Type.HANDOFF_ACK, Type.FETCH, Type.REPORT_REQUEST, Type.ANSWER)
)
PACKED_HANDOFF_BYTE, PATH_ACK_BYTE, FORWARD_BYTE, PARENT_QUERY_BYTE, ADVERTISEMENT_BYTE = TREE_BYTES
LINK_LOCAL_BYTES = (HANDOFF_BYTE, HANDOFF_ACK_BYTE, *TREE_BYTES)
TAKES_FETCHES = DATAGRAM_HEADER.pack(VERSION << 4 | Type.FETCH, 0, 0, 0)

Outgoing = list[tuple[bytes, Address]]


def compute_id(address: Address) -> bytes:
    ip = ipaddress.ip_address(address[0].partition("%")[0])
    octets = ip.packed if ip.version == 6 else bytes(10) + b"\xff\xff" + ip.packed
    return hashlib.sha256(octets).digest()[:2]


def get_interval(datagram: bytes) -> int:
    """Returns the interval of a link-local datagram other than a forward."""
    (interval,) = struct.unpack_from(">I", datagram, 1 if datagram[0] >> 4 == TREE_VERSION else DATAGRAM_HEADER.size)
    return int(interval)


class Relay:
    def __init__(self) -> None:
        self.interval = 0
        self.has_own_report = False
        self.log: list[Entry] = []
        self.routes: dict[bytes, Address] = {}
        self.child_ends: dict[Address, int] = {}
        self.cursor_offset: int | None = None
        self.set_parent(None)

    def set_parent(self, parent: Address | None) -> None:
        self.parent, self.ancestor, self.is_packed, self.state, self.path = parent, b"", False, UNKNOWN, b""
        self.acked_count = self.sent_count = self.attempt_count = 0
        self.is_refused = False

    def select_interval(self, interval: int) -> None:
        if interval != self.interval:
            self.interval, self.cursor_offset = interval, None
            self.log, self.routes, self.child_ends, self.has_own_report = [], {}, {}, False
            self.set_parent(self.parent)

    def is_head(self) -> bool:
        return self.parent is None or self.attempt_count >= HEAD_ATTEMPT_COUNT

    def has_room(self, count: int, size: int) -> bool:
        log_size = sum(len(entry.datagram) for entry in self.log)
        return len(self.log) + count <= MAX_ENTRY_COUNT and log_size + size <= MAX_LOG_SIZE

    def add_entries(self, entries: list[Entry]) -> None:
        self.log = list(dict.fromkeys(self.log + entries))

    def hold_entries(self, entries: list[Entry]) -> bool:
        """Adds a neighbor's entries, and returns whether there was room."""
        has_room = self.has_room(len(entries), sum(len(entry.datagram) for entry in entries))
        if has_room:
            self.add_entries(entries)
        return has_room

    def build_handoff(self, own_header: bytes) -> bytes:
        self.attempt_count += 1
        if self.is_packed:
            packed, count = pack_entries([] if self.is_refused else self.log[self.acked_count :])
            self.sent_count = self.acked_count + count
            return PACKED_HANDOFF.pack(PACKED_HANDOFF_BYTE, self.interval, self.sent_count) + packed
        end, reports = self.acked_count, b""
        while end < len(self.log) and len(reports) < MAX_BUNDLE_COUNT * RELAYED_REPORT_SIZE:
            reports += self.log[end].datagram if len(self.log[end].datagram) == RELAYED_REPORT_SIZE else b""
            end += 1
        offer = own_header[:7] + bytes([own_header[7] | OFFER_FLAG]) + own_header[8:]
        return HANDOFF.pack(offer, self.interval, end) + reports

    def get_head_name(self, own_header: bytes) -> bytes:
        own_name = bytes([HANDOFF_ACK_BYTE]) + own_header[1:]
        return own_name if self.is_head() else self.ancestor or own_name

    def build_path_ack(self, own_header: bytes, end: int, is_refused: bool = False) -> bytes:
        state, path = ROOTED, b""
        if self.parent and self.is_head():
            state = STRANDED if self.cursor_offset is None else UNKNOWN
        elif self.parent:
            state, path = self.state, (compute_id(self.parent) + self.path)[: 2 * MAX_PATH_LENGTH]
        flags = state | (FULL_FLAG if is_refused or not self.has_room(16, 900) else 0)
        return PATH_ACK.pack(PATH_ACK_BYTE, self.interval, end, flags, self.get_head_name(own_header)) + path

    def handle_datagram(self, source: Address, datagram: bytes, own_header: bytes) -> Outgoing:
        """Takes any datagram but a forward, for the selected interval. own_header is that of the meter's handoffs."""
        if datagram[0] == ADVERTISEMENT_BYTE:
            return []
        if datagram[0] == PARENT_QUERY_BYTE:
            return self.handle_parent_query(source, datagram, own_header)
        if datagram[0] == PACKED_HANDOFF_BYTE:
            return [(self.handle_packed_handoff(source, datagram, own_header), source)]
        if datagram[0] == PATH_ACK_BYTE:
            is_first = source == self.parent and self.handle_path_ack(datagram)
            return [(self.build_handoff(own_header), source)] if is_first else []
        header, interval, end = HANDOFF.unpack_from(datagram)
        reports = [Entry(report, True) for report in split_bytes(datagram[HANDOFF.size :], RELAYED_REPORT_SIZE)]
        require(len(reports) <= MAX_BUNDLE_COUNT, f"the handoff has {len(reports)} reports")
        if header[0] == HANDOFF_ACK_BYTE:
            is_new = self.acked_count < end <= len(self.log) or (end == self.acked_count and self.attempt_count > 0)
            if source == self.parent and is_new and not self.is_packed:
                self.ancestor, self.acked_count, self.attempt_count = header, end, 0
        elif header[7] & OFFER_FLAG:
            self.reset_child_end(source)
            return [(self.build_path_ack(own_header, 0), source)]
        elif self.hold_entries(reports):
            return [(HANDOFF.pack(self.get_head_name(own_header), interval, end), source)]
        return []

    def reset_child_end(self, source: Address) -> None:
        if source in self.child_ends:
            self.child_ends[source] = 0

    def handle_parent_query(self, source: Address, datagram: bytes, own_header: bytes) -> Outgoing:
        require(len(datagram) == PARENT_QUERY.size, f"the parent_query has {len(datagram)} bytes")
        _, _, max_path_length, selector, avoided_id = PARENT_QUERY.unpack(datagram)
        require(selector & ~ELECTED_FLAG <= MAX_SAMPLE_EXPONENT, f"the parent_query has the selector {selector:#x}")
        ack = self.build_path_ack(own_header, 0)
        flags, ids = PATH_ACK.unpack_from(ack)[3], split_bytes(ack[PATH_ACK.size :], 2)
        is_match = flags == ROOTED and len(ids) <= max_path_length and not {avoided_id, compute_id(source)} & set(ids)
        is_match &= source not in self.child_ends or avoided_id == compute_id(source)
        if not is_match or selector & ELECTED_FLAG or secrets.randbelow(1 << selector) > 0:
            return []
        self.reset_child_end(source)
        return [(ack, source)]

    def handle_packed_handoff(self, source: Address, datagram: bytes, own_header: bytes) -> bytes:
        _, _, end = PACKED_HANDOFF.unpack_from(datagram)
        entries, child_end = unpack_entries(datagram[PACKED_HANDOFF.size :]), self.child_ends.get(source, 0)
        require(len(entries) <= end, f"the handoff has {len(entries)} entries, and the end {end}")
        has_gap = end - len(entries) > child_end
        is_refused = not has_gap and not self.hold_entries(entries)
        if not has_gap and not is_refused:
            child_end = self.child_ends[source] = max(child_end, end)
            self.routes |= {entry.get_meter(): source for entry in entries if not entry.has_no_route}
        return self.build_path_ack(own_header, min(child_end, end), is_refused)

    def handle_path_ack(self, datagram: bytes) -> bool:
        """Returns whether it is the parent's first, after which the meter hands everything over again."""
        _, _, end, flags, self.ancestor = PATH_ACK.unpack_from(datagram)
        is_first, is_full = not self.is_packed, bool(flags & FULL_FLAG)
        self.is_packed, self.state, self.path = True, flags & ~FULL_FLAG, datagram[PATH_ACK.size :]
        is_answer = self.attempt_count > 0 and (end == self.sent_count or is_full)
        if is_first:
            self.acked_count = self.attempt_count = 0
        elif end <= self.sent_count and (is_answer or end < self.acked_count):
            self.acked_count, self.attempt_count, self.is_refused = end, 0, is_full and end < len(self.log)
        return is_first

    def build_forwards(self, entries: list[Entry], hop_limit: int) -> Outgoing:
        """Returns the forwards that take entries to the children."""
        forwards: Outgoing = []
        for child in self.child_ends if hop_limit > 0 else ():
            remaining = [entry for entry in entries if self.routes.get(entry.get_meter()) == child]
            while remaining:
                packed, count = pack_entries(remaining)
                forwards.append((bytes([FORWARD_BYTE, min(hop_limit, MAX_PATH_LENGTH) - 1]) + packed, child))
                remaining = remaining[count:]
        return forwards

    def start_answer(self, cursor: int, own_report_count: int) -> tuple[int, dict[Flag, bytes]]:
        """Returns cursor_offset, and the fields of the answer of a meter that is no head."""
        if self.cursor_offset is None:
            self.cursor_offset = min(cursor, MAX_ENTRY_COUNT)
        names_parent = self.ancestor and (self.has_own_report or own_report_count == 0)
        return self.cursor_offset, {Flag.PARENT: self.ancestor} if names_parent else {}

    def build_answer_fields(self, relayed_count: int, cursor: int, own_report_count: int) -> list[dict[Flag, bytes]]:
        """Returns the fields of the answer to a report_request, and of each further one."""
        offset, parent_fields = self.start_answer(cursor, own_report_count)
        if not self.is_head():
            return [parent_fields]
        if not self.log:
            return [{}]
        cursor = len(self.log) if len(self.log) == own_report_count else max(cursor - offset, self.acked_count)
        end = min(cursor + min(relayed_count, MAX_FETCHED_BUNDLES * MAX_BUNDLE_COUNT), len(self.log))
        answers = []
        for start in range(cursor, max(end, cursor + 1), MAX_BUNDLE_COUNT):
            reports = [
                entry.datagram if len(entry.datagram) == RELAYED_REPORT_SIZE else bytes(RELAYED_REPORT_SIZE)
                for entry in self.log[start:end][:MAX_BUNDLE_COUNT]
            ]
            counts = struct.pack(">HHB", offset + len(self.log), offset + start, len(reports))
            answers.append({Flag.HELD: counts + b"".join(reports)})
        answers[0][Flag.PARENT] = TAKES_FETCHES
        return answers

    def build_fetched_fields(
        self, bundle_count: int, cursor: int, name_end: int, own_reports: list[bytes]
    ) -> list[dict[Flag, bytes]]:
        """Returns the fields of the answer to a fetch, and of each further one. An own report starts with its age."""
        offset, parent_fields = self.start_answer(cursor, len(own_reports))
        if not self.is_head():
            return [parent_fields]
        payload = own_reports[0][1:] if own_reports and own_reports[0][0] == 0 else None
        entries = [
            entry.get_name() if offset + index < name_end or (payload and payload in entry.datagram) else entry
            for index, entry in enumerate(self.log)
        ]
        start = min(max(cursor - offset, 0), len(entries))
        bundles: list[tuple[int, bytes]] = []
        while not bundles or (start < len(entries) and len(bundles) < min(bundle_count, MAX_FETCHED_BUNDLES)):
            packed, count = pack_entries(entries[start:])
            bundles.append((offset + start, packed))
            start += count
        held_count, last = offset + len(entries), len(bundles) - 1
        return [
            {Flag.FETCHED: struct.pack(">HHBH", held_count, first, last - index, len(data)) + data}
            for index, (first, data) in enumerate(bundles)
        ]
