"""The deployment file, the trust root and the routes of docs/protocol.md."""

import re
import socket
import struct
from typing import NamedTuple

from primitives import KeyPair, compute_hash, require, sign_message, split_bytes, verify_signature


class Certificate(NamedTuple):
    serial: int
    not_after_s: int
    authority_key: bytes


class Root(NamedTuple):
    threshold: int
    keys: list[bytes]

    def compute_id(self) -> bytes:
        return compute_hash("v2/root", bytes([self.threshold, len(self.keys)]) + b"".join(self.keys))

    def verify_certificate(self, data: bytes) -> Certificate:
        format_version, *fields, count = struct.unpack_from(">BIQ32sB", data)
        entries, previous_index = split_bytes(data[46:], 65), -1
        require(format_version == 1, f"certificate format is {format_version}, expected 1")
        require(len(entries) == count >= self.threshold, f"the certificate has a wrong signature count of {count}")
        for entry in entries:
            require(previous_index < entry[0] < len(self.keys), f"root key index {entry[0]} is out of order or range")
            verify_signature(self.keys[entry[0]], "v2/authority-certificate", self.compute_id() + data[:45], entry[1:])
            previous_index = entry[0]
        return Certificate(*fields)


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
    interval_s, cutoff_s = parse_duration(nested["interval"]), parse_duration(nested["cutoff"])
    return Deployment(bytes.fromhex(values["id"]), root, CenterKeys(serial, *keys), interval_s, cutoff_s)


class Replica(NamedTuple):
    node: int
    public_key: bytes
    address: tuple[str, int]
    signing_key: bytes


class Route(NamedTuple):
    neighborhood: int
    version: int
    replicas: list[Replica]
    cutoff_ms: int
    deadline_ms: int
    contention_window_ms: int
    has_nat: bool


def decode_route(deployment_id: bytes, center_signing_key: bytes, data: bytes) -> Route:
    verify_signature(center_signing_key, "v1/route", deployment_id + data[:-64], data[-64:])
    format_version, neighborhood, version, replica_count = struct.unpack_from(">BIIB", data)
    require(format_version == 2, f"route format is {format_version}, expected 2")
    offset, replicas = 10, []
    for _ in range(replica_count):
        node, public_key, port, length = struct.unpack_from(">I32sHB", data, offset)
        offset += 39 + length
        host = socket.inet_ntop(socket.AF_INET if length == 4 else socket.AF_INET6, data[offset - length : offset])
        replicas.append(Replica(node, public_key, (host, port), data[offset : offset + 32]))
        offset += 32
    return Route(neighborhood, version, replicas, *struct.unpack_from(">III?", data, offset))
