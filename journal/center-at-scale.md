# The center at 48,000 neighborhoods and 12,000 fog nodes

`centerbench` published 48,000 totals in under 3 s, and we believed it. Its clients sent only freezes and publishes. A study that added one field, the copy cursor that
every real request carries, measured 21 s and five elections. So the first step was a benchmark that cannot omit such a field. [rosters-on-disk.md](rosters-on-disk.md) has the memory.

## The benchmark

Each fog node now runs the real `centerclient.Client` and `fog.CenterPool`, so its batches, polls, timeouts, hedges and failover are those of the product. It registers, leads, fetches
every config, stores addresses and capabilities, follows the copies, and connects to every center node. Neighborhoods have 72 to 2,127 meters, and the busiest of 12,000 meshes has 23 times the mean.
It checks each total on the feed, each frozen set with one authorization, one grant of each epoch, the capabilities, and the content of each copy on each replica.

What it still leaves out: the neighborhoods share 64 lists of members, the first node's secret cache is filled beforehand, no meter uploads an epoch key, the included set of a neighborhood is the same in
each interval, and no backhaul is slow. All totals start at one instant, which is harder than any real fleet.

Its first run found what the study had not. With 3,000 fog nodes, the fetch of all configs had not finished after 3 minutes, and we stopped it. A fog node gives an exchange up after 15 s without progress.
The queue was longer than that, so the center computed only responses that nobody awaited. The baseline below therefore lets only 24 fog nodes fetch at a time.

## What changed

| Cost | Evidence | Change |
| --- | --- | --- |
| Each copy page scanned the fleet's feed | 36% of a burst at 12,000 neighborhoods, and 57% at 48,000 in the study | An index of each neighborhood's last 16 outcomes. `fillCopyPage` is now 10%, of which the index is 2%. An older cursor scans only as far as the index lacks its entries. |
| Each assignment visited every neighborhood | 76% of registration in the study | A relation from former replicas to neighborhoods. What remains is one signature for each certificate. |
| A new neighborhood without a mesh visited every mesh | 15 s of the apply loop in the study | A relation from the hash of a name to meshes |
| Assignments, copy pages and handshakes ran outside the workers | Elections, and fog nodes that lost the center | One pool with classes |
| Responses for callers that had left | The collapse above | Each task first checks the caller's context. Decryptions are still committed. |
| An election failed every request on every node | 327 to 2,659 failed exchanges in a burst with the leader killed | A request waits for the election, and is proposed again. That left 0 to 442. |
| A waiting fog node's poll took a read barrier | Read from the code: 48,000 freezes are 0.9 s of unapplied entries, and the poll's timeout is 0.67 s | It also succeeds as soon as any entry is applied. A stalled node still fails it. |
| A fog node never returned to its center node | Read from the code: restarts of nodes 0, 1 and 2 leave every fog node on node 0 | It polls its own once a minute, and those of a failed node spread evenly. |

The changes were not timed one by one. A run takes 6 minutes at a quarter of the size, and its CPU per total varied by a factor of 1.7 with the load of the host, which is more than most of them gain.
The shares of the profiles are the better evidence.

## Figures

Three nodes with `GOMAXPROCS=4` and all fog nodes shared five cores of a busy AMD EPYC VM, at a quarter of the size: `-neighborhoods 12000 -interval 5m -next-epoch -processors 4 -bursts 3 -faults=false -kill-leader`. Each column is one run.

| | Before | With the indexes, admission and rosters on disk | Also waiting for elections, with one epoch, on a busier host |
| --- | --- | --- | --- |
| Last total, s | 4.2, 3.5, 4.7 | 2.5, 2.5, 3.8 | 3.7, 4.3 |
| CPU per total on all nodes, µs | 1,663, 1,870, 1,940 | 835, 780, 1,134 | 1,131, 1,347 |
| Last total with the leader killed, s | 5.4, 11.1, 7.4 | 6.2, 6.9, 10.5 | 4.0, 5.3, 6.1 |
| Peak resident memory, GB | 5.0 | 2.1 | 2.1 |
| Fetching all configs | 71 s at 24 nodes at a time; all at once, it did not finish | 124 s, all at once | 81 s, all at once |

At full size those five cores are too few to time anything: each node got three quarters of a core for its four processors. Before the changes, registration had not finished after 3 minutes and 18 new terms, with 8 GB on each node for one epoch.
After them it took 65 s, and a node had 4.7 GB with two epochs and 12,000 connections. The fetch of all configs then caused elections, and took a node to 6.5 GB before we stopped it. Admission bounds a node's own goroutines, and cannot give it a processor that the host withholds.
The garbage of the configs is the likely cause of the memory.

A second fault of the benchmark showed at that size. An abandoned registration can be committed after its successor, upon which a real fog node registers again. The benchmark's nodes waited forever, and now do the same.

## At full size on 32 cores

[A later profile](bursts-at-full-size.md) tested the guesses below. We had expected 2.5 s and 6 minutes from the figures above, and were wrong on both.

