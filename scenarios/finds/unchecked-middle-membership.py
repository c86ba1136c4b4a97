#!/usr/bin/env python3
"""A change that precedes two scheduled ones is not checked for the rules size and peers between those two.

size: 52 meters; 3 leave and 1 joins, and later 3 join. The preceding change retires 2 more.
peers: 60 meters; 59 join, and later leave. The preceding change adds 3 more.
The control omits the last scheduled change, so the same membership is the final one.
"""

from harness import rosters
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test
from harness.totals import count_enrolled

VARIANT = get_variant("size", "peers")


def test_changes(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 52 if VARIANT == "size" else 60}, center_count=1)
    newcomers = [f"elm-{number}" for number in range(101, 163)]
    cluster.register_meters(newcomers)
    cluster.clock.sleep_intervals(6)
    first = cluster.clock.get_open_index() + 14
    if VARIANT == "size":
        middle, last = (
            ["retire,elm-1", "retire,elm-2", "retire,elm-5", "add,elm-103,elm"],
            ["add,elm-101,elm", "add,elm-102,elm", "add,elm-104,elm"],
        )
        preceding = ["retire,elm-3", "retire,elm-4"]
    else:
        middle, last = [f"add,{meter},elm" for meter in newcomers[:59]], [f"retire,{meter}" for meter in newcomers[:59]]
        preceding = [f"add,{meter},elm" for meter in newcomers[59:]]
    rosters.apply_change(cluster, rosters.format_change(cluster, *middle), first + 2, rules=("none",))
    if not IS_CONTROL:
        index = cluster.clock.count_intervals(days=40)
        rosters.apply_change(cluster, rosters.format_change(cluster, *last), index, rules=("none",))
    if error := rosters.try_change(cluster, rosters.format_change(cluster, *preceding), index=first, rules=("none",)):
        if VARIANT not in str(error):
            raise error
        return False, str(error)
    cluster.clock.sleep_until(first + 5)
    log = cluster.run_command("authority log authority").stdout
    return (
        True,
        f"{count_enrolled(cluster, first + 3)} meters are enrolled for 40 days; exceptions: {log.count('exception')}",
    )


run_test(test_changes, cutoff_s=1, deadline_s=1.8)
