"""Key setup, and the payloads of docs/cryptography.md and docs/diagnosis.md."""

import functools
import itertools
import secrets
from typing import NamedTuple

from primitives import (
    BASE_POINT,
    IDENTITY,
    KeyPair,
    L,
    Point,
    ProtocolError,
    add_points,
    compute_hash,
    compute_prf,
    compute_sha256,
    compute_x25519,
    decode_point,
    decode_scalar,
    derive_key,
    encode_point,
    encode_scalar,
    encode_u16,
    encode_u32,
    multiply_point,
    prepend_label,
    require,
)

MASK_MODULUS = (1 << 127) - 1

# The quantity that follows the interval, or the input of a diagnostic, for reactive energy.
REACTIVE = b"\x01"


class ReactiveInterval(NamedTuple):
    interval: int


# An interval, its reactive energy, or the input of a diagnostic.
MaskInput = int | ReactiveInterval | bytes
# Pairs of a weight and pad material. Every weight of a real answer is 1.
WeightedPads = list[tuple[int, bytes]]
# Pairs of a factor and an input. A real answer has only its interval, with the factor 1.
WeightedInputs = list[tuple[int, MaskInput]]


class EpochInputs(NamedTuple):
    context: bytes
    scale_seed: bytes
    slot: int
    threshold: int
    committee: list[bytes]
    members: dict[int, bytes]  # The known keys by slot. Empty unless the meter is a holder.


class KeyMaterial:
    """The 64-byte strings from which both schemes start."""

    def __init__(self, epoch_key: KeyPair, center_secret: bytes, inputs: EpochInputs) -> None:
        private_key, public_key = epoch_key
        binding = compute_hash("v1/pad-binding", inputs.context + inputs.scale_seed)

        def derive_pad(peer_key: bytes, slot: int, member_key: bytes, index: int) -> bytes:
            data = binding + encode_u16(slot) + member_key + encode_u16(index) + inputs.committee[index]
            return derive_key(compute_x25519(private_key, peer_key), "v1/pad", data, 64)

        self.context, self.slot, self.threshold = inputs.context, inputs.slot, inputs.threshold
        self.scale = derive_key(binding, "v1/scale", b"", 64)
        self.center_pad = derive_key(center_secret, "v1/center-pad", inputs.context + encode_u16(inputs.slot), 64)
        self.meter_pads = [
            derive_pad(key, inputs.slot, public_key, index) for index, key in enumerate(inputs.committee)
        ]
        self.holder_pads = {
            slot: derive_pad(key, slot, key, inputs.committee.index(public_key)) for slot, key in inputs.members.items()
        }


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


def hash_to_point(label: str, data: bytes) -> Point:
    counter = 0
    while True:
        candidate = compute_hash(label, data + encode_u32(counter))
        counter += 1
        try:
            point = multiply_point(8, decode_point(candidate))
        except ProtocolError:
            continue
        if encode_point(point) != encode_point(IDENTITY):
            return point


class ElGamal:
    def __init__(self, material: KeyMaterial) -> None:
        self.material = material
        mask, offsets = share_mask([decode_scalar(pad) for pad in material.meter_pads], material.threshold, L)
        self.key, self.scale = (decode_scalar(material.center_pad) + mask) % L, decode_scalar(material.scale)
        self.offsets_payload = b"".join(map(encode_scalar, offsets))

    def derive_point(self, mask_input: MaskInput) -> Point:
        if isinstance(mask_input, int):
            return hash_to_point("v1/interval-point", self.material.context + encode_u32(mask_input))
        if isinstance(mask_input, ReactiveInterval):
            return hash_to_point("v4/channel-point", self.material.context + encode_u32(mask_input.interval) + REACTIVE)
        return hash_to_point("v3/diagnostic", self.material.context + mask_input)

    def encrypt_reading(self, mask_input: MaskInput, reading_wh: int) -> bytes:
        mask = multiply_point(self.key, self.derive_point(mask_input))
        return encode_point(add_points(multiply_point(self.scale * reading_wh % L, BASE_POINT), mask))

    def compute_response(self, pads: WeightedPads, inputs: WeightedInputs) -> bytes:
        pad_sum = sum(weight * decode_scalar(pad) for weight, pad in pads)
        points = (multiply_point(-factor * pad_sum % L, self.derive_point(mask_input)) for factor, mask_input in inputs)
        return encode_point(functools.reduce(add_points, points))


def derive_value(material: bytes, mask_input: MaskInput) -> int:
    if isinstance(mask_input, ReactiveInterval):
        raise ProtocolError("paillier has no reactive energy")
    data = encode_u32(mask_input) if isinstance(mask_input, int) else prepend_label("v3/diagnostic", mask_input)
    return int.from_bytes(compute_prf(material[:32], data)[:16], "big") % MASK_MODULUS


class Paillier:
    offsets_payload = b""

    def __init__(self, material: KeyMaterial, center_paillier_key: bytes) -> None:
        self.material = material
        self.modulus = n = int.from_bytes(center_paillier_key, "big")
        require(n % 2 == 1 and n.bit_length() == 2048, "center_paillier_key is not an odd number of 2,048 bits")
        y = int.from_bytes(derive_key(compute_sha256(center_paillier_key), "v1/paillier-base", b"", 288), "big")
        self.base = pow(-(y * y) % n, n, n * n)

    def encrypt_reading(self, mask_input: MaskInput, reading_wh: int) -> bytes:
        n, material = self.modulus, self.material
        pads = [derive_value(pad, mask_input) for pad in material.meter_pads]
        mask, offsets = share_mask(pads, material.threshold, MASK_MODULUS)
        scale = int.from_bytes(material.scale[:16], "big")
        plaintext = (scale * reading_wh + derive_value(material.center_pad, mask_input) + mask) % MASK_MODULUS
        quotient, unit = divmod((1 + plaintext * n) * pow(self.base, secrets.randbits(1024), n * n) % (n * n), n)
        exponent = quotient * pow(unit, -1, n) % n
        encoded_offsets = b"".join(offset.to_bytes(16, "big") for offset in offsets)
        return unit.to_bytes(256, "big") + exponent.to_bytes(256, "big") + encoded_offsets

    def compute_response(self, pads: WeightedPads, inputs: WeightedInputs) -> bytes:
        pad_sum = sum(
            weight * factor * derive_value(pad, mask_input) for weight, pad in pads for factor, mask_input in inputs
        )
        return (-pad_sum % MASK_MODULUS).to_bytes(16, "big")
