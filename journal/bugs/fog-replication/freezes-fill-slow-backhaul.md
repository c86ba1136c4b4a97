# On a slow backhaul, a backlog stopped all totals of a mesh

**Found by** a model that read the code, and reproduced with `scenarios/finds/run.py freezes-fill-slow-backhaul`. Four Paillier neighborhoods met their floor after 33 intervals, with 64 kbit/s between each fog node and the center.
The unpublished totals then grew from 117 to 194 in two minutes, and all 96 new totals were late. Without the limit, none was left after 30 s.

**Cause.** The leader proposed 32 freezes for each neighborhood at once, which is 13 s of that link. From the code: after 1.5 s the center counts as unreachable, the request is copied to the other center nodes,
and a follower takes over and does the same.

**Fix.** A window limits the counts, freezes, results and reads of backlog totals. It starts at 4 operations, doubles in each round trip while answers take under a third of the center's timeout, and shrinks above half.
Current totals bypass it. The script's backlog then ended within a minute, and no new total was late.

| Tried | Result |
| --- | --- |
| The node's own timeout, which follows the round trip of its polls | Polls wait behind the backlog, so the window raised its own limit: a batch took 1.94 s. It now uses the least round trip. |
| A fixed size (not built) | One that suits 64 kbit/s needs over 1,000 round trips for a week of four neighborhoods. |

**Cost.** A drain needs three more round trips to reach 32 operations. While the center takes over 0.75 s to answer, a node has only 4 in flight.

**Test.** `TestBacklogFillsNoBackhaulForLongerThanTheCenterTimeout` in `internal/fog/node`. Without the fix a batch takes 7.5 s.
