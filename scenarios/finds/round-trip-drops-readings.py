#!/usr/bin/env python3
"""Meters that are moved away and back during a link outage delete the readings that the other neighborhood needs.

The control omits the move back.
"""

from harness import network, rosters, totals
from harness.script import IS_CONTROL, run_test


def test_round_trip(cluster):
    cluster.start_deployment({"elm": 22, "oak": 10})
    moved = cluster.members["elm"][:2]
    network.set_dark_meters(cluster, moved)
    first = cluster.clock.get_open_index() + 5
    end = first + 8
    rosters.apply_change(cluster, rosters.format_move(cluster, moved, "oak"), first)
    cluster.clock.sleep_until(first + 2)
    if not IS_CONTROL:
        rosters.apply_change(cluster, rosters.format_move(cluster, moved, "elm"), end)
    cluster.clock.sleep_until(end + 2.5)
    network.set_dark_meters(cluster, [])
    cluster.clock.sleep_until(end + 13)
    lost_count = totals.count_unpublished(totals.list_totals(cluster, first, end, "oak"))
    return lost_count, f"oak lacks {lost_count} of 8 totals; dropped: {cluster.list_reasons(moved[0], 'dropped')}"


run_test(test_round_trip)
