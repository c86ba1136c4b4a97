"""Compares what a meter reports for a given input with the true readings."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from . import meters, totals
from .processes import SetupError

TIMING = {"interval_s": 3, "cutoff_s": 1.5, "deadline_s": 2.8}
TRUE_WH = 412
BACKLOG_COUNT = 16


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


def start_neighborhoods(cluster, names, size=10):
    """Starts a neighborhood of size meters for each of names, except for its meter NAME-1."""
    sizes = dict.fromkeys(names, size)
    cluster.start_servers(sizes, center_count=1, substations=["s0"] * len(sizes), lead_s=15 + len(sizes))
    meters.start_file_meters(cluster, [meter for members in cluster.members.values() for meter in members[1:]])


def list_readings(cluster, name, end, requires_totals=True):
    """Returns the share of NAME-1 in each total before the index end, or None where that lacks it."""
    rows = totals.list_totals(cluster, 0, end, name)
    if (unpublished_count := totals.count_unpublished(rows)) and requires_totals:
        raise SetupError(f"{unpublished_count} totals of {name} are not published")
    return [totals.get_unchecked_wh(cluster, row) if f"{name}-1" in row["included"] else None for row in rows]


def start_case(cluster, meter, case):
    """Starts meter with the file or the header of case. Returns (index, meter, line) for each line still to write."""
    lines = [f"{at if isinstance(at, str) else cluster.clock.format_start(at)},{fields}" for at, fields in case.rows]
    if case.line_delay is None:
        meters.start_meter(cluster, meter, f"--readings {cluster.write_csv(case.header, lines)} {case.flags}")
        return []
    meters.start_meter(cluster, meter, case.flags)
    if case.header:
        meters.write_input(cluster, meter, case.header + "\n")
    return [(row[0] + case.line_delay, meter, line + "\n") for row, line in zip(case.rows, lines, strict=True)]


def compare_readings(cluster, cases, end, requires_totals=True):
    """Returns (failures, summary)."""
    failures = []
    for name, case in cases.items():
        readings = list_readings(cluster, name, end, requires_totals)
        print(name, readings, cluster.list_reasons(f"{name}-1", "refused")[:3], cluster.read_log(f"{name}-1")[-1:])
        pairs = [(wh, case.get_true_wh(index)) for index, wh in enumerate(readings) if wh is not None]
        if wrong := [pair for pair in pairs if pair[0] != pair[1]]:
            failures.append(f"{name}: {len(wrong)} wrong readings, such as {wrong[0][0]} Wh for {wrong[0][1]}")
        if missing := [index for index in case.required_indexes if readings[index] is None]:
            failures.append(f"{name}: the totals {missing} lack a true reading")
    return failures, "; ".join(failures) or "every total is as expected"


def check_cases(cluster, cases, interval_count):
    """Runs each of cases, a map from name to Case, in its own neighborhood as the intervals pass."""
    start_neighborhoods(cluster, cases)
    lines = [line for name, case in cases.items() for line in start_case(cluster, f"{name}-1", case)]
    for index, meter, line in sorted(lines):
        cluster.clock.sleep_until(index)
        meters.write_input(cluster, meter, line)
    cluster.clock.sleep_until(interval_count + 2)
    return compare_readings(cluster, cases, interval_count)


def check_backlogs(cluster, runs):
    """runs maps a name to the cases with which its meter restarts in turn, after BACKLOG_COUNT intervals.

    A neighborhood of 5 meters keeps each total open until that meter reports. The last case has the expectations.
    """
    start_neighborhoods(cluster, runs, size=5)
    for name in runs:
        meters.start_meter(cluster, f"{name}-1")
    cluster.clock.sleep_until(BACKLOG_COUNT + 1)
    probe = Case("interval_start,wh", [(BACKLOG_COUNT, TRUE_WH)])  # It shows that the neighborhood can publish.
    for name, cases in runs.items():
        meter = f"{name}-1"
        for case in *cases, probe:
            cluster.stop_processes(meter)
            meters.write_input(cluster, meter, "".join(line for *_, line in start_case(cluster, meter, case)))
            time.sleep(2.5)
    for name in runs:
        if not totals.wait_for_publication(cluster, name, BACKLOG_COUNT, timeout_s=40):
            raise SetupError(f"{name} has published no total")
    time.sleep(8)
    last_cases = {name: cases[-1] for name, cases in runs.items()}
    return compare_readings(cluster, last_cases, BACKLOG_COUNT, requires_totals=False)
