"""The authenticated datagrams of docs/protocol.md."""

import socket
import struct
from enum import IntEnum
from typing import NamedTuple

from primitives import TAG_SIZE, compute_tag, compute_x25519, derive_key, derive_public_key, require
from roster import Route

MAX_DATAGRAM_SIZE = 1232
DATAGRAM_HEADER = struct.Struct(">BIHH")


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


class Status(IntEnum):
    ACKED = 1
    TOO_LATE = 2
    NEED_OFFSETS = 3
    WRONG_EPOCH = 4
    DEFERRED = 5
    OFFSETS_STORED = 6


class Section(IntEnum):
    MANIFEST = 1
    ROUTE = 2
    ENROLLMENT = 4
    COMMITTEE = 5
    MEMBERS = 6


class Message(NamedTuple):
    type: int
    epoch: int
    slot: int
    body: bytes


class Link:
    """Exchanges messages with the replicas of one route."""

    def __init__(self, udp_socket: socket.socket, private_key: bytes, deployment_id: bytes, route: Route) -> None:
        self.socket, self.route = udp_socket, route
        prefix = deployment_id + derive_public_key(private_key)
        self.keys = [
            derive_key(compute_x25519(private_key, replica.public_key), "link", prefix + replica.public_key, 32)
            for replica in route.replicas
        ]

    def send_message(self, replica_index: int, message: Message) -> None:
        data = DATAGRAM_HEADER.pack(0x10 | message.type, self.route.neighborhood, message.epoch, message.slot)
        data += message.body
        tag = compute_tag(self.keys[replica_index], data)
        self.socket.sendto(data + tag, self.route.replicas[replica_index].address)

    def receive_message(self, timeout_s: float) -> tuple[int, Message] | None:
        """Returns the sender's route index and its message, or None after timeout_s or an invalid datagram."""
        self.socket.settimeout(timeout_s)
        try:
            datagram = self.socket.recv(MAX_DATAGRAM_SIZE)
        except TimeoutError:
            return None
        data, tag = datagram[:-TAG_SIZE], datagram[-TAG_SIZE:]
        for replica_index, key in enumerate(self.keys):
            if len(data) >= DATAGRAM_HEADER.size and compute_tag(key, data) == tag:
                first_byte, neighborhood, epoch, slot = DATAGRAM_HEADER.unpack_from(data)
                if first_byte >> 4 == 1 and neighborhood == self.route.neighborhood:
                    return replica_index, Message(first_byte & 15, epoch, slot, data[DATAGRAM_HEADER.size :])
        return None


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
