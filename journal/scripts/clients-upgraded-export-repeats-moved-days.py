#!/usr/bin/env python3
"""A day file of release f674837 is moved away, the export is upgraded, and cursor.json is deleted later.

With CONTROL=1 the current release writes that file too.
"""
import glob
import os
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/files/lib")
import archive
import cluster as cluster_module
from archive import compare_export, start_cluster, start_export, wait_for_export
from cluster import IS_CONTROL, run_test


def start_previous_export(cluster):
    cluster_module.FOGSUM = archive.BINARY if IS_CONTROL else "fogsum-f674837"
    start_export(cluster)
    cluster_module.FOGSUM = archive.BINARY


def test_upgrade(cluster):
    archive.start_export = start_previous_export
    start_cluster(cluster)
    wait_for_export(cluster.first_interval + 3)
    cluster.wait_for_close(cluster.get_open_interval(), 1.7)
    cluster.stop_process("export")
    os.mkdir("moved")
    for path in glob.glob("export/*.jsonl"):
        shutil.move(path, "moved")
    start_export(cluster)
    wait_for_export(cluster.get_open_interval() + 1)
    cluster.stop_process("export")
    os.remove("export/cursor.json")
    start_export(cluster)
    wait_for_export(end_interval := cluster.get_open_interval() + 1)
    final, absent, repeated = compare_export(cluster, end_interval, "export", "moved")
    return absent or repeated, f"of {len(final)} final outcomes, the files lack {len(absent)} and repeat {len(repeated)}"


run_test(test_upgrade)
