"""Reads totals with `fogsum totals`."""

import itertools
import json
import math

from .meters import compute_reading
from .processes import SetupError
from .timing import parse_time, wait_until


def query_rows(cluster, flags):
    output = cluster.run_command(f"totals --format jsonl {flags}", is_logged=False).stdout
    return [json.loads(line) for line in output.splitlines()]


def list_totals(cluster, first, end, neighborhood=None):
    """Returns the rows of the indexes [first, end), each with its index and its delay_s after the close."""
    clock = cluster.clock
    rows = query_rows(cluster, f"--included --from {clock.format_start(first)} --to {clock.format_start(end)}")
    for row in rows:
        row["index"], row["included"] = row["interval"] - clock.first_interval, row.get("included") or []
        row["delay_s"] = parse_time(row["settled_at"]) - parse_time(row["interval_end"]) if row["final"] else math.inf
        if is_published(row) and cluster.checked_meters.issuperset(row["included"]) and get_unchecked_wh(cluster, row):
            cluster.wrong_totals.add((row["neighborhood"], row["index"]))
    return [row for row in rows if neighborhood in (None, row["neighborhood"])]


def get_unchecked_wh(cluster, row):
    """Returns the total of row minus the readings of cluster.checked_meters."""
    checked = cluster.checked_meters.intersection(row["included"])
    return row["total_wh"] - sum(compute_reading(meter, row["index"]) for meter in checked)


def is_published(row):
    return row["status"] == "published"


def count_unpublished(rows):
    if not rows:
        raise SetupError("the range has no totals")
    return sum(not is_published(row) for row in rows)


def check_all_published(cluster):
    """Returns (has_bug, summary) for every total but the latest two."""
    count = count_unpublished(list_totals(cluster, 0, cluster.clock.get_open_index() - 2))
    return count, f"{count} totals are not published"


def count_enrolled(cluster, index):
    return sum(row["enrolled_count"] for row in list_totals(cluster, index, index + 1))


def list_delays(rows, limit_s):
    """Returns (index, delay_s) for each of rows that was not final within limit_s of its close."""
    return [(row["index"], round(row["delay_s"], 1)) for row in rows if row["delay_s"] > limit_s]


def wait_for_publication(cluster, neighborhood, first, total_count=1, timeout_s=90):
    """Reports whether neighborhood publishes total_count totals from the index first on, within timeout_s."""

    def has_enough_totals():
        rows = list_totals(cluster, first, max(first + 1, cluster.clock.get_open_index()), neighborhood)
        return sum(map(is_published, rows)) >= total_count

    return wait_until(has_enough_totals, timeout_s, 0.5)


def require_new_totals(cluster, neighborhood, total_count):
    if not wait_for_publication(cluster, neighborhood, cluster.clock.get_open_index() + 1, total_count):
        raise SetupError(f"{neighborhood} has not published {total_count} new totals")


def require_published(cluster, index):
    if not wait_until(lambda: count_unpublished(list_totals(cluster, index, index + 1)) == 0, 4):
        raise SetupError(f"interval {index} is not published, although no fault affects it")


def print_totals(cluster):
    """Prints one line for each run of closed intervals with the same outcome."""

    def describe_row(row):
        count = len(row["included"]) or row["reported_count"]
        missing = (row.get("missing_meters") or [])[:6]
        return f"{row['neighborhood']} {row['status']} {row['reason']} {count}/{row['enrolled_count']} {missing}"

    rows = list_totals(cluster, 0, max(1, cluster.clock.get_open_index()))
    for text, group in itertools.groupby(sorted(rows, key=lambda row: row["neighborhood"]), describe_row):
        indexes = [row["index"] for row in group]
        print(f"{indexes[0]}..{indexes[-1]}: {text}")
