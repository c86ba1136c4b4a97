# A fast link behind a NAT counted as full, and a total waited for retries

**Open.** The cause is narrowed down, and not found.

**Found by** `links/nat` on real processes, whose limit is 8 s added. No total was wrong or missed its deadline.

| Run | Symptom |
| --- | --- |
| A host with a load of 280 | One mesh needed 260 s for its key setup. Its meters then sent until 50 and 53 s, and its totals were sealed at 57 and 70 s. |
| 1 of 31 later runs, without a stall of the simulator | The successor of the killed leader had all reports at 42 s, and waited for `retries` until 89.9 s. |

**Inferred.** Both waits are what `NAT.GetRetryStart` and `Policy.GetRetryTime` give for 500 meters at 26 and 21 reports per second. That is the demand of this scenario. Passing runs estimate 130 to 330, from their key setup.
`Rate.Get` falls to the demand once an interval counts as congested, and the acks then spread the meters by it. Neither failing run logged the rate, so what set that flag is unknown.

**Tried.**

- 28 real runs that logged the leader's measurements all sealed within 46 s. In 3 of them, starved cores had stretched the key setup to about 200 s, and they still had a high rate afterwards. Five more were stopped in a key setup that had lasted over 250 s.
- A key setup stays slow for minutes after the starvation: in one run no meter of one mesh finished for 110 s. `HandleLossUnderLoad` had fired on that mesh, and on no other.
- In virtual time, over 30 seeds add at most 5 s. So do, within 0.1 s, 12 of 14 with pauses of the fog nodes during the key setup; the other two left one meter without keys at the time limit.

**Next.** Log the cause whenever `Rate.IsCongested` is set. A missing meter follows the schedule of its last ack, so the wait could follow the schedule that the leader has assigned, and not the present estimate.
