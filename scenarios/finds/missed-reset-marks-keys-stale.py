#!/usr/bin/env python3
"""A missed reset that follows another missed epoch marks the meters' unused keys as used, which blocks each renewal.

The variant is the command of the first missed file. In the control the second missed file is a rotation.
"""

from harness import rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("reset", "rotate")


def test_renewal(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 11}, center_count=1)
    cluster.clock.sleep_intervals(5)
    rosters.rotate_certificate(cluster)
    for verb in VARIANT, "rotate" if IS_CONTROL else "reset":
        rosters.sign_change(cluster, f"roster {verb} --all --archive authority/archive")
        cluster.clock.sleep_intervals(6)
        rosters.withdraw_proposals(cluster)
    totals.require_new_totals(cluster, "elm", 10)
    if (error := rosters.try_change(cluster, "roster renew --archive authority/archive")) and "stale" not in str(error):
        raise error
    return bool(error), f"refusal of the renewal: {error}"


run_test(test_renewal, cutoff_s=1, deadline_s=1.8)
