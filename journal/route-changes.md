# Totals while the meters learn a new route

## Problem

After a repair, the loss of the last home replica left up to 45 of 500 live meters out of final totals (`route-search-outlasts-seal`). An operator's drain was thought to make one total of a relayed mesh late.

## The loss of the last known replica

A sweep of the time between the move and that loss found the bug wider than listed. At 27 minutes, two whole collections after the move, up to 19 of 200 meters were missing from up to three totals, on four of five links.

| Cause | Fix |
| --- | --- |
| A sync sent its first attempt to the live replica, and the next seven to the two dead ones, with a doubling backoff. One lost datagram cost about an interval, for each of two exchanges. | A sync that knows of a change gives each replica an equal turn. |
| The leader took a route for known after one collection, while a drain requires three intervals. | It uses the three intervals too. |
| It waited two intervals for missing meters, but a meter behind a NAT only starts to probe after two. | It waits until the fourth close, but only if an older replica is in the route, and for a meter that it has not heard between the loss and that total's close. |

| 200 meters, loss after 27 minutes, 2 seeds | Fast | Behind a NAT | One channel |
| --- | --- | --- | --- |
| Before: most meters missing from a total | 5 | 7 | 19 |
| The leader's rules alone: none missing, slowest total | 289 s | 2,053 s | 748 s |
| With the meter's rule too | 31 s | 37 s | 609 s |

So the wait gives the inclusion, also for earlier firmware, and the meter's rule makes it rare. On 80 runs with fresh seeds (four links, losses after 1 s to 42 minutes), two totals lacked one meter each.
It had just reached the leader, which I had taken as proof that it was dark. With the last condition of the table, those five seeds are complete.

A fresh seed of the relayed mesh then still lacked 42 of 500. Its 1,000 syncs take about 80 minutes, and only the first three totals waited while meters kept finding the route.

| Totals that wait for first contacts | Relayed runs with under 99.5% in some total |
| --- | --- |
| Overdue ones, for 12 intervals | 2 of 10, each with a total that met its floor in time |
| Also later ones, while an overdue one has its floor | 1 of 10, whose older totals were below theirs |
| **Also later ones, while any overdue one is unsettled** | 0 of those 10, and 0 of 10 fresh seeds |

**The promise.** Freshness cannot hold here. Behind a NAT no datagram passes between a meter and a replica that it does not know, and the totals take 1,900 to 2,700 s. Probing sooner would load every outage.
The assumption now names the three intervals that the code needs. A meter that is really dark in such a loss delays the totals by up to 30 minutes more than before. The loss of all three replicas at once is unchanged.

## A drain on a relayed mesh

The drain changes the mesh key, and the fog refused every relayed report until its meter had the route. With 1,000 meters the next total took 1,300 to 1,700 s, and up to three more were late.

| Change | The total after the drain of the primary |
| --- | --- |
| The replicas that stay accept the former key for three intervals | Half of the reports at the deadline, because the new node led, and had never had that key |
| **And a new replica is the last to ask for a mesh without a leader** | 35 to 38 s, like the others (2 fresh seeds) |

The cost is that a removed node can forge relayed reports for 45 more minutes, which makes a total `undecodable` and never wrong. New keys of the center end the former key at once, because they may follow a theft.
The former key is only in memory, so a leader that restarts in those intervals is late as before. Sending it to new replicas would need a field in the center's response.

## One meter that moves during an outage

`single-move-during-outage` stays open. I made a late total wait, for up to 90 s, for a missing meter that had reported in the last collection before the outage.
The seeds that omit the meter fell from 34 to 1 of 100, and meters that were dead before the outage delayed nothing. But a meter that dies *with* the link looks the same, and then delayed its total by about a minute more
than `TestOutageThatEndsAtTheLastSealTimeOmitsNoMeter` allows. That is the usual case in a storm, and a move is the rare one, so I reverted the change.
