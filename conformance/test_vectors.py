"""Checks the conformance meter against docs/vectors."""

import json
import socket
import time
import unittest
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

from deployment import CenterKeys, Deployment, Root, build_enrollment_record
from link import Address, Flag, Type
from meter import CAPABILITY_REACTIVE, Meter
from packed import Entry
from primitives import TAG_SIZE, KeyPair, ProtocolError, compute_tag, derive_key_pair
from relay import MAX_LOG_SIZE, RELAYED_REPORT_SIZE, Relay
from state import State

ADDRESSES = {"fog": ("127.0.0.1", 7000), "parent": ("fe80::3a", 4000), "child": ("fe80::3b", 4000)}
CHUNK_OFFSET = 20
# The meter of the vectors states it. Their acks never ask for that feature, which this meter lacks.
CAPABILITY_OVERLOAD = 0x0010


def read_vectors(name: str) -> Any:
    return json.loads((Path(__file__).parent.parent / "docs" / "vectors" / name).read_bytes())


def list_datagrams(vector: Any, direction: str) -> list[tuple[bytes, Address]]:
    """Returns the payload and peer address of each entry with direction, which is "from" or "to"."""
    entries = (entry for entry in vector["transcript"] if direction in entry)
    return [(bytes.fromhex(entry["udp_payload"]), ADDRESSES[entry[direction]]) for entry in entries]


def create_state(vectors: Any, vector: Any) -> State:
    fields = vectors["deployment"]
    root = Root(fields["root"]["threshold"], list(map(bytes.fromhex, fields["root"]["keys"])))
    keys = CenterKeys(
        0, bytes.fromhex(fields["center_signing_key"]), bytes.fromhex(fields["center_agreement_key"]), b""
    )
    # The cutoff gives a retry timeout of 60 s, which no slow test machine reaches.
    deployment = Deployment(bytes.fromhex(fields["id"]), root, keys, fields["interval_s"], 900, 120)
    identity, epoch_key = (derive_key_pair(bytes.fromhex(vector[key])) for key in ("private_key", "epoch_private_key"))
    return State(deployment, identity, epoch_key)


def create_meter(vectors: Any, vector: Any) -> tuple[Meter, mock.Mock]:
    """Returns the meter of vector, and its socket, which receives the datagrams of the transcript."""
    udp_socket = mock.Mock(socket.socket)
    udp_socket.recvfrom.side_effect = list_datagrams(vector, "from")
    meter = Meter(udp_socket, create_state(vectors, vector), bytes.fromhex(vectors["epoch"]["route"]), mock.Mock())
    meter.relay = Relay() if vector["is_relay"] else None
    meter.capabilities |= CAPABILITY_OVERLOAD
    if any("varh" in entry for entry in vector["transcript"]):
        meter.capabilities |= CAPABILITY_REACTIVE
    return meter, udp_socket


def patch_request_ids(entries: Iterable[Any]) -> Any:
    """Makes the meter draw the ids of the sync requests among entries, in their order within each section."""
    requests = (entry for entry in entries if entry.get("type") == "sync_request")
    ids: dict[int, list[int]] = {}
    for selector in dict.fromkeys(bytes.fromhex(entry["udp_payload"])[41:44] for entry in requests):
        ids.setdefault(selector[0], []).append(int.from_bytes(selector[1:], "big"))
    return mock.patch("meter.draw_request_id", lambda section: ids[section].pop(0))


def find_retry_ticks(vector: Any) -> int:
    """Returns the retry_delay of the meter's announcement, which follows from a random backoff."""
    answers = (data for data, _ in list_datagrams(vector, "to") if data[0] & 15 == Type.ANSWER)
    return next((int.from_bytes(data[18:20], "big") for data in answers if data[17] & Flag.RETRY_DELAY), 0)


