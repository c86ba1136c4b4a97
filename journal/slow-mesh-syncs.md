# Syncs on a mesh of 50 kbit/s

## Problem

Seven of 20,000 seeds of `TestSeeds` had a late total, all with 30 to 40 meters that are all holders, on a sparse mesh of 50 kbit/s. That mesh carries about two exchanges per second.
I counted the datagrams of each trace by type and time. All seven are collapses, by datagrams that no window limits. The rates are for the default timing.

| Seed | NAT | What the total waits for | What fills the link | Other seeds of its plan that fail |
| --- | --- | --- | --- | --- |
| 52001824 | No | The first key setup, without any fault | Sync retries: 65 requests and 8 replies in the first 10 s | 64 of 100 |
| 52004778 | No | Reports after a change of scheme, and then holders that fetch a roster | 69 sync requests for 5 replies, and then long reports | 33 of 100 |
| 52008023 | No | Reports of `paillier`, after a backlog and a rotation | Those reports, and sync retries | 7 of 100 |
| 52002858 | Yes | Holders that fetch a roster during the recovery | Polls, retries of a backlog and syncs | 31 of 50 |
| 52007414 | Yes | The share offsets, after the loss of disks | Retries of reports, at up to 4 per second | 0 of 15 |
| 52015125 | Yes | A roster after a swap and a move | Sync retries at 3 per second, and the holders' polls at 2 | 24 of 50 |
| 52015458 | Yes | The share offsets, after a rotation and the loss of disks | Uploads, and retries of every kind | 25 of 50 |

So the seeds are no rare accidents. They are the rare plans that overload this link, and other seeds of such a plan make a benchmark.

## Options

The first column has 15 seeds of those plans and of the five of `key-setup-fills-slow-mesh`, so a difference under 15 is noise. The second has 50 seeds of the three plans without a NAT.

| Change | Failures of 180 | Of 150 |
| --- | --- | --- |
| None | 81 | 47 |
| The fog sends urgent sync replies before first requests, in every other step or in all | 73 | 38, 42 |
| It sends every sync reply before them, which would let one neighborhood's setup delay the others | 67 | 22 |
| It asks no meter whose sync reply is queued | 83 | |
| A third of the echoes after sync replies | 74 | 42 |
| A request does not end a meter's backoff | 69 | 38 |
| The backoff of a first setup doubles at once | 69 | |
| No short backoff behind a NAT | 74 | |
| Four times the backoff for offsets | 82 | |
| Four times the backoff for offsets and syncs | | 8 |
| That, with four of the changes above | 54 | |
| The timeout of a sync is 6 times the delay of its own session's replies | | 30 to 34 |
| That of syncs and offsets is 6 times the delay of all replies in the last deadline | | See below |

I expected the fog's priorities to be the cause, because a trace showed 40 requests for every 3 sync replies. But a reply that is sent sooner only lets the meter send its next request into the same collapse.
The cause is that a reply waits in the fog's queue for longer than the meter's timeout. A longer fixed backoff cures that, and [slows every setup on a lossy link](setup-backoff.md). I expected the delay of the replies to tell the two apart.

## The best variant, and why it is not in the product

[The patch](../experiments/replydelay) has the last row. These are the failures on 100 seeds from 1000 of each plan without a NAT, which no constant was tuned on:

| | 52001824 | 52004778 | 52008023 | All |
| --- | --- | --- | --- | --- |
| Today | 64 | 33 | 7 | 104 |
| With the patch | 28 | 17 | 13 | 58 |
| If the estimate never expires | 25 | 7 | 11 | 43 |
| If only delays above a radio timeout count | 38 | 15 | 5 | 58 |

Of the seven seeds, 52001824, 52007414 and 52008023 pass with it. But jitter looks like a queue, and the last meter of a setup then waits up to a minute after each of several losses:

| First key setup (s) | Today, median of 4 seeds from 300 | With the patch | If only delays above a radio timeout count | With the patch, slower of seeds 0 and 1 |
| --- | --- | --- | --- | --- |
| `lossy-setup` | 94 | 135 | 134 | 199 |
| `wide-jitter-setup`, whose limit is 300 | 190 | 183 | 222 | 334 |
| `multihop-setup` | 1,165 | 1,193 | 1,169 | 1,226 |

So it breaks a limit on one link, to halve the failures of a rare plan on another, and was not kept. The missing input is that the fog has the request, and has only queued the reply.
A short reply that says so, and when to ask again, would use the direction of the link that has room. That is a new datagram, and was not tried.

## The bound

Behind a NAT no change gained more than the noise: with four times the backoff, 88 of 150 seeds of the three worst plans fail, against 80. There the holders' polls alone are two datagrams per second, which is the link's capacity,
and without them no request reaches a holder. Two plans of `key-setup-fills-slow-mesh` also change the scheme behind that NAT, and fail in 9 to 15 of 15 seeds under every variant. That issue stays open.
