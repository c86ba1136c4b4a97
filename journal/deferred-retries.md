# Parents that go dark during a collection without relays

## Problem

Of the totals of `multihop-dark-after-report`, 67% passed. [The deferred meters](bugs/collection/burst-collapses-mesh.md) sent from 35 to 41 s, before the round of requests had reached them, and collapsed the mesh until 55 s.
Parents that died meanwhile cut off children that never sent again. A later deferral had been rejected, because a route that heals late was then found too late in an ordinary storm.

## Design

| Rule | Why |
| --- | --- |
| Deferred meters send from 36 to 51 s. | The requests reach most of them first. |
| They then retry every 8 s, from 72 s on. | An uplink works 10 s before the downlink, and needs no turn among the requests to dark meters. |
| Their requests lose their priority. | With the longer deferral, dark deferred meters starved the others: 4 meters were omitted in 120 storms, and then none. |
| Within the burst only one meter in 16 is asked. | After a failover the unasked reports still fill the link. The few requests find a failed gateway. |
| A seal waits for the repair of each missing meter's route. | With only orphans missing, four timeouts took seconds, and totals were sealed at 72 s. |

Firmware of the release does not retry, so it keeps the earlier deferral. A single channel keeps it too: `channel-halved` passed 92% with the later one, and 97% without (32 seeds).

## What each gains

Seeds are from 1000.

| Variant | Seeds | `multihop-dark-after-report` | `multihop-150` |
| --- | --- | --- | --- |
| Before | 120 | 67.5%, 263 omitted | 100%, 0 omitted |
| The seal's wait, and no request in the burst | 40 | 77.5% | 100% |
| And the later deferral | 40 | 95% | 95%, 9 omitted |
| And retries from 72 s | 120 | 88.3% | 99.2%, 4 omitted |
| With retries from 55 s | 120 | 90.0% | 97.5% |
| With half of the rate unasked, not 0.6 | 60 | 95.0% | 95.0% |
| **Retries from 72 s, without the priority** | 120 | 88.3%, 123 omitted | 99.2%, 0 omitted |
| The same with all requests in the burst | 120 | 82.5% | 100% |

`multihop-waves` went from 88% to 93% (120 seeds), and `multihop-hidden-addresses` from 56% to 81% (32 seeds). The cost is one late total in 120 ordinary storms, whose leader lost its link at 3 s.

## What stands in the way of 95%

Without a leader failure 39 of 40 pass, and with a leader that is cut off from its peers 31 of 40. The meters keep sending to that leader throughout the burst, and this fault kills each as soon as any fog node has its report.
Those reports exist nowhere else. A killed leader passes 36 of 40: the meters that sent to it are asked from 50 s on, and some have lost their route by then.

## A failed gateway on a single channel

Every late total of `channel` had a leader that was cut off from the meters. One meter's retry through another replica reset the link's monitor, and so did each echo to that meter, so the failed gateway stayed for up to 40 s.
The timeouts of that outage also made one total count as dark, which put its requests behind every retry. With only that fault (48 seeds), 96.4% passed once the count was reset, and 99.0% once such answers no longer counted.

On fresh seeds from 80000, `multihop-dark-after-report` passes 91 of 100, `multihop-150` 98 of 100 with 2 meters omitted, and `channel` 238 of 240 totals.
