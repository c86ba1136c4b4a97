#!/usr/bin/env python3
"""A scheduled feeder change is postponed: it is scheduled for the new time, and then withdrawn for the old one.

rename: a rename is postponed with it. repeat: the command for the new time is run twice.
The control postpones only the feeder, with one command for the new time.
"""

from harness import totals
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("rename", "repeat")


def schedule_site(cluster, index, name, feeder):
    start = cluster.clock.format_start(index)
    if VARIANT == "rename" and not IS_CONTROL:
        cluster.run_command(f"neighborhood rename elm {name} --from {start}")
    cluster.run_command(f"neighborhood update elm --feeder {feeder} --from {start}")


def test_postponement(cluster):
    cluster.start_deployment({"elm": 6, "oak": 6}, center_count=1, feeders=["f1", "f2"])
    old_index = cluster.clock.get_open_index() + 5
    new_index = old_index + 3
    schedule_site(cluster, old_index, "birch", "f2")
    for _ in range(2 if VARIANT == "repeat" and not IS_CONTROL else 1):
        schedule_site(cluster, new_index, "birch", "f2")
    schedule_site(cluster, old_index, "elm", "f1")
    cluster.run_command("neighborhood show elm")
    cluster.clock.sleep_until(new_index + 5)
    start, end = map(cluster.clock.format_start, (new_index, new_index + 1))
    cluster.run_command(f"totals --group-by feeder --from {start} --to {end}")
    feeders = [row["feeder"] for row in totals.list_totals(cluster, old_index, new_index + 3, "elm") if row["final"]]
    expected = ["f1"] * 3 + ["f2"] * 3
    return feeders != expected, f"the feeders of 6 final rows are {feeders}, expected {expected}"


run_test(test_postponement)
