# Provisional outcomes at the center

## Problem

`withheld` was final, so a neighborhood that was dark for five minutes lost a total whose readings arrived later. The fog now only
counts, and the center has to show that count by the deadline, publish the total whenever its meters return, and end the wait after
672 intervals. Released clients verify the signature of every `withheld` row, and treat it as final.

## Where a count is stored

| Option | Why not |
| --- | --- |
| An outcome record that a later one replaces | Every reader relies on a record never changing: the feed, the import, the final acks. |
| Only in the memory of the center node that received it | Nodes would give different answers, and a restart would turn `withheld` back into `pending`. |
| The sets inside the group's record | 672 sets of 63 bytes are 42 KB for a neighborhood of 500, rewritten at each of its writes. |
| **One record for each count, and a sorted list of their intervals in the group** | A query reads one more key for each provisional row. |

Only the last was built. Pending rows, the overdue count and the usual request need the list alone. The reason is derived when a
count is read, because an amendment can extend an expired roster over intervals that were counted without one.

With all 4,800 neighborhoods below the floor for 680 intervals (3.2 million provisional totals, 5 meters each, a memory store, two cores of a shared machine), the ledger's
state in memory grew from 11 to 24 MB. The last interval took 1,205 log entries of 95 KB together and 0.45 s, its 4,800 expiries included, and `status` took 104 ms.

A new leader repeats up to 672 counts for each neighborhood. The proposer compares them with its own copy, and makes no log entry if
nothing else is in the request. That copy may lag, but it has the caller's fence, and a stale count costs nothing.

## What may expire a total

Expiry is the only step that destroys a total, so it needs the center's time and the meters' word.

| Rule for `PassedBefore` | Fails when |
| --- | --- |
| A freeze or a final withholding, as before | A lone neighborhood stays below the floor, and never expires. |
| Any count | The servers' clocks step ahead by a week: the fog sends empty counts, and every live total expires. |
| Any count with a report | One meter shares that wrong clock. |
| A count of a majority of the meters | Three of twenty meters are left, and the state grows forever. |
| **A majority sets it, and a minority advances it by two intervals for each count** | |

The third was the first plan. With the last, such a meter has to appear in 336 counts before anything
expires, and a lone survivor still catches up after an outage. The median that expires a silent neighborhood also counted closed
ones, whose `PassedBefore` never moves. It now takes the open ones.

## What a client sees

A fourth status would break every client that switches on three, and `final: false` on an unsigned `withheld` row fails the released
signature check. So the row is `pending` unless the request has `provisional=true`. An interval without a roster is provisional with the reason
`no_roster`: the earlier `expired` would read as final.

The finding `below_floor` lasts two intervals. Keeping it for as long as a total is provisional would alert for a week after every storm.

## When the first count is sent

The count was sent at 112.5 s, and only below the floor. A total that met its floor at 110 s was then neither counted nor finished in time. With 12 of 60 meters dark
and 9 of them back between 90 and 115 s, that never happened without a fog failure (240 runs on four links), which I had not expected. With a leader crash
between 105 and 117 s, 15 of 60 runs behind a NAT were `pending` at the deadline and had never been withheld.

| Option | Why not |
| --- | --- |
| Do not freeze after the last safe moment | It delays to past 120 s a total that nearly always finishes at 114 s. |
| Let the center show a frozen total as withheld | The row would contradict the floor, and hide an overdue recovery. |
| Count at a time that follows the link's recovery and failover times | Behind a NAT and on a congested link it is the midpoint anyway. |
| **Count at the midpoint between cutoff and deadline, and again at 112.5 s if the count has changed** | A slow total reads `withheld` for some seconds, too briefly for the alert. |

With it 100 of 100 runs behind a NAT pass. A second cause was the successor: it took the time at which it loaded the reports for the time at which they had met the floor,
and so waited as for a late total. It now inherits that time.

## Eight days below the floor

| Finding | Cause | Change |
| --- | --- | --- |
| 2.8 to 3.1 times a calm interval's airtime on the multi-hop mesh | Requests to 15 dark meters block the mesh for seconds, which looks like an outage. Its end reset every meter's misses, so each dark meter got 37 requests in that interval instead of 3. | After an outage, a meter that was dark before it is asked once more. |
| Followers exceeded the memory cap after one withheld total | They learned only the watermark, and kept the reports of every later, published total for 7 days. No test had reached the cap. | A follower with more than two intervals of reports reads the group's state once per interval. |
| With `paillier` on a slow link, the oldest totals expired after their meters had returned | The week's backlog took an hour, newest first. | The 16 totals nearest to eviction are fetched first. |
| During that hour a current total on the multi-hop mesh took 110 to 114 s instead of 74, without up to 4 of 99 meters | Meters polled for their backlog's outcomes during the burst. A lost poll made the next report need a reply, and those retries collapsed the mesh. | A meter with over 16 pending reports polls only after the deadline: 74 to 87 s in 6 seeds. |

For the last I first paused the fog's backlog requests during a collection. That alone left 106 to 115 s, and with the meter's change it gained nothing.

With 128 MiB of reports, a process that only opened the fog's log peaked at 339 MB: it held the file, the state and a snapshot. It now reads one frame at a time,
and a snapshot shares the reports with the state. The peak is 155 MB.

The first run at the cap (500 `paillier` meters, 50 minutes) found three more faults. From the eighth day on, each expiry freed one interval's memory, and the fog fetched
a backlog into it: 2.12 times the airtime. A backlog now needs a margin that a current total does not. A leader that had dropped an interval's reports replaced
its count by 0, so the center now ignores an empty count after another. And a current total got no report if a backlog took the last memory between its close and its first report.
