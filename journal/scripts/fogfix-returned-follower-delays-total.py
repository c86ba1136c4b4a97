#!/usr/bin/env python3
"""Behind a NAT, a follower regains the center after 4 intervals, and then takes over from a killed leader.

No meter is ever paused, and one of 20 has been dark since interval 1. CONTROL=1: the follower never loses the center.
VARIANT=pause: the follower is stopped with SIGSTOP instead. VARIANT=mesh: no node is killed, and `mesh set` removes the leader.
"""
import os, signal, sys
sys.dont_write_bytecode = True
sys.path.insert(0, '../shared/bugs/history/lib')
from scenario import IS_CONTROL, run_scenario

INTERVAL, CUTOFF, DEADLINE = 12, 3, 8
VARIANT = os.environ.get('VARIANT')


def run_test(cluster):
    def set_fault(is_active):
        if VARIANT == 'pause':
            cluster.processes['fog-1'].send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
        else:
            cluster.set_partition('center', [link for center in cluster.centers if is_active for link in (('fog-1', center), (center, 'fog-1'))])
    cluster.sleep_until_close(.7)
    cluster.require_published(0)
    cluster.set_radio_block('dark', ['elm-19'])
    set_fault(not IS_CONTROL)
    cluster.sleep_until_close(5 - .3 / INTERVAL)
    set_fault(False)
    if VARIANT != 'pause' and not IS_CONTROL:
        get_count = lambda: open(cluster.output_directory + '/logs/fog-1.log').read().replace('"', '').replace(':', '=').count('center=true')
        initial_count = get_count()
        for step in range(30):
            cluster.sleep_until_close(5 + step * .1 / INTERVAL)
            if get_count() > initial_count:
                break
    cluster.sleep_until_close(5 + 1.5 / INTERVAL)
    if VARIANT == 'mesh':
        cluster.run_command('mesh', 'set', 's0', '--nodes', 'fog-1,fog-2,fog-3')
    else:
        cluster.stop_process('fog-0')
    cluster.sleep_until_close(5 + (DEADLINE + .5) / INTERVAL)
    status = cluster.list_totals(cluster.first_interval + 5, cluster.first_interval + 6)[0]['status']
    cluster.sleep_until_close(6.8)
    row = cluster.print_totals(0, 7)[5]
    for fog in cluster.fogs:
        print(fog, 'led', open(f'{cluster.output_directory}/logs/{fog}.log').read().count('leading'), 'times')
    return row['latency'] > DEADLINE, f'total 5 reads {status} after its deadline, and is settled {row["latency"]:.1f} s after the close'


run_scenario(dict(interval=INTERVAL, cutoff=CUTOFF, deadline=DEADLINE, setup_seconds=10 - 3 * INTERVAL, fog_count=4 if VARIANT == 'mesh' else 3, nat={0: 'keep'},
                  neighborhoods=[dict(name='elm', size=20, substation=0)]), run_test)
