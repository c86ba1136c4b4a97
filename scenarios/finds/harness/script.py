"""The entry point of a script, and the options that run.py passes to it."""

import os
import sys

from .cluster import Cluster
from .totals import print_totals

if os.getpid() != 1:
    sys.exit("Start this script with run.py, which isolates its processes and firewall rules.")

IS_CONTROL = os.environ["CONTROL"] == "1"
BINARY = os.environ["FOGSUM"]
PREVIOUS_BINARY = os.environ.get("FOGSUM_PREVIOUS")


def get_variant(*names):
    """Returns the selected one of names. They must be literals, because run.py reads them from the source."""
    if (name := os.environ["VARIANT"]) not in names:
        raise ValueError(f"the variant is {name!r}, expected one of {names}")
    return name


def run_test(test, interval_s=2, cutoff_s=0.8, deadline_s=1.5):
    """Calls test(cluster), which returns (has_bug, summary), and prints the verdict as the last line."""
    cluster = Cluster(BINARY, interval_s, cutoff_s, deadline_s)
    has_bug, summary = test(cluster)
    print_totals(cluster)
    if cluster.wrong_totals:
        has_bug, summary = True, f"totals with a wrong sum: {sorted(cluster.wrong_totals)}; {summary}"
    print("BUG:" if has_bug else "OK:", *summary.split())
