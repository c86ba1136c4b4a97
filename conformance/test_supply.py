"""Checks the statement of a loss of supply against docs/vectors."""

import struct
import unittest

from link import DATAGRAM_HEADER, VERSION, Status, Type
from primitives import TAG_SIZE, compute_tag
from supply import encode_statement, find_gap
from test_vectors import read_vectors


class SupplyTest(unittest.TestCase):
    def test_statement(self) -> None:
        vector = read_vectors("supply.json")
        outage, readings = vector["outage_interval"], vector["reading_intervals"]
        self.assertIsNone(find_gap(outage, readings[:-1], [], 672))
        gap = find_gap(outage, readings, [], 672) or range(0)
        data = DATAGRAM_HEADER.pack(VERSION << 4 | Type.ANSWER, vector["neighborhood"], vector["epoch"], vector["slot"])
        data += encode_statement(gap)
        self.assertEqual((data + compute_tag(bytes.fromhex(vector["link_key"]), data)).hex(), vector["answer"])
        ack_body = bytes.fromhex(vector["ack"])[DATAGRAM_HEADER.size : -TAG_SIZE]
        self.assertEqual(struct.unpack_from(">IB", ack_body), (gap.stop, Status.STATEMENT_STORED))
