#!/usr/bin/env python3
"""The authority judges the rules closure and holders by the old expiry, and then extends that roster to the removal.

The removal takes effect 8 days after the expiry, or 6 in the control.
"""

from harness import rosters
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("closure", "holders")


def test_removal(cluster):
    size, day_count = 80 if VARIANT == "holders" else 11, cluster.clock.count_intervals(days=1)
    cluster.start_deployment({"elm": size}, center_count=1, init_flags="--valid-days 10")
    cluster.clock.sleep_intervals(6)
    command = "neighborhood close elm"
    if VARIANT == "holders":
        command = rosters.format_change(cluster, *(f"retire,{meter}" for meter in cluster.meters[:25]))
    proposal = rosters.plan_change(cluster, command, lead_count=day_count)
    first = (16 if IS_CONTROL else 18) * day_count
    rosters.set_proposal_interval(cluster, proposal, rosters.EFFECTIVE_FIELD, first)
    rosters.set_proposal_interval(cluster, proposal, rosters.EXPIRY_FIELD, first + 10 * day_count)
    review = cluster.run_command(f"authority review authority {proposal} --details", check=False).stdout
    if cluster.run_command(f"authority sign authority {proposal} --output change.signed --yes", check=False).returncode:
        return False, "the authority refuses the proposal"
    cluster.run_command("roster apply change.signed")
    is_extended = f"amends epoch 1, which then expires {cluster.clock.format_start(first)}" in review
    return is_extended, f"signed without an exception; epoch 1 lasts until the meters leave: {is_extended}"


run_test(test_removal, cutoff_s=1, deadline_s=1.8)
