#!/usr/bin/env python3
"""An idle export register is too high in two rows, and returns. In the control both have the same wrong value.

It shows the day of refusals that remains, which is the known issue ambiguous-rows-refused.
"""

from harness import inputs, totals
from harness.inputs import TRUE_WH
from harness.script import IS_CONTROL, run_test

SPIKE_WH = {3: 300, 4: 300 if IS_CONTROL else 500}


def list_runs(export_wh):
    def get_registers(index):
        return 5_000_000 + TRUE_WH * index, export_wh + SPIKE_WH.get(index, 0)

    return [inputs.make_register_case(part, get_registers, is_file=True) for part in (range(10), range(10, 17))]


def test_files(cluster):
    runs = {"unused": list_runs(0), "used": list_runs(2_000_000)}
    failures, summary = inputs.check_backlogs(cluster, runs)
    counts = [totals.count_unpublished(totals.list_totals(cluster, 0, inputs.BACKLOG_COUNT, name)) for name in runs]
    return failures or max(counts) > 6, f"{counts} readings are refused, expected at most 6; of the others, {summary}"


run_test(test_files, **inputs.TIMING)
