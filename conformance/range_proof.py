"""The range proof of docs/diagnosis.md."""

import functools

from primitives import IDENTITY, L, add_points, decode_scalar, encode_point, encode_scalar, multiply_point
from schemes import hash_to_point

BOUND = 1 << 23
COEFFICIENTS = [1 << index for index in range(24)] + [1]
SEED_SIZE = 528


def commit_vector(factors: list[int]) -> bytes:
    points = (
        multiply_point(factor % L, hash_to_point("v3/range-generator", bytes([index])))
        for index, factor in enumerate(factors)
    )
    return encode_point(functools.reduce(add_points, points, IDENTITY))


class RangeProof:
    def __init__(self, seed: bytes, reading_wh: int) -> None:
        last_digit = int(reading_wh == BOUND)
        digits = [(reading_wh + BOUND - last_digit) >> index & 1 for index in range(24)] + [last_digit]
        blindings = [int.from_bytes(seed[index : index + 16], "little") % 2**127 for index in range(0, 400, 16)]
        self.pairs = list(zip(blindings, digits, strict=True))
        self.r0, self.r1 = decode_scalar(seed[400:464]), decode_scalar(seed[464:])
        self.blinding = sum(coefficient * a for coefficient, a in zip(COEFFICIENTS, blindings, strict=True))

    def compute_commitment(self) -> bytes:
        constant = [factor for a, _ in self.pairs for factor in (a, -a * a)]
        linear = [factor for a, b in self.pairs for factor in (b, a * (1 - 2 * b))]
        return commit_vector([*constant, self.r0]) + commit_vector([*linear, self.r1])

    def compute_opening(self, c: int) -> bytes:
        opened_digits = b"".join((a + c * b).to_bytes(16, "little") for a, b in self.pairs)
        return opened_digits + encode_scalar(self.r0 + c * self.r1)
