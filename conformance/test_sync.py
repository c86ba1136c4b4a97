"""Checks the conformance meter against docs/vectors/sync.json."""

import socket
import unittest
from typing import Any
from unittest import mock

from deployment import decode_route, split_routes
from link import Address
from meter import Meter
from primitives import derive_key_pair
from test_vectors import CAPABILITY_OVERLOAD, create_state, patch_request_ids, read_vectors


class ScriptedFog:
    """The clocks and the socket of a meter. It accepts only the datagrams that one step lists, in any order."""

    def __init__(self) -> None:
        self.wall_origin_s = self.monotonic_s = self.timeout_s = self.clock_step_s = 0.0
        self.expected: list[Any] = []
        self.inbox: list[str] = []

    def start_step(self, step: Any) -> None:
        self.monotonic_s = step["unix_ms"] / 1000 - self.wall_origin_s
        self.expected, self.inbox = list(step["sent"]), list(step.get("received", []))
        self.clock_step_s = step.get("clock_step_ms", 0) / 1000

    def settimeout(self, timeout_s: float) -> None:
        self.timeout_s = timeout_s

    def sendto(self, datagram: bytes, address: Address) -> None:
        listed = [(entry["udp_payload"], entry["port"]) for entry in self.expected]
        entry = self.expected.pop(listed.index((datagram.hex(), address[1])))
        self.inbox += [entry["reply"]] if "reply" in entry else []
        self.apply_clock_step()

    def apply_clock_step(self) -> None:
        self.wall_origin_s, self.clock_step_s = self.wall_origin_s + self.clock_step_s, 0

    def recvfrom(self, _size: int) -> tuple[bytes, Address]:
        if not self.inbox:
            self.monotonic_s += self.timeout_s
            raise TimeoutError
        return bytes.fromhex(self.inbox.pop(0)), ("127.0.0.1", 0)


class SyncVectorTest(unittest.TestCase):
    def test_steps(self) -> None:
        vectors, fog = read_vectors("sync.json"), ScriptedFog()
        udp_socket = mock.Mock(socket.socket, wraps=fog)
        meter = Meter(udp_socket, create_state(vectors, vectors), bytes.fromhex(vectors["route"]), mock.Mock())
        meter.capabilities |= CAPABILITY_OVERLOAD
        next_keys = [derive_key_pair(bytes.fromhex(key)) for key in vectors["next_epoch_private_keys"]]
        with (
            mock.patch("time.time", lambda: fog.wall_origin_s + fog.monotonic_s),
            mock.patch("time.monotonic", lambda: fog.monotonic_s),
            mock.patch("secrets.token_bytes", side_effect=map(bytes.fromhex, vectors["signature_randomness"])),
            patch_request_ids(entry for step in vectors["steps"] for entry in step["sent"]),
            mock.patch("state.generate_key_pair", side_effect=next_keys),
        ):
            for step in vectors["steps"]:
                fog.start_step(step)
                while fog.inbox:
                    meter.serve_datagram(timeout_s=1)
                if reading := step.get("reading"):
                    meter.report_reading(reading["interval"], [reading["wh"]], meter.deployment.interval_s)
                fog.apply_clock_step()
                meter.complete_setup()
                while fog.inbox:
                    meter.serve_datagram(timeout_s=1)
                self.assertEqual(fog.expected, [], step["name"])

    def test_forwards_section(self) -> None:
        vectors = read_vectors("sync.json")
        deployment = create_state(vectors, vectors).deployment
        parts = split_routes(bytes.fromhex(vectors["forwards"]["section"]))
        routes = [decode_route(deployment.id, deployment.center_keys, part) for part in parts]
        self.assertEqual([route.neighborhood for route in routes], vectors["forwards"]["neighborhoods"])
