# What the API promises, and what the signature covers

The totals feed forecasts and load balancing, so the worst faults are quiet ones: a gap read as zero, a partial sum read
as a whole, a repeated or skipped row, and a truncated file that looks complete. Each decision below closes one of them.
Speed is in [api-queries.md](api-queries.md). Options without numbers were rejected by argument, and not built.

## Signing

| Option | Result |
| --- | --- |
| Sign each export | One signature, and it proves completeness. But a sorted or filtered file no longer verifies, and a restored center could not import single outcomes. |
| Sign rows when they are read | No storage, but 460,800 Ed25519 signatures for a fleet day, against a 2 s target. |
| One Merkle root for each interval | A delayed neighborhood would hold up the other 4,799, and a 13-hash proof (416 B) exceeds a signature. |
| **Sign each outcome once, before it is committed** | 96 of a record's 123 bytes, and 192 of a CSV row's 306. Reads cost no cryptography. |

The price is that `fogsum verify` cannot prove a file complete. It rejects repeated rows, and counts absent ones. The
settlement time is left out of the signature, so two nodes that settle the same result produce the same signature.

The first design signed a plain hash of the included list. That defeats the separate `meters` scope: a reader who knows
a roster of 500 finds one dark home in 500 guesses, and three in 21 million. The hash now has a salt, derived from the
signing key and disclosed only with the list.

## The feed

A cursor of (interval, neighborhood) skips a delayed total that settles behind it. So the feed is in commit order, and
the cursor is a sequence number that Raft makes equal on all nodes. A restore reuses sequence numbers, so the cursor
also names the ledger's history, and an older one gets status 410.

It is a long poll and not server-sent events: resuming is then the normal path, which every request exercises. Errors
alone do not trigger a failover, because a paused node refuses nothing. The client holds a poll for 0.5 s and asks the
next node after 0.5 s more. A partitioned node could answer "nothing new" forever, so an empty answer needs a read
barrier. A non-empty one needs none, because every node's feed is a prefix of the same sequence.

Hedging would triple a slow query, so the server sends its header right after the barrier. A later failure then cannot
change the status, so the server aborts the stream, and the client gets an error in place of a short file.

## Roll-ups

A `total_wh` with a `complete` flag beside it invites `SUM(total_wh)`. So `total_wh` is null unless the roll-up is
complete, and the partial sum has another name. A day in progress, and a neighborhood's first day, are incomplete. A
request cannot group by feeder and select only some of its neighborhoods, because the row would be mislabelled.

Days are found by a binary search over intervals for a change of local date. `time.Date` at midnight is unspecified
where midnight is skipped or repeated (Havana); the tests also cover Lord Howe's day of 98 intervals.

## The dashboard in a new user's browser

The center's certificate comes from a private CA, so the first thing a new user would see is a browser warning. Plain
HTTP on the center would weaken a production default. A local proxy that adds the token would give it to every local
user, and to any page through DNS rebinding. The proxy that we built adds nothing: the token travels in the URL's
fragment, and the page sends it.

## What tests, screenshots and rereading found

- The ESPI schema requires a `type` on every Atom link. Our first feed had none. The test also feeds `xmllint` a bad
  reading, to show that it validates the content of entries.
- The feed checked its token only before its wait, so a revoked token got one more page. It now checks again.
- `encoding/json` keeps the last of two keys that differ only in case, so `"total_wh":9,"TOTAL_WH":0` would verify while
  other readers see 9. The verifier rejects repeated keys.
- A feeder's dropout curve stayed at 1% while one of its neighborhoods was withheld, because roll-ups count published
  totals only. The chart now says so, and the histogram counts withheld neighborhoods too, on a logarithmic scale.
- The demo's 100 homes drew "8 MW": quarter-hour readings in 8 s intervals. Intervals under a minute now show energy.
- `--output x.json` wrote a text table. An unknown extension is now an error.
- With the wrong CA certificate, the feed client retried forever and said nothing. It now stops if every node is untrusted.

## Connections without a token

1,023 connections that never sent their body filled the listener's limit, and new clients waited behind them. A read
timeout alone is no fix: such connections can reopen, or idle after a 401. A limit for each address fails behind a
proxy. The server now accepts every connection, and at its limit closes the oldest one of the address that has the
most. Connections that have presented a token are in a second list, so no flood can end a running export.
