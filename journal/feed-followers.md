# Many followers of the feed

## Problem

In [the run of 10 million meters](where-the-time-goes.md#what-stands-in-the-way), a client read a total 1.0 to 1.2 s after its leader knew it. With 18 clients that had been 0.0 s. Each of 76 clients followed every node's whole feed.

## Cause

A node read and encoded each row once for each follower, and the feed has a quarter of its processors. `centerbench -feed-followers 76` reproduces it: `serveFeed` was 51% of the node's CPU in a burst,
or 5 µs for each row and follower, of which the ledger's read was 2 µs. For 20,000 rows and 76 followers that is 8 core-seconds, on two workers, while most totals arrive within 8 s.

## Options

| Option | Verdict |
| --- | --- |
| More workers for the feed | They would be taken from publication, at the same moment. |
| Cache whole pages | Followers are woken at different heads, so few have the same cursor. |
| Omit the read barrier when rows are waiting | It was not the cost, and it applies a token's revocation. |
| **Cache each encoded row by its sequence number** | Chosen. |

The cache has as many rows as there are neighborhoods, about 30 MB for 48,000. A row also has its neighborhood's name, and a restore reuses sequence numbers, so a new directory, retention or history empties it.
Readers that are further behind, or that ask for meter lists, do not use it.

## Measurement

`-neighborhoods 6000 -fog-nodes 500 -interval 5m -processors 2 -connect-all=false -bursts 3 -faults=false -reads=false -phases -feed-followers 76`, on five shared cores. One run of three bursts each:

| | Before | After |
| --- | --- | --- |
| The last total is read, after the last fog node knew its own | 1.5, 0.2, 1.6 s | 0.4, 0.2, 0.4 s |
| The last total is read, from the start | 2.5, 1.8, 2.6 s | 1.1, 1.1, 1.1 s |
| CPU of `serveFeed` in the second burst | 2.36 s | 0.10 s |

What remains is 0.4 s of TLS and HTTP/2 for 300 MB, because all totals of the benchmark start at one instant. The run on many machines was not repeated, so its network's share of the delay is unknown.
