"""Decodes and verifies the deployment file, routes and roster sections of docs/protocol.md."""

import re
import socket
import struct
from dataclasses import dataclass, field
from typing import NamedTuple

from primitives import (
    compute_hash,
    compute_prf,
    compute_sha256,
    compute_tag,
    derive_key,
    encode_u16,
    encode_u32,
    require,
    split_bytes,
    verify_signature,
)

PAILLIER, ELGAMAL = 1, 2
HEADER_SIZE = 187


class Deployment(NamedTuple):
    id: bytes
    authority_key: bytes
    center_signing_key: bytes
    center_agreement_key: bytes
    center_paillier_key: bytes
    interval_s: float
    cutoff_s: float


def parse_duration(text: str) -> float:
    unit_seconds = {"h": 3600, "m": 60, "s": 1, "ms": 0.001}
    return sum(float(number) * unit_seconds[unit] for number, unit in re.findall(r"([\d.]+)([^\d.]+)", text))


def parse_deployment(text: str) -> Deployment:
    values = dict(re.findall(r'^ *(\w+): "?([\w.]+)"?$', text, re.MULTILINE))
    keys = {name: bytes.fromhex(values[name]) for name in Deployment._fields[:5]}
    return Deployment(**keys, interval_s=parse_duration(values["interval"]), cutoff_s=parse_duration(values["cutoff"]))


class Replica(NamedTuple):
    public_key: bytes
    address: tuple[str, int]
    signing_key: bytes


class Route(NamedTuple):
    neighborhood: int
    version: int
    replicas: list[Replica]


def decode_route(deployment: Deployment, data: bytes) -> Route:
    verify_signature(deployment.center_signing_key, "route", deployment.id + data[:-64], data[-64:])
    format_version, neighborhood, version, replica_count = struct.unpack_from(">BIIB", data)
    require(format_version == 2, f"route format is {format_version}, expected 2")
    offset, replicas = 10, []
    for _ in range(replica_count):
        _node, public_key, port, length = struct.unpack_from(">I32sHB", data, offset)
        offset += 39 + length
        host = socket.inet_ntop(socket.AF_INET if length == 4 else socket.AF_INET6, data[offset - length : offset])
        replicas.append(Replica(public_key, (host, port), data[offset : offset + 32]))
        offset += 32
    return Route(neighborhood, version, replicas)


class Header(NamedTuple):
    format: int
    neighborhood: int
    epoch: int
    roster_version: int
    scheme: int
    first_interval: int
    expiry_interval: int
    threshold: int
    committee_size: int
    member_count: int
    initial_member_count: int
    min_included: int
    max_missing_permille: int
    committee_hash: bytes
    members_root: bytes


def decode_header(deployment: Deployment, data: bytes) -> Header:
    verify_signature(deployment.authority_key, "roster", deployment.id + data[:123], data[123:HEADER_SIZE])
    header = Header(*struct.unpack_from(">BIHHBIIBBHHHB32s32s", data))
    initial_count = header.initial_member_count
    require(
        header.format == 1
        and min(header.epoch, header.roster_version) >= 1
        and header.scheme in (PAILLIER, ELGAMAL)
        and header.expiry_interval > header.first_interval
        and header.threshold == 2 * header.committee_size // 3 + 1
        and header.committee_size == min(initial_count, 64)
        and 1 <= initial_count <= 8000
        and initial_count <= header.member_count <= initial_count + initial_count // 20
        and 5 <= header.min_included <= 8400
        and header.max_missing_permille <= 100,
        f"{header} has an invalid field",
    )
    return header


class Member(NamedTuple):
    public_key: bytes
    from_interval: int
    until_interval: int

    def is_enrolled(self, interval: int) -> bool:
        return self.from_interval <= interval and (self.until_interval == 0 or interval < self.until_interval)

    def hash_leaf(self) -> bytes:
        return compute_sha256(struct.pack(">B32sII", 0, *self))


