"""The answers of docs/diagnosis.md."""

import struct
from enum import IntEnum

from epoch import AnsweredSet, Epoch
from primitives import compute_hash, compute_sha256, derive_key, encode_u16, encode_u32, require
from range_proof import SEED_SIZE, RangeProof
from schemes import REACTIVE, ReactiveInterval, WeightedInputs

REQUEST = struct.Struct(">B8x8sIH")
MAX_GROUP_COUNT = 32


class Query(IntEnum):
    DIAGNOSTIC = 1
    DIAGNOSTIC_WITH_OFFSETS = 2
    PAD_DIGESTS = 3
    GROUP_RESPONSES = 4
    REPEATED_ANSWER = 5
    OPENING = 6


def compute_weight(nonce: bytes, slot: int) -> int:
    return int.from_bytes(compute_hash("v3/diagnostic-weight", nonce + encode_u16(slot))[:4], "big") | 1 << 31


def create_proofs(epoch: Epoch, interval: int, diagnostic_input: bytes) -> dict[bytes, RangeProof]:
    """Returns the proof of each quantity of the report, by its input."""
    require(interval in epoch.reports, f"interval {interval} has no report in this epoch")
    context, proofs = epoch.roster.header.context, {}
    for suffix, value in zip((b"", REACTIVE), epoch.reports[interval].values, strict=False):
        seed = derive_key(epoch.key.private, "v3/range-proof", context + diagnostic_input + suffix, SEED_SIZE)
        proofs[diagnostic_input + suffix] = RangeProof(seed, value)
    return proofs


def compute_diagnosis_payload(epoch: Epoch, answered_sets: dict[int, AnsweredSet], body: bytes) -> bytes:
    """Answers the body of a diagnosis_request, or raises ProtocolError if the meter cannot."""
    query, nonce, interval, group_size = REQUEST.unpack_from(body)
    roster, scheme, argument = epoch.roster, epoch.scheme, body[REQUEST.size :]
    if query in (Query.DIAGNOSTIC, Query.DIAGNOSTIC_WITH_OFFSETS):
        require(len(argument) == 32, f"query {query} lacks a nonce_hash")
        diagnostic_input = encode_u32(interval) + argument
        proofs = create_proofs(epoch, interval, diagnostic_input)
        payload = b"".join(scheme.encrypt_reading(mask_input, proof.blinding) for mask_input, proof in proofs.items())
        payload += b"".join(proof.compute_commitment() for proof in proofs.values())
        return payload + (scheme.offsets_payload if query == Query.DIAGNOSTIC_WITH_OFFSETS else b"")
    diagnostic_input = encode_u32(interval) + compute_hash("v3/diagnostic-nonce", nonce)
    c = int.from_bytes(compute_hash("v3/diagnostic-challenge", nonce)[:4], "big")
    if query == Query.OPENING:
        return b"".join(proof.compute_opening(c) for proof in create_proofs(epoch, interval, diagnostic_input).values())
    inputs: WeightedInputs = [(1, diagnostic_input), (c, interval)]
    if roster.header.has_reactive():
        r = int.from_bytes(compute_hash("v4/diagnostic-reactive", nonce)[:4], "big") | 1 << 31
        inputs += [(r, diagnostic_input + REACTIVE), (r * c, ReactiveInterval(interval))]
    if query == Query.PAD_DIGESTS:
        require(argument == roster.grant, f"query {query} lacks the meter's grant")
        weight = compute_weight(nonce, roster.slot)
        responses = (scheme.compute_response([(weight, pad)], inputs) for pad in scheme.material.meter_pads)
        return b"".join(compute_sha256(response)[:8] for response in responses)
    answered = answered_sets.get(interval)
    if query == Query.REPEATED_ANSWER and not argument:
        if answered is None or answered.set_hash != roster.hash_included_set(interval, answered.slots):
            return b""
        return sum(1 << slot for slot in answered.slots).to_bytes(max(answered.slots) // 8 + 1, "little")
    slots = [slot for slot in range(8 * len(argument)) if argument[slot // 8] >> slot % 8 & 1]
    require(len(slots) > 0 and roster.epoch_keys.keys() >= set(slots), "the holder lacks a pad of the bitmap")
    if query == Query.GROUP_RESPONSES:
        require(len(slots) <= MAX_GROUP_COUNT * group_size, f"group_size {group_size} yields too many groups")
        pads = [(compute_weight(nonce, slot), scheme.material.holder_pads[slot]) for slot in slots]
        groups = (pads[index : index + group_size] for index in range(0, len(pads), group_size))
        return b"".join(scheme.compute_response(group, inputs) for group in groups)
    require(query == Query.REPEATED_ANSWER, f"query {query} is unknown")
    is_answered = answered is not None and answered.set_hash == roster.hash_included_set(interval, slots)
    require(is_answered, f"interval {interval} was not answered for this set")
    return epoch.compute_answer(interval, slots)
