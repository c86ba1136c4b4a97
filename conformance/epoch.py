"""The secrets, reports and timers of one installed epoch."""

import time
from dataclasses import replace
from typing import NamedTuple

from link import Message, Type
from primitives import KeyPair, compute_tag, compute_x25519, derive_key, encode_u32
from roster import ELGAMAL, Roster
from schemes import ElGamal, EpochInputs, KeyMaterial, MaskInput, Paillier, ReactiveInterval


class AnsweredSet(NamedTuple):
    set_hash: bytes
    slots: list[int]


class Report(NamedTuple):
    # The Wh, and then the varh if the epoch has reactive energy.
    values: list[int]
    payload: bytes


class IntervalTimer:
    """A time in intervals that advances with the monotonic timer."""

    def __init__(self, interval_s: float) -> None:
        self.interval_s, self.origin = interval_s, time.monotonic() / interval_s

    def get_interval(self) -> float:
        return time.monotonic() / self.interval_s - self.origin

    def raise_to(self, interval: int) -> None:
        self.origin -= max(0, interval - self.get_interval())


class Epoch:
    def __init__(self, roster: Roster, key: KeyPair, key_origin: int, interval_s: float) -> None:
        self.key, self.key_origin = key, key_origin
        self.center_secret = compute_x25519(key.private, roster.header.center_keys.agreement)
        self.reports: dict[int, Report] = {}
        self.unacked_intervals: set[int] = set()
        self.signed_time, self.erasure_time = IntervalTimer(interval_s), IntervalTimer(interval_s)
        self.set_roster(roster)
        self.needs_offsets = bool(self.scheme.offsets_payload)

    def set_roster(self, roster: Roster) -> None:
        """Derives every pad of roster, which is the epoch's first, an amendment, or has more late keys."""
        header, scale_seed = roster.header, roster.decrypt_grant(self.center_secret)
        inputs = EpochInputs(
            header.context, scale_seed, roster.slot, header.threshold, roster.committee, roster.epoch_keys
        )
        material = KeyMaterial(self.key, self.center_secret, inputs)
        self.scheme: ElGamal | Paillier = (
            ElGamal(material) if header.scheme == ELGAMAL else Paillier(material, header.center_keys.paillier)
        )
        self.roster = roster

    def compute_authorization(self, interval: int, set_hash: bytes) -> bytes:
        key = derive_key(self.center_secret, "v1/authorization", self.roster.header.context, 32)
        return compute_tag(key, encode_u32(interval) + set_hash)

    def select_late_keys(self, interval: int, slots: list[int], authorization: bytes) -> bool:
        """Returns whether authorization is valid with the keys in use, or with the last fetched, which replace them."""
        fetched = {slot: key for slot, key in self.roster.late_keys.items() if slot in slots}
        for roster in (self.roster, replace(self.roster, epoch_keys=self.roster.epoch_keys | fetched)):
            if authorization == self.compute_authorization(interval, roster.hash_included_set(interval, slots)):
                if roster is not self.roster:
                    self.set_roster(roster)
                return True
        return False

    def build_message(self, message_type: Type, body: bytes) -> Message:
        return Message(message_type, self.roster.header.epoch, self.roster.slot, body)

    def build_report(self, interval: int) -> Message:
        return self.build_message(Type.REPORT, encode_u32(interval) + self.reports[interval].payload)

    def encrypt_values(self, interval: int, values: list[int]) -> Report | None:
        """Returns None if values lacks a quantity of the epoch, and ignores any other."""
        inputs: list[MaskInput] = [interval]
        if self.roster.header.has_reactive():
            inputs.append(ReactiveInterval(interval))
        if len(values) < len(inputs):
            return None
        return Report(values[: len(inputs)], b"".join(map(self.scheme.encrypt_reading, inputs, values)))

    def compute_answer(self, interval: int, slots: list[int]) -> bytes:
        pads = self.scheme.material.holder_pads
        parts: list[tuple[list[int], MaskInput]] = [
            (part, interval) for part in self.roster.list_response_sets(interval, slots)
        ]
        if self.roster.header.has_reactive():
            parts.append((slots, ReactiveInterval(interval)))
        return b"".join(
            self.scheme.compute_response([(1, pads[slot]) for slot in part], [(1, mask_input)])
            for part, mask_input in parts
        )
