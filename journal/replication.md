# Fog replication: views with a leader

Views have since been replaced: see [acks-after-freeze.md](acks-after-freeze.md).

## The problem

A fog node that crashes in the burst must neither lose an acked report nor let one count twice, and it may come back
with an empty or old disk. There are 4,800 groups, and the time from the cutoff to the published total is a headline
number.

## Options

| Design | Between the cutoff and the freeze | Verdict |
| --- | --- | --- |
| Raft in each group | One commit | Not built. Plain Raft loses a committed entry when a voter returns with an old disk (restart-gate.md reproduces it), and the center has to commit each outcome anyway. |
| Views ordered by the center, any member acks | A round to seal a majority, then a union | The starting design. Not built. |
| Views ordered by the center, only the leader acks | Nothing | Chosen |

The last two were compared on paper only. With a single acker, the leader's store is a superset of everything acked, so
sealing is a local flag. The flag need not even be durable: a restarted leader has a new incarnation, needs a new view,
and the new view is told what is frozen. A second consequence was not foreseen. A freeze may include reports that are not
replicated yet, since including an unacked report breaks no promise and the frozen aggregate is durable at the center.
So replication delay is off the path of the total, and could later be raised to 250 ms for CPU (fog-cpu.md).

The cost is one relay hop for a meter that retries through a backup. Acks name the leader, so that lasts one interval.

## Smaller decisions

- **A seal only stops acks.** The first draft refused reports after the seal, and needed an "unseal" when the center
  refused a freeze. That is unsafe if an earlier, timed-out copy of the freeze commits later. Now late reports are still
  stored, a repeated proposal may be a superset, and either may win.
- **No retransmission buffers.** A gap or a timeout restarts the session from bitmaps of what each side holds. The merge,
  the catch-up of a returning node and loss recovery are then one mechanism.
- **A returning node is a non-member first.** It must fsync the records before a working view is fenced for it.
- **Messages name the receiver's incarnation.** Otherwise a delayed session could write a view's marker on a disk that
  has been emptied since.
- **The ack horizon is one interval ahead,** renewed by each freeze. Past it the leader stores reports and answers
  `deferred`, so a center outage costs no time once it ends, and a doubt covers at most one future interval.
- **A closed connection counts as a failure.** In the smoke scenario, the new view began 5 ms after the follower saw the
  connection of a killed leader close. A timeout would have taken 1 s.
- **Partial partitions.** If A and C cannot reach each other and both reach B, each would depose the other forever.
  Heartbeats list whom the sender reaches, and a takeover needs a majority that has lost the leader.

## What was wrong

Safety held from the first run; the model and the simulation found no way to lose an ack (view-model.md). Every fault
found was in deciding *when*.

| Fault | Found by | Fix |
| --- | --- | --- |
| Several kinds of outage counted as time in which meters could have reported, and totals were withheld | Deterministic simulation, the 96-interval outage, the independent check | Count only time with working acks; restart the window after an outage; leave out the meters' own backlog pause |
| After a power loss of all 100 fog machines 15 s into the burst, totals were 7.5 s late (p50), although every meter had retried | Stand-in on separate machines | Restarted nodes had not seen 70% of the cutoff. Seal once the service since the outage is as long as the time before it. |
| Followers deposed a leader that was draining a backlog, every 1 to 5 s | The 96-interval outage | Only work that is really due counts, and progress resets the timeout |
| A new roster paused its group until the config arrived, which takes the center 100 core-seconds for the fleet | Reading | The old roster is valid up to the old ack horizon |
| A slow center set off takeovers: 15,860 views for 4,800 groups at start-up | 1,200 nodes on one overloaded machine | A follower that finds the center slow too does not take over: 7,656 views |
| Hedged registrations made 1,129 incarnations stale | The same run | A nonce makes the copies one registration: 2 stale. A request is now copied to another center node only if the first also fails to answer a poll. |
| Four groups stayed fenced while idle | The same run | The likely cause is a lost response to a BeginView, which then no node knew about. Quiet groups now read their state every 30 s, and it has not recurred. |

The two start-up runs had different background load, so the view counts show a direction and not a ratio.

## Joins under stalling disks

A fleet run began while the kernel was writing back a 23 GB saved fleet, and some fsyncs took over 2 s. Its burst had 7,250 view
changes, and four totals were 16 to 18 s late. One leader alternated between two and three members every 2.6 s. Reading the code
gave two reasons: a member dropped for `disk_stalled` got no join backoff, which only a confirmation timeout set, and a join
could fence a view before its activation. Both are fixed, and the simulator now syncs a restored fleet first. The next run had
3,300 view changes in the burst, on a machine that other work overloaded, and the six after it had at most 8. The three changes
were not measured apart.

## Overload is an outage

Beyond saturation, a group that had just restarted sealed at the cutoff with 94 to 99% of its meters instead of 99%. No
promise broke, since the others had no ack, but their reports were lost to our own full sockets.

| Option | Verdict |
| --- | --- |
| Store the link keys, whose derivation caused that overload | Not built: it removes one cause only. |
| Seal only after a quiet period | Not built: stragglers would delay every total. |
| Read the kernel's drop counter | Not built: it misses reports that are queued and unread at the cutoff. |
| **A read that does not drain the socket means that the node is not serving** | Chosen. The rule for outages then extends the seal. |

From a saved fleet, `saturation` with bursts of 2 s and 0.3 s now acks and includes all 712,858 reports, and the slowest total
is 2.8 s after the cutoff. At 80,000 reports/s the rule does not fire: the slowest total is 0.2 s after it.
