#!/usr/bin/env python3
"""A temporary switch to f2 and its return to f1 are both withdrawn. The return still undoes a later change to f3.

The control withdraws the return before the switch.
"""

from harness import totals
from harness.script import IS_CONTROL, run_test


def schedule_feeder(cluster, feeder, index):
    cluster.run_command(f"neighborhood update elm --yes --feeder {feeder} --from {cluster.clock.format_start(index)}")


def test_withdrawal(cluster):
    cluster.start_deployment({"elm": 6}, center_count=1)
    start = cluster.clock.get_open_index() + 5
    end = start + 2
    withdrawals = [("f2", end), ("f1", start)] if IS_CONTROL else [("f1", start), ("f1", end)]
    for feeder, index in [("f2", start), ("f1", end), *withdrawals, ("f3", start - 1)]:
        schedule_feeder(cluster, feeder, index)
    cluster.clock.sleep_until(end + 4)
    feeders = [row["feeder"] for row in totals.list_totals(cluster, start, end + 2) if row["final"]]
    return feeders != ["f3"] * 4, f"the feeders of 4 final rows are {feeders}, expected f3"


run_test(test_withdrawal)
