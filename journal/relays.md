# Bundles at relays, or none

## Problem

A report is a quarter of its frame, and the border router's frames are the bottleneck.

## Design

A meter hands its report, and its children's, to its parent in link-local datagrams. A head keeps them until the fog asks. The fog asks one head at a time, for up to four bundles of ten.
Each report keeps its own tag under the mesh key, so a relay needs no trust.

## First version

It served 200, 1,500 and 2,000 meters at 50, 150 and 300 kbit/s, 1.6 to 3.3 times as many as without relays. [performance.md](../docs/performance.md#radio) has today's sizes.

| Variant | Result |
| --- | --- |
| Two bundles in flight instead of one | 12 to 25% instead of 62% (2,000 meters, 12 seeds). Heads cannot hear each other, so their long frames collide. |
| Three or four in flight | 6%, 2% |
| A bundle costs half its reports | 41% instead of 62% |
| Heads announce themselves unasked | 44% instead of 100% in the first interval, at 50 kbit/s. The fog finds them through the parent that each answer names. |

We blamed route repair for the slow first 50 s. That was wrong. A trace of single requests showed 4 bundles per second with a round trip of 0.11 s: the pacing spread a cost of 9
over a window of 1.1, and idled the link for two thirds of the time. It also showed that at 50 kbit/s one exchange at a time takes 0.1 s, and two at a time 0.5 s each.
So every later rule keeps the border router's uplink to one sender.

## What each rule gains

Totals that pass with that rule alone removed, in a storm with a leader failure. The columns have 40, 16 and 16 seeds, so differences under 8 points are noise.

| Removed | 500 meters, 50 kbit/s | 3,000 at 150, burst of 2 s | The same, interleaved, 30 s |
| --- | --- | --- | --- |
| Nothing | 100% | 95% | 94% |
| A request is paced for at most one base round trip | 3% | 85% | 88% |
| A head has the whole window | 98% | 66% | 3% |
| Children of the border router that hold only their own report are remembered as heads | 85% | 73% | 54% |
| The target round trip follows the number of meters | 100% | 70% | 67% |
| The last moment may be as early as 87 s, not 95 s | 100% | 84% | 68% |
| A head that was emptied during the burst is asked again after it, and sends no notice until then | 98% | 96% | 78% |
| An empty handoff at the close | 100% | 95% | 89% |
| Four bundles for one request | 100% | 90% | 96% |
| Shares start with the proven window | 100% | 97% | 91% |

The last two show only nearer the limit. At 3,500 meters four bundles pass 62% and 58% against 46% and 29%, and they hide the backhaul's delay, which the model omits.
The proven window gains 0 to 6 points there, and prevented a collapse of 15 s that a timeline showed.

**Relays that die during the collection.** When 8% of 1,000 meters went dark just after their own report had arrived, 65% of the totals passed: a dead head takes its unfetched
reports with it, and children that have an ack send nothing that would repair their routes. Empty handoffs every 8 to 16 s until the cutoff give 98%. They cost capacity, because they keep
the heads' radios busy: at 3,000 meters, 92% and 80% passed with them, and 98% and 97% without (20 seeds). We kept them, since a real storm does not stop at the close.
Without relays the same fault passes 17% at 400 meters, and we found no remedy: a meter cannot test its parent without loading the border router.

## What failed

| Variant | Result |
| --- | --- |
| The fog polls all heads every 15 s, and they send no notices | 5% at 50 kbit/s, and 2% in a calm first interval. A round takes longer than that, so no other request was sent. |
| A head's request also waits for an empty window | No gain. |
| A notice after 2 to 4 s, not 4 to 8 | 55% against 60% and, for 8 to 16 s, 65%, before heads had the whole window |
| A head notifies of its own late reading | 17% against 73% with a burst of 30 s, together with the missing second request. Eighty short notices collapse the uplink. |
| Eight bundles for one request | 81% against 91%. Large heads are emptied sooner, and must then notify. |
| One target round trip for all meshes | With 0.55 s of slack, 500 meters without relays pass 17%. With 0.25 s, 3,000 with relays pass 50%. |
| A target from the lower quartile of the round trips, or from that quartile's minimum | 23 to 75% at 500 meters, against 100%. The quartile rises with the load that it should limit. |

A review found that a meter that sent notices and ignored the requests held the whole window, and stopped all others. A head now loses its priority after ten requests without a full bundle.

The lower target of small meshes has a cost: in a link's first interval, whose base comes from an uncapped key setup, 400 meters without relays fell from 100% to 89%, nearly always with a
leader failure after 70 s.

The number of meters is only a proxy for the length of the paths, and is fitted to the model's density. A sparse mesh with many hops gets a window that is too small.

## The next bottlenecks

They were single share exchanges, two minutes of acks for 3,000 meters, and the limit of 16 KB. [relay-tree.md](relay-tree.md) removes them, and replaces several rules above for meters with a neighbor table.

## Why relays do not add ciphertexts

A sum of ElGamal ciphertexts would put a whole subtree in one report's space, but:

- The fog could not check whose reports are in it. A relay could add or drop one, and the total would be wrong or undecodable. With separate tags it costs only time.
- When a route changes, a report travels twice. Sums that overlap cannot be combined, while a set of reports ignores a duplicate.
- A diagnosis tests single reports, and a late total adds single reports to those that it has.
- Neighborhoods are interleaved on a mesh, so a subtree needs one sum, and one list of members, for each.
