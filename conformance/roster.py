"""Decodes and verifies the roster sections of docs/protocol.md."""

import struct
from dataclasses import dataclass, field
from typing import NamedTuple

from deployment import CenterKeys, Certificate, Deployment
from primitives import (
    KeyPair,
    ProtocolError,
    compute_hash,
    compute_prf,
    compute_sha256,
    compute_tag,
    compute_x25519,
    convert_to_ed25519,
    derive_key,
    encode_u16,
    is_prime_order_key,
    require,
    split_bytes,
    verify_signature,
)

PAILLIER, ELGAMAL = 1, 2
NO_KEY = bytes(32)
ENTRY = struct.Struct(">HII32s?28s")


def encode_key_fields(neighborhood: int, epoch: int, epoch_key: bytes) -> bytes:
    return struct.pack(">BIH32s", 2, neighborhood, epoch, epoch_key)


def encode_key_message(deployment: Deployment, fields: bytes) -> bytes:
    return deployment.id + deployment.root.compute_id() + fields


class Header(NamedTuple):
    context: bytes
    certificate: Certificate
    center_keys: CenterKeys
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
    metadata_hash: bytes
    peers_hash: bytes
    issued_interval: int
    interval_ns: int
    label_count: int
    option_flags: int

    def has_reactive(self) -> bool:
        return bool(self.option_flags & 1)


def decode_header(deployment: Deployment, data: bytes) -> tuple[Header, bytes]:
    """Returns the verified header at the start of data, and the bytes after it."""
    serial, signing_key, agreement_key, modulus_size = struct.unpack_from(">H32s32sH", data, 167)
    keys_end = 235 + modulus_size
    fields_end = keys_end + 2 if data[0] == 4 else keys_end
    certificate, rest = deployment.root.verify_certificate(data[fields_end:])
    signed_end = len(data) - len(rest)
    signature = data[signed_end : signed_end + 64]
    verify_signature(certificate.authority_key, "v1/roster", deployment.id + data[:signed_end], signature)
    epoch_fields = data[1:7] + data[9:10] + data[18:19] + data[27:59] + data[159:fields_end]
    header = Header(
        compute_hash("v1/epoch-context", deployment.id + epoch_fields),
        certificate,
        CenterKeys(serial, signing_key, agreement_key, data[235:keys_end]),
        *struct.unpack_from(">BIHHBIIBBHHHB32s32s32s32sIQ", data),
        *(data[keys_end:fields_end] or bytes(2)),
    )
    validate_header(deployment, header)
    return header, data[signed_end + 64 :]


