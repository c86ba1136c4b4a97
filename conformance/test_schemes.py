"""Checks the payloads of both schemes against docs/vectors/schemes.json."""

import struct
import unittest
from typing import Any
from unittest import mock

from diagnosis import Query, compute_diagnosis_payload
from primitives import derive_key_pair
from schemes import ElGamal, EpochInputs, KeyMaterial, Paillier
from test_vectors import read_vectors


def create_epoch(name: str, vector: Any) -> mock.Mock:
    """Returns an epoch in which the meter of vector has reported."""
    context, scale_seed, private_key, center_secret = (
        bytes.fromhex(vector[key]) for key in ("context", "scale_seed", "private_key", "center_secret")
    )
    committee, members = (list(map(bytes.fromhex, vector[key])) for key in ("committee", "members"))
    inputs = EpochInputs(context, scale_seed, vector["slot"], vector["threshold"], committee, dict(enumerate(members)))
    key = derive_key_pair(private_key)
    material = KeyMaterial(key, center_secret, inputs)
    modulus = bytes.fromhex(vector.get("center_paillier_key", ""))
    header = mock.Mock(context=context, has_reactive=lambda: False)
    return mock.Mock(
        key=key,
        scheme=Paillier(material, modulus) if name == "paillier" else ElGamal(material),
        reports={vector["interval"]: mock.Mock(values=[vector["reading_wh"]])},
        roster=mock.Mock(header=header, grant=b"", slot=inputs.slot, epoch_keys=inputs.members),
    )


class SchemeTest(unittest.TestCase):
    def test_payloads(self) -> None:
        for name, vector in read_vectors("schemes.json").items():
            scheme = create_epoch(name, vector).scheme
            with self.subTest(name), mock.patch("secrets.randbits", return_value=int(vector.get("r", "0"), 16)):
                report = scheme.encrypt_reading(vector["interval"], vector["reading_wh"])
                pads = [(1, scheme.material.holder_pads[slot]) for slot in vector["included_slots"]]
                response = scheme.compute_response(pads, [(1, vector["interval"])])
                self.assertEqual(scheme.offsets_payload.hex(), vector["offsets_payload"])
                self.assertEqual(report.hex(), vector["report_payload"])
                self.assertEqual(response.hex(), vector["response_payload"])

    def test_diagnosis_payloads(self) -> None:
        for name, vector in read_vectors("schemes.json").items():
            epoch, slots = create_epoch(name, vector), vector["included_slots"]
            values = {key: bytes.fromhex(value) for key, value in vector["diagnosis"].items()}
            for query, nonce, argument, expected in (
                (Query.DIAGNOSTIC, b"", values["nonce_hash"], values["diagnostic"] + values["commitment"]),
                (Query.PAD_DIGESTS, values["nonce"], b"", values["pad_digests"]),
                (Query.GROUP_RESPONSES, values["nonce"], bytes([sum(1 << slot for slot in slots)]), values["response"]),
                (Query.OPENING, values["nonce"], b"", values["opening"]),
            ):
                body = struct.pack(">B8x8sIH", query, nonce, vector["interval"], len(slots)) + argument
                with (
                    self.subTest(name, query=query),
                    mock.patch("secrets.randbits", return_value=int(vector.get("r", "0"), 16)),
                ):
                    self.assertEqual(compute_diagnosis_payload(epoch, {}, body), expected)