def compute_merkle_root(nodes: list[bytes]) -> bytes:
    while len(nodes) > 1:
        pairs = [nodes[index : index + 2] for index in range(0, len(nodes), 2)]
        nodes = [compute_sha256(b"\1" + b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
    return nodes[0]


def verify_proof(header: Header, slot: int, member: Member, proof: list[bytes]) -> None:
    node, index, count = member.hash_leaf(), slot, header.member_count
    require(slot < count, f"slot {slot} is not below member_count {count}")
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            require(len(proof) > 0, "the proof is too short")
            sibling = proof.pop(0)
            node = compute_sha256(b"\1" + (sibling + node if index % 2 == 1 else node + sibling))
        index, count = index // 2, (count + 1) // 2
    require(node == header.members_root and not proof, "the proof does not match members_root")


@dataclass
class Roster:
    """One meter's verified view of a roster. Only a holder has members."""

    header: Header
    slot: int
    entry: Member
    is_holder: bool
    context: bytes
    scale_seed: bytes
    committee: list[bytes] = field(default_factory=list)
    members: list[Member] = field(default_factory=list)

    def load_committee(self, data: bytes) -> None:
        require(compute_hash("committee", data) == self.header.committee_hash, "committee_hash does not match")
        self.committee = split_bytes(data, 32)
        require((self.entry.public_key in self.committee) == self.is_holder, "is_holder contradicts the committee")

    def load_members(self, data: bytes) -> None:
        keys_end = 32 * self.header.member_count
        slots_end = keys_end + 2 * self.header.committee_size
        require(len(data) >= slots_end, f"the members section has {len(data)} bytes, expected at least {slots_end}")
        keys = split_bytes(data[:keys_end], 32)
        self.members = [Member(key, self.header.first_interval, 0) for key in keys]
        previous_slot = -1
        for period in split_bytes(data[slots_end:], 10):
            slot, from_interval, until_interval = struct.unpack(">HII", period)
            require(previous_slot < slot < len(keys), f"the period of slot {slot} is out of order or range")
            self.members[slot], previous_slot = Member(keys[slot], from_interval, until_interval), slot
        root = compute_merkle_root([member.hash_leaf() for member in self.members])
        require(root == self.header.members_root, "the members do not match members_root")
        holder_slots = [slot for (slot,) in struct.iter_unpack(">H", data[keys_end:slots_end])]
        require(max(holder_slots) < len(keys), f"committee slot {max(holder_slots)} is out of range")
        self.load_committee(b"".join(keys[slot] for slot in holder_slots))

    def hash_included_set(self, interval: int, slots: list[int]) -> bytes:
        """Returns set_hash, or raises ProtocolError if slots breaks the roster's limits for interval."""
        enrolled = {slot for slot, member in enumerate(self.members) if member.is_enrolled(interval)}
        require(enrolled.issuperset(slots), f"an included slot is not enrolled for interval {interval}")
        max_missing_count = len(enrolled) * self.header.max_missing_permille // 1000
        min_count = max(self.header.min_included, len(enrolled) - max_missing_count)
        require(len(slots) >= min_count, f"the included set has {len(slots)} slots, expected at least {min_count}")
        entries = b"".join(encode_u16(slot) + self.members[slot].public_key for slot in slots)
        return compute_hash("included-set", self.context + entries)


def decode_enrollment(deployment: Deployment, public_key: bytes, center_secret: bytes, data: bytes) -> Roster:
    header = decode_header(deployment, data)
    proof_offset = HEADER_SIZE + 39
    require(len(data) >= proof_offset, f"roster_version {header.roster_version} does not list the meter")
    slot, from_interval, until_interval, is_holder, grant = struct.unpack(">HII?28s", data[HEADER_SIZE:proof_offset])
    entry = Member(public_key, from_interval, until_interval)
    verify_proof(header, slot, entry, split_bytes(data[proof_offset:], 32))
    epoch_fields = encode_u32(header.neighborhood) + encode_u16(header.epoch) + bytes([header.scheme, header.threshold])
    context = compute_hash("epoch-context", deployment.id + epoch_fields + header.committee_hash)
    grant_key = derive_key(center_secret, "grant", context + encode_u16(slot), 64)
    key_stream = compute_prf(grant_key[32:], grant[16:])
    scale_seed = bytes(grant[index] ^ key_stream[index] for index in range(16))
    require(compute_tag(grant_key[:32], scale_seed) == grant[16:], "the grant's tag is invalid")
    return Roster(header, slot, entry, is_holder, context, scale_seed)


def verify_succession(previous: Roster, current: Roster) -> None:
    """Raises ProtocolError unless current starts a later epoch than previous, or amends it."""
    old, new = previous.header, current.header
    if new.epoch > old.epoch and new.first_interval > old.first_interval:
        return
    fixed_fields = ("first_interval", "initial_member_count", "min_included", "max_missing_permille")
    old_keys, new_keys = ([member.public_key for member in roster.members] for roster in (previous, current))
    require(
        all(getattr(old, name) == getattr(new, name) for name in fixed_fields)
        and (previous.context, previous.scale_seed, previous.slot)
        == (current.context, current.scale_seed, current.slot)
        and new.expiry_interval >= old.expiry_interval
        and new_keys[: len(old_keys)] == old_keys,
        f"roster_version {new.roster_version} is not a valid successor of {old.roster_version}",
    )
