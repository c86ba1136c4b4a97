"""Key setup and the payloads of docs/cryptography.md."""

import itertools
import secrets
from typing import NamedTuple

from primitives import (
    BASE_POINT,
    IDENTITY,
    L,
    Point,
    ProtocolError,
    add_points,
    compute_hash,
    compute_prf,
    compute_sha256,
    compute_x25519,
    decode_point,
    derive_key,
    derive_public_key,
    encode_point,
    encode_u16,
    encode_u32,
    multiply_point,
    require,
)

MASK_MODULUS = (1 << 127) - 1


class EpochInputs(NamedTuple):
    context: bytes
    scale_seed: bytes
    slot: int
    threshold: int
    committee: list[bytes]
    members: list[bytes]  # Empty unless the meter is a holder.


class KeyMaterial:
    """The 64-byte strings from which both schemes start."""

    def __init__(self, private_key: bytes, center_secret: bytes, inputs: EpochInputs) -> None:
        public_key = derive_public_key(private_key)
        binding = compute_hash("pad-binding", inputs.context + inputs.scale_seed)

        def derive_pad(peer_key: bytes, slot: int, member_key: bytes, index: int) -> bytes:
            data = binding + encode_u16(slot) + member_key + encode_u16(index) + inputs.committee[index]
            return derive_key(compute_x25519(private_key, peer_key), "pad", data, 64)

        self.context, self.threshold = inputs.context, inputs.threshold
        self.scale = derive_key(binding, "scale", b"", 64)
        self.center_pad = derive_key(center_secret, "center-pad", inputs.context + encode_u16(inputs.slot), 64)
        self.meter_pads = [
            derive_pad(key, inputs.slot, public_key, index) for index, key in enumerate(inputs.committee)
        ]
        self.holder_pads = [
            derive_pad(key, slot, key, inputs.committee.index(public_key)) for slot, key in enumerate(inputs.members)
        ]


def share_mask(pads: list[int], threshold: int, modulus: int) -> tuple[int, list[int]]:
    """Returns the mask and the offsets of SHARE(pads)."""
    differences = pads[:threshold]
    mask = differences[0]
    for order in range(1, threshold):
        for index in range(threshold - order):
            differences[index] = differences[index + 1] - differences[index]
        mask += (-1) ** order * differences[0]
    offsets = []
    for pad in pads[threshold:]:
        differences = list(itertools.accumulate(differences))
        offsets.append((differences[-1] - pad) % modulus)
    return mask % modulus, offsets


def derive_interval_point(context: bytes, interval: int) -> Point:
    counter = 0
    while True:
        candidate = compute_hash("interval-point", context + encode_u32(interval) + encode_u32(counter))
        counter += 1
        try:
            point = multiply_point(8, decode_point(candidate))
        except ProtocolError:
            continue
        if encode_point(point) != encode_point(IDENTITY):
            return point


def decode_scalar(material: bytes) -> int:
    return int.from_bytes(material, "little") % L


class ElGamal:
    def __init__(self, material: KeyMaterial) -> None:
        self.material = material
        mask, offsets = share_mask([decode_scalar(pad) for pad in material.meter_pads], material.threshold, L)
        self.key = (decode_scalar(material.center_pad) + mask) % L
        self.offsets_payload = b"".join(offset.to_bytes(32, "little") for offset in offsets)

    def encrypt_reading(self, interval: int, reading_wh: int) -> bytes:
        message = multiply_point(decode_scalar(self.material.scale) * reading_wh % L, BASE_POINT)
        blinding = multiply_point(self.key, derive_interval_point(self.material.context, interval))
        return encode_point(add_points(message, blinding))

    def compute_response(self, interval: int, included_slots: list[int]) -> bytes:
        pad_sum = sum(decode_scalar(self.material.holder_pads[slot]) for slot in included_slots)
        return encode_point(multiply_point(-pad_sum % L, derive_interval_point(self.material.context, interval)))


def derive_value(material: bytes, interval: int) -> int:
    return int.from_bytes(compute_prf(material[:32], encode_u32(interval))[:16], "big") % MASK_MODULUS


class Paillier:
    offsets_payload = b""

    def __init__(self, material: KeyMaterial, center_paillier_key: bytes) -> None:
        self.material = material
        self.modulus = n = int.from_bytes(center_paillier_key, "big")
        require(n % 2 == 1 and n.bit_length() == 2048, "center_paillier_key is not an odd number of 2,048 bits")
        y = int.from_bytes(derive_key(compute_sha256(center_paillier_key), "paillier-base", b"", 288), "big")
        self.base = pow(-(y * y) % n, n, n * n)

    def encrypt_reading(self, interval: int, reading_wh: int) -> bytes:
        n, material = self.modulus, self.material
        pads = [derive_value(pad, interval) for pad in material.meter_pads]
        mask, offsets = share_mask(pads, material.threshold, MASK_MODULUS)
        scale = int.from_bytes(material.scale[:16], "big")
        plaintext = (scale * reading_wh + derive_value(material.center_pad, interval) + mask) % MASK_MODULUS
        quotient, unit = divmod((1 + plaintext * n) * pow(self.base, secrets.randbits(1024), n * n) % (n * n), n)
        exponent = quotient * pow(unit, -1, n) % n
        encoded_offsets = b"".join(offset.to_bytes(16, "big") for offset in offsets)
        return unit.to_bytes(256, "big") + exponent.to_bytes(256, "big") + encoded_offsets

    def compute_response(self, interval: int, included_slots: list[int]) -> bytes:
        pad_sum = sum(derive_value(self.material.holder_pads[slot], interval) for slot in included_slots)
        return (-pad_sum % MASK_MODULUS).to_bytes(16, "big")
