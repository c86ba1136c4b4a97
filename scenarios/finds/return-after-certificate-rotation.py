#!/usr/bin/env python3
"""A meter that moves back to its former neighborhood after a certificate rotation never arrives.

A meter of elm that is no share holder moves to oak. elm gets another amendment. The authority installs its next
certificate, except in the control. Then oak rotates, and the meter moves back.
"""

import os

from harness import rosters, totals
from harness.script import IS_CONTROL, run_test


def apply_and_wait(cluster, command):
    first = cluster.clock.get_open_index() + 5
    rosters.apply_change(cluster, command, first)
    cluster.clock.sleep_until(first + 2)
    return first


def test_return(cluster):
    cluster.start_deployment({"elm": 70, "oak": 21})
    # A holder's state file is larger, because it also has the members and their pads.
    moved, retired, *_ = sorted(cluster.members["elm"], key=lambda name: os.path.getsize(f"meters/{name}/meter.state"))
    apply_and_wait(cluster, rosters.format_move(cluster, [moved], "oak"))
    apply_and_wait(cluster, rosters.format_change(cluster, f"retire,{retired}"))
    if not IS_CONTROL:
        rosters.rotate_certificate(cluster)
    apply_and_wait(cluster, "roster rotate oak")
    first = apply_and_wait(cluster, rosters.format_move(cluster, [moved], "elm"))
    cluster.clock.sleep_until(first + 13)
    missing_count = sum(moved not in row["included"] for row in totals.list_totals(cluster, first, first + 12, "elm"))
    return (
        missing_count,
        f"{missing_count} of 12 totals lack {moved}; refused: {cluster.list_reasons(moved, 'refused')}",
    )


run_test(test_return, interval_s=3, cutoff_s=1, deadline_s=2)
