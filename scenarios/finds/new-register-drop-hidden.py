#!/usr/bin/env python3
"""A file's second register starts at 0, rises for four rows, and reads 0 for six rows while it truly keeps rising.

It is an export in elm and a second tariff in oak. In ash the zeros last until the end of the file.
In the control the register starts at 20 kWh.
"""

from harness import inputs
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

FIRST_ACTIVE_INDEX = 2


def make_case(column: str, rise_wh: int, failed_indexes: range) -> inputs.Case:
    def get_registers(index: int) -> tuple[int, int]:
        second_wh = (20_000 if IS_CONTROL else 0) + rise_wh * max(0, index - FIRST_ACTIVE_INDEX)
        return 5_000 + inputs.TRUE_WH * index, 0 if index in failed_indexes else second_wh

    first_column, sign = ("import_wh", -1) if column == "export_wh" else ("import_t1_wh", 1)
    header = f"read_at,{first_column},{column},duration_s,outage_s"
    case = inputs.make_register_case(range(17), get_registers, is_file=True, header=header)
    case.get_true_wh = lambda index: inputs.TRUE_WH + sign * rise_wh * (index >= FIRST_ACTIVE_INDEX)
    case.required_indexes = (0, 1)
    return case


def test_files(cluster: Cluster) -> tuple[list[str], str]:
    cases = {
        "elm": make_case("export_wh", 900, range(7, 13)),
        "oak": make_case("import_t2_wh", 900, range(7, 13)),
        "ash": make_case("export_wh", 4_500, range(7, 17)),
    }
    return inputs.check_cases(cluster, cases, 16)


run_test(test_files, **inputs.TIMING)
