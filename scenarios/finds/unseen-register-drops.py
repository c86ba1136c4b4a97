#!/usr/bin/env python3
"""A register of 2,000 kWh that the meter has not seen rise reads 0 from sample 4 on, and is used from sample 8 on.

In the control it rises once before.
"""

from harness import inputs
from harness.inputs import TRUE_WH
from harness.script import IS_CONTROL, run_test


def make_case(used_increases, is_file, header=inputs.REGISTER_HEADER):
    def get_registers(index):
        increases = [used_increases if at >= 8 or (IS_CONTROL and at == 0) else (TRUE_WH, 0) for at in range(index)]
        first_wh, second_wh = map(sum, zip((5_000_000, 2_000_000), *increases, strict=True))
        return first_wh, 0 if index >= 4 else second_wh

    return inputs.make_register_case(range(17), get_registers, is_file, header)


def test_registers(cluster):
    tariff_header = "read_at,import_t1_wh,import_t2_wh,duration_s,outage_s"
    runs = {
        "export": [make_case((TRUE_WH + 300, 300), is_file=False)],
        "tariff": [make_case((0, TRUE_WH), is_file=True, header=tariff_header)],
    }
    return inputs.check_backlogs(cluster, runs)


run_test(test_registers, **inputs.TIMING)
