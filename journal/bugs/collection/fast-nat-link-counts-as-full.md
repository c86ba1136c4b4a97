# A fast link behind a NAT counted as full, and a total waited for retries

**Found by** `links/nat` on real processes, whose limit is 8 s added. No total was wrong or missed its deadline.

| Run | Symptom |
| --- | --- |
| A host with a load of 280 | One mesh needed 260 s for its key setup. Its meters then sent until 50 and 53 s, and its totals were sealed at 57 and 70 s. |
| 1 of 31 later runs | The successor of the killed leader had all reports at 42 s, and waited for `retries` until 89.9 s. |

## Cause

An [earlier fix](stall-lowers-rate.md) had not gone far enough. `Rate.Get` falls to the demand, here 21 reports per second in place of 250, once an interval counts as congested. A pause of the meters, of a fog node or of the whole host did that in two ways:

| Rule | What a pause did |
| --- | --- |
| Eight slow answers, over at least 8 s | One pause during the share requests gave seven or more. Any slow answer 8 s before or after it completed the rule. |
| Six lost echoes while other datagrams arrive | A key setup has dozens in flight, and the datagrams just before or after the pause counted as arriving. The window then stayed too small for minutes. |

Neither failing run had logged its rate, so the link to them is inferred: pauses in virtual time give the same waits, of 43 to 48 s, and the same slow key setup.
The guess that requests through the dead leader set the flag was wrong in every seed that was traced. Earlier tests had paused only the fog nodes, and only during the key setup.

## Fix

The missing input was whether the link delivered anything meanwhile. A full cell does, and a stalled one does not. A delay or a loss across a gap in the traffic is now no evidence of congestion.
A collapsed multi-hop mesh has such gaps too, so the rule is off with a raised cutoff, and it excuses only four gaps without a fast answer between them. Without a NAT it is off, because there a low rate defers reports only by seconds.

| Runs of `links/nat` that fail | Before | After |
| --- | --- | --- |
| Real processes, without pauses | 0 of 15 | 0 of 12 |
| Real processes, with the simulator stopped for 0.2 to 1.2 s about every 5 s | 5 of 9. One added 32 s, and four were still in key setup after 440 s. | 1 of 10, which added 8.2 s |
| One mesh in virtual time, with a pause of up to 2 s about every 5 s (46 seeds, of which six were traced) | 8 | 1, which added 8.1 s |
| The same with up to 1.5 s (100 fresh seeds) | 10 | 1, which added 9.6 s |

The two remaining virtual runs lost the time of the pauses themselves, on top of the usual 3.4 to 5 s. In the second, the takeover came 5 s after the kill, and the rate stayed high.

## Not chosen

- **Counting one slow answer for each round trip** would need 24 to 56 s to notice a congested cell, whose round trip is 3 to 7 s.
- **Waiting only for the schedule that was assigned** does not help when the acks have already spread the meters by the low rate. On a link that has really become slow, it would leave out meters.

## The other scenarios of `links/`

Each ran from its key setup in virtual time, with a pause of up to 1 s about every 10 s. The pause hit the meters, one fog node or everything.

| Scenario | Seeds | Failures | Slowest total (s) |
| --- | --- | --- | --- |
| `channel-after-outage`, `channel-rotation` | 16 each | 0 | 67 |
| `channel-storm`, `collectors` | 16 each | 0 | 112, 111 |
| `relays` | 16 | 0 | 74 |
| `short-interval` | 100 | 0 | |
| `slow-backhaul` | 100, and 300 without pauses | 1, and 0 | 58 |
| `channel-calm` | 16 | 4 | 63 |

Sixteen seeds exclude only a frequent failure. Neither of the two causes was removed:

- `channel-calm` allows no change of leader, and a leader that alone is paused for about 0.7 s is replaced, as a failover within 3 s requires. With 20 meters, 0 of 40 seeds failed with pauses of a fog node of up to 0.6 s, and 9 with up to 1 s. Pauses of the whole host of up to 3 s failed 8, and pauses of the meters none. Three real runs without pauses passed.
- In `slow-backhaul` the radio lost three echoes in a row. The leader then used another replica as its gateway until the next close, and each request took 1.5 s longer, so the total added 13 s for a limit of 10. That needs no pause, and should hit about one run in a thousand (computed).

**Tests.** `TestStallsOfAFastLinkBehindANATDelayNoLaterTotal`, of which 12 of 12 seeds fail without the fix, and `internal/fog/congestion/stall_test.go`.
