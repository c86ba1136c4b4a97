#!/usr/bin/env python3
"""Standard input starts with a header that names another unit. In the control, each column has a word and Wh."""

from harness import inputs
from harness.inputs import Case
from harness.script import IS_CONTROL, run_test


def make_case(columns, control_columns, format_values, is_register=False):
    time_column = "read_at" if is_register else "interval_start"
    return Case(
        f"{time_column},{control_columns if IS_CONTROL else columns},duration_s,outage_s",
        [(index + is_register, f"{format_values(index)},3,0") for index in range(-1, 4)],
        "--register" if is_register else "",
        line_delay=0 if is_register else 1,
        get_true_wh=lambda index: 2000,
    )


def test_headers(cluster):
    cases = {
        "watts": make_case("avg_power_w", "wh_per_h", lambda index: 8000),
        "kw": make_case("kw", "kwh", lambda index: 8),
        "obis": make_case("1.8.0 kWh,2.8.0 kWh", "import kWh,export kWh", lambda index: f"{5000 + 2 * index},7", True),
        "bracket": make_case("[kWh]", "kWh", lambda index: 2),
    }
    return inputs.check_cases(cluster, cases, 4)


run_test(test_headers, **inputs.TIMING)
