"""Checks the conformance meter against docs/vectors."""

import json
import socket
import time
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from deployment import CenterKeys, Deployment, Root, build_enrollment_record
from link import Type
from meter import Meter
from primitives import TAG_SIZE, KeyPair, ProtocolError, compute_tag, derive_key_pair
from state import State

FOG_TYPES = (Type.ACK, Type.SHARE_REQUEST, Type.PROBE, Type.SYNC_REPLY, Type.REPORT_REQUEST, Type.DIAGNOSIS_REQUEST)
CHUNK_OFFSET = 20


def read_vectors(name: str) -> Any:
    return json.loads((Path(__file__).parent.parent / "docs" / "vectors" / name).read_bytes())


def get_datagrams(vector: Any) -> list[bytes]:
    return [bytes.fromhex(entry["udp_payload"]) for entry in vector["transcript"]]


def create_meter(vectors: Any, vector: Any, datagrams: list[bytes]) -> tuple[Meter, mock.Mock]:
    """Returns the meter of vector, and its socket, which receives the fog node's datagrams."""
    fields = vectors["deployment"]
    root = Root(fields["root"]["threshold"], list(map(bytes.fromhex, fields["root"]["keys"])))
    keys = CenterKeys(
        0, bytes.fromhex(fields["center_signing_key"]), bytes.fromhex(fields["center_agreement_key"]), b""
    )
    deployment = Deployment(bytes.fromhex(fields["id"]), root, keys, fields["interval_s"], cutoff_s=900)
    udp_socket = mock.Mock(socket.socket)
    udp_socket.recv.side_effect = [*(data for data in datagrams if data[0] & 15 in FOG_TYPES), TimeoutError]
    identity, epoch_key = (derive_key_pair(bytes.fromhex(vector[key])) for key in ("private_key", "epoch_private_key"))
    state = State(deployment, identity, epoch_key)
    return Meter(udp_socket, state, bytes.fromhex(vectors["epoch"]["route"]), mock.Mock()), udp_socket


def get_manifest_id(datagrams: list[bytes]) -> int:
    return int.from_bytes(datagrams[0][42:44], "big")


def replay_transcript(vectors: Any, vector: Any, datagrams: list[bytes]) -> tuple[Meter, mock.Mock]:
    """Feeds the fog node's datagrams to the meter of vector, and returns it and its socket."""
    meter, udp_socket = create_meter(vectors, vector, datagrams)
    interval, length_s = vectors["interval"]["number"], meter.deployment.interval_s
    with (
        mock.patch("time.time", return_value=vectors["interval"]["probe_unix_ms"] / 1000),
        mock.patch("secrets.token_bytes", return_value=bytes.fromhex(vector["signature_randomness"])),
        mock.patch("secrets.randbits", return_value=get_manifest_id(datagrams)),
        mock.patch("state.generate_key_pair", return_value=KeyPair(b"", bytes.fromhex(vector["next_epoch_key"]))),
    ):
        meter.report_reading(interval, vector["reading_wh"], length_s)
        while meter.serve_datagram(timeout_s=1):
            pass
    return meter, udp_socket


def get_sent_datagrams(udp_socket: mock.Mock) -> list[bytes]:
    return [call.args[0] for call in udp_socket.sendto.call_args_list]


class VectorTest(unittest.TestCase):
    def test_transcripts(self) -> None:
        vectors = read_vectors("protocol.json")
        self.assertEqual([vector["committee_index"] >= 0 for vector in vectors["meters"]], [False, True])
        for vector in vectors["meters"]:
            with self.subTest(slot=vector["slot"]):
                datagrams = get_datagrams(vector)
                expected = [data for data in datagrams if data[0] & 15 not in FOG_TYPES]
                _, udp_socket = replay_transcript(vectors, vector, datagrams)
                self.assertEqual(get_sent_datagrams(udp_socket), expected)

    def test_multicast_ack_is_accepted_once_and_only_unaltered(self) -> None:
        vectors = read_vectors("protocol.json")
        *datagrams, ack = get_datagrams(vectors["meters"][0])
        meter, udp_socket = replay_transcript(vectors, vectors["meters"][0], datagrams)
        for datagram, is_accepted in ((ack[:14] + bytes([ack[14] ^ 1]) + ack[15:], False), (ack, True), (ack, False)):
            meter.unacked_intervals, udp_socket.recv.side_effect = {vectors["interval"]["number"]}, [datagram]
            meter.serve_datagram(timeout_s=1)
            self.assertEqual(not meter.unacked_intervals, is_accepted)

    def test_enrollment_records(self) -> None:
        vectors = read_vectors("protocol.json")
        for vector in vectors["meters"]:
            state = create_meter(vectors, vector, [])[0].state
            record = build_enrollment_record(
                state.identity, state.deployment.root.compute_id(), state.unused_key.public
            )
            self.assertEqual(record.hex(), vector["enrollment_record"])

    def test_only_the_monotonic_timer_erases_an_epoch(self) -> None:
        vectors = read_vectors("protocol.json")
        state = replay_transcript(vectors, vectors["meters"][0], get_datagrams(vectors["meters"][0]))[0].state
        remaining_count = state.epochs[1].roster.header.expiry_interval + 672 - (vectors["interval"]["number"] + 1)
        for elapsed_count, expected_epochs in ((remaining_count - 1, [1]), (remaining_count, [])):
            with (
                mock.patch("time.time", return_value=2**40),
                mock.patch("time.monotonic", return_value=time.monotonic() + elapsed_count * 900),
            ):
                state.erase_expired_epochs()
            self.assertEqual(list(state.epochs), expected_epochs)

    def test_altered_sections_are_refused(self) -> None:
        vectors = read_vectors("protocol.json")
        for meter_index, datagram_index, offset, expected_error in (
            (0, 3, 25, "roster signature"),
            (0, 3, 239, "certificate signature"),
            (0, 3, 453, "grant"),
            (0, 3, 481, "proof"),
            (0, 5, 0, "committee_hash"),
            (1, 5, 32, "peers_hash"),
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
            meter.complete_setup()
        with (
            mock.patch("time.time", return_value=(interval + 1) * 900),
            mock.patch("time.monotonic", return_value=time.monotonic() + 4 * 900),
            mock.patch.object(meter, "sync_rosters") as sync_rosters,
        ):
            meter.report_reading(interval, 1, 900)
        sync_rosters.assert_called_once()
