# Pairwise-cancelling masks

The obvious design: each pair of meters shares a value that one adds and the other subtracts, each mask is Shamir-shared, and
the fog node reconstructs the mask of each missing meter. `go run ./experiments/pairwise` runs it for 500 meters, checks each
total, and counts UDP payload with the real framing. It is given every advantage: 8-byte shares, no loss, exactly the threshold
of holders asked, and free delivery of the shares.

| Missing | All peers hold shares | 64 hold shares | 64 hold, one datagram per holder | fogsum |
| --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 4,257 |
| 1 | 20,040 | 2,580 | 2,580 | 4,343 |
| 5 | 100,200 | 12,900 | 4,300 | 4,472 |
| 20 | 400,800 | 51,600 | 10,750 | 4,945 |
| 40 | 801,600 | 103,200 | 19,350 | 5,375 |
| 50 | 1,002,000 | 129,000 | 23,650 | 5,547 |

The reports and acks of 460 meters are 38,640 bytes. In an 8% storm the literal design's recovery is 21 times that, 2.7 times
with a committee, and half with batching. Ours is 14%.

We expected to win everywhere, and do not: up to 1% dropout the batched variant is cheaper, and with no dropout it needs no
round trip. Traffic alone would be a trade-off.

Privacy decides it. `TestLateReportRevealsItsReading` delays one report until its mask has been reconstructed, and subtracts:
the result is the reading. Nobody deviates from the protocol, and stragglers are routine. The same attack fails against the
closing mask (`late_report` in `internal/verify/privacytest`).
