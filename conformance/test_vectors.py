"""Checks the conformance meter against docs/vectors."""

import json
import socket
import time
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from link import Type
from meter import Meter
from primitives import TAG_SIZE, ProtocolError, compute_tag
from roster import Deployment
from schemes import ElGamal, EpochInputs, KeyMaterial, Paillier

FOG_TYPES = (Type.ACK, Type.SHARE_REQUEST, Type.SYNC_REPLY)
CHUNK_OFFSET = 20


def read_vectors(name: str) -> Any:
    return json.loads((Path(__file__).parent.parent / "docs" / "vectors" / name).read_bytes())


def get_datagrams(vector: Any) -> list[bytes]:
    return [bytes.fromhex(entry["udp_payload"]) for entry in vector["transcript"]]


def create_meter(vectors: Any, vector: Any, datagrams: list[bytes]) -> tuple[Meter, mock.Mock]:
    """Returns the meter of vector, and its socket, which receives the fog node's datagrams."""
    keys = {name: bytes.fromhex(vectors["deployment"].get(name, "")) for name in Deployment._fields[:5]}
    deployment = Deployment(**keys, interval_s=vectors["deployment"]["interval_s"], cutoff_s=900)
    udp_socket = mock.Mock(socket.socket)
    udp_socket.recv.side_effect = [*(data for data in datagrams if data[0] & 15 in FOG_TYPES), TimeoutError]
    private_key, route = bytes.fromhex(vector["private_key"]), bytes.fromhex(vectors["epoch"]["route"])
    return Meter(udp_socket, private_key, deployment, route, mock.Mock()), udp_socket


def get_manifest_id(datagrams: list[bytes]) -> int:
    return int.from_bytes(datagrams[0][42:44], "big")


def replay_transcript(vectors: Any, vector: Any, datagrams: list[bytes]) -> list[bytes]:
    """Feeds the fog node's datagrams to the meter of vector, and returns those that the meter sends."""
    meter, udp_socket = create_meter(vectors, vector, datagrams)
    interval, length_s = vectors["interval"]["number"], meter.deployment.interval_s
    with (
        mock.patch("time.time", return_value=(interval + 1) * length_s),
        mock.patch("secrets.randbits", return_value=get_manifest_id(datagrams)),
    ):
        meter.report_reading(interval, vector["reading_wh"], length_s)
        meter.serve_datagram(timeout_s=1)
    return [call.args[0] for call in udp_socket.sendto.call_args_list]


class VectorTest(unittest.TestCase):
    def test_payloads(self) -> None:
        for name in ("elgamal", "paillier"):
            vector = read_vectors("schemes.json")[name]
            context, scale_seed, private_key, center_secret = (
                bytes.fromhex(vector[key]) for key in ("context", "scale_seed", "private_key", "center_secret")
            )
            committee, members = (list(map(bytes.fromhex, vector[key])) for key in ("committee", "members"))
            inputs = EpochInputs(context, scale_seed, vector["slot"], vector["threshold"], committee, members)
            material = KeyMaterial(private_key, center_secret, inputs)
            scheme: ElGamal | Paillier = ElGamal(material)
            if name == "paillier":
                scheme = Paillier(material, bytes.fromhex(vector["center_paillier_key"]))
            with self.subTest(name), mock.patch("secrets.randbits", return_value=int(vector.get("r", "0"), 16)):
                report = scheme.encrypt_reading(vector["interval"], vector["reading_wh"])
                response = scheme.compute_response(vector["interval"], vector["included_slots"])
                self.assertEqual(scheme.offsets_payload.hex(), vector["offsets_payload"])
                self.assertEqual(report.hex(), vector["report_payload"])
                self.assertEqual(response.hex(), vector["response_payload"])

    def test_transcripts(self) -> None:
        vectors = read_vectors("protocol.json")
        self.assertEqual([vector["committee_index"] >= 0 for vector in vectors["meters"]], [False, True])
        for vector in vectors["meters"]:
            with self.subTest(slot=vector["slot"]):
                datagrams = get_datagrams(vector)
                expected = [data for data in datagrams if data[0] & 15 not in FOG_TYPES]
                self.assertEqual(replay_transcript(vectors, vector, datagrams), expected)

    def test_altered_sections_are_refused(self) -> None:
        vectors = read_vectors("protocol.json")
        for meter_index, datagram_index, offset, expected_error in (
            (0, 3, 25, "roster signature"),
            (0, 3, 198, "grant"),
            (0, 3, 226, "proof"),
            (0, 5, 0, "committee_hash"),
            (1, 5, 32, "members_root"),
        ):
            vector = vectors["meters"][meter_index]
            datagrams = get_datagrams(vector)
            data = bytearray(datagrams[datagram_index][:-TAG_SIZE])
            data[CHUNK_OFFSET + offset] ^= 1
            datagrams[datagram_index] = bytes(data) + compute_tag(bytes.fromhex(vector["link_key"]), bytes(data))
            with self.subTest(expected_error), self.assertRaisesRegex(ProtocolError, expected_error):
                replay_transcript(vectors, vector, datagrams)

    def test_partial_interval_is_refused(self) -> None:
        vectors = read_vectors("protocol.json")
        meter, _ = create_meter(vectors, vectors["meters"][0], [])
        for duration_s in (809, 991, float("nan")):
            with self.subTest(duration_s), self.assertRaisesRegex(ProtocolError, "duration_s"):
                meter.report_reading(vectors["interval"]["number"], 1, duration_s)

    def test_clock_step_back_requires_a_sync(self) -> None:
        vectors = read_vectors("protocol.json")
        datagrams, interval = get_datagrams(vectors["meters"][0]), vectors["interval"]["number"]
        meter, _ = create_meter(vectors, vectors["meters"][0], datagrams)
        with (
            mock.patch("time.time", return_value=(interval + 9) * 900),
            mock.patch("secrets.randbits", return_value=get_manifest_id(datagrams)),
        ):
            meter.sync_rosters()
        with (
            mock.patch("time.time", return_value=(interval + 1) * 900),
            mock.patch("time.monotonic", return_value=time.monotonic() + 4 * 900),
            mock.patch.object(meter, "sync_rosters") as sync_rosters,
        ):
            meter.report_reading(interval, 1, 900)
        sync_rosters.assert_called_once()
