#!/usr/bin/env python3
"""The return to f1 is scheduled before the temporary switch to f2. The return is dropped.

elm: the return's command is run twice. oak: it is run once, for the time of a change that was withdrawn.
The control omits the repetition and the withdrawn change.
"""

from harness import totals
from harness.script import IS_CONTROL, run_test


def test_return(cluster):
    cluster.start_deployment({"elm": 6, "oak": 6}, center_count=1)
    start = cluster.clock.get_open_index() + 5
    end = start + 2
    for name, triggers in ("elm", [("f1", end)]), ("oak", [("f3", end), ("f1", end)]):
        for feeder, index in [*([] if IS_CONTROL else triggers), ("f1", end), ("f2", start)]:
            cluster.run_command(
                f"neighborhood update {name} --yes --feeder {feeder} --from {cluster.clock.format_start(index)}"
            )
    cluster.clock.sleep_until(end + 4)
    feeders = {
        name: [row["feeder"] for row in totals.list_totals(cluster, start, end + 2, name) if row["final"]]
        for name in cluster.members
    }
    expected = ["f2", "f2", "f1", "f1"]
    return any(row != expected for row in feeders.values()), f"final rows have {feeders}, expected {expected}"


run_test(test_return)
