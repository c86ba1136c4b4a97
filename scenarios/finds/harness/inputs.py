"""Compares what a meter reports for a given input with the true readings."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from . import meters, totals
from .processes import SetupError

TIMING = {"interval_s": 3, "cutoff_s": 1.5, "deadline_s": 2.8}
TRUE_WH = 412


@dataclass
class Case:
    """The input of one meter. Each of rows is (time, remaining fields), where a time is an index or a string."""

    header: str | None
    rows: Sequence[tuple]
    flags: str = ""
    # Without line_delay the rows are a file. With it, each is a line, written that many intervals after its time.
    line_delay: int | None = None
    get_true_wh: Callable[[int], int | None] = lambda index: TRUE_WH
    # The meter may refuse any reading but these.
    required_indexes: Sequence[int] = ()


def start_neighborhoods(cluster, names):
    """Starts a neighborhood of 10 meters for each of names, except for its meter NAME-1."""
    sizes = dict.fromkeys(names, 10)
    cluster.start_servers(sizes, center_count=1, substations=["s0"] * len(sizes), lead_s=15 + len(sizes))
    meters.start_file_meters(cluster, [meter for members in cluster.members.values() for meter in members[1:]])


def list_readings(cluster, name, end):
    """Returns the share of NAME-1 in each total before the index end, or None where that lacks it."""
    rows = totals.list_totals(cluster, 0, end, name)
    if unpublished_count := totals.count_unpublished(rows):
        raise SetupError(f"{unpublished_count} totals of {name} are not published")
    return [totals.get_unchecked_wh(cluster, row) if f"{name}-1" in row["included"] else None for row in rows]


def check_cases(cluster, cases, interval_count):
    """Runs each of cases, a map from name to Case, in its own neighborhood. Returns (failures, summary)."""

    def format_row(row):
        return f"{row[0] if isinstance(row[0], str) else cluster.clock.format_start(row[0])},{row[1]}"

    start_neighborhoods(cluster, cases)
    lines = []
    for name, case in cases.items():
        meter = f"{name}-1"
        if case.line_delay is None:
            path = cluster.write_csv(case.header, map(format_row, case.rows))
            meters.start_meter(cluster, meter, f"--readings {path} {case.flags}")
            continue
        meters.start_meter(cluster, meter, case.flags)
        if case.header:
            meters.write_input(cluster, meter, case.header + "\n")
        lines += [(row[0] + case.line_delay, meter, format_row(row)) for row in case.rows]
    for index, meter, line in sorted(lines):
        cluster.clock.sleep_until(index)
        meters.write_input(cluster, meter, line + "\n")
    cluster.clock.sleep_until(interval_count + 2)

    failures = []
    for name, case in cases.items():
        readings = list_readings(cluster, name, interval_count)
        print(name, readings, cluster.list_reasons(f"{name}-1", "refused")[:3], cluster.read_log(f"{name}-1")[-1:])
        pairs = [(wh, case.get_true_wh(index)) for index, wh in enumerate(readings) if wh is not None]
        if wrong := [pair for pair in pairs if pair[0] != pair[1]]:
            failures.append(f"{name}: {len(wrong)} wrong readings, such as {wrong[0][0]} Wh for {wrong[0][1]}")
        if missing := [index for index in case.required_indexes if readings[index] is None]:
            failures.append(f"{name}: the totals {missing} lack a true reading")
    return failures, "; ".join(failures) or "every total is as expected"
