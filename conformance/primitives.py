"""The notation of docs/protocol.md, and the curves of RFC 7748 and RFC 8032."""

import hashlib
import hmac
import secrets
from typing import NamedTuple

P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
TAG_SIZE = 12

# A point of edwards25519 in extended coordinates (X, Y, Z, T).
Point = tuple[int, int, int, int]
IDENTITY: Point = (0, 1, 1, 0)


class ProtocolError(Exception):
    """An input violates the specification."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise ProtocolError(message)


def encode_u16(value: int) -> bytes:
    return value.to_bytes(2, "big")


def encode_u32(value: int) -> bytes:
    return value.to_bytes(4, "big")


def split_bytes(data: bytes, size: int) -> list[bytes]:
    require(len(data) % size == 0, f"length {len(data)} is not a multiple of {size}")
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


def prepend_label(label: str, data: bytes) -> bytes:
    return f"fogsum/{label}\0".encode() + data


def compute_sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def compute_hash(label: str, data: bytes) -> bytes:
    return compute_sha256(prepend_label(label, data))


def compute_prf(key: bytes, data: bytes) -> bytes:
    return hmac.digest(key, data, "sha256")


def compute_tag(key: bytes, data: bytes) -> bytes:
    return compute_prf(key, data)[:TAG_SIZE]


def derive_key(secret: bytes, label: str, data: bytes, size: int) -> bytes:
    extracted_key = compute_prf(b"", secret)
    output = block = b""
    while len(output) < size:
        counter = bytes([len(output) // 32 + 1])
        block = compute_prf(extracted_key, block + prepend_label(label, data) + counter)
        output += block
    return output[:size]


def clamp_scalar(private_key: bytes) -> int:
    return int.from_bytes(private_key, "little") & (2**254 - 8) | 2**254


def decode_scalar(material: bytes) -> int:
    return int.from_bytes(material, "little") % L


def encode_scalar(scalar: int) -> bytes:
    return (scalar % L).to_bytes(32, "little")


def hash_to_scalar(data: bytes) -> int:
    return decode_scalar(hashlib.sha512(data).digest())


def compute_x25519(private_key: bytes, public_key: bytes) -> bytes:
    scalar = clamp_scalar(private_key)
    u = int.from_bytes(public_key, "little") % 2**255
    ladder = [(1, 0), (u, 1)]
    for bit_index in reversed(range(255)):
        bit = scalar >> bit_index & 1
        (x, z), (other_x, other_z) = ladder[bit], ladder[1 - bit]
        ladder[bit] = (x * x - z * z) ** 2 % P, 4 * x * z * (x * x + 486662 * x * z + z * z) % P
        ladder[1 - bit] = (x * other_x - z * other_z) ** 2 % P, u * (x * other_z - z * other_x) ** 2 % P
    x, z = ladder[0]
    require(x != 0 and z != 0, f"X25519 with public_key {public_key.hex()} is zero")
    return (x * pow(z, -1, P) % P).to_bytes(32, "little")


class KeyPair(NamedTuple):
    private: bytes
    public: bytes


def derive_key_pair(private_key: bytes) -> KeyPair:
    return KeyPair(private_key, compute_x25519(private_key, (9).to_bytes(32, "little")))


def generate_key_pair() -> KeyPair:
    return derive_key_pair(secrets.token_bytes(32))


def add_points(left: Point, right: Point) -> Point:
    a = (left[1] - left[0]) * (right[1] - right[0])
    b = (left[1] + left[0]) * (right[1] + right[0])
    c = 2 * left[3] * right[3] * D % P
    d = 2 * left[2] * right[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def multiply_point(scalar: int, point: Point) -> Point:
    result = IDENTITY
    for bit_index in reversed(range(scalar.bit_length())):
        result = add_points(result, result)
        if scalar >> bit_index & 1:
            result = add_points(result, point)
    return result


def encode_point(point: Point) -> bytes:
    inverse = pow(point[2], -1, P)
    x, y = point[0] * inverse % P, point[1] * inverse % P
    return (y | (x & 1) << 255).to_bytes(32, "little")


def decode_point(data: bytes) -> Point:
    sign, y = divmod(int.from_bytes(data, "little"), 2**255)
    x_squared = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(x_squared, (P + 3) // 8, P)
    if x * x % P != x_squared:
        x = x * pow(2, (P - 1) // 4, P) % P
    require(y < P and x * x % P == x_squared and (x, sign) != (0, 1), f"{data.hex()} is not a point")
    if x & 1 != sign:
        x = P - x
    return x, y, 1, x * y % P


BASE_POINT = decode_point((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


def verify_signature(public_key: bytes, label: str, data: bytes, signature: bytes) -> None:
    challenge = hash_to_scalar(signature[:32] + public_key + prepend_label(label, data))
    response = int.from_bytes(signature[32:], "little")
    key_term = multiply_point(-challenge % L, decode_point(public_key))
    commitment = encode_point(add_points(multiply_point(response, BASE_POINT), key_term))
    require(response < L and commitment == signature[:32], f"the {label} signature is invalid")


def convert_to_ed25519(public_key: bytes) -> bytes:
    """Returns the Ed25519 identity of a meter's X25519 public key."""
    u = int.from_bytes(public_key, "little") % 2**255
    return ((u - 1) * pow(u + 1, -1, P) % P).to_bytes(32, "little")


def is_prime_order_key(public_key: bytes) -> bool:
    return int.from_bytes(public_key, "little") < P - 1 and encode_point(IDENTITY) == encode_point(
        multiply_point(L, decode_point(convert_to_ed25519(public_key)))
    )


def sign_message(identity: KeyPair, label: str, data: bytes, randomness: bytes) -> bytes:
    scalar, message = clamp_scalar(identity.private), prepend_label(label, data)
    if encode_point(multiply_point(scalar, BASE_POINT))[31] >= 128:
        scalar = -scalar
    nonce = hash_to_scalar(prepend_label("v3/signature-nonce", encode_scalar(scalar) + message + randomness))
    commitment = encode_point(multiply_point(nonce, BASE_POINT))
    challenge = hash_to_scalar(commitment + convert_to_ed25519(identity.public) + message)
    return commitment + encode_scalar(nonce + challenge * scalar)