def validate_header(deployment: Deployment, header: Header) -> None:
    initial_count, file_keys = header.initial_member_count, deployment.center_keys
    if header.scheme == ELGAMAL:
        file_keys = file_keys._replace(paillier=b"")
    has_labels = header.label_count > 0
    require(
        header.format == (4 if has_labels or header.has_reactive() else 3)
        and (not has_labels or (header.label_count in (2, 3) and header.committee_size == 64))
        and (header.option_flags == 0 or (header.option_flags == 1 and header.scheme == ELGAMAL))
        and min(header.epoch, header.roster_version) >= 1
        and header.scheme in (PAILLIER, ELGAMAL)
        and 0 < (header.expiry_interval - header.first_interval) * deployment.interval_s <= 45 * 86400
        and header.expiry_interval * deployment.interval_s <= header.certificate.not_after_s
        and header.issued_interval < header.expiry_interval
        and header.interval_ns == round(deployment.interval_s * 1e9)
        and (header.center_keys.serial != file_keys.serial or header.center_keys == file_keys)
        and header.threshold == (47 if has_labels else 2 * header.committee_size // 3 + 1)
        and min((initial_count + 2) // 3, 64) <= header.committee_size <= min(initial_count, 64)
        and initial_count <= 8000
        and initial_count <= header.member_count <= initial_count + initial_count // 20
        and 5 <= header.min_included <= 8400
        and header.max_missing_permille <= 100,
        f"{header} has an invalid field",
    )


class Member(NamedTuple):
    listed_key: bytes
    from_interval: int
    until_interval: int

    def is_enrolled(self, interval: int) -> bool:
        return self.from_interval <= interval and (self.until_interval == 0 or interval < self.until_interval)


def verify_proof(header: Header, slot: int, leaf: bytes, proof: list[bytes]) -> None:
    node, index, count = compute_sha256(leaf), slot, header.member_count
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
    """One meter's verified view of a roster. Only a holder has members, label_indexes and epoch_keys."""

    header: Header
    slot: int
    entry: Member
    is_holder: bool
    grant: bytes
    committee: list[bytes] = field(default_factory=list)
    members: list[Member] = field(default_factory=list)
    label_indexes: bytes = b""
    epoch_keys: dict[int, bytes] = field(default_factory=dict)
    # As last fetched. After a restore of the center, they can differ from epoch_keys.
    late_keys: dict[int, bytes] = field(default_factory=dict)

    def decrypt_grant(self, center_secret: bytes) -> bytes:
        """Returns scale_seed."""
        grant_key = derive_key(center_secret, "v1/grant", self.header.context + encode_u16(self.slot), 64)
        key_stream = compute_prf(grant_key[32:], self.grant[16:])
        scale_seed = bytes(self.grant[index] ^ key_stream[index] for index in range(16))
        require(compute_tag(grant_key[:32], scale_seed) == self.grant[16:], "the grant's tag is invalid")
        return scale_seed

    def matches_key(self, key: KeyPair) -> bool:
        """Returns whether key is the listed one, or opens the grant of a slot that lists none."""
        if self.entry.listed_key != NO_KEY:
            return key.public == self.entry.listed_key
        try:
            self.decrypt_grant(compute_x25519(key.private, self.header.center_keys.agreement))
        except ProtocolError:
            return False
        return True

    def load_committee(self, data: bytes) -> None:
        require(compute_hash("v1/committee", data) == self.header.committee_hash, "committee_hash does not match")
        self.committee = split_bytes(data, 32)
        require((self.entry.listed_key in self.committee) == self.is_holder, "is_holder contradicts the committee")

    def load_members(self, data: bytes) -> None:
        require(compute_hash("v2/peers", data) == self.header.peers_hash, "peers_hash does not match")
        keys_end = 32 * self.header.member_count
        slots_end = keys_end + 2 * self.header.committee_size
        labels_end = slots_end + (self.header.member_count if self.header.label_count else 0)
        require(len(data) >= labels_end, f"the members section has {len(data)} bytes, expected at least {labels_end}")
        self.label_indexes = data[slots_end:labels_end]
        require(all(index < self.header.label_count for index in self.label_indexes), "a label index is out of range")
        keys = split_bytes(data[:keys_end], 32)
        self.members = [Member(key, self.header.first_interval, 0) for key in keys]
        previous_slot = -1
        for period in split_bytes(data[labels_end:], 10):
            slot, from_interval, until_interval = struct.unpack(">HII", period)
            require(previous_slot < slot < len(keys), f"the period of slot {slot} is out of order or range")
            self.members[slot], previous_slot = Member(keys[slot], from_interval, until_interval), slot
        self.epoch_keys = {slot: key for slot, key in enumerate(keys) if key[31] < 128}
        holder_slots = [slot for (slot,) in struct.iter_unpack(">H", data[keys_end:slots_end])]
        require(max(holder_slots) < len(keys), f"committee slot {max(holder_slots)} is out of range")
        self.load_committee(b"".join(keys[slot] for slot in holder_slots))

    def load_late_keys(self, deployment: Deployment, data: bytes) -> None:
        for slot, epoch_key, signature in struct.iter_unpack(">H32s64s", data):
            if slot < len(self.members) and (slot not in self.epoch_keys or slot in self.late_keys):
                fields = encode_key_fields(self.header.neighborhood, self.header.epoch, epoch_key)
                identity = convert_to_ed25519(self.members[slot].listed_key)
                verify_signature(identity, "v3/epoch-key", encode_key_message(deployment, fields), signature)
                require(is_prime_order_key(epoch_key), f"the late key of slot {slot} is outside the subgroup")
                self.late_keys[slot] = epoch_key
                self.epoch_keys.setdefault(slot, epoch_key)

    def find_enrolled(self, interval: int) -> set[int]:
        return {slot for slot, member in enumerate(self.members) if member.is_enrolled(interval)}

    def count_required(self, enrolled_count: int) -> int:
        return max(self.header.min_included, enrolled_count - enrolled_count * self.header.max_missing_permille // 1000)

    def list_response_sets(self, interval: int, slots: list[int]) -> list[list[int]]:
        """Returns the included slots of each label if every label meets its floor, and otherwise slots alone."""
        enrolled, parts = self.find_enrolled(interval), []
        for label in range(self.header.label_count):
            parts.append([slot for slot in slots if self.label_indexes[slot] == label])
            if len(parts[-1]) < max(90, self.count_required(sum(self.label_indexes[s] == label for s in enrolled))):
                return [slots]
        return parts or [slots]

    def hash_included_set(self, interval: int, slots: list[int]) -> bytes:
        """Returns set_hash, or raises ProtocolError if slots breaks the roster's limits for interval."""
        enrolled = self.find_enrolled(interval)
        require(enrolled.issuperset(slots), f"an included slot is not enrolled for interval {interval}")
        min_count = self.count_required(len(enrolled))
        require(len(slots) >= min_count, f"the included set has {len(slots)} slots, expected at least {min_count}")
        entries = b"".join(encode_u16(slot) + self.epoch_keys[slot] for slot in slots)
        return compute_hash("v1/included-set", self.header.context + entries)


def decode_enrollment(deployment: Deployment, public_key: bytes, data: bytes) -> Roster:
    header, rest = decode_header(deployment, data)
    require(len(rest) >= ENTRY.size, f"roster_version {header.roster_version} does not list the meter")
    slot, from_interval, until_interval, listed_key, is_holder, grant = ENTRY.unpack_from(rest)
    leaf = struct.pack(">B32sII32s", 0, public_key, from_interval, until_interval, listed_key)
    verify_proof(header, slot, leaf, split_bytes(rest[ENTRY.size :], 32))
    return Roster(header, slot, Member(listed_key, from_interval, until_interval), is_holder, grant)


def verify_amendment(previous: Roster, current: Roster) -> None:
    old, new = previous.header, current.header
    fixed_fields = ("context", "first_interval", "initial_member_count", "min_included", "max_missing_permille")
    old_keys, new_keys = (
        [member.listed_key for member in (roster.entry, *roster.members)] for roster in (previous, current)
    )
    require(
        all(getattr(old, name) == getattr(new, name) for name in fixed_fields)
        and (previous.grant, previous.slot) == (current.grant, current.slot)
        and new.expiry_interval >= old.expiry_interval
        and new_keys[: len(old_keys)] == old_keys
        and current.label_indexes.startswith(previous.label_indexes),
        f"roster_version {new.roster_version} is not a valid amendment of {old.roster_version}",
    )
