"""The deployment file, the trust root and the routes of docs/protocol.md."""

import re
import socket
import struct
from typing import NamedTuple

from primitives import KeyPair, compute_hash, require, sign_message, split_bytes, verify_signature


class Certificate(NamedTuple):
    rank: int
    not_after_s: int
    authority_key: bytes
    successor_id: bytes


class Root(NamedTuple):
    threshold: int
    keys: list[bytes]

    def compute_id(self) -> bytes:
        return compute_hash("v2/root", bytes([self.threshold, len(self.keys)]) + b"".join(self.keys))

    def verify_signatures(self, label: str, message: bytes, data: bytes) -> bytes:
        """Verifies the list of signatures at the start of data, and returns the bytes after it."""
        count, previous_index = int.from_bytes(data[:1], "big"), -1
        entries = split_bytes(data[1 : 1 + 65 * count], 65)
        require(len(entries) == count >= self.threshold > 0, f"{label} has a wrong signature count of {count}")
        for entry in entries:
            require(previous_index < entry[0] < len(self.keys), f"root key index {entry[0]} is out of order or range")
            verify_signature(self.keys[entry[0]], label, message, entry[1:])
            previous_index = entry[0]
        return data[1 + 65 * count :]

    def verify_certificate(self, data: bytes) -> tuple[Certificate, bytes]:
        """Returns the certificate at the start of data, and the bytes after it."""
        format_version, serial, not_after_s, authority_key, count = struct.unpack_from(">BIQ32sB", data)
        require(format_version in (1, 2), f"certificate format is {format_version}, expected 1 or 2")
        require(serial < 2**31, f"certificate serial is {serial}, expected less than 2^31")
        issuer, certificate, rest = self, Certificate(serial, not_after_s, authority_key, b""), data[46 + 65 * count :]
        if format_version == 2:
            threshold, key_count = struct.unpack_from(">BB", rest)
            keys_end = 2 + 32 * key_count
            issuer = Root(threshold, split_bytes(rest[2:keys_end], 32))
            certificate = certificate._replace(rank=2**31 + serial, successor_id=issuer.compute_id())
            message = self.compute_id() + issuer.compute_id()
            rest = self.verify_signatures("v3/root-succession", message, rest[keys_end:])
        issuer.verify_signatures("v2/authority-certificate", issuer.compute_id() + data[:45], data[45:])
        return certificate, rest


def build_enrollment_record(identity: KeyPair, root_id: bytes, epoch_key: bytes) -> bytes:
    fields = b"\1" + identity.public + root_id + epoch_key
    return fields + sign_message(identity, "v2/enrollment-record", fields, bytes(64))


class CenterKeys(NamedTuple):
    serial: int
    signing: bytes
    agreement: bytes
    paillier: bytes


class Deployment(NamedTuple):
    id: bytes
    root: Root
    center_keys: CenterKeys
    interval_s: float
    cutoff_s: float
    deadline_s: float


def parse_duration(text: str) -> float:
    unit_seconds = {"h": 3600, "m": 60, "s": 1, "ms": 0.001}
    return sum(float(number) * unit_seconds[unit] for number, unit in re.findall(r"([\d.]+)([^\d.]+)", text))


def parse_deployment(text: str) -> Deployment:
    """Parses the block style that fogsum writes. The standard library has no YAML parser."""
    values = {name: value.strip('" \n') for name, value in re.findall(r"(?ms)^(\w+):(.*?)(?=^\w|\Z)", text)}
    nested = dict(re.findall(r"(\w+): +([\w.]+)", values["timing"] + " " + values["root"]))
    root = Root(int(nested["threshold"]), [bytes.fromhex(key) for key in re.findall(r"\w{64}", values["root"])])
    serial = values.get("previous_center_keys", "").count("- ")
    keys = (bytes.fromhex(values[f"center_{name}_key"]) for name in CenterKeys._fields[1:])
    durations = (parse_duration(nested[name]) for name in ("interval", "cutoff", "deadline"))
    return Deployment(bytes.fromhex(values["id"]), root, CenterKeys(serial, *keys), *durations)


class Replica(NamedTuple):
    node: int
    public_key: bytes
    address: tuple[str, int]


class Route(NamedTuple):
    neighborhood: int
    version: int
    replicas: list[Replica]
    cutoff_ms: int
    deadline_ms: int
    has_nat: bool
    key_serial: int
    mesh_key: bytes


def decode_route(deployment_id: bytes, center_keys: CenterKeys, data: bytes) -> Route:
    verify_signature(center_keys.signing, "v1/route", deployment_id + data[:-64], data[-64:])
    format_version, neighborhood, version, replica_count = struct.unpack_from(">BIIB", data)
    require(format_version == 3, f"route format is {format_version}, expected 3")
    offset, replicas = 10, []
    for _ in range(replica_count):
        node, public_key, port, length = struct.unpack_from(">I32sHB", data, offset)
        offset += 39 + length
        host = socket.inet_ntop(socket.AF_INET if length == 4 else socket.AF_INET6, data[offset - length : offset])
        replicas.append(Replica(node, public_key, (host, port)))
    route = Route(neighborhood, version, replicas, *struct.unpack(">II?H32s", data[offset:-64]))
    require(route.key_serial == center_keys.serial, f"key_serial is {route.key_serial}, expected {center_keys.serial}")
    return route


def split_routes(section: bytes) -> list[bytes]:
    """Returns the routes of the forwards section."""
    routes = []
    while section:
        size = 10
        for _ in range(section[9]):
            size += 39 + section[size + 38]
        size += struct.calcsize(">II?H32s64s")
        routes.append(section[:size])
        section = section[size:]
    return routes
