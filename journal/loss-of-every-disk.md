# Recovery after the loss of every fog disk

## Problem

Replicas that have all lost their disks lack the reports, the share offsets and the meters' addresses. They can ask for the first two only with the third.
On a link near its capacity a meter retries by itself only every 2 to 15 minutes, because more would collapse a multi-hop mesh.
`scenarios/audit/all-disks-lost.yaml` left five totals unpublished two deadlines after the return, and 100 meters on 30 kbit/s took 156 to 170 s, for a limit of 120.

## Options

The figures are the seconds from the return until the last total, in a deterministic copy of that scenario at the default timing: 505 meters on 100 kbit/s with 3% loss,
and two neighborhoods exactly at their floor. The limit is 240.

| Option | Seconds | Seeds |
| --- | --- | --- |
| No change | 471 | 1 |
| Retry every 3 round times on a link with a round time below the burst, with the first two rules below | 192 to 372 | 8 |
| The same with all three rules | 196 to 350 | 8 |
| Every 1, 1.5 or 2 round times | 169 to 356 | 16 each |
| **The center keeps a copy of the addresses,** with the three rules and unchanged timers | 165 to 210 | 12 |

I expected shorter retries to be enough. They are not: a total at its floor needs every live meter, one of 360 loses two attempts in a row in a third of the runs, and the seal then
waits a cutoff for the dark meters, which it cannot ask. The round time does not tell a channel from a mesh either, so no period suits both.

## Decision

Twice per interval the leader sends the center the blocks of 128 addresses that have changed, unless there is a NAT. They return with the neighborhood's config, and fill only the slots
without an address. A stale one costs what any unnoticed change of address costs.

Three rules keep the uploads from wasting the link, and [two followed](bugs/fog-replication/lost-disks-recover-late.md). Each row removes one of them:

| Without | 505 meters, 12 seeds | 100 meters on 30 kbit/s, 4 seeds |
| --- | --- | --- |
| Nothing | 165 to 210 | 85 to 92 |
| A meter that had no reading after the burst is asked again only after the backlog | 197 to 285 | 85 to 92 |
| A meter that is asked for its offsets is not asked for reports for 8 s | 165 to 232 | 89 to 96 |
| `need_offsets` waits for the window, and is charged for the upload | 166 to 201 | 98 to 203 |

## Dead meters took the window from the uploads

Seed 0 of `TestDeepQueueRecoversFromTheLossOfEveryDisk` took 183 s, for a limit of 180. For 50 s the requests for offsets fell from 7 to under 3 per second, while repeated requests to 40 dead meters, which had the higher priority, each held a part of the window for a timeout.

| Variant, on 40 seeds | Median | Slowest |
| --- | --- | --- |
| Before | 158 s | 183 s |
| No report request until an upload is overdue | 158 s | 181 s |
| **Requests after a timeout yield to those for offsets** | 155 s | 163 s |

The rule at first applied to every link. On a relayed mesh whose replicas were all replaced, a total then lacked 12 live meters, so it does not apply to a multi-hop mesh without a NAT.
Behind a NAT it stays: plan 7402083 of `key-setup-fills-slow-mesh` passes 100 of 100 draws with it, and fails without it.
