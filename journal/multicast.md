# Multicast or none

## Problem

A unicast request costs nearly as much airtime as the report that it asks for. Protocol version 2 therefore asked a whole neighborhood with one signed multicast datagram. Its
model charged ten times that datagram's size, and delivered it at once. There, multicast carried 2,000 meters on 60 kbit/s, where unicast needed 100.

A real mesh floods multicast with MPL: every node repeats every datagram, after a Trickle delay, in the quarter of the time that is reserved for broadcasts. Real stacks
also disagreed with the model. A border router drops a group that is not registered, a backup replica multicasts into its own substation, and a meter that is deaf to multicast was left out of every total without a sign.

## What a flood costs

[experiments/multicast](../experiments/multicast/README.md): 2,000 meters, a request of 120 B, 20 floods. `Imin` is Trickle's shortest interval. Stacks use 1 s for small meshes, and 5 s above 1,000 nodes.

| kbit/s | `Imin` | One a minute: median and p99 delay | Frames for each | One every 4 s: delivered | Median delay |
| --- | --- | --- | --- | --- | --- |
| 50 | 1 s | 2.3 s, 4.6 s | 2,719 | 35% | 32 s |
| 50 | 5 s | 6.4 s, 11.0 s | 986 | 45% | 28 s |
| 150 | 1 s | 2.1 s, 3.8 s | 2,093 | 50% | 28 s |
| 150 | 5 s | 6.3 s, 10.0 s | 734 | 80% | 23 s |
| 300 | 1 s | 2.1 s, 3.8 s | 1,035 | 80% | 16 s |
| 300 | 5 s | 6.3 s, 9.9 s | 685 | 100% | 8 s |

A flood takes hundreds of frames, and not ten. A unicast round trip takes under 0.5 s, so a window that follows delay cannot be driven by multicast: it would get
one sample in 2 to 10 s, and a faster pace collapses the flooding itself.

## With and without

The largest mesh on one collector for which 95% of the totals of 20 seeds are published within 120 s, with 99.5% of their live meters. 8% of the meters go dark, the leader is
killed, neighborhoods are interleaved, and there are no relays. [link-models.md](link-models.md) has the next sizes for the release.

| kbit/s | Version 2, unicast | Version 2, multicast with `Imin` 1 s | Version 3, no multicast |
| --- | --- | --- | --- |
| 50 | 100 | 100 | 100 (140: 80%) |
| 150 | 140 | 300 | 400 (500: 80%) |
| 300 | 140 | 600 | 800 (1,000: 88%) |

Version 2 had the best `rate_kbps` that we found for each cell, and version 3 has no setting. `Imin` 5 s did no worse than 1 s at 200 and 300 meters.

We had expected MPL's delay to make multicast the worse mode of version 2. It was the better one, and airtime was not the reason: unicast fails at 200 meters even at 300 kbit/s. A flood goes
around a dark relay, so the orphan hears the request, sends a routed report, and thereby starts its repair. A source-routed request never arrives. In version 3 the one unasked report does the same, without any request.

We did not build multicast into version 3. What it could still save is the requests for lost reports and the acks, and these are not the limit: from all directions, a
border router takes 7.9 requested reports per second against 8.5 unasked ones. On a single channel it did save airtime, and version 3 needs the 100 kbit/s of unicast there.

## Decision

None. That also removes the signing keys of fog nodes, the group's configuration, and a second encoding of requests and acks.
