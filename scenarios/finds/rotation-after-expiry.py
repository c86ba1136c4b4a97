#!/usr/bin/env python3
"""A rotation that starts after the roster's expiry leaves a gap that no renewal fills. The control omits it."""

import json

from harness import rosters
from harness.script import IS_CONTROL, run_test


def get_roster(cluster):
    return json.loads(cluster.run_command("roster show elm --json").stdout)


def test_rotation(cluster):
    cluster.start_deployment({"elm": 6})
    day_count, before = cluster.clock.count_intervals(days=1), get_roster(cluster)
    command = "roster rotate elm --scheme paillier"
    if not IS_CONTROL:
        rosters.try_change(cluster, command, lead_count=65 * day_count)  # A refusal leaves no gap.
    cluster.clock.sleep_intervals(8)
    if proposal := rosters.plan_change(cluster, "roster renew", lead_count=2 * day_count):
        cluster.run_command(f"roster apply {rosters.sign_proposal(cluster, proposal)}")
    after = get_roster(cluster)
    summary = f"epoch {before['epoch']} expires at {before['expires']}, and {after['epoch']} begins at {after['from']}"
    return after["epoch"] == before["epoch"] + 1 and after["from"] > before["expires"], summary


run_test(test_rotation, cutoff_s=1, deadline_s=1.8)
