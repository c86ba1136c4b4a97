# The release at its target size

## What one machine has shown

- The target's meshes, in virtual time and as real processes, through the storm and through [an outage of the center](backlog-on-a-relayed-mesh.md).
- The center with stand-ins for 12,000 fog nodes, in bursts, with a killed leader and with a backlog (`centerbench`).
- The faults of `target-fleet` on 11 simulator hosts of one machine, with 4,500 meters. That rehearsal had no violation.

## The questions for many machines

1. The [first run](where-the-time-goes.md) of 10 million meters missed the p99 of 75 s by 2 s, and preceded the last changes of the collection and the center. Does the release meet it?
   A p99 and a pass rate of 99.9% need thousands of meshes, and real fog nodes that share a real center.
2. What happens when 5,000 real fog nodes reconnect at once to a center that has restarted, each with overdue totals? The stand-ins reconnect differently, and the
   last such difference hid a collapse.

The smallest cluster that has run this size has 110 machines of 8 cores. It costs 15 core-hours a minute, so the outage covers one close, and no current total follows it.
