#!/usr/bin/env python3
"""A neighborhood moves from fog-0,1,2 to fog-3,4,2 just after fog-2 has lost the center. Every fog node reaches every other, and every meter.

CONTROL=1: no partition. NAT= (empty): no NAT.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, '../shared/bugs/history/lib')
from scenario import IS_CONTROL, run_scenario

NAT = os.environ.get('NAT', 'keep')


def run_test(cluster):
    for mesh, nodes in (('s0', 'fog-0,fog-1,fog-2'), ('s3', 'fog-3,fog-4,fog-2')):
        cluster.run_command('mesh', 'set', mesh, '--nodes', nodes)
    cluster.sleep_until_close(1.7)
    cluster.require_published(1)
    cluster.sleep_until_close(2.6)
    if not IS_CONTROL:
        cluster.set_partition('center', [link for center in cluster.centers for link in (('fog-2', center), (center, 'fog-2'))])
    cluster.run_command('neighborhood', 'update', 'elm', '--substation', 's3', '--yes')
    cluster.sleep_until_close(6.9)
    late = [(row['index'], round(row['latency'], 1)) for row in cluster.print_totals(0, 7) if row['latency'] > cluster.deadline]
    return late, f'late totals, with seconds after the close: {late}'


run_scenario(dict(interval=8, cutoff=2.25, deadline=6, setup_seconds=-10, fog_count=5, nat={0: NAT, 3: NAT},
                  neighborhoods=[dict(name='elm', size=20, substation=0), dict(name='oak', size=6, substation=3)]), run_test)
