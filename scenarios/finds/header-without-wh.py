#!/usr/bin/env python3
"""Standard input starts with a header that names another unit.

units: no column has both a word and Wh, as each has in the control.
names: the first and last columns have unusual names. In the control the first is time.
"""

from harness import inputs
from harness.inputs import TRUE_WH, Case
from harness.script import IS_CONTROL, get_variant, run_test

VARIANT = get_variant("units", "names")


def make_case(columns, control_columns, format_values):
    return Case(
        f"interval_start,{control_columns if IS_CONTROL else columns},duration_s,outage_s",
        [(index, f"{format_values(index)},3,0") for index in range(-1, 4)],
        line_delay=1,
        get_true_wh=lambda index: 2000,
    )


def test_units(cluster):
    cases = {
        "watts": make_case("avg_power_w", "wh_per_h", lambda index: 8000),
        "kw": make_case("kw", "kwh", lambda index: 8),
        "bracket": make_case("[kWh]", "kWh", lambda index: 2),
    }
    return inputs.check_cases(cluster, cases, 4)


def test_names(cluster):
    columns = {"ts": "power_w,duration,outage", "period_start": "avg_w,duration_s,downtime_s"}
    rows = [(index, f"{4 * TRUE_WH},3,0") for index in range(inputs.BACKLOG_COUNT)]
    runs = {
        first.split("_")[0]: [Case(f"{'time' if IS_CONTROL else first},{others}", rows, line_delay=1)]
        for first, others in columns.items()
    }
    return inputs.check_backlogs(cluster, runs)


run_test(test_units if VARIANT == "units" else test_names, **inputs.TIMING)