def replay_transcript(vectors: Any, vector: Any) -> tuple[Meter, mock.Mock]:
    """Gives the inputs of its transcript to the meter of vector, and returns it and its socket."""
    meter, udp_socket = create_meter(vectors, vector)
    received_count, origin_s = 0, vector["transcript"][0]["unix_ms"] / 1000 - time.monotonic()
    with (
        mock.patch("time.time") as clock,
        mock.patch("time.monotonic", lambda: clock.return_value - origin_s),
        mock.patch("secrets.token_bytes", return_value=bytes.fromhex(vector["signature_randomness"])),
        patch_request_ids(vector["transcript"]),
        mock.patch("meter.RETRY_TICKS", find_retry_ticks(vector)),
        mock.patch("state.generate_key_pair", return_value=KeyPair(b"", bytes.fromhex(vector["next_epoch_key"]))),
    ):
        for entry in vector["transcript"]:
            match entry:
                case {"event": "clock"}:
                    clock.return_value = entry["unix_ms"] / 1000
                    meter.complete_setup()
                case {"event": "reading"}:
                    values = [entry[key] for key in ("wh", "varh") if key in entry]
                    meter.report_reading(entry["interval"], values, meter.deployment.interval_s)
                case {"event": "parent"} if meter.relay:
                    meter.relay.set_parent(ADDRESSES["parent"] if entry["has_parent"] else None)
                case {"event": "handoff_timer"}:
                    meter.send_handoff()
                case {"event": "poll_timer"}:
                    meter.send_poll()
                case {"from": _}:
                    received_count += 1
                    if udp_socket.recvfrom.call_count < received_count:
                        meter.serve_datagram(timeout_s=1)
    return meter, udp_socket