| Run | Last total, s | With the leader killed, s | Fog nodes without the center in those three |
| --- | --- | --- | --- |
| 1 | 5.2, 5.0, 4.8 | 6.0, 7.0, 11.6 | 503, 7,115, 9,649 |
| 2 | 4.0, 3.7, 4.2 | 7.8, 6.2, 8.0 | 8,902, 11,095, 11,861 |

A total took twice the CPU that it takes at a quarter of the size. No profile was taken. The likely cause is the smaller allowance for garbage, which puts about five collections into each burst, and the pads and configs
allocate heavily too. So the next experiments are `GOGC=50`, to price the memory, and less garbage in `AuthorizeSet`, a fifth of a burst's allocations being HMAC states. The median total is close to the last, so the publishes also wait behind all freezes.
Also unchecked: the first polls of an interval are [log entries](bugs/roster-delivery/stale-change-loses-total.md), so they wait behind a burst that begins with its interval.
A timeout of 680 s ended both runs in their last restart, before they printed their memory and their elections outside the bursts.

## The saturation scenario

[An earlier comparison](runs-after-the-redesigns.md) found 21 to 44% more center CPU than at `20d2da5b`, and suspected the capabilities. Runs with `--profile` on the same 32 cores gave 8.9, 4.8 and 5.6 s for `20d2da5b`,
5.4 and 7.4 s now, and 5.2 s in one run that stored no capabilities. The ranges overlap, and the apply loop takes under 0.2 s in all. The slowest run of each commit has 1.1 to 1.2 s of Pebble's flush and compaction, and the fastest has none.
So most of the difference is whether the writes of the key setup are compacted inside the measured time. Capabilities add to those writes, and these runs are too few to say how much.

## Admission

| Option | Why, or why not |
| --- | --- |
| One first-in, first-out queue | A poll would wait behind seconds of decryptions, and after 1.5 s its fog node gives up leading. |
| Strict priorities | One faulty fog node's 16 polls could hold every worker. |
| Turns by request | A config costs 30 decryptions, and would take most of the time. |
| Refuse when the queue is long | 12,000 retries every 0.5 s cost more than waiting. |
| **Equal shares of time for each class, and a spare worker for polls and handshakes** | Built. The others were only reasoned about. |

Our first version released a worker after each time slice and queued again. Its tests showed two faults: the class counted as idle in between, and so lost its share, and the next request of the
same class took the worker, so that all finished late. A loop now queues itself before it releases.

A handshake holds a worker only between a read and the next write or read, because it waits for two round trips of a slow backhaul. gRPC's own decoding and encoding remain outside the pool.

## Snapshots on a long link

A stream's window is 2 MiB. A larger one would apply to every fog node's 256 streams too, and Linux's default socket buffers end at about 4 MB anyway. So the chunks take turns on one connection for each 10 ms of round trip.
In virtual time, at 80 ms and without a rate limit, 64 MiB take 0.88 s instead of 3.52 s, of which 0.5 s opens the connections (`go test ./internal/center/consensus -run Lanes -v`).

Against a link's rate, in virtual time, 96 MiB on 1 Gbit/s take their 0.81 s and six round trips, at 40 and at 80 ms (`TestSnapshotFillsALongLink`). A throwaway benchmark then sent 468 MB between two real databases,
over TLS and loopback sockets, through a relay that delayed and paced the bytes. Three runs on five shared cores, in MB/s, with the setup of the lanes:

| Round trip | 1 Gbit/s, or 125 MB/s | 10 Gbit/s |
| --- | --- | --- |
| None | 118 to 119 | 145 to 212 |
| 40 ms | 110 to 112 | 135 to 147 |
| 80 ms | 105 | 130 to 135 |

So the lanes fill 1 Gbit/s, and nothing was changed. A faster link is not filled even without delay, so that bound is the CPU: one goroutine reads the state, and one writes its tables.
The machine's kernel has no `netem`, so TCP's slow start and packet loss on a long link remain unmeasured. A node's secrets and each segment still travel on one connection, at 2 MiB a round trip at most.

On a slow shared link, 16 connections take more of it from Raft's one than a single connection did. A snapshot gets one for each 8 MiB at most. That limit came from a test that failed under load: the measured round trip was long, a small
snapshot fitted into the windows, and its final message left with a term that had ended before the receiver read it.

## What is left

- The apply loop takes 39 µs per total on a busy host, and is flat: cloning 19%, tree lookups 14%, decoding 12%. For 48,000 totals that is 1.9 s on every node, and the floor of a burst.
- A config costs 5.6 µs per meter and epoch, nearly all in `crypto/hkdf` and `crypto/hmac` and their garbage. Reusing the digests saved 41% of HKDF's allocations. We did not keep it, because it relies on the order in which the library creates them, and no total waits for it.
- A computed config stays in memory until the backhaul has carried it. If all fog nodes fetch theirs at once over 64 kbit/s, that could be 3 GB on a node. This is computed, and nothing bounds it.
- A status, and so a scrape of the metrics, still visits every neighborhood.
