# Asking all holders, or hedging

A recovery needs 43 of 64 responses. Asking all costs airtime, and asking 43 makes any loss cost a timeout. The fog node asks the
threshold plus some spares, from the holders that have just reported, and the rest after a timeout.

`go run ./experiments/hedging` drives the real `recovery.Session` over a modelled radio (300-900 ms each way), 50,000 times per row, for
500 meters. It has no bandwidth cap. Bytes are relative to the reports and acks without retries; the budget is 20%.

| Radio | Spares | Bytes | Second round | p50 s | p99 s | p99.9 s |
| --- | --- | --- | --- | --- | --- | --- |
| Lossless, 8% dark | 0 | 13.9% | 0 | | | |
| | 6 | 15.9% | 0 | | | |
| | 12 | 17.8% | 0 | | | |
| | all 21 | 20.0% | 0 | | | |
| 2% loss, 8% dark | 0 | 19.3% | 82% | 4.18 | 4.58 | 4.68 |
| | 4 | 15.3% | 3.7% | 1.59 | 4.28 | 4.47 |
| | 6 | 15.7% | 0.31% | 1.53 | 1.71 | 4.25 |
| | 8 | 16.4% | 0.01% | 1.49 | 1.64 | 1.70 |
| | 12 | 17.6% | 0 | 1.42 | 1.56 | 1.61 |
| | all 21 | 19.8% | 0 | 1.38 | 1.52 | 1.59 |
| 2% loss, 8% go dark after reporting | 6 | 12.4% | 34% | 1.68 | 4.57 | 4.70 |
| | 8 | 11.9% | 13% | 1.59 | 4.49 | 4.66 |
| | 12 | 12.3% | 0.91% | 1.50 | 1.77 | 4.46 |
| | all 21 | 14.2% | 0 | 1.38 | 1.52 | 1.58 |
| 15% loss, 8% dark | 6 | 22.7% | 99% | 4.50 | 4.89 | 5.07 |
| | 12 | 22.2% | 80% | 4.32 | 4.79 | 4.94 |
| | all 21 | 21.9% | 49% | 1.76 | 4.75 | 4.91 |

The first choice was 6 spares. That suits plain loss, but a storm that strikes between report and cutoff sends a third of the totals into
a second round. 12 spares cut that to 1% for 2 points of traffic, so the fog node uses 12. Asking all is the fastest, but uses the whole
budget at 8% dropout.

Two results were unexpected. No spares cost *more* bytes than 12 once there is any loss, because the second round asks everyone. And at
15% loss asking all wins on both counts, so a spare count that follows the observed loss would be the next step.

## Spares by the time that they save

Requests for missing reports took a fast link from 97.4 to 101.3 B per included meter (24 neighborhoods of `full-fleet`, with its storm and
without its crashes). Three changes brought that to 98.1-98.4 B in three runs, against a budget of 98. They were measured together, and are
told apart by the kind of datagram:

| Change | Saving (B) |
| --- | --- |
| Spares scale with the timeout: one or two at 150 ms, twice the estimate from 1.5 s on. Small batches share their controls. | 1.8 |
| Without recent loss, the request before the cutoff is also a dark meter's second one | 1.5 |

A holder that goes dark after its report now costs a fast link a second round, of 150 ms. Deferring the second request on a lossy link too was
rejected: at 1% loss, an estimated tenth of the complete totals would wait 12 s.
