#!/usr/bin/env python3
"""Step 3 of the upgrade has reached the leader, and not yet its followers. One total of oak is frozen, and its meters are dark.

elm, on the same mesh, has no fault. CONTROL=1: all three fog nodes are upgraded.
"""
import collections, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, '../shared/bugs/history/lib')
import cluster as library
from scenario import IS_CONTROL, run_scenario

NEW_BINARY, library.FOGSUM = library.FOGSUM, 'fogsum-f674837'


def run_test(cluster):
    cluster.without_readings.update(['oak-0', 'elm-0'])  # The totals are then sealed at the cutoff.
    cluster.sleep_until_close(.45)
    cluster.require_published(0)
    for node in cluster.centers:
        cluster.stop_process(node, signal.SIGTERM)
    library.FOGSUM = NEW_BINARY
    for node in cluster.centers:
        cluster.start_node(node)
    time.sleep(2)
    for node in cluster.fogs[:3 if IS_CONTROL else 1]:
        cluster.stop_process(node, signal.SIGTERM)
        cluster.start_node(node)
    cluster.sleep_until_close(3 + 1.6 / cluster.interval)
    cluster.set_radio_block('dark', [meter for meter in cluster.meters if meter.startswith('oak')])
    cluster.sleep_until_close(5.8)
    cluster.print_totals(0, 6)
    receipts = collections.Counter(event['interval'] - cluster.first_interval for event in cluster.events
                                   if event['event'] == 'receipted' and event['meter'].startswith('elm'))
    error_counts = [open(f'{cluster.output_directory}/logs/{fog}.log').read().count('unknown record kind') for fog in cluster.fogs]
    return sum(error_counts) or not receipts[5], f'receipts of elm by interval: {[receipts[index] for index in range(6)]}; errors by fog node: {error_counts}'


run_scenario(dict(interval=6, cutoff=2, deadline=5, setup_seconds=-9, nat={0: 'keep'},
                  neighborhoods=[dict(name='elm', size=12, substation=0), dict(name='oak', size=12, substation=0)]), run_test)
