#!/usr/bin/env python3
"""With --cancel-scheduled, a scheduled join takes effect earlier without a check of the rule overlap.

second: elm-1 has moved to oak, and moves on to ash while the rosters of elm that list it are live.
omit: two meters move to oak, and the authority omits elm, so both list them and the totals of elm are withheld.
The control does not schedule the same move for day 3 first.
"""

from harness import rosters, totals
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("second", "omit")
RULES = ("move", "size")


def test_move(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_deployment({"elm": 12, "oak": 12, "ash": 12}, center_count=1, init_flags="--valid-days 2")
    cluster.clock.sleep_intervals(6)
    source, destination = ("oak", "ash") if VARIANT == "second" else ("elm", "oak")
    if VARIANT == "second":
        rosters.apply_change(cluster, rosters.format_move(cluster, ["elm-1"], "oak"), rules=RULES)
    rosters.apply_change(cluster, f"roster rotate {'ash' if VARIANT == 'second' else 'elm oak'}", rules=RULES)
    cluster.clock.sleep_intervals(14)
    move = rosters.format_move(cluster, ["elm-1"] if VARIANT == "second" else ["elm-1", "elm-2"], destination)
    if not IS_CONTROL:
        rosters.apply_change(cluster, move, cluster.clock.count_intervals(days=3), rules=RULES)
    first = cluster.clock.get_open_index() + 6
    proposal = rosters.plan_change(cluster, f"{move} --cancel-scheduled", first)
    flags = "--omit elm" if VARIANT == "omit" else f"--except size:{source}"
    result = cluster.run_command(
        f"authority sign authority {proposal} --output early.signed --yes {flags} --except move:{destination} "
        "--reason test",
        check=False,
    )
    if result.returncode:
        return False, result.stderr
    cluster.run_command("roster apply early.signed")
    cluster.clock.sleep_until(first + 8)
    rows = totals.list_totals(cluster, first + 5, first + 6)
    outcomes = [(row["neighborhood"], row["enrolled_count"], row["status"]) for row in rows]
    log = cluster.run_command("authority log authority").stdout
    return True, f"the move is in force: {outcomes}; exceptions for overlap: {log.count('overlap')}"


run_test(test_move, cutoff_s=1, deadline_s=1.8)
