#!/usr/bin/env python3
"""The rule holders releases an unapplied epoch's committee on day 52, while its replacement keeps the keys in use.

A rotation is signed and not applied. Its replacement lists the same keys from day 40 to day 85. The holders of the
first then retire on day 53, or in the control on day 51.
"""

import json
import struct
from pathlib import Path

from harness import rosters
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

COMMITTEE_SIZE, EXPOSURE_LIMIT = 64, 7
# A roster has the committee's slots, and then entries of a public key, two intervals and an epoch key.
KEY_SIZE, ENTRY_SIZE = 32, 72


def parse_roster(cluster: Cluster, signed_path: str) -> tuple[set[str], dict[str, bytes]]:
    """Returns the holders and the epoch key of each meter. signed_path must have one roster."""
    content = Path(signed_path).read_bytes()
    offsets = {meter: content.index(bytes.fromhex(key)) for meter, key in list_public_keys(cluster).items()}
    meters = sorted(offsets, key=offsets.__getitem__)
    slots = struct.unpack_from(f">{COMMITTEE_SIZE}H", content, offsets[meters[0]] - 2 * COMMITTEE_SIZE)
    epoch_keys = {meter: content[offset : offset + ENTRY_SIZE][-KEY_SIZE:] for meter, offset in offsets.items()}
    return {meters[slot] for slot in slots}, epoch_keys


def list_public_keys(cluster: Cluster) -> dict[str, str]:
    rows = json.loads(cluster.run_command("roster show elm --json", is_logged=False).stdout)["meters"]
    return {row["meter"]: row["public_key"] for row in rows}


def test_removal(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 200}, center_count=1)
    cluster.clock.sleep_intervals(6)
    holders, epoch_keys = parse_roster(cluster, rosters.sign_change(cluster, "roster rotate elm", rules=("none",)))
    cluster.clock.sleep_intervals(5)
    rosters.withdraw_proposals(cluster)
    path = rosters.apply_change(cluster, "roster rotate elm", cluster.clock.count_intervals(days=40), rules=("none",))
    next_holders, next_keys = parse_roster(cluster, path)
    leaving = sorted(holders - next_holders)[:10]  # The limit of an amendment.
    shared_count = sum(epoch_keys[meter] == next_keys[meter] != bytes(KEY_SIZE) for meter in leaving)
    removal = rosters.format_change(cluster, *(f"retire,{meter}" for meter in leaving))
    index = cluster.clock.count_intervals(days=51 if IS_CONTROL else 53)
    error = rosters.try_change(cluster, removal, index=index, rules=("none",))
    if error and "holders" not in str(error):
        raise error
    log = cluster.run_command("authority log authority").stdout
    return not error and shared_count >= EXPOSURE_LIMIT, (
        f"{len(leaving)} holders of the unapplied epoch leave, {shared_count} with the same key in the epoch that is "
        f"then in force; exceptions: {log.count('exception')}; refusal: {error}"
    )


run_test(test_removal, interval_s=3, cutoff_s=1.5, deadline_s=2.7)
