"""The authenticated datagrams of docs/protocol.md."""

import socket
import struct
from enum import IntEnum
from typing import NamedTuple

from deployment import Route
from primitives import TAG_SIZE, KeyPair, compute_tag, compute_x25519, derive_key, require, verify_signature

MAX_DATAGRAM_SIZE = 1232
DATAGRAM_HEADER = struct.Struct(">BIHH")
MULTICAST_SLOT = 0xFFFF
MULTICAST_TRAILER = struct.Struct(">IQI64s")


class Type(IntEnum):
    REPORT = 1
    ACK = 2
    OFFSETS = 3
    SHARE_REQUEST = 4
    SHARE_RESPONSE = 5
    POLL = 6
    PROBE = 7
    PROBE_REPLY = 8
    SYNC_REQUEST = 9
    SYNC_REPLY = 10
    REPORT_REQUEST = 11
    NO_REPORT = 12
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


class Section(IntEnum):
    MANIFEST = 1
    ROUTE = 2
    ENROLLMENT = 4
    COMMITTEE = 5
    MEMBERS = 6
    LATE_KEYS = 7
    KEY_UPLOAD = 8


class Message(NamedTuple):
    type: int
    epoch: int
    slot: int
    body: bytes


class Link:
    """Exchanges messages with the replicas of one route."""

    def __init__(self, udp_socket: socket.socket, identity: KeyPair, deployment_id: bytes, route: Route) -> None:
        self.socket, self.deployment_id, self.route = udp_socket, deployment_id, route
        self.sequence_numbers: dict[int, tuple[int, int]] = {}
        prefix = deployment_id + identity.public
        self.keys = [
            derive_key(compute_x25519(identity.private, replica.public_key), "v1/link", prefix + replica.public_key, 32)
            for replica in route.replicas
        ]

    def send_message(self, replica_index: int, message: Message) -> None:
        data = DATAGRAM_HEADER.pack(0x20 | message.type, self.route.neighborhood, message.epoch, message.slot)
        data += message.body
        tag = compute_tag(self.keys[replica_index], data)
        self.socket.sendto(data + tag, self.route.replicas[replica_index].address)

    def receive_message(self, timeout_s: float) -> tuple[int, Message]:
        """Returns the sender's route index and its message, or raises TimeoutError, ProtocolError or struct.error."""
        self.socket.settimeout(timeout_s)
        datagram = self.socket.recv(MAX_DATAGRAM_SIZE)
        first_byte, neighborhood, epoch, slot = DATAGRAM_HEADER.unpack_from(datagram)
        require(first_byte >> 4 == 2, f"the protocol version is {first_byte >> 4}, expected 2")
        require(neighborhood == self.route.neighborhood, f"neighborhood {neighborhood} is not the route's")
        is_multicast = slot == MULTICAST_SLOT and first_byte & 15 in (Type.ACK, Type.REPORT_REQUEST)
        replica_index, data = self.verify_multicast(datagram) if is_multicast else self.verify_tag(datagram)
        return replica_index, Message(first_byte & 15, epoch, slot, data[DATAGRAM_HEADER.size :])

    def verify_tag(self, datagram: bytes) -> tuple[int, bytes]:
        data, tag = datagram[:-TAG_SIZE], datagram[-TAG_SIZE:]
        expected_tags = [compute_tag(key, data) for key in self.keys]
        require(tag in expected_tags, "the tag matches no link key")
        return expected_tags.index(tag), data

    def verify_multicast(self, datagram: bytes) -> tuple[int, bytes]:
        node, incarnation, counter, signature = MULTICAST_TRAILER.unpack(datagram[-MULTICAST_TRAILER.size :])
        nodes = [replica.node if any(replica.signing_key) else None for replica in self.route.replicas]
        require(node in nodes, f"the route has no signing key for node {node}")
        signing_key = self.route.replicas[nodes.index(node)].signing_key
        verify_signature(signing_key, "v2/multicast", self.deployment_id + datagram[:-64], signature)
        require((incarnation, counter) > self.sequence_numbers.get(node, (0, 0)), f"counter {counter} is a replay")
        self.sequence_numbers[node] = incarnation, counter
        return nodes.index(node), datagram[: -MULTICAST_TRAILER.size]


def decode_listed_slots(data: bytes) -> list[int]:
    """Decodes the slots field of a multicast body."""
    first, count, is_inverted = struct.unpack_from(">HH?", data)
    present = set(decode_included_slots(count, data[5:]))
    return [first + index for index in range(count) if (index in present) != is_inverted]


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
