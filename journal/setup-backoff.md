# The backoff of a first key setup

## Problem

A meter in its first key setup has had no ack, so it knows nothing of its link. Its retries doubled up to half an interval, which a collapsed mesh needs.
On a fast link with 12% loss, some meter of 500 loses six round trips in a row, and all others wait for it. On a saturated channel, the last meters slept through 13 idle minutes.

## Options

Median seconds until the last meter is set up, 2 to 5 seeds each, so differences under 10% are noise, and on the lossy link under a factor of 2. The channel's airtime is 1,357 s.

| Backoff | Lossy, 500 meters | Channel, 2,000 | Multi-hop, 400 |
| --- | --- | --- | --- |
| Doubling up to 450 s, reset by each reply | 364 | 2,609 | 1,081 |
| The same up to 120 s, or 60 s, once the fog has answered | 305, 223 | 2,303, 2,847 | |
| Growth by 1.5 up to 120 s | 147 | 2,453 | |
| Growth by 1.5 up to 30 s, near the release's limit | 147 | 9,085 | |
| The same up to 120 s, from 24 s instead of 6 s | 368 | 2,155 | |
| A score that outlasts replies, doubling from the first retry | 547 | 2,033 | |
| The score, with three retries before the doubling | 146 | 2,014 | |
| **The score, with four** | **90** | **2,072** | **1,271** |

No function of one exchange's attempts suits both links: quick retries are most of a saturated channel's waste. What tells them apart is the share of attempts that fail, 23% against about 60%.
The score drifts up only above a third. The final code takes 95, 2,216 and 1,175 s on 8 fresh seeds. That costs the mesh 9%, and the channel is still at 1.6 times its airtime, for a target of 1.5.

The score at first also applied to the offsets. 6,000 meters on a cell wait in the fog's queue long enough to raise it, and one lost upload then cost 120 s:
529 s against 223 s before. With a reset once the roster is installed it is 250 s, and the channel is unchanged (2 seeds).

## What failed in the fog

On the channel the fog sends 2.5 replies for each that is delivered. Its queue of 1 s adds less delay than the window's target allows, and the meters' own requests keep it full while the base round trip is measured.
Shrinking the window for each lost echo, by an eighth to three quarters, gave 2,600 to 3,600 s: an echo is lost far less often than a full chunk, and one answered echo restores the window.
Sending a long-queued reply twice gained nothing, because no reply waited.

## The last exchange

One meter of 2,000 on the link with wide jitter had uploaded its offsets after 60 s, then lost nine round trips of its last manifest, and finished after 351 s. Once a roster is installed, the limit is now half a deadline.
The slowest of three seeds then takes 267 s. The channel takes 2,388 s where it took 2,373, and the multi-hop mesh 1,227 where it took 1,211 (the slower of 2 seeds).
