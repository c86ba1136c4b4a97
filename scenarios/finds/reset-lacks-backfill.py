#!/usr/bin/env python3
"""The reset of an expired neighborhood has no backfill.

missed-merge: it follows a missed merge. The control rotates instead.
resigned: it is signed again after another change. The control applies its first signature.
removal: it follows an unapplied retirement of 2 of 11 meters, which the control applies.
"""

from harness import rosters, totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("missed-merge", "resigned", "removal")


def reset_after_missed_merge(cluster):
    rosters.sign_change(cluster, "neighborhood merge elm --into oak")
    cluster.clock.sleep_intervals(6)
    rosters.withdraw_proposals(cluster)
    rosters.rotate_certificate(cluster)
    rosters.apply_change(cluster, "roster rotate --all" if IS_CONTROL else "roster reset --all")


def sign_reset_twice(cluster):
    rosters.rotate_certificate(cluster)
    proposal = rosters.plan_change(cluster, "roster reset --all", lead_count=9)
    first = rosters.sign_proposal(cluster, proposal)
    rosters.sign_change(cluster, rosters.format_change(cluster, "retire,elm-3"), lead_count=12)
    cluster.run_command(f"roster apply {first if IS_CONTROL else rosters.sign_proposal(cluster, proposal)}")
    cluster.clock.sleep_intervals(4)


def reset_after_removal(cluster):
    command = rosters.format_change(cluster, "retire,elm-3", "retire,elm-4")
    removal = rosters.sign_change(cluster, command, lead_count=10)
    if IS_CONTROL:
        cluster.run_command(f"roster apply {removal}")
    rosters.rotate_certificate(cluster)
    rosters.apply_change(cluster, "roster reset --all")
    cluster.clock.sleep_intervals(3)


def test_reset(cluster):
    cluster.start_deployment({"elm": 11, "oak": 10}, center_count=1)
    rosters.expire_roster(cluster, "elm", has_missed_file=False)
    resets = {"missed-merge": reset_after_missed_merge, "resigned": sign_reset_twice, "removal": reset_after_removal}
    resets[VARIANT](cluster)
    cluster.clock.sleep_intervals(14)
    return totals.check_all_published(cluster)


run_test(test_reset, cutoff_s=1, deadline_s=1.8)
