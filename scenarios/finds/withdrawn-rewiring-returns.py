#!/usr/bin/env python3
"""A scheduled feeder or name is withdrawn as docs/grid.md says. A later change is undone at the withdrawn time.

The control schedules and withdraws nothing.
"""

from harness import totals
from harness.script import IS_CONTROL, get_variant, run_test

FIELD = get_variant("feeder", "name")
ORIGINAL, SCHEDULED, CURRENT = ("f1", "f2", "f3") if FIELD == "feeder" else ("elm", "birch", "cedar")


def change_site(cluster, value, flags=""):
    command = f"update elm --yes --feeder {value}" if FIELD == "feeder" else f"rename elm {value}"
    cluster.run_command(f"neighborhood {command} {flags}")


def test_withdrawal(cluster):
    cluster.start_deployment({"elm": 6, "oak": 6}, center_count=1, feeders=["f1", "f3"])
    scheduled_index = cluster.clock.get_open_index() + 6
    if not IS_CONTROL:
        change_site(cluster, SCHEDULED, f"--from {cluster.clock.format_start(scheduled_index)}")
        change_site(cluster, ORIGINAL, f"--from {cluster.clock.format_start(scheduled_index)}")
    cluster.clock.sleep_intervals(1)
    change_site(cluster, CURRENT)
    cluster.clock.sleep_until(scheduled_index + 5)
    rows = totals.list_totals(cluster, scheduled_index - 2, scheduled_index + 3, "elm")
    start, end = map(cluster.clock.format_start, (scheduled_index - 1, scheduled_index + 1))
    cluster.run_command(f"totals --group-by feeder --from {start} --to {end}")
    values = [row[FIELD] for row in rows if row["final"]]
    return values != [CURRENT] * 5, f"the {FIELD} of 5 final rows is {values}, expected {CURRENT}"


run_test(test_withdrawal)
