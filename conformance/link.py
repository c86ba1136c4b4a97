"""The authenticated datagrams of docs/protocol.md."""

import socket
import struct
from enum import IntEnum, IntFlag
from typing import NamedTuple

from deployment import Route
from primitives import TAG_SIZE, KeyPair, compute_tag, compute_x25519, derive_key, require

MAX_DATAGRAM_SIZE = 1232
DATAGRAM_HEADER = struct.Struct(">BIHH")
VERSION = 3

Address = tuple[str, int]


class Type(IntEnum):
    REPORT = 1
    ACK = 2
    OFFSETS = 3
    SHARE_REQUEST = 4
    SHARE_RESPONSE = 5
    POLL = 6
    HANDOFF = 7
    HANDOFF_ACK = 8
    SYNC_REQUEST = 9
    SYNC_REPLY = 10
    REPORT_REQUEST = 11
    ANSWER = 12
    FETCH = 13
    DIAGNOSIS_REQUEST = 14
    DIAGNOSIS_RESPONSE = 15


class Status(IntEnum):
    INCLUDED = 1
    EXCLUDED = 2
    WITHHELD = 3
    PENDING = 4
    RECEIPT = 5
    OFFSETS_STORED = 6
    NEED_OFFSETS = 7
    WRONG_EPOCH = 8
    PREMATURE = 9
    STATEMENT_STORED = 10


class Flag(IntFlag):
    RETRY_DELAY = 0x01
    AWAITS_ROSTER = 0x02
    TIME = 0x04
    PREVIOUS = 0x08
    PARENT = 0x10
    HELD = 0x20
    FETCHED = 0x40
    NO_SUPPLY = 0x80


class Section(IntEnum):
    MANIFEST = 1
    ROUTE = 2
    ENROLLMENT = 4
    COMMITTEE = 5
    MEMBERS = 6
    LATE_KEYS = 7
    KEY_UPLOAD = 8
    TIME = 10
    CLOCK_NOTICE = 11


class Message(NamedTuple):
    type: int
    epoch: int
    slot: int
    body: bytes


def encode_answer(sequence: int, interval: int, fields: dict[Flag, bytes], own_reports: list[bytes]) -> bytes:
    ordered_fields = (fields[flag] for flag in sorted(fields))
    return b"".join([struct.pack(">IIB", sequence, interval, sum(fields)), *ordered_fields, *own_reports])


class Link:
    """Exchanges messages with the replicas of one route."""

    def __init__(self, udp_socket: socket.socket, identity: KeyPair, deployment_id: bytes, route: Route) -> None:
        def derive_shared_key(label: str, peer_key: bytes) -> bytes:
            secret = compute_x25519(identity.private, peer_key)
            return derive_key(secret, label, deployment_id + identity.public + peer_key, 32)

        self.socket, self.route, self.unanswered_count = udp_socket, route, 0
        self.keys = [derive_shared_key("v1/link", replica.public_key) for replica in route.replicas]
        self.relay_key = derive_shared_key("v3/relay", route.mesh_key)

    def encode_untagged(self, message: Message) -> bytes:
        first_byte = VERSION << 4 | message.type
        return DATAGRAM_HEADER.pack(first_byte, self.route.neighborhood, message.epoch, message.slot) + message.body

    def encode_tagged(self, key: bytes, message: Message) -> bytes:
        data = self.encode_untagged(message)
        return data + compute_tag(key, data)

    def send_message(self, replica_index: int, message: Message) -> None:
        datagram = self.encode_tagged(self.keys[replica_index], message)
        self.unanswered_count += 1
        self.socket.sendto(datagram, self.route.replicas[replica_index].address)

    def decode_datagram(self, datagram: bytes) -> tuple[int, Message]:
        """Returns the sender's route index and its message, or raises ProtocolError or struct.error."""
        data, tag = datagram[:-TAG_SIZE], datagram[-TAG_SIZE:]
        first_byte, neighborhood, epoch, slot = DATAGRAM_HEADER.unpack_from(data)
        require(first_byte >> 4 == VERSION, f"the protocol version is {first_byte >> 4}, expected {VERSION}")
        require(neighborhood == self.route.neighborhood, f"neighborhood {neighborhood} is not the route's")
        expected_tags = [compute_tag(key, data) for key in self.keys]
        require(tag in expected_tags, "the tag matches no link key")
        self.unanswered_count = 0
        return expected_tags.index(tag), Message(first_byte & 15, epoch, slot, data[DATAGRAM_HEADER.size :])


def decode_redirect(body: bytes, request_id: int) -> bytes:
    """Returns the route if the body of a sync reply is the whole of that section under request_id, and else b""."""
    route = body[11:]
    return route if body.startswith(struct.pack(">BHII", Section.ROUTE, request_id, 0, len(route))) else b""


def decode_included_slots(slot_count: int, absent_code: bytes) -> list[int]:
    require(len(absent_code) > 0 and absent_code[0] <= 13, "the Golomb-Rice parameter is absent or above 13")
    parameter, bits = absent_code[0], "".join(f"{byte:08b}" for byte in absent_code[1:])
    included, next_slot = set(range(slot_count)), 0
    while (quotient := bits.find("0")) >= 0:
        end = quotient + 1 + parameter
        slot = next_slot + (quotient << parameter) + int(bits[quotient:end], 2)
        require(end <= len(bits) and slot < slot_count, f"absent slot {slot} is truncated or out of range")
        included.remove(slot)
        next_slot, bits = slot + 1, bits[end:]
    require(len(bits) <= 7, f"the absent slots have {len(bits)} bits of padding, expected at most 7")
    return sorted(included)
