# A stall of the simulator made its meters send at once

**Found by** the model that traced the failures of `TestLinks/relays` on a loaded host.

**Cause.** The radio model gave each of its events an exact time, but a meter acted at the time at which the simulator ran it. After a stall, all meters whose timers had expired sent in the same instant,
and their frames collided. Real meters do not share a processor.

**Fix.** On a multi-hop mesh, from the first readings on, the events of the meters and the radio run in one order, each at its due time. A stall only delays the datagrams to and from the fog.
With the simulator stopped for 60% of the time, the median total of `relays` took 16.6 s instead of 19.8, in one run each.

**Cost.** On such a mesh a datagram waits for the computation of every meter with an earlier event in its shard. The scenarios in `scenarios/scale` were not measured again.

**Test.** `TestStallsOfTheSimulatorCauseNoCollisions` in `internal/sim/fleet`. Without the fix it counts 312 collisions instead of 5.