class VectorTest(unittest.TestCase):
    def test_transcripts(self) -> None:
        vectors = read_vectors("protocol.json")
        roles = [(vector["committee_index"] >= 0, vector["is_relay"]) for vector in vectors["meters"]]
        self.assertEqual(roles, [(False, False), (True, False), (False, True)])
        for vector in vectors["meters"]:
            with self.subTest(slot=vector["slot"]):
                meter, udp_socket = replay_transcript(vectors, vector)
                self.assertEqual([call.args for call in udp_socket.sendto.call_args_list], list_datagrams(vector, "to"))
                self.assertEqual(meter.link.relay_key.hex(), vector["relay_key"])
                self.assertEqual(meter.state.epochs[1].unacked_intervals, set())

    def test_holder_with_labels_and_reactive_energy(self) -> None:
        for name in ("subtotals.json", "reactive.json"):
            with self.subTest(name):
                vectors = read_vectors(name)
                (vector,) = vectors["meters"]
                udp_socket = replay_transcript(vectors, vector)[1]
                self.assertEqual([call.args for call in udp_socket.sendto.call_args_list], list_datagrams(vector, "to"))

    def test_relay_holds_at_most_16_kb(self) -> None:
        relay = Relay()
        reports = [number.to_bytes(RELAYED_REPORT_SIZE, "big") for number in range(1000)]
        held_count = sum(relay.hold_entries([Entry(report)]) for report in reports)
        self.assertEqual(held_count, MAX_LOG_SIZE // RELAYED_REPORT_SIZE)
        self.assertLessEqual(sum(len(entry.datagram) for entry in relay.log), 16_000)

    def test_certificate_with_succession(self) -> None:
        vectors = read_vectors("protocol.json")
        root = create_meter(vectors, vectors["meters"][0])[0].deployment.root
        vector = vectors["certificate_with_succession"]
        data = bytes.fromhex(vector["certificate"])
        certificate, rest = root.verify_certificate(data + b"rest")
        self.assertEqual(
            (certificate.rank, certificate.successor_id.hex(), rest),
            (vector["rank"], vector["successor_root_id"], b"rest"),
        )
        for offset, expected_error in ((13, "authority-certificate"), (len(data) - 40, "root-succession")):
            with self.subTest(expected_error), self.assertRaisesRegex(ProtocolError, expected_error):
                root.verify_certificate(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])

    def test_enrollment_records(self) -> None:
        vectors = read_vectors("protocol.json")
        for vector in vectors["meters"]:
            state = create_meter(vectors, vector)[0].state
            record = build_enrollment_record(
                state.identity, state.deployment.root.compute_id(), state.unused_key.public
            )
            self.assertEqual(record.hex(), vector["enrollment_record"])

    def test_only_the_monotonic_timer_erases_an_epoch(self) -> None:
        vectors = read_vectors("protocol.json")
        state = replay_transcript(vectors, vectors["meters"][0])[0].state
        remaining_count = state.epochs[1].roster.header.expiry_interval + 672 - vectors["interval"]["number"]
        for elapsed_count, expected_epochs in ((remaining_count - 1, [1]), (remaining_count, [])):
            with (
                mock.patch("time.time", return_value=2**40),
                mock.patch("time.monotonic", return_value=time.monotonic() + elapsed_count * 900),
            ):
                state.erase_expired_epochs()
            self.assertEqual(list(state.epochs), expected_epochs)

    def test_altered_sections_are_refused(self) -> None:
        for meter_index, entry_index, offset, expected_error in (
            (0, 4, 25, "roster signature"),
            (0, 4, 239, "certificate signature"),
            (0, 4, 453, "grant"),
            (0, 4, 481, "proof"),
            (0, 6, 0, "committee_hash"),
            (1, 6, 32, "peers_hash"),
        ):
            vectors = read_vectors("protocol.json")
            vector = vectors["meters"][meter_index]
            entry = vector["transcript"][entry_index]
            data = bytearray.fromhex(entry["udp_payload"])[:-TAG_SIZE]
            data[CHUNK_OFFSET + offset] ^= 1
            entry["udp_payload"] = (data + compute_tag(bytes.fromhex(vector["link_key"]), bytes(data))).hex()
            with self.subTest(expected_error), self.assertRaisesRegex(ProtocolError, expected_error):
                replay_transcript(vectors, vector)

    def test_late_key_is_replaced_only_with_an_authorization(self) -> None:
        vectors = read_vectors("protocol.json")
        epoch, interval = (
            replay_transcript(vectors, vectors["meters"][1])[0].state.epochs[1],
            vectors["interval"]["number"],
        )
        roster, second_key = epoch.roster, derive_key_pair(bytes(range(32))).public
        slots = [slot for slot, member in enumerate(roster.members) if member.is_enrolled(interval)]
        first_answer, roster.late_keys = epoch.compute_answer(interval, slots), {slots[0]: second_key}
        set_hash = replace(roster, epoch_keys=roster.epoch_keys | roster.late_keys).hash_included_set(interval, slots)
        self.assertFalse(epoch.select_late_keys(interval, slots, bytes(TAG_SIZE)))
        self.assertEqual(epoch.compute_answer(interval, slots), first_answer)
        self.assertTrue(epoch.select_late_keys(interval, slots, epoch.compute_authorization(interval, set_hash)))
        self.assertNotEqual(epoch.compute_answer(interval, slots), first_answer)

    def test_partial_interval_is_refused(self) -> None:
        vectors = read_vectors("protocol.json")
        meter, _ = create_meter(vectors, vectors["meters"][0])
        for duration_s in (809, 991, float("nan")):
            with self.subTest(duration_s), self.assertRaisesRegex(ProtocolError, "duration_s"):
                meter.report_reading(vectors["interval"]["number"], [1], duration_s)

    def test_clock_step_back_requires_a_sync(self) -> None:
        vectors = read_vectors("protocol.json")
        vector, interval = vectors["meters"][0], vectors["interval"]["number"]
        meter, _ = create_meter(vectors, vector)
        with (
            mock.patch("time.time", return_value=(interval + 9) * 900),
            mock.patch("time.monotonic", return_value=0),
            patch_request_ids(vector["transcript"]),
        ):
            meter.complete_setup()
        with (
            mock.patch("time.time", return_value=(interval + 3) * 900),
            mock.patch("time.monotonic", return_value=3 * 900),
            mock.patch.object(meter, "sync_rosters") as sync_rosters,
        ):
            meter.report_reading(interval + 2, [1], 900)
        sync_rosters.assert_called_once()
