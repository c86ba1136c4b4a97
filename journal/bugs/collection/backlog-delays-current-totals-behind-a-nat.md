# A backlog behind a NAT delayed the current totals, and kept live meters out of them

**Found by** a cell of 1,500 meters whose center is down for over five intervals of 300 s (`nat-cell-backlog`, with 125 kbit/s; the figures below are for 63 kbit/s, which a calm interval fills for 60 s).

| Cause | Evidence | Fix |
| --- | --- | --- |
| Every meter with a backlog polled once in 20 s, and got requests during the current collection. | The polls alone were 75 per second, on a link that carries 35 exchanges. | On a link near its capacity, the backlog's requests wait until 95 s, and its polls are spread over three rounds after the deadline. |
| Meters retried older reports during the collection. | 60 to 130 answers in 5 s, none of them current | On a full link those wait for the idle period. |
| The window grew to 450, where the link holds 150. The link had been full for whole intervals, so its lowest round trip included the queue. | Two thirds of the datagrams were dropped. | If over half of the requests to meters that have just sent are lost, the window is cut as for a standing queue. |
| The answer to a request counted as the first attempt, but did not restart the retries, which an ack of the backlog had postponed by up to four minutes. | Single meters sent nothing from 35 s until after the seal, on an idle link. | Behind a NAT the first attempt is still made. |
| The `pending` ack of a poll arrived just after the first attempt, which was lost, and ended its retries. | One meter in a trace | Such an ack is ignored within two timeouts of a poll. |
| A total was sealed at its last seal time while meters were still confirming their rosters. | Up to 29 of 500 were left out. | It is postponed if over 0.5% have sent something else since the close. |

| Current totals after the outage | Pass | Live meters left out |
| --- | --- | --- |
| Before, 4 seeds | 60% | 82 |
| The first three fixes | 78% | 93 |
| The first five | 92% | 38 |
| All, 3 seeds | 93% | 2 |

The fixes were not measured singly.

**What failed.** Shortening a postponed retry when a request is answered. The timer is shared with older reports, whose next retry set it back to their backoff.
Ignoring every `pending` until the first retry: a neighborhood below its floor then took 2.17 times the calm airtime, for a limit of 2.

**What is left.** If the center returns shortly before a close, every meter needs a manifest and its report in that interval, which is twice the load. On a full link that one total is late.

**Tests.** The case in `TestOverloadedMeshesRecover`, and two tests in `meter/internal/transmit` that fail without their fixes.
