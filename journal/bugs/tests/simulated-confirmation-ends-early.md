# Simulated meters had a confirmed roster for one interval too few

**Found by** CI on a host that stole up to 60% of the CPU time. `TestLinks/relays` failed in four of four runs, with a collapsed mesh and a lost total.

**A wrong guess.** The relays had changed since the last pass, at `ea56f9d`. Both builds pass on idle cores, with their last total after 19.3 and 19.6 s.
Both failed three of three runs in which signals stopped the simulator, the nodes or both for 60% of the time.

**Cause.** The simulator skips the hours after key setup, and [stands in for their contacts](simulated-meters-lose-confirmation.md). It put the last one before the first interval, which confirms only that interval.
A real meter syncs after each reading that it cannot encrypt, so its last contact is within the first interval, and confirms the second too.
A simulated meter could therefore encrypt its second reading only after the ack of its first. On idle cores those acks end about at the second close.
Stalls for a tenth of the time left 313 of 1,000 relays without one, and [their syncs collapsed the mesh](../collection/relay-syncs-collapse-short-intervals.md).

**Fix.** The contact is within the first interval. No scenario has changed, but in each the second interval now starts as it does in a deployment.

`relays`, with every process stopped at random for 40 ms on average, one run each:

| Time stopped | Before | With this fix | And with [event times](simulator-stall-causes-collisions.md) |
| --- | --- | --- | --- |
| 10%, 20%, 30% | All fail | All pass | All pass |
| 45% | | Late, after 34 s | Passes, after 22.9 s of 24 |
| 60% | Fails | | Fails |

**What remains.** The scenarios run in real time, so the fog loses whatever time the host takes. `channel-rotation`, whose deadline is 4 s, passed with 15% and failed with 30% before these fixes, and failed with both at `ea56f9d`.

**Tests.** `TestSimulatedMetersEncryptTheirFirstTwoIntervalsWithoutAnAck` in `scenarios` fails without the fix.
`TestMeterEncryptsItsFirstTwoIntervalsWithoutAnAck` in `meter` shows that a real meter encrypts exactly two, after a key setup 0 to 11 intervals ahead.

**Later: no hook.** The stand-in was a wall clock that jumped for each sync reply, and `MinRequestHorizon`, a hook that changed what a manifest confirms. The simulator thus ran another protocol than real meters.
It now gives each meter one echo request in the first interval, with the generation of its last manifest. Shifting the wall clock for the whole key setup would not do: the meter takes the later jump of its timer for a step back.
