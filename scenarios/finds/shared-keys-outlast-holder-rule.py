#!/usr/bin/env python3
"""The rule holders releases a short epoch's committee while a later epoch keeps the same epoch keys in use.

The short epoch is valid for 1 day, or for 45 in the control. The next one shares its keys for 45 days. From day 9
the operator retires holders of the short epoch, of which at most 6 are holders of the next one.

reset: the next epoch is a reset that is planned before the meters upload keys. About 50 holders leave.
queue: it is a rotation that is planned before the short epoch is applied. 10 holders leave, by an amendment.
"""

import json
from pathlib import Path

from harness import meters, rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("queue", "reset")
EXPOSURE_LIMIT = 7
# A roster entry is the public key, two intervals and the epoch key.
EPOCH_KEY_OFFSET, KEY_SIZE = 40, 32


def list_holders(cluster: Cluster, epoch: int) -> dict[str, str]:
    """Returns the public key of each holder by meter ID."""
    rows = json.loads(cluster.run_command("roster show elm --json", is_logged=False).stdout)["meters"]
    return {row["meter"]: row["public_key"] for row in rows if row["holder"] and row["epoch"] == epoch}


def read_epoch_key(signed_path: str, public_key: str) -> bytes:
    """Returns the epoch key of public_key in the last roster of signed_path."""
    content = Path(signed_path).read_bytes()
    return content[content.rindex(bytes.fromhex(public_key)) + EPOCH_KEY_OFFSET :][:KEY_SIZE]


def test_removal(cluster: Cluster) -> tuple[bool, str]:
    validity_flag = f"--valid-days {45 if IS_CONTROL else 1}"
    if VARIANT == "reset":
        cluster.start_servers({"elm": 200}, center_count=1, init_flags=validity_flag)
        first, epoch, command = 3, 1, "roster reset elm"
        short_path = str(next(Path().glob("*.signed")))
    else:
        cluster.start_deployment({"elm": 200}, center_count=1, init_flags="--valid-days 1")
        cluster.clock.sleep_intervals(6)
        first, epoch, command = cluster.clock.get_open_index() + 7, 2, "roster rotate elm"
        short_path = rosters.sign_change(cluster, f"{command} {validity_flag}", first, rules=("none",))
    long_path = rosters.apply_change(cluster, command, first + 5, rules=("none",))
    holders, next_holders = list_holders(cluster, epoch), list_holders(cluster, epoch + 1)
    if VARIANT == "reset":
        meters.start_file_meters(cluster, cluster.meters)
    leaving = sorted(holders.keys() - next_holders) + sorted(holders.keys() & next_holders)[: EXPOSURE_LIMIT - 1]
    leaving = leaving if VARIANT == "reset" else leaving[:10]
    shared_count = sum(
        read_epoch_key(short_path, holders[meter]) == read_epoch_key(long_path, holders[meter]) != bytes(KEY_SIZE)
        for meter in leaving
    )
    cluster.clock.sleep_until(first + 18)
    for index in first + 3, first + 7:
        totals.require_published(cluster, index)
    command = rosters.format_change(cluster, *(f"retire,{meter}" for meter in leaving))
    error = rosters.try_change(cluster, command, lead_count=cluster.clock.count_intervals(days=9), rules=("none",))
    if error and "holders" not in str(error):
        raise error
    log = cluster.run_command("authority log authority").stdout
    return not error and shared_count >= EXPOSURE_LIMIT, (
        f"{len(leaving)} of {len(holders)} holders of epoch {epoch} leave, {shared_count} with the same key in the "
        f"next epoch; exceptions: {log.count('exception')}; refusal: {error}"
    )


run_test(test_removal, interval_s=3, cutoff_s=1.5, deadline_s=2.7)
